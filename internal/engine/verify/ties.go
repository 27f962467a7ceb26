package verify

import (
	"sort"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// tieRun is the ties of a position that a replay has passed, and those that a segment holds from start to end.
type tieRun struct {
	rules   *position.Rules
	current *position.Position
	segment *Segment

	start, end   int
	passedCount  int64
	passedDigest uint32
	// hasStart is true if the segment shows that no tie precedes start, and isWhole if none precedes the passed ones.
	hasStart, isWhole bool
	// isEnded is true if no tie follows end.
	isEnded bool
}

func findRun(rules *position.Rules, current *position.Position, segment *Segment) tieRun {
	run := tieRun{rules: rules, current: current, segment: segment}
	run.start, run.end = findTies(rules, current.Key, &segment.Rows)
	run.isEnded = run.end < segment.CountRows() || segment.IsLast
	run.hasStart = run.start > 0 || segment.Start == StartOfRange
	// A replay keeps a row before its next reply. If its segment starts beyond the ties, deletions have moved its cursor.
	run.isWhole = run.hasStart || current.Replay.IsWhole && run.end > 0
	if !run.hasStart {
		run.passedCount = current.Replay.TieCount
		run.passedDigest = current.Replay.TieDigest
	}
	return run
}

func (r *tieRun) countTiesBefore(cut int) int64 { return r.passedCount + int64(cut-r.start) }

func (r *tieRun) digestTiesBefore(cut int) uint32 {
	return position.AddToDigest(r.passedDigest, r.segment.Hashes[r.start:cut]...)
}

// findCut returns the index that follows the first tieCount ties of the run, if the segment holds the last of them.
func (r *tieRun) findCut(tieCount int64) (cut int, isFound bool) {
	count := tieCount - r.passedCount
	return r.start + int(count), r.isWhole && (count > 0 || tieCount == 0 && r.hasStart) && count <= int64(r.end-r.start)
}

// isAnchorBefore reports whether the anchor is the tie before cut.
func (r *tieRun) isAnchorBefore(cut int64) bool {
	return cut > int64(r.start) && cut <= int64(r.end) && r.current.Anchor.FindID(r.segment.Hashes[cut-1:cut]) == 0
}

// locate applies rule 3. wasOrdered is true if the ties had an order before this segment.
func (r *tieRun) locate(wasOrdered bool) (Result, error) {
	current, isOrdered := r.current, r.rules.OrdersTies(&r.current.Proof)
	if r.start == r.segment.CountRows() && !r.isEnded {
		return NewAhead(r.segment), nil
	}
	hasDigest := current.TieDigest != position.UnknownDigest || current.TieCount == 0
	cut, hasAllTies := r.findCut(current.TieCount)
	if hasAllTies && hasDigest && r.digestTiesBefore(cut) == current.TieDigest {
		current.IsRunChecked = current.IsRunChecked || current.Replay.IsActive
		return r.accept(cut), nil
	}
	if isOrdered && current.TieCount > 0 {
		switch orderedCut, isFound := r.findOrderedCut(); {
		case !isFound:
		case !r.mayHaveMovedTies(orderedCut):
			return r.acceptByOrder(orderedCut)
		case r.isWhole:
			return r.restartRun(position.Repeats{RowCount: position.MaxCount})
		default:
			return Result{Outcome: Missed}, nil
		}
	}
	if !r.isWhole {
		return r.locateInsideRun(wasOrdered), nil
	}
	if hasAllTies && !hasDigest && r.isAnchorBefore(int64(cut)) {
		result := r.accept(cut)
		result.IsUnverified = true
		return result, nil
	}
	return r.locateInChangedRun()
}

// locateInChangedRun handles a run that was read from its start, and whose ties so far are not the consumed ones.
func (r *tieRun) locateInChangedRun() (Result, error) {
	current, isOrdered := r.current, r.rules.OrdersTies(&r.current.Proof)
	// Ordered ties show the position wherever it has moved to. Others can do so only at its count.
	isDecided := r.isEnded || r.countTiesBefore(r.end) >= current.TieCount
	cut, hasEarlierTies := r.findCut(current.TieCount - 1)
	lacksOnlyAnchor := hasEarlierTies && position.AddToDigest(r.digestTiesBefore(cut), current.Anchor.Bits) == current.TieDigest
	switch {
	case current.TieCount == 0:
		return Result{Outcome: Missed}, nil
	case isDecided && lacksOnlyAnchor && (r.isEnded || !r.canCompareIDs()):
		return r.restartAt(cut)
	case r.isEnded || isDecided && !isOrdered:
		return r.restartRun(position.Repeats{RowCount: position.MaxCount})
	}
	return NewAhead(r.segment), nil
}

// locateInsideRun handles a segment that starts at an unknown tie and does not show the position by an order.
func (r *tieRun) locateInsideRun(wasOrdered bool) Result {
	expectedCut := r.segment.ExpectedCut
	switch {
	case !wasOrdered && r.current.TieCount > 0 && r.isAnchorBefore(expectedCut):
		if r.contradictsDigest(expectedCut) {
			break
		}
		result := r.accept(int(expectedCut))
		if r.isEnded && r.rules.NeedsRunCheck(r.current) {
			result.RunEnd = r.end
		}
		if result.RunEnd != result.Cut {
			return result
		}
	case r.isEnded:
	case r.canCompareIDs() || expectedCut > int64(r.end):
		return NewAhead(r.segment)
	}
	return Result{Outcome: Missed}
}

// contradictsDigest reports whether the segment holds as many ties before cut as were consumed, and they are other rows.
func (r *tieRun) contradictsDigest(cut int64) bool {
	first, digest := cut-r.current.TieCount, r.current.TieDigest
	return first >= int64(r.start) && digest != position.UnknownDigest && position.AddToDigest(0, r.segment.Hashes[first:cut]...) != digest
}

func (r *tieRun) canCompareIDs() bool {
	return r.current.LastID != "" && selectIDTrend(r.rules, &r.current.Proof) != 0
}

// findOrderedCut returns the index that follows the anchor, or else the last tie with a smaller id.
func (r *tieRun) findOrderedCut() (cut int, isFound bool) {
	if !r.canCompareIDs() {
		index := r.current.Anchor.FindID(r.segment.Hashes[r.start:r.end])
		return r.start + index + 1, index >= 0
	}
	ids, lastID, trend := r.segment.IDs[r.start:r.end], r.current.LastID, selectIDTrend(r.rules, &r.current.Proof)
	count := sort.Search(len(ids), func(index int) bool { return ListIDTrends(lastID, ids[index])&trend != 0 })
	return r.start + count, count < len(ids) || r.isEnded || count > 0 && ids[count-1] == lastID
}

// acceptByOrder accepts cut, before which the order puts every consumed tie, unless the evidence is against that order.
func (r *tieRun) acceptByOrder(cut int) (Result, error) {
	current, hasAnchor := r.current, r.isAnchorBefore(int64(cut))
	tieCount, digest := r.countTiesBefore(cut), r.digestTiesBefore(cut)
	if !hasAnchor {
		tieCount++
		digest = position.AddToDigest(digest, current.Anchor.Bits)
	}
	trustsOrder := r.trustsOrder()
	hasUnreadTie := !trustsOrder && tieCount >= current.TieCount && digest != current.TieDigest
	switch {
	case cut == 0 && r.segment.Start != StartOfRange:
		return Result{Outcome: Missed}, nil
	case current.Replay.MustMeetAnchor && !hasAnchor:
		breakTieOrder(current) // Ties with smaller ids follow the anchor.
		return Result{Outcome: Missed}, nil
	case !hasAnchor && (r.followsInferredKey(cut) || current.Inference.HasLeadingTies): // The source does not order these rows by id.
		return r.restartRun(position.Repeats{RowCount: position.MaxCount})
	case r.rules.HasFixedTies:
	case r.needsEarlierTies(cut, !hasAnchor && !current.IsRunChecked || hasUnreadTie):
		return Result{Outcome: Missed}, nil
	case trustsOrder:
	case hasUnreadTie:
		// An unread tie precedes the anchor. So few ties do not show whether it was inserted, or the order is not kept.
		return r.restartRun(r.boundRepeats(cut))
	case !hasAnchor && cut < r.end && current.Repeats == (position.Repeats{}):
		current.Repeats.AnchorDigest = position.AddToDigest(0, current.Anchor.Bits) // It was deleted only if the order is kept.
	}
	if !hasAnchor {
		r.markInferredRows()
	}
	current.IsRunChecked = (trustsOrder || hasAnchor) && (current.IsRunChecked || current.Replay.IsActive && r.isWhole)
	return r.accept(cut), nil
}

// mayHaveMovedTies reports whether a movable tie may have crossed the anchor, which precedes cut. It requires that the ties from
// the start of the run to cut do not match the digest.
func (r *tieRun) mayHaveMovedTies(cut int) bool {
	current := r.current
	if !r.rules.HasMovableTies || current.TieDigest == position.UnknownDigest || !r.rules.CanRereadTies(&current.Proof) {
		return false
	}
	return current.TieCount < position.MinDigestTies || int64(cut-r.start) < current.TieCount || r.contradictsDigest(int64(cut))
}

// trustsOrder reports whether a tie that appears before the anchor in the declared order counts as inserted.
func (r *tieRun) trustsOrder() bool {
	return r.current.TieCount >= position.MinOrderedTies || r.current.TieDigest == position.UnknownDigest || !r.rules.HasKey
}

// needsEarlierTies reports whether the run has changed or shifted, and must be read from its start. The ties before the segment
// may show that the declared order is not kept.
func (r *tieRun) needsEarlierTies(cut int, hasChanged bool) bool {
	shift := int64(cut) - r.segment.ExpectedCut
	switch {
	case r.isWhole || !r.rules.CanRereadTies(&r.current.Proof):
		return false
	case !r.rules.HasKey:
		return shift > 0 && r.rules.IsAddressable()
	case r.current.TieDigest == position.UnknownDigest: // After a turn, the count is only a lower bound.
		return false
	}
	return hasChanged || shift != 0 && !r.segment.HasLedBack && (r.rules.IsAddressable() || !r.current.IsRunChecked)
}

// followsInferredKey reports whether the row before cut has an inferred key. Only a consumed row after it shows that it was consumed.
func (r *tieRun) followsInferredKey(cut int) bool {
	return r.segment.HasInferredKey(max(cut-1, 0), cut)
}

// markInferredRows is called when the ties have changed. A consumed row without a value may then have a greater key.
func (r *tieRun) markInferredRows() {
	inference := &r.current.Inference
	// A value that is inserted among the leading rows turns the later ones into such rows, or into the tail.
	inference.HasConsumedRows = inference.HasConsumedRows || r.rules.HasKey && r.current.Key == position.FirstKey
	mayHaveConsumedRows := inference.HasConsumedRows || r.current.LeadEnd != 0 || r.segment.HasInferredKey(r.start, r.end)
	inference.MarksRows = inference.MarksRows || r.rules.HasKey && mayHaveConsumedRows
}

// boundRepeats returns the Repeats that cover the ordered ties before cut. The segment may lack rows between two replies, so they
// end with the anchor, or else with the first tie that sorts after it.
func (r *tieRun) boundRepeats(cut int) position.Repeats {
	if !r.isAnchorBefore(int64(cut)) {
		cut++
	}
	if cut > r.end {
		return position.Repeats{RowCount: position.MaxCount}
	}
	return position.Repeats{RowCount: position.MaxCount, AnchorDigest: position.AddToDigest(0, r.segment.Hashes[cut-1]), EndsAtAnchor: true}
}

// accept returns the result for the position after the ties before cut. Ties in no order are verified only if the segment
// holds all of them.
func (r *tieRun) accept(cut int) Result {
	isOrdered := r.rules.OrdersTies(&r.current.Proof)
	if r.isAnchorBefore(int64(cut)) || !isOrdered && cut > r.start {
		r.segment.SetAnchor(&r.current.Proof, cut-1)
	}
	result := NewFound(cut)
	result.IsUnverified = !isOrdered && !r.hasStart
	if r.hasStart && (!isOrdered || r.current.TieCount < position.MinOrderedTies && r.rules.HasKey) {
		result.FirstEvidence = max(r.start-1, 0)
	}
	return result
}

// buildAnchorRepeats returns the Repeats that cover the anchor with anchorDigest. A movable tie can come again with any id.
func (r *tieRun) buildAnchorRepeats(anchorDigest uint32) position.Repeats {
	if r.rules.HasMovableTies {
		return position.Repeats{RowCount: position.MaxCount}
	}
	return position.Repeats{AnchorDigest: anchorDigest}
}

// restartAt gives up the anchor alone, because the ties before cut are all the others that were consumed.
func (r *tieRun) restartAt(cut int) (Result, error) {
	current := r.current
	if current.TieCount == 1 {
		return r.restartRun(position.Repeats{})
	}
	r.markInferredRows()
	err := addRepeats(current, r.buildAnchorRepeats(position.AddToDigest(0, current.Anchor.Bits)))
	current.Detectors = position.Detectors{} // They would take that anchor for a cycle when it comes again.
	current.TieCount--
	current.TieDigest = r.digestTiesBefore(cut)
	r.segment.SetAnchor(&current.Proof, cut-1)
	return r.accept(cut), err
}

// restartRun moves the position before all its ties, of which repeats says which were consumed.
func (r *tieRun) restartRun(repeats position.Repeats) (Result, error) {
	current := r.current
	if current.TieCount == 1 {
		repeats = r.buildAnchorRepeats(current.TieDigest)
	}
	r.markInferredRows()
	err := addRepeats(current, repeats)
	current.TieCount, current.TieDigest, current.Anchor, current.LastID = 0, 0, position.Signature{}, ""
	current.Detectors = position.Detectors{}
	if !r.hasStart || r.followsInferredKey(r.start) && current.Key.HasValue() { // In the next reply, such a row is a leading tie.
		return Result{Outcome: Missed}, err
	}
	return NewFound(r.start), err
}

// addRepeats makes the Repeats of current cover added too.
func addRepeats(current *position.Position, added position.Repeats) error {
	earlier := current.Repeats
	if earlier.RestartCount == position.MaxRestartCount {
		return NewUnstableTiesError(current)
	}
	// An earlier anchor that has not come again may have been absent, so the ties after it may be consumed too.
	if earlier.RowCount > 0 || !earlier.EndsAtAnchor && earlier.RestartCount > 0 {
		added = position.Repeats{RowCount: position.MaxCount}
	}
	added.RestartCount = earlier.RestartCount + 1
	current.Repeats = added
	return nil
}

// NewUnstableTiesError refuses a page because the ties of current keep changing their order.
func NewUnstableTiesError(current *position.Position) error {
	return source.Errorf(api.SourceChanged,
		"the rows that tie in the sort with row %d change their order between requests; sort them by id too", current.RowCount)
}
