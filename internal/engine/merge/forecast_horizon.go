package merge

import (
	"math"

	"github.com/fedsearch/fedsearch/internal/engine/position"
)

// A scan in a time order need not find the next match of each source, only show that it has none before the page ends. So
// the sources are read up to one time, the horizon, and only the total of their matches needs a margin.
const (
	// minScanRowsPerMatch is the number of rows for each match from which a walk is a scan.
	minScanRowsPerMatch = 8
	// horizonMargin is the number of standard deviations by which the matches before the horizon exceed the page.
	horizonMargin = 2.5
	// spacingError is the assumed relative error of the spacing of a source's keys, and rowMargin the number of standard
	// deviations by which its demand exceeds its expected rows before the horizon.
	spacingError, rowMargin = 0.05, 2.5
	// clusterFactor is the least ratio between the walk's rows for each match and a source's, if matches come in clusters.
	clusterFactor = 4
	// clusterSearchShare is the part of the scan limit that is requested to find the next cluster.
	clusterSearchShare = 0.6
)

// getSpacing returns the estimated difference between the keys of consecutive rows of the source at index, or zero.
func (m *timeMerge) getSpacing(index int) float64 {
	spacing := m.state.Sources[index].Position.Estimates.Spacing
	if batch := m.inputs[index].batch; batch != nil && !batch.End.AtEnd {
		spacing = batch.End.Estimates.Spacing
	}
	if !m.heads[index].Key.HasValue() {
		return 0
	}
	return spacing
}

func (m *timeMerge) isScannedByKey(index int) bool {
	return m.plan.Sources[index].IsFiltered && m.getSpacing(index) > 0
}

// getWalkRowsPerMatch returns the rows that the whole walk has scanned for each match that it has found.
func (m *timeMerge) getWalkRowsPerMatch() float64 {
	matchCount := m.state.RowOffset + 1
	for index := range m.state.Sources {
		if m.state.Sources[index].HasHead {
			matchCount++
		}
	}
	return float64(m.state.CountRowsScanned()) / float64(matchCount)
}

func (m *timeMerge) isScan() bool { return m.getWalkRowsPerMatch() >= minScanRowsPerMatch }

// accrual is a count that grows linearly with the key from each source's head on.
type accrual struct {
	// offset is the head's distance from the least head.
	offset, atHead, rate float64
}

// findOffset returns the distance at which accruals, which are in order, reach total.
func findOffset(accruals []accrual, total float64) float64 {
	var offset, rate float64
	for _, each := range accruals {
		gained := float64(rate * (each.offset - offset))
		if gained >= total {
			break
		}
		if total, offset, rate = total-gained-each.atHead, each.offset, rate+each.rate; total <= 0 {
			return offset
		}
	}
	return offset + total/rate
}

// forecastHorizon asks the sources that are scanned by key for their rows before the time of the next rowCount matches.
// indexes is in the order of the heads.
func (m *timeMerge) forecastHorizon(indexes []int, rowCount int) {
	var matches, rows []accrual
	var scannedIndexes []int
	var firstKey position.Key
	var weight float64
	for _, index := range indexes {
		spacing, state, planned := m.getSpacing(index), &m.state.Sources[index], m.plan.Sources[index]
		if spacing == 0 || !planned.IsFiltered && state.IsBursty {
			continue
		}
		if len(matches) == 0 {
			firstKey = m.heads[index].Key
		}
		found := accrual{offset: float64(m.heads[index].Key.Major - firstKey.Major), rate: 1 / spacing / state.EstimateRowsPerMatch(planned)}
		if state.HasHead {
			found.atHead = 1
		}
		if matches = append(matches, found); planned.IsFiltered {
			rows = append(rows, accrual{offset: found.offset, rate: float64(1+planned.ExtraRowCost) / spacing})
			scannedIndexes = append(scannedIndexes, index)
			weight += float64(float64(state.RowsPerMatch.getWeight(state.Position.RowCount)) / estimateScale)
		}
	}
	if len(rows) == 0 {
		return
	}
	needed, maxRows := float64(rowCount), float64(max(MaxScannedRows-m.scannedRows, 1))
	needed += float64(horizonMargin * math.Sqrt(needed+needed*needed/(weight+4)))
	horizon := findOffset(matches, needed)
	if walkRowsPerMatch := m.getWalkRowsPerMatch(); m.missCount > 0 {
		// The sources' estimates have failed, and the walk's average is tried. If a cluster has ended, that says little.
		searchedRows := needed * walkRowsPerMatch * float64(m.missCount)
		if m.missCount > 1 || m.hasClusters(scannedIndexes, walkRowsPerMatch) {
			searchedRows = max(searchedRows, clusterSearchShare*maxRows)
		}
		horizon = max(horizon, findOffset(rows, searchedRows))
	}
	horizon = min(horizon, findOffset(rows, maxRows))
	for rank, index := range scannedIndexes {
		if rows[rank].offset <= horizon || rank == 0 {
			m.requestSpan(index, max(horizon-rows[rank].offset, 0))
		}
	}
}

// hasClusters reports whether most of the sources at indexes have lately had far more or far fewer matches than walkRowsPerMatch implies.
func (m *timeMerge) hasClusters(indexes []int, walkRowsPerMatch float64) bool {
	outlierCount := 0
	for _, index := range indexes {
		if rowsPerMatch := m.state.Sources[index].RowsPerMatch.GetRows(); rowsPerMatch > clusterFactor*walkRowsPerMatch || clusterFactor*rowsPerMatch < walkRowsPerMatch {
			outlierCount++
		}
	}
	return m.start.RowOffset > 0 && 2*outlierCount > len(indexes)
}

// requestSpan asks the source at index for its rows within span of its head. It asks for a whole reply unless a match is
// expected within it, since the rows before a match are consumed by this page.
func (m *timeMerge) requestSpan(index int, span float64) {
	if m.isLastBatch(index) {
		return
	}
	planned, expected := m.plan.Sources[index], span/m.getSpacing(index)
	rowCount := float64((1+spacingError)*expected) + float64(rowMargin*math.Sqrt(expected)) + 2
	rowCount = max(rowCount, min(float64(planned.Window), m.state.Sources[index].EstimateRowsPerMatch(planned)/2))
	m.request(index, position.Demand{MinRows: int64(min(rowCount, MaxScannedRows)), ConsumedRows: int64(min(expected, MaxScannedRows) / 2)})
}
