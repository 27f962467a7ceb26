package unordered

import (
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
)

// A stream whose cursor or last id the token had no space for is read from its first row, so all its consumed rows are compared.

// locateAfterPrefix finds the position of such a stream, unless its anchor is missing.
func (l *locator) locateAfterPrefix() (_ verify.Result, isDecided bool) {
	current, tieCount := l.current, int(l.current.TieCount)
	hasFirstRow := l.Start == verify.StartOfRange
	if l.rules.Class == position.Unordered || !hasFirstRow && !current.Replay.IsWhole {
		return verify.Result{}, false
	}
	hasDigest, cut := hasFirstRow && current.TieDigest != position.UnknownDigest, l.findUnchangedAnchor()+1
	if l.ExpectedCut > 0 && l.ExpectedCut <= int64(l.CountRows()) && l.isUnmoved(int(l.ExpectedCut)) {
		cut = int(l.ExpectedCut)
	}
	shift := int64(cut) - l.ExpectedCut
	switch {
	case cut == 0 && hasDigest && l.lacksOnlyAnchor():
		cut = tieCount - 1
		current.Repeats.AnchorDigest = position.AddToDigest(0, current.Anchor.Bits)
	case cut == 0:
		return verify.Result{}, false
	case l.rules.Class == position.Keyset && (shift != 0 || hasDigest && position.AddToDigest(0, l.Hashes[:cut]...) != current.TieDigest):
		// Only the cursor of a keyset shows an unread row that was moved before the anchor, such as a mail to an earlier folder.
		markedRows := current.Repeats.RowCount + current.TieCount + shift
		*current = Restart(current)
		current.Repeats.RowCount = min(markedRows, position.MaxCount)
		return verify.Result{Outcome: verify.Missed}, true
	case !hasFirstRow:
		return verify.Result{}, false
	}
	result := l.accept(cut)
	current.TieCount, current.TieDigest = int64(cut), position.AddToDigest(0, l.Hashes[:cut]...)
	return result, true
}

// lacksOnlyAnchor reports whether the segment starts with the other consumed rows, and reaches the index of the anchor.
func (l *locator) lacksOnlyAnchor() bool {
	current, cut := l.current, int(l.current.TieCount)-1
	if cut == 0 || cut > l.CountRows() || cut == l.CountRows() && !l.IsLast {
		return false
	}
	digest := position.AddToDigest(position.AddToDigest(0, l.Hashes[:cut]...), current.Anchor.Bits)
	return uint64(digest^current.TieDigest)&current.Anchor.GetMask() == 0
}
