package rest

import (
	"context"
	"errors"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// slowCheckFactor times the timeout of the source is the duration from which a cancelled check counts as too slow for a page.
const slowCheckFactor = 10

// runOptionalCheck calls check, which tests the list of request with requests that the walk does not need. If the API keeps failing those,
// the list is reported as unverified. If requestsRetry is true, a first failure that a prompt retry may overcome is returned.
func (c *connector) runOptionalCheck(ctx context.Context, request source.PageRequest, requestsRetry bool, check func(context.Context) error) error {
	if !c.endChecks.hasOutcome(request, outcomeProbesUnavailable, "") {
		startTime, timeout := time.Now(), c.environment.Timeout
		// A probe must end before the scheduler cancels the whole reply.
		err := check(httpsource.WithRequestTimeout(ctx, timeout*2/3))
		if err != nil && ctx.Err() != nil && timeout > 0 && time.Since(startTime) >= slowCheckFactor*timeout {
			c.endChecks.addOutcome(request, outcomeProbesUnavailable, "") // A retry would restart the check, and be cancelled again.
		}
		failure, isFailure := errors.AsType[*source.Error](err)
		if !isFailure || !isUnavailable(failure) || ctx.Err() != nil {
			return err
		}
		isRetryPrompt := (failure.IsRetryable() || failure.IsInternalError) && !failure.IsAuthenticationFailure &&
			failure.Code != api.SourceTimeout && failure.RetryAfter <= timeout/2
		if requestsRetry && isRetryPrompt && !c.endChecks.hasOutcome(request, outcomeProbeFailed, "") {
			c.endChecks.addOutcome(request, outcomeProbeFailed, "")
			return err
		}
		c.endChecks.addOutcome(request, outcomeProbesUnavailable, "")
	}
	reportUnverified(request)
	return nil
}

// isUnavailable reports whether failure is that of a probe, and not the finding of a check.
func isUnavailable(failure *source.Error) bool {
	return failure.Code != api.SourceInvalidResponse || failure.IsInternalError || failure.IsAuthenticationFailure
}

func reportUnverified(request source.PageRequest) {
	if request.IsUnverified != nil {
		*request.IsUnverified = true
	}
}
