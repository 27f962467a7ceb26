package scheduler

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// retryRatio bounds the extra load on a failing source.
	retryRatio = 0.2
	retryBurst = 20
	// maxRetryCount does not apply to a reply with Retry-After, for which the source sets the pace.
	maxRetryCount = 3
	// firstRetryDelay doubles with each retry, so a refused connection is reported within 130 ms.
	firstRetryDelay = 18 * time.Millisecond
)

// read is one call of Start or Execute.
type read struct {
	policy        *Policy
	call          Call
	task          Task
	callerContext context.Context //nolint:containedctx // A read continues on whichever goroutine ends its exchange.
	offerTime     time.Time

	retryCount int
	// hasFinalHedge is true after the hedge of hedgeBeforeTimeout.
	hasHedged, hasFinalHedge bool
	// isRedirected is true after redirectAndUnlock.
	isRedirected bool
	// excusedCount counts the refusals that were not charged to this read. deliveryCount is that of the source at the last of them.
	excusedCount  int
	deliveryCount int64
	// pausedDuration is the sum of the pauses that the replies to this read asked for.
	pausedDuration time.Duration
	// silence is the part of the timeout that is spent. A retry does not renew it; only bytes of a reply do.
	silence time.Duration
	// duration is the time that all attempts have spent at the source. Nothing renews it.
	duration time.Duration
}

// result is the outcome of an attempt or of a read.
type result struct {
	value   any
	err     error
	isHedge bool
}

// release frees a result that nobody receives.
func (r result) release() {
	if releaser, canRelease := r.value.(interface{ Release() }); canRelease && r.err == nil {
		releaser.Release()
	}
}

// run sends the first request of the read on the calling goroutine.
func (r *read) run() {
	growStack(false)
	if x := r.begin(); x != nil {
		x.runRequest(&x.original)
	}
}

// growStack gives a new goroutine the stack of 8 KiB that an attempt needs, while it has one frame to move instead of twenty.
// The caller passes false, so that the frame is reserved and not cleared.
//
//go:noinline
func growStack(usesFrame bool) {
	if usesFrame {
		var frame [5 << 10]byte
		runtime.KeepAlive(&frame)
	}
}

// begin returns the first exchange of the read, or nil if the read is complete without one.
func (r *read) begin() *exchange {
	if value, err := r.forward(); !errors.Is(err, ErrNotForwarded) {
		r.task.Complete(value, err)
		return nil
	}
	r.offerTime = time.Now()
	r.deliveryCount = r.policy.breaker.getReplyLog().deliveryCount
	r.policy.retryBudget.deposit()
	if r.call.expectsLargeReply() || r.call.ExpectedBytes >= network.MinBulkBytes {
		r.callerContext = network.MarkBulkBytes(r.callerContext, r.call.ExpectedBytes)
	}
	return r.admit()
}

// admit waits in the queue. It returns nil if that has failed the read.
func (r *read) admit() *exchange {
	admitted, err := r.policy.queue.acquire(r.callerContext, &r.call, r.offerTime)
	if err != nil {
		r.fail(err)
		return nil
	}
	return r.startExchange(admitted)
}

// conclude takes the outcome of an exchange, and sends the read again unless that is final.
func (r *read) conclude(outcome result) {
	if outcome.err == nil {
		r.task.Complete(outcome.value, nil)
		return
	}
	delay, shouldRetry := r.planRetry(outcome.err)
	if err := sleep.For(r.callerContext, delay); err != nil || !shouldRetry {
		r.fail(cmp.Or(err, outcome.err))
		return
	}
	r.silence += delay
	if failure, isFailure := errors.AsType[*source.Error](outcome.err); isFailure && source.IsGatewayOverload(failure.Code, failure.Detail) {
		r.silence = 0 // The attempt waited for the gateway's memory, not for the source.
	}
	r.policy.metrics.retries.Inc()
	if x := r.admit(); x != nil {
		x.runRequest(&x.original)
	}
}

// waitForRate waits until the request rate admits a further request in the slot that the read holds.
func (r *read) waitForRate(ctx context.Context) error {
	p, call := r.policy, r.call
	call.IsContinuation = true
	if _, err := p.queue.acquire(ctx, &call, r.offerTime); err != nil || p.AcquirePermit == nil || p.limits.RequestsPerSecond == 0 {
		return err
	}
	// If the owner has no memory for the permit, this node's own pacing must do.
	if release, err := p.AcquirePermit(ctx, call); err == nil {
		release()
	}
	return ctx.Err()
}

func (r *read) fail(err error) {
	if failure, isFailure := errors.AsType[*source.Error](err); isFailure {
		r.policy.RecordFailure(failure.Code)
		if r.policy.Router != nil && !r.call.IsLocal {
			err = r.policy.Router.AttributeFailure(r.callerContext, failure)
		}
	}
	r.task.Complete(nil, err)
}

// planRetry returns the delay before the next attempt, or false if err is final. A pause that the source asked for is no part of
// the delay, because the queue applies it to all reads.
func (r *read) planRetry(err error) (time.Duration, bool) {
	failure, isTransient := getTransientFailure(err)
	if !isTransient || r.call.IsLastAttempt || r.call.isShedBy(err) {
		return 0, false
	}
	if failure.IsGatewaySaturation() {
		if r.retryCount++; r.retryCount > maxRetryCount {
			return 0, false
		}
		return firstPause<<(r.retryCount-1) + rand.N(firstPause), true
	}
	// Bulk work finds a quota by exceeding it, and one failed read would waste all the others of its page.
	deliveryCount := r.policy.breaker.getReplyLog().deliveryCount
	isOverQuota := asksForPause(failure) && failure.RetryAfter < r.policy.timeout && deliveryCount > r.deliveryCount
	if isOverQuota && r.call.IsBulk() && r.excusedCount < maxRetryCount {
		r.excusedCount++
		r.deliveryCount = deliveryCount
		return 0, true
	}
	if failure.RetryAfter > 0 {
		r.pausedDuration += max(failure.RetryAfter, firstPause)
		return 0, r.pausedDuration < r.policy.timeout
	}
	r.retryCount++
	switch {
	case r.retryCount > maxRetryCount:
		return 0, false
	case asksForPause(failure):
		return 0, true
	}
	hasToken := r.policy.retryBudget.withdraw()
	if !hasToken {
		return 0, false
	}
	delay := firstRetryDelay << (r.retryCount - 1)
	return delay/2 + rand.N(delay/2), true
}

// getTransientFailure returns err as a failure of the source if another attempt may succeed.
func getTransientFailure(err error) (*source.Error, bool) {
	failure, isFailure := errors.AsType[*source.Error](err)
	return failure, isFailure && failure.IsRetryable()
}

// IsTransient reports whether err is a failure of the source that another attempt may not meet.
func IsTransient(err error) bool {
	_, isTransient := getTransientFailure(err)
	return isTransient
}
