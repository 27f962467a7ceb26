package merge

import (
	"math"

	"github.com/fedsearch/fedsearch/internal/plan"
	"github.com/fedsearch/fedsearch/internal/scan"
)

const maxForecastWindows = 32

// forecastTurns asks each source whose turn comes within the page for whole source pages, until they hold its matches.
func (w *Walk) forecastTurns() {
	turnCounts := make([]int64, len(w.inputs))
	remaining := w.pageSize - len(w.page.Rows) + w.options.ReadAhead
	for index, idleCount := w.state.Turn, 0; remaining > 0 && idleCount < len(w.inputs); index = (index + 1) % len(w.inputs) {
		if idleCount++; w.takesTurns(index, w.state.Sources[index].Position.RowCount) {
			turnCounts[index]++
			remaining, idleCount = remaining-1, 0
		}
	}
	for index, turnCount := range turnCounts {
		if turnCount > 0 && !w.isLastBatch(index) {
			w.request(index, scan.Demand{MinRows: turnCount, MinMatches: turnCount, MaxRows: math.MaxInt32})
		}
	}
}

// EstimateMatchGap returns the expected number of rows for each match of the source.
func (s *SourceState) EstimateMatchGap(*plan.Source) float64 { return s.MatchGap.GetRows() }
