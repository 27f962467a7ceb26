package admission

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// offerSiteLoad is offerLoad for site requests with one stream of load, whose ranks are uniform up to 1,000. It calls record for each.
func (n *simulatedNode) offerSiteLoad(load *SourceLoad, cost time.Duration, rate float64, record func(rank uint64, err error)) {
	random := rand.New(rand.NewPCG(1, uint64(cost)))
	for startTime := time.Now(); time.Since(startTime) < 10*time.Second; {
		rank, isMeasured := 1+random.Uint64N(1000), time.Since(startTime) > 4*time.Second
		n.tasks.Go(func() {
			err := n.gate.AdmitSiteRequest(context.Background(), rank, []*SourceLoad{load})
			if err == nil {
				n.runWork(cost)
				n.gate.EndStream(load, cost)
			}
			if isMeasured {
				n.mutex.Lock()
				defer n.mutex.Unlock()
				record(rank, err)
			}
		})
		time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
	}
}

func TestSaturatedGatewayRefusesTheHighestRanks(t *testing.T) {
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		n.gate.limits = siteLimits
		var lowRefusalCount, highAdmissionCount, admissionCount int
		n.offerSiteLoad(&SourceLoad{}, pageCost, 3*peakRate, func(rank uint64, err error) {
			switch {
			case err != nil && rank < 100:
				lowRefusalCount++
			case err == nil && rank > 700:
				highAdmissionCount++
			case err == nil:
				admissionCount++
			}
		})
		n.tasks.Wait()
		assert.Greater(t, float64(admissionCount), 0.8*peakRate*6)
		// Refusals at random would make these 600 and 900.
		assert.Less(t, lowRefusalCount, 30)
		assert.Less(t, highAdmissionCount, 30)
	})
}

func TestCostlySourceStarvesNoOtherSourceOfItsGateway(t *testing.T) {
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		n.gate.limits = siteLimits
		countByError, cheapRefusalCount := map[error]int{}, 0
		n.tasks.Go(func() {
			n.offerSiteLoad(&SourceLoad{SourceName: "costly"}, 5*pageCost, peakRate, func(_ uint64, err error) { countByError[err]++ })
		})
		n.offerSiteLoad(&SourceLoad{SourceName: "cheap"}, pageCost/2, peakRate/4, func(_ uint64, err error) {
			if err != nil {
				cheapRefusalCount++
			}
		})
		n.tasks.Wait()
		assert.Zero(t, cheapRefusalCount)
		assert.Zero(t, countByError[ErrOverloaded])
		assert.Positive(t, countByError[ErrCostlySource])
		assert.Positive(t, countByError[nil])
	})
}

func TestRanksOfALightCallerAreBelowMostOfAHeavyOne(t *testing.T) {
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		for range 1000 {
			require.NoError(t, n.gate.Admit(t.Context(), "heavy"))
		}
		require.NoError(t, n.gate.Admit(t.Context(), "light"))
		var maxLightRank, maxHeavyRank uint64
		for range 100 {
			maxLightRank, maxHeavyRank = max(maxLightRank, n.gate.DrawRank("light")), max(maxHeavyRank, n.gate.DrawRank("heavy"))
		}
		assert.Greater(t, maxHeavyRank, 100*maxLightRank)
		assert.Positive(t, n.gate.DrawRank("unknown"))
	})
}

func TestSourceWhoseRepliesWaitForAProcessorIsRefusedAlone(t *testing.T) {
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		backlog := minShedCount
		large, small := &SourceLoad{CountBacklog: func(int) int { return backlog }}, &SourceLoad{CountBacklog: func(int) int { return 0 }}
		admit := func(rank uint64, loads ...*SourceLoad) error {
			return n.gate.AdmitSiteRequest(t.Context(), rank, loads)
		}
		for range minShedCount + 1 {
			require.NoError(t, admit(1, large, small))
		}
		require.ErrorIs(t, admit(1, small, large), ErrCostlySource)
		require.NoError(t, admit(1, small))
		n.gate.EndStream(large, pageCost)
		require.NoError(t, admit(1, large))
		require.NoError(t, admit(0, large))
		backlog = 0
		require.NoError(t, admit(1, large))
	})
}

func TestBacklogThatDrainsWithinMaxDrainTimeIsNotRefused(t *testing.T) {
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		const streamsPerSecond = 500
		loads := []*SourceLoad{{CountBacklog: func(activeCount int) int { return activeCount }}}
		for range 10 * streamsPerSecond {
			require.NoError(t, n.gate.AdmitSiteRequest(t.Context(), 1, loads))
			time.Sleep(time.Second / streamsPerSecond)
			n.gate.EndStream(loads[0], time.Microsecond)
		}
		admittedCount := 0
		for admittedCount < streamsPerSecond && n.gate.AdmitSiteRequest(t.Context(), 1, loads) == nil {
			admittedCount++
		}
		assert.InEpsilon(t, streamsPerSecond*maxDrainTime.Seconds(), admittedCount, 0.1)
	})
}
