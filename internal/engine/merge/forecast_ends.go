package merge

// No source announces its end, and one that ends within a page leaves its turns to sources that may not have been asked.
// Sizes are assumed to follow a power law: a source that has given n rows ends within the next m with a probability of
// about endRate * m/(n+m/2), and endRate is estimated from the sources of the walk that have ended.

// maxEndRisk is the accepted probability that more sources end within a page than it has spare turns for.
const maxEndRisk = 0.001

// countLikelyEnds returns a number of sources that end within the turns of f, which is exceeded with maxEndRisk. It is zero
// if those turns need no new request, or if the Walk reads ahead anyway.
func (f *turnForecast) countLikelyEnds() (likelyCount int) {
	walk, needsRequest := f.walk, false
	var exposure, sourceCount, endCount float64
	for index := range f.sources {
		state, current, rowCount := &walk.state.Sources[index], &walk.inputs[index], f.sources[index].rowCount
		if walk.plan.Sources[index].IsEmpty || state.Status == Dropped {
			continue
		}
		sourceCount++
		if state.Status == Exhausted || walk.isLastBatch(index) {
			endCount++
		} else if knownRows := int64(current.countBufferedRows()); rowCount > knownRows {
			needsRequest = needsRequest || current.rowCount+rowCount > current.requestedRows
			if state.Position.RowCount > 0 { // A first turn allows for an empty source.
				exposure += float64(2*(rowCount-knownRows)) / float64(2*state.Position.RowCount+rowCount+knownRows)
			}
		}
	}
	if !needsRequest || walk.options.ReadAhead > 0 {
		return 0
	}
	// The rate starts high for few sources. Many sources of which none has ended show that ends are rare.
	endRate := (endCount + 16/((sourceCount+4)*(sourceCount+4))) / (2*sourceCount - endCount + 2)
	// The terms bound those of the Poisson distribution from above.
	mean := exposure * endRate
	for term := mean; term > maxEndRisk && likelyCount < int(sourceCount-endCount)-1; term *= mean / float64(likelyCount+1) {
		likelyCount++
	}
	return likelyCount
}
