package iterator

import (
	"slices"
	"sort"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// In a stream without any order, insertions and deletions shift the anchor, and an edit can move it past other rows. To
// go on from a moved anchor would skip or repeat those. So the position is accepted only in these cases:
//
//  1. The anchor is at its expected index, beside the rows that it was beside.
//  2. It is unedited, and still precedes its successor.
//  3. It is unedited, still follows its predecessors, and has passed neither its successor nor a consumed row.
//  4. It is missing, and the successor directly follows the predecessors, which have not moved to the head.
//
// If a search from the first row finds none of them, the page fails with source_changed. If it finds the unedited
// anchor after other rows than its predecessors, or wherever insertions alone can have put it, the stream instead starts
// again with marks, once. If the anchor is the only consumed row, the stream starts again with a mark on that row alone.

const (
	// minSearchExcess is the least number of rows beyond the expected index that a search from the first row reads.
	minSearchExcess = 10_000
	// hashMargin is the number of bits by which a match must exceed the number of indexes at which it is looked for.
	hashMargin = 14
	// predecessorRunLength is the number of fingerprints that identify the rows before an anchor.
	predecessorRunLength = 12
	// followingRowCount is the number of rows after a doubtful anchor that are read, and maxShuffledRows the number
	// that is compared with the consumed ones.
	followingRowCount, maxShuffledRows = 6, 24
)

// anchorLocator compares one window with a position.
type anchorLocator struct {
	*anchorProof
	*window
}

func (p *anchorProof) locate(rows *window) (location, error) {
	l := anchorLocator{anchorProof: p, window: rows}
	if p.contract.IsOrderedByID() {
		if p.keptTrends = keepTrends(p.getDeclaredTrends(), rows.rows); p.keptTrends == 0 {
			return missed, p.newIDOrderError()
		}
	}
	found, err := l.findCut()
	if err == nil && found.outcome == outcomeFound && !p.contract.IsOrderedByID() &&
		hasDuplicates(rows.rows[max(found.cut-1, 0):]) {
		return missed, newLeadBackError()
	}
	return found, err
}

func (p *anchorProof) newIDOrderError() error {
	return source.Errorf(
		api.SourceCursorLoop,
		"row %d or one near it is out of the order that ordered_by declares",
		p.rowCount+1,
	)
}

func (l *anchorLocator) findCut() (location, error) {
	switch {
	case l.start == startAfterAnchor:
		if l.canCompareRows() && len(l.rows) > 0 && l.leadsBack(&ScannedRow{ID: l.lastID}, &l.rows[0]) {
			return missed, l.newIDOrderError()
		}
		return location{}, nil
	case l.rowCount == 0:
		return l.locateFirstRow(), nil
	case l.canCompareRows():
		return l.locateByID(), nil
	}
	index := l.findAnchor()
	if found, isDecided := l.locateByAnchor(index); isDecided {
		return found, nil
	}
	if found, isDecided := l.locateBySuccessor(); isDecided {
		return found, nil
	}
	return l.continueSearch(index >= 0)
}

// locateFirstRow finds the first row with at least startKey.
func (l *anchorLocator) locateFirstRow() location {
	cut := slices.IndexFunc(l.rows, func(row ScannedRow) bool { return row.Key.Compare(l.startKey) >= 0 })
	switch {
	case cut < 0 && !l.isLast:
		return location{outcome: outcomeAhead, firstEvidence: len(l.rows)}
	case cut < 0:
		cut = len(l.rows)
	}
	if cut == 0 && l.start != startOfSelection {
		return missed
	}
	return location{cut: cut, firstEvidence: max(cut-1, 0)}
}

// locateByID finds the last row whose id does not follow that of the anchor.
func (l *anchorLocator) locateByID() location {
	cut := sort.Search(len(l.rows), func(index int) bool { return l.isIDBefore(l.lastID, l.rows[index].ID) })
	hasAnchor := cut > 0 && l.rows[cut-1].ID == l.lastID
	switch {
	case hasAnchor:
	case cut == len(l.rows) && !l.isLast:
		return location{outcome: outcomeAhead, firstEvidence: len(l.rows)}
	// In the bytewise order, which the stream has kept too, the rows before cut are unread.
	case cut > 0 && !l.isIDAlwaysBefore(l.rows[cut-1].ID, l.lastID):
		return l.restartMarked()
	case l.start == startOfSelection:
	// If no row follows, either the remaining rows and the anchor were deleted, or the cursor is wrong.
	case cut == 0, cut == len(l.rows) && !l.isWholeSearch:
		return missed
	}
	l.updateRowCount(cut)
	return location{cut: cut, firstEvidence: max(cut-1, 0), hasAnchor: hasAnchor}
}

// updateRowCount makes rowCount the index of cut in the stream, if that is known.
func (l *anchorLocator) updateRowCount(cut int) {
	switch {
	case l.contract.IsAddressable() || l.start == startOfSelection && l.maxRank == 0:
		l.rowCount = max(l.firstIndex+int64(cut), 1)
	case l.isWholeSearch && l.maxRank == 0: // In a cycle, the epochs of the ranks must grow with the consumed rows.
		l.rowCount = max(l.rowCount+l.getShift(cut), 1)
	}
}

func (l *anchorLocator) getShift(cut int) int64 { return int64(cut) - l.expectedCut }

// findAnchor returns the index of the anchor, or -1. A short hash counts only near the expected index, or beside known
// rows.
func (l *anchorLocator) findAnchor() int {
	unshiftedIndex := -1
	if cut := l.expectedCut; cut > 0 && cut <= int64(len(l.rows)) && l.anchor.matches(&l.rows[cut-1]) {
		// With other content, that row may have the short hash of the anchor by chance.
		if unshiftedIndex = int(cut) - 1; !l.isEdited(unshiftedIndex) || l.anchor.width == fullHashWidth {
			return unshiftedIndex
		}
	}
	for index := range l.rows {
		if !l.anchor.matches(&l.rows[index]) || unshiftedIndex >= 0 && l.isEdited(index) {
			continue
		}
		width, shift := int(l.anchor.width), l.getShift(index+1)
		if l.content != 0 && !l.isEdited(index) && l.hasDistinctContent(index) {
			width += 7
		}
		if l.precedesSuccessor(index+1) || index > 0 && l.predecessor.matches(&l.rows[index-1]) {
			width += shortHashWidth
		} else if l.hasOtherCandidate(index) {
			continue
		}
		if width >= hashMargin && max(shift, -shift) <= 1<<(width-hashMargin) {
			return index
		}
	}
	return unshiftedIndex
}

// hasOtherCandidate reports whether another unedited row than that at index has the hash of the anchor, so that one has it by chance.
func (l *anchorLocator) hasOtherCandidate(index int) bool {
	for other := range l.rows {
		if row := &l.rows[other]; l.anchor.matches(row) && row.Hash != l.rows[index].Hash && !l.isEdited(other) {
			return true
		}
	}
	return false
}

// hasDistinctContent reports whether no row near index has its ContentHash. That of a row which does not match covers only its time,
// and identifies no row if the source has none or many equal ones.
func (l *anchorLocator) hasDistinctContent(index int) bool {
	for other := max(index-followingRowCount, 0); other < min(index+followingRowCount, len(l.rows)); other++ {
		if other != index && l.rows[other].ContentHash == l.rows[index].ContentHash {
			return false
		}
	}
	return true
}

func (l *anchorLocator) isEdited(index int) bool {
	difference := l.rows[index].ContentHash ^ l.content
	return l.content != 0 && (uint8(difference) != 0 || l.content > 0xff && difference != 0)
}

func (l *anchorLocator) precedesSuccessor(cut int) bool {
	return cut < len(l.rows) && l.successor.matches(&l.rows[cut])
}

// hasOtherSuccessor reports whether the row at cut is known not to be the one that followed the anchor.
func (l *anchorLocator) hasOtherSuccessor(cut int) bool {
	return l.successor.isKnown() && !l.precedesSuccessor(cut) && (cut < len(l.rows) || l.isLast)
}

// followsPredecessors reports whether the rows before index, up to maxCount of them, are those that preceded the
// anchor.
func (l *anchorLocator) followsPredecessors(index, maxCount int) bool {
	if index > 0 && l.predecessor.isKnown() && !l.predecessor.matches(&l.rows[index-1]) {
		return false
	}
	return l.history[:max(len(l.history)-1, 0)].hasSameEnd(newHistory(l.rows[max(index-maxCount, 0):index]))
}

// lacksPredecessors reports whether the window starts too late to show the known rows before index, up to maxCount.
func (l *anchorLocator) lacksPredecessors(index, maxCount int) bool {
	knownCount := max(len(l.history)-1, min(int(l.predecessor.width), 1))
	return index < min(knownCount, maxCount) && l.start != startOfSelection
}

// precedesPredecessor reports whether the predecessor closely follows cut, as if the source had reordered ties of its
// sort.
func (l *anchorLocator) precedesPredecessor(cut int) bool {
	isBefore := cut > 1 && l.predecessor.matches(&l.rows[cut-2])
	return !isBefore && l.predecessor.find(l.rows[cut:min(cut+followingRowCount, len(l.rows))]) >= 0
}

// precedesFirstRow reports whether the former first row closely follows cut, which is too near the start for a run of
// predecessors.
func (l *anchorLocator) precedesFirstRow(cut int) bool {
	return l.rowCount <= maxShuffledRows && l.firstRow.find(l.rows[cut:min(cut+maxShuffledRows, len(l.rows))]) >= 0
}

// precedesConsumedRows reports whether the predecessor, or a run of the history, follows cut.
func (l *anchorLocator) precedesConsumedRows(cut int) bool {
	following := l.rows[cut:min(cut+maxShuffledRows, len(l.rows))]
	return l.predecessor.find(following) >= 0 || l.precedesFirstRow(cut) ||
		len(following) >= followingRowCount &&
			l.history.truncate(trendHistoryLength).contains(newHistory(following[:followingRowCount]))
}

// needRows asks for further rows, and keeps those that lead up to cut.
func (l *anchorLocator) needRows(cut int) location {
	keptCount := predecessorRunLength + 2
	if !l.successor.isKnown() && int64(cut+trendHistoryLength) > l.expectedCut {
		keptCount = max(keptCount, min(len(l.history), trendHistoryLength))
	}
	return location{outcome: outcomeAhead, firstEvidence: max(cut-keptCount, 0)}
}

// locateByAnchor applies the cases 1 to 3 to the anchor at index, which may be -1.
func (l *anchorLocator) locateByAnchor(index int) (_ location, isDecided bool) {
	cut := index + 1
	shift := l.getShift(cut)
	switch {
	case index < 0, l.hasRejectedAnchor && !l.precedesSuccessor(cut), l.hasFailedSearch && l.isEdited(index):
		return missed, false
	case l.contract.Class != ClassUnordered: // Its rows cannot move.
		return l.accept(cut), true
	case shift == 0 && l.isUnmoved(index):
		return l.accept(cut), true
	case shift == 0 && !l.isSearch:
		// The stored cursor still leads here. If it holds a key, a search can find the anchor at another index.
		l.content, l.wasReached = l.rows[index].ContentHash, !l.contract.IsAddressable()
	case l.isEdited(index):
		return missed, false
	}
	return l.locateByNeighbors(index)
}

// locateByNeighbors applies the cases 2 and 3 to the anchor at index, which is not known to be edited.
func (l *anchorLocator) locateByNeighbors(index int) (_ location, isDecided bool) {
	switch cut := index + 1; {
	case l.precedesSuccessor(cut) && (l.precedesPredecessor(cut) || l.precedesFirstRow(cut)):
		return missed, false
	case l.precedesSuccessor(cut):
		return l.locateShiftedAnchor(cut)
	case len(l.rows)-cut < followingRowCount && !l.isLast:
		return l.needRows(cut), true
	}
	return l.locateDetachedAnchor(index)
}

// isUnmoved reports whether the anchor, which is at its expected index, has no other neighbors.
func (l *anchorLocator) isUnmoved(index int) bool {
	cut := index + 1
	switch {
	case l.successor.isKnown() && (cut < len(l.rows) || l.isLast):
		return l.precedesSuccessor(cut)
	case index == 0:
		return !l.precedesPredecessor(cut)
	}
	return l.followsPredecessors(index, predecessorRunLength)
}

// locateDetachedAnchor applies case 3.
func (l *anchorLocator) locateDetachedAnchor(index int) (_ location, isDecided bool) {
	cut, comparedCount := index+1, predecessorRunLength
	isLate, hasOtherSuccessor := l.getShift(cut) > 0, l.hasOtherSuccessor(cut)
	if isLate && !hasOtherSuccessor { // Without a successor, only the rows before a block show that it has moved.
		comparedCount = trendHistoryLength - 1
	}
	switch {
	case isLate && hasOtherSuccessor && l.canRestartExactly(): // No predecessor shows whether it has passed the rows before it.
		return l.restartExactly(), true
	case l.mayHavePassedRows(index), l.precedesConsumedRows(cut):
		return missed, false
	case !l.followsPredecessors(index, comparedCount):
		// Rows were inserted shortly before the anchor, or it has passed them. An order of the ids shows an insertion only
		// if the predecessor is unchanged, since a swap with the next row can also restore that order.
		keepsPredecessor := index > 0 && l.predecessor.isKnown() && l.predecessor.matches(&l.rows[index-1])
		switch {
		case !l.isWholeSearch || !isLate:
			return missed, false
		case keepsPredecessor && cut > predecessorRunLength && keepTrends(l.keptTrends&idTrends, l.rows[:cut]) != 0:
		case l.marksRows, !l.followsConsumedRun(index): // A source that shuffles its rows would only repeat them.
			return missed, false
		default:
			return l.restartMarked(), true
		}
	case l.isWholeSearch && l.lacksPredecessors(index, 1): // An earlier window has held this index, and not the anchor.
		return missed, false
	case l.isWholeSearch:
	case l.lacksPredecessors(index, comparedCount), isLate && hasOtherSuccessor && l.start != startOfSelection:
		return missed, true
	}
	return l.locateShiftedAnchor(cut)
}

// followsConsumedRun reports whether some of the last consumed rows are still consecutive, shortly before index.
func (l *anchorLocator) followsConsumedRun(index int) bool {
	consumed := l.history.truncate(trendHistoryLength)
	earlier := newHistory(l.rows[max(index-trendHistoryLength, 0) : index+1])
	for end := followingRowCount; end <= len(earlier); end++ {
		if consumed.contains(earlier[end-followingRowCount : end]) {
			return true
		}
	}
	return false
}

// mayHavePassedRows reports whether the anchor at index follows its successor, or may have moved to the head.
func (l *anchorLocator) mayHavePassedRows(index int) bool {
	shift := l.getShift(index + 1)
	if shift == 0 && l.predecessor.isKnown() { // A faulty cursor may have given the successor.
		return false
	}
	isAtHead := shift < 0 && l.start == startOfSelection && index < min(len(l.history)-1, minComparedRows)
	return isAtHead && l.content == 0 || l.hasPassedSuccessor || l.isSuccessorAmong(l.rows[:index], l.expectedCut)
}

// locateShiftedAnchor accepts the anchor before cut, unless it has moved by more rows than the stream has otherwise. A
// bulk edit can move the consumed rows to the end together with the successor. The replies then equal those after an
// insertion into a shorter stream, so the explanation that changes fewer rows decides.
func (l *anchorLocator) locateShiftedAnchor(cut int) (_ location, isDecided bool) {
	maxFollowingCount := min(l.getShift(cut)-l.rowCount, l.contract.getNearbyRows())
	switch {
	// A move of all consumed rows changes the first one, and the rows that a loop has repeated add to the shift.
	case l.wasReached, l.hasSameStart, int64(len(l.rows)-cut) >= maxFollowingCount, l.hasOrderOfInsertions(cut):
		return l.accept(cut), true
	case !l.isLast:
		return l.needRows(cut), true
	}
	return missed, false
}

// hasOrderOfInsertions reports whether the rows before cut keep an order that shows an insertion. A stream whose ids or
// times fall has its arrivals and its edited rows at the head. A rising order counts only if it includes a row before
// the consumed ones.
func (l *anchorLocator) hasOrderOfInsertions(cut int) bool {
	tested := allTrends
	if int64(cut) <= l.rowCount {
		tested = trends(idsFall|idBytesFall) | timesFall
	}
	if l.content == 0 { // An edit may have given the anchor the latest time.
		tested &^= timesRise
	}
	if l.rows[0].Key == l.rows[cut-1].Key {
		tested &^= timeTrends
	}
	return cut > 1 && keepTrends(tested, l.rows[:cut]) != 0
}

// locateBySuccessor applies case 4.
func (l *anchorLocator) locateBySuccessor() (_ location, isDecided bool) {
	if !l.predecessor.isKnown() && len(l.history) <= minComparedRows || len(l.rows) == 0 {
		return missed, false
	}
	cut := l.successor.find(l.rows)
	shift := l.getShift(cut + 1)
	if shift == 0 && !l.isSearch && cut >= 0 {
		l.wasReached = !l.contract.IsAddressable()
	}
	// Rows that lie further on may have been edited one by one. An anchor that has moved before them explains one
	// index.
	var maxShift int64
	if index := l.anchor.find(l.rows); index < cut && (index >= 0 || l.hasRejectedAnchor) {
		maxShift = 1
	}
	switch {
	case cut < 0, shift > maxShift && !l.wasReached, !l.followsPredecessors(cut, predecessorRunLength):
		return missed, false
	case l.lacksPredecessors(cut, predecessorRunLength): // An earlier window of a whole search has held them.
		return missed, !l.isWholeSearch
	case cut == 0, l.precedesFirstRow(cut), shift < 0 && l.startsWithPredecessors(cut):
		return missed, false
	}
	return l.acceptPredecessor(cut), true
}

// startsWithPredecessors reports whether the stream has only the last predecessors before cut. An edit may have moved
// them to the head, and the position has no content hash of them that would show it.
func (l *anchorLocator) startsWithPredecessors(cut int) bool {
	knownCount := min(max(len(l.history)-1, 1), maxShuffledRows)
	return l.start == startOfSelection && cut <= knownCount && l.followsPredecessors(cut, cut)
}

// acceptPredecessor makes the row before cut the anchor, in place of one that is missing.
func (l *anchorLocator) acceptPredecessor(cut int) location {
	l.formerAnchor, l.history = l.anchor, l.history[:max(len(l.history)-1, 0)]
	isMoved := l.hasRejectedAnchor || l.anchor.find(l.rows) >= 0
	found := l.accept(cut)
	if found.hasAnchor, found.mayBeShuffled = false, isMoved; cut == 1 {
		l.predecessor = rowHash{}
	}
	return found
}

// continueSearch handles a window without the position. hasAnchor is true if it holds an anchor that was rejected.
func (l *anchorLocator) continueSearch(hasAnchor bool) (location, error) {
	excess, maxExcess := l.getShift(len(l.rows)), l.contract.getNearbyRows()
	switch {
	case l.isWholeSearch && l.wasReached:
		maxExcess = maxRowIndex
	case l.isWholeSearch:
		maxExcess = max(l.rowCount, minSearchExcess)
	case hasAnchor || l.successor.find(l.rows) >= 0 || !l.isSearch && l.contract.IsAddressable():
		maxExcess = -1
	case !l.contract.IsAddressable(): // A whole search reads no more than the consumed rows twice.
		maxExcess = min(maxExcess, l.rowCount)
	}
	switch {
	case l.isWholeSearch && !l.marksRows && l.mayHaveOnlyInsertions():
		return l.restartMarked(), nil
	case !l.isLast && excess <= maxExcess:
		l.hasRejectedAnchor = l.hasRejectedAnchor || hasAnchor
		return l.needRows(len(l.rows)), nil
	case !l.isWholeSearch:
		return missed, nil
	case l.contract.Class != ClassUnordered: // The token had no space for the id, and any row may be a consumed one.
		return l.restartMarked(), nil
	case l.canRestartExactly():
		return l.restartExactly(), nil
	}
	return missed, source.Errorf(
		api.SourceChanged,
		"row %d, the last one consumed, was deleted or moved, and the source has no key to find the position by",
		l.rowCount,
	)
}

// mayHaveOnlyInsertions reports whether the unedited anchor lies after its expected index, after the consumed rows and
// before its successor. A search through a loop has passed one of the two. A match by chance costs only a restart, so a
// short hash counts at any distance.
func (l *anchorLocator) mayHaveOnlyInsertions() bool {
	for index := int(max(l.expectedCut, 0)); index < len(l.rows) && !l.hasRejectedAnchor; index++ {
		if l.anchor.matches(&l.rows[index]) && !l.isEdited(index) {
			return l.history.countInsertions(newHistory(l.rows[:index+1])) <= l.getShift(index+1) &&
				(l.successor.find(l.rows[index:]) >= 0 || !l.mayHavePassedRows(index))
		}
	}
	return false
}

// restartMarked moves the position to the first row, and marks all rows from there on.
func (l *anchorLocator) restartMarked() location {
	l.anchorPosition = anchorPosition{marksRows: true}
	return location{outcome: outcomeMissed, firstEvidence: len(l.rows), mayBeShuffled: l.contract.Class == ClassUnordered}
}

// canRestartExactly reports whether the anchor is the only row that a restart would bring again.
func (l *anchorLocator) canRestartExactly() bool {
	return l.rowCount == 1 && !l.formerAnchor.isKnown() && !l.contract.isTimeOrder()
}

// restartExactly moves the position to the first row, and marks the anchor wherever it comes.
func (l *anchorLocator) restartExactly() location {
	l.anchorPosition = anchorPosition{marksRows: l.marksRows, formerAnchor: l.anchor}
	return location{outcome: outcomeMissed, firstEvidence: len(l.rows)}
}

// accept returns the location after the row before cut, and replaces what the position knows of the rows around it.
func (l *anchorLocator) accept(cut int) location {
	successor := l.successor
	l.updateRowCount(cut)
	l.setAnchor(l.rows[:cut], l.rows[cut:])
	// After a search, the next read must not start another. With offsets, one reply around the position decides instead.
	if cut == len(l.rows) && !l.isLast && (!l.isSearch || l.contract.CursorType == source.CursorOffset) {
		l.successor = successor
	}
	if cut == len(l.rows) && !l.isLast && l.isWholeSearch {
		l.predecessor = rowHash{} // A later row can have its short hash by chance.
	}
	if read := history("").addRows(l.rows[:cut], len(l.history)); !l.history.hasSameEnd(read) {
		l.history = read // Rows before the anchor were inserted or deleted.
	}
	if l.candidate.isKnown() && l.verdict == candidateUnchecked && l.isWholeSearch {
		if l.verdict = candidateRepeats; !l.hasPassedCandidate && l.candidate.find(l.rows[:cut]) < 0 {
			// The candidate may lead a run of edited rows, each of which would raise the question again.
			l.verdict, l.history = candidateIsNew, l.history.truncate(historyRunLength-1)
		}
	}
	l.wasReached = false
	found := location{cut: cut, firstEvidence: cut - 1, hasAnchor: true}
	if l.getShift(cut) != 0 && cut > 1 { // The result rests on the predecessor too.
		found.firstEvidence--
	}
	return found
}
