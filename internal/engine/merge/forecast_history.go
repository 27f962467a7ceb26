package merge

import (
	"math"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// This file holds what a time order learns from its pages.
const (
	// burstinessScale is the value of State.Burstiness for sources that are mixed at random.
	burstinessScale = 64
	// Up to regularBurstiness a page counts on no source to supply two rows.
	regularBurstiness = 38
	// State.Burstiness remembers maxBurstinessWeight repeats. It is measured on the first minBurstinessRows rows of a page, or
	// one for each source, since in a longer page even regular sources repeat.
	maxBurstinessWeight, minBurstinessRows = 48, 50
	// maxShareWeight is the number of a source's rows that SourceState.RowsPerDelivery remembers.
	maxShareWeight = 96
	// A count shows a burst if it exceeds its mean by minBurstExcess and burstMargin standard deviations.
	minBurstExcess, burstMargin = 1.5, 4
	// maxLookaheadGaps bounds the gaps after a head that are tested for a burst.
	maxLookaheadGaps = 8
	// calmPageCount is the mean number of pages with ordinary rows of a source after which it is no longer bursty.
	calmPageCount = 8
	// maxSpanOverSecondHalf bounds the keys that a page counts for its pace, as a multiple of those of its second half.
	maxSpanOverSecondHalf = 3

	// PaceWidth is the number of bits in a Pace.
	PaceWidth             = 10
	paceShift, paceOffset = 48, 1023<<4 - 1
)

// Pace is a difference in Key.Major for each delivered row, with 6 bits of exponent and 4 of mantissa. Zero means unknown.
type Pace uint16

func newPace(difference float64) Pace {
	return Pace(min(math.Float64bits(max(difference, 1))>>paceShift-paceOffset, 1<<PaceWidth-1))
}

func (p Pace) getDifference() float64 {
	if p == 0 {
		return math.Inf(1)
	}
	return math.Float64frombits((uint64(p) + paceOffset) << paceShift)
}

// countRows returns the number of rows that are delivered between two keys at this pace, or zero if that is unknown.
func (p Pace) countRows(start, end iterator.Key) float64 {
	return measureSpan(start, end) / p.getDifference()
}

// measureSpan returns the difference in Key.Major from start to end, or zero unless start has a value and end follows it.
func measureSpan(start, end iterator.Key) float64 {
	if !start.HasValue() || end.Major < start.Major {
		return 0
	}
	return float64(end.Major - start.Major)
}

// listShares returns each source's estimated share of the coming rows.
func (m *timeMerge) listShares() []float64 {
	shares := make([]float64, len(m.heads))
	total := 0.0
	for index := range shares {
		if m.isAvailable(index) {
			shares[index] = 1 / m.state.Sources[index].RowsPerDelivery.GetRows()
			total += shares[index]
		}
	}
	for index := range shares {
		if shares[index] > 0 {
			shares[index] /= total
		}
	}
	return shares
}

// getRepeatRate returns the part of the repeats of random mixing that a page counts on. Sources that are more regular than chance
// repeat on some pages and not at all on others, which need a head for each row.
func (m *timeMerge) getRepeatRate() float64 {
	return min(max(float64(m.state.Burstiness)-regularBurstiness, 0)/(burstinessScale-regularBurstiness), 1)
}

// updateRates learns the rates of matches from the rows consumed since its last call, and the pace from the keys that the page has
// passed, which count as rowCount rows.
func (m *timeMerge) updateRates(rowCount int) {
	hasRead := false
	for index, planned := range m.plan.Sources {
		state, current, learned := &m.state.Sources[index], &m.inputs[index], &m.learned[index]
		newRows := current.rowCount - learned.rowCount
		if newRows > 0 && planned.IsFiltered && m.isAvailable(index) {
			weight := state.RowsPerMatch.getWeight(max(state.RowCount-newRows, 0))
			state.RowsPerMatch = state.RowsPerMatch.update(weight, newRows, current.matchCount-learned.matchCount)
		}
		*learned = consumption{current.rowCount, current.matchCount}
		hasRead = hasRead || newRows > 0
	}
	least := m.findLeastHead()
	if !hasRead || least < 0 || !m.startKey.HasValue() {
		return
	}
	span := measureSpan(m.startKey, m.heads[least].Key)
	if m.middleKey.HasValue() { // A pause in the first half says little about the next page.
		span = min(span, maxSpanOverSecondHalf*measureSpan(m.middleKey, m.heads[least].Key))
	}
	m.state.Pace = newPace(span / float64(rowCount))
}

// updateEstimates learns from the finished page. One that ended early lowers the pace, since the next is likely to do so too.
func (m *timeMerge) updateEstimates() {
	m.updateRates(m.pageSize)
	pageRows := int64(len(m.page.Rows))
	if pageRows == 0 {
		return
	}
	earlierRows, measuredRows := m.state.RowOffset-pageRows, min(pageRows, int64(max(minBurstinessRows, len(m.heads))))
	matchCounts, repeats, expectedRepeats := make([]int64, len(m.heads)), int64(0), float64(measuredRows)
	for rowIndex, row := range m.page.Rows {
		if matchCounts[row.SourceIndex] > 0 && int64(rowIndex) < measuredRows {
			repeats++
		}
		matchCounts[row.SourceIndex]++
	}
	for index, share := range m.listShares() {
		expectedRepeats -= 1 - raise(1-share, measuredRows)
		if m.isAvailable(index) {
			m.updateIsBursty(index, matchCounts[index], share)
			estimate := &m.state.Sources[index].RowsPerDelivery
			// The initial guess of equal shares counts as one row of each source.
			weight := (int64(len(m.heads)) + earlierRows) * estimateScale * estimateScale / estimate.getScaled()
			*estimate = estimate.update(min(weight, maxShareWeight*estimateScale), pageRows, matchCounts[index])
		}
	}
	weight := min(earlierRows/2+1, maxBurstinessWeight)
	burstiness := float64(int64(m.state.Burstiness)*weight+repeats*burstinessScale) / (float64(weight) + max(expectedRepeats, 0))
	m.state.Burstiness = uint8(min(burstiness+0.5, math.MaxUint8))
}

// updateIsBursty tests the source at index, which has supplied matchCount rows of the page and is estimated at share.
func (m *timeMerge) updateIsBursty(index int, matchCount int64, share float64) {
	const goldenRatio = 0x9e3779b97f4a7c15 // Hashing the row count stands in for a counter, which the token has no room for.
	state := &m.state.Sources[index]
	if isImprobable(matchCount-1, float64(share*float64(len(m.page.Rows)))) || m.isDenseAhead(index, share) {
		state.IsBursty = true
	} else if matchCount > 0 && uint64(state.RowCount)*goldenRatio < math.MaxUint64/calmPageCount {
		state.IsBursty = false
	}
}

// isDenseAhead reports whether the buffered matches of the source at index are too close in time for its share of the pace.
func (m *timeMerge) isDenseAhead(index int, share float64) bool {
	current := &m.inputs[index]
	if current.batch == nil || m.state.Pace == 0 {
		return false
	}
	matches := current.batch.Matches[current.matchIndex:]
	gapCount := min(len(matches)-1, maxLookaheadGaps)
	if gapCount < 2 {
		return false
	}
	return isImprobable(int64(gapCount), float64(share*m.state.Pace.countRows(matches[0].Key, matches[gapCount].Key)))
}

// isImprobable reports whether count events are far more than a Poisson process with this mean yields.
func isImprobable(count int64, mean float64) bool {
	return float64(count)-mean > minBurstExcess+float64(burstMargin*math.Sqrt(mean))
}

// raise returns base to the power of exponent. math.Pow may differ between architectures.
func raise(base float64, exponent int64) float64 {
	result := 1.0
	for ; exponent > 0; exponent /= 2 {
		if exponent%2 == 1 {
			result = float64(result * base)
		}
		base *= base
	}
	return result
}
