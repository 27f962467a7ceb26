package oracle

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/fedsearch/fedsearch/internal/sim/dataset"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// The plain reader is the yardstick for the engine's requests and latency. It knows which rows a page needs, and reads them from each
// source in full replies, one request at a time. Like the engine it must prove that it skips no row: a reply starts with the last
// row that was consumed, or else the reply before it is read a second time.

// plainCost is what the plain reader spends on one source.
type plainCost struct{ requestCount, rowCount int64 }

// computeDuration returns the time of c at a source. It counts no time for bytes that the source compresses.
func (c plainCost) computeDuration(settings *federation.Source) time.Duration {
	const bitsPerByte, bitsPerMegabit = 8, 1e6
	duration := time.Duration(c.requestCount) * settings.GetRequestLatency()
	if settings.SiteNumber > 0 && c.requestCount > 1 { // A reader at the site crosses the link once.
		duration -= time.Duration(c.requestCount-1) * settings.Link.RoundTrip
	}
	if rate := settings.Link.MegabitsPerSecond; rate > 0 && len(settings.Encodings) == 0 {
		byteCount := c.rowCount * int64(cmp.Or(settings.Dataset.MeanRowBytes, dataset.DefaultMeanRowBytes))
		duration += convertSeconds(float64(byteCount) * bitsPerByte / (rate * bitsPerMegabit))
	}
	if quota := settings.GetQuota(); quota > 0 && c.requestCount > 0 {
		duration = max(duration, convertSeconds(float64(c.requestCount-1)/quota)+settings.GetRequestLatency())
	}
	return duration
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// computePlainCost returns the cost of the rows that the source sends from the position start up to end.
func (s *stream) computePlainCost(start, end int) (cost plainCost) {
	if start >= end {
		return cost
	}
	first, isFound := s.findSent(start)
	if !isFound || first >= end {
		return cost
	}
	positions := s.listOverlap(start)
	for position := first; isFound && position < end; position, isFound = s.findSent(position + 1) {
		positions = append(positions, position)
	}
	cost.rowCount = int64(len(positions))
	for {
		isEmptyFirst, rowCount := s.settings.DrawReply(uint64(s.getIndex(positions[0])), s.settings.MaxPageSize)
		cost.requestCount++
		if isEmptyFirst {
			cost.requestCount++
		}
		if rowCount >= len(positions) {
			return cost
		}
		sharedCount := s.countSharedRows(positions[:rowCount])
		if sharedCount == 0 {
			cost.requestCount++
		}
		positions = positions[rowCount-sharedCount:]
	}
}

// countSharedRows returns how many of the last rows of reply the next reply can start with.
func (s *stream) countSharedRows(reply []int) int {
	last := reply[len(reply)-1]
	tieCount := len(reply) - sort.Search(len(reply), func(index int) bool { return s.isTied(reply[index], last) })
	switch {
	case s.settings.GetClass() == federation.ClassSeekable && 2*tieCount <= len(reply):
		return tieCount
	case s.settings.CursorStyle == federation.CursorOffset && !s.settings.FixedPageSize:
		return min(len(reply)-1, 1)
	}
	return 0
}

// listOverlap returns the positions of the consumed rows that a read from start begins with. A range repeats the ties of the last
// one, a fixed page its earlier rows, and any other cursor that row alone.
func (s *stream) listOverlap(start int) []int {
	pageSize, isSeekable := s.settings.MaxPageSize, s.settings.GetClass() == federation.ClassSeekable
	maxCount := 1
	switch {
	case isSeekable && s.settings.FixedPageSize:
		maxCount = dataset.Period
	case isSeekable:
		maxCount = pageSize
	case s.settings.FixedPageSize:
		maxCount = (s.countSent(start)-1)%pageSize + 1
	}
	var overlap []int
	for position := start - 1; position >= max(start-dataset.Period, 0) && len(overlap) < maxCount; position-- {
		if isSeekable && len(overlap) > 0 && !s.isTied(position, overlap[0]) {
			break
		}
		if s.isSent(s.getIndex(position)) {
			overlap = append(overlap, position)
		}
	}
	switch {
	case len(overlap) == 0:
	case s.settings.FixedPageSize:
		overlap = overlap[:(len(overlap)-1)%pageSize+1]
	case 2*len(overlap) > pageSize:
		overlap = overlap[:1]
	}
	slices.Reverse(overlap)
	return overlap
}

func (s *stream) isTied(position, other int) bool {
	return s.getTimeKey(position) == s.getTimeKey(other)
}

// getTimeKey is getSortKey as if every row had its time.
func (s *stream) getTimeKey(position int) int64 {
	key := s.rows.GetTime(s.getIndex(position)).UnixNano()
	if s.descending {
		return -key
	}
	return key
}

// findSent returns the first position from position on whose row the source sends.
func (s *stream) findSent(position int) (_ int, isFound bool) {
	for _, segmentEnd := range s.segmentEnds {
		for scanEnd := min(segmentEnd, position+dataset.Period); position < scanEnd; position++ {
			if s.isSent(s.getIndex(position)) {
				return position, true
			}
		}
		position = max(position, segmentEnd)
	}
	return position, false
}

// countSent returns the number of rows before end that a source without ranges sends. They repeat in each period.
func (s *stream) countSent(end int) (count int) {
	for position := range min(end, dataset.Period) {
		if s.isSent(s.getIndex(position)) {
			count += (end-position-1)/dataset.Period + 1
		}
	}
	return count
}
