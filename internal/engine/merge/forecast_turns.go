package merge

import (
	"math"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

const (
	// openingChance is the assumed chance that a source's first turn yields a row. It is less cautious for a sparse source,
	// whose spare turns are whole replies.
	openingChance, sparseOpeningChance = 0.5, 0.8
	// maxTurnExcess ends a forecast whose estimates are too uncertain to ever reach that margin.
	maxTurnExcess = 2.5
	// openingRows is the first request to a filtered source that is assumed dense.
	openingRows = 24
	// minRepliesPerSource may be asked for whatever the budget, since the first turn of a source consumes one of them.
	minRepliesPerSource = 1.5
	// The first forecast of a walk may ask for openingRepliesPerSource until it expects openingMargin times the page, since a
	// sample with matches ends a source's demand.
	openingRepliesPerSource, openingMargin = 2.5, 1.15
	// A source whose rows have all matched lately may be at the end of a cluster of matches. It is assumed to reject
	// clusterMissShare of the share that the whole walk has rejected, and at least baseMissRate.
	clusterMissShare, baseMissRate = 0.1, 0.02
)

// turnForecast accumulates the turns that are expected to fill a page.
type turnForecast struct {
	walk *Walk
	// rowCount is the number of matches needed, and spareCount the number that may be lost to sources that end.
	rowCount, spareCount int
	expected, variance   float64
	scannedRows          int
	// stepCount is the number of sources that the turn has passed, with or without rows.
	stepCount int
	// minMissRate is the least share of a filtered source's rows that is assumed not to match, for the variance of its turns.
	minMissRate float64
	// sourceCount counts the sources that have a turn, and replyCount the full replies of the filtered ones. The first
	// expectedReplyCount of them are expected to fill the page.
	sourceCount, replyCount, expectedReplyCount float64
	budget                                      replyBudget
	sources                                     []sourceForecast
}

type sourceForecast struct {
	rowCount, turnCount int64
	expected, variance  float64
}

// forecastTurns simulates the coming turns on estimates, and requests the rows that they consume. If that takes a request, it
// adds the turns that fill the page should some of these sources end.
func (w *Walk) forecastTurns() {
	forecast := turnForecast{walk: w, rowCount: w.pageSize - len(w.page.Rows) + w.options.ReadAhead, budget: w.newReplyBudget()}
	forecast.minMissRate = max(clusterMissShare*(1-1/max(w.getWalkRowsPerMatch(), 1)), baseMissRate)
	w.updateEndRate()
	likely := forecast.simulateTurns(0)
	withSpares := likely
	spareCount := likely.countSiteSpares()
	endCount := likely.countLikelyEnds()
	if endCount > 0 {
		spareCount += endCount * int(math.Ceil(likely.expected/likely.sourceCount))
	}
	if spareCount > 0 {
		withSpares = forecast.simulateTurns(spareCount)
	}
	for offset := range w.inputs {
		if index := (w.state.Turn + offset) % len(w.inputs); withSpares.sources[index].rowCount > 0 && !w.isLastBatch(index) {
			demand := withSpares.buildDemand(index)
			demand.ExpectedRowCount = max(likely.buildDemand(index).ExpectedRowCount, 1)
			w.request(index, demand)
		}
	}
	if w.plan.HasWindow {
		w.requestWaitingSources(w.countMatchlessOpenings(likely), withSpares.countEntries(endCount), withSpares.stepCount)
	}
}

// simulateTurns returns a copy of f with the turns that yield its matches and spareCount more.
func (f turnForecast) simulateTurns(spareCount int) *turnForecast {
	state := f.walk.state
	f.spareCount = spareCount
	f.sources = make([]sourceForecast, len(state.Sources))
	// offsets holds the distances from state.Turn of the sources that may have a further turn. A long read-ahead takes thousands of
	// rounds, in which most sources may wait for a slot.
	sourceCount, turnRows, turnMatches := len(f.sources), state.TurnRows, state.TurnMatches
	offsets := make([]int, sourceCount)
	for offset := range offsets {
		offsets[offset] = offset
	}
	for roundStart := 0; len(offsets) > 0; roundStart += sourceCount {
		remaining := offsets[:0]
		for _, offset := range offsets {
			if f.isSufficient() {
				return &f
			}
			if f.addTurn((state.Turn+offset)%sourceCount, turnRows, turnMatches) {
				remaining, f.stepCount = append(remaining, offset), roundStart+offset+1
			}
			turnRows, turnMatches = 0, 0
		}
		offsets = remaining
	}
	f.stepCount += sourceCount // The turn has passed every source once more.
	return &f
}

func (f *turnForecast) isSufficient() bool {
	return f.expected-float64(matchMargin*math.Sqrt(f.variance)) > float64(f.rowCount+f.spareCount)-1 ||
		f.expected > float64(maxTurnExcess*float64(f.rowCount))+float64(turnMatches+f.spareCount) ||
		f.scannedRows >= f.walk.countReachableRows()+f.walk.options.ReadAhead ||
		f.replyCount > max(f.budget.getMaxReplies(f.expectedReplyCount, f.sourceCount), f.getMinRepliesPerSource()*f.sourceCount)
}

func (f *turnForecast) getMinRepliesPerSource() float64 {
	if f.walk.hasManySources() && f.walk.state.RowOffset == 0 && f.walk.scannedRows == 0 && f.expected < float64(openingMargin*float64(f.rowCount)) {
		return openingRepliesPerSource
	}
	return minRepliesPerSource
}

// addTurn adds the next turn of the source at index, which has consumed turnRows rows and turnMatches matches of
// it. It reports whether the source has such a turn.
func (f *turnForecast) addTurn(index, turnRows, turnMatches int) bool {
	walk, forecast := f.walk, &f.sources[index]
	state, planned := &walk.state.Sources[index], walk.plan.Sources[index]
	rowCount := state.RowCount + forecast.rowCount
	maxRows := int64(f.rowCount)
	if planned.IsFiltered {
		maxRows = max(planned.countScannableRows(MaxScannedRows), int64(4*f.rowCount))
	}
	if walk.isLastBatch(index) {
		maxRows = min(maxRows, int64(walk.inputs[index].countBufferedRows()))
	}
	if !walk.takesTurns(index, rowCount) || forecast.rowCount >= maxRows {
		return false
	}
	startRowCount := max(rowCount-int64(turnRows), 0)
	previous := *forecast
	if planned.IsFiltered {
		f.addFilteredTurn(index, startRowCount, turnRows, turnMatches)
	} else {
		length := min(walk.getTurnLength(index, startRowCount, 0), getMatchLimit(startRowCount)) - turnRows
		f.addUnfilteredTurn(index, min(int64(max(length, 1)), maxRows-forecast.rowCount))
	}
	forecast.turnCount++
	if forecast.turnCount == 1 {
		f.sourceCount++
	}
	f.scannedRows += int(forecast.rowCount-previous.rowCount) * (1 + planned.ExtraRowCost)
	if planned.IsFiltered {
		f.replyCount += float64(forecast.rowCount-previous.rowCount) / float64(planned.getReplyRows())
	}
	if f.expected < float64(f.rowCount) {
		f.expectedReplyCount = f.replyCount
	}
	if !state.HasTimedOut { // Such a source is asked, but the page does not count on it.
		f.expected += forecast.expected - previous.expected
		f.variance += forecast.variance - previous.variance
	}
	return true
}

// addUnfilteredTurn adds length rows, which all match if the source has them.
func (f *turnForecast) addUnfilteredTurn(index int, length int64) {
	walk, forecast := f.walk, &f.sources[index]
	chance := 1.0
	isBuffered := forecast.rowCount+length <= int64(walk.inputs[index].countBufferedRows())
	if !isBuffered && walk.state.Sources[index].RowCount == 0 {
		chance = openingChance
	} else if f.variance == 0 && f.spareCount == 0 {
		// The page ends at a known row, and a request that ends there too moves the cursor with it.
		length = min(length, int64(f.rowCount)-int64(f.expected))
	}
	forecast.rowCount += length
	forecast.expected += float64(chance * float64(length))
	forecast.variance += float64(chance * (1 - chance) * float64(length*length))
}

// addFilteredTurn adds a window whose matches are binomial, at a rate that is itself an estimate.
func (f *turnForecast) addFilteredTurn(index int, startRowCount int64, turnRows, turnMatches int) {
	walk, forecast := f.walk, &f.sources[index]
	state := &walk.state.Sources[index]
	rowsPerMatch, weight := f.estimateRowsPerMatch(index)
	windowRowsPerMatch := state.RowsPerMatch
	if walk.isOpening(index) {
		windowRowsPerMatch = newRowsPerEvent(int64(rowsPerMatch * estimateScale))
	}
	length := max(walk.getTurnLength(index, startRowCount, windowRowsPerMatch)-turnRows, 1)
	if startRowCount == 0 {
		forecast.rowCount += int64(min(length, int(rowsPerMatch)))
		chance := openingChance
		if walk.plan.Sources[index].IsSparse {
			chance = min(sparseOpeningChance, float64(length)/rowsPerMatch)
		}
		forecast.expected += chance
		forecast.variance += float64(chance * (1 - chance))
		return
	}
	rowsPerMatch *= float64(1 + walk.missCount)
	matches := min(float64(length)/rowsPerMatch, float64(MaxTurnMatches-turnMatches))
	total := forecast.expected + matches
	missRate := max(1-1/rowsPerMatch, f.minMissRate)
	// The error of the estimate is common to all turns of the source, so its variance grows with their square.
	forecast.variance += float64(missRate * (matches + (float64(total*total)-float64(forecast.expected*forecast.expected))/(weight+1)))
	forecast.rowCount += int64(length)
	forecast.expected = total
}

// estimateRowsPerMatch returns the rows for each match of the source at index, and the number of matches behind that.
func (f *turnForecast) estimateRowsPerMatch(index int) (rowsPerMatch, weight float64) {
	if f.walk.isOpening(index) {
		return guessRowsPerMatch(f.walk.plan.Sources[index]), 4
	}
	turn, state := f.walk.state, &f.walk.state.Sources[index]
	// The order depends on RowsPerMatch, so a cluster of matches changes it only when the turn ends.
	if index == turn.Turn && isImprobable(int64(turn.TurnMatches), float64(turn.TurnRows)/state.RowsPerMatch.GetRows()) {
		return max(float64(turn.TurnRows)/float64(turn.TurnMatches), 1), float64(turn.TurnMatches)
	}
	return state.RowsPerMatch.GetRows(), float64(state.RowsPerMatch.getWeight(state.RowCount)) / estimateScale
}

// isOpening reports whether the source at index has yet to finish its first turn.
func (w *Walk) isOpening(index int) bool {
	rowCount := w.state.Sources[index].RowCount
	return rowCount == 0 || index == w.state.Turn && rowCount <= int64(w.state.TurnRows)
}

func (f *turnForecast) buildDemand(index int) iterator.Demand {
	rowCount, planned, forecast := f.walk.state.Sources[index].RowCount, f.walk.plan.Sources[index], &f.sources[index]
	demand := iterator.Demand{MinRowCount: forecast.rowCount, ExpectedRowCount: forecast.rowCount}
	if forecast.turnCount > 1 && f.variance > 0 { // The page is likely to end before the last of these turns.
		demand.ExpectedRowCount = demand.MinRowCount * (forecast.turnCount - 1) / forecast.turnCount / 2
	}
	if !planned.IsFiltered {
		return demand
	}
	window := int64(planned.Window)
	if demand.MinRowCount > window { // The next reply starts at the cursor of ExpectedRowCount, so it would repeat the rest of that window.
		demand.ExpectedRowCount = f.walk.roundUpToWindow(index, demand.ExpectedRowCount)
	}
	if f.walk.isOpening(index) { // A first turn ends at a match that may be anywhere in the first window.
		rowsPerMatch, _ := f.estimateRowsPerMatch(index)
		demand.MinMatchCount = 1
		demand.MaxRowCount = window - rowCount
		demand.ExpectedRowCount = 0
		demand.MinRowCount = max(demand.MinRowCount, min(int64(rowsPerMatch*openingRows/denseRowsPerMatch), demand.MaxRowCount))
	}
	if forecast.turnCount > 1 && (rowCount+demand.MinRowCount)%window != 0 {
		demand.MinRowCount += min(demand.MinRowCount, window) / 8 // The windows after the first depend on what that one holds.
	}
	if planned.IsSparse && rowCount == 0 { // A first turn without a match takes its whole window.
		demand.MinRowCount = forecast.turnCount * window
	}
	if f.walk.options.ReadAhead == 0 { // The page ends at the scan limit, even within a turn.
		demand.MinRowCount = min(demand.MinRowCount, planned.countScannableRows(MaxScannedRows-f.walk.scannedRows)+1)
	}
	return f.walk.startWithSample(index, demand)
}
