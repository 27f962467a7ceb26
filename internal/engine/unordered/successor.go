package unordered

import (
	"strings"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
)

// Consumed rows that move forward together look like rows after an insertion. But they leave behind the successor, the first
// unread row.

// SuccessorReadRows is the number of rows after the position that LearnSuccessor needs to tell them from consumed ones.
const SuccessorReadRows = minComparedRows

// NeedsSuccessor reports whether the row after batch is unknown and is to be read. A filtered stream ends most reads with a reply, so it
// omits that read while an order of the ids or times makes a move of its rows unlikely.
func NeedsSuccessor(batch *position.Batch, isFiltered bool) bool {
	last := batch.CountRows() - 1
	hasTimeTrend := batch.End.BrokenTrends&position.TimeTrends != position.TimeTrends
	hasTimeOrder := hasTimeTrend && last > 0 && batch.Keys != nil && batch.Keys[last] != batch.Keys[last-1]
	return last >= 0 && batch.End.Detectors.Successor == 0 && (!isFiltered || !batch.End.HasIDTrend() && !hasTimeOrder)
}

// LearnSuccessor records the row at cut of one reply as the successor of current, unless a shift or a loop may have put a consumed row there.
func LearnSuccessor(current *position.Position, hashes []uint64, cut int) {
	switch {
	case cut >= len(hashes):
	case cut > 0 && current.Anchor.FindID(hashes[cut-1:cut]) < 0:
	case cut == 0 && (current.Anchor.FindID(hashes) >= 0 || current.Detectors.History.Contains(position.NewHistory(hashes))):
	default:
		current.Detectors.SetSuccessor(current.TieCount, hashes[cut])
	}
}

// findSuccessor returns the index of the first of hashes that may be the successor of current, or -1. More than maxShift rows before
// expectedCut, 16 bits often match by chance, so it takes 32.
func findSuccessor(current *position.Position, hashes []uint64, expectedCut int64) int {
	lowBits, highBits := current.Detectors.Successor, current.Detectors.SuccessorHighBits
	for index, hash := range hashes {
		if lowBits == 0 || uint16(hash) != lowBits || highBits != 0 && uint16(hash>>16) != highBits {
			continue
		}
		if expectedCut-int64(index) <= maxShift || highBits != 0 {
			return index
		}
	}
	return -1
}

// passSuccessor records that a replay, which knows of no move yet, passes the successor among hashes.
func passSuccessor(current *position.Position, hashes []uint64) {
	replay, index := &current.Replay, findSuccessor(current, hashes, current.Hint.Skip)
	if index >= 0 && int64(index) < current.Hint.Skip && replay.MovedAnchorShift == 0 {
		replay.HasPassedSuccessor = true
	}
}

// locateBySuccessor moves the position back to a successor that the anchor has passed, or has it sought. anchorIndex may be -1.
func (l *locator) locateBySuccessor(anchorIndex int) (_ verify.Result, isDecided bool) {
	current, replay := l.current, &l.current.Replay
	shift, index := int64(anchorIndex+1)-l.ExpectedCut, findSuccessor(current, l.Hashes, l.ExpectedCut)
	switch {
	case current.Detectors.Successor == 0 || current.Detectors.Candidate.Result != position.CheckNone:
		return verify.Result{}, false
	case anchorIndex < 0:
		if index < 0 || int64(index) >= l.ExpectedCut || replay.MovedAnchorShift == 0 || replay.IsHintAtStart {
			return verify.Result{}, false
		}
		// ExpectedCut omits the rows that were inserted before the position on earlier pages, so the anchor may lie further on.
		return l.moveBackToSuccessor(index, maxShift)
	case shift <= 0 || anchorIndex+1 == l.CountRows() && !l.IsLast:
		return verify.Result{}, false
	case l.precedesSuccessor(anchorIndex + 1):
		if current.Detectors.SuccessorHighBits == 0 { // A replay may follow, and pass another row with the same low bits.
			current.Detectors.SuccessorHighBits = uint16(l.Hashes[anchorIndex+1] >> 16)
		}
		return verify.Result{}, false
	}
	replay.MovedAnchorShift = max(replay.MovedAnchorShift, shift+1)
	if index >= 0 && index < anchorIndex {
		replay.HasPassedSuccessor = !replay.IsWhole
		if result, isDecided := l.repeatFromSuccessor(index, anchorIndex); isDecided {
			return result, true
		}
	}
	hasSeenEarlierRows := replay.IsWhole || l.Start == verify.StartOfRange
	return verify.Result{Outcome: verify.Missed}, replay.HasPassedSuccessor || index < anchorIndex && !hasSeenEarlierRows && !l.HasLedBack
}

// hasOtherSuccessor reports whether the row at cut is known not to be the one that followed the anchor.
func (l *locator) hasOtherSuccessor(cut int) bool {
	return l.current.Detectors.Successor != 0 && !l.precedesSuccessor(cut) && (cut < l.CountRows() || l.IsLast)
}

// needsEarlierRows reports whether the anchor before cut has lost its successor, which may then precede the segment.
func (l *locator) needsEarlierRows(cut int) bool {
	hasEarlierRows := cut > runLength || l.Start == verify.StartOfRange || l.current.Replay.IsWhole
	return !hasEarlierRows && l.hasOtherSuccessor(cut)
}

// recordReachableAnchor records for the next replay that the stored cursor leads to the anchor, if that cursor can hold a key.
func (l *locator) recordReachableAnchor() { l.current.Replay.MustMeetAnchor = !l.rules.IsAddressable() }

// recordUnmovedAnchor prepares a replay for the anchor before cut, to which the stored cursor still leads. If that cursor holds a key, the
// replay can find the anchor at another index, and must not infer a move from its edited content or from a distant successor.
func (l *locator) recordUnmovedAnchor(cut int) {
	l.recordReachableAnchor()
	current := l.current
	if current.Replay.IsActive {
		return
	}
	current.Anchor = l.GetSignature(cut - 1)
	if !l.rules.IsAddressable() && findSuccessor(current, l.Hashes, 0) < 0 {
		// No row has this hash, so the successor counts as deleted, and the rows before the anchor decide.
		current.Detectors.SetSuccessor(current.TieCount, ^l.Hashes[cut-1])
	}
}

// findConsumedEnd returns a cut that precedes the successor at index and the unread rows that may have passed it, or 0 if the segment
// starts too late for that.
func (l *locator) findConsumedEnd(index int) int {
	if index == 0 || l.countAttachedRows(index) >= runLength {
		return index
	}
	if end := l.findKnownRunEnd(index); end > 0 {
		return end - DoubtfulRows
	}
	if l.current.Replay.IsWhole && l.Start != verify.StartOfRange { // No replay starts earlier.
		return max(index-maxShuffledRows, 1)
	}
	return max(index-maxShuffledRows, 0)
}

// findKnownRunEnd returns the end of the last run of consumed rows within maxShift rows before index, or 0.
func (l *locator) findKnownRunEnd(index int) int {
	for end := index; end >= runLength && end > index-maxShift; end-- {
		if strings.Contains(l.predecessors, l.read[end-runLength:end]) {
			return end
		}
	}
	return 0
}

// repeatFromSuccessor is moveBackToSuccessor in a segment that holds the anchor too. If its predecessors are attached, the marks end there.
func (l *locator) repeatFromSuccessor(index, anchorIndex int) (_ verify.Result, isDecided bool) {
	endsAtAnchor := l.current.Repeats == position.Repeats{} && l.countAttachedRows(anchorIndex) >= runLength
	result, isDecided := l.moveBackToSuccessor(index, 0)
	if isDecided && endsAtAnchor {
		l.current.Repeats.RowCount = position.MarksUntilAnchor
		l.current.BrokenTrends |= position.IDTrends | position.TimesRise // The marks do not rely on them.
	}
	return result, isDecided
}

// moveBackToSuccessor moves the position before the row at index, unless the rows before that are unknown. It marks
// extraMarkedRows beyond the rows up to the expected index of the anchor.
func (l *locator) moveBackToSuccessor(index int, extraMarkedRows int64) (_ verify.Result, isDecided bool) {
	current, cut := l.current, l.findConsumedEnd(index)
	lostCount := max(l.ExpectedCut-int64(cut), 1)
	switch {
	case cut > 0:
		result := l.moveBack(cut, int(lostCount), lostCount-1+extraMarkedRows)
		markUnlessOrdered(current)
		return result, true
	case l.Start != verify.StartOfRange:
		return verify.Result{}, false
	}
	return l.moveBackToStart(), true
}

// moveBackToStart moves the position before the first row of the stream, which starts the segment, and marks all rows.
func (l *locator) moveBackToStart() verify.Result {
	*l.current = Restart(l.current)
	l.current.Repeats.RowCount = position.MaxCount
	return verify.NewFound(0)
}
