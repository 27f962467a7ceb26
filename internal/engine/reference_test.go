package engine

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// The reference merges restate docs/internals/architecture.md over whole streams in memory: no pages, cursors or replies.
// They share no code with package merge, and so they also freeze the order of the token format.

func getRowName(each *testSource, row testRow) string { return each.name + "/" + each.formatID(row) }

func mergeReference(sources []*testSource, walkPlan *plan.Plan) []string {
	if walkPlan.Order == api.OrderInterleave {
		return interleaveReference(sources, walkPlan)
	}
	type entry struct {
		source *testSource
		row    testRow
	}
	var entries []entry
	for _, each := range sources {
		for _, row := range each.rows {
			if row.isMatch {
				entries = append(entries, entry{each, row})
			}
		}
	}
	slices.SortStableFunc(entries, func(left, right entry) int { return left.row.time.Compare(right.row.time) })
	if walkPlan.Order == api.OrderNewest {
		slices.Reverse(entries)
	}
	var names []string
	for _, each := range entries {
		names = append(names, getRowName(each.source, each.row))
	}
	return names
}

type referenceStream struct {
	plan.Source
	rows                  []testRow
	consumed, openingRows int
	// rowsPerMatch is the estimate of rows for each match, in 256ths.
	rowsPerMatch int
	isExhausted  bool
}

func interleaveReference(sources []*testSource, walkPlan *plan.Plan) (names []string) {
	streams := make([]*referenceStream, len(sources))
	for index, each := range sources {
		planned := walkPlan.Sources[index]
		streams[index] = &referenceStream{Source: planned, rows: each.listRows(true), openingRows: planned.Window, rowsPerMatch: 256}
		if !planned.IsFiltered {
			streams[index].openingRows = min(planned.Window, 100)
		}
	}
	hasSlot := hasReferenceSlot
	if walkPlan.UsesCatalog {
		hasSlot = isInReferenceWindow
		for _, stream := range streams {
			stream.openingRows = 0
		}
	}
	for slices.ContainsFunc(streams, func(stream *referenceStream) bool { return !stream.isExhausted }) {
		for index, stream := range streams {
			if !stream.isExhausted {
				for _, row := range stream.takeTurn(hasSlot(streams, stream, walkPlan.SlotBudget)) {
					names = append(names, getRowName(sources[index], row))
				}
			}
		}
	}
	return names
}

// isInReferenceWindow reports whether stream is among the first unexhausted ones that fit budget together.
func isInReferenceWindow(streams []*referenceStream, stream *referenceStream, budget int) bool {
	width := 0
	for _, other := range streams[:slices.Index(streams, stream)] {
		if !other.isExhausted {
			width += other.SlotWidth
		}
	}
	return width == 0 || width+stream.SlotWidth <= budget
}

func hasReferenceSlot(streams []*referenceStream, stream *referenceStream, budget int) bool {
	if budget == 0 || stream.SlotWidth == 0 {
		return true
	}
	active := slices.DeleteFunc(slices.Clone(streams), func(other *referenceStream) bool { return other.isExhausted || other.SlotWidth == 0 })
	slices.SortStableFunc(active, func(left, right *referenceStream) int { return cmp.Compare(left.SlotWidth, right.SlotWidth) })
	spare := 0
	for _, other := range active {
		if other.consumed < other.openingRows && len(active) > 1 {
			spare = max(spare, other.SlotWidth)
		}
	}
	rank, width := slices.Index(active, stream), 0
	for index, other := range active[:rank+1] {
		width += other.SlotWidth
		if index == len(active)-1 {
			spare = 0
		}
		if width+spare > budget && (index > 0 || spare > 0) {
			return false
		}
	}
	return true
}

func (s *referenceStream) takeTurn(hasSlot bool) (matches []testRow) {
	start, window, matchLimit := s.consumed, s.Window-s.consumed%s.Window, 20
	switch adaptive := s.rowsPerMatch * 10 / 256; {
	case !s.IsFiltered && s.FixedPageSize:
		window = min(window, 10-start%s.Window%10)
	case !s.IsFiltered:
		window = min(10, s.Window)
	case start > 0 && adaptive*3/2 < window:
		window = adaptive
	}
	if !hasSlot {
		window = min(window, s.openingRows-start)
	}
	if start == 0 {
		matchLimit = 1
	}
	for ; s.consumed < start+window && len(matches) < matchLimit; s.consumed++ {
		if s.isExhausted = s.consumed == len(s.rows); s.isExhausted {
			return matches
		}
		if s.rows[s.consumed].isMatch {
			matches = append(matches, s.rows[s.consumed])
		}
	}
	if s.consumed > start {
		s.updateGap(start, s.consumed-start, len(matches))
	}
	return matches
}

func (s *referenceStream) updateGap(priorRows, rowCount, matchCount int) {
	weight, expected := min(priorRows*256*256/s.rowsPerMatch, 32*256), rowCount*256/s.rowsPerMatch
	if matchCount > 6*(expected+1) || expected > 6*(matchCount+1) {
		weight = 0
	}
	exact := max((weight*s.rowsPerMatch/256+rowCount*256)*256/max(weight+matchCount*256, 128), 256)
	step := 1 << (bits.Len(uint(exact)) - 9)
	s.rowsPerMatch = min((exact+step/2)/step*step, 511<<15)
}
