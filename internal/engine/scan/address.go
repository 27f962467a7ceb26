package scan

import (
	"context"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/source"
)

// getAddressUnit returns the number of rows by which a cursor of an addressable source advances.
func (s *Stream) getAddressUnit() int64 {
	if s.CursorType == source.CursorPageNumber {
		return int64(s.Capabilities.MaxPageSize)
	}
	return 1
}

// getRowIndex returns the number of rows before cursor, or zero unless the stream is addressable.
func (s *Stream) getRowIndex(cursor source.Cursor) int64 {
	if !s.IsAddressable() || !cursor.Valid {
		return 0
	}
	address, _ := strconv.ParseInt(cursor.Value, 10, 64) // checkNextAddress has validated it.
	return address * s.getAddressUnit()
}

// moveHintTo gives hint the last cursor that precedes the row at rowIndex.
func (s *Stream) moveHintTo(hint *position.Hint, rowIndex int64) {
	address := max(rowIndex, 0) / s.getAddressUnit()
	index := address * s.getAddressUnit()
	hint.Skip += hint.Index - index
	hint.Index = index
	hint.Cursor = source.Cursor{}
	if address > 0 {
		hint.Cursor = source.NewCursor(strconv.FormatInt(address, 10))
	}
}

// resolveAddress computes the cursor from which the last consumed rows are read again. Every insertion or deletion before an
// offset shifts it, and only these rows can show this.
func (r *reader) resolveAddress() {
	s, current, hint := r.stream, &r.position, &r.position.Hint
	if current.IsStalled() || hint.Next.Valid {
		s.moveHintTo(hint, hint.Index)
		return
	}
	if r.isHintStored && !s.rules.HasFixedTies && s.rules.CanReopen(current) {
		s.moveHintTo(hint, 0) // Only the whole run shows a tie that has passed the consumed ones.
		return
	}
	s.moveHintTo(hint, hint.Index+hint.Skip-s.rules.CountOverlapRows(&current.Proof)-r.shiftOverlap)
}

// checkNextAddress validates the cursor that ends a reply of an addressable source.
func (s *Stream) checkNextAddress(reply *Reply) error {
	address, _ := strconv.ParseInt(reply.request.cursor.Value, 10, 64) // The start has an empty Value and the address 0.
	nextAddress, err := strconv.ParseInt(reply.next.Value, 10, 64)
	expectedAdvance := int64(len(reply.Hashes))
	if s.CursorType == source.CursorPageNumber {
		expectedAdvance = 1
	}
	switch advance := nextAddress - address; {
	case err != nil:
		return source.Errorf(api.SourceInvalidResponse, "next_cursor is not a decimal number, as cursor_type requires")
	case advance < expectedAdvance:
		return source.Errorf(api.SourceCursorLoop, "next_cursor advanced by %d, expected %d", advance, expectedAdvance)
	case advance > expectedAdvance:
		return source.Errorf(api.SourceInvalidResponse, "next_cursor advanced by %d, expected %d", advance, expectedAdvance)
	}
	return nil
}

// canBisect reports whether single rows of the stream can be fetched and compared with the position.
func (r *reader) canBisect() bool {
	return r.stream.IsAddressable() && verify.CanVerify(&r.stream.rules, &r.position.Proof) && !r.stream.hasSharedLead.Load()
}

// bisect moves a replay that is at the start of its range to shortly before the position, which is about guess rows into that range.
// It takes a number of requests that is logarithmic in the error of guess.
func (r *reader) bisect(ctx context.Context, guess int64) error {
	s := r.stream
	// The rows are probed at multiples of stride. low is the last such index known to precede the position, or 0.
	stride := max(s.getAddressUnit(), int64(s.Capabilities.MaxPageSize/2))
	low, high := int64(0), int64(-1)
	for probe, distance := max((guess-1)/stride, 1), int64(1); high < 0 || high-low > 1; distance *= 2 {
		isBefore, err := r.probeRow(ctx, probe*stride)
		if err != nil {
			return err
		}
		if isBefore {
			low = probe
		} else {
			high = probe
		}
		switch middle := (low + high) / 2; {
		case high < 0:
			probe = low + distance
		case isBefore:
			probe = middle
		default:
			probe = max(high-distance, middle)
		}
		if probe*stride > position.MaxCount {
			return source.Errorf(api.SourceCursorLoop, "every offset up to %d gives a row that was consumed", low*stride)
		}
	}
	s.moveHintTo(&r.position.Hint, low*stride)
	r.position.Hint.Skip = 0
	r.position.Replay.IsWhole = low == 0
	return nil
}

// probeRow reports whether a replay can start with the row at index.
func (r *reader) probeRow(ctx context.Context, index int64) (isBefore bool, err error) {
	var probe position.Hint
	r.stream.moveHintTo(&probe, index)
	reply, err := r.readRows(ctx, position.Checkpoint{Cursor: probe.Cursor}, 1)
	if err != nil || reply.CountRows() == 0 {
		return false, err
	}
	if unreadKey := r.position.UnreadKey; unreadKey.HasValue() && reply.Keys[0].GetSuccessor().Compare(unreadKey) >= 0 {
		return false, nil // Rows that were taken for the tail may precede it.
	}
	if r.stream.HasKey && !verify.IsReadableValue(reply.Keys[0]) {
		if r.position.Key.HasValue() || reply.Keys[0] == verify.UnreadableKey { // Such a row may lie on either side.
			return false, nil
		}
		reply.Keys[0] = r.position.Key
	}
	if (!r.stream.HasKey || reply.Keys[0] == r.position.Key) && r.stream.rules.CanRereadTies(&r.position.Proof) {
		return false, nil // These ties are compared from the first one on.
	}
	return verify.CanReplayFrom(&r.stream.rules, &r.position.Proof, &reply.Rows), nil
}
