package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// A forecast that visited every waiting source in each round would take 10^11 steps here, and so never end.
func TestForecastOfALongReadAheadVisitsWaitingSourcesOnce(t *testing.T) {
	const sourceCount, roundCount = 100_000, 1_000_000
	walkPlan := &Plan{Order: api.OrderInterleave, HasWindow: true, SlotBudget: 1}
	for range sourceCount {
		walkPlan.Sources = append(walkPlan.Sources, &Source{Window: 100, SlotWidth: 1})
	}
	state := NewState(walkPlan)
	state.Sources[0].RowCount = turnMatches
	walk := NewWalk(walkPlan, state, nil, Options{ReadAhead: roundCount * turnMatches})
	forecast := turnForecast{walk: walk, rowCount: roundCount * turnMatches, budget: walk.newReplyBudget()}.simulateTurns(0)
	require.EqualValues(t, roundCount, forecast.sources[0].turnCount)
	require.Equal(t, (roundCount-1)*sourceCount+1, forecast.stepCount)
}
