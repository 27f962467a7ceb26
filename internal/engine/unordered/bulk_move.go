package unordered

import (
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
)

// A bulk edit can move the consumed rows to the end of a stream together with the successor. The replies then equal those after an
// insertion of the passed rows into a shorter stream, so the explanation that changes fewer rows decides.

// locateShiftedAnchor accepts the anchor before cut, which lies shift rows beyond its expected index, unless the consumed rows and
// all rows after them number fewer than shift. It then has the stream restarted.
func (l *locator) locateShiftedAnchor(cut int, shift int64) verify.Result {
	current, replay := l.current, &l.current.Replay
	hasLedToAnchor := replay.MustMeetAnchor || current.Detectors.Candidate.Result != position.CheckNone
	// RowCount grows through each restart, so a stream that keeps changing is restarted only a finite number of times.
	maxFollowingCount := min(shift-max(current.RowCount, current.TieCount), GetNearbyRows(l.rules))
	switch {
	case l.rules.Class != position.Unordered, hasLedToAnchor, int64(l.CountRows()-cut) >= maxFollowingCount, l.mayHaveLooped(), l.hasOrderOfInsertions(cut):
		return l.accept(cut)
	case !l.IsLast:
		return l.newNeedsRows(cut)
	case !replay.IsWhole: // A stored cursor that leads back gives such a shift too.
		return verify.Result{Outcome: verify.Missed}
	}
	*replay = position.Replay{IsActive: true, IsWhole: true, MustRestart: true, MovedAnchorShift: shift} // Restart then marks all rows.
	return verify.Result{Outcome: verify.Missed}
}

// mayHaveLooped reports whether a cursor has led back, or a replay has started with the same first row. A move of all consumed
// rows changes that row, and the rows that a loop repeats add to the shift.
func (l *locator) mayHaveLooped() bool {
	current := l.current
	isFirstRowKept := current.Detectors.FirstRow != 0 && (l.Start != verify.StartOfRange || uint16(l.Hashes[0]) == current.Detectors.FirstRow)
	return l.HasLedBack || current.Replay.IsWhole && isFirstRowKept
}

// hasOrderOfInsertions reports whether the rows before cut keep an order that shows an insertion. A stream whose ids or times fall has
// its arrivals and its edited rows at the head. A rising order counts only if it includes a row before the consumed ones.
func (l *locator) hasOrderOfInsertions(cut int) bool {
	trends := position.AllTrends
	if int64(cut) <= l.current.TieCount {
		trends = position.IDsFall | position.IDBytesFall | position.TimesFall
	}
	if l.current.Anchor.Known&position.ContentNibbles == 0 { // An edit may have given the anchor the latest time.
		trends &^= position.TimesRise
	}
	hasTimes := l.Keys != nil && l.Keys[0] != l.Keys[cut-1]
	for index := 1; index < cut; index++ {
		kept := verify.ListIDTrends(l.IDs[index-1], l.IDs[index])
		if hasTimes {
			kept |= listTimeTrends(l.Keys[index-1], l.Keys[index])
		}
		trends &= kept
	}
	return trends != 0
}
