package merge

import "github.com/fedsearch/fedsearch/api"

// The turn rule. Every bound counts rows of one source's stream, so the order does not depend on the page size,
// on timing, or on how a source splits its replies. Changing any of it requires a new token format version.
// journal/decisions/turn-rule.md has the measurements behind the values.
const (
	// turnMatches is the length of an unfiltered turn, and the number of matches that a filtered window aims at.
	turnMatches = 10
	// MaxTurnMatches ends a filtered turn before its window does. It is well above turnMatches so that most
	// turns end with their window, where a reply ends too and the cursor advances.
	MaxTurnMatches = 2 * turnMatches
)

// getMatchLimit returns the number of matches that ends a turn that starts after startRowCount rows. A source's
// first turn has one row, so that the first page samples every source.
func getMatchLimit(startRowCount int64) int {
	if startRowCount == 0 {
		return 1
	}
	return MaxTurnMatches
}

// getTurnLength returns the number of rows that ends a turn of the source at index that starts after startRowCount rows.
func (w *Walk) getTurnLength(index int, startRowCount int64, rowsPerMatch RowsPerEvent) int {
	planned := w.plan.Sources[index]
	sourcePage := int64(planned.Window)
	// A window that crossed a multiple of the source's page size would take two consecutive requests.
	window := sourcePage - startRowCount%sourcePage
	switch adaptive := rowsPerMatch.getScaled() * turnMatches / estimateScale; {
	case !planned.IsFiltered && planned.FixedPageSize:
		window = min(window, turnMatches-startRowCount%sourcePage%turnMatches)
	case !planned.IsFiltered && w.plan.HasFixedTurns:
		window = turnMatches
	case !planned.IsFiltered:
		window = min(turnMatches, sourcePage)
	case startRowCount > 0 && adaptive*3/2 < window:
		window = adaptive
	}
	if w.isSlotless != nil && w.isSlotless[index] {
		window = min(window, w.storedPlan.getOpeningRows(index)-startRowCount)
	}
	return int(window)
}

// takesTurns reports whether the source at index gets a turn once it has consumed rowCount rows.
func (w *Walk) takesTurns(index int, rowCount int64) bool {
	isDeferred := w.isSlotless != nil && w.isSlotless[index] && rowCount >= w.storedPlan.getOpeningRows(index)
	return w.state.Sources[index].Status == Active && !w.inputs[index].hasFailed && !isDeferred
}

// interleave fills the page by giving the sources turns in a circle.
func (w *Walk) interleave() error {
	w.forecastTurns()
	hasExtraSlot := false
	for !w.isPageFinished() {
		if !w.selectTurn() {
			if !w.assignExtraSlot() {
				w.page.StopReason = api.StopUnavailable
				break
			}
			hasExtraSlot = true
			w.forecastTurns()
			w.requestWaitingSources(2*w.countTimeouts(), 0, 0) // Otherwise hung sources would time out one after another.
		}
		if err := w.continueTurn(); err != nil {
			return err
		}
	}
	if hasExtraSlot { // A token keeps the cursor of a deferred source only while it has the turn.
		w.selectTurn()
	}
	return nil
}

func (w *Walk) countTimeouts() (count int) {
	for _, failure := range w.page.Failures {
		if failure.Err.Code == api.SourceTimeout {
			count++
		}
	}
	return count
}

// assignExtraSlot gives the turn to the first deferred source that has not failed, and reports whether there is one. It applies when
// failed sources hold all slots.
func (w *Walk) assignExtraSlot() bool {
	for index, isSlotless := range w.isSlotless {
		if isSlotless && !w.inputs[index].hasFailed {
			w.isSlotless[index] = false
			return w.selectTurn()
		}
	}
	return false
}

// selectTurn moves the turn to the next source that takes turns, and reports whether there is one.
func (w *Walk) selectTurn() bool {
	for range w.state.Sources {
		if w.takesTurns(w.state.Turn, w.state.Sources[w.state.Turn].RowCount) {
			return true
		}
		w.passTurn()
	}
	return false
}

func (w *Walk) passTurn() {
	w.state.Turn = (w.state.Turn + 1) % len(w.state.Sources)
	w.state.TurnMatches = 0
	w.state.TurnRows = 0
}

// continueTurn consumes the current source's rows up to its next match, or loads more of them.
func (w *Walk) continueTurn() error {
	state, index := w.state, w.state.Turn
	current, sourceState := &w.inputs[index], &state.Sources[index]
	startRowCount := max(sourceState.RowCount-int64(state.TurnRows), 0)
	if current.countBufferedRows() == 0 {
		return w.refillTurn(startRowCount)
	}
	windowRows := w.getTurnLength(index, startRowCount, sourceState.RowsPerMatch) - state.TurnRows
	rowCount, hasMatch := current.countRowsBeforeMatch()
	rowCount = max(min(rowCount, windowRows), 0)
	w.skipRows(index, rowCount)
	if hasMatch && rowCount < windowRows {
		w.deliverRow(index, false)
		rowCount++
		state.TurnMatches++
	}
	state.TurnRows += rowCount
	// A turn ends with the row that completes it, never later, so that a page boundary there changes nothing.
	if rowCount >= windowRows || state.TurnMatches >= getMatchLimit(startRowCount) {
		if w.plan.Sources[index].IsFiltered {
			sourceState.RowsPerMatch = sourceState.RowsPerMatch.update(sourceState.RowsPerMatch.getWeight(startRowCount), int64(state.TurnRows), int64(state.TurnMatches))
		}
		if startRowCount < w.storedPlan.getOpeningRows(index) {
			w.isSlotless = ListSlotless(w.storedPlan, state)
		}
		w.passTurn()
	}
	return nil
}

// refillTurn loads the current source's next batch. If the source has ended or failed, its rows must come from
// others, and they are asked for at once.
func (w *Walk) refillTurn(startRowCount int64) error {
	index := w.state.Turn
	if !w.isLastBatch(index) {
		err := w.loadBatch(index, w.forecastTurns)
		if w.inputs[index].hasFailed {
			w.forecastTurns()
		}
		return err
	}
	w.markExhausted(index)
	w.isSlotless = ListSlotless(w.storedPlan, w.state)
	if startRowCount > 0 { // The forecast of a first turn already allows for an empty source.
		w.forecastTurns()
	}
	return nil
}
