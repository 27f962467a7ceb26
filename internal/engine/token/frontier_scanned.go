package token

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
)

// A source that its gateway scans has no null_keys, so no key says which of its rows without a time it has consumed. It keeps its
// continuation while a frontier has space for that, and otherwise a scanForm.

// scanForm says where a scanned source that has only a bound starts. Up to formRestart, each form costs more than the one before it.
type scanForm uint8

const (
	// formKey is the key of the frontier alone, which an earlier release has left. See Token.restoreUnreadGaps.
	formKey scanForm = iota
	// formUnread is the first row, since none was consumed.
	formUnread
	// formGapUnread and formGapPassed are the key of the frontier with that iterator.GapState. The latter is unverified.
	formGapUnread
	formGapPassed
	// formRestart reads the source again with marks, at the end of the order. Its next row has LastKey, and any rows may follow that.
	formRestart
	// formEnded has no remaining row. Coarse bounds omit that, and a start at the frontier would repeat rows without a time.
	formEnded

	scanFormWidth = 3
)

// selectScanForm returns the form of current if it starts at key, and reports whether that keeps all that its continuation says.
func selectScanForm(current *merge.SourceState, key iterator.Key) (_ scanForm, isLossless bool) {
	isUnread, isAtTail := current.Continuation == iterator.Continuation{}, current.Bound == iterator.LastKey
	gapState, isKeyStart := current.Continuation.GetGapState(key)
	switch {
	case !current.HasRemainingRows():
		return formEnded, true
	case isAtTail && (!isUnread || current.IsRestarted):
		return formRestart, isUnread
	case isUnread:
		return formUnread, true
	case current.Continuation.Position == "":
		return formKey, true
	case gapState == iterator.GapUnread:
		return formGapUnread, isKeyStart
	}
	return formGapPassed, isKeyStart
}

// hasScanForms reports whether a source that has only a bound needs another form than formKey.
func (f *frontier) hasScanForms() bool {
	for index, form := range f.scanForms {
		if form != formKey && f.roles[index] <= roleBehind {
			return true
		}
	}
	return false
}

// findScanStart returns a key that does not follow the one at which the source at index would start without its continuation.
func findScanStart(starts *merge.Frontier, index int) iterator.Key {
	key, _ := starts.GetMinKey(index)
	if starts.IsAhead(index) {
		key, _ = starts.GetKey(index)
	}
	return key
}

// findNextTail returns the index of the first source in the order of t whose next row has LastKey, or -1. It keeps its continuation,
// because a source that has been restarted could otherwise never pass that row.
func (t *Token) findNextTail(state *merge.State) (nextIndex int) {
	nextIndex = -1
	for index := range state.Sources {
		current := &state.Sources[index]
		if current.HasRemainingRows() && current.Bound == iterator.LastKey && (nextIndex < 0 || t.Plan.Order == api.OrderNewest) {
			nextIndex = index
		}
	}
	return nextIndex
}

// startScan sets the position of current, which merge.SourceState.StartAtFrontier has set, to that of form.
func (form scanForm) startScan(current *merge.SourceState) {
	switch key := current.Continuation.Key; form {
	case formRestart:
		current.IsRestarted, current.Bound, current.MaxBound, current.HasHead = true, iterator.LastKey, iterator.FirstKey, false
		fallthrough
	case formUnread:
		current.Continuation, current.HasSeekKey = iterator.Continuation{}, false
	case formEnded:
		*current = merge.SourceState{Status: merge.Exhausted}
	case formGapUnread:
		current.Continuation = iterator.NewKeyStart(key, iterator.GapUnread)
	case formGapPassed:
		current.Continuation = iterator.NewKeyStart(key, iterator.GapPassed)
	}
}

// restoreUnreadGaps gives iterator.GapUnread to each scanned source of t that has only a key. Format 6 stored no more for a source
// that had delivered no row, and a start at that key would pass a row without a time whose predecessor is deleted.
func (t *Token) restoreUnreadGaps() {
	for index := range t.State.Sources {
		planned, stored := &t.Plan.Sources[index], &t.State.Sources[index].Continuation
		if planned.IsScanned && stored.Position == "" && stored.Key.HasValue() {
			*stored = iterator.NewKeyStart(stored.Key, iterator.GapUnread)
		}
	}
}
