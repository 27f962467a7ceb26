package httpsource

import (
	"context"
	"errors"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	maxRetryCount   = 3
	firstRetryDelay = 25 * time.Millisecond
	retryGrowth     = 3
	// maxRetryDelay is the longest Retry-After that is waited for inside a reply. The scheduler handles a longer one.
	maxRetryDelay = 2 * time.Second
)

// RetryRowRequest calls send, the request for one row's content, until it succeeds or fails for good. The scheduler can only
// repeat a whole reply, and a reply of 1,000 requests would rarely pass a store that fails 1 request in 500.
func RetryRowRequest(ctx context.Context, send func() error) error {
	delay := firstRetryDelay
	for retryCount := 0; ; retryCount++ {
		err := send()
		failure, isFailure := errors.AsType[*source.Error](err)
		if !isFailure || !failure.IsRetryable() || retryCount == maxRetryCount || failure.RetryAfter > maxRetryDelay {
			return err
		}
		if sleep.For(ctx, max(delay, failure.RetryAfter)) != nil {
			return err
		}
		delay *= retryGrowth
	}
}

// HasCode reports whether err is a failure of the source with this code.
func HasCode(err error, code api.SourceCode) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && failure.Code == code
}
