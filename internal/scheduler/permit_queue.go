package scheduler

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Share is the part of a source's limits that one node may use. The zero value admits nothing.
type Share struct {
	Limits config.Limits
	// IsReduced is true if Limits.MaxConcurrency is less than the source allows.
	IsReduced bool
	// RateWithoutSilentNodes is requests_per_second if a part of it stays unused because nodes are silent, and otherwise zero.
	RateWithoutSilentNodes float64
	// UnclaimedSlotCount is the part of max_concurrency that no other node is known to use. If downloads fill Limits.MaxConcurrency,
	// one other request may run within it, since no page can wait for their end.
	UnclaimedSlotCount int
	// No request is admitted from EndTime on, so a process that was paused does not use a share that it has lost meanwhile.
	EndTime time.Time
}

// PermitQueue admits requests within a Share that changes, in the order of the scheduler's queue. It is safe for concurrent use.
type PermitQueue struct {
	queue *queue
	// schedulerQueue holds the requests that have yet to ask for a permit.
	schedulerQueue  *queue
	reducedShareErr error
	// remoteWaiterCount counts the requests that hold a slot of schedulerQueue and wait for the permit of another node.
	remoteWaiterCount atomic.Int64
}

// NewPermitQueue returns a queue without a share. A read of p that times out in either queue while the share is reduced fails with
// reducedShareErr, because the source is not at fault.
func (p *Policy) NewPermitQueue(reducedShareErr error) *PermitQueue {
	q := newQueue(p.limits, source.Environment{Timeout: p.timeout}, p.metrics.queued)
	q.window.isDisabled = true
	q.share = new(Share)
	q.permits = &PermitQueue{queue: q, schedulerQueue: p.queue, reducedShareErr: reducedShareErr}
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	p.queue.permits = q.permits
	return q.permits
}

// SetShare replaces the share, and the timeout of the waiters that follow.
func (p *PermitQueue) SetShare(share Share, timeout time.Duration) {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	*p.queue.share = share
	p.queue.setLimits(share.Limits, source.Environment{Timeout: timeout})
}

// Acquire is Policy.Acquire within the share.
func (p *PermitQueue) Acquire(ctx context.Context, call Call) (release func(), err error) {
	if call.Class == ClassPage {
		p.queue.mutex.Lock()
		p.queue.window.background.lastPageTime = time.Now()
		p.queue.mutex.Unlock()
	}
	return p.queue.acquirePermit(ctx, call)
}

// StartRemoteWait records that a slot is unused while its request waits for another node. That counts as a reduced share.
func (p *PermitQueue) StartRemoteWait() (endWait func()) {
	p.remoteWaiterCount.Add(1)
	return func() { p.remoteWaiterCount.Add(-1) }
}

// IsRateSpent reports whether the requests so far have used the share's rate beyond the present.
func (p *PermitQueue) IsRateSpent() bool {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	return p.queue.quota.spentTime.After(time.Now())
}

// checkShare reports whether requests are waiting for a share that is reduced, or for one that admits nothing. p may be nil.
func (p *PermitQueue) checkShare() (isReduced, isSuspended bool) {
	if p == nil {
		return false, false
	}
	q := p.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiterCount > 0 && q.share.IsReduced || p.remoteWaiterCount.Load() > 0, q.waiterCount > 0 && q.isSuspended(time.Now())
}

// checkRate reports whether silent nodes reduce the rate, and if so, whether more requests are waiting than the whole rate would
// serve within the timeout. p may be nil.
func (p *PermitQueue) checkRate() (isReduced, exceedsWholeRate bool) {
	if p == nil {
		return false, false
	}
	p.schedulerQueue.mutex.Lock()
	waiterCount := p.schedulerQueue.waiterCount
	p.schedulerQueue.mutex.Unlock()
	q := p.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	wholeRate := q.share.RateWithoutSilentNodes
	return wholeRate > 0 && q.waiterCount > 0, wholeRate > 0 && float64(waiterCount+q.waiterCount) > wholeRate*q.timeout.Seconds()
}

// isSuspended is called with the mutex held.
func (q *queue) isSuspended(now time.Time) bool {
	return q.share != nil && !now.Before(q.share.EndTime)
}
