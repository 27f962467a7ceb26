package rest

import (
	"context"
	"errors"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// probeTimeoutKey is the context key of the time.Duration that bounds each request of runOptionalCheck.
type probeTimeoutKey struct{}

// runOptionalCheck calls check, which tests the end of the list of request with requests that the walk does not need. If the API keeps
// failing those, the list ends and is reported as unverified. A first failure that a prompt retry may overcome is returned.
func (c *connector) runOptionalCheck(ctx context.Context, request source.PageRequest, check func(context.Context) error) error {
	if !c.endChecks.hasOutcome(request, outcomeProbesUnavailable, "") {
		if c.environment.Timeout > 0 { // A probe must end before the scheduler cancels the whole reply.
			ctx = context.WithValue(ctx, probeTimeoutKey{}, c.environment.Timeout*2/3)
		}
		err := check(ctx)
		failure, isFailure := errors.AsType[*source.Error](err)
		if !isFailure || !isUnavailable(failure) || ctx.Err() != nil {
			return err
		}
		isRetryPrompt := failure.Code != api.SourceTimeout && failure.RetryAfter <= c.environment.Timeout/2
		if isRetryPrompt && !c.endChecks.hasOutcome(request, outcomeProbeFailed, "") {
			c.endChecks.addOutcome(request, outcomeProbeFailed, "")
			return err
		}
		c.endChecks.addOutcome(request, outcomeProbesUnavailable, "")
	}
	reportUnverified(request)
	return nil
}

func isUnavailable(failure *source.Error) bool {
	return failure.Code == api.SourceRateLimited || failure.Code == api.SourceTimeout || failure.Code == api.SourceUnreachable || failure.IsInternalError
}

func reportUnverified(request source.PageRequest) {
	if request.IsUnverified != nil {
		*request.IsUnverified = true
	}
}

// withProbeTimeout returns the context for one request of ctx.
func withProbeTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if timeout, isProbe := ctx.Value(probeTimeoutKey{}).(time.Duration); isProbe {
		return context.WithTimeout(ctx, timeout)
	}
	return ctx, func() {}
}
