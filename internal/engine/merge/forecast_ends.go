package merge

import "github.com/fedsearch/fedsearch/api"

// No source announces its end, and one that ends within a page leaves its turns to sources that may not have been asked.
// Sizes are assumed to follow a power law: a source that has given n rows ends within the next m with a probability of
// about endRate * m/(n+m/2), and endRate is estimated from the sources of the walk that have ended.
const (
	// maxEndRisk is the accepted probability that more sources end within a page than it has spare turns for.
	maxEndRisk = 0.001
	// maxSourceEndRisk is the probability of an end below which a demand has IsEndUnlikely. A page reads about ten sources.
	maxSourceEndRisk = maxEndRisk / 10
	// unlikeEndCount is the number of ends that the interleave assumes among sources with different page sizes. Unlike
	// systems differ in size too, and their first end shows in no earlier reply.
	unlikeEndCount = 0.3
)

// updateEndRate sets w.endRate, which starts high for few sources. Many sources of which none has ended show that ends are rare.
func (w *Walk) updateEndRate() {
	var sourceCount, endCount, assumedCount float64
	for index, planned := range w.plan.Sources {
		status := w.state.Sources[index].Status
		if planned.IsEmpty || status == Dropped || w.plan.HasWindow && w.isSlotless[index] {
			continue
		}
		sourceCount++
		if w.plan.Order == api.OrderInterleave && planned.Window != w.plan.Sources[w.state.Turn].Window {
			assumedCount = unlikeEndCount
		}
		if status == Exhausted || w.isLastBatch(index) {
			endCount++
		}
	}
	w.endRate = (endCount + assumedCount + 16/((sourceCount+4)*(sourceCount+4))) / (2*sourceCount - endCount + 2)
}

// getEndChance returns the probability that the source at index ends within its next rowCount rows, unless its end is known.
func (w *Walk) getEndChance(index int, rowCount int64) float64 {
	knownRows := int64(w.inputs[index].countBufferedRows())
	if rowCount <= knownRows {
		return 0
	}
	return w.endRate * float64(2*(rowCount-knownRows)) / float64(2*w.state.Sources[index].RowCount+rowCount+knownRows)
}

// countLikelyEnds returns a number of sources that end within the turns of f, which is exceeded with maxEndRisk. It is zero
// if those turns need no new request, or if the Walk reads ahead anyway.
func (f *turnForecast) countLikelyEnds() (likelyCount int) {
	walk := f.walk
	var needsRequest bool
	var openCount int
	var mean float64
	for index, forecast := range f.sources {
		state, current := &walk.state.Sources[index], &walk.inputs[index]
		if state.Status != Active || walk.isLastBatch(index) {
			continue
		}
		openCount++
		chance := walk.getEndChance(index, forecast.rowCount)
		needsRequest = needsRequest || chance > 0 && current.rowCount+forecast.rowCount > current.requestedRows
		if state.RowCount > 0 { // A first turn allows for an empty source.
			mean += chance
		}
	}
	if !needsRequest || walk.options.ReadAhead > 0 {
		return 0
	}
	// The terms bound those of the Poisson distribution from above.
	for term := mean; term > maxEndRisk && likelyCount < openCount-1; term *= mean / float64(likelyCount+1) {
		likelyCount++
	}
	return likelyCount
}
