package scheduler

import (
	"context"
	"errors"
	"math/rand/v2"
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

// read is one call of Execute.
type read struct {
	policy    *Policy
	call      Call
	attempt   func(context.Context) (any, error)
	offerTime time.Time

	retryCount int
	// hasFinalHedge is true after the hedge of hedgeBeforeTimeout.
	hasHedged, hasFinalHedge bool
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

// run sends the read until it succeeds or fails for good.
func (r *read) run(ctx context.Context) result {
	r.offerTime = time.Now()
	r.deliveryCount = r.policy.breaker.getReplyLog().deliveryCount
	r.policy.retryBudget.deposit()
	if r.call.expectsLargeReply() || r.call.ExpectedBytes >= network.InitialWindowBytes {
		ctx = network.MarkBulk(ctx)
	}
	for {
		admitted, err := r.policy.queue.acquire(ctx, &r.call, r.offerTime)
		if err != nil {
			return result{err: err}
		}
		outcome := r.runExchange(ctx, admitted)
		if outcome.err == nil {
			return outcome
		}
		delay, shouldRetry := r.planRetry(outcome.err)
		err = sleep.For(ctx, delay)
		if err != nil {
			return result{err: err}
		}
		if !shouldRetry {
			return outcome
		}
		r.silence += delay
		if failure, isFailure := errors.AsType[*source.Error](outcome.err); isFailure && source.IsGatewayOverload(failure.Code, failure.Detail) {
			r.silence = 0 // The attempt waited for the gateway's memory, not for the source.
		}
		r.policy.metrics.retries.Inc()
	}
}

// planRetry returns the delay before the next attempt, or false if err is final. A pause that the source asked for is no part of
// the delay, because the queue applies it to all reads.
func (r *read) planRetry(err error) (time.Duration, bool) {
	failure, isTransient := getTransientFailure(err)
	if !isTransient || r.call.IsLastAttempt {
		return 0, false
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
