package native

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/outlier"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// A reply is late to begin after half of its usual time more, within these bounds.
	minLateness, maxLateness = 100 * time.Millisecond, 200 * time.Millisecond
	// slowSiteFactor multiplies that while the whole site is slow. A node with few requests would take it for silent, and double its load.
	slowSiteFactor = 4
	// firstLateDelay applies until a reply has begun.
	firstLateDelay    = 2 * time.Second
	lateCheckInterval = 50 * time.Millisecond
)

// selectAttemptReplica returns the replica for an attempt of the scheduler. A hedge or a retry goes to another one, if that responds.
func (c *siteClient) selectAttemptReplica(call *siteCall) *replica {
	last := call.lastReplica.Load()
	selected := c.selectReplica(call.request, last)
	if last != nil && (selected.isUnresponsive() && !last.isUnresponsive() || selected.isFutileBeside(last, call.request)) {
		selected = last
	}
	call.lastReplica.Store(selected)
	return selected
}

type openResult struct {
	replica *replica
	reply   *siteReply
	err     error
}

// openAnyReply returns the reply of first, or of another replica if first fails or has fallen silent. The scheduler's hedges and retries
// have budgets, which the requests in flight at one replica exhaust at once.
func (c *siteClient) openAnyReply(ctx context.Context, call *siteCall, first *replica) (*siteReply, error) {
	if len(c.replicas) == 1 {
		return first.openReply(ctx, call, call.maxBytes)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, results := time.Now(), make(chan openResult)
	delay, lateness := c.getLateDelay()
	late := time.NewTimer(delay)
	defer late.Stop()
	var asked []*replica
	var failed openResult
	pendingCount := 0
	send := func(target *replica) {
		asked, pendingCount = append(asked, target), pendingCount+1
		late.Reset(delay)
		go c.sendAttempt(ctx, call, target, results)
	}
	for send(first); pendingCount > 0; {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-late.C:
			// A replica that answers other requests has not frozen, and the scheduler may hedge.
			latest := asked[len(asked)-1]
			if late.Reset(lateCheckInterval); latest.getSilence() < lateness || latest == failed.replica {
				continue
			}
			latest.markUnresponsive()
			// After all others, the one that has failed gets a second request. A hedge of the scheduler would have changed lastReplica.
			next := cmp.Or(c.selectUnasked(call, asked), failed.replica)
			if next == nil || next.isFutileBeside(latest, call.request) && time.Since(startTime) < firstLateDelay {
				continue
			}
			if call.lastReplica.CompareAndSwap(latest, next) {
				send(next)
			}
		case result := <-results:
			if result.err == nil {
				if failed.replica != nil && failed.replica != result.replica {
					failed.replica.score.Add(outlier.EjectionScore/2, startTime)
				}
				return result.reply, nil
			}
			failed, pendingCount = cmp.Or(failed, result), pendingCount-1
			// If both replicas shed load, a second request would double it.
			if next := c.selectUnasked(call, asked); next != nil && (!isOverload(result.err) || !next.isShedding()) {
				call.lastReplica.Store(next)
				send(next)
			}
		}
	}
	return nil, failed.err
}

// selectUnasked returns nil if all replicas were asked.
func (c *siteClient) selectUnasked(call *siteCall, asked []*replica) *replica {
	if selected := c.selectReplica(call.request, asked...); !slices.Contains(asked, selected) {
		return selected
	}
	return nil
}

func (c *siteClient) sendAttempt(ctx context.Context, call *siteCall, target *replica, results chan<- openResult) {
	reply, err := target.openReply(ctx, call, call.maxBytes)
	if err == nil {
		c.headerDurations.AddSample(time.Since(reply.sendTime))
	}
	select {
	case results <- openResult{replica: target, reply: reply, err: err}:
	case <-ctx.Done():
		if err == nil {
			reply.Release()
		}
	}
}

// postToAnyReplica sends a request other than a site request to the endpoint at pathElements. If a replica or its source is unreachable,
// the replica is silent, or its file lacks the source, it asks the next one.
func (c *siteClient) postToAnyReplica(ctx context.Context, header http.Header, body []byte, pathElements ...string) (*http.Response, error) {
	for asked := []*replica(nil); ; {
		selected := c.selectReplica(nil, asked...)
		response, err := selected.postWhileResponsive(ctx, max(c.policy.GetTimeout(), minReplicaSilence), header, body, pathElements)
		selected.recordResponse(ctx, err)
		failure, isFailure := errors.AsType[*source.Error](err)
		isRepeatable := isFailure && (failure.IsConnectionFailure || failure.Code == api.SourceUnreachable || failure.Code == api.SourceReconfigured)
		if asked = append(asked, selected); !isRepeatable || len(asked) == len(c.replicas) || ctx.Err() != nil {
			return response, err
		}
	}
}

// getLateDelay returns the time after which a reply that has not begun is late, and by how much that exceeds the usual time. Both leave
// half of the timeout to another replica.
func (c *siteClient) getLateDelay() (delay, lateness time.Duration) {
	usual, maxDelay := c.headerDurations.GetEstimate(), c.policy.GetTimeout()/2
	if usual.SampleCount == 0 {
		return min(firstLateDelay, maxDelay), maxLateness
	}
	lateness = max(min(usual.Median/2, maxLateness), minLateness, 4*usual.Spread)
	if c.link.IsSlow() {
		lateness *= slowSiteFactor
	}
	return min(usual.Median+lateness, maxDelay), min(lateness, maxDelay)
}

// reserveFailoverConnections keeps on each replica the connections for its part of the requests after another has failed. A request that
// waited for a handshake there would be late too.
func (c *siteClient) reserveFailoverConnections() {
	otherCount, requestCount := len(c.replicas)-1, 1
	if otherCount == 0 || c.link.IsSlow() {
		return
	}
	for _, current := range c.replicas {
		requestCount += int(current.requestCount.Load())
	}
	for _, current := range c.replicas {
		current.client.ExpectDemand((requestCount + otherCount - 1) / otherCount)
	}
}
