package policy

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/network"
)

const (
	// retryRatio bounds the extra load on a failing source.
	retryRatio = 0.2
	retryBurst = 20
	// maxRetryCount does not apply to a reply with Retry-After, for which the source sets the pace.
	maxRetryCount = 3
	// firstRetryDelay triples with each retry, so a refused connection is reported within 130 ms.
	firstRetryDelay = 10 * time.Millisecond
	// maxRestartCount bounds how often a call gets a new timeout because this node was paused.
	maxRestartCount = 2
)

// errExpired means that a request was in flight at the deadline.
var errExpired = errors.New("the deadline has passed")

// executeWithRetries gives the source timeout to answer. If this node was paused meanwhile, the source has not had
// that time, so it starts again.
func executeWithRetries[T any](
	parent context.Context, p *Policy, call Call, timeout time.Duration, attempt func(context.Context) (T, error),
) (T, error) {
	if call.IsBulk() {
		// The timeout starts after the gate, so that yielding never fails a page.
		if p.bulkGate.enter(parent, call, timeout) {
			defer p.bulkGate.leave()
		}
		parent = network.MarkBulk(parent)
	}
	for restartCount := 0; ; restartCount++ {
		replyCount := p.breaker.replyCount.Load()
		ctx, cancel := context.WithTimeout(parent, timeout)
		watch := startWatchdog(p, call, cancel)
		value, err := runRounds(ctx, cancel, watch, attempt)
		hasExpired := hasPassedDeadline(ctx)
		wasPaused, hangDuration := watch.stop()
		cancel()
		switch {
		case err == nil:
			return value, nil
		case parent.Err() != nil:
			return value, parent.Err()
		case hangDuration > 0:
			return value, newTimeoutError(hangDuration)
		case wasPaused && restartCount < maxRestartCount && (hasExpired || hasCode(err, api.SourceTimeout) || hasCode(err, api.SourceRateLimited)):
		case errors.Is(err, errExpired):
			p.breaker.recordTimeout(replyCount)
			return value, newTimeoutError(timeout)
		default:
			return value, err
		}
	}
}

// hasPassedDeadline compares the clock, because a socket deadline derived from ctx can fire before ctx does.
func hasPassedDeadline(ctx context.Context) bool {
	deadline, _ := ctx.Deadline()
	return !time.Now().Before(deadline)
}

// runRounds runs hedged rounds of attempt until one succeeds, one fails for good, or ctx ends.
func runRounds[T any](ctx context.Context, cancel context.CancelFunc, watch *watchdog, attempt func(context.Context) (T, error)) (T, error) {
	var zero T
	p, call := watch.policy, watch.call
	deadline, _ := ctx.Deadline()
	p.retryBudget.deposit()

	var previous error
	for retryCount := 0; ; retryCount++ {
		if err := p.waitForAdmission(ctx, call, deadline); err != nil {
			return zero, cmp.Or(previous, err)
		}
		watch.recordSend()
		value, err := runHedged(ctx, cancel, p, call, attempt)
		if err == nil {
			return value, nil
		}
		if hasPassedDeadline(ctx) {
			return zero, errExpired
		}
		delay, ok := p.planRetry(err, retryCount, deadline)
		if !ok || !sleep(ctx, delay, nil) {
			return zero, err
		}
		p.metrics.retries.Inc()
		previous = err
	}
}

// waitForAdmission waits for the end of a backoff and then for a slot, which runAttempt releases.
func (p *Policy) waitForAdmission(ctx context.Context, call Call, deadline time.Time) error {
	if err := p.backoff.wait(ctx, deadline.Add(-p.GetLatency()), call.AllowIncomplete); err != nil {
		return err
	}
	if ctx.Err() == nil && p.queue.tryAcquire() {
		return nil
	}
	// A request that is sent just before the deadline spends quota, and then blames the source for a timeout.
	replyAllowance := min(2*p.selectEstimator(call).getEstimate().maximum, time.Until(deadline)/2)
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(-replyAllowance))
	defer cancel()
	if !p.queue.acquire(ctx, call) {
		return source.Errorf(api.SourceRateLimited, "the source's limits admitted no request within the timeout")
	}
	return nil
}

// planRetry returns the delay before the next attempt, or false if err is final.
func (p *Policy) planRetry(err error, retryCount int, deadline time.Time) (time.Duration, bool) {
	failure, ok := getTransientFailure(err)
	if !ok {
		return 0, false
	}
	delay := failure.RetryAfter
	if delay == 0 {
		if retryCount >= maxRetryCount {
			return 0, false
		}
		delay = computeRetryDelay(failure.Code, retryCount)
	}
	if time.Until(deadline)-p.GetLatency() <= delay {
		return 0, false
	}
	return delay, failure.RetryAfter > 0 || p.retryBudget.withdraw()
}

// computeRetryDelay returns an exponential delay with jitter.
func computeRetryDelay(code api.SourceCode, retryCount int) time.Duration {
	delay := firstRetryDelay
	if code == api.SourceRateLimited {
		delay = 2 * defaultBackoff
	}
	for range retryCount {
		delay *= 3
	}
	return delay/2 + rand.N(delay/2)
}

// getTransientFailure returns err as a failure of the source if another attempt may succeed.
func getTransientFailure(err error) (*source.Error, bool) {
	failure, ok := errors.AsType[*source.Error](err)
	if !ok {
		return nil, false
	}
	return failure, failure.Transient || failure.Code == api.SourceUnreachable || failure.Code == api.SourceRateLimited
}

// IsTransient reports whether err is a failure of the source that another attempt may not meet.
func IsTransient(err error) bool {
	_, isTransient := getTransientFailure(err)
	return isTransient
}

func newTimeoutError(timeout time.Duration) *source.Error {
	return source.Errorf(api.SourceTimeout, "no complete reply within %v", timeout.Round(time.Millisecond))
}

// sleep waits for duration or for a signal on interrupt. It returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration, interrupt <-chan struct{}) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-interrupt:
	case <-ctx.Done():
		return false
	}
	return true
}
