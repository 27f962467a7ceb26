package merge

import (
	"cmp"
	"math"
	"os"
	"slices"
	"strconv"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

func knob(name string, value float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return parsed
	}
	return value
}

// A page of a time order ends with rows that it has read and not delivered, and with the head of every other source. Their
// keys prove a horizon, up to which the next page is full, and bound the rows of each source in it. The next page asks only
// the sources with a head before the horizon, and reads beyond it for the horizon after that.
// journal/decisions/horizon.md has the measurements.
var (
	lookaheadFactor = knob("LF", 1)
	lookaheadMargin = knob("LM", 1)
	minSavedSources = knob("MS", 2)
	spareScale      = knob("SS", 1)
	densityScale    = knob("DS", 1)
	usesEndKey      = knob("EK", 0)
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
func (m *timeMerge) listKnownRows(rowCount int) (known []knownRow) {
	for index := range m.heads {
		current, state, head := &m.inputs[index], &m.state.Sources[index], m.heads[index]
		switch {
		case !m.isAvailable(index) || state.HasTimedOut:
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
	slices.SortFunc(known, func(left, right knownRow) int { return left.compare(right.Head) })
	return known[:min(len(known), rowCount)]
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
		matchCount := min(knownCounts[index]+unseenCount, len(known))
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

// raiseBounds moves the bounds of the sources without a PageBound past the horizon. A token rounds a bound down, and the
// merge would have to read such a source only to order it.
func (s *State) raiseBounds() {
	listed := s.PageBounds
	for index := 0; index < len(s.Sources) && s.HorizonRowCount > 0; index++ {
		switch current := &s.Sources[index]; {
		case len(listed) > 0 && listed[0].SourceIndex == index:
			listed = listed[1:]
		case current.Status == Active && current.Bound.Compare(s.Horizon) <= 0:
			current.Bound = s.Horizon.GetSuccessor()
		}
	}
}

// countLookahead returns the matches that a source with about matchCount rows in this page reads for the next horizon.
func (m *timeMerge) countLookahead(matchCount float64) int64 {
	if matchCount < 1.5 {
		return 0
	}
	return min(int64(lookaheadFactor*matchCount+lookaheadMargin*math.Sqrt(matchCount)), int64(m.pageSize)-1)
}

var endSpan, endGaps, minEndCount = knob("ES", 1.2), knob("EG", 2), knob("EM", 7)

// requestRange asks the source at index for all its rows up to the next horizon, if that is cheaper than matchCount
// rows, and reports whether it has. A burst then takes no second round trip.
func (m *timeMerge) requestRange(index int, matchCount int64) bool {
	planned, state := m.plan.Sources[index], &m.state.Sources[index]
	if usesEndKey == 0 || !m.hasStoredHorizon() || !planned.CanEndRange || planned.IsFiltered || float64(matchCount) < minEndCount {
		return false
	}
	bound, _ := m.findPageBound(index)
	head := m.heads[index].Key
	span := measureSpan(m.start.Watermark.Key, m.start.Horizon)
	if bound.IsExact || !head.HasValue() || span == 0 {
		return false
	}
	distance := max(measureSpan(head, m.start.Horizon)+float64(endSpan*span), float64(endGaps*state.Spacing))
	end := iterator.Key{Major: head.Major + uint64(min(distance, 1<<61))}
	rowCount := min(int64(bound.MatchCount+m.pageSize/2), max(int64(planned.Window), matchCount))
	m.request(index, iterator.Demand{MinRowCount: rowCount, ExpectedRowCount: 1, Horizon: end})
	return true
}

var burstShare = knob("BS", 0.05)

// mayHaveBursts reports whether the walk is too young to tell, or has seen several sources with bursts.
func (m *timeMerge) mayHaveBursts() bool {
	const minPageCount = 5
	var burstyCount, sourceCount float64
	for index := range m.state.Sources {
		if state := &m.state.Sources[index]; state.HasRemainingRows() {
			sourceCount++
			if state.IsBursty {
				burstyCount++
			}
		}
	}
	return m.state.RowOffset < minPageCount*int64(m.pageSize) || burstyCount >= burstShare*sourceCount || m.state.Burstiness > 2*burstinessScale*3/4
}
