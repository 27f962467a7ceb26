package server

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// The bounds on the audit lines of callers that are not authenticated, per second and at once. Without them anyone could fill the
// disk of the audit log, after which every search is refused.
const anonymousAuditRate, anonymousAuditBurst = 10, 1000

// refusalBatcher merges the refusals of anonymous callers that exceed the rate of limiter.
type refusalBatcher struct {
	limiter *rate.Limiter

	mutex      sync.Mutex
	batchByKey map[refusalKey]*refusalBatch
}

type refusalKey struct{ action, outcome string }

type refusalBatch struct {
	refusalCount int
	// written is closed when the write of the batch has returned.
	written chan struct{}
}

func newRefusalBatcher() *refusalBatcher {
	return &refusalBatcher{limiter: rate.NewLimiter(anonymousAuditRate, anonymousAuditBurst), batchByKey: map[refusalKey]*refusalBatch{}}
}

// recordRefusal returns after a call of writeLine that counts this refusal. Only the first caller of a batch calls its writeLine.
func (b *refusalBatcher) recordRefusal(key refusalKey, writeLine func(refusalCount int)) {
	b.mutex.Lock()
	if batch := b.batchByKey[key]; batch != nil {
		batch.refusalCount++
		b.mutex.Unlock()
		<-batch.written
		return
	}
	delay := b.limiter.Reserve().Delay()
	if delay == 0 {
		b.mutex.Unlock()
		writeLine(1)
		return
	}
	batch := &refusalBatch{refusalCount: 1, written: make(chan struct{})}
	defer close(batch.written)
	b.batchByKey[key] = batch
	b.mutex.Unlock()

	time.Sleep(delay)
	b.mutex.Lock()
	delete(b.batchByKey, key)
	b.mutex.Unlock()
	writeLine(batch.refusalCount)
}
