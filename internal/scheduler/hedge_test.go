package scheduler

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestHedgeTiming(t *testing.T) {
	const overdue = roundTrip + roundTrip/10
	const finalHedgeTime = 3350 * time.Millisecond // The first check after two thirds of testTimeout.
	lost, normal := reply{latency: 4 * time.Second}, reply{latency: roundTrip}
	for name, test := range map[string]struct {
		hedging              config.Hedging
		call                 Call
		replies              []reply
		expectedLatency      time.Duration
		expectedRequestCount int
	}{
		"on time":          {config.HedgingLate, Call{}, []reply{normal}, roundTrip, 1},
		"off":              {config.HedgingOff, Call{}, []reply{lost, normal}, lost.latency, 1},
		"late":             {config.HedgingLate, Call{}, []reply{lost, normal}, overdue + roundTrip, 2},
		"lost twice":       {config.HedgingLate, Call{}, []reply{lost, lost, normal}, finalHedgeTime + roundTrip, 3},
		"lost three times": {config.HedgingLate, Call{}, []reply{lost, lost, lost, normal}, lost.latency, 3},
		"bulk":             {config.HedgingEarly, Call{Class: ClassScan}, []reply{lost, normal}, farOverdueFactor*overdue + roundTrip, 2},
		"early":            {config.HedgingEarly, Call{}, []reply{lost, normal}, roundTrip, 2},
		"early with slack": {config.HedgingEarly, Call{Slack: overdue}, []reply{normal}, roundTrip, 1},
		"hedge fails":      {config.HedgingLate, Call{}, []reply{{latency: 2 * roundTrip}, newFailure(api.SourceOverlongPage, 0)}, 2 * roundTrip, 2},
		"original fails":   {config.HedgingLate, Call{}, []reply{{overdue + 1, &source.Error{Code: api.SourceUnreachable}}, normal}, overdue + roundTrip, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newFakeSource(test.replies...)
			assert.Equal(t, outcome{elapsed: test.expectedLatency}, execute(t, newTrainedPolicy(test.hedging, roundTrip), test.call, s), name)
			assert.EqualValues(t, test.expectedRequestCount, s.requestCount.Load(), name)
		})
	}
}

func TestSourceWithoutSamplesIsHedgedBeforeItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFakeSource(reply{latency: never}, reply{latency: roundTrip})
		assert.Empty(t, execute(t, newPolicy(config.Source{}, 1), Call{}, s).code)
		assert.EqualValues(t, 2, s.requestCount.Load())
	})
}

func TestHedgesStayWithinTheBudgetWhenTheSourceStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFakeSource(reply{latency: 2 * time.Second})
		executeConcurrently(t, newTrainedPolicy(config.HedgingLate, roundTrip), Call{}, s, 1000)
		assert.EqualValues(t, 1000+hedgeBurst, s.requestCount.Load())
	})
}

func TestLostPacketRestoresPromptHedging(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTrainedPolicy(config.HedgingLate, roundTrip)
		for range spuriousHedgeBurst {
			p.spuriousHedgeBudget.charge()
		}
		retransmitted, normal := reply{latency: 3 * roundTrip}, reply{latency: roundTrip}
		assert.Equal(t, outcome{elapsed: retransmitted.latency}, execute(t, p, Call{}, newFakeSource(retransmitted, normal)))
		assert.Equal(t, outcome{elapsed: 2*roundTrip + roundTrip/10}, execute(t, p, Call{}, newFakeSource(retransmitted, normal)))
	})
}

// linkModel draws the latency of one exchange: a request of one packet and a reply of four.
type linkModel struct {
	lossProbability float64
	// meanDelay is that of an exponential service or scheduling delay.
	meanDelay time.Duration
}

func (m linkModel) drawLatency(random *rand.Rand, roundTrip time.Duration) time.Duration {
	const minRetransmissionTimeout, replyPacketCount = 200 * time.Millisecond, 4
	latency := roundTrip + time.Duration(random.ExpFloat64()*float64(m.meanDelay))
	for range 2 { // The request and the last packet of the reply are recovered by a timeout.
		if random.Float64() < m.lossProbability {
			latency += roundTrip + minRetransmissionTimeout
		}
	}
	if random.Float64() < (replyPacketCount-1)*m.lossProbability { // The others are recovered by fast retransmit.
		latency += roundTrip
	}
	return latency
}

// simulatePages runs pages that each ask 5 of 60 sources at 80 to 300 ms, on a fake clock. It returns the p99 of
// their latency and the ratio of hedges to calls.
func simulatePages(t *testing.T, hedging config.Hedging, model linkModel, pageCount int) (time.Duration, float64) {
	const sourceCount, sourcesPerPage = 60, 5
	getRoundTrip := func(index int) time.Duration {
		return (80 + 220*time.Duration(index)/(sourceCount-1)) * time.Millisecond
	}
	policies := make([]*Policy, sourceCount)
	for index := range policies {
		policies[index] = newPolicy(config.Source{Hedging: hedging}, 1)
	}
	random := rand.New(rand.NewPCG(1, 2))
	latencies := make([]time.Duration, pageCount)
	var requestCount atomic.Int64
	for page := range latencies {
		start := time.Now()
		indexes := random.Perm(sourceCount)[:sourcesPerPage]
		var calls sync.WaitGroup
		for _, index := range indexes {
			draws := make(chan time.Duration, 4)
			for range cap(draws) {
				draws <- model.drawLatency(random, getRoundTrip(index))
			}
			call := Call{Slack: getRoundTrip(slices.Max(indexes)) - getRoundTrip(index)}
			calls.Go(func() {
				_, err := Execute(t.Context(), policies[index], call, func(ctx context.Context) (bool, error) {
					requestCount.Add(1)
					return true, sleep.For(ctx, <-draws)
				})
				assert.NoError(t, err)
			})
		}
		calls.Wait()
		latencies[page] = time.Since(start)
	}
	// The first tenth of the pages trains the estimators.
	latencies = latencies[pageCount/10:]
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100], float64(requestCount.Load())/float64(pageCount*sourcesPerPage) - 1
}

func TestHedgingMeetsItsTargetsOnAModelledLink(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		hedging       config.Hedging
		model         linkModel
		maxLatency    time.Duration
		maxHedgeRatio float64
	}{
		"no loss":             {config.HedgingLate, linkModel{0, 2 * ms}, 310 * ms, 0.001},
		"no loss, noisy":      {config.HedgingLate, linkModel{0, 20 * ms}, 400 * ms, 0.01},
		"no loss, overloaded": {config.HedgingLate, linkModel{0, 150 * ms}, 1300 * ms, 0.01},
		"1% loss, off":        {config.HedgingOff, linkModel{0.01, 2 * ms}, time.Second, 0},
		"1% loss, late":       {config.HedgingLate, linkModel{0.01, 2 * ms}, 650 * ms, 0.15},
		"1% loss, early":      {config.HedgingEarly, linkModel{0.01, 2 * ms}, 400 * ms, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				latency, hedgeRatio := simulatePages(t, test.hedging, test.model, 10000)
				t.Logf("p99 %v, hedges %.2f%%", latency.Round(ms), 100*hedgeRatio)
				assert.LessOrEqual(t, latency, test.maxLatency)
				assert.LessOrEqual(t, hedgeRatio, test.maxHedgeRatio)
			})
		})
	}
}
