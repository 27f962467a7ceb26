package scheduler

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// repeatStep returns an attempt that calls step and then waits for a second, stepCount times.
func repeatStep(stepCount int, step func(context.Context, source.Monitor)) func(context.Context) (int, error) {
	return func(ctx context.Context) (int, error) {
		for range stepCount {
			step(ctx, source.GetMonitor(ctx))
			if err := sleep.For(ctx, time.Second); err != nil {
				return 0, err
			}
		}
		return 0, nil
	}
}

func deliverBytes(byteCount int) func(context.Context, source.Monitor) {
	return func(_ context.Context, monitor source.Monitor) { monitor.RecordBytes(byteCount) }
}

func admitRequest(ctx context.Context, monitor source.Monitor) { _ = monitor.AdmitRequest(ctx) }

func suspendTimeout(_ context.Context, monitor source.Monitor) { monitor.SuspendTimeout() }

func TestTimeoutCountsOnlySilence(t *testing.T) {
	for name, test := range map[string]struct {
		limits   config.Limits
		attempt  func(context.Context) (int, error)
		expected outcome
	}{
		"a long reply":            {attempt: repeatStep(60, deliverBytes(2*minBytesPerSecond)), expected: outcome{elapsed: time.Minute}},
		"a trickle":               {attempt: repeatStep(60, deliverBytes(minBytesPerSecond/2)), expected: outcome{api.SourceTimeout, testTimeout}},
		"many small requests":     {attempt: repeatStep(60, admitRequest), expected: outcome{elapsed: time.Minute}},
		"waits for the quota":     {config.Limits{RequestsPerSecond: 0.1}, repeatStep(3, admitRequest), outcome{elapsed: 21 * time.Second}},
		"waits for a connection":  {attempt: repeatStep(20, suspendTimeout), expected: outcome{elapsed: 20 * time.Second}},
		"never gets a connection": {attempt: repeatStep(60, suspendTimeout), expected: outcome{api.SourceTimeout, queueTimeoutFactor * testTimeout}},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			_, err := Execute(t.Context(), newPolicy(config.Source{Limits: test.limits}, 1), Call{}, test.attempt)
			assert.Equal(t, test.expected.code != "", hasCode(err, api.SourceTimeout), "%s: %v", name, err)
			assert.InDelta(t, test.expected.elapsed, time.Since(startTime), float64(checkInterval), name)
		})
	}
}

func TestReplyBehindAnEarlierOneDoesNotTimeOut(t *testing.T) {
	for isEarlier, expected := range map[bool]outcome{true: {elapsed: 10 * time.Second}, false: {api.SourceTimeout, testTimeout}} {
		synctest.Test(t, func(t *testing.T) {
			p := newPolicy(config.Source{}, 1)
			var transfer sync.WaitGroup
			transfer.Go(func() {
				if !isEarlier {
					time.Sleep(2 * time.Second)
				}
				_, err := Execute(t.Context(), p, Call{}, repeatStep(10, deliverBytes(1<<20)))
				assert.NoError(t, err)
			})
			time.Sleep(time.Second)
			assert.Equal(t, expected, execute(t, p, Call{}, newFakeSource(reply{latency: 10 * time.Second})))
			transfer.Wait()
		})
	}
}

func TestTricklingRepliesDoNotRenewEachOthersTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTrainedPolicy(config.HedgingOff, roundTrip)
		var calls sync.WaitGroup
		for startTime := time.Now(); time.Since(startTime) < 3*testTimeout; time.Sleep(70 * time.Millisecond) {
			maxDuration := testTimeout
			if time.Since(startTime) > testTimeout {
				maxDuration = 2 * roundTrip
			}
			calls.Go(func() {
				offerTime := time.Now()
				_, err := Execute(t.Context(), p, Call{AllowIncomplete: true}, repeatStep(60, deliverBytes(minBytesPerSecond/8)))
				assert.True(t, hasCode(err, api.SourceTimeout), err)
				assert.LessOrEqual(t, time.Since(offerTime), maxDuration)
			})
		}
		calls.Wait()
		time.Sleep(testTimeout)
	})
}

func TestSmallRepliesThatQueueAtTheSourceDoNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var replies []reply
		for index := range 10 {
			replies = append(replies, reply{latency: time.Duration(index+1) * time.Second})
		}
		p := newPolicy(config.Source{Hedging: config.HedgingOff}, 1)
		for _, result := range executeConcurrently(t, p, Call{Class: ClassBackground}, newFakeSource(replies...), len(replies)) {
			assert.Empty(t, result.code)
		}
	})
}

func TestHedgeDoesNotProlongTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTrainedPolicy(config.HedgingLate, roundTrip)
		p.timeout = time.Second
		silent := newFakeSource(reply{latency: never})
		assert.Equal(t, outcome{api.SourceTimeout, time.Second}, execute(t, p, Call{}, silent))
		assert.EqualValues(t, 2, silent.requestCount.Load())
	})
}

type countedReply struct{ heldCount *atomic.Int64 }

func (r countedReply) Release() { r.heldCount.Add(-1) }

func TestReplyThatLosesAHedgeIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heldCount, replyCount atomic.Int64
		_, err := Execute(t.Context(), newTrainedPolicy(config.HedgingEarly, roundTrip), Call{}, func(context.Context) (countedReply, error) {
			time.Sleep(roundTrip + time.Duration(replyCount.Add(1)))
			heldCount.Add(1)
			return countedReply{&heldCount}, nil
		})
		require.NoError(t, err)
		time.Sleep(time.Second)
		assert.EqualValues(t, 2, replyCount.Load())
		assert.EqualValues(t, 1, heldCount.Load())
	})
}

func TestPanicFailsOneReadAndHidesItsValue(t *testing.T) {
	p := newPolicy(config.Source{Limits: config.Limits{MaxConcurrency: 1}}, 1)
	for range 2 {
		_, err := Execute(t.Context(), p, Call{}, func(context.Context) (int, error) { panic("row content") })
		require.EqualError(t, err, "a source request panicked with a value of type string")
	}
}

func TestTrafficRecoversFromAnOutageOf429Replies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, outageStart, outageEnd = 5 * time.Millisecond, 2 * time.Second, 5 * time.Second
		p := newPolicy(config.Source{Hedging: config.HedgingOff}, 1)
		startTime := time.Now()
		var calls sync.WaitGroup
		for ; time.Since(startTime) < 20*time.Second; time.Sleep(interval) {
			calls.Go(func() {
				offerTime := time.Now()
				_, err := Execute(t.Context(), p, Call{}, func(context.Context) (int, error) {
					time.Sleep(roundTrip)
					if elapsed := time.Since(startTime); elapsed > outageStart && elapsed < outageEnd {
						return 0, &source.Error{Code: api.SourceRateLimited, RetryAfter: time.Second}
					}
					return 0, nil
				})
				assert.NoError(t, err) //nolint:testifylint // It runs on other goroutines than the test's.
				if offerTime.Sub(startTime) > outageEnd+2*rateDoublingTime {
					assert.Equal(t, roundTrip, time.Since(offerTime))
				}
			})
		}
		calls.Wait()
	})
}

func TestReplyThatNeverEndsTimesOut(t *testing.T) {
	for call, expected := range map[Call]time.Duration{
		{}:                       100 * testTimeout,
		{Class: ClassBackground}: 100 * testTimeout,
		{AllowIncomplete: true}:  20 * testTimeout,
	} {
		for _, step := range []func(context.Context, source.Monitor){deliverBytes(2 * minBytesPerSecond), admitRequest} {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				_, err := Execute(t.Context(), newPolicy(config.Source{}, 1), call, repeatStep(10_000, step))
				assert.True(t, hasCode(err, api.SourceTimeout), err)
				assert.InDelta(t, expected, time.Since(startTime), float64(checkInterval))
			})
		}
	}
}
