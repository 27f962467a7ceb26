package oracle

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// PageFloor is what one page costs the plain reader.
type PageFloor struct {
	// Duration is its time on the slowest source, and at least RoundTrip.
	Duration time.Duration
	// RoundTrip is one request to the slowest source that has rows left to send, or on the first page to the slowest of all.
	RoundTrip time.Duration
	// RequestCount sums the requests to all sources.
	RequestCount int64
}

// ComputePageFloor returns the floor of the page that leads from before to after.
func (s *Search) ComputePageFloor(before, after State) PageFloor {
	roundTrip := s.findSlowestRemaining(before)
	floor := PageFloor{Duration: roundTrip, RoundTrip: roundTrip}
	for streamIndex := range s.streams {
		rows, start, end := s.findNeededRows(streamIndex, before, after)
		cost := rows.computePlainCost(start, end)
		floor.Duration = max(floor.Duration, cost.computeDuration(rows.settings))
		floor.RequestCount += cost.requestCount
	}
	return floor
}

// SkipRows returns state with the named source after the first rowCount rows that it sends, unless it is further already. The turns
// of the interleave pass rows that no page shows.
func (s *Search) SkipRows(state State, sourceName string, rowCount int64) State {
	streamIndex, position := s.streamIndexes[sourceName], 0
	for range rowCount {
		position, _ = s.streams[streamIndex].findSent(position)
		position++
	}
	state.Positions = slices.Clone(state.Positions)
	state.Positions[streamIndex] = max(state.Positions[streamIndex], int32(position))
	return state
}

// findNeededRows returns the positions that a page needs of the stream at streamIndex. In the interleave they lead from the last
// match before the page to its last match. In a time order they cover the times of the page, and one row that shows their end.
func (s *Search) findNeededRows(streamIndex int, before, after State) (rows *stream, start, end int) {
	_, start = s.streams[streamIndex].resolvePosition(before.Positions[streamIndex])
	rows, end = s.streams[streamIndex].resolvePosition(after.Positions[streamIndex])
	if after.IsAtEnd {
		end = rows.rows.GetRowCount()
	}
	if !s.isTimeOrder || streamIndex != s.streamIndexes[rows.settings.Name] {
		return rows, start, end
	}
	if start < end && rows.getTimeKey(end-1) == after.SortKey { // The page ends with this row.
		return rows, rows.seekTime(start, before.SortKey), end
	}
	start = rows.seekTime(start, before.SortKey)
	end = rows.seekTime(end, after.SortKey)
	if start >= end {
		return rows, start, start
	}
	if first, _ := rows.findSent(start); first >= end {
		return rows, start, start
	}
	following, _ := rows.findSent(end)
	return rows, start, following + 1
}

// seekTime returns the first position from start on whose time does not precede key.
func (s *stream) seekTime(start int, key int64) int {
	if start >= s.rows.GetRowCount() || s.getTimeKey(start) >= key {
		return start
	}
	return start + sort.Search(s.rows.GetRowCount()-start, func(offset int) bool { return s.getTimeKey(start+offset) >= key })
}

func (s *Search) findSlowestRemaining(state State) time.Duration {
	if state.RowOffset == 0 {
		return s.Floor
	}
	for _, streamIndex := range s.slowestFirst {
		rows, position := s.streams[streamIndex].resolvePosition(state.Positions[streamIndex])
		if _, sentCount, _ := rows.findMatch(position); sentCount > 0 {
			return rows.settings.GetRequestLatency()
		}
	}
	return s.Floor
}

// sortByLatency returns the indexes of streams, from the slowest source to the fastest.
func sortByLatency(streams []*stream) []int {
	indexes := make([]int, len(streams))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(left, right int) int {
		return cmp.Compare(streams[right].settings.GetRequestLatency(), streams[left].settings.GetRequestLatency())
	})
	return indexes
}
