package simsource

import (
	"slices"
	"sort"

	"github.com/fedsearch/fedsearch/internal/sim/live"
)

// run is the elements of a set from start up to end. An element is a row index, or an index into permutation.
type run struct {
	set                 periodicSet
	start, end          int
	firstRank, rowCount int
	permutation         []int
}

func newRun(rows bitmap, start, end int) run {
	return run{set: newPeriodicSet(rows), start: start, end: end}.clip(indexRange{start, end})
}

// clip returns the elements of r that lie within bounds.
func (r run) clip(bounds indexRange) run {
	r.start = min(max(r.start, bounds.start), r.end)
	r.end = max(min(r.end, bounds.end), r.start)
	r.firstRank = r.set.getRank(r.start)
	r.rowCount = r.set.getRank(r.end) - r.firstRank
	return r
}

// stream is the rows that one filter accepts, in one order, with random access by ordinal.
type stream struct {
	runs       []run
	rowCount   int
	isReversed bool
	// hash identifies the filter and the order in opaque cursors.
	hash uint64
	// isExact is false if the stream may hold rows that the filter rejects.
	isExact bool
}

func (s *stream) orientOrdinal(ordinal int) int {
	if s.isReversed {
		return s.rowCount - 1 - ordinal
	}
	return ordinal
}

// getIndex returns the index of the row at ordinal, which must be less than rowCount.
func (s *stream) getIndex(ordinal int) int {
	ordinal = s.orientOrdinal(ordinal)
	runs := s.runs
	for ; ordinal >= runs[0].rowCount; runs = runs[1:] {
		ordinal -= runs[0].rowCount
	}
	element := runs[0].set.selectIndex(runs[0].firstRank + ordinal)
	if runs[0].permutation != nil {
		return runs[0].permutation[element]
	}
	return element
}

// findOrdinal is the inverse of getIndex.
func (s *stream) findOrdinal(index int) (ordinal int, ok bool) {
	for _, current := range s.runs {
		element := index
		if current.permutation != nil {
			element = slices.Index(current.permutation, index)
		}
		if element >= current.start && element < current.end && current.set.contains(element) {
			return s.orientOrdinal(ordinal + current.set.getRank(element) - current.firstRank), true
		}
		ordinal += current.rowCount
	}
	return 0, false
}

// rowKey identifies a row of a table, or the copy that a fault inserted before it.
type rowKey struct {
	index int
	// idShift is not zero for an edited row, which has the id of an earlier index.
	idShift int
	isCopy  bool
}

// editedStream is a stream with rows inserted and deleted. It addresses rows by position: the row at ordinal n has
// position 2n+1, and the even positions between are for inserted rows. Edits move offsets but never positions.
type editedStream struct {
	*stream
	// present holds the ordinals of the rows that a live source has.
	present []live.Segment
	// inserted maps a position to the index of the copied row.
	inserted map[int]int
	deleted  map[int]bool
}

func applyEdits(base *stream, state *live.State, insertedIndexes, deletedIndexes []int) editedStream {
	edited := editedStream{stream: base, present: base.listPresentOrdinals(state)}
	if len(insertedIndexes)+len(deletedIndexes) == 0 {
		return edited
	}
	edited.inserted = map[int]int{}
	edited.deleted = map[int]bool{}
	for _, index := range insertedIndexes {
		if ordinal, ok := base.findOrdinal(index); ok {
			if base.isReversed {
				ordinal++
			}
			edited.inserted[2*ordinal] = index
		}
	}
	for _, index := range deletedIndexes {
		if ordinal, ok := base.findOrdinal(index); ok {
			edited.deleted[2*ordinal+1] = true
		}
	}
	return edited
}

func (s *editedStream) getEndPosition() int { return 2*s.rowCount + 1 }

// findRow returns the first row at or after position, and the position that follows it.
func (s *editedStream) findRow(position int) (key rowKey, nextPosition int, ok bool) {
	first := sort.Search(len(s.present), func(index int) bool { return 2*s.present[index].End >= position })
	for _, segment := range s.present[first:] {
		for position = max(position, 2*segment.Start); position <= 2*segment.End; position++ {
			if position%2 == 1 && !s.deleted[position] {
				return rowKey{index: s.getIndex(position / 2), idShift: segment.IDShift}, position + 1, true
			}
			if index, ok := s.inserted[position]; ok {
				return rowKey{index: index, isCopy: true}, position + 1, true
			}
		}
	}
	return rowKey{}, position, false
}

// getOffset counts the rows before position.
func (s *editedStream) getOffset(position int) int {
	offset := 0
	for _, segment := range s.present {
		offset += max(min(segment.End, position/2)-segment.Start, 0)
	}
	for insertedPosition := range s.inserted {
		if insertedPosition < position {
			offset++
		}
	}
	for deletedPosition := range s.deleted {
		if deletedPosition < position {
			offset--
		}
	}
	return offset
}

// getPosition returns the first position that has offset rows before it.
func (s *editedStream) getPosition(offset int) int {
	return sort.Search(s.getEndPosition(), func(position int) bool { return s.getOffset(position) >= offset })
}
