package scan

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// ReversePosition returns the position, in the opposite time order, that directly follows the first match of batch. The rows
// after that position are those before the match. isDescending is the direction of batch.
func ReversePosition(batch *position.Batch, capabilities *source.Capabilities, isDescending bool) position.Position {
	match := &batch.Matches[0]
	key, layout := batch.Keys[match.Index], position.Layout{Class: position.Seekable, HasKey: true}
	startsRun := batch.Rules.HasKey && (batch.Start.TieCount == 0 || batch.Start.Key != key)
	if startsRun && batch.Start.Key == key && batch.Start.Repeats.RestartCount > 0 {
		// The walk stood inside this run, and no longer knows where. Any of its rows may lie on either side, also after the
		// walk has turned back here.
		repeats := position.Repeats{RowCount: position.MaxCount, RestartCount: 1}
		reversed := position.Position{Proof: position.Proof{Key: key.Reverse(), Repeats: repeats}}
		return reversed.Rewind(layout)
	}
	if startsRun {
		return position.StartAfter(key.Reverse(), !isDescending)
	}
	var reversed position.Position
	reversed.Proof = position.Proof{Key: key.Reverse(), Anchor: position.NewSignature(batch.Hashes[match.Index], 0), LastID: match.ID}
	tieCount := slices.IndexFunc(batch.Keys[match.Index:], func(other position.Key) bool { return other != key })
	isRunEnded := tieCount > 0 || batch.End.AtEnd || batch.End.Key != key
	if tieCount < 0 {
		tieCount = batch.CountRows() - match.Index
	}
	hasPartialDigest := !isRunEnded && tieCount >= position.MinDigestTies && capabilities.HasMovableTies()
	if hasPartialDigest {
		tieCount = position.MinDigestTies
	}
	reversed.TieCount = int64(tieCount)
	if isRunEnded || hasPartialDigest {
		reversed.TieDigest = position.AddToDigest(0, batch.Hashes[match.Index:][:tieCount]...)
	} else {
		reversed.TieCount++ // It is a lower bound, and a single tie would imply its digest.
	}
	reversed = reversed.Rewind(layout)
	switch {
	case capabilities.ReversesCursors && batch.Cursors != nil:
		reversed.Hint.Cursor = source.NewCursor(batch.Cursors[match.Index])
		reversed.Hint.Skip = 0
	case !isRunEnded: // A replay takes the longest replies.
		reversed.Hint.Skip = 0
		reversed.Replay = position.Replay{IsActive: true, IsWhole: true}
	}
	return reversed
}
