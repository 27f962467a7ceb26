package merge

import (
	"cmp"
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// A scan in a time order need not find the next match of each source, only show that it has none before the page ends. So
// the sources are read up to one time, the horizon, and only the total of their matches needs a margin.
const (
	// minScanRowsPerMatch is the number of rows for each match from which a walk is a scan.
	minScanRowsPerMatch = 8
	// spacingError is the assumed relative error of the spacing of a source's keys, and rowMargin the number of standard
	// deviations by which its demand exceeds its expected rows before the horizon.
	spacingError, rowMargin = 0.05, 2.5
	// clusterFactor is the least ratio between the walk's rows for each match and a source's, if matches come in clusters.
	clusterFactor = 4
	// paceMargin bounds the horizon, as a multiple of what the last page's pace implies.
	paceMargin = 1.5
	// A source with over shareMargin times the mean share of the delivered rows is asked for shareMargin times its share of a page,
	// and a bursty source for at least minBurstyShare.
	shareMargin, minBurstyShare = 2, 0.35
	// maxDenseRowsPerMatch is the number of rows for each match below which a source of a scan is in a cluster of matches.
	maxDenseRowsPerMatch = 4
	// minSpacingRows is the least number of rows of a batch from which a spacing is measured.
	minSpacingRows = 10
)

// getSpacing returns the estimated difference between the keys of consecutive rows of the source at index, or zero.
func (m *timeMerge) getSpacing(index int) float64 {
	spacing := m.state.Sources[index].Spacing
	if batch := m.inputs[index].batch; batch != nil && !batch.IsLast {
		spacing = cmp.Or(batch.Spacing, spacing)
		if planned := m.plan.Sources[index]; spacing == 0 && planned.IsFiltered && !planned.HasRanges && m.hasManySources() {
			spacing = measureSpacing(batch.Rows)
		}
	}
	if !m.heads[index].Key.HasValue() {
		return 0
	}
	return spacing
}

// measureSpacing returns the mean difference between the keys of rows, or zero. A stream without ranges reports no spacing, and
// without one the merge would read such sources in turn, one reply for each forecast.
func measureSpacing(rows []iterator.ScannedRow) float64 {
	last := len(rows) - 1
	if len(rows) < minSpacingRows || !rows[last].Key.HasValue() {
		return 0
	}
	return measureSpan(rows[0].Key, rows[last].Key) / float64(last)
}

func (m *timeMerge) isScannedByKey(index int) bool {
	return m.plan.Sources[index].IsFiltered && m.getSpacing(index) > 0
}

// accrual is a count that grows linearly with the key from each source's head on.
type accrual struct {
	// offset is the head's distance from the least head.
	offset, atHead, rate float64
}

// countBefore returns what has accrued after the head at the distance offset.
func (a accrual) countBefore(offset float64) float64 {
	return float64(a.rate * max(offset-a.offset, 0))
}

// findOffset returns the distance at which accruals, which are in order, reach total.
func findOffset(accruals []accrual, total float64) float64 {
	if total <= 0 { // The division below would be 0/0.
		return 0
	}
	var offset, rate float64
	for _, each := range accruals {
		gained := float64(rate * (each.offset - offset))
		if gained >= total {
			break
		}
		total = total - gained - each.atHead
		offset = each.offset
		rate += each.rate
		if total <= 0 {
			return offset
		}
	}
	return offset + total/rate
}

// scanModel describes how the matches, rows and replies of the sources accrue with the key.
type scanModel struct {
	// indexes lists the sources that are scanned by key. rows and replies are parallel to it.
	indexes                []int
	matches, rows, replies []accrual
}

// buildScanModel describes the sources at indexes, which is in the order of the heads.
func (m *timeMerge) buildScanModel(indexes []int) (model scanModel) {
	firstRank := slices.IndexFunc(indexes, func(index int) bool { return m.heads[index].Key.HasValue() })
	for _, index := range indexes {
		spacing, state, planned := m.getSpacing(index), &m.state.Sources[index], m.plan.Sources[index]
		if spacing == 0 {
			continue
		}
		found := accrual{offset: measureSpan(m.heads[indexes[firstRank]].Key, m.heads[index].Key), rate: 1 / spacing / state.EstimateRowsPerMatch(planned)}
		if state.HasHead {
			found.atHead = 1
		}
		model.matches = append(model.matches, found)
		if planned.IsFiltered {
			model.indexes = append(model.indexes, index)
			model.rows = append(model.rows, accrual{offset: found.offset, rate: float64(1+planned.ExtraRowCost) / spacing})
			model.replies = append(model.replies, accrual{offset: found.offset, rate: 1 / spacing / float64(planned.getReplyRows())})
		}
	}
	return model
}

// findAffordableOffset returns the distance up to which budget lets the sources be read for rowCount matches.
func (s *scanModel) findAffordableOffset(budget replyBudget, rowCount float64) float64 {
	expectedOffset := findOffset(s.matches, rowCount)
	var expectedCount, sourceCount float64
	for _, each := range s.replies {
		replyCount := each.countBefore(expectedOffset)
		expectedCount += replyCount
		sourceCount += min(replyCount, 1)
	}
	return findOffset(s.replies, budget.getMaxReplies(expectedCount, sourceCount))
}

// forecastHorizon asks the sources that are scanned by key for their rows before the time of the next rowCount matches.
// indexes is in the order of the heads.
func (m *timeMerge) forecastHorizon(indexes []int, rowCount int) {
	model := m.buildScanModel(indexes)
	if len(model.indexes) == 0 {
		return
	}
	needed := float64(rowCount)
	horizon := model.findAffordableOffset(m.newReplyBudget(), needed)
	needed += float64(matchMargin * math.Sqrt(needed))
	horizon = min(horizon, findOffset(model.matches, needed))
	if len(indexes) > 1 { // A source that the model lacks can fill the page, and a slow one can end it.
		horizon = min(horizon, paceMargin*needed*m.state.Pace.getDifference())
	}
	if m.missCount > 0 && model.indexes[0] == indexes[0] {
		if m.inputs[indexes[0]].hasRecentMatches() { // Its spacing has failed, not its rate of matches.
			window := int64(m.plan.Sources[indexes[0]].Window)
			m.request(indexes[0], iterator.Demand{MinRowCount: window, ExpectedRowCount: window})
		} else {
			horizon = max(horizon, m.findSearchOffset(&model, needed))
		}
	}
	horizon = min(horizon, findOffset(model.rows, float64(m.countReachableRows())))
	totalRows, shares := 1.0, m.listShares()
	for _, each := range model.rows {
		totalRows += each.countBefore(horizon)
	}
	for rank, index := range model.indexes {
		rows := model.rows[rank]
		if horizon < rows.offset || m.isLastBatch(index) {
			continue
		}
		state, expected := &m.state.Sources[index], (horizon-rows.offset)/m.getSpacing(index)
		if state.HasHead { // Its own matches end the page, however far the others are searched.
			expected = min(expected, float64(needed*state.EstimateRowsPerMatch(m.plan.Sources[index])))
		}
		matchCount := float64(needed * m.getMaxPageShare(index, shares[index], len(indexes)))
		m.requestRows(index, expected, rows.countBefore(horizon)/totalRows, matchCount)
	}
}

// getMaxPageShare returns the share of a page that the source at index may supply whatever its spacing, or zero. It has had
// share of the rows of sourceCount sources.
func (m *timeMerge) getMaxPageShare(index int, share float64, sourceCount int) float64 {
	switch state := &m.state.Sources[index]; {
	case !state.HasHead:
	case state.EstimateRowsPerMatch(m.plan.Sources[index]) < maxDenseRowsPerMatch:
		return 1
	case state.IsBursty:
		return min(max(shareMargin*share, minBurstyShare), 1)
	case float64(share*float64(sourceCount)) > shareMargin:
		return min(shareMargin*share, 1)
	}
	return 0
}

// hasRecentMatches reports whether the last batch has several matches, of which one is in its second half.
func (i *input) hasRecentMatches() bool {
	return i.batch != nil && len(i.batch.Matches) > 1 && 2*i.batch.Matches[len(i.batch.Matches)-1].Index >= i.batch.RowCount
}

// findSearchOffset returns the horizon for matchCount matches once the sources' estimates have failed. The walk's average is
// tried instead, unless a cluster has ended, after which it says little.
func (m *timeMerge) findSearchOffset(model *scanModel, matchCount float64) float64 {
	replyCount := m.countConsumedReplies()
	offset := findOffset(model.replies, m.getSearchGrowth()*(replyCount+float64(len(model.indexes))))
	if walkRowsPerMatch := m.getWalkRowsPerMatch(); !m.hasClusters(model.indexes, walkRowsPerMatch) {
		return min(offset, findOffset(model.rows, matchCount*walkRowsPerMatch*float64(m.missCount)))
	}
	return offset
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

// requestRows asks the source at index for its expected rows, which are share of all before the horizon. A source that has them
// all needs no margin, since the horizon follows from its own rows. It asks for a whole reply unless a match is expected within
// it, since the rows before a match are consumed by this page. Within one reply it also asks for matchCount matches.
func (m *timeMerge) requestRows(index int, expected, share, matchCount float64) {
	planned := m.plan.Sources[index]
	margin := float64(spacingError*expected) + float64(rowMargin*math.Sqrt(expected))
	rowCount := expected + float64(margin*math.Sqrt(1-share)) + 2
	rowCount = max(rowCount, min(float64(planned.Window), max(matchCount, 0.5)*m.state.Sources[index].EstimateRowsPerMatch(planned)))
	demand := iterator.Demand{MinRowCount: int64(min(rowCount, MaxScannedRows)), ExpectedRowCount: int64(min(expected, MaxScannedRows) / 2)}
	if m.missCount > 0 { // A further demand is likely, and it starts at the cursor of ExpectedRowCount.
		demand.ExpectedRowCount = demand.MinRowCount
	}
	// Where the rows are further apart than estimated, most of them lie beyond the horizon.
	head := m.heads[index].Key
	if end := (iterator.Key{Major: head.Major + uint64(min(rowCount*m.getSpacing(index), 1<<62))}); end.Compare(head) > 0 && len(m.heads) > 1 {
		demand.Horizon = end
	}
	m.request(index, demand)
}
