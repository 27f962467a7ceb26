package scheduler

import (
	"context"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// A node cannot tell a source that hangs from its own silent path, unless another node tries. A hedge does that, but needs a free slot.
// So a read that reaches its timeout before any other node was asked is redirected: it keeps its slot for one short attempt through
// another node. The silent request is cancelled first, as it would be at the timeout, so the limits hold.

const (
	// A redirected attempt lasts for redirectFactor times the overdue delay, since the other node may have to connect and log in.
	redirectFactor     = 5
	minRedirectTimeout = time.Second
)

// IsRedirected reports whether ctx belongs to an attempt that must go through another node.
func IsRedirected(ctx context.Context) bool {
	current, isRequest := source.GetMonitor(ctx).(*request)
	return isRequest && current.isRedirected
}

// getSilenceStartTime returns since when a silent path has had no reply. Replies can still arrive just after a request that is lost.
func (p *Policy) getSilenceStartTime() time.Time { return time.Now().Add(-p.timeout / 2) }

// claimRedirect reports whether the exchange ends with a redirect. It is false once the original has an outcome. The mutex is held.
func (x *exchange) claimRedirect() bool {
	router := x.policy.Router
	isDue := router != nil && x.silence >= x.policy.timeout && !x.isProbe && !x.isRedirected && !x.call.IsLastAttempt
	return isDue && router.CanRedirect(x.policy.getSilenceStartTime()) && !x.original.hasOutcome.Swap(true)
}

// redirectAndUnlock cancels the requests of the exchange. The goroutine of the original then calls resendRedirected.
func (x *exchange) redirectAndUnlock() {
	p := x.policy
	x.hasEnded, x.isRedirected, x.hasHedged, x.hasFinalHedge = true, true, true, true
	x.silence = p.timeout - min(max(redirectFactor*x.overdueDelay, minRedirectTimeout), p.timeout/2)
	x.timer.release()
	x.stopWatchingCaller()
	x.mutex.Unlock()
	p.queue.mutex.Lock()
	p.queue.redirectTime = time.Now()
	p.queue.mutex.Unlock()
	x.cancel(errExpired)
}

// resendRedirected continues the read with the grant and the permit of the original, which has returned.
func (x *exchange) resendRedirected() {
	<-x.ctx.Done() // The original may have returned before redirectAndUnlock has.
	p, previous := x.policy, &x.original
	previous.mutex.Lock()
	previous.hasEnded = true
	previous.mutex.Unlock()
	if err := x.waitForRate(x.callerContext); err != nil {
		previous.releaseSlot(observation{})
		x.fail(err)
		return
	}
	p.metrics.retries.Inc()
	admitted := previous.grant
	admitted.time = time.Now()
	next := x.startExchange(admitted)
	next.original.releasePermit = previous.releasePermit
	next.runRequest(&next.original)
}

// isWaitingForRedirect reports whether a waiter that has been queued since startTime waits for slots whose requests are, or will be,
// redirected. Unless another node finds the source silent too, the source is then not at fault.
func (q *queue) isWaitingForRedirect(startTime time.Time) bool {
	q.mutex.Lock()
	p, wasRedirected, hasRequests := q.policy, q.redirectTime.After(startTime), q.activeCount > q.activeDownloadCount
	q.mutex.Unlock()
	if p == nil || p.Router == nil || p.breaker.hasTimedOut() {
		return false
	}
	silenceStartTime := p.getSilenceStartTime()
	return wasRedirected || hasRequests && p.breaker.getReplyLog().lastDeliveryTime.Before(silenceStartTime) && p.Router.CanRedirect(silenceStartTime)
}
