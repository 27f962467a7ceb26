package merge

import (
	"cmp"
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// A token with a frontier has no estimates for a source, only an interval that holds its next row, and its Density. The
// intervals and the buffered rows prove a horizon before which the page is full. Every source that may have a row before it
// is asked. journal/decisions/frontier.md has the measurements.

// Density says how many rows a source has within a page's span of time after its next one. Zero is the greatest.
type Density uint8

// DensityWidth is the number of bits in a Density.
const DensityWidth = 2

// densityClasses holds, for each Density but zero, the greatest number of such rows and the matches to ask for, both as
// shares of the page size.
var densityClasses = [1 << DensityWidth]struct{ maxShare, requestedShare float64 }{
	{math.Inf(1), 1}, {0.12, 0.24}, {0.03, 0.08}, {0.008, 0.02},
}

const (
	// minFrontierMatches is added to each request: the head, and the match that shows where the next page starts.
	minFrontierMatches = 2
	// minFrontierSourceCount is the number of sources from which a page prepares for a token with a frontier.
	minFrontierSourceCount = 64
	// minFrontierScanRows is the least request to a filtered source.
	minFrontierScanRows = 24
	// distantPageCount is the distance, in pages at the walk's pace, from which removeDistantSources applies.
	distantPageCount = 16
)

// forecastFrontier requests rows from the sources that may have one before the horizon.
func (m *timeMerge) forecastFrontier() {
	rowCount, least := m.pageSize-len(m.page.Rows), m.findLeastHead()
	if least < 0 {
		return
	}
	horizon, hasBounds := Head{Key: m.start.Horizon, SourceRank: math.MaxInt}, m.hasStoredHorizon()
	if !hasBounds {
		horizon = m.findHorizon(rowCount)
	}
	indexes, unknownCount := m.selectBeforeHorizon(horizon, m.estimateScanEnd(least, rowCount))
	indexes = m.removeDistantSources(indexes, m.estimateScanEnd(least, distantPageCount*rowCount))
	for _, index := range indexes {
		state := &m.state.Sources[index]
		matchCount := rowCount + 1
		switch {
		case state.HasHead && m.inputs[index].batch == nil:
			matchCount = min(matchCount, minFrontierMatches+int(densityClasses[state.Density].requestedShare*float64(m.pageSize)))
		case !state.HasHead:
			matchCount = min(matchCount, max(maxUnknownRows/unknownCount, minFrontierMatches))
		}
		if hasBounds {
			bound, isNeeded := m.findPageBound(index)
			if !isNeeded {
				continue
			}
			if m.plan.Sources[index].IsRemote {
				matchCount = min(minFrontierMatches+(matchCount-minFrontierMatches+1)/2, m.pageSize/4+minFrontierMatches)
			}
			// A dense source that has ended the last page may fill this one, and then only its own rows prove the next horizon.
			isInBurst := index == m.start.Turn && state.Density == 0
			if matchCount = min(matchCount, bound.MatchCount+minFrontierMatches); bound.IsExact || isInBurst {
				matchCount = bound.MatchCount + max(1+int(m.countLookahead(float64(bound.MatchCount))), minFrontierMatches)
			}
		}
		m.requestAtFrontier(index, matchCount, len(indexes))
	}
}

// estimateScanEnd returns the key before which rowCount rows are likely. The filtered sources without a head are scanned up to it.
func (m *timeMerge) estimateScanEnd(least, rowCount int) iterator.Key {
	start := m.heads[least].Key
	span := paceMargin * float64(rowCount) * m.state.Pace.getDifference() * float64(1+m.missCount)
	if !start.HasValue() || span >= float64(math.MaxUint64-start.Major)/2 {
		return iterator.LastKey
	}
	return iterator.Key{Major: start.Major + uint64(span) + 1}
}

// selectBeforeHorizon returns the sources whose buffered rows end before horizon, and how many of them have no known head.
func (m *timeMerge) selectBeforeHorizon(horizon Head, scanEnd iterator.Key) (indexes []int, unknownCount int) {
	for index := range m.heads {
		end := m.getReadEnd(index)
		hasHead := m.state.Sources[index].HasHead
		isBeyondScan := m.plan.Sources[index].IsFiltered && (!hasHead || m.inputs[index].batch != nil) && end.Key.Compare(scanEnd) > 0
		if end.compare(horizon) > 0 || isBeyondScan || !m.isAvailable(index) || m.isLastBatch(index) {
			continue
		}
		if indexes = append(indexes, index); !hasHead {
			unknownCount++
		}
	}
	return indexes, unknownCount
}

// removeDistantSources removes the sources with a head after distantKey from indexes, if the last page ended at a direct
// source whose replies are too small to prove a horizon. Each page of its rows would otherwise ask them all.
func (m *timeMerge) removeDistantSources(indexes []int, distantKey iterator.Key) []int {
	isDistant := func(index int) bool { return m.heads[index].Key.Compare(distantKey) > 0 }
	last, planned := m.start.Turn, m.plan.Sources[m.start.Turn]
	if bound, isNeeded := m.findPageBound(last); !m.hasStoredHorizon() || !isNeeded || bound.IsExact || isDistant(last) ||
		planned.IsRemote || planned.getReplyRows() > int64(m.pageSize) {
		return indexes
	}
	return slices.DeleteFunc(indexes, isDistant)
}

// requestAtFrontier asks the source at index, one of sourceCount, for the rows that hold matchCount matches.
func (m *timeMerge) requestAtFrontier(index, matchCount, sourceCount int) {
	planned, current := m.plan.Sources[index], &m.inputs[index]
	rowCount := int64(matchCount)
	if planned.IsFiltered {
		share := planned.countScannableRows(MaxScannedRows) / int64(sourceCount)
		rowsPerMatch := guessRowsPerMatch(planned)
		if estimate := m.state.Sources[index].RowsPerMatch; estimate > 0 {
			rowsPerMatch = estimate.GetRows()
		}
		rowCount = min(int64(float64(matchCount)*rowsPerMatch), share, planned.getReplyRows())
		// A scan that has not sufficed doubles.
		rowCount = int64(current.countBufferedRows()) + max(rowCount, minFrontierScanRows, min(current.rowCount, share))
	} else if current.batch == nil || planned.HasTightQuota {
		rowCount = min(rowCount, max(planned.getReplyRows(), minFrontierMatches))
	}
	if current.requestedRows <= current.rowCount+int64(current.countBufferedRows()) {
		m.request(index, m.extendToHorizon(index, iterator.Demand{MinRowCount: rowCount, ExpectedRowCount: 1}))
	}
}

// storeDensities learns from the buffered rows.
func (m *timeMerge) storeDensities() {
	if len(m.heads) < minFrontierSourceCount && !m.state.HasFrontier {
		return
	}
	span := measureSpan(m.startKey, m.state.Watermark.Key)
	if m.state.Horizon.HasValue() {
		span = max(span, measureSpan(m.state.Watermark.Key, m.state.Horizon))
	}
	deliveredCounts := make([]int, len(m.heads))
	for _, row := range m.page.Rows {
		deliveredCounts[row.SourceIndex]++
	}
	for index := range m.inputs {
		if current := &m.inputs[index]; current.batch != nil {
			rowCount := max(current.estimateRowsWithin(span), float64(deliveredCounts[index]-1))
			m.state.Sources[index].Density = selectDensity(rowCount / float64(m.pageSize))
		}
	}
}

// estimateRowsWithin returns the expected number of matches that follow the next one by at most span.
func (i *input) estimateRowsWithin(span float64) float64 {
	matches := i.batch.Matches[max(min(i.matchIndex, len(i.batch.Matches)-2), 0):] // Two matches give a rate.
	if len(matches) < 2 {
		return math.Inf(1)
	}
	count, _ := slices.BinarySearchFunc(matches[1:], span, func(match iterator.Match, span float64) int {
		return cmp.Or(cmp.Compare(measureSpan(matches[0].Key, match.Key), span), -1)
	})
	if count == len(matches)-1 && i.batch.IsLast {
		return float64(count)
	}
	// The first match beyond span, or else the last one, gives the rate.
	gapCount := min(count+1, len(matches)-1)
	return max(float64(count), float64(gapCount)*(span+1)/(measureSpan(matches[0].Key, matches[gapCount].Key)+1e-3))
}

func selectDensity(share float64) (density Density) {
	for int(density)+1 < len(densityClasses) && share <= densityClasses[density+1].maxShare {
		density++
	}
	return density
}

// EstimateReadSources returns about the greatest number of sources that a page of pageSize rows reads from s.
func (s *State) EstimateReadSources(order api.Order, pageSize int) int {
	// minCount covers a window of the interleave.
	const minCount, sourcesPerRow = 128, 2
	count := sourcesPerRow * pageSize
	for index := 0; index < len(s.Sources) && order != api.OrderInterleave; index++ {
		if current := &s.Sources[index]; current.HasRemainingRows() && !current.HasHead {
			count++
		}
	}
	return min(max(count, minCount), len(s.Sources))
}
