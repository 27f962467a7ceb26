package rest

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/source"
)

// tieOverlap is the number of rows before a position in a long run that a request reads again.
const tieOverlap = 3

// endOfRunHash stands for a successor beyond the end of a run.
const endOfRunHash = 1

// reorderedRowHash is the hash of a fictitious row. It is a member of a tieSet once a consumed row without a stated time has followed the anchor.
const reorderedRowHash = 1 << (tieSetWidth - 1)

// timedRow is a row of a reply in a time order.
type timedRow struct {
	item   gjson.Result
	time   time.Time
	idHash uint64
	// hasStatedTime is false if the row's own time cannot be read, and time comes from inferTime.
	hasStatedTime bool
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
	// marksUnstatedTimes is true if any row without a stated time may have been consumed.
	marksUnstatedTimes bool
	// nullKeys is the declaration by which rows without a time get one, or empty if they keep their index by inferTime.
	nullKeys source.NullKeys
	// hasNullRow is true if rows has one without a readable time.
	hasNullRow bool
	// isSequential is true if no request has a bound on time.
	isSequential bool
	// isUnverified is true once the position was sought by the rows around it, which other ties may have crossed.
	isUnverified bool
	// stepRowCount is the distance by which a request without a bound goes back to find the start of a run.
	stepRowCount int
}

func (w *timeWindow) clearRows() { w.rows, w.hasNullRow = nil, false }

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

// findStatedTime returns the index of the last row before end that has a stated time, or -1.
func (w *timeWindow) findStatedTime(end int) int {
	index := end - 1
	for index >= 0 && !w.rows[index].hasStatedTime {
		index--
	}
	return index
}

// countTies returns the number of rows from start, where a run starts, to end. It leaves out the first ones that state no time, since they may
// belong to an earlier run.
func (w *timeWindow) countTies(start, end int) int {
	for start < end && !w.rows[start].hasStatedTime && hasFourDigitYear(w.rows[start].time) {
		start++
	}
	return end - start
}

// getRestartCount returns timeCursor.restartCount for the run of the row at index.
func (w *timeWindow) getRestartCount(index int) int {
	if w.rows[index].time.Equal(w.position.time) {
		return w.position.restartCount
	}
	return 0
}

// selection is what a window can deliver.
type selection struct {
	entries []entry
	// isLast is true if entries end the stream.
	isLast bool
	// retry, if there are no entries, is an equivalent position whose request reaches further. If it is nil, only
	// more rows in this window can help.
	retry *timeCursor
	// isLost is true if the run does not hold the position, and must be delivered again.
	isLost bool
}

// selectEntries returns the rows after the position whose cursors the window determines. A cursor depends on the rest
// of a short run, and on two successors in a long one, so the last rows wait for the next request.
func (w *timeWindow) selectEntries() selection {
	start, end := w.findRun(w.position.time)
	position := w.convertAnchorToTieSet(start, end)
	w.marksUnstatedTimes = w.position.consumed.contains(reorderedRowHash) || w.hasMemberAfterAnchor(start, end)
	// Only an earlier row proves that deletions have not moved rows of the run to before the offset.
	hasRunStart := start > 0 || position.offset == 0
	if position.followsUntimedRow && position.anchorHash != 0 && hasRunStart && w.endsRun(end) {
		w.position.marksUntimedRows = position.marksUntimedRows || w.findAnchor(start, end) < 0
	}
	isLong := end-start > w.maxShortRun
	if moved, isNeeded := w.seekRunStart(position, start, end); isNeeded {
		return moved
	}
	var entries []entry
	switch {
	case position.isAtRestart():
		entries = w.buildLongRunEntries(start, start, end)
	case position.hasTieSet && isLong && w.hasAmbiguousStart(start, end): // Only a restart marks the rows of later replies too.
		return selection{retry: &timeCursor{time: position.time, restartCount: 1}}
	case position.hasTieSet && (!isLong || position.consumed == 0):
		entries = w.buildRunEntries(start, end, position.consumed)
	case hasRunStart && start == end && w.endsRun(end):
	default:
		return w.selectAfterAnchor(start, end, hasRunStart)
	}
	return w.appendLaterRuns(entries, end)
}

// seekRunStart returns the selection that leads to a window with the whole run of position, which is from start to end in w, if
// position needs that and w lacks it.
func (w *timeWindow) seekRunStart(position timeCursor, start, end int) (_ selection, isNeeded bool) {
	hasRunStart, needsRunStart := start > 0 || position.offset == 0, position.hasTieSet || position.isAtRestart()
	switch {
	case needsRunStart && start < end && !w.endsRun(end) && w.findStatedTime(end) < start && hasFourDigitYear(position.time):
		return selection{}, true // Only a stated time shows whether these rows precede the position.
	case !hasRunStart && w.readsByOffset(position.time) && (needsRunStart || position.isAnchorOnly() && start == end):
		return w.retryAt(max(position.offset-int64(w.stepRowCount), 0)), true
	case !needsRunStart:
		return selection{}, false
	case !hasRunStart:
		return w.retryAt(0), true
	case end-start > w.maxShortRun || w.endsRun(end):
		return selection{}, false
	case w.isSequential:
		return w.skipRows(w.findStatedTime(start)), true
	}
	return w.skipRows(start - 1), true
}

// hasMemberAfterAnchor reports whether a consumed row without a stated time follows the anchor of the run from start to end. If the anchor is
// such a row too, it may have ended that run with ties of the next one.
func (w *timeWindow) hasMemberAfterAnchor(start, end int) bool {
	anchorIndex := w.findAnchor(start, end)
	hasUnreadTime := slices.ContainsFunc(w.rows[start:end], func(row timedRow) bool { return row.hasStatedTime && !w.position.consumed.contains(row.idHash) })
	if end < len(w.rows) && !hasUnreadTime && (anchorIndex < 0 || !w.rows[anchorIndex].hasStatedTime) {
		if _, nextEnd := w.findRun(w.rows[end].time); nextEnd-end <= w.maxShortRun {
			end = nextEnd
		}
	}
	return slices.ContainsFunc(w.rows[max(start, anchorIndex+1):end], func(row timedRow) bool {
		return !row.hasStatedTime && w.position.consumed.contains(row.idHash)
	})
}

// convertAnchorToTieSet returns the position. If that follows a single row that others have joined since, it gets a tieSet, so that those
// may be reordered.
func (w *timeWindow) convertAnchorToTieSet(start, end int) timeCursor {
	position := w.position
	anchorIndex := w.findAnchor(start, end)
	leadsRun := anchorIndex >= 0 && w.findStatedTime(anchorIndex) < start && (start > 0 || position.offset == 0)
	if !position.isAnchorOnly() || !leadsRun || end-start < 2 || end-start > w.maxShortRun {
		return position
	}
	if basis := buildTieBasis(w.rows[start:end]); basis != nil {
		position.hasTieSet = true
		position.consumed = basis[anchorIndex-start]
	}
	return position
}

// selectAfterAnchor is selectEntries for a position that the rows around it identify, in the run from start to end.
func (w *timeWindow) selectAfterAnchor(start, end int, hasRunStart bool) selection {
	position := w.position
	var entries []entry
	if position.hasTieSet { // Its count includes the members after the anchor.
		w.position.consumedCount = 0
	}
	w.position.hasTieSet = false // A retry goes on by the anchor, since a tieSet leads back to the start of the run.
	w.isUnverified = w.isUnverified || !position.isAnchorOnly() || end-start > 1
	next := w.findSuccessor(start, end)
	switch {
	case next >= 0:
		entries = w.buildLongRunEntries(next, start, end)
	case !w.endsRun(end):
		return w.skipRows(len(w.rows) - tieOverlap)
	case !hasRunStart && !position.isSecondPass:
		position.offset = 0
		position.isSecondPass = true
		return selection{retry: &position}
	default:
		return selection{isLost: true}
	}
	if len(entries) == 0 && !w.endsRun(end) {
		return w.skipRows(next - 1 - tieOverlap)
	}
	return w.appendLaterRuns(entries, end)
}

// hasAmbiguousStart reports whether a position before its run is followed by rows that may belong to an earlier one.
func (w *timeWindow) hasAmbiguousStart(start, end int) bool {
	return w.position.consumed == 0 && start < end && !w.rows[start].hasStatedTime && hasFourDigitYear(w.position.time)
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
	// A request from the next run's time could return the rows before it again if their times are not stated.
	if len(entries) == 0 && start > 0 && start < len(w.rows) && w.rows[start-1].hasStatedTime {
		retry := newCursorBefore(w.rows[start].time)
		if w.readsByOffset(retry.time) {
			retry.offset = w.offset + int64(start-1)
		}
		return selection{retry: &retry}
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

// buildRunEntries returns the rows of a run that are not in consumed. The window holds the start of the run. The rows without a
// stated time just before it may have its time, and then lead the next reply, so its cursors name them as consumed.
func (w *timeWindow) buildRunEntries(start, end int, consumed tieSet) []entry {
	setStart := w.findStatedTime(start) + 1
	if setStart == start && end-start == 1 && consumed == 0 && w.rows[start].hasStatedTime {
		return []entry{w.buildEntry(start, timeCursor{})}
	}
	anchorIndex := w.findAnchor(start, end)
	unreadIndexes, hasInsertedMember := w.listUnreadIndexes(start, end, consumed)
	rows, basis := w.buildRunBasis(setStart, end)
	switch {
	case len(unreadIndexes) == 0:
		return nil
	case basis == nil:
		return w.buildLongRunEntries(unreadIndexes[0], start, end)
	}
	cursor := timeCursor{hasTieSet: true, consumed: consumed}
	setMembership := func(rank int, isMember bool) {
		if cursor.consumed.contains(rows[rank].idHash) != isMember {
			cursor.consumed ^= basis[rank]
		}
	}
	for rank := range rows {
		// Without the anchor, a member stays one, so that a later reply marks it too.
		index := setStart + rank
		if index < start || index >= end || anchorIndex >= 0 && !rows[rank].hasStatedTime && slices.Contains(unreadIndexes, index) {
			setMembership(rank, index < start || rows[rank].idHash == reorderedRowHash)
		}
	}
	var entries []entry
	settledEnd := w.findSettledEnd(end)
	for _, index := range unreadIndexes {
		if index < settledEnd {
			setMembership(index-setStart, true)
			cursor.anchorHash, cursor.consumedCount = 0, w.countMembers(start, end, cursor.consumed)
			if hasInsertedMember {
				cursor.consumedCount = w.countMembers(start, index+1, cursor.consumed)
			}
			if index < anchorIndex && !w.rows[index].hasStatedTime { // It may be a tie of the previous run, and leave this one again.
				cursor.anchorHash = w.position.anchorHash
			}
			added := w.buildEntry(index, cursor)
			added.mayRepeat = added.mayRepeat || consumed.contains(w.rows[index].idHash)
			entries = append(entries, added)
		}
	}
	return entries
}

// listUnreadIndexes returns the rows of the run from start to end that may be unread. An inserted row has an arbitrary membership in
// consumed, and so has one without a stated time, which can have joined this run from the next one.
func (w *timeWindow) listUnreadIndexes(start, end int, consumed tieSet) (indexes []int, hasInsertedMember bool) {
	anchorIndex := w.findAnchor(start, end)
	hasInsertedMember = w.position.consumedCount > 0 && w.countMembers(start, end, consumed) > w.position.consumedCount
	for index := start; index < end; index++ {
		if row := w.rows[index]; !consumed.contains(row.idHash) || (!row.hasStatedTime || hasInsertedMember) && index > anchorIndex {
			indexes = append(indexes, index)
		}
	}
	return indexes, hasInsertedMember
}

// countMembers returns the number of members of set that have a stated time, among the rows from start to end.
func (w *timeWindow) countMembers(start, end int, set tieSet) (count int) {
	for _, row := range w.rows[start:end] {
		if row.hasStatedTime && set.contains(row.idHash) {
			count++
		}
	}
	return count
}

// buildRunBasis returns the rows from start to end and the later ones that state no time, and their buildTieBasis. The basis is nil
// if the rows are too many, or if rows that state no time may precede the window.
func (w *timeWindow) buildRunBasis(start, end int) ([]timedRow, []tieSet) {
	if end-start > w.maxShortRun || start == 0 && w.position.offset > 0 {
		return nil, nil
	}
	rows := slices.Clip(w.rows[start:end])
	for _, row := range w.rows[end:] {
		if !row.hasStatedTime && len(rows) < maxTieSetSize {
			rows = append(rows, row)
		}
	}
	if w.marksUnstatedTimes {
		rows = append(rows, timedRow{idHash: reorderedRowHash})
	}
	return rows, buildTieBasis(rows)
}

// findSettledEnd returns end, the end of a run, unless the window cuts a short run after it. The last rows that state no time may be
// ties of that run, so they then wait for a window that holds all of those.
func (w *timeWindow) findSettledEnd(end int) int {
	if end < len(w.rows) {
		if _, nextEnd := w.findRun(w.rows[end].time); !w.endsRun(nextEnd) && nextEnd-end <= w.maxShortRun {
			return w.findStatedTime(end) + 1
		}
	}
	return end
}

// buildLongRunEntries returns the rows of a run from the index next on.
func (w *timeWindow) buildLongRunEntries(next, start, end int) []entry {
	var entries []entry
	for index := next; index < end && (index+2 < end || w.endsRun(end)); index++ {
		row := w.rows[index]
		precedingRowCount := int64(index - start)
		if row.time.Equal(w.position.time) || w.readsByOffset(row.time) { // The next request has the same bound as this one.
			precedingRowCount = w.offset + int64(index)
		}
		cursor := timeCursor{
			offset:          max(precedingRowCount-tieOverlap, 0),
			successorHashes: [2]uint32{w.getSuccessorHash(index+1, end), w.getSuccessorHash(index+2, end)},
		}
		if start > 0 || w.position.offset == 0 {
			cursor.consumedCount = w.countTies(start, index+1)
		} else if w.position.consumedCount > 0 && row.time.Equal(w.position.time) {
			cursor.consumedCount = w.position.consumedCount + index + 1 - next
		}
		added := w.buildEntry(index, cursor)
		if index == end-1 && row.hasStatedTime && hasFourDigitYear(row.time) {
			afterRun := newCursorAfter(row.time, w.direction)
			afterRun.offset, afterRun.marksUntimedRows = cursor.offset, w.position.marksUntimedRows
			added.cursor = afterRun.encode()
		}
		entries = append(entries, added)
	}
	return entries
}

// buildEntry completes cursor by the row at index, and returns that row's entry.
func (w *timeWindow) buildEntry(index int, cursor timeCursor) entry {
	row := w.rows[index]
	cursor.time = row.time
	cursor.anchorHash = cmp.Or(cursor.anchorHash, uint32(row.idHash))
	cursor.restartCount = w.getRestartCount(index)
	cursor.followsUntimedRow = w.isSequential && !row.hasStatedTime
	cursor.marksUntimedRows = w.position.marksUntimedRows
	if w.readsByOffset(row.time) && cursor.successorHashes == [2]uint32{} { // The next reply must hold a row before the run.
		start, _ := w.findRun(row.time)
		cursor.offset = max(w.offset+int64(w.findStatedTime(start)-tieOverlap), 0)
	}
	// No row before it in its run states the time, so it may belong to an earlier run.
	previous := w.findStatedTime(index + 1)
	hasUnknownRun := hasFourDigitYear(row.time) && (previous < 0 && w.position.offset == 0 || previous >= 0 && !w.rows[previous].time.Equal(row.time))
	mayRepeat := cursor.restartCount > 0 || hasUnknownRun ||
		(w.marksUnstatedTimes || cursor.marksUntimedRows) && !row.hasStatedTime
	return entry{item: row.item, time: row.time, cursor: cursor.encode(), mayRepeat: mayRepeat}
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

// findAnchor returns the index of the last consumed row if that is between start and end, and otherwise -1.
func (w *timeWindow) findAnchor(start, end int) int {
	index := slices.IndexFunc(w.rows[start:end], func(row timedRow) bool { return uint32(row.idHash) == w.position.anchorHash })
	if index < 0 {
		return -1
	}
	return start + index
}

// findSuccessor returns the index of the first row after the position, or -1. Two of the three rows that the cursor
// records must still be adjacent: one row alone may have moved.
func (w *timeWindow) findSuccessor(start, end int) int {
	position := &w.position
	if index := w.findAnchor(start, end); index >= 0 {
		next := index + 1
		if hash := w.getSuccessorHash(next, end); position.successorHashes[0] == 0 || slices.Contains(position.successorHashes[:], hash) {
			return next
		}
	}
	for next := start; next < end; next++ {
		if position.successorHashes == [2]uint32{w.getSuccessorHash(next, end), w.getSuccessorHash(next+1, end)} && w.findAnchor(next, end) < 0 {
			return next
		}
	}
	return -1
}
