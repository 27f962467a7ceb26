package token

import (
	"cmp"
	"slices"
	"sort"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/position"
)

const maxPayloadWidth = 8 * maxPayloadSize

// level says how much a token keeps, for all its sources, of what it can do without.
type level struct {
	position.Precision
	// keepsNames keeps the source names even if their hashes are shorter, so that a retired source can be named.
	keepsNames bool
	// keepsEstimates keeps the forecast of a time order for the sources that have a key, and keepsPace merge.State.Pace
	// and LimitedScanRows.
	keepsEstimates, keepsPace bool
	// minHistoryLength is the number of fingerprints that must fit, with which a moved anchor is checked.
	minHistoryLength int
}

// levels is in descending order of size. An anchor keeps 32, 24, 20 or 16 bits of its id's hash, and 12, 8, 4 or none of its
// content's.
var levels = []level{
	{position.Precision{AnchorNibbles: 0xe0ff}, true, true, true, 7},
	{position.Precision{AnchorNibbles: 0xc03f}, true, true, true, 4},
	{position.Precision{AnchorNibbles: 0xc03f}, false, true, true, 4},
	{position.Precision{AnchorNibbles: 0x801f, IsRankShort: true}, false, true, true, 0},
	{position.Precision{AnchorNibbles: 0x000f, IsRankShort: true}, false, true, false, 0},
	{position.Precision{AnchorNibbles: 0x000f, IsRankShort: true}, false, false, false, 0},
}

const (
	// tightLevel is the last level at which the plan reserves space for cursors, and floorLevel the one that holds any state.
	tightLevel, floorLevel = 4, 5
)

// fitting is a state on its way into a token.
type fitting struct {
	token   *Token
	state   *merge.State
	details []position.Detail
	payload []byte
	version byte
	// hasStreamFormats is true if the payload holds the stream formats. The size bound does not count them.
	hasStreamFormats bool
	// excessWidth is the number of bits by which the last attempt was too long.
	excessWidth int
}

// fit writes to buffer the payload of state with as much detail as there is space for. It gives up, in this order: what only
// saves requests, bits of the hashes and the source names, cursors, guards, and the counts of changed sources. That costs later pages
// time or marks, but no row.
func (t *Token) fit(buffer []byte, state *merge.State, version byte) (*fitting, error) {
	f := &fitting{token: t, state: state, details: make([]position.Detail, len(state.Sources)), payload: buffer, version: version}
	for index := range state.Sources {
		if current := &state.Sources[index]; current.StreamFormat != 0 && current.HasRemainingRows() && version > 3 {
			f.hasStreamFormats = true
		}
	}
	isSlotless := merge.ListSlotless(t.Plan.GetMergePlan(), state)
	// A token is usually as full as the one before it.
	for levelIndex := max(t.levelIndex-1, 0); levelIndex < len(levels); levelIndex++ {
		for index := range f.details {
			f.details[index] = position.DetailFull
			if isSlotless != nil && isSlotless[index] && !f.isInProgress(index) {
				f.details[index] = position.DetailGuarded
			}
		}
		if f.write(levelIndex, nil) || f.reduce(levelIndex, position.DetailHinted) ||
			levelIndex >= tightLevel && (f.reduce(levelIndex, position.DetailGuarded) || f.reduce(levelIndex, position.DetailMinimal)) {
			f.addOrderingIDs(levelIndex)
			return f, nil
		}
	}
	if f.writeFloorLevel() {
		return f, nil
	}
	for index := range f.details {
		f.details[index] = position.DetailMinimal
	}
	if f.writeFloorLevel() {
		return f, nil
	}
	f.hasStreamFormats = false
	if !f.writeFloorLevel() {
		return nil, ErrTooLarge
	}
	return f, nil
}

// addOrderingIDs adds to the payload the last id of each source that is ordered by id and has no cursor there, if all of them fit.
func (f *fitting) addOrderingIDs(levelIndex int) {
	extended := *f
	for index, detail := range f.details {
		layout, current := f.token.Plan.Sources[index].Method.Layout, &f.state.Sources[index].Position
		if detail >= position.DetailHinted || !layout.IsOrderedByID() || current.LastID == "" {
			continue
		}
		if extended.state == f.state {
			extended.state, extended.details, extended.payload = f.state.Clone(), slices.Clone(f.details), nil
		}
		extended.state.Sources[index].Position = current.Rewind(layout)
		extended.details[index] = position.DetailHinted
	}
	if extended.state != f.state && extended.write(levelIndex, nil) {
		f.payload = extended.payload
	}
}

// isInProgress reports whether the next page would repeat the last one's work without the cursor of the source at index.
func (f *fitting) isInProgress(index int) bool {
	current := &f.state.Sources[index]
	return index == f.state.Turn || current.IsRecovering || current.Position.IsStalled()
}

// reduce lowers sources to detail, those that lose least first, until the payload fits. It reports whether it does.
func (f *fitting) reduce(levelIndex int, detail position.Detail) bool {
	before, after := make([]int, len(f.details)), make([]int, len(f.details))
	f.write(levelIndex, before)
	original, excessWidth := slices.Clone(f.details), f.excessWidth
	var indexes []int
	for index := range f.details {
		// The source whose turn it is keeps its cursor to the last, so that the walk advances at any depth.
		if f.details[index] > detail && (detail == position.DetailHinted || index != f.state.Turn || !f.hasReservedCursor(index)) {
			f.details[index] = detail
			indexes = append(indexes, index)
		}
	}
	if !f.write(levelIndex, after) {
		return false
	}
	slices.SortStableFunc(indexes, func(left, right int) int {
		if detail == position.DetailGuarded {
			return cmp.Compare(f.estimateCursorValue(left), f.estimateCursorValue(right))
		}
		return cmp.Compare(before[right]-after[right], before[left]-after[left])
	})
	f.details = original
	for _, index := range indexes {
		f.details[index] = detail
		excessWidth = excessWidth - before[index] + after[index]
		if excessWidth <= 0 && f.write(levelIndex, nil) {
			return true
		}
	}
	return f.write(levelIndex, nil)
}

func (f *fitting) hasReservedCursor(index int) bool {
	return f.token.Plan.Sources[index].Method.Class != position.Seekable
}

// estimateCursorValue returns the number of rows that a resume reads again without the cursor of the source at index.
func (f *fitting) estimateCursorValue(index int) int64 {
	current := &f.state.Sources[index].Position
	switch {
	case f.isInProgress(index):
		return position.MaxCount + 1
	case f.hasReservedCursor(index) || current.Estimates.IsRangeLoose:
		return current.RowCount
	}
	return current.TieCount
}

// write encodes the payload at a level and reports whether it fits. widths, if not nil, receives the bits of each source.
func (f *fitting) write(levelIndex int, widths []int) bool {
	header, selected := *f.token, levels[levelIndex]
	header.levelIndex = levelIndex
	if !selected.keepsNames {
		header.names = header.names.shorten(header.Plan)
	}
	writer := bitstream.NewWriter(appendSection(appendSection(f.payload[:0], header.encodedPlan), header.names.encoded))
	writer.WriteBool(header.Plan.IsFormat1)
	encoder := newStateCodec(&bitstream.Codec{Writer: writer}, header.Plan, selected)
	header.codeHeader(encoder.bits, new(header.Plan.SlotBudget))
	encoder.widths = widths
	encoder.hasStreamFormats = f.hasStreamFormats
	encoder.IsFormat3, encoder.isFormat5 = f.version == 3, f.version <= 5
	encoder.codeState(f.state, f.details)

	lengths, fullLength := make([]int, 0, len(f.details)), 0
	for index := range f.details {
		if f.state.Sources[index].HasRemainingRows() {
			lengths = append(lengths, getHistoryLength(f.state, f.details, index))
			fullLength = max(fullLength, lengths[len(lengths)-1])
		}
	}
	freeWidth := maxPayloadWidth - f.token.reservedWidth - writer.GetWidth()
	f.excessWidth = -freeWidth
	if min(fullLength, selected.minHistoryLength) > 0 {
		f.excessWidth += measureHistories(lengths, min(fullLength, selected.minHistoryLength))
	}
	if f.excessWidth <= 0 {
		encoder.codeHistories(f.state, f.details, sort.Search(fullLength, func(length int) bool { return measureHistories(lengths, length+1) > freeWidth }))
	}
	f.payload = writer.Finish()
	return f.excessWidth <= 0
}
