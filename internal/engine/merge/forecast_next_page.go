package merge

import (
	"cmp"
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// A page of a time order ends with rows that it has read and not delivered, and with the head of every other source. Their
// keys prove a horizon, up to which the next page is full, and bound the rows of each source in it. The next page asks only
// the sources with a head before the horizon, and reads beyond it for the horizon after that.
// journal/decisions/horizon.md has the measurements.
const (
	// A source reads ahead from minLookaheadMatches expected matches on, if the walk has minSparedSources sources more
	// than a page has rows of.
	minLookaheadMatches, minSparedSources = 1.5, 2
	// A walk may have bursts during its first minCalmPageCount pages, if burstyShare of its sources had one lately, or if
	// State.Burstiness exceeds maxCalmBurstiness. Otherwise it asks for calmSpareShare of the spare rows.
	minCalmPageCount, burstyShare, maxCalmBurstiness = 5, 0.1, burstinessScale * 3 / 2
	calmSpareShare                                   = 0.25
)

// PageBound is the greatest number of rows of one source in the next page, if no source changes.
type PageBound struct {
	SourceIndex, MatchCount int
	// IsExact is true if all rows of the source up to the horizon were seen. Otherwise it usually has far fewer.
	IsExact bool
}

// CompareIndex orders the elements of State.PageBounds.
func (b PageBound) CompareIndex(sourceIndex int) int { return cmp.Compare(b.SourceIndex, sourceIndex) }

// knownRow is a row that is known to follow. Its head may be an upper bound.
type knownRow struct {
	Head
	sourceIndex int
}

// lastHead follows every row.
var lastHead = Head{Key: iterator.LastKey, SourceRank: math.MaxInt}

// listKnownRows returns the first rowCount rows that are known to follow, in order.
func (m *timeMerge) listKnownRows(rowCount int) []knownRow {
	known, end := make([]knownRow, 0, 3*rowCount), lastHead
	keepFirstRows := func() {
		slices.SortFunc(known, func(left, right knownRow) int { return left.compare(right.Head) })
		known = known[:min(len(known), rowCount)]
	}
	for index := range m.heads {
		if rowCount > 0 && len(known) >= 2*rowCount {
			keepFirstRows()
			end = known[rowCount-1].Head
		}
		current, state, head := &m.inputs[index], &m.state.Sources[index], m.heads[index]
		switch {
		case current.batch == nil && head.compare(end) > 0, !m.isAvailable(index) || state.HasTimedOut:
		case current.batch != nil:
			matches := current.batch.Matches[current.matchIndex:]
			for matchIndex := range matches[:min(len(matches), rowCount)] {
				known = append(known, knownRow{Head{Key: matches[matchIndex].Key, SourceRank: head.SourceRank}, index})
			}
		case head.compare(m.state.Watermark) < 0: // It has failed before, and may still be down.
		case state.HasHead || head.Key == iterator.LastKey:
			if state.MaxBound.Compare(head.Key) > 0 {
				head.Key = state.MaxBound
			}
			known = append(known, knownRow{head, index})
		}
	}
	keepFirstRows()
	return known
}

// findHorizon returns a head up to which unchanged sources hold rowCount rows.
func (m *timeMerge) findHorizon(rowCount int) Head {
	if known := m.listKnownRows(rowCount); len(known) == rowCount {
		return known[rowCount-1].Head
	}
	return lastHead
}

// getReadEnd returns a head before which all rows of the source at index are consumed or buffered.
func (m *timeMerge) getReadEnd(index int) Head {
	end := m.heads[index]
	switch batch := m.inputs[index].batch; {
	case batch == nil:
	case batch.IsLast:
		return lastHead
	case batch.LowerBound.Compare(end.Key) > 0:
		end.Key = batch.LowerBound
	}
	return end
}

// storeHorizon records what the known rows show about the next page.
func (m *timeMerge) storeHorizon() {
	state := m.state
	state.Horizon, state.HorizonRowCount, state.PageBounds = iterator.FirstKey, 0, nil
	if m.options.ReadAhead > 0 || len(m.heads) == 1 {
		return
	}
	known := m.listKnownRows(m.pageSize)
	if len(known) == m.pageSize && known[m.pageSize-1].Key.HasValue() {
		state.Horizon, state.HorizonRowCount = known[m.pageSize-1].Key, m.pageSize
		state.PageBounds = m.listPageBounds(known)
	}
	m.storeDensities()
}

// listPageBounds returns the bounds of the sources that may have a row up to the key of the last of known.
func (m *timeMerge) listPageBounds(known []knownRow) (bounds []PageBound) {
	horizon, knownCounts := known[len(known)-1].Head, map[int]int{}
	for _, row := range known {
		knownCounts[row.sourceIndex]++
	}
	for index := range m.heads {
		switch {
		case m.heads[index].Key.Compare(horizon.Key) > 0 || m.state.Sources[index].Status != Active:
			continue
		case m.heads[index].compare(horizon) > 0:
			bounds = append(bounds, PageBound{SourceIndex: index, IsExact: true})
			continue
		}
		// The rows that were not seen follow the known ones before the end of what was read.
		countBefore, _ := slices.BinarySearchFunc(known, m.getReadEnd(index), func(row knownRow, end Head) int {
			return cmp.Or(row.compare(end), -1)
		})
		unseenCount := len(known) - countBefore
		matchCount := min(max(knownCounts[index]+unseenCount, 1), len(known))
		bounds = append(bounds, PageBound{SourceIndex: index, MatchCount: matchCount, IsExact: unseenCount == 0})
	}
	return bounds
}

// hasStoredHorizon reports whether the page can rely on State.Horizon and State.PageBounds.
func (m *timeMerge) hasStoredHorizon() bool {
	return m.pageSize <= m.start.HorizonRowCount && m.missCount == 0 && !m.hasLostRows && m.options.ReadAhead == 0
}

// findPageBound returns the stored bound of the source at index, and whether the page may have a row of it.
func (m *timeMerge) findPageBound(index int) (bound PageBound, isNeeded bool) {
	if rank, isListed := slices.BinarySearchFunc(m.start.PageBounds, index, PageBound.CompareIndex); isListed {
		bound = m.start.PageBounds[rank]
		bound.MatchCount = min(bound.MatchCount, m.pageSize)
	}
	return bound, bound.MatchCount > 0
}

// isHorizonTight reports whether the stored horizon lies near the end of the page, since most rows before it come from
// sources that were read beyond it.
func (m *timeMerge) isHorizonTight() bool {
	exactCount := 0
	for _, bound := range m.start.PageBounds {
		if bound.IsExact {
			exactCount += bound.MatchCount
		}
	}
	return m.hasStoredHorizon() && 2*exactCount >= m.pageSize
}

// raiseBounds moves the bounds of the sources without a PageBound past the horizon. A token rounds a bound down, and the
// merge would have to read such a source only to order it.
func (s *State) raiseBounds() {
	listed := s.PageBounds
	for index := 0; index < len(s.Sources) && s.HorizonRowCount > 0; index++ {
		switch current := &s.Sources[index]; {
		case len(listed) > 0 && listed[0].SourceIndex == index:
			if listed[0].MatchCount == 0 && current.Bound.Compare(s.Horizon) < 0 { // Its head ties with the horizon.
				current.Bound = s.Horizon
			}
			listed = listed[1:]
		case current.Status == Active && current.Bound.Compare(s.Horizon) <= 0:
			current.Bound = s.Horizon.GetSuccessor()
		}
	}
}

// countLookahead returns the matches that a source with about matchCount rows in this page reads for the next horizon.
func (m *timeMerge) countLookahead(matchCount float64) int64 {
	if matchCount < minLookaheadMatches {
		return 0
	}
	return min(int64(matchCount+math.Sqrt(matchCount)), int64(m.pageSize)-1)
}

// extendToHorizon returns demand so that a gateway reads on until the source at index has given all its rows of the page.
// Only the local round trips to the source then depend on the forecast.
func (m *timeMerge) extendToHorizon(index int, demand iterator.Demand) iterator.Demand {
	planned := m.plan.Sources[index]
	if !planned.IsRemote || !m.hasStoredHorizon() || demand.MinMatchCount > 0 {
		return demand
	}
	bound, _ := m.findPageBound(index)
	demand.MinMatchCount, demand.ExtensionEnd = int64(bound.MatchCount)+1, m.start.Horizon
	demand.MaxRowCount = demand.MinMatchCount + int64(m.pageSize)/2
	if planned.IsFiltered {
		demand.MaxRowCount = int64(2 * float64(demand.MaxRowCount) * m.state.Sources[index].EstimateRowsPerMatch(planned))
	}
	return demand
}

// mayHaveBursts reports whether the walk is too young to tell, or has seen several sources with bursts.
func (m *timeMerge) mayHaveBursts() bool {
	var burstyCount, sourceCount float64
	for index := range m.state.Sources {
		if state := &m.state.Sources[index]; state.HasRemainingRows() {
			sourceCount++
			if state.IsBursty {
				burstyCount++
			}
		}
	}
	return m.state.RowOffset < minCalmPageCount*int64(m.pageSize) || burstyCount >= burstyShare*sourceCount ||
		m.state.Burstiness > maxCalmBurstiness
}
