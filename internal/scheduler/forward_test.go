package scheduler

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

type forwardingRouter struct{}

func (forwardingRouter) ShouldForward(Call) bool { return true }

func (forwardingRouter) CanRedirect(time.Time) bool { return false }

func (forwardingRouter) ReportPage(time.Duration) {}

func (forwardingRouter) AttributeFailure(_ context.Context, failure *source.Error) error {
	return failure
}

func (forwardingRouter) FetchOwnerSilence(context.Context, time.Duration) (time.Duration, bool) {
	return 0, false
}

// reportingRouter is that of a node that reads pages directly.
type reportingRouter struct {
	forwardingRouter
	owner *Policy
}

func (reportingRouter) ShouldForward(Call) bool { return false }

func (r reportingRouter) ReportPage(firstByteDelay time.Duration) { r.owner.RecordPage(firstByteDelay) }

func (r reportingRouter) FetchOwnerSilence(_ context.Context, requestAge time.Duration) (time.Duration, bool) {
	return r.owner.MeasureSilence(requestAge), true
}

func TestForwardedReadIsRepeatedOrScheduledOnlyOnRequest(t *testing.T) {
	failure := source.Errorf(api.SourceUnreachable, "connection refused")
	type attemptCounts struct{ forwarded, local int }
	for forwardedErr, expected := range map[error]attemptCounts{
		failure:                    {forwarded: 1},
		&RepeatError{Err: failure}: {forwarded: 1 + maxRepeatCount},
		ErrNotForwarded:            {forwarded: 1, local: 1 + maxRetryCount},
	} {
		p := New(&config.Source{}, source.Environment{Timeout: time.Minute}, NewMetrics(nil))
		p.Router = forwardingRouter{}
		var actual attemptCounts
		_, err := Execute(t.Context(), p, Call{Caller: "dana"}, func(ctx context.Context) (int, error) {
			call := GetForwardedCall(ctx)
			if call == nil {
				actual.local++
				return 0, failure
			}
			actual.forwarded++
			assert.Equal(t, "dana", call.Caller)
			return 0, forwardedErr
		})
		assert.Same(t, failure, err)
		assert.Equal(t, expected, actual)
	}
}
