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

// countMatchlessOpenings returns the number of sources with a first turn in forecast that are likely to have no match,
// with a margin.
func (w *Walk) countMatchlessOpenings(forecast *turnForecast) int {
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
	return int(waitingSourceMargin * expectedCount)
}

// countEntries returns the number of sources that may enter the window during the turns of f, in which endCount
// sources may end without notice. A slot that is freed may hold two narrower ones.
func (f *turnForecast) countEntries(endCount int) int {
	walk := f.walk
	endCount = min(endCount, 1) // Each further one would cost a request, and is unlikely.
	for step := range min(f.stepCount, len(f.sources)) {
		index := (walk.state.Turn + step) % len(f.sources)
		isRead := f.sources[index].rowCount >= int64(walk.inputs[index].countBufferedRows())
		if walk.state.Sources[index].Status == Active && walk.isLastBatch(index) && isRead {
			endCount++
		}
	}
	return endCount + min(endCount, 1)
}

// requestWaitingSources asks the first matchlessCount sources outside the window, and the first entryCount ones if the
// turn reaches them within stepCount sources. Otherwise each source that enters the window would take a round trip.
func (w *Walk) requestWaitingSources(matchlessCount, entryCount, stepCount int) {
	rank := 0
	for index := 0; index < len(w.isSlotless) && rank < max(matchlessCount, entryCount); index++ {
		if !w.isSlotless[index] || w.inputs[index].hasFailed {
			continue
		}
		if rank++; rank > matchlessCount && (index-w.state.Turn+len(w.inputs))%len(w.inputs) >= stepCount {
			continue
		}
		demand := iterator.Demand{MinRowCount: 1}
		if w.plan.Sources[index].IsFiltered {
			demand.MinRowCount = min(openingRows, int64(w.plan.Sources[index].Window))
		}
		w.request(index, demand)
	}
}
