package merge

import "github.com/fedsearch/fedsearch/api"

// MaxTurnMatches is the length of a turn: the plain interleave gives each source one match, however far it lies.
const MaxTurnMatches = 1

const unboundedRows = 1 << 20

func getMatchLimit(int64) int { return MaxTurnMatches }

func (w *Walk) getWindow(index int, startRowCount int64, _ Gap) int {
	if w.isSlotless != nil && w.isSlotless[index] {
		return int(getOpeningRows(&w.plan.Sources[index]) - startRowCount)
	}
	return unboundedRows
}

// takesTurns reports whether the source at index gets a turn once it has consumed rowCount rows.
func (w *Walk) takesTurns(index int, rowCount int64) bool {
	isDeferred := w.isSlotless != nil && w.isSlotless[index] && rowCount >= getOpeningRows(&w.plan.Sources[index])
	return w.state.Sources[index].Status == Active && !w.inputs[index].hasFailed && !isDeferred
}

// interleave fills the page by giving the sources turns in a circle.
func (w *Walk) interleave() error {
	w.forecastTurns()
	for !w.isPageFinished() {
		if !w.selectTurn() {
			w.page.StopReason = api.StopUnavailable
			break
		}
		if err := w.continueTurn(); err != nil {
			return err
		}
	}
	return nil
}

// selectTurn moves the turn to the next source that takes turns, and reports whether there is one.
func (w *Walk) selectTurn() bool {
	for range w.state.Sources {
		if w.takesTurns(w.state.Turn, w.state.Sources[w.state.Turn].Position.RowCount) {
			return true
		}
		w.passTurn()
	}
	return false
}

func (w *Walk) passTurn() {
	w.state.Turn, w.state.TurnMatches, w.state.TurnRows = (w.state.Turn+1)%len(w.state.Sources), 0, 0
}

// continueTurn consumes the current source's rows up to its next match, or loads more of them.
func (w *Walk) continueTurn() error {
	state, index := w.state, w.state.Turn
	current, sourceState := &w.inputs[index], &state.Sources[index]
	startRowCount := max(sourceState.Position.RowCount-int64(state.TurnRows), 0)
	if current.countBufferedRows() == 0 {
		return w.refillTurn(startRowCount)
	}
	windowRows := w.getWindow(index, startRowCount, sourceState.MatchGap) - state.TurnRows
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
			sourceState.MatchGap = sourceState.MatchGap.update(sourceState.MatchGap.getWeight(startRowCount), int64(state.TurnRows), int64(state.TurnMatches))
		}
		if startRowCount < getOpeningRows(&w.plan.Sources[index]) {
			w.isSlotless = ListSlotless(w.plan, state)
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
	w.isSlotless = ListSlotless(w.plan, w.state)
	if startRowCount > 0 { // The forecast of a first turn already allows for an empty source.
		w.forecastTurns()
	}
	return nil
}
