package unordered

import (
	"math/bits"
	"strings"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
)

// locateByPredecessors finds the point at which the rows stop following the end of the history, if the anchor is missing or has
// moved. No new row lies before it. The position moves back there, and the consumed rows that may follow it are marked.
func (l *locator) locateByPredecessors() (_ verify.Result, isDecided bool) {
	current, rowCount := l.current, l.CountRows()
	isChecking := current.Detectors.Candidate.Result != position.CheckNone // In a loop, the anchor only seems to be missing.
	if !current.Replay.IsActive || isChecking || len(l.predecessors) < minNeighborCount {
		return verify.Result{}, false
	}
	cut, lostCount, isFound := l.findLastRun()
	if !isFound {
		return verify.Result{}, false
	}
	// The lost rows may follow new ones, and are marked only as far as the anchor is seen.
	neededRows := int64(cut + neighborCount)
	if lostCount > 1 && !l.precedesSuccessor(cut) && current.Replay.MovedAnchorShift == 0 {
		neededRows = int64(cut+lostCount) + GetNearbyRows(l.rules)
	}
	if int64(rowCount) < neededRows && !l.IsLast {
		return l.newNeedsRows(cut), true
	}
	if !l.rules.IsAddressable() && l.leadsBackAt(cut, lostCount) { // A whole replay goes on, and shows a cycle.
		return verify.Result{Outcome: verify.Missed}, !current.Replay.IsWhole
	}
	var markedRows int64
	// A run that lies earlier than it did has lost rows before it, or has passed them, alone or with the rows after it.
	isContinued := l.precedesSuccessor(cut) || cut < rowCount && l.continuesIDTrend(cut)
	switch shift := int64(cut+lostCount) - l.ExpectedCut; {
	case shift >= 0 && lostCount > 1 && !isContinued && cut < rowCount: // Insertions can mask a move of the run past consumed rows.
		markedRows = maxShift
	case shift >= 0:
	case lostCount > 1 && !isContinued: // Deletions can mask a move of the run past unread rows.
		return verify.Result{}, false
	case cut < rowCount:
		markedRows = maxShift - shift
	}
	if lostCount > 1 || uint16(l.Hashes[cut-1]) != current.Detectors.Predecessor {
		cut -= DoubtfulRows
		lostCount += DoubtfulRows
		if cut <= 0 {
			return verify.Result{}, false
		}
		markedRows = max(markedRows, l.countInsertedRows(cut, lostCount)) + int64(lostCount)
	}
	return l.moveBackToRun(cut, lostCount, markedRows), true
}

// moveBackToRun is moveBack, with marks that end at a row if the segment holds every row that may repeat.
func (l *locator) moveBackToRun(cut, lostCount int, markedRows int64) verify.Result {
	isLastRepeatRead := !hasCountedMarks(l.current) && (l.IsLast || findSuccessor(l.current, l.Hashes[cut:], 0) >= 0)
	result := l.moveBack(cut, lostCount, markedRows)
	if isLastRepeatRead || l.current.Repeats.RowCount <= int64(l.CountRows()-cut) {
		l.endMarksAtRow(cut)
	}
	if lostCount > 1 {
		l.addInsertionMargin(cut)
	}
	return result
}

// countInsertedRows returns the greatest distance by which the successor, or one of the last lostCount consumed rows, lies beyond
// its expected index after cut.
func (l *locator) countInsertedRows(cut, lostCount int) int64 {
	insertedCount := max(findSuccessor(l.current, l.Hashes[cut:], 0)-lostCount, 0)
	lost, predecessor := string(position.History(l.predecessors).Truncate(lostCount-1)), l.current.Detectors.Predecessor
	expectedAnchorIndex := cut + lostCount - 1
	for index := cut; index < l.CountRows(); index++ {
		if predecessor != 0 && uint16(l.Hashes[index]) == predecessor && l.read[index] == lost[len(lost)-1] {
			insertedCount = max(insertedCount, index+1-expectedAnchorIndex)
		}
		if index+neighborCount > l.CountRows() {
			continue
		}
		if offset := strings.Index(lost, l.read[index:index+neighborCount]); offset >= 0 {
			insertedCount = max(insertedCount, index+len(lost)-offset-expectedAnchorIndex)
		}
	}
	return int64(insertedCount)
}

// leadsBackAt reports whether the rows from cut on were consumed before the last lostCount ones.
func (l *locator) leadsBackAt(cut, lostCount int) bool {
	history := l.current.Detectors.History
	return cut+neighborCount <= len(l.read) && history[:max(len(history)-lostCount, 0)].Contains(position.History(l.read[cut:cut+neighborCount]))
}

// continuesIDTrend reports whether the ids keep an order of the stream up to the row at cut. It includes the DoubtfulRows before
// cut, since the run may end before any of them.
func (l *locator) continuesIDTrend(cut int) bool {
	if l.IDs == nil {
		return false
	}
	trends := position.IDTrends &^ l.current.BrokenTrends
	for index := max(cut-DoubtfulRows, 1); index <= cut; index++ {
		trends &= verify.ListIDTrends(l.IDs[index-1], l.IDs[index])
	}
	return trends != 0
}

// compareRowsBefore reports whether a run of the history ends shortly before index, and whether deletions explain the rows between.
func (l *locator) compareRowsBefore(index int) (hasKnownRun, hasOnlyDeletions bool) {
	for end := index; end >= max(runLength, index-maxShuffledRows); end-- {
		_, remaining, isKnown := strings.Cut(l.predecessors, l.read[end-runLength:end])
		if !isKnown {
			continue
		}
		for ; end < index && isKnown; end++ {
			_, remaining, isKnown = strings.Cut(remaining, l.read[end:end+1])
		}
		return true, isKnown
	}
	return false, false
}

// findLastRun returns the end of the run of rows that comes closest to the anchor in the history, and the number of consumed rows
// that followed that run.
func (l *locator) findLastRun() (cut, lostCount int, isFound bool) {
	// The rows that lead up to an anchor that has moved may have moved with it.
	movedStart, movedEnd := 0, l.current.Anchor.FindID(l.Hashes)+1
	if movedEnd > 0 {
		movedStart = movedEnd - 1 - l.countAttachedRows(movedEnd-1)
	}
	hasMovedAnchor := movedEnd > 0 || l.current.Replay.MovedAnchorShift > 0
	for end := minNeighborCount; end <= len(l.read); end++ {
		run := l.read[max(end-min(runLength, len(l.predecessors)), 0):end]
		index := strings.LastIndex(l.predecessors, run)
		if index < 0 || end > movedStart && end <= movedEnd {
			continue
		}
		count, bitCount := len(l.predecessors)-index-len(run)+1, position.FingerprintWidth*len(run)
		if count > 1 {
			bitCount -= bits.Len(uint(l.getHistoryLimit())) - 1 // It was looked for at that many more indexes.
		}
		shift := int64(end+count) - l.ExpectedCut
		isReliable := bitCount > hashMargin && isWithinReach(bitCount, shift) || count == 1 && shift == 0
		switch {
		case !isReliable:
		case shift > int64(count), shift > 0 && hasMovedAnchor && l.getHistoryLimit() > position.TrendHistoryLength:
			// A run that lies further on than the anchor did may have been edited, and have passed new rows. That holds for its
			// earlier rows too.
			isFound = isFound && cut+lostCount != end+count
		case !isFound || count < lostCount:
			cut = end
			lostCount = count
			isFound = true
		}
	}
	return cut, lostCount, isFound
}

// moveBack makes the row before cut the anchor of the position, which gives up its last lostCount rows and marks markedRows more.
func (l *locator) moveBack(cut, lostCount int, markedRows int64) verify.Result {
	current := l.current
	if current.HasIDTrend() || current.Repeats.EndDigest != 0 { // The segment may hold the row at which earlier marks end.
		current.Repeats.RowCount = current.Repeats.CountMarkedRows(l.Hashes[cut:])
	}
	markedRows += current.Repeats.RowCount + current.Replay.MovedAnchorShift
	// A position names one lost anchor, so the one before it is covered by a count.
	forgetsAnchor := current.Repeats.AnchorDigest != 0 && !current.Repeats.IsEarlierAnchor(current.Anchor.Bits)
	if markedRows > 0 || forgetsAnchor {
		markedRows += int64(max(minNeighborCount, lostCount/2)) // New rows may lie among those that come again, now or later.
	}
	if forgetsAnchor && hasCountedMarks(current) && !current.HasIDTrend() { // That anchor may still be ahead, after any rows that were inserted.
		markedRows = max(markedRows, position.InsertionMargin)
	}
	current.Repeats = position.Repeats{RowCount: min(markedRows, position.MaxCount), AnchorDigest: position.AddToDigest(0, current.Anchor.Bits)}
	// Later insertions among repeated predecessors would use up a count. If only the anchor can repeat, AnchorDigest marks it.
	if isShifted := int64(cut+lostCount) != l.ExpectedCut; isShifted || lostCount > 1 || markedRows >= maxShift {
		markUnlessOrdered(current)
	}
	history := current.Detectors.History
	current.Detectors = position.Detectors{History: history[:max(len(history)-lostCount, 0)], FirstRow: current.Detectors.FirstRow, Candidate: current.Detectors.Candidate}
	if len(history) <= lostCount {
		current.Detectors.History = position.History("").AddRows(l.Hashes[:cut], len(history))
	}
	return l.accept(cut)
}

// Restart returns the position before the first row of a stream that has lost every row that current had consumed before its
// cursor.
func Restart(current *position.Position) position.Position {
	restarted := position.Position{RowCount: current.RowCount}
	restarted.Key = current.Key
	restarted.Repeats.AnchorDigest = position.AddToDigest(0, current.Anchor.Bits)
	if current.Repeats.RowCount+current.Replay.MovedAnchorShift > 0 { // Any number of rows may arrive before those that come again.
		restarted.Repeats.RowCount = position.MaxCount
	}
	return restarted
}
