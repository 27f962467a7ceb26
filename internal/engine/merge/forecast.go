package merge

import (
	"math"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// Forecasts reach the token through the limits of requests, so they must be equal on every architecture. They use
// only the correctly rounded operations of IEEE 754, and every product that is added to something is converted
// with float64, which forbids a fused multiply-add. journal/decisions/forecast.md has the gain of each rule.
const (
	// matchMargin is the number of standard deviations by which the expected matches exceed the page. It leaves
	// about 1 page in 300 short, which then takes a second round trip.
	matchMargin = 2.7
	// sparseRowsPerMatch, denseRowsPerMatch and prefilteredRowsPerMatch are the assumed rows for each match before anything is known.
	sparseRowsPerMatch, denseRowsPerMatch, prefilteredRowsPerMatch = 500, 3, 1.125
	// A source that is assumed sparse is first asked for sampleRows rows. It goes on by itself unless sampleMatches of them match.
	sampleRows, sampleMatches = 100, 3
	// If each row costs a request, the sample is about a page, and the source goes on to costlyRowGrowth times that.
	costlyRowGrowth = 4

	// The margin of a scan is at most spareReplyShare of its expected replies, and at most maxSpareReplies for each source, since
	// a longer scan takes several round trips anyway.
	spareReplyShare, maxSpareReplies = 0.25, 24
	// freeReplies, and freeRepliesPerSource for each source that is read, are added to that.
	freeReplies, freeRepliesPerSource = 2, 0.8
	// searchGrowth is the share of its replies so far that a scan adds when it has no idea where the next match is.
	searchGrowth = 0.5
	// After a page that one source's replies have ended, the next is expected to scan as many rows, and this share of them more.
	limitedScanMargin = 0.125
	// From minManySourceCount sources on, a scan asks for rows earlier, because the merge is likely to wait for some slow source
	// before its next forecast. With fewer sources that costs requests and saves little.
	minManySourceCount = 8
)

func (w *Walk) hasManySources() bool { return len(w.inputs) >= minManySourceCount }

// getReplyRows returns the number of new rows in a full reply.
func (s *Source) getReplyRows() int64 { return int64(max(s.Window, s.MaxLimit)) }

// countScannableRows returns the number of rows of the source that count as scannedRows toward MaxScannedRows.
func (s *Source) countScannableRows(scannedRows int) int64 {
	return int64(scannedRows / (1 + s.ExtraRowCost))
}

// EstimateRowsPerMatch returns the expected number of rows for each match of the source.
func (s *SourceState) EstimateRowsPerMatch(planned *Source) float64 {
	if planned.IsFiltered && s.RowCount == 0 {
		return guessRowsPerMatch(planned)
	}
	return s.RowsPerMatch.GetRows()
}

func guessRowsPerMatch(planned *Source) float64 {
	switch {
	case planned.IsSparse:
		return sparseRowsPerMatch
	case planned.IsPrefiltered:
		return prefilteredRowsPerMatch
	}
	return denseRowsPerMatch
}

// getWalkRowsPerMatch returns the rows that the whole walk has scanned for each match that it has found.
func (w *Walk) getWalkRowsPerMatch() float64 {
	matchCount := w.state.RowOffset + 1
	for index := range w.state.Sources {
		if w.state.Sources[index].HasHead {
			matchCount++
		}
	}
	return float64(w.state.CountRowsScanned()) / float64(matchCount)
}

// roundUpToWindow returns the rows from the position of the source at index to the end of the window that holds rowCount of them.
func (w *Walk) roundUpToWindow(index int, rowCount int64) int64 {
	window, end := int64(w.plan.Sources[index].Window), w.state.Sources[index].RowCount+rowCount
	return rowCount + (window-end%window)%window
}

// startWithSample returns demand so that the source at index tests the guess that it is sparse before it reads on.
func (w *Walk) startWithSample(index int, demand iterator.Demand) iterator.Demand {
	planned, rowCount := w.plan.Sources[index], max(sampleRows, (denseRowsPerMatch+1)*w.pageSize/len(w.inputs))
	switch {
	case !planned.IsSparse || w.state.Sources[index].RowCount > 0:
		return demand
	case planned.ExtraRowCost > 0:
		rowCount = min(rowCount, max(w.pageSize, sampleRows/2))
		demand.MinRowCount = min(demand.MinRowCount, int64(costlyRowGrowth*rowCount))
	case planned.getReplyRows() > int64(rowCount):
	case w.plan.Order == api.OrderInterleave && w.hasManySources(): // The next forecast would wait for the first turns of all sources.
		return iterator.Demand{MinRowCount: planned.getReplyRows(), MinMatchCount: 1, MaxRowCount: demand.MinRowCount}
	default: // The next forecast knows the samples of all sources.
		return iterator.Demand{MinRowCount: planned.getReplyRows()}
	}
	return iterator.Demand{MinRowCount: int64(rowCount), MinMatchCount: sampleMatches, MaxRowCount: demand.MinRowCount}
}

// countConsumedReplies returns the full replies that hold the rows consumed since the first page.
func (w *Walk) countConsumedReplies() (total float64) {
	for index, planned := range w.plan.Sources {
		total += float64(w.state.Sources[index].RowCount) / float64(planned.getReplyRows())
	}
	return total
}

// countReachableRows returns the further rows that the page is expected to scan before a limit ends it. A source whose replies
// ended the last page is likely to end this one too, which discards what the others have read beyond that row. Once the page has
// scanned more than the last one, each forecast doubles the excess.
func (w *Walk) countReachableRows() int {
	rowCount := MaxScannedRows - w.scannedRows
	if lastCount := w.state.LimitedScanRows; lastCount > 0 && w.options.ReadAhead == 0 {
		distance := max(lastCount-w.scannedRows, w.scannedRows-lastCount)
		rowCount = min(rowCount, distance+int(limitedScanMargin*float64(lastCount)))
	}
	return max(rowCount, 1)
}

// replyBudget bounds the replies that one forecast asks of the filtered sources. With the cost of splitting in package scan, it
// keeps a walk within twice the requests of a reader that knows which rows it needs. journal/decisions/range-planner.md has the measurements.
type replyBudget struct {
	// usualCount is what the walk's average implies for the missing rows, which the sources' own estimates far exceed between
	// two clusters of matches. trustedCount grows with the matches that the estimates rest on.
	usualCount, trustedCount float64
	isUnlimited              bool
}

func (w *Walk) newReplyBudget() replyBudget {
	total := w.countConsumedReplies()
	matchCount := float64(1 + w.state.RowOffset)
	return replyBudget{
		usualCount:   total * float64(w.pageSize-len(w.page.Rows)) / matchCount,
		trustedCount: freeReplies + float64(w.getSearchGrowth()*total*matchCount),
		isUnlimited:  w.options.ReadAhead > 0,
	}
}

// getMaxReplies returns the bound for a page that is expected to take expectedCount replies of sourceCount sources.
func (b replyBudget) getMaxReplies(expectedCount, sourceCount float64) float64 {
	if b.isUnlimited {
		return math.Inf(1)
	}
	count := min(expectedCount, b.usualCount)
	count += min(float64(spareReplyShare*count), float64(maxSpareReplies*sourceCount))
	return min(count, b.trustedCount) + float64(freeRepliesPerSource*sourceCount)
}
