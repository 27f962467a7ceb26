package unordered

import (
	"cmp"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/position"
)

// Fingerprints cover only ids. So a position that was moved back to rows at another index may have followed an edit of those
// rows to the head of the stream, and any number of new rows can then precede the consumed ones.

// showsReturnToConsumedRows reports whether a stream with brokenTrends keeps an order that earlier rows would break after a block
// at its head. Falling times do not, since an edit gives the block the latest time.
func showsReturnToConsumedRows(brokenTrends position.Trends) bool {
	return brokenTrends&position.IDTrends != position.IDTrends || brokenTrends&position.TimeTrends == position.TimesFall
}

// markUnlessOrdered marks all remaining rows of current, which was moved back, unless an order will show a consumed one.
func markUnlessOrdered(current *position.Position) {
	if !showsReturnToConsumedRows(current.BrokenTrends) {
		current.Repeats.RowCount = position.MaxCount
	}
}

// renewUnboundedMarks keeps the marks of all remaining rows from running out, with a count that takes fewer bits than MaxCount.
func renewUnboundedMarks(current *position.Position) {
	if current.Repeats.MarksAllRows() {
		current.Repeats.RowCount = min(2*position.MinUnboundedMarks+current.RowCount, position.MaxCount)
		current.Repeats.EndDigest = 0
	}
}

// markNextRows marks at least rowCount rows after current.
func markNextRows(current *position.Position, rowCount int64) {
	if current.Repeats.EndDigest != 0 {
		rowCount += position.InsertionMargin
	}
	current.Repeats.RowCount = max(current.Repeats.RowCount, rowCount)
}

// hasCountedMarks reports whether current has marks that end at no known row.
func hasCountedMarks(current *position.Position) bool {
	return current.Repeats.RowCount > 0 && current.Repeats.RowCount != position.MarksUntilAnchor
}

// endMarksAtRow replaces the count of the marks after cut by the last marked row, since later insertions would use up a count. That row
// takes the place of the earlier anchor, which would break the order of the ids if it came later.
func (l *locator) endMarksAtRow(cut int) {
	repeats := &l.current.Repeats
	if !l.current.HasIDTrend() || repeats.RowCount == 0 || repeats.RowCount >= maxShift {
		return
	}
	if end := min(cut+int(repeats.RowCount), l.CountRows()); end > cut && !hasDuplicates(l.Hashes[cut:]) {
		*repeats = position.Repeats{RowCount: position.MarksUntilAnchor, AnchorDigest: position.AddToDigest(0, l.Hashes[end-1])}
	}
}

// hasDuplicates reports whether hashes holds a row twice. The source has then shifted between two replies, so a later row of hashes may
// precede the consumed ones.
func hasDuplicates(hashes []uint64) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(hashes)))) < len(hashes)
}

// addInsertionMargin extends a short count of marks after cut up to the last marked row of the segment. It serves where
// endMarksAtRow does not apply, since it keeps the count and the earlier anchor.
func (l *locator) addInsertionMargin(cut int) {
	repeats := &l.current.Repeats
	if l.rules.Class != position.Unordered || repeats.RowCount >= maxShift {
		return
	}
	if end := min(cut+int(repeats.RowCount), l.CountRows()); end > cut {
		repeats.RowCount += position.InsertionMargin
		repeats.EndDigest = position.AddToDigest(0, l.Hashes[end-1])
	}
}

// setBrokenTrends records brokenTrends in current. If current was moved back and loses its last order, all remaining rows are marked.
func setBrokenTrends(current *position.Position, brokenTrends position.Trends) {
	reliesOnOrder := current.Repeats.AnchorDigest != 0 && showsReturnToConsumedRows(current.BrokenTrends)
	current.BrokenTrends = brokenTrends
	if reliesOnOrder {
		markUnlessOrdered(current)
	}
}

// passFirstRow clears Detectors.FirstRow if a replay starts with hashes, and with another row.
func passFirstRow(current *position.Position, hashes []uint64) {
	if current.Replay.IsActive && !current.Hint.Cursor.Valid && len(hashes) > 0 && uint16(hashes[0]) != current.Detectors.FirstRow {
		current.Detectors.FirstRow = 0
	}
}

// markAfterEditedAnchor handles an anchor that a replay finds at its index, but with other content and after another first row. It
// may have moved to the head, and follow as many new rows as it has passed.
func (l *locator) markAfterEditedAnchor() {
	current, signature := l.current, l.GetSignature(int(l.ExpectedCut)-1)
	passFirstRow(current, l.Hashes)
	isEdited := (signature.Bits^current.Anchor.Bits)&signature.GetMask()&current.Anchor.GetMask() != 0
	if isEdited && current.Replay.IsActive && current.Detectors.FirstRow == 0 {
		current.Repeats.AnchorDigest = cmp.Or(current.Repeats.AnchorDigest, position.AddToDigest(0, current.Anchor.Bits))
		markUnlessOrdered(current)
	}
}
