package scan

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/source"
)

// This file holds the requests that learn where a source puts its rows without a value.

// errReplyMoved means that a reply must be read again, because its rows moved before the rows after it were read.
var errReplyMoved = errors.New("the rows of the reply have moved")

// isValueAhead reports whether one of the rowCount rows after reply has a value. Insertions before an offset bring earlier rows
// back, so it ignores those that were read or that sort before lastValue. Any other may be an inserted row itself, and counts only
// if reply still ends with the same row afterwards.
func (r *reader) isValueAhead(ctx context.Context, reply *Reply, lastValue position.Key, rowCount int) (bool, error) {
	if !reply.next.Valid {
		return false, nil
	}
	sent := request{origin: reply.request.origin, bound: reply.request.bound, cursor: reply.next}
	hasValue, _, err := r.stream.findRow(ctx, sent, rowCount, func(key position.Key, hash uint64) bool {
		isEarlier := verify.IsReadableValue(key) && key.Compare(lastValue) < 0
		return key != position.FirstKey && !isEarlier && !slices.Contains(reply.Hashes, hash) && !slices.Contains(r.window.Hashes, hash)
	})
	if !hasValue || r.stream.HasStableCursors() {
		return hasValue, err
	}
	hashes, err := r.readAgain(ctx, nil, position.Checkpoint{Cursor: reply.request.cursor, Limit: reply.request.limit}, reply.CountRows())
	if err != nil {
		return false, err
	}
	lastIndex := reply.CountRows() - 1
	if len(hashes) <= lastIndex || hashes[lastIndex] != reply.Hashes[lastIndex] {
		return false, errReplyMoved
	}
	return true, nil
}

// probeTail learns whether rows without a time end the stream. They then start the opposite order, and do not lead "oldest".
func (s *Stream) probeTail(ctx context.Context) (position.Tail, error) {
	hasTime, hasRows, err := s.readTimes(ctx, request{isReversed: true}, 1)
	if hasTime && s.Capabilities.MaySortNullsLast { // Only a read of the end of the stream, without a range, can tell.
		return position.TailPresent, nil
	}
	if hasTime || !hasRows {
		return position.TailAbsent, err
	}
	if s.Order != source.OrderOldest {
		return position.TailPresent, nil
	}
	if hasTime, _, err := s.readTimes(ctx, request{}, 1); hasTime || err != nil {
		return position.TailPresent, err
	}
	if hasTime, _, err := s.readTimes(ctx, request{}, maxProbeRows); hasTime || err != nil {
		return position.TailAbsent, err
	}
	return position.TailAmbiguous, nil
}

// readTimes reports whether one of the rowCount rows at sent has a time, and whether the source may have any row there.
func (s *Stream) readTimes(ctx context.Context, sent request, rowCount int) (hasTime, hasRows bool, err error) {
	return s.findRow(ctx, sent, rowCount, func(key position.Key, _ uint64) bool { return key != position.FirstKey })
}

// findRow is readTimes for a row that isSought accepts.
func (s *Stream) findRow(ctx context.Context, sent request, rowCount int, isSought func(position.Key, uint64) bool) (isFound, hasRows bool, err error) {
	for replyCount := 0; rowCount > 0 && replyCount < maxProbeRows; replyCount++ {
		sent.limit = s.clampLimit(int64(rowCount))
		reply, err := s.fetchKeys(ctx, sent)
		if err != nil {
			return false, false, err
		}
		for index, key := range reply.Keys[:min(reply.CountRows(), rowCount)] {
			if isSought(key, reply.Hashes[index]) {
				return true, true, nil
			}
		}
		hasRows = hasRows || reply.CountRows() > 0
		if !reply.next.Valid {
			return false, hasRows, nil
		}
		sent.cursor = reply.next
		rowCount -= reply.CountRows()
	}
	return false, true, nil
}
