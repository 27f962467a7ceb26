package token

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
)

const (
	maxPayloadWidth = 8 * maxPayloadSize
	// fingerprintWidth is the size of one row of a history.
	fingerprintWidth = 4
)

// level says what a token omits for all its sources.
type level struct {
	// hashesNames replaces the source names by their hashes if those are shorter. A retired source then has no name.
	hashesNames bool
	// omitsEstimates leaves out what only sizes requests, such as the bounds of the sources that have a key.
	omitsEstimates     bool
	omitsStreamFormats bool
}

// The indexes of levels.
const (
	fullLevel = iota
	hashedLevel
	floorLevel
	formatlessLevel
)

// levels is in descending order of size.
var levels = [...]level{
	fullLevel:       {},
	hashedLevel:     {hashesNames: true},
	floorLevel:      {hashesNames: true, omitsEstimates: true},
	formatlessLevel: {hashesNames: true, omitsEstimates: true, omitsStreamFormats: true},
}

// fitting is a state on its way into a token.
type fitting struct {
	token *Token
	// state is what the payload holds. Its Sources are those of original until one is shortened.
	state    merge.State
	original *merge.State
	// details holds the detail of each source in state. It is nil while all have iterator.DetailFull.
	details    []iterator.Detail
	levelIndex int
	// omittedHistoryLength is subtracted from iterator.MaxHistoryLength.
	omittedHistoryLength int
	// hasAlignedRowCounts is true if alignRowCounts has changed state.
	hasAlignedRowCounts bool
	// frontier is nil unless the payload has one. boundsWidth is reserved for its bounds, which are written if hasBounds.
	frontier    *frontier
	boundsWidth int
	hasBounds   bool
	payload     []byte
	// excessWidth is the number of bits by which the last attempt was too long.
	excessWidth int
}

// fit writes to buffer the payload of state with as much detail as there is space for. It gives up, in this order: what
// only saves requests, the source names, cursors, guards, estimates, and the row counts of changed sources. A time
// order can give up the continuations of its seekable sources instead. That costs later pages time or marks, but no
// row.
func (t *Token) fit(buffer []byte, state *merge.State) (*fitting, error) {
	const minSourceWidth = 40
	isTooLarge := t.Plan.UsesCatalog && minSourceWidth*len(state.Sources) > maxPayloadWidth
	if state.HasFrontier || isTooLarge && t.allowsFrontier() {
		return t.fitFrontier(buffer, state)
	}
	f := &fitting{token: t, state: *state, original: state, payload: buffer}
	switch {
	case t.Plan.HasWindow() && state.HasFailures && !t.canHoldStartedSources(state):
	case f.fitContinuations():
		return f, nil
	case t.allowsFrontier():
		return t.fitFrontier(buffer, state)
	}
	return nil, ErrTooLarge
}

// fitContinuations reports whether the payload fits with a continuation for every source.
func (f *fitting) fitContinuations() bool {
	if walkPlan := f.token.Plan; walkPlan.SlotBudget > 0 && !walkPlan.HasWindow() {
		for index, isSlotless := range merge.ListSlotless(walkPlan.GetMergePlan(), f.original) {
			if isSlotless && !f.isInProgress(index) {
				f.setDetail(index, iterator.DetailGuarded)
			}
		}
	}
	if f.token.Plan.HasWindow() && !f.write(nil) {
		f.dropDeferredTimeouts()
	}
	if f.writeFullDetail() || f.reduce(iterator.DetailHinted, nil) || f.writeLevel(hashedLevel) {
		return true
	}
	if f.token.Plan.UsesCatalog && f.token.allowsFrontier() { // Its plan has reserved the cursors only beside a frontier.
		return f.reduce(iterator.DetailGuarded, f.hasReservedCursor) || f.reduce(iterator.DetailMinimal, f.hasReservedCursor)
	}
	if f.token.exceedsCursorReserve() && (f.dropIDs() || f.writeLevel(floorLevel)) {
		return true
	}
	// The source whose turn it is keeps its cursor to the last, so that the walk advances at any depth.
	return f.reduce(iterator.DetailGuarded, f.hasTurn) || f.reduce(iterator.DetailMinimal, f.hasTurn) ||
		f.writeFloorLevels()
}

// dropIDs takes the id of the anchor from the sources that ids order, one at a time, and reports whether the payload then
// fits. They would lose it with their cursors too.
func (f *fitting) dropIDs() bool {
	for index := range f.state.Sources {
		if f.token.Plan.Sources[index].Method.IsOrderedByID() && f.hasOwnContinuation(index) {
			f.setDetail(index, f.getDetail(index))
			current := &f.state.Sources[index].Continuation
			if current.Position = current.Shorten(iterator.DetailGuarded).Position; f.write(nil) {
				return true
			}
		}
	}
	return false
}

// dropDeferredTimeouts clears HasTimedOut of the sources outside the window, for whose states no space is reserved.
func (f *fitting) dropDeferredTimeouts() {
	for index, isSlotless := range merge.ListSlotless(f.token.Plan.GetMergePlan(), f.original) {
		if isSlotless && f.state.Sources[index].HasTimedOut {
			f.setDetail(index, f.getDetail(index))
			f.state.Sources[index].HasTimedOut = false
		}
	}
}

// writeFullDetail reports whether the payload fits without lowering a detail. The histories of the sources without a
// key share the space that the other fields leave.
func (f *fitting) writeFullDetail() bool {
	if f.write(nil) {
		return true
	}
	var indexes []int
	for index := range f.state.Sources {
		if f.hasOwnContinuation(index) && f.getDetail(index) == iterator.DetailFull && !f.hasKey(index) {
			indexes = append(indexes, index)
		}
	}
	writeHistories := func(length int) bool {
		f.omittedHistoryLength = iterator.MaxHistoryLength - length
		for _, index := range indexes {
			f.setDetail(index, iterator.DetailFull)
		}
		return f.write(nil)
	}
	if len(indexes) == 0 || !writeHistories(0) {
		return false
	}
	// One of the sources may have the only history.
	maxLength := min(-f.excessWidth/fingerprintWidth+1, iterator.MaxHistoryLength)
	return writeHistories(sort.Search(maxLength, func(length int) bool { return !writeHistories(length + 1) }))
}

// writeFloorLevels reports whether the payload fits in one of its least forms.
func (f *fitting) writeFloorLevels() bool {
	return f.writeLevel(floorLevel) || f.alignRowCounts() || f.reduceTurn() || f.writeLevel(formatlessLevel)
}

func (f *fitting) hasTurn(index int) bool { return index == f.state.Turn && f.hasReservedCursor(index) }

// hasOwnContinuation reports whether the payload holds a continuation of the source at index.
func (f *fitting) hasOwnContinuation(index int) bool {
	return f.state.Sources[index].HasRemainingRows() && (f.frontier == nil || f.frontier.roles[index] == roleOwn)
}

func (f *fitting) keepsHint(index int) bool {
	return f.getDetail(index) <= iterator.DetailHinted && (f.frontier == nil || f.frontier.roles[index] == roleOwn)
}

func (f *fitting) getDetail(index int) iterator.Detail {
	if f.details == nil {
		return iterator.DetailFull
	}
	return f.details[index]
}

// setDetail replaces the continuation of the source at index by the original one with detail.
func (f *fitting) setDetail(index int, detail iterator.Detail) {
	if f.details == nil {
		f.details, f.state.Sources = make([]iterator.Detail, len(f.state.Sources)), slices.Clone(f.state.Sources)
	}
	original, current := &f.original.Sources[index], &f.state.Sources[index]
	f.details[index] = detail
	current.Continuation = original.Continuation.Shorten(detail)
	if detail == iterator.DetailFull && f.omittedHistoryLength > 0 {
		current.Continuation = current.Continuation.LimitHistory(iterator.MaxHistoryLength - f.omittedHistoryLength)
	}
	current.IsStalled = original.IsStalled && detail <= iterator.DetailHinted
}

// isInProgress reports whether the next page would repeat the last one's work without the cursor of the source at
// index.
func (f *fitting) isInProgress(index int) bool {
	current := &f.original.Sources[index]
	return index == f.state.Turn || current.IsRecovering || current.IsStalled
}

// reduce lowers sources to detail, those that lose least first, until the payload fits. It reports whether it does.
// isKept, if not nil, exempts a source.
func (f *fitting) reduce(detail iterator.Detail, isKept func(index int) bool) bool {
	before, after := make([]int, len(f.state.Sources)), make([]int, len(f.state.Sources))
	f.write(before)
	earlier, excessWidth := make([]iterator.Detail, len(before)), f.excessWidth
	var indexes []int
	for index := range earlier {
		earlier[index] = f.getDetail(index)
		if earlier[index] < detail && f.hasOwnContinuation(index) && (isKept == nil || !isKept(index)) {
			f.setDetail(index, detail)
			indexes = append(indexes, index)
		}
	}
	if !f.write(after) {
		return false
	}
	slices.SortStableFunc(indexes, func(left, right int) int {
		if detail == iterator.DetailGuarded {
			return cmp.Compare(f.estimateCursorValue(left), f.estimateCursorValue(right))
		}
		return cmp.Compare(before[right]-after[right], before[left]-after[left])
	})
	for _, index := range indexes {
		f.setDetail(index, earlier[index])
	}
	for _, index := range indexes {
		f.setDetail(index, detail)
		if excessWidth += after[index] - before[index]; excessWidth > 0 {
			continue
		}
		if f.write(nil) {
			return true
		}
		excessWidth = f.excessWidth
	}
	return f.write(nil)
}

// reduceTurn also lowers the source whose turn it is, and reports whether the payload then fits.
func (f *fitting) reduceTurn() bool {
	f.setDetail(f.state.Turn, iterator.DetailMinimal)
	return f.write(nil)
}

// alignRowCounts gives sources without a key the count of their position as their row count, one at a time, and reports
// whether the payload then fits. The two differ once the source has changed, and the size bound reserves only one. The
// row count only schedules the turns and reports progress.
func (f *fitting) alignRowCounts() bool {
	for index := range f.state.Sources {
		shape, count, _ := splitContinuation(&f.state.Sources[index].Continuation)
		isReplaceable := shape.hasCount && count > 0 && count < 1<<maxRowCountWidth && !f.hasKey(index)
		if !isReplaceable || count == f.state.Sources[index].RowCount {
			continue
		}
		f.setDetail(index, f.getDetail(index))
		f.state.Sources[index].RowCount, f.hasAlignedRowCounts = count, true
		if f.write(nil) {
			return true
		}
	}
	return false
}

func (f *fitting) hasKey(index int) bool { return f.token.Plan.Sources[index].Method.HasKey }

func (f *fitting) hasReservedCursor(index int) bool {
	return f.token.Plan.Sources[index].Method.Class != iterator.ClassSeekable
}

// estimateCursorValue returns the number of rows that a resume reads again without the cursor of the source at index.
func (f *fitting) estimateCursorValue(index int) int64 {
	current := &f.original.Sources[index]
	switch {
	case f.isInProgress(index):
		return math.MaxInt64
	case f.hasReservedCursor(index):
		return current.RowCount
	}
	_, tieCount, _ := splitContinuation(&current.Continuation)
	return tieCount
}

func (f *fitting) writeLevel(levelIndex int) bool {
	f.levelIndex = levelIndex
	return f.write(nil)
}

// write encodes the payload and reports whether it fits. widths, if not nil, receives the bits of each source.
func (f *fitting) write(widths []int) bool {
	header, selected, state := *f.token, levels[f.levelIndex], f.state
	if selected.hashesNames {
		header.names = header.names.shorten(header.Plan)
	}
	writer := bitstream.NewWriter(appendSection(appendSection(f.payload[:0], header.encodedPlan), header.names.encoded))
	encoder := newStateCodec(&bitstream.Codec{Writer: writer}, header.Plan, selected)
	header.codeHeader(encoder, new(f.levelIndex), new(header.Plan.SlotBudget))
	encoder.widths, encoder.frontier = widths, f.frontier
	encoder.codeState(&state)
	freeWidth := maxPayloadWidth - f.token.reservedWidth - writer.GetWidth()
	if f.excessWidth = f.boundsWidth - freeWidth; f.hasBounds {
		encoder.writeBounds(&state, freeWidth)
	}
	if f.excessWidth <= 0 {
		encoder.writeForecast(&state, maxPayloadWidth-f.token.reservedWidth-writer.GetWidth())
	}
	f.payload = writer.Finish()
	return f.excessWidth <= 0
}
