package scheduler

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// checkInterval separates the checks of an overdue request. A check adds the interval to the silence, and not the time that
	// has passed, so time for which this process was paused or had no CPU does not count against the source.
	checkInterval = 50 * time.Millisecond
	// minCheckCount checks at least make up a timeout. A source that has never answered is overdue at the first.
	minCheckCount = 8
	// minBytesPerSecond is the slowest delivery that is not silence.
	minBytesPerSecond = 1 << 10
	// maxDurationFactor times the timeout bounds a read whose source keeps sending without ever finishing. A page that can go on without
	// the source waits incompleteDurationFactor times the timeout, which by default is within the timeouts of the client and the balancer.
	maxDurationFactor        = 100
	incompleteDurationFactor = 20
)

// The causes with which the context of an attempt ends, unless another attempt has a result.
var (
	errAbandoned = fmt.Errorf("the caller has left: %w", context.Canceled)
	errExpired   = fmt.Errorf("the timeout has passed: %w", context.Canceled)
)

// IsExpired reports whether the attempt of ctx was cancelled by a timeout.
func IsExpired(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errExpired) }

// IsAbandoned reports whether the attempt of ctx was cancelled because its caller has left, which says nothing about the source.
func IsAbandoned(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errAbandoned) }

// exchange is one attempt of a read and its hedge, from sending to a result or the timeout. It has no goroutine: the request,
// the timer or the cancellation that ends it also continues the read.
type exchange struct {
	*read
	// ctx is the context of the requests. It does not end with the caller's, so that a probe can outlive the caller.
	ctx    context.Context //nolint:containedctx // An exchange lives for one request.
	cancel context.CancelCauseFunc

	// mutex guards the remaining fields, and those of the read that change, until the exchange has ended.
	mutex        sync.Mutex
	original     request
	hedge        *request
	runningCount int
	// failure is the original's, while the hedge is still running.
	failure result
	plan    hedgePlan

	// timer calls check at dueTime, which ends the current interval.
	timer              *checkTimer
	interval           time.Duration
	dueTime            time.Time
	stopWatchingCaller func() bool

	// age is the sum of the intervals that have passed.
	age, overdueDelay time.Duration
	// sourceSilence is the time for which the source has sent nothing to any request. seen is its state at the last check.
	sourceSilence time.Duration
	seen          replyLog
	// silentProgress is the progress at the start of read.silence.
	silentProgress progress
	// A probe goes on after its read has timed out, for the whole timeout, to learn whether the source is merely slow.
	isProbe             bool
	isCounted, hasEnded bool
}

// checkTimer calls exchange.check. The runtime may keep a stopped timer until it is due, so it must then no longer refer to the
// exchange, through which all rows of the page are reachable.
type checkTimer struct {
	*time.Timer
	target atomic.Pointer[exchange]
}

func startCheckTimer(x *exchange) *checkTimer {
	t := new(checkTimer)
	t.target.Store(x)
	t.Timer = time.AfterFunc(x.interval, func() {
		if target := t.target.Load(); target != nil {
			target.check()
		}
	})
	return t
}

func (t *checkTimer) release() {
	t.Stop()
	t.target.Store(nil)
}

// startExchange returns the exchange of a request that the queue has admitted. The caller runs its original.
func (r *read) startExchange(admitted grant) *exchange {
	p := r.policy
	x := &exchange{read: r, plan: r.planHedge(), overdueDelay: p.getOverdueDelay(r.call), seen: p.breaker.getReplyLog()}
	if r.isRedirected {
		x.sourceSilence, x.isCounted = r.silence, true
	}
	x.ctx, x.cancel = context.WithCancelCause(context.WithoutCancel(r.callerContext))
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.addRequest(&x.original, admitted)
	if x.plan.isEarly {
		x.startHedge()
	}
	x.interval = x.getInterval()
	x.dueTime = time.Now().Add(x.interval)
	x.timer = startCheckTimer(x)
	x.stopWatchingCaller = context.AfterFunc(r.callerContext, x.abandon)
	return x
}

func (x *exchange) addRequest(added *request, admitted grant) {
	added.read, added.grant, added.sendTime, added.lastSendTime = x.read, admitted, admitted.time, admitted.time
	added.exchange, added.isRedirected = x, x.isRedirected
	added.applyCancellation = func() {}
	if x.policy.limits.MaxConcurrency > 0 {
		added.ownSlot = make(chan struct{}, 1)
	}
	x.runningCount++
}

// runRequest sends sent. The first success ends the exchange, or else the failure of the original request.
func (x *exchange) runRequest(sent *request) {
	outcome, isRedirected := sent.run(x.ctx)
	if isRedirected {
		x.resendRedirected()
		return
	}
	x.mutex.Lock()
	if x.hasEnded {
		x.mutex.Unlock()
		outcome.release()
		return
	}
	x.runningCount--
	if outcome.err == nil {
		x.evaluateHedge(outcome)
		x.endAndUnlock(outcome)
		return
	}
	if !outcome.isHedge {
		x.failure = outcome
	}
	if x.runningCount > 0 && (x.failure.err == nil || IsTransient(x.failure.err)) {
		x.mutex.Unlock()
		return
	}
	x.measureSilence(x.interval - max(time.Until(x.dueTime), 0))
	x.endAndUnlock(x.failure)
}

// abandon is called when the caller has left.
func (x *exchange) abandon() {
	x.mutex.Lock()
	if x.hasEnded || x.isProbe {
		x.mutex.Unlock()
		return
	}
	x.endAndUnlock(result{err: x.callerContext.Err()})
}

// check accounts for an interval without a result.
func (x *exchange) check() {
	// Yielding puts this goroutine behind any reply that has arrived, and makes the lag include the run queue.
	runtime.Gosched()
	x.mutex.Lock()
	if !x.hasEnded {
		x.measureSilence(x.interval)
		x.interval = 0
		x.adoptOwnerSilence()
	}
	switch maxDuration := x.getMaxDuration(); {
	case x.hasEnded:
		x.mutex.Unlock()
	case x.claimRedirect():
		x.redirectAndUnlock()
	case x.hasExpired():
		x.expireAndUnlock()
	case x.duration >= maxDuration:
		x.endAndUnlock(result{err: source.Errorf(api.SourceTimeout, "the source did not finish one reply in %v, which is %d times source_timeout",
			maxDuration, maxDuration/x.policy.timeout)})
	default:
		x.hedgeIfDue(time.Since(x.dueTime))
		x.hedgeBeforeTimeout()
		x.scheduleCheck()
		x.mutex.Unlock()
	}
}

func (x *exchange) scheduleCheck() {
	x.interval = x.getInterval()
	x.dueTime = time.Now().Add(x.interval)
	x.timer.Reset(x.interval)
}

// expireAndUnlock fails the read with a timeout. If that is the short one, the exchange may go on as a probe.
func (x *exchange) expireAndUnlock() {
	outcome := result{err: source.Errorf(api.SourceTimeout, "the source was silent, or sent less than %d bytes/s, for %v",
		minBytesPerSecond, x.silence.Round(time.Millisecond))}
	if x.silence >= x.policy.timeout || !x.policy.breaker.startProbe() {
		x.endAndUnlock(outcome)
		return
	}
	x.isProbe = true
	x.stopWatchingCaller()
	x.scheduleCheck()
	x.mutex.Unlock()
	x.conclude(outcome)
}

// endAndUnlock cancels the requests that are still running, and continues the read with outcome.
func (x *exchange) endAndUnlock(outcome result) {
	x.hasEnded = true
	x.timer.release()
	x.stopWatchingCaller()
	x.mutex.Unlock()
	switch {
	case x.isProbe:
		outcome.release()
		x.policy.finishProbe(time.Since(x.original.grant.time), outcome.err)
		x.cancel(nil)
		return
	case x.callerContext.Err() != nil:
		x.cancel(errAbandoned)
	case hasCode(outcome.err, api.SourceTimeout):
		x.cancel(errExpired)
	default:
		x.cancel(nil)
	}
	x.conclude(outcome)
}

// GetMaxPageWait returns how long a page waits for a source that is not silent.
func (p *Policy) GetMaxPageWait(allowIncomplete bool) time.Duration {
	if allowIncomplete {
		return incompleteDurationFactor * p.timeout
	}
	return maxDurationFactor * p.timeout
}

func (r *read) getMaxDuration() time.Duration {
	return r.policy.GetMaxPageWait(r.call.AllowIncomplete && r.call.Class != ClassBackground)
}

// getInterval returns the time until the next check. A request that is answered as usual needs none.
func (x *exchange) getInterval() time.Duration {
	interval := checkInterval
	if x.age < x.overdueDelay {
		interval = min(x.overdueDelay-x.age, x.policy.timeout/minCheckCount)
	}
	if x.age < x.plan.delay {
		interval = min(interval, x.plan.delay-x.age)
	}
	return max(min(interval, x.policy.timeout-x.silence), time.Millisecond)
}

// measureSilence accounts for an interval that has passed.
func (x *exchange) measureSilence(interval time.Duration) {
	x.age += interval
	current := x.original.getProgress()
	current.byteCount += x.hedge.getProgress().byteCount
	replies := x.policy.breaker.getReplyLog()

	x.sourceSilence += interval
	hasStepped := current.stepCount > x.silentProgress.stepCount
	if replies.eventCount != x.seen.eventCount || hasStepped || current.queuedCount > 0 || current.suspensionCount > 0 {
		x.sourceSilence = 0
		x.isCounted = false
	}
	// The reply may be behind earlier ones that are still arriving, in a queue that this node has built. Requests that are sent
	// at about the same time reach that queue in any order.
	hasQueueAdvanced := replies.deliveryCount > x.seen.deliveryCount && replies.lastSendTime.Sub(x.original.grant.time) < minOverdueDelay
	x.seen = replies
	switch {
	case current.queuedCount > 0:
	case current.suspensionCount > 0 && x.call.Class == ClassDownload:
		// A gateway may queue it for downloadQueueTimeoutFactor timeouts, and then wait for the source.
		x.silence += interval / (downloadQueueTimeoutFactor + queueTimeoutFactor)
	case current.suspensionCount > 0:
		// The connection that it waits for may be held by a request of the same attempt that hangs.
		x.silence += interval / queueTimeoutFactor
	default:
		x.silence += interval
		x.duration += interval
	}

	byteCount := current.byteCount - x.silentProgress.byteCount
	if float64(byteCount) > minBytesPerSecond*x.silence.Seconds() || hasStepped || hasQueueAdvanced {
		x.silence = 0
		x.silentProgress = current
	}
}

// adoptOwnerSilence, at the timeout, deducts the time that the reply may have spent behind the replies to the source's owner.
// It releases the mutex while it asks the owner.
func (x *exchange) adoptOwnerSilence() {
	if x.silence < x.policy.timeout || x.policy.Router == nil || x.isRedirected {
		return
	}
	ctx := x.callerContext
	if x.isProbe {
		ctx = context.Background()
	}
	x.mutex.Unlock()
	silence, isKnown := x.policy.Router.FetchOwnerSilence(ctx, time.Since(x.original.grant.time))
	x.mutex.Lock()
	if isKnown && !x.hasEnded {
		x.silence = min(x.silence, silence)
		x.sourceSilence = min(x.sourceSilence, silence)
	}
}

// hasExpired reports whether the timeout has passed, or the short timeout where the breaker allows it.
func (x *exchange) hasExpired() bool {
	isCutShort := x.sourceSilence >= x.overdueDelay && x.checkBreaker()
	return x.silence >= x.policy.timeout || isCutShort && !x.isProbe
}
