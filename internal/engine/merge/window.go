package merge

import "github.com/fedsearch/fedsearch/internal/engine/iterator"

// waitingSourceMargin is the factor by which the waiting sources that a page asks exceed those that it is expected to
// need.
const waitingSourceMargin = 1.5

// listOutsideWindow is ListSlotless for a plan with HasWindow. The sources that have consumed a row keep their slots,
// and the others get the remaining ones in the order of the plan. Starting a source does not change the result, so
// neither does the page size.
func listOutsideWindow(walkPlan *Plan, state *State) []bool {
	isSlotless, usedWidth := make([]bool, len(state.Sources)), 0
	for index := range state.Sources {
		if current := &state.Sources[index]; current.Status == Active && current.RowCount > 0 {
			usedWidth += walkPlan.Sources[index].SlotWidth
		}
	}
	for index := range state.Sources {
		if current := &state.Sources[index]; current.Status == Active && current.RowCount == 0 {
			isFirst := usedWidth == 0
			usedWidth += walkPlan.Sources[index].SlotWidth
			isSlotless[index] = usedWidth > walkPlan.SlotBudget && !isFirst
		}
	}
	return isSlotless
}

// ReleaseSlot makes the source at index, which was restarted in a plan with HasWindow, wait for a slot again.
func (s *State) ReleaseSlot(index int) {
	s.OtherRowCount += s.Sources[index].RowCount
	s.Sources[index].RowCount, s.Sources[index].RowsPerMatch = 0, 0
	if s.Turn == index {
		s.TurnMatches, s.TurnRows = 0, 0
	}
}

// requestWaitingSources asks the sources that enter the window if those with a first turn in forecast have no match.
// Otherwise a run of sources without a match would take a round trip for each.
func (w *Walk) requestWaitingSources(forecast *turnForecast) {
	var endedCount, startedCount, openingCount int
	for index := range w.state.Sources {
		switch current := &w.state.Sources[index]; {
		case current.Status == Exhausted && !w.plan.Sources[index].IsEmpty:
			endedCount++
		case current.Status == Active && current.RowCount > 0:
			startedCount++
		case forecast.sources[index].rowCount > 0:
			openingCount++
		}
	}
	expectedCount := float64(min(openingCount, forecast.rowCount)*endedCount) / float64(startedCount+1)
	requestCount := int(waitingSourceMargin * expectedCount)
	for index := 0; index < len(w.isSlotless) && requestCount > 0; index++ {
		if w.isSlotless[index] && !w.inputs[index].hasFailed {
			requestCount--
			demand := iterator.Demand{MinRowCount: 1}
			if w.plan.Sources[index].IsFiltered {
				demand.MinRowCount = min(openingRows, int64(w.plan.Sources[index].Window))
			}
			w.request(index, demand)
		}
	}
}
