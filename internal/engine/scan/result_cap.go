package scan

import (
	"context"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A source may end every result after a number of rows. Ranges start a new result for each request, but a stream that
// follows its cursors would take the cap for the end. One range after its last row shows the difference.

// maxResultCapReplayRows bounds the replay that tells a result cap from a cursor that reads a snapshot.
const maxResultCapReplayRows = 20_000

// needsResultCapCheck reports whether the stream lacks its ranges only because the source's entry lacks null_keys.
func (s *Stream) needsResultCapCheck() bool {
	return s.HasUnusedRanges && s.UsesContract && !s.IsReopened && !s.Capabilities.ReadsSequentially && s.hasDeclaredKeys()
}

// checkResultCap refuses the source if it has a row after batch, the last of the stream, to which no cursor leads.
func (s *Stream) checkResultCap(ctx context.Context, batch *position.Batch) error {
	later, err := s.findRowAfterEnd(ctx, &batch.End)
	if !later.isFound {
		return err
	}
	isLater := func(_ position.Key, hash uint64) bool { return hash == later.hash }
	hint := batch.End.Hint
	if s.IsAddressable() {
		s.moveHintTo(&hint, max(s.position.RowCount+int64(batch.CountRows()-s.Capabilities.MaxPageSize), 0))
	}
	reached, err := s.findRow(ctx, request{cursor: hint.Cursor}, maxResultCapReplayRows, isLater)
	if reached.isEnded && hint.Cursor.Valid && !s.IsAddressable() {
		reached, err = s.findRow(ctx, request{}, maxResultCapReplayRows, isLater)
	}
	if !reached.isEnded { // A row that the cursors reach has arrived after the end.
		batch.IsUnverified = batch.IsUnverified || !reached.isFound
		return err
	}
	if again, err := s.findRowAfterEnd(ctx, &batch.End); !again.isFound {
		return err
	}
	return source.Errorf(api.SourceInvalidResponse, "its cursors end before its last row, as under a result cap; "+
		"set the null_keys that `fedsearch check` prints, so that a new search reads it by ranges")
}

// findRowAfterEnd reads the range from the key of end, and returns its first row that sorts after end.
func (s *Stream) findRowAfterEnd(ctx context.Context, end *position.Position) (probeResult, error) {
	if end.Key == position.LastKey || end.TieCount == 0 && !end.Key.HasValue() {
		return probeResult{}, nil
	}
	origin := end.Key
	if !origin.HasValue() {
		origin = s.getEarlyTimeKey()
	}
	hasPassedAnchor := false
	return s.findRow(ctx, request{origin: origin}, maxProbeRows, func(key position.Key, hash uint64) bool {
		isLaterTie := hasPassedAnchor && key == end.Key && s.rules.OrdersTies(&end.Proof)
		hasPassedAnchor = hasPassedAnchor || key == end.Key && end.Anchor.FindID([]uint64{hash}) == 0
		return verify.IsReadableValue(key) && (isLaterTie || key.Compare(end.Key) > 0)
	})
}
