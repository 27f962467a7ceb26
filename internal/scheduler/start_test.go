package scheduler

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
)

// recordingTask sends each result of Complete to completions.
type recordingTask struct {
	source      *fakeSource
	completions chan result
}

func (r *recordingTask) Attempt(ctx context.Context) (any, error) { return r.source.fetch(ctx) }

func (r *recordingTask) Complete(value any, err error) {
	r.completions <- result{value: value, err: err}
}

func TestStartCompletesOnce(t *testing.T) {
	for name, test := range map[string]struct {
		replies       []reply
		callerTimeout time.Duration
		expectedValue any
		expectedError string
	}{
		"reply":        {[]reply{{latency: roundTrip}}, never, 0, ""},
		"hedge":        {[]reply{{latency: never}, {latency: roundTrip}}, never, 1, ""},
		"timeout":      {[]reply{{latency: never}}, never, nil, "the source was silent"},
		"cancellation": {[]reply{{latency: never}}, roundTrip, nil, context.DeadlineExceeded.Error()},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), test.callerTimeout)
				defer cancel()
				task := &recordingTask{newFakeSource(test.replies...), make(chan result, 2)}
				newTrainedPolicy(config.HedgingLate, roundTrip).Start(ctx, Call{}, task)
				time.Sleep(2 * never)
				require.Len(t, task.completions, 1)
				outcome := <-task.completions
				require.Equal(t, test.expectedValue, outcome.value)
				if test.expectedError == "" {
					require.NoError(t, outcome.err)
				} else {
					require.ErrorContains(t, outcome.err, test.expectedError)
				}
			})
		})
	}
}

func TestCompletedReadDoesNotKeepItsTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The runtime removes stopped timers early only if they are a large part of all.
		for range 16 {
			defer time.AfterFunc(roundTrip/2, func() {}).Stop()
		}
		completions := make(chan result, 1)
		task := &recordingTask{newFakeSource(reply{}), completions}
		reference := weak.Make(task)
		newTrainedPolicy(config.HedgingOff, roundTrip).Start(t.Context(), Call{}, task)
		require.NoError(t, (<-completions).err)
		synctest.Wait()
		runtime.GC()
		require.Nil(t, reference.Value())
	})
}
