package native

import (
	"context"
	"net/http"
	"time"
)

// replicaLateness is how much longer than usual a replica may take to begin its reply, before another is asked too.
const replicaLateness = 200 * time.Millisecond

type openResult struct {
	reply *siteReply
	err   error
}

// openAnyReply returns the reply of first, or of another replica if first is late. The scheduler's hedges have a budget, which
// a frozen replica exhausts at once.
func (c *siteClient) openAnyReply(ctx context.Context, first *replica, header http.Header, body []byte) (*siteReply, error) {
	if len(c.replicas) == 1 {
		return first.openReply(ctx, header, body)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan openResult)
	send := func(target *replica) {
		startTime := time.Now()
		reply, err := target.openReply(ctx, header, body)
		if err == nil {
			c.recordHeaderDuration(time.Since(startTime))
		}
		select {
		case results <- openResult{reply, err}:
		case <-ctx.Done():
			if err == nil {
				reply.Release()
			}
		}
	}
	go send(first)
	late := time.NewTimer(c.getLateDelay())
	defer late.Stop()
	for pendingCount := 1; ; {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-late.C:
			if !c.hasOtherReplica(first) {
				late.Reset(replicaLateness)
				continue
			}
			first.recordFailure()
			pendingCount++
			go send(c.selectReplica(first))
		case result := <-results:
			if pendingCount--; result.err == nil || pendingCount == 0 {
				return result.reply, result.err
			}
		}
	}
}

// getLateDelay returns the time after which a reply that has not begun is late.
func (c *siteClient) getLateDelay() time.Duration {
	if usual := time.Duration(c.headerDuration.Load()); usual > 0 {
		return usual + replicaLateness
	}
	return suspicionDuration
}

// recordHeaderDuration updates the moving average. A concurrent update may be lost.
func (c *siteClient) recordHeaderDuration(duration time.Duration) {
	const sampleCount = 16
	if usual := time.Duration(c.headerDuration.Load()); usual > 0 {
		duration = usual + (duration-usual)/sampleCount
	}
	c.headerDuration.Store(int64(duration))
}
