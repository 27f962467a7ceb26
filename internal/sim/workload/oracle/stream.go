package oracle

import (
	"bytes"
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/dataset"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
)

// stream is the rows of one source in the order of one search. A position counts rows in that order, matching or not.
type stream struct {
	settings    *federation.Source
	sourceIndex int
	rows        *dataset.Dataset
	// ascending, if not nil, is the opposite direction, in which the engine may read the source instead.
	ascending  *stream
	descending bool
	// lacksKey means that the search reads the source in the class unordered.
	lacksKey bool
	// matches is the query, and isSent the part of it that the source can apply.
	matches, isSent predicate
	// segmentEnds lists, in ascending order, the positions between which both predicates are periodic.
	segmentEnds []int
}

func (o *Oracle) buildStreams(sourceIndex int, query *expression, order api.Order) (streams []*stream, err error) {
	settings, rows := &o.sources[sourceIndex], o.datasets[sourceIndex]
	c := &compiler{rows: rows, fields: settings.ListFields()}
	matches, err := c.compile(query)
	if err != nil {
		return nil, err
	}
	isSent, err := c.compile(c.selectPushable(query))
	if err != nil {
		return nil, err
	}
	isInterleave := order != api.OrderNewest && order != api.OrderOldest
	addStream := func(matches, isSent predicate) {
		ascending := &stream{settings: settings, sourceIndex: sourceIndex, rows: rows, matches: matches, isSent: isSent}
		ascending.lacksKey = isInterleave && settings.GetClass() == federation.ClassUnordered
		ascending.segmentEnds = append(slices.Sorted(slices.Values(c.boundaries)), rows.GetRowCount())
		selected := ascending
		if order == api.OrderNewest || isInterleave && settings.Descending {
			selected = ascending.reverse()
			if isInterleave && settings.Sortable && settings.GetClass() == federation.ClassSeekable {
				selected.ascending = ascending
			}
		}
		streams = append(streams, selected)
	}
	if settings.Dataset.MissingTimeFraction == 0 {
		addStream(matches, isSent)
		return streams, nil
	}
	for _, hasTime := range []bool{true, false} {
		restrict := func(accepts predicate) predicate {
			return func(index int) bool { return rows.GetAttributes(index).HasTime == hasTime && accepts(index) }
		}
		addStream(restrict(matches), restrict(isSent))
	}
	return streams, nil
}

func (s *stream) reverse() *stream {
	reversed := *s
	reversed.descending, reversed.segmentEnds = true, []int{s.rows.GetRowCount()}
	for _, end := range s.segmentEnds {
		reversed.segmentEnds = append(reversed.segmentEnds, s.rows.GetRowCount()-end)
	}
	slices.Sort(reversed.segmentEnds)
	return &reversed
}

// resolvePosition decodes an element of State.Positions.
func (s *stream) resolvePosition(stored int32) (_ *stream, position int) {
	if stored < 0 && s.ascending != nil {
		return s.ascending, int(-stored)
	}
	return s, max(int(stored), 0)
}

// getIndex is its own inverse.
func (s *stream) getIndex(position int) int {
	if s.descending {
		return s.rows.GetRowCount() - 1 - position
	}
	return position
}

// findRequired is findMatch among the rows that are present throughout span.
func (s *stream) findRequired(position int, span walkSpan) (matchPosition int, sentCount int64, found bool) {
	for {
		firstIndex, isInFirst := span.first[s.sourceIndex].FindPresent(s.getIndex(position), s.descending)
		lastIndex, isInLast := span.last[s.sourceIndex].FindPresent(firstIndex, s.descending)
		if !isInFirst || !isInLast {
			return position, sentCount, false
		}
		var count int64
		position, count, found = s.findMatch(s.getIndex(lastIndex))
		if sentCount += count; !found || span.isUnchanged(s.sourceIndex, s.getIndex(position)) {
			return position, sentCount, found
		}
		position++
	}
}

// findMatch returns the position of the first match at or after position. sentCount is the number of rows that the
// source must send to get there; over a gap longer than a period it is extrapolated.
func (s *stream) findMatch(position int) (matchPosition int, sentCount int64, found bool) {
	for _, segmentEnd := range s.segmentEnds {
		// A segment with no match in one whole period has none at all.
		scanEnd := min(segmentEnd, position+dataset.Period)
		var periodCount int64
		for ; position < scanEnd; position++ {
			if index := s.getIndex(position); s.isSent(index) {
				if periodCount++; s.matches(index) {
					return position, sentCount + periodCount, true
				}
			}
		}
		sentCount += periodCount + periodCount*int64(segmentEnd-scanEnd)/dataset.Period
		position = max(position, segmentEnd)
	}
	return position, sentCount, false
}

// getSortKey returns a value that never decreases with the position. A row without a time sorts as the oldest.
func (s *stream) getSortKey(position int) int64 {
	key, index := int64(-math.MaxInt64), s.getIndex(position)
	if s.rows.GetAttributes(index).HasTime {
		key = s.rows.GetTime(index).UnixNano()
	}
	if s.descending {
		return -key
	}
	return key
}

// digestFields renders the row at index into buffer, and returns the digest of all its members but the id.
func (s *stream) digestFields(buffer *[]byte, index int) uint64 {
	*buffer = s.rows.AppendRow((*buffer)[:0], index)
	fields := (*buffer)[bytes.IndexByte(*buffer, ','):] // The id is the first member.
	fields[0] = '{'
	return apiclient.DigestFields(fields)
}

// hasUniqueTime reports whether the row at index has a time that no other row has.
func (s *stream) hasUniqueTime(index int) bool {
	rowTime := s.rows.GetTime(index)
	isTied := index > 0 && s.rows.GetTime(index-1).Equal(rowTime) || s.rows.GetTime(index+1).Equal(rowTime)
	return s.rows.GetAttributes(index).HasTime && !isTied
}

// allowsMark reports whether the row at index may be marked may_repeat without a restart. A row must have been added or removed,
// and with a key it must be a tie. The engine cannot tell an added tie from those that it has delivered.
func (s *stream) allowsMark(index int, span walkSpan) bool {
	if !s.lacksKey && s.hasUniqueTime(index) {
		return false
	}
	marked := s.rows.GetAttributes(index)
	for other := range s.rows.GetRowCount() {
		if !span.last[s.sourceIndex].HasChangedSince(span.first[s.sourceIndex], other) {
			continue
		}
		isTie := s.rows.GetAttributes(other).HasTime == marked.HasTime && (!marked.HasTime || s.rows.GetTime(other).Equal(s.rows.GetTime(index)))
		if s.lacksKey || isTie {
			return true
		}
	}
	return false
}

// hasUniqueKey reports whether the time of the row at index alone shows that it lies before a position. If not, an
// engine whose delivered rows are all deleted may rightly read on from an earlier row that has arrived since. In a source
// with two directions, a single unchanged row does not tell the oracle which one is read.
func (s *stream) hasUniqueKey(index int) bool {
	return s.hasUniqueTime(index) && !s.lacksKey && s.ascending == nil
}
