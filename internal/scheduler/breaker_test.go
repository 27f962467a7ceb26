package scheduler

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
)

// executeSteadily starts a call every interval, and returns the outcomes in that order.
func executeSteadily(t *testing.T, p *Policy, call Call, s *fakeSource, interval time.Duration, count int) []outcome {
	outcomes := make([]outcome, count)
	var calls sync.WaitGroup
	for index := range outcomes {
		calls.Go(func() { outcomes[index] = execute(t, p, call, s) })
		time.Sleep(interval)
	}
	calls.Wait()
	time.Sleep(testTimeout)
	return outcomes
}

func TestHangingSourceIsRefusedQuicklyAfterTheFirstTimeout(t *testing.T) {
	for _, call := range []Call{{}, {AllowIncomplete: true}} {
		synctest.Test(t, func(t *testing.T) {
			p := newTrainedPolicy(config.HedgingLate, roundTrip)
			// A slow probe of an earlier outage does not delay the detection.
			p.breaker.probeLatency = testTimeout
			const interval = 100 * time.Millisecond
			for index, result := range executeSteadily(t, p, call, newFakeSource(reply{latency: never}), interval, 200) {
				// The calls that are waiting at the first timeout end with it, and none ends before it.
				timeToFirstTimeout := testTimeout - time.Duration(index)*interval
				require.Equal(t, api.SourceTimeout, result.code)
				require.GreaterOrEqual(t, result.elapsed, max(timeToFirstTimeout, roundTrip))
				require.Less(t, result.elapsed, max(timeToFirstTimeout+2*checkInterval, 2*roundTrip))
			}
			assert.Equal(t, outcome{elapsed: roundTrip}, execute(t, p, call, newFakeSource(reply{latency: roundTrip})))
		})
	}
}

func TestSlowQueriesKeepTheWholeTimeout(t *testing.T) {
	const latency = 3 * time.Second
	for name, test := range map[string]struct {
		isTrained, hasOtherTraffic bool
		call                       Call
		callCount                  int
	}{
		"a few queries":          {isTrained: true, callCount: minSampleCount - 1},
		"many queries":           {isTrained: true, callCount: 30},
		"one split scan":         {isTrained: true, call: Call{Class: ClassScan}, callCount: 30},
		"beside prompt ones":     {isTrained: true, hasOtherTraffic: true, callCount: 30},
		"the latency is unknown": {callCount: 30},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPolicy(config.Source{Hedging: config.HedgingOff}, 1)
			if test.isTrained {
				p = newTrainedPolicy(config.HedgingOff, roundTrip)
			}
			var traffic sync.WaitGroup
			if test.hasOtherTraffic {
				traffic.Go(func() {
					executeSteadily(t, p, Call{}, newFakeSource(reply{latency: roundTrip}), 500*time.Millisecond, 8)
				})
			}
			for _, result := range executeConcurrently(t, p, test.call, newFakeSource(reply{latency: latency}), test.callCount) {
				assert.Equal(t, outcome{elapsed: latency}, result, name)
			}
			traffic.Wait()
		})
	}
}

func TestCancelledCallsAndIdleTimeAreNoHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, s := newTrainedPolicy(config.HedgingOff, roundTrip), newFakeSource(reply{latency: 3 * roundTrip})
		for range 2 * minSampleCount {
			ctx, cancel := context.WithTimeout(t.Context(), 2*roundTrip)
			_, err := Execute(ctx, p, Call{}, s.fetch)
			cancel()
			require.Equal(t, context.DeadlineExceeded, err)
		}
		for _, result := range executeConcurrently(t, p, Call{}, s, 2) {
			assert.Equal(t, outcome{elapsed: 3 * roundTrip}, result)
		}
	})
}

func TestSourceThatBecomesSlowIsAlwaysServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 2 * time.Second
		p := newTrainedPolicy(config.HedgingOff, roundTrip)
		for _, result := range executeSteadily(t, p, Call{}, newFakeSource(reply{latency: latency}), 100*time.Millisecond, 200) {
			require.Equal(t, outcome{elapsed: latency}, result)
		}
	})
}

func TestProbeThatOutlivesItsPageReadmitsTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const headerLatency, bodyLatency = time.Second, 2 * time.Second
		p := newTrainedPolicy(config.HedgingOff, roundTrip)
		// As in the engine, a page that has ended has no memory for a reply.
		fetchPage := func() error {
			var hasPageEnded atomic.Bool
			defer hasPageEnded.Store(true)
			_, err := Execute(t.Context(), p, Call{AllowIncomplete: true, HasTimedOut: true}, func(context.Context) (int, error) {
				if time.Sleep(headerLatency); hasPageEnded.Load() {
					return 0, errors.New("the lease was released")
				}
				time.Sleep(bodyLatency)
				return 0, nil
			})
			return err
		}
		require.True(t, hasCode(fetchPage(), api.SourceTimeout))
		time.Sleep(headerLatency)
		require.NoError(t, fetchPage())
		require.NoError(t, fetchPage())
	})
}

func TestOverloadedQuotaIsNotSpentOnRequestsThatTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPolicy(config.Source{Limits: config.Limits{RequestsPerSecond: 10}, Hedging: config.HedgingOff}, 1)
		s, servedCount := newFakeSource(reply{latency: roundTrip}), 0
		for _, result := range executeSteadily(t, p, Call{}, s, 20*time.Millisecond, 1000) {
			if result.code == "" {
				servedCount++
			}
		}
		assert.InDelta(t, 240, servedCount, 10)
		assert.InDelta(t, servedCount, s.requestCount.Load(), 5)
	})
}

// TestScansYieldToCheapRequests models a source with two processors, which 60 scans would saturate.
func TestScansYieldToCheapRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkDelay, scanWork, duration = 100 * time.Millisecond, 20 * time.Millisecond, 20 * time.Second
		p, processors := newTrainedPolicy(config.HedgingOff, linkDelay), make(chan struct{}, 2)
		measureRequest := func(call Call, work time.Duration) time.Duration {
			start := time.Now()
			_, err := Execute(t.Context(), p, call, func(context.Context) (int, error) {
				processors <- struct{}{}
				time.Sleep(work)
				<-processors
				time.Sleep(linkDelay)
				return 0, nil
			})
			assert.NoError(t, err) //nolint:testifylint // It runs on other goroutines than the test's.
			return time.Since(start)
		}
		var users sync.WaitGroup
		var scanCount, cheapCount, slowCount atomic.Int64
		start := time.Now()
		for index := range 80 {
			users.Go(func() {
				for time.Since(start) < duration {
					if index < 60 && time.Since(start) > time.Second {
						measureRequest(Call{Class: ClassScan}, scanWork)
						scanCount.Add(1)
					} else if latency := measureRequest(Call{}, 0); time.Since(start) > duration/2 {
						cheapCount.Add(1)
						if latency > 2*linkDelay {
							slowCount.Add(1)
						}
					}
				}
			})
		}
		users.Wait()
		assert.Less(t, slowCount.Load(), cheapCount.Load()/100)
		assert.Greater(t, float64(scanCount.Load()), 0.7*2*float64(duration/scanWork), "scans use most of the source")
	})
}

func TestEarlierTimeoutDoesNotCutShortASourceThatHasRecovered(t *testing.T) {
	for _, call := range []Call{{}, {AllowIncomplete: true}} {
		for _, idleDuration := range []time.Duration{2 * time.Second, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				p := newTrainedPolicy(config.HedgingOff, roundTrip)
				executeConcurrently(t, p, call, newFakeSource(reply{latency: never}), minSampleCount)
				time.Sleep(idleDuration)
				assert.Equal(t, outcome{elapsed: time.Second}, execute(t, p, call, newFakeSource(reply{latency: time.Second})), "%+v after %v", call, idleDuration)
				time.Sleep(testTimeout)
			})
		}
	}
}
