// Package unordered holds the detectors of a stream without a key. It is pure.
//
// Such a stream has no proof, and every page lists it as unverified. Its position is the last row consumed, the anchor. The
// detectors compare the rows around that row with fingerprints of the consumed ones. They can reject an anchor, move the position
// back with the rows after it marked, or stop a reply. They never move it forward.
package unordered

import (
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
)

const (
	// maxShift and maxShiftReplies bound the search around the index at which an anchor was expected, in each direction.
	maxShift, maxShiftReplies = 1000, 32
	// minReplayExcess is the least number of rows beyond that index that a replay from the first row reads.
	minReplayExcess = 10_000
	// hashMargin is the number of bits by which a hash must exceed the number of indexes at which it is looked for.
	hashMargin = 14
	// neighborCount is the number of fingerprints that identify the rows beside an anchor, and minNeighborCount does so at a
	// known index.
	neighborCount, minNeighborCount = 6, 3
	// minAttachedRows is the number of rows before the anchor that are less likely to pass one row with it than to follow a new one.
	minAttachedRows = 2
	// runLength is the number of fingerprints that identify consumed rows at any distance.
	runLength = 12
	// maxShuffledRows is the distance within which rows are assumed to have changed their order together.
	maxShuffledRows = 2 * runLength
	// DoubtfulRows is the number of rows at the end of such a run that are delivered again. A new row has the fingerprint of a
	// deleted one 1 time in 16.
	DoubtfulRows = 5
)

// GetNearbyRows returns the distance from its expected index within which an anchor is sought before the stream is replayed.
func GetNearbyRows(rules *position.Rules) int64 {
	return int64(min(maxShift, maxShiftReplies*rules.MaxPageSize))
}

// locator compares one segment with the detectors of a position.
type locator struct {
	*verify.Segment
	rules   *position.Rules
	current *position.Position
	// read holds the fingerprints of the segment, and predecessors those of the consumed rows before the anchor.
	read, predecessors string
}

// Locate finds current in segment. It may move current back.
func Locate(rules *position.Rules, current *position.Position, segment *verify.Segment) verify.Result {
	l := locator{Segment: segment, rules: rules, current: current}
	if !current.Replay.IsWhole { // Only the last reply to the stored cursor counts.
		current.Replay.MustMeetAnchor = false
	}
	result := l.locate()
	if result.Outcome == verify.Found {
		Pass(current, segment.Hashes[:result.Cut])
	}
	if rules.Class == position.Unordered {
		renewUnboundedMarks(current)
	}
	return result
}

// Pass records that the replay of current has passed the rows with hashes.
func Pass(current *position.Position, hashes []uint64) {
	candidate := &current.Detectors.Candidate
	passSuccessor(current, hashes)
	passFirstRow(current, hashes)
	for index := 0; index < len(hashes) && candidate.Result == position.CheckNew && current.Replay.IsActive; index++ {
		if uint32(hashes[index]) == candidate.Hash {
			candidate.Result = position.CheckRepeat
		}
	}
}

func (l *locator) locate() verify.Result {
	current, rowCount := l.current, int64(l.CountRows())
	switch {
	case l.Start == verify.StartAfterAnchor || l.Start == verify.StartOfRange && current.TieCount == 0:
		return verify.NewFound(0)
	case current.TieCount == 0:
		return verify.Result{Outcome: verify.Missed}
	}
	if result, isDecided := l.locateAfterPrefix(); isDecided {
		return result
	}
	switch {
	case l.ExpectedCut > 0 && l.ExpectedCut <= rowCount && l.isUnmoved(int(l.ExpectedCut)):
		if l.needsEarlierRows(int(l.ExpectedCut)) {
			l.recordUnmovedAnchor(int(l.ExpectedCut))
			return verify.Result{Outcome: verify.Missed}
		}
		l.markAfterEditedAnchor()
		return l.accept(int(l.ExpectedCut))
	case !current.Replay.IsActive && l.ExpectedCut > rowCount && !l.IsLast:
		return verify.Result{Outcome: verify.Ahead, FirstEvidence: max(int(rowCount)-maxShift, 0)}
	}
	history := current.Detectors.History
	l.read = string(position.NewHistory(l.Hashes))
	l.predecessors = string(history[:max(len(history)-1, 0)].Truncate(l.getHistoryLimit()))
	anchorIndex := l.findUnchangedAnchor()
	if result, isDecided := l.locateBySuccessor(anchorIndex); isDecided {
		return result
	}
	if result, isDecided := l.locateByAnchor(anchorIndex); isDecided {
		return result
	}
	if result, isDecided := l.locateByPredecessors(); isDecided {
		return result
	}
	if anchorIndex >= 0 && int64(anchorIndex+1) >= l.ExpectedCut {
		return l.locateBeforeMovedAnchor(anchorIndex)
	}
	if l.IsLast || !current.Replay.IsActive || rowCount-l.ExpectedCut > l.getMaxExcess() {
		return verify.Result{Outcome: verify.Missed}
	}
	if l.getHistoryLimit() > position.TrendHistoryLength && rowCount > l.ExpectedCut {
		return l.newNeedsRows(int(rowCount))
	}
	return verify.NewAhead(l.Segment)
}

// getMaxExcess returns the number of rows that a replay reads beyond the expected index of the anchor. Any number of rows can
// arrive before a cursor that holds a key, so there is no bound if the stored cursor has just led to the anchor.
func (l *locator) getMaxExcess() int64 {
	current := l.current
	switch {
	case !current.Replay.IsWhole:
		return GetNearbyRows(l.rules)
	case current.Replay.MustMeetAnchor, current.Detectors.Candidate.Result == position.CheckNew && !l.rules.IsAddressable():
		return position.MaxCount
	}
	return max(current.TieCount, minReplayExcess)
}

// getHistoryLimit returns the number of fingerprints that are compared. Without a successor, only the rows before a block of consumed
// rows show that it has moved.
func (l *locator) getHistoryLimit() int {
	detectors := &l.current.Detectors
	if detectors.Successor != 0 || detectors.Candidate.Result != position.CheckNone {
		return position.TrendHistoryLength
	}
	return max(position.TrendHistoryLength, min(len(detectors.History), int(GetNearbyRows(l.rules))))
}

// isUnmoved reports whether the row before cut is the anchor, and follows the rows that it followed. Rows that change their order
// can leave the anchor where it was.
func (l *locator) isUnmoved(cut int) bool {
	if l.current.Anchor.FindID(l.Hashes[cut-1:cut]) < 0 {
		return false
	}
	if cut > 1 && l.hasOtherSuccessor(cut) && l.findPassedPredecessor(cut) >= 0 { // Equal fingerprints would hide their exchange.
		return false
	}
	var balance [1 << position.FingerprintWidth]int
	expected := l.current.Detectors.History.Truncate(cut)
	for index, fingerprint := range []byte(position.NewHistory(l.Hashes[cut-len(expected) : cut])) {
		balance[fingerprint]++
		balance[expected[index]]--
	}
	return balance == [len(balance)]int{}
}

// accept returns the result for the position after the row before cut, and completes what the detectors know of that row.
func (l *locator) accept(cut int) verify.Result {
	current, key := l.current, l.current.Key
	l.SetAnchor(&current.Proof, cut-1)
	// A replay expects the anchor at TieCount. If rows that come again were counted twice, an anchor that has passed new rows
	// would seem to follow deletions.
	if current.Repeats != (position.Repeats{}) {
		current.TieCount = max(current.TieCount+min(int64(cut)-l.ExpectedCut-l.RepeatedCount, 0), 1)
	}
	if !current.Key.HasValue() {
		current.Key = key // A row without a value does not show whether it leads or ends the stream.
	}
	if cut > 1 {
		current.Detectors.Predecessor = uint16(l.Hashes[cut-2])
	}
	if l.hasOtherSuccessor(cut) || current.Replay.IsActive && cut == l.CountRows() { // The next read must not start another replay.
		current.Detectors.Successor, current.Detectors.SuccessorHighBits = 0, 0
	}
	history := &current.Detectors.History
	if read := position.History("").AddRows(l.Hashes[:cut], len(*history)); !haveSameEnd(*history, read) {
		// Rows before the anchor were inserted or deleted.
		if start := l.findUnprovenJoin(cut); start > 0 {
			read = (*history)[:max(len(*history)-(cut-start), 0)].AddRows(l.Hashes[start:cut], len(*history))
		}
		*history = read
	}
	result := verify.NewFound(cut)
	if int64(cut) != l.ExpectedCut {
		result.FirstEvidence = max(cut-1-minNeighborCount, 0)
	}
	return result
}

// findUnprovenJoin returns the start of the last reply before cut that follows rows which the history lacks, or 0. The source may
// have shifted between the two replies, so that those rows are unread.
func (l *locator) findUnprovenJoin(cut int) int {
	for _, start := range slices.Backward(l.ReplyStarts) {
		if start < cut && !l.current.Detectors.History.Contains(position.NewHistory(l.Hashes[max(start-neighborCount, 0):start])) {
			return start
		}
	}
	return 0
}

// haveSameEnd reports whether the shorter history ends the longer one.
func haveSameEnd(left, right position.History) bool {
	return left.Truncate(len(right)) == right.Truncate(len(left))
}

// isWithinReach reports whether a match of bitCount bits is no chance when it lies shift rows from where it was expected.
func isWithinReach(bitCount int, shift int64) bool {
	return max(shift, -shift) <= 1<<min(max(bitCount-hashMargin, 0), 62)
}

// newNeedsRows returns the result that asks for more rows, and keeps those that lead up to cut.
func (l *locator) newNeedsRows(cut int) verify.Result {
	if l.getHistoryLimit() > position.TrendHistoryLength { // A block that has moved to cut has left rows before ExpectedCut behind.
		cut = min(cut, int(max(l.ExpectedCut, int64(cut)-GetNearbyRows(l.rules))))
	}
	return verify.Result{Outcome: verify.Ahead, FirstEvidence: max(cut-l.getHistoryLimit(), 0)}
}

// countAttachedRows returns how many of the rows before index have the fingerprints of the predecessors of the anchor.
func (l *locator) countAttachedRows(index int) (count int) {
	if predecessor := l.current.Detectors.Predecessor; predecessor != 0 && index > 0 && uint16(l.Hashes[index-1]) != predecessor {
		return 0
	}
	for count < min(index, len(l.predecessors)) && l.read[index-1-count] == l.predecessors[len(l.predecessors)-1-count] {
		count++
	}
	return count
}

// precedesSuccessor reports whether the row at cut is the one that followed the anchor.
func (l *locator) precedesSuccessor(cut int) bool {
	successor := l.current.Detectors.Successor
	return successor != 0 && cut < l.CountRows() && uint16(l.Hashes[cut]) == successor
}

// findUnchangedAnchor returns the index of the row with the id and the content of the anchor, or -1.
func (l *locator) findUnchangedAnchor() int {
	anchor := l.current.Anchor
	mask := anchor.GetMask()
	for index := range l.Hashes {
		signature := l.GetSignature(index)
		if difference := (signature.Bits ^ anchor.Bits) & mask; uint16(difference) == 0 && difference&signature.GetMask() == 0 &&
			isWithinReach(anchor.CountBits(), int64(index+1)-l.ExpectedCut) {
			return index
		}
	}
	return -1
}

// locateByAnchor accepts an unchanged anchor that insertions or deletions before it have shifted. An edit can also move a row,
// alone or with its neighbors, and to go on from it would then skip or repeat the rows that it passed.
func (l *locator) locateByAnchor(index int) (_ verify.Result, isDecided bool) {
	if index < 0 {
		return verify.Result{}, false
	}
	current, cut := l.current, index+1
	shift, attachedCount := int64(cut)-l.ExpectedCut, l.countAttachedRows(index)
	maxAttachedRows := l.getHistoryLimit() - runLength - 1 // So many rows are not expected to move with the anchor.
	// An anchor that starts the segment shows no predecessor.
	isAttached := attachedCount >= min(max(index, 1), len(l.predecessors), maxAttachedRows)
	followingCount := l.CountRows() - cut
	switch {
	case followingCount < neighborCount && !l.IsLast && (!isAttached || followingCount == 0):
		return l.newNeedsRows(cut), true
	case shift < 0 && !l.precedesConsumedRows(cut):
		return l.locateByEarlierAnchor(index, attachedCount), true
	case shift <= 0:
	case shift <= neighborCount && (l.precedesSuccessor(cut) || attachedCount >= maxAttachedRows):
		return l.accept(cut), true
	case shift == 1 && attachedCount >= minAttachedRows && current.Detectors.Successor == 0 && followingCount > 0:
		return l.accept(cut), true
	case followingCount == 0 && shift > l.RepeatedCount && current.Detectors.Candidate.Result != position.CheckRepeat:
		// Edited rows often move to the end. So do the last rows after a cursor that leads back, which a whole replay replaces.
		if isAttached && !current.Replay.IsWhole {
			return verify.Result{Outcome: verify.Missed}, true
		}
	case isAttached && (current.Replay.IsActive || !l.rules.IsAddressable()): // An addressable source can show more predecessors.
		return l.locateShiftedAnchor(cut, shift), true
	}
	current.Replay.MovedAnchorShift = max(current.Replay.MovedAnchorShift, shift+1)
	return verify.Result{}, false
}

// locateByEarlierAnchor accepts an anchor at index, before its expected one, unless it may have been shuffled with its neighbors.
func (l *locator) locateByEarlierAnchor(index, attachedCount int) verify.Result {
	cut := index + 1
	if l.needsEarlierRows(cut) {
		l.recordReachableAnchor()
		return verify.Result{Outcome: verify.Missed}
	}
	hasKnownRun, hasOnlyDeletions := l.compareRowsBefore(index)
	isDetached := attachedCount < min(index, len(l.predecessors), runLength) && !hasOnlyDeletions
	if isDetached && (l.hasOtherSuccessor(cut) || hasKnownRun && !l.precedesSuccessor(cut)) {
		if result, isDecided := l.moveBackToSuccessor(index, maxShuffledRows); isDecided {
			return result
		}
		return verify.Result{Outcome: verify.Missed}
	}
	l.markSwappedRows(cut, int64(cut)-l.ExpectedCut, attachedCount)
	return l.accept(cut)
}

// locateBeforeMovedAnchor is the last resort for an anchor at index, which is not before its expected one. It and its attached
// rows have passed at most as many rows as they have moved, or follow as many new ones. The rows before them were not recognized,
// so they may have moved too.
func (l *locator) locateBeforeMovedAnchor(index int) verify.Result {
	cut := l.ExpectedCut - 1 - int64(l.countAttachedRows(index)+runLength)
	if l.Start == verify.StartOfRange && cut > -runLength && cut <= 0 {
		if l.current.Replay.IsActive && index > 0 && uint16(l.Hashes[0]) != l.current.Detectors.FirstRow && !l.continuesIDTrend(1) {
			return l.moveBackToStart()
		}
		cut = 1
	}
	lostCount := l.ExpectedCut - cut
	if cut <= 0 && l.current.Replay.MustMeetAnchor { // The stored cursor has moved with the anchor, so arrivals explain its index.
		cut = int64(l.findKnownRunEnd(index-l.countAttachedRows(index)) - DoubtfulRows)
		lostCount = int64(index+1) - cut
	}
	if cut <= 0 || !l.current.Replay.IsActive {
		return verify.Result{Outcome: verify.Missed}
	}
	isLastRepeatRead := !hasCountedMarks(l.current)
	result := l.moveBack(int(cut), int(lostCount), lostCount-1)
	if isLastRepeatRead {
		l.endMarksAtRow(int(cut))
	}
	l.addInsertionMargin(int(cut))
	return result
}

// markSwappedRows marks the rows from cut on that may have preceded the anchor until it moved back by shift.
func (l *locator) markSwappedRows(cut int, shift int64, attachedCount int) {
	if attachedCount >= min(neighborCount-1, cut-1) && cut > 1 && !l.hasOtherSuccessor(cut) {
		return
	}
	l.current.Detectors.Extreme = 0                        // Such a row is no cycle.
	if index := l.findPassedPredecessor(cut); index >= 0 { // Other consumed rows may have moved with it.
		markNextRows(l.current, int64(index+1)+min(-shift-1, 1)*maxShuffledRows)
	}
	count := neighborCount
	if !l.hasOtherSuccessor(cut) {
		count = int(min(-shift, neighborCount))
	}
	lastPredecessors := string(position.History(l.predecessors).Truncate(count))
	for offset, fingerprint := range []byte(l.read[cut:min(cut+count, len(l.read))]) {
		if strings.IndexByte(lastPredecessors, fingerprint) >= 0 {
			markNextRows(l.current, int64(offset+1))
		}
	}
}

// findPassedPredecessor returns the distance from cut to a later row that may be the predecessor of the anchor, or -1.
func (l *locator) findPassedPredecessor(cut int) int {
	predecessor := l.current.Detectors.Predecessor
	return slices.IndexFunc(l.Hashes[cut:min(cut+maxShuffledRows, l.CountRows())], func(hash uint64) bool {
		return predecessor != 0 && uint16(hash) == predecessor
	})
}

// precedesConsumedRows reports whether rows of the history follow cut.
func (l *locator) precedesConsumedRows(cut int) bool {
	following, predecessors := position.History(l.read[cut:]), position.History(l.predecessors).Truncate(neighborCount)
	return len(following) >= neighborCount && l.current.Detectors.History.Contains(following[:neighborCount]) ||
		len(predecessors) >= neighborCount && following.Contains(predecessors)
}
