package token

import "github.com/fedsearch/fedsearch/internal/engine/merge"

// outsideWindowWidth is reserved for each source of an interleave with a window. A source outside it takes 1 to 4 bits.
const outsideWindowWidth = 3

// outsideWindowStates lists the states of the sources outside the window. Each has one more bit than the one before it,
// and any other state follows the second.
var outsideWindowStates = [...]merge.SourceState{
	{}, {Status: merge.Exhausted}, {}, {Status: merge.Dropped}, {IsRestarted: true},
}

const (
	waitingForm = iota
	exhaustedForm
	insideWindowForm
	droppedForm
	restartedForm
)

func selectWindowForm(current *merge.SourceState) int {
	switch {
	case current.Status == merge.Exhausted:
		return exhaustedForm
	case current.Status == merge.Dropped:
		return droppedForm
	case current.RowCount > 0 || current.AtEnd || current.IsStalled || current.HasTimedOut:
		return insideWindowForm
	case current.IsRestarted:
		return restartedForm
	}
	return waitingForm
}

// codeWindow writes or reads the sources of an interleave with a window.
func (c *stateCodec) codeWindow(state *merge.State) {
	for index := range state.Sources {
		actual, form := selectWindowForm(&state.Sources[index]), 0
		for form < restartedForm && c.CodeFlag(actual > form) {
			form++
		}
		if form == insideWindowForm {
			c.codeSourceAt(state, index)
		} else if c.Reader != nil {
			state.Sources[index] = outsideWindowStates[form]
		}
	}
}
