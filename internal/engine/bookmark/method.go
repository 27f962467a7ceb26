package bookmark

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
)

// arrivalRowCount is the number of rows that are read after the former end of a source. If more have arrived, or one of them
// matches, the page is merged again.
const arrivalRowCount = 16

// selectMethod chooses how to fetch matches, which lie in batches. It reports whether the stream has to start after the last row
// of batches.
func (s *sourceReads) selectMethod(definition *stream.Definition, batches []*iterator.Batch, matches []streamMatch, scope Scope) (skipsToEnd bool) {
	neededRowCount := countRows(batches)
	s.streamRowCount = neededRowCount + arrivalRowCount
	if !s.hasEnded {
		last := matches[len(matches)-1]
		batches = batches[:last.batchIndex+1]
		neededRowCount = last.index + 1
		s.streamRowCount = neededRowCount
	}
	s.streamBatchCount = len(batches)

	hasLocators := s.matchCount > 0 && !slices.ContainsFunc(matches, func(match streamMatch) bool { return !canStoreLocator(match.Locator) })
	isSparse := neededRowCount > maxDenseRowsPerMatch*s.matchCount
	if !hasLocators || scope == ScopeSparse {
		isSparse = isSparse || definition.Capabilities.AppliesWholeFilter // A gateway does not send the rows that it scans.
	}
	switch {
	case scope == ScopeNone || scope == ScopeSparse && !isSparse:
		return false
	case hasLocators:
		for _, match := range matches {
			s.locators = append(s.locators, match.Locator)
		}
	case s.matchCount == 0:
	case definition.Capabilities.AppliesWholeFilter:
		if neededRowCount > maxDenseRowsPerMatch*s.matchCount {
			s.selections = planSiteSelections(definition, batches, matches)
		}
	default:
		s.selections = planSelections(definition, batches, matches, isSparse, scope)
	}
	if s.countStreamMatches() > 0 {
		return false
	}
	s.streamRowCount = arrivalRowCount
	s.streamBatchCount = 1
	return s.hasEnded
}

// planSelections returns the selections of matches, or nil if the stream is as good or scope forbids them.
func planSelections(definition *stream.Definition, batches []*iterator.Batch, matches []streamMatch, isSparse bool, scope Scope) []selection {
	repetitions := groupMatches(definition, matches, false)
	if areTightRanges(repetitions, len(matches)) {
		return repetitions
	}
	hasTightRange := definition.RangePushdown == query.PushdownExact || isSparse && !batches[len(batches)-1].IsRangeLoose
	selections := groupMatches(definition, matches, definition.Class == iterator.ClassSeekable && definition.AllowsRanges() && definition.PushesRangeEnd && hasTightRange)
	// The stream takes no space and follows rows that have shifted, but it may read a fixed page twice.
	isStreamAsGood := len(batches) == 1 && len(selections) == 1 && !definition.Capabilities.FixedPageSize
	hasCursors := slices.ContainsFunc(selections, func(selected selection) bool { return selected.request != nil })
	if hasCursors && (isStreamAsGood || scope != ScopeAll || definition.IsGuarded()) {
		return nil
	}
	return selections
}

// areTightRanges reports whether repetitions are ranges with few spare rows, and with no cursor that could expire. They are then
// better than new ranges, for which the source might send a short reply.
func areTightRanges(repetitions []selection, matchCount int) bool {
	rowCount := 0
	for _, repetition := range repetitions {
		if repetition.request.Cursor.Valid || !repetition.request.StartKey.HasValue() {
			return false
		}
		rowCount += repetition.request.Limit
	}
	return rowCount <= maxDenseRowsPerMatch*matchCount
}

func countRows(batches []*iterator.Batch) (rowCount int) {
	for _, batch := range batches {
		rowCount += batch.RowCount
	}
	return rowCount
}

// streamMatch is a match with its position in a stream. Indexes count rows from the first that the page read.
type streamMatch struct {
	*iterator.Match
	index, batchIndex int
	// run is nil in a stream without keys.
	run *tieRun
}

// tieRun is the rows from start up to end, which share key. It may continue after the last row that the page read.
type tieRun struct {
	key        iterator.Key
	start, end int
}

// listMatches finds delivered among the matches of batches. The merge passes over a match that has arrived behind its position.
func listMatches(batches []*iterator.Batch, delivered []*iterator.Match) []streamMatch {
	matches := make([]streamMatch, 0, len(delivered))
	var run *tieRun
	batchStart := 0
	for batchIndex, batch := range batches {
		if run != nil && run.end == batchStart {
			run.extend(batch.Rows, batchStart)
		}
		for matchIndex := range batch.Matches {
			match := &batch.Matches[matchIndex]
			if len(matches) == len(delivered) || match != delivered[len(matches)] {
				continue
			}
			index := batchStart + match.Index
			if batch.Rows != nil && (run == nil || index >= run.end) {
				run = findRun(batch, match.Index, batchStart)
			}
			if match.TieRank > 0 { // The ties after the last match of the run are unknown.
				if run == nil || run.key != match.Key {
					run = &tieRun{key: match.Key, start: index - int(match.TieRank-1)}
				}
				run.end = index + 1
			}
			matches = append(matches, streamMatch{Match: match, index: index, batchIndex: batchIndex, run: run})
		}
		batchStart += batch.RowCount
	}
	return matches
}

// findRun returns the run of the row at offset in batch, whose first row has the index batchStart.
func findRun(batch *iterator.Batch, offset, batchStart int) *tieRun {
	run := &tieRun{key: batch.Rows[offset].Key, end: batchStart + offset}
	run.extend(batch.Rows, batchStart)
	for offset > 0 && batch.Rows[offset-1].Key == run.key {
		offset--
	}
	run.start = batchStart + offset
	if offset == 0 {
		run.start -= batch.EarlierTieCount
	}
	return run
}

func (r *tieRun) extend(rows []iterator.ScannedRow, batchStart int) {
	for r.end-batchStart < len(rows) && rows[r.end-batchStart].Key == r.key {
		r.end++
	}
}
