package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// This file holds the requests that learn where a source puts its rows without a value.

// errReplyMoved means that a reply must be read again, because its rows moved before the rows after it were read.
var errReplyMoved = errors.New("the rows of the reply have moved")

// probeResult is the result of findRow.
type probeResult struct {
	// key and hash belong to the row that was sought, if isFound.
	key     position.Key
	hash    uint64
	isFound bool
	// isEnded is true if the stream has ended without that row, and isEmpty if it had no row at all.
	isEnded, isEmpty bool
}

func hasAnyValue(key position.Key) bool { return key != position.FirstKey }

// isValueAhead reports whether a row after reply has a value. lastValue is the last one up to there. After its position, a stream
// without ranges is read for maxProbeRows only, and checkTailPosition corrects a wrong result.
func (r *reader) isValueAhead(ctx context.Context, reply *Reply, lastValue position.Key) (bool, error) {
	s, current := r.stream, &r.position
	origin, rowCount := lastValue.GetSuccessor(), int64(maxProbeRows)
	if s.Class == position.Ordered && (origin.Compare(current.GetUnreadKey()) < 0 || current.Inference.HasLeadingTies) {
		rowCount = position.MaxCount
	}
	isValue := hasAnyValue
	if r.hasDeclaredKeyRules() { // The declared segment also holds the rows whose time is unreadable.
		isValue = verify.IsReadableValue
	}
	next, err := r.findKeyAfter(ctx, reply, lastValue, rowCount, isValue)
	if next.isFound || next.isEnded || err != nil {
		return next.isFound, err
	}
	// Every value follows the first rows of the stream, also one that a range from the position omits.
	if lastValue == position.FirstKey && current.Key.HasValue() && s.Class == position.Seekable && s.Order != source.OrderSource {
		if hasTime, _, err := s.readTimes(ctx, request{isReversed: true}, 1); hasTime || err != nil {
			return hasTime, err
		}
		if hasTime, err := s.probeTimeByRange(ctx); hasTime || err != nil {
			return hasTime, err
		}
	}
	// A range omits the rows that end the stream, however many they are.
	if !s.canSeek(origin) {
		origin = current.GetUnreadKey()
	}
	if !s.canSeek(origin) && s.keyType == query.Time {
		origin = position.StartAfter(position.FirstKey, s.Ordering.IsDescending).Key
	}
	if !s.canSeek(origin) {
		return false, nil
	}
	next, err = s.findRow(ctx, request{origin: origin}, position.MaxCount, func(key position.Key, _ uint64) bool {
		return verify.IsReadableValue(key) && key.Compare(origin) >= 0
	})
	if err != nil || !next.isFound {
		return !next.isEnded && s.rules.CanSeekTail, err // The filter of the tail would never show a later value.
	}
	return true, r.checkReplyEnd(ctx, reply)
}

// findKeyAfter seeks a key that isSought accepts in the rowCount rows after reply. Insertions before an offset bring earlier rows
// back, so it ignores those that were read or that sort before lastValue. Any other may be an inserted row itself, and counts only
// if reply still ends with the same row afterwards.
func (r *reader) findKeyAfter(ctx context.Context, reply *Reply, lastValue position.Key, rowCount int64, isSought func(position.Key) bool) (probeResult, error) {
	if !reply.next.Valid {
		return probeResult{isEnded: true}, nil
	}
	sent := request{origin: reply.request.origin, bound: reply.request.bound, cursor: reply.next}
	result, err := r.stream.findRow(ctx, sent, rowCount, func(key position.Key, hash uint64) bool {
		isEarlier := verify.IsReadableValue(key) && key.Compare(lastValue) < 0
		return isSought(key) && !isEarlier && !slices.Contains(reply.Hashes, hash) && !slices.Contains(r.window.Hashes, hash)
	})
	if !result.isFound {
		return result, err
	}
	if result.key == lastValue && !r.stream.IsAddressable() {
		switch leadsBack, err := r.repeatsReplyEnd(ctx, reply, lastValue); {
		case err != nil:
			return result, err
		case leadsBack:
			return result, cmp.Or(r.checkReplyEnd(ctx, reply), newLeadBackError())
		}
	}
	return result, r.checkReplyEnd(ctx, reply)
}

// checkReplyEnd returns errReplyMoved unless a second read of reply ends with the same row.
func (r *reader) checkReplyEnd(ctx context.Context, reply *Reply) error {
	if r.stream.HasStableCursors() {
		return nil
	}
	hashes, err := r.readAgain(ctx, nil, position.Checkpoint{Cursor: reply.request.cursor, Limit: reply.request.limit}, reply.CountRows())
	if lastIndex := reply.CountRows() - 1; err == nil && (len(hashes) <= lastIndex || hashes[lastIndex] != reply.Hashes[lastIndex]) {
		return errReplyMoved
	}
	return err
}

// retryAfterExpiry runs probe, whose cursors no reader recovers, and starts it again if one expires.
func retryAfterExpiry(probe func() error) error {
	err := probe()
	if failure, isFailure := errors.AsType[*source.Error](err); isFailure && failure.Code == api.SourceCursorExpired {
		return probe()
	}
	return err
}

// probeTail learns whether rows without a time end the stream.
func (s *Stream) probeTail(ctx context.Context) (tail position.Tail, err error) {
	err = retryAfterExpiry(func() (err error) {
		tail, err = s.runTailProbes(ctx)
		return err
	})
	return tail, err
}

func (s *Stream) runTailProbes(ctx context.Context) (position.Tail, error) {
	if s.HasDeclaredSegments() {
		return s.readSegmentStart(ctx)
	}
	if !s.rules.CanSeekTail || !s.PushesRangeEnd || s.IsBackward {
		return s.probeOppositeOrder(ctx)
	}
	getOmittedRows := startFuture(func() (bool, error) { return s.probeOmittedRows(ctx) })
	tail, err := s.probeOppositeOrder(ctx)
	hasOmittedRows, omittedErr := getOmittedRows()
	if hasOmittedRows {
		tail = position.TailPresent
	}
	return tail, cmp.Or(err, omittedErr)
}

// probeOppositeOrder is probeTail for rows that the source sorts last. They start the opposite order, and do not lead "oldest".
func (s *Stream) probeOppositeOrder(ctx context.Context) (position.Tail, error) {
	hasTime, hasRows, err := s.readTimes(ctx, request{isReversed: true}, 1)
	if hasTime && s.Capabilities.MaySortNullsLast { // Only a read of the end of the stream, without a range, can tell.
		return position.TailPresent, nil
	}
	if hasTime || !hasRows {
		return position.TailAbsent, err
	}
	if s.Order != source.OrderOldest && s.Capabilities.MaySortNullsLast {
		if hasSharedLead, err := s.probeSharedLead(ctx); hasSharedLead || err != nil {
			return position.TailAbsent, err
		}
	}
	if s.Order != source.OrderOldest {
		return position.TailPresent, nil
	}
	if hasTime, _, err := s.readTimes(ctx, request{}, 1); hasTime || err != nil {
		return position.TailPresent, err
	}
	if hasTime, _, err := s.readTimes(ctx, request{}, maxProbeRows); !hasTime {
		return position.TailAmbiguous, err
	}
	// Blank values may lead this order, and null values end it. The filter of the tail would select both.
	if s.Capabilities.MaySortNullsLast || !s.IsBackward && !s.rules.CanSeekTail {
		if hasSharedLead, err := s.probeSharedLead(ctx); !hasSharedLead {
			return position.TailPresent, err
		}
	}
	return position.TailAbsent, nil
}

// probeOmittedRows reports whether every range omits some rows, wherever the source sorts them, unless they may lead the stream.
func (s *Stream) probeOmittedRows(ctx context.Context) (bool, error) {
	selected, err := s.findOmittedRow(ctx)
	if !selected.isFound {
		return false, err
	}
	if selected.key != verify.UnreadableKey {
		return true, nil
	}
	ranged, err := s.readFirstRow(ctx, request{origin: position.ClampTimeKey(position.LastKey, s.Ordering.IsDescending)})
	return ranged.hash != selected.hash, err
}

// confirmHiddenTimes is probeHiddenTimes, but returns errReplyMoved if the stream now starts with a time. A first time that has
// arrived since firstHashes were read passes that probe too.
func (s *Stream) confirmHiddenTimes(ctx context.Context, firstHashes []uint64) (bool, error) {
	if hasHiddenTimes, err := s.probeHiddenTimes(ctx, firstHashes); !hasHiddenTimes || err != nil {
		return false, err
	}
	first, err := s.readFirstRow(ctx, request{})
	if err == nil && verify.IsReadableValue(first.key) {
		return false, errReplyMoved
	}
	return true, err
}

// probeHiddenTimes reports whether the filter of the tail omits some rows of a stream that sends no time and starts with firstHashes.
func (s *Stream) probeHiddenTimes(ctx context.Context, firstHashes []uint64) (bool, error) {
	if tailStart, err := s.findTailRow(ctx, firstHashes); tailStart > 0 || err != nil {
		return true, err
	}
	ranged, err := s.readFirstRow(ctx, request{origin: s.getEarlyTimeKey()})
	if !ranged.isFound {
		return false, err
	}
	tailStart, err := s.findTailRow(ctx, []uint64{ranged.hash})
	return tailStart > 0, err
}

// findOmittedRow seeks a row without a readable value in a stream that starts with a value. It reads that row before and after the
// start, because one that was deleted meanwhile may have led the stream. If the rows keep changing, the last one counts.
func (s *Stream) findOmittedRow(ctx context.Context) (probeResult, error) {
	const maxAttemptCount = 4
	var previous probeResult
	for range maxAttemptCount {
		selected, err := s.readFirstRow(ctx, request{origin: position.LastKey, isTailProbe: true})
		if !selected.isFound || verify.IsReadableValue(selected.key) {
			return probeResult{}, err
		}
		if selected == previous {
			break
		}
		if first, err := s.readFirstRow(ctx, request{}); !verify.IsReadableValue(first.key) {
			return probeResult{}, err
		}
		previous = selected
	}
	return previous, nil
}

// readTimes reports whether one of the rowCount rows at sent has a time, and whether the source may have any row there.
func (s *Stream) readTimes(ctx context.Context, sent request, rowCount int64) (hasTime, hasRows bool, err error) {
	result, err := s.findRow(ctx, sent, rowCount, func(key position.Key, _ uint64) bool { return hasAnyValue(key) })
	return result.isFound, err == nil && !result.isEmpty, err
}

func (s *Stream) readFirstRow(ctx context.Context, sent request) (probeResult, error) {
	return s.findRow(ctx, sent, 1, func(position.Key, uint64) bool { return true })
}

// findRow seeks a row that isSought accepts in the rowCount rows at sent.
func (s *Stream) findRow(ctx context.Context, sent request, rowCount int64, isSought func(position.Key, uint64) bool) (probeResult, error) {
	return s.findReplyRow(ctx, sent, rowCount, func(reply *Reply, index int) bool { return isSought(reply.Keys[index], reply.Hashes[index]) })
}

// findReplyRow is findRow for an isSought that takes the reply and the index of the row.
func (s *Stream) findReplyRow(ctx context.Context, sent request, rowCount int64, isSought func(*Reply, int) bool) (probeResult, error) {
	isEmpty, sentCursors := true, map[source.Cursor]bool{}
	for replyCount := 0; rowCount > 0 && replyCount < maxProbeRows; replyCount++ {
		sent.limit = s.clampLimit(min(rowCount, maxProbeRows))
		reply, err := s.fetchKeys(ctx, sent)
		if err != nil {
			return probeResult{}, err
		}
		for index, key := range reply.Keys[:min(int64(reply.CountRows()), rowCount)] {
			if isSought(reply, index) {
				return probeResult{key: key, hash: reply.Hashes[index], isFound: true}, nil
			}
		}
		isEmpty = isEmpty && reply.CountRows() == 0
		if !reply.next.Valid {
			return probeResult{isEnded: true, isEmpty: isEmpty}, nil
		}
		if sentCursors[reply.next] {
			return probeResult{}, newLeadBackError()
		}
		sent.cursor, sentCursors[reply.next] = reply.next, true
		rowCount -= int64(reply.CountRows())
	}
	return probeResult{}, nil
}
