package rest

import (
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// tieOverlap is the number of rows before a position in a long run that a request reads again.
const tieOverlap = 3

// endOfRunHash stands for a successor beyond the end of a run.
const endOfRunHash = 1

// timedRow is a row of a reply in a time order.
type timedRow struct {
	item   gjson.Result
	time   time.Time
	idHash uint64
}

// timeWindow holds consecutive rows of the request that seeks to position. Its methods perform no I/O.
type timeWindow struct {
	position timeCursor
	// direction is 1 in the order oldest and -1 in the order newest.
	direction int
	// maxShortRun is the length of the longest run whose cursors hold a tieSet.
	maxShortRun int
	rows        []timedRow
	// offset is that of the request that gave the first row. Empty pages may lie between position.offset and it.
	offset int64
	// isLast is true if no row follows rows.
	isLast bool
}

func (w *timeWindow) compareTimes(left, right time.Time) int {
	return w.direction * left.Compare(right)
}

// findRun returns the bounds of the rows that have the time instant.
func (w *timeWindow) findRun(instant time.Time) (start, end int) {
	start, _ = slices.BinarySearchFunc(w.rows, instant, func(row timedRow, target time.Time) int { return w.compareTimes(row.time, target) })
	for end = start; end < len(w.rows) && w.rows[end].time.Equal(instant); {
		end++
	}
	return start, end
}

func (w *timeWindow) endsRun(end int) bool { return end < len(w.rows) || w.isLast }

// selection is what a window can deliver.
type selection struct {
	entries []entry
	// isLast is true if entries end the stream.
	isLast bool
	// retry, if there are no entries, is an equivalent position whose request reaches further. If it is nil, only
	// more rows in this window can help.
	retry *timeCursor
}

// selectEntries returns the rows after the position whose cursors the window determines. A cursor depends on the rest
// of a short run, and on two successors in a long one, so the last rows wait for the next request.
func (w *timeWindow) selectEntries() (selection, error) {
	position := w.position
	start, end := w.findRun(position.time)
	// Only an earlier row proves that deletions have not moved rows of the run to before the offset.
	hasRunStart := start > 0 || position.offset == 0
	isLong := end-start > w.maxShortRun
	var entries []entry
	switch {
	case position.hasTieSet && !hasRunStart:
		return w.retryAt(0), nil
	case position.hasTieSet && !isLong && !w.endsRun(end):
		return w.skipRows(start - 1), nil
	case position.hasTieSet && (!isLong || position.consumed == 0):
		entries = w.buildRunEntries(start, end, position.consumed)
	case hasRunStart && start == end && w.endsRun(end):
	default:
		next := w.findSuccessor(start, end)
		switch {
		case next >= 0:
			entries = w.buildLongRunEntries(next, start, end)
		case !w.endsRun(end):
			w.position.hasTieSet = false
			return w.skipRows(len(w.rows) - tieOverlap), nil
		case !hasRunStart && !position.isSecondPass:
			position.offset = 0
			position.isSecondPass = true
			return selection{retry: &position}, nil
		default:
			return selection{}, source.Errorf(api.SourceChanged, "the position is not found among more than %d rows of equal "+
				"time: the rows around it were deleted, or the API reorders ties; add the id to orders", w.maxShortRun)
		}
		if len(entries) == 0 && !w.endsRun(end) {
			return w.skipRows(next - 1 - tieOverlap), nil
		}
	}
	return w.appendLaterRuns(entries, end), nil
}

// appendLaterRuns adds the runs from the index start on to the entries of the position's own run.
func (w *timeWindow) appendLaterRuns(entries []entry, start int) selection {
	for start < len(w.rows) {
		_, end := w.findRun(w.rows[start].time)
		if !w.endsRun(end) && end-start <= w.maxShortRun {
			break
		}
		entries, start = append(entries, w.buildRunEntries(start, end, 0)...), end
	}
	if len(entries) == 0 && start > 0 && start < len(w.rows) {
		return selection{retry: new(newCursorBefore(w.rows[start].time))}
	}
	return selection{entries: entries, isLast: w.isLast}
}

func (w *timeWindow) retryAt(offset int64) selection {
	retry := w.position
	retry.offset = offset
	return selection{retry: &retry}
}

func (w *timeWindow) skipRows(rowCount int) selection {
	if rowCount <= 0 {
		return selection{}
	}
	return w.retryAt(w.offset + int64(rowCount))
}

// buildRunEntries returns the rows of a run that are not in consumed. The window holds the start of the run.
func (w *timeWindow) buildRunEntries(start, end int, consumed tieSet) []entry {
	run := w.rows[start:end]
	if len(run) == 1 && consumed == 0 {
		return []entry{run[0].buildEntry(timeCursor{})}
	}
	var basis []tieSet
	if len(run) <= w.maxShortRun {
		basis = buildTieBasis(run)
	}
	if basis == nil {
		firstIndex := slices.IndexFunc(run, func(row timedRow) bool { return !consumed.contains(row.idHash) })
		if firstIndex < 0 {
			return nil
		}
		return w.buildLongRunEntries(start+firstIndex, start, end)
	}
	var entries []entry
	cursor := timeCursor{hasTieSet: true, consumed: consumed}
	for index, row := range run {
		if !consumed.contains(row.idHash) {
			cursor.consumed ^= basis[index]
			entries = append(entries, row.buildEntry(cursor))
		}
	}
	return entries
}

// buildLongRunEntries returns the rows of a run from the index next on.
func (w *timeWindow) buildLongRunEntries(next, start, end int) []entry {
	var entries []entry
	for index := next; index < end && (index+2 < end || w.endsRun(end)); index++ {
		row := w.rows[index]
		precedingRowCount := int64(index - start)
		if row.time.Equal(w.position.time) { // The next request has the same bound as this one.
			precedingRowCount = w.offset + int64(index)
		}
		cursor := timeCursor{
			offset:          max(precedingRowCount-tieOverlap, 0),
			successorHashes: [2]uint32{w.getSuccessorHash(index+1, end), w.getSuccessorHash(index+2, end)},
		}
		added := row.buildEntry(cursor)
		if index == end-1 {
			afterRun := newCursorAfter(row.time, w.direction)
			afterRun.offset = cursor.offset
			added.cursor = afterRun.encode()
		}
		entries = append(entries, added)
	}
	return entries
}

func (r timedRow) buildEntry(cursor timeCursor) entry {
	cursor.time = r.time
	cursor.anchorHash = uint32(r.idHash)
	return entry{item: r.item, time: r.time, cursor: cursor.encode()}
}

// getSuccessorHash returns what timeCursor.successorHashes holds for the row at index, in a run that ends at end.
// It returns 0 for a row beyond the window.
func (w *timeWindow) getSuccessorHash(index, end int) uint32 {
	switch {
	case index < end:
		return max(uint32(w.rows[index].idHash>>(64-successorWidth)), endOfRunHash+1)
	case w.endsRun(end):
		return endOfRunHash
	default:
		return 0
	}
}

// findSuccessor returns the index of the first row after the position, or -1. Two of the three rows that the cursor
// records must still be adjacent: one row alone may have moved.
func (w *timeWindow) findSuccessor(start, end int) int {
	position := &w.position
	findAnchor := func(from int) int {
		return slices.IndexFunc(w.rows[from:end], func(row timedRow) bool { return uint32(row.idHash) == position.anchorHash })
	}
	if index := findAnchor(start); index >= 0 {
		next := start + index + 1
		if hash := w.getSuccessorHash(next, end); position.successorHashes[0] == 0 || slices.Contains(position.successorHashes[:], hash) {
			return next
		}
	}
	for next := start; next < end; next++ {
		if position.successorHashes == [2]uint32{w.getSuccessorHash(next, end), w.getSuccessorHash(next+1, end)} && findAnchor(next) < 0 {
			return next
		}
	}
	return -1
}
