package scheduler

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// countSlowStartAttempts runs one read whose attempts all ask for a hedge. Only such a hedge takes less than three round trips.
func countSlowStartAttempts(t *testing.T, p *Policy, call Call, requestsPerAttempt int) (attemptCount int64) {
	var count atomic.Int64
	_, err := Execute(t.Context(), p, call, func(ctx context.Context) (int, error) {
		count.Add(1)
		monitor := source.GetMonitor(ctx)
		for range requestsPerAttempt {
			if err := monitor.AdmitRequest(ctx); err != nil {
				return 0, err
			}
		}
		hedger := monitor.(source.SlowStartHedger)
		hedger.HedgeSlowStart()
		if hedger.IsSlowStartHedge() {
			assert.False(t, IsHedge(ctx), "the hedge says nothing about this node's path")
			return 0, sleep.For(ctx, roundTrip)
		}
		return 0, sleep.For(ctx, 3*roundTrip)
	})
	require.NoError(t, err)
	return count.Load()
}

func TestOnlyALargePageOfOneRequestIsHedgedInSlowStart(t *testing.T) {
	large := Call{ExpectedBytes: LargeReplyBytes}
	for name, test := range map[string]struct {
		hedging            config.Hedging
		limits             config.Limits
		call               Call
		requestsPerAttempt int
		expectedCount      int64
	}{
		"page":             {config.HedgingLate, config.Limits{}, large, 1, 2},
		"off":              {config.HedgingOff, config.Limits{}, large, 1, 1},
		"limits":           {config.HedgingLate, config.Limits{RequestsPerSecond: 1000}, large, 1, 1},
		"several requests": {config.HedgingLate, config.Limits{}, large, 2, 1},
		"scan":             {config.HedgingLate, config.Limits{}, Call{Class: ClassScan, ExpectedBytes: LargeReplyBytes}, 1, 1},
		"relayed":          {config.HedgingLate, config.Limits{}, Call{IsLastAttempt: true, ExpectedBytes: LargeReplyBytes}, 1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPolicy(config.Source{Hedging: test.hedging, Limits: test.limits}, 1)
			for range minSampleCount {
				p.selectEstimator(test.call).AddSample(2 * roundTrip)
			}
			assert.Equal(t, test.expectedCount, countSlowStartAttempts(t, p, test.call, test.requestsPerAttempt), name)
		})
	}
}

func TestHedgesOfSlowStartStayWithinTheirBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount = 1000
		p := newPolicy(config.Source{Hedging: config.HedgingLate}, 1)
		var attemptCount int64
		for range readCount {
			attemptCount += countSlowStartAttempts(t, p, Call{ExpectedBytes: LargeReplyBytes}, 1)
		}
		assert.InDelta(t, readCount*(1+slowStartHedgeRatio)+slowStartHedgeBurst, attemptCount, 2)
	})
}
