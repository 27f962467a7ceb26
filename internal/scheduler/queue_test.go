package scheduler

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
)

func TestLimitsAreDividedByFleetSize(t *testing.T) {
	const latency, callCount = 100 * time.Millisecond, 10
	for name, test := range map[string]struct {
		limits           config.Limits
		fleetSize        int
		expectedDuration time.Duration
	}{
		"no limit":          {config.Limits{}, 200, latency},
		"2.5 slots":         {config.Limits{MaxConcurrency: 10}, 4, 5 * latency},
		"a quarter slot":    {config.Limits{MaxConcurrency: 50}, 200, (9*4 + 1) * latency},
		"5 a second":        {config.Limits{RequestsPerSecond: 5}, 1, 9*time.Second/5 + latency},
		"burst of 0.1 s":    {config.Limits{RequestsPerSecond: 60}, 1, (callCount-6)*time.Second/60 + latency},
		"2.5 a second":      {config.Limits{RequestsPerSecond: 500}, 200, 8*time.Second*2/5 + latency},
		"rate and one slot": {config.Limits{MaxConcurrency: 1, RequestsPerSecond: 100}, 1, callCount * latency},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPolicy(config.Source{Limits: test.limits, Hedging: config.HedgingOff}, test.fleetSize)
			start := time.Now()
			for _, result := range executeConcurrently(t, p, Call{}, newFakeSource(reply{latency: latency}), callCount) {
				assert.Empty(t, result.code, name)
			}
			assert.InDelta(t, test.expectedDuration, time.Since(start), float64(time.Millisecond), name)
		})
	}
}

// recordGrantOrder queues calls behind a busy slot, runs whileQueued, and returns the callers in the order served.
func recordGrantOrder(t *testing.T, whileQueued func(), calls ...Call) string {
	p := newPolicy(config.Source{Limits: config.Limits{MaxConcurrency: 1}}, 1)
	release, err := p.Acquire(t.Context(), Call{})
	require.NoError(t, err)
	var order strings.Builder
	var waiters sync.WaitGroup
	for _, call := range calls {
		waiters.Go(func() {
			_, err := Execute(t.Context(), p, call, func(context.Context) (int, error) { return order.WriteString(call.Caller) })
			assert.NoError(t, err)
		})
		synctest.Wait()
	}
	whileQueued()
	synctest.Wait()
	release()
	waiters.Wait()
	return order.String()
}

func TestQueueOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, bulk := Call{Caller: "a"}, Call{Caller: "b"}, Call{Caller: "B", Class: ClassScan}
		assert.Equal(t, "ababaa", recordGrantOrder(t, func() {}, a, a, a, a, b, b), "callers alternate")
		assert.Equal(t, "aaaaaaaBaaaaaaaBa", recordGrantOrder(t, func() {}, append([]Call{bulk, bulk}, slices.Repeat([]Call{a}, 15)...)...))
		assert.Equal(t, "aBC", recordGrantOrder(t, func() {}, Call{Caller: "C", Class: ClassBackground}, bulk, a))

		needed := make(chan struct{})
		speculative, promoted := Call{Caller: "s", Needed: make(chan struct{})}, Call{Caller: "p", Needed: needed}
		assert.Equal(t, "psB", recordGrantOrder(t, func() { close(needed) }, speculative, promoted, bulk))
	})
}

func TestWaitersThatLeaveFreeTheirPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, s := newPolicy(config.Source{Limits: config.Limits{MaxConcurrency: 1}}, 1), newFakeSource(reply{})
		release, err := p.Acquire(t.Context(), Call{})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		_, err = Execute(ctx, p, Call{}, s.fetch)
		require.ErrorIs(t, err, context.Canceled)
		assert.Equal(t, outcome{api.SourceRateLimited, testTimeout}, execute(t, p, Call{}, s))

		release()
		assert.Equal(t, outcome{}, execute(t, p, Call{}, s))
		assert.EqualValues(t, 1, s.requestCount.Load())
	})
}

func TestWindowOpensToAWholeScanWithinThreeRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPolicy(config.Source{}, 1)
		for _, expected := range []time.Duration{3 * roundTrip, roundTrip} {
			startTime := time.Now()
			executeConcurrently(t, p, Call{Class: ClassScan, ExpectedBytes: 500_000}, newFakeSource(reply{latency: roundTrip}), 128)
			assert.Equal(t, expected, time.Since(startTime))
		}
	})
}

func TestOnlyTheFirstReadOfAScanIsRefusedForQueueing(t *testing.T) {
	for isFollowUp, expected := range map[bool]outcome{false: {api.SourceRateLimited, queueTimeoutFactor * testTimeout}, true: {elapsed: time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			p := newPolicy(config.Source{Limits: config.Limits{MaxConcurrency: 1}}, 1)
			release, err := p.Acquire(t.Context(), Call{Class: ClassScan})
			require.NoError(t, err)
			time.AfterFunc(time.Minute, release)
			assert.Equal(t, expected, execute(t, p, Call{Class: ClassScan, IsFollowUp: isFollowUp}, newFakeSource(reply{})))
		})
	}
}

func TestSingleRefusalDoesNotThrottleAScanForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPolicy(config.Source{Hedging: config.HedgingOff}, 1)
		normal := reply{latency: roundTrip}
		s := newFakeSource(normal, normal, normal, newFailure(api.SourceRateLimited, 2*time.Second), normal)
		for range 4 {
			require.Empty(t, execute(t, p, Call{}, s).code)
		}
		for _, result := range executeConcurrently(t, p, Call{Class: ClassScan}, s, 128) {
			require.Empty(t, result.code)
			require.Less(t, result.elapsed, 4*time.Second)
		}
	})
}
