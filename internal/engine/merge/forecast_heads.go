package merge

import (
	"math"
	"slices"
	"sort"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// In a time order, a source with r heads before its own supplies at most page size - r rows. That bound needs no model, and a
// source is asked for it while it is unknown or bursty. For the others a model saves most of those rows: each delivered row comes
// from a source with the probability of its share, so between two heads the sources that are already open supply a geometric
// number of rows. It uses the ranks of the heads, not their times, so it holds across a night or a weekend. The times only
// decide where a wrong guess would cost more than one request, or a request under a tight quota.
const (
	// headMargin is the number of standard deviations by which the rows before the first unopened head exceed the page.
	headMargin = 2.5
	// repeatMargin is the number of standard deviations that is added to the rows of each source. All of some 40 must have enough.
	repeatMargin = 4.0
	// gapMargin is the number of standard deviations that is added to the rows which hold the matches of a filtered source.
	gapMargin = 2.5
	// spareBaseRows and spareRowsPerRow make up the rows to which those counts are raised together. A page of 50 from 60 equal
	// sources uses all of them by the model.
	spareBaseRows, spareRowsPerRow = 160, 1.5
	// spareFactorScale is the unit of the factor by which the counts are raised, and maxSpareFactor its bound.
	spareFactorScale, maxSpareFactor = 4, 32
	// minBoundRows of the bound are asked for even if that takes several requests.
	minBoundRows = 50
	// maxUnknownRows bounds the rows that a page first asks of all sources without a known head. It suffices for 50 rows of 100 sources.
	maxUnknownRows = 5100
	// unknownRateMargin multiplies the first request to a filtered source, whose rate of matches is a guess.
	unknownRateMargin = 4
	// Up to maxPrefilteredRowsPerMatch, a source with an inexact filter is asked for its expected rows and prefilteredMargin standard
	// deviations more, even beyond one reply. Rounding that up to whole replies would cost further ranges.
	maxPrefilteredRowsPerMatch, prefilteredMargin = 1.25, 2
	// nearPageCount is the distance, in pages at the walk's pace, beyond which a head gets at most one request.
	nearPageCount = 4
	// Under a tight quota, one further head is asked for each likelyHeadsPerSpare that are expected within the page.
	likelyHeadsPerSpare = 8
)

// headForecast is what a page expects of one source.
type headForecast struct {
	index int
	// repeats is the expected number of the page's rows after the head.
	repeats float64
	// matchCount is the number of matches to ask for, and maxMatchCount the number that suffices whatever the data. Both
	// include the head, and the match that shows where the next page starts.
	matchCount, maxMatchCount int64
	// isLikely is true if the head is expected within the page, and isNear if within nearPageCount pages.
	isLikely, isNear bool
	// isExact is true if maxMatchCount is the number of matches up to the horizon.
	isExact bool
}

// forecastHeads requests rows from the sources whose heads may be within the page.
func (m *timeMerge) forecastHeads() {
	m.updateRates(len(m.page.Rows) + 1)
	m.updateEndRate()
	if m.state.HasFrontier && m.options.ReadAhead == 0 {
		m.forecastFrontier()
		return
	}
	var indexes []int
	for index := range m.heads {
		if m.isAvailable(index) {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(left, right int) int { return m.heads[left].compare(m.heads[right]) })
	rowCount := m.pageSize - len(m.page.Rows) + m.options.ReadAhead
	forecasts := m.listOpenHeads(indexes, rowCount)
	if m.getWalkRowsPerMatch() >= minScanRowsPerMatch {
		m.forecastHorizon(indexes, rowCount)
		forecasts = slices.DeleteFunc(forecasts, func(forecast headForecast) bool { return m.isScannedByKey(forecast.index) })
	} else if m.options.ReadAhead == 0 {
		forecasts = m.applyPageBounds(forecasts)
		m.addSpareMatches(forecasts, rowCount)
		m.addLookahead(forecasts, len(indexes))
		m.extrapolateReplies(forecasts, rowCount)
	}
	for _, forecast := range forecasts {
		m.requestMatches(forecast)
	}
}

// listOpenHeads returns the sources that are asked for some of the next rowCount rows. indexes is in the order of the heads.
func (m *timeMerge) listOpenHeads(indexes []int, rowCount int) (forecasts []headForecast) {
	shares, repeatRate, pageRows := m.listShares(), m.getRepeatRate(), float64(rowCount)
	var repeatsBefore, variance, openShare float64
	var headCount, likelyCount int
	isHorizonTight := m.isHorizonTight()
	for rank, index := range indexes {
		state := &m.state.Sources[index]
		if state.HasHead {
			closedShare := max(1-openShare, 1e-6)
			repeatsBefore += openShare / closedShare
			variance += openShare / (closedShare * closedShare)
		}
		rowsBefore, deviation := float64(headCount)+float64(repeatRate*repeatsBefore), math.Sqrt(repeatRate*variance)
		if headCount >= rowCount || rowsBefore-float64(headMargin*deviation) >= pageRows {
			return m.appendRoundedTies(forecasts, m.heads[indexes[max(rank-1, 0)]].Key, indexes[rank:])
		}
		pacedRows := m.state.Pace.countRows(m.heads[indexes[0]].Key, m.heads[index].Key)
		isLikely := max(float64(headCount)+repeatsBefore, pacedRows) < pageRows
		if isLikely {
			likelyCount++
		}
		isAffordable := !m.plan.Sources[index].HasTightQuota || isHorizonTight || rank < likelyCount+likelyCount/likelyHeadsPerSpare
		if isAffordable && !m.isLastBatch(index) {
			rowsAfter := (1 + repeatRate) / 2 * min(max(pageRows-rowsBefore+deviation, 0), float64(rowCount-headCount))
			repeats := float64(shares[index] * rowsAfter)
			// A share below the mean rests on few rows and is often too low, so it gets the margin of the mean.
			margin := float64(repeatMargin * math.Sqrt(max(repeats, rowsAfter/float64(len(indexes)))))
			maxMatchCount := int64(rowCount-headCount) + 1
			forecasts = append(forecasts, headForecast{
				index: index, repeats: repeats, maxMatchCount: maxMatchCount, isLikely: isLikely, isNear: pacedRows < nearPageCount*pageRows,
				matchCount: min(int64(repeats+margin+1.2)+2, maxMatchCount),
			})
		}
		openShare += shares[index]
		if state.HasHead && !state.HasTimedOut {
			headCount++
		}
	}
	return forecasts
}

// appendRoundedTies adds the first sources at indexes whose stored bounds equal last, the bound of the last open source.
// A token rounds bounds down, so the merge must read them to order them after that source's head. Whole seconds are likely
// to be exact, and then need no reading.
func (m *timeMerge) appendRoundedTies(forecasts []headForecast, last iterator.Key, indexes []int) []headForecast {
	const maxTieCount, microsecondsPerSecond = 3, 1_000_000
	if !last.HasValue() || m.state.Watermark.Key.GetValue()%microsecondsPerSecond == 0 {
		return forecasts
	}
	for _, index := range indexes[:min(len(indexes), maxTieCount)] {
		if m.heads[index].Key == last && m.inputs[index].batch == nil && !m.plan.Sources[index].HasTightQuota {
			forecasts = append(forecasts, headForecast{index: index, matchCount: 2, maxMatchCount: 2})
		}
	}
	return forecasts
}

// applyPageBounds removes the sources whose heads follow the stored horizon, and limits the others to their bounds.
func (m *timeMerge) applyPageBounds(forecasts []headForecast) (needed []headForecast) {
	if !m.hasStoredHorizon() {
		return forecasts
	}
	for _, forecast := range forecasts {
		bound, isNeeded := m.findPageBound(forecast.index)
		if !isNeeded {
			continue
		}
		forecast.maxMatchCount = min(forecast.maxMatchCount, int64(bound.MatchCount)+1)
		forecast.matchCount = min(forecast.matchCount, forecast.maxMatchCount)
		if bound.IsExact {
			forecast.matchCount, forecast.repeats = forecast.maxMatchCount, float64(forecast.maxMatchCount-2)
			forecast.isExact, forecast.isLikely, forecast.isNear = true, true, true
		}
		needed = append(needed, forecast)
	}
	return needed
}

// addLookahead extends forecasts by the rows that prove the next horizon, if that can spare some of sourceCount sources a request.
func (m *timeMerge) addLookahead(forecasts []headForecast, sourceCount int) {
	var deliveringCount float64
	for _, share := range m.listShares() {
		deliveringCount += 1 - raise(1-share, int64(m.pageSize))
	}
	if float64(sourceCount)-deliveringCount < minSparedSources || m.missCount > 0 {
		return
	}
	for index := range forecasts {
		forecast := &forecasts[index]
		planned := m.plan.Sources[forecast.index]
		replyCount := int64(float64(planned.Window) / m.state.Sources[forecast.index].EstimateRowsPerMatch(planned))
		expected := min(forecast.repeats+1, float64(forecast.maxMatchCount))
		forecast.matchCount = max(forecast.matchCount, min(int64(expected)+1+m.countLookahead(expected), replyCount))
	}
}

// addSpareMatches moves the counts of forecasts toward their bounds, for a page of rowCount rows.
func (m *timeMerge) addSpareMatches(forecasts []headForecast, rowCount int) {
	var modeled []*headForecast
	for index := range forecasts {
		forecast := &forecasts[index]
		if forecast.isExact || m.plan.Sources[forecast.index].IsRemote && m.hasStoredHorizon() {
			continue
		}
		state, planned := &m.state.Sources[forecast.index], m.plan.Sources[forecast.index]
		maxCount := int64(float64(planned.Window) / state.EstimateRowsPerMatch(planned))
		isModeled := state.HasHead && !state.IsBursty
		if !isModeled && !planned.HasTightQuota && !planned.IsFiltered {
			maxCount = max(maxCount, minBoundRows)
		}
		if !state.HasHead && m.missCount == 0 {
			maxCount = min(maxCount, int64(maxUnknownRows/len(forecasts)))
		}
		forecast.maxMatchCount = max(min(maxCount, forecast.maxMatchCount), forecast.matchCount)
		if isModeled && !planned.HasTightQuota {
			modeled = append(modeled, forecast)
		} else {
			forecast.matchCount = forecast.maxMatchCount
		}
	}
	budget := spareBaseRows + int64(spareRowsPerRow*float64(rowCount))
	if m.hasStoredHorizon() && !m.mayHaveBursts() {
		budget = int64(calmSpareShare * float64(budget))
	}
	factor := sort.Search(maxSpareFactor*spareFactorScale, func(factor int) bool {
		var total int64
		for _, forecast := range modeled {
			total += forecast.multiplyCount(factor + 1)
		}
		return total > budget
	})
	for _, forecast := range modeled {
		forecast.matchCount = forecast.multiplyCount(factor)
	}
}

func (f *headForecast) multiplyCount(factor int) int64 {
	return min(f.matchCount*int64(max(factor, spareFactorScale))/spareFactorScale, f.maxMatchCount)
}

// requestMatches asks a source for the rows that hold the matches of forecast.
func (m *timeMerge) requestMatches(forecast headForecast) {
	state, planned := &m.state.Sources[forecast.index], m.plan.Sources[forecast.index]
	rowsPerMatch, window := state.EstimateRowsPerMatch(planned), int64(planned.Window)
	demand := iterator.Demand{MinRowCount: int64(float64(forecast.matchCount) * rowsPerMatch)}
	if m.hasStoredHorizon() { // The counts then have no spare matches that would cover a run of rows without one.
		demand.MinRowCount += int64(gapMargin * math.Sqrt(float64(forecast.matchCount)*rowsPerMatch*(rowsPerMatch-1)))
	}
	switch {
	case m.options.ReadAhead > 0:
		demand.MinRowCount = min(demand.MinRowCount, max(planned.countScannableRows(MaxScannedRows)/int64(len(m.heads)), 4*forecast.matchCount))
	case !forecast.isNear || planned.HasTightQuota:
		demand.MinRowCount = min(demand.MinRowCount, window)
	case planned.IsFiltered: // Its margin would cost requests, and so would an estimate that rests on few rows.
		expectedRows := int64((1 + spareReplyShare) * forecast.repeats * rowsPerMatch)
		maxRowCount := max(min(expectedRows, state.RowCount)/planned.getReplyRows(), 1) * planned.getReplyRows()
		if planned.IsPrefiltered && state.RowCount > 0 && rowsPerMatch <= maxPrefilteredRowsPerMatch {
			likelyRows := (forecast.repeats + float64(prefilteredMargin*math.Sqrt(forecast.repeats)) + 2) * rowsPerMatch
			maxRowCount = max(maxRowCount, int64(likelyRows))
		}
		demand.MinRowCount = min(demand.MinRowCount, maxRowCount, planned.countScannableRows(MaxScannedRows))
	}
	if planned.IsFiltered && !planned.IsPrefiltered && planned.MaxLimit == 0 && state.RowCount == 0 && m.options.ReadAhead == 0 {
		demand.MinRowCount = max(demand.MinRowCount, min(unknownRateMargin*demand.MinRowCount, window, int64(maxUnknownRows/len(m.heads))))
	}
	if forecast.isLikely {
		demand.ExpectedRowCount = 1 + int64(max(forecast.repeats-math.Sqrt(forecast.repeats), 0)*rowsPerMatch)
	}
	m.request(forecast.index, m.extendToHorizon(forecast.index, m.startWithSample(forecast.index, demand)))
}
