package scheduler

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	testTimeout = 5 * time.Second
	roundTrip   = 300 * time.Millisecond
	never       = time.Hour
)

// reply is how a fakeSource answers one request.
type reply struct {
	latency time.Duration
	err     error
}

// fakeSource answers with its replies in order, and repeats the last.
type fakeSource struct {
	replies      []reply
	requestCount atomic.Int64
}

func newFakeSource(replies ...reply) *fakeSource { return &fakeSource{replies: replies} }

// fetch returns the index of the request.
func (s *fakeSource) fetch(ctx context.Context) (int, error) {
	index := int(s.requestCount.Add(1)) - 1
	next := s.replies[min(index, len(s.replies)-1)]
	if err := sleep.For(ctx, next.latency); err != nil {
		return 0, err
	}
	return index, next.err
}

func newPolicy(settings config.Source, fleetSize int) *Policy {
	return New(&settings, source.Environment{FleetSize: fleetSize, Timeout: testTimeout}, NewMetrics(prometheus.NewRegistry()))
}

// newTrainedPolicy returns a policy that has learnt the latency of small and of large replies.
func newTrainedPolicy(hedging config.Hedging, latency time.Duration) *Policy {
	p := newPolicy(config.Source{Hedging: hedging}, 1)
	for range 64 {
		p.smallLatency.AddSample(latency)
		p.largeLatency.AddSample(latency)
	}
	return p
}

type outcome struct {
	// code is empty on success.
	code    api.SourceCode
	elapsed time.Duration
}

func execute(t *testing.T, p *Policy, call Call, s *fakeSource) outcome {
	start := time.Now()
	_, err := Execute(t.Context(), p, call, s.fetch)
	if failure, ok := errors.AsType[*source.Error](err); ok {
		return outcome{failure.Code, time.Since(start)}
	}
	if err != nil {
		t.Errorf("expected nil or a *source.Error, got %v", err)
	}
	return outcome{elapsed: time.Since(start)}
}

func executeConcurrently(t *testing.T, p *Policy, call Call, s *fakeSource, count int) []outcome {
	outcomes := make([]outcome, count)
	var calls sync.WaitGroup
	for index := range outcomes {
		calls.Go(func() { outcomes[index] = execute(t, p, call, s) })
	}
	calls.Wait()
	return outcomes
}

func newFailure(code api.SourceCode, retryAfter time.Duration) reply {
	return reply{err: &source.Error{Code: code, RetryAfter: retryAfter}}
}

func TestTimeoutCoversAllAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPolicy(config.Source{}, 1)
		s := newFakeSource(reply{3 * time.Second, &source.Error{Code: api.SourceUnreachable}})
		assert.Equal(t, outcome{api.SourceTimeout, testTimeout}, execute(t, p, Call{}, s))
		assert.Equal(t, 2.0, testutil.ToFloat64(p.metrics.requests))
		assert.Equal(t, 1.0, testutil.ToFloat64(p.metrics.retries))
		assert.Equal(t, 1.0, testutil.ToFloat64(p.metrics.failures.WithLabelValues("timeout")))
		synctest.Wait()
		assert.Zero(t, testutil.ToFloat64(p.metrics.inFlight))
	})
}

func TestCancellationIsNotAFailureOfTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPolicy(config.Source{}, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := Execute(ctx, p, Call{}, newFakeSource(reply{latency: never}).fetch)
		assert.Equal(t, context.DeadlineExceeded, err)
		assert.False(t, p.breaker.hasTimedOut())
	})
}

func TestOnlyTransientFailuresAreRetried(t *testing.T) {
	for failure, isRetried := range map[error]bool{
		&source.Error{Code: api.SourceUnreachable}:                                true,
		&source.Error{Code: api.SourceRateLimited}:                                true,
		&source.Error{Code: api.SourceInvalidResponse, Transient: true}:           true,
		&source.Error{Code: api.SourceInvalidResponse}:                            false,
		&source.Error{Code: api.SourceOverlongPage}:                               false,
		&source.Error{Code: api.SourceCursorExpired}:                              false,
		errors.New("abort"):                                                       false,
		&source.Error{Code: api.SourceUnreachable, IsAuthenticationFailure: true}: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			index, err := Execute(t.Context(), newPolicy(config.Source{}, 1), Call{}, newFakeSource(reply{err: failure}, reply{}).fetch)
			if isRetried {
				require.NoError(t, err)
				assert.Equal(t, 1, index)
			} else {
				assert.Same(t, failure, err)
			}
		})
	}
}

func TestRefusedConnectionsFailQuicklyWithinTheRetryBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 1000
		p, s := newPolicy(config.Source{}, 1), newFakeSource(newFailure(api.SourceUnreachable, 0))
		for range callCount {
			result := execute(t, p, Call{}, s)
			require.Equal(t, api.SourceUnreachable, result.code)
			require.Less(t, result.elapsed, 130*time.Millisecond)
		}
		assert.InDelta(t, callCount*(1+retryRatio)+retryBurst, s.requestCount.Load(), 2)
	})
}

func TestShortRetryAfterPausesTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, s := newPolicy(config.Source{}, 1), newFakeSource(newFailure(api.SourceRateLimited, 2*time.Second), reply{})
		go func() { assert.Equal(t, outcome{elapsed: 2 * time.Second}, execute(t, p, Call{}, s)) }()
		time.Sleep(time.Second)
		assert.Equal(t, outcome{elapsed: time.Second}, execute(t, p, Call{}, s))
		synctest.Wait()
		assert.EqualValues(t, 3, s.requestCount.Load())
	})
}

func TestPersistentRetryAfterEndsAsRateLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFakeSource(newFailure(api.SourceRateLimited, 2*time.Second))
		assert.Equal(t, outcome{api.SourceRateLimited, 4 * time.Second}, execute(t, newPolicy(config.Source{}, 1), Call{}, s))
	})
}

func TestBulkReadOutlastsTheRefusalsOfASourceThatServesOthers(t *testing.T) {
	refusal := reply{roundTrip, &source.Error{Code: api.SourceRateLimited, RetryAfter: 3 * time.Second}}
	for expectedCode, s := range map[api.SourceCode]*fakeSource{
		"":                    newFakeSource(refusal, refusal, refusal, reply{}),
		api.SourceRateLimited: newFakeSource(refusal),
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPolicy(config.Source{Hedging: config.HedgingOff}, 1)
			var others sync.WaitGroup
			defer others.Wait()
			others.Go(func() { executeSteadily(t, p, Call{}, newFakeSource(reply{}), 100*time.Millisecond, 600) })
			time.Sleep(time.Second)
			assert.Equal(t, expectedCode, execute(t, p, Call{Class: ClassScan}, s).code)
			assert.LessOrEqual(t, s.requestCount.Load(), int64(2+maxRetryCount))
		})
	}
}

func TestLongRetryAfterFailsAtOnceAndIsProbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal := reply{roundTrip, &source.Error{Code: api.SourceRateLimited, RetryAfter: time.Hour}}
		p, s := newPolicy(config.Source{}, 1), newFakeSource(refusal, refusal, reply{latency: roundTrip})
		assert.Equal(t, outcome{api.SourceRateLimited, roundTrip}, execute(t, p, Call{}, s))
		assert.Equal(t, outcome{api.SourceRateLimited, 0}, execute(t, p, Call{AllowIncomplete: true}, s))

		for _, result := range executeConcurrently(t, p, Call{}, s, 10) {
			assert.Equal(t, outcome{api.SourceRateLimited, probeInterval + roundTrip}, result)
		}
		assert.EqualValues(t, 2, s.requestCount.Load(), "ten calls share one probe")

		for _, result := range executeConcurrently(t, p, Call{}, s, 10) {
			assert.Empty(t, result.code)
			assert.LessOrEqual(t, result.elapsed, probeInterval+2*roundTrip)
		}
	})
}

func TestBreakerShortensOnlyCallsThatAllowIncomplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, down := newTrainedPolicy(config.HedgingOff, roundTrip), newFakeSource(reply{latency: never})
		optional := Call{AllowIncomplete: true}
		assert.Equal(t, outcome{api.SourceTimeout, testTimeout}, execute(t, p, optional, down))
		assert.Equal(t, outcome{api.SourceTimeout, testTimeout}, execute(t, p, Call{HasTimedOut: true}, down))
		for _, result := range executeConcurrently(t, p, optional, down, 10) {
			assert.Equal(t, outcome{api.SourceTimeout, roundTrip * 3 / 2}, result)
		}
		synctest.Wait()
		assert.Equal(t, 1.0, testutil.ToFloat64(p.metrics.inFlight), "only the probe continues")

		assert.Equal(t, outcome{elapsed: roundTrip}, execute(t, p, optional, newFakeSource(reply{latency: roundTrip})))
		assert.False(t, p.breaker.hasTimedOut())
		time.Sleep(testTimeout)
	})
}

func TestSlowSuspectSourceIsNotStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 3 * time.Second
		call, slow := Call{AllowIncomplete: true, HasTimedOut: true}, newFakeSource(reply{latency: latency})
		for expectedWait, p := range map[time.Duration]*Policy{
			roundTrip * 3 / 2:           newTrainedPolicy(config.HedgingOff, roundTrip),
			testTimeout / minCheckCount: newPolicy(config.Source{}, 1),
		} {
			assert.Equal(t, outcome{api.SourceTimeout, expectedWait}, execute(t, p, call, slow))
			time.Sleep(latency)
			assert.Equal(t, outcome{elapsed: latency}, execute(t, p, call, slow))
		}
	})
}

func BenchmarkExecute(b *testing.B) {
	p := newTrainedPolicy(config.HedgingLate, roundTrip)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := Execute(b.Context(), p, Call{}, func(context.Context) (int, error) { return 0, nil }); err != nil {
			b.Fatal(err)
		}
	}
}
