package scan

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A source may sort a row without a readable value among the others, and yet omit it from every range. Unless a filter selects
// such rows, only a reply without a range shows them.

// maxComparedReplies bounds the full replies that are read a second time for that, at the end of a stream.
const maxComparedReplies = 10

// checkOmittedRows stops the use of ranges if they omit the first such row of reply, whose keys are assigned. It refuses the page
// if a range has already passed over that row.
func (r *reader) checkOmittedRows(ctx context.Context, reply *Reply) error {
	s, current := r.stream, &r.position
	if s.rules.CanSeekTail {
		return r.deferOmittedRows(ctx, reply)
	}
	if s.Class != position.Seekable || reply.request.origin != position.FirstKey || current.Inference.HasConsumedRows ||
		current.Key == position.LastKey {
		return nil
	}
	for index, key := range reply.Keys {
		isPassed := key.Compare(current.Key) < 0
		if !reply.IsKeyInferred[index] || !s.canSeek(key) || isPassed && (!s.tracksInferredRows() || !reply.mayMatch(index)) {
			continue
		}
		if !slices.Contains(reply.IsKeyInferred[:index], false) && r.window.CountRows() == 0 { // It may lead the stream.
			continue
		}
		isOmitted, err := s.probeOmittedRow(ctx, key, reply.Hashes[index])
		if !isOmitted {
			return err
		}
		if !isPassed {
			current.Estimates.IsRangeLoose = true
			return nil
		}
		if !reply.isAmongValues(index) {
			return s.compareRanges(ctx, current.RowCount+maxProbeRows, false)
		}
		if err := r.checkReplyEnd(ctx, reply); err != nil {
			return err
		}
		return s.newOmittedRowsError()
	}
	return nil
}

// deferOmittedRows makes the reader open a range in place of reply, which has none, if reply may hold a row that the filter of the tail
// selects. That row then comes once and at the end, whichever replies have a range. The result is errReplyMoved in that case.
func (r *reader) deferOmittedRows(ctx context.Context, reply *Reply) error {
	s, current := r.stream, &r.position
	isOrdinaryRead := s.Class == position.Seekable && s.Order != source.OrderSource && s.PushesRangeEnd && s.tracksInferredRows() &&
		!current.Estimates.IsRangeLoose && !current.Inference.HasConsumedRows && current.Tail != position.TailAbsent
	if !isOrdinaryRead || reply.request.origin != position.FirstKey || !slices.Contains(reply.IsKeyInferred, true) {
		return nil
	}
	start := current.Rewind(s.Layout)
	if current.RowCount == 0 && current.Key == position.FirstKey && reply.Keys[0].HasValue() { // A row may yet arrive before the first one.
		start = current.SkipTo(position.StartAfter(position.FirstKey, s.Ordering.IsDescending).Key)
	}
	if !start.Key.HasValue() || !s.canSeek(start.Key) {
		return nil
	}
	if hasOmittedRows, err := s.probeOmittedRows(ctx); !hasOmittedRows {
		return err
	}
	start.Tail = position.TailPresent
	r.position, r.hasStoredReplay = start, false
	return errReplyMoved
}

func (s *Stream) newOmittedRowsError() error {
	return source.Errorf(api.SourceInvalidResponse,
		"its ranges on %q omit rows without that value which it sorts among the others, so this search has missed some; do not push that field down", s.Ordering.Field)
}

// needsRangeComparison reports whether the stream must be read without a range before it ends with batch, the last of the range up to bound. A connector
// with keysets sorts its rows itself.
func (s *Stream) needsRangeComparison(batch *position.Batch, bound position.Key) bool {
	isReplayedAnyway := s.Capabilities.MaySortNullsLast && !s.IsAddressable()
	if s.HasDeclaredSegments() || s.rules.CanSeekTail || s.HasStableCursors() || s.Capabilities.ProgressMarkers || s.HasTightQuota || isReplayedAnyway || !s.tracksInferredRows() {
		return false
	}
	return !s.IsReopened && bound == position.FirstKey && batch.Checkpoints.Origin.HasValue() && !s.position.Inference.HasConsumedRows && !batch.End.Inference.HasConsumedRows
}

// compareRanges reads rowCount rows without a range. It refuses the page if the ranges omit the first row without a value that lies among
// others, and the first such match. Matches can take downloads, so only a second pass has listsMatches.
func (s *Stream) compareRanges(ctx context.Context, rowCount int64, listsMatches bool) error {
	first, err := s.findRowAmongValues(ctx, rowCount, listsMatches)
	if !first.isFound || !s.canSeek(first.key) {
		return err
	}
	if isOmitted, err := s.probeOmittedRow(ctx, first.key, first.hash); !isOmitted {
		return err
	}
	if s.IsFiltered() && !listsMatches {
		return s.compareRanges(ctx, rowCount, true)
	}
	if again, err := s.findRowAmongValues(ctx, rowCount, listsMatches); again != first { // It was deleted meanwhile, or rows have shifted between two replies.
		return err
	}
	return s.newOmittedRowsError()
}

// findRowAmongValues seeks the first row without a readable value that lies between two with one, and with listsMatches the first such
// match. The result has its inferred key.
func (s *Stream) findRowAmongValues(ctx context.Context, rowCount int64, listsMatches bool) (probeResult, error) {
	var row probeResult
	isRead := map[uint64]bool{}
	next, err := s.findReplyRow(ctx, request{listsMatches: listsMatches}, rowCount, func(reply *Reply, index int) bool {
		key, hash := reply.Keys[index], reply.Hashes[index]
		switch hasValue := verify.IsReadableValue(key); {
		case isRead[hash] || hasValue && key.Compare(row.key) < 0:
		case hasValue && row.isFound:
			return true
		case hasValue:
			row.key = key
		case row.key.HasValue() && !row.isFound && (!listsMatches || reply.mayMatch(index)):
			row.hash, row.isFound = hash, true
		}
		isRead[hash] = true
		return false
	})
	row.isFound = next.isFound
	return row, err
}

// isAmongValues reports whether r has a readable value on each side of the row at index. A shift between replies cannot cause that.
func (r *Reply) isAmongValues(index int) bool {
	next := slices.Index(r.IsKeyInferred[index:], false)
	return slices.Contains(r.IsKeyInferred[:index], false) && next > 0 && r.Keys[index+next].HasValue()
}

// probeOmittedRow reports whether the range from key lacks the row with hash, whose inferred key that is.
func (s *Stream) probeOmittedRow(ctx context.Context, key position.Key, hash uint64) (bool, error) {
	found, err := s.findRow(ctx, request{origin: key}, position.MaxCount, func(rowKey position.Key, rowHash uint64) bool {
		return rowHash == hash || rowKey.Compare(key) > 0
	})
	return found.isEnded || found.isFound && found.hash != hash, err
}

// tracksInferredRows reports whether position.Inference.HasConsumedRows covers every row before the position.
func (s *Stream) tracksInferredRows() bool {
	return s.StartsAtFirstRow && s.KeyRules.HasCurrentTieOrder()
}
