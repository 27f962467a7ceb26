package httpsource

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	maxRetryCount = 3
	// maxExtendedRetryCount allows for the time that the scheduler takes to learn an undeclared quota, and tells a damaged row
	// from a server that fails at random.
	maxExtendedRetryCount = 6
	// maxDamagedCount bounds the requests of one reply whose internal errors count as those of their rows.
	maxDamagedCount = 8
	// The delay before a retry is retryDelayStep times its number.
	retryDelayStep = 50 * time.Millisecond
	// maxRetryDelay is the longest Retry-After that is waited for inside a reply. The scheduler handles a longer one.
	maxRetryDelay = 2 * time.Second
)

// RetryRowRequest calls send, the request for one row's content, until it succeeds or fails for good. The scheduler can only
// repeat a whole reply, and a reply of 1,000 requests would rarely pass a store that fails 1 request in 500.
func RetryRowRequest(ctx context.Context, send func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := send()
		failure, isFailure := errors.AsType[*source.Error](err)
		if !isFailure || attemptCount > getRetryLimit(failure) {
			return err
		}
		if sleep.For(ctx, max(time.Duration(attemptCount)*retryDelayStep, failure.RetryAfter)) != nil {
			return err
		}
	}
}

func getRetryLimit(failure *source.Error) int {
	switch {
	case !failure.IsRetryable() || failure.RetryAfter > maxRetryDelay:
		return 0
	case failure.Code == api.SourceRateLimited || failure.IsInternalError:
		return maxExtendedRetryCount
	default:
		return maxRetryCount
	}
}

// DamageCounter counts the requests of one reply that end in an internal error. It is safe for concurrent use.
type DamageCounter struct{ count atomic.Int32 }

// AcceptError reports whether err, a result of RetryRowRequest, is to be listed on its row. Otherwise it fails the reply.
func (c *DamageCounter) AcceptError(err error) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && failure.IsInternalError && c.count.Add(1) <= maxDamagedCount
}

// HasCode reports whether err is a failure of the source with this code.
func HasCode(err error, code api.SourceCode) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && failure.Code == code
}
