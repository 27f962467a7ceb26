package scan

import (
	"context"
	"errors"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A native source may sort its rows without a time last in both orders, against its protocol. Unless a filter selects them, only
// the end of a read without a range shows them.

// mayHaveUndeclaredTail reports whether the stream can end with such rows.
func (s *Stream) mayHaveUndeclaredTail() bool {
	capabilities := &s.Capabilities
	isSortedByConnector := s.HasStableCursors() && !capabilities.OpaqueRowCursors
	if capabilities.MaySortNullsLast || capabilities.HasTimeInEveryRow || capabilities.ProgressMarkers || isSortedByConnector {
		return false
	}
	return s.Class == position.Seekable && s.Order != source.OrderSource && !s.rules.CanSeekTail && !s.IsBackward && !hasConjunct(s.Pushed, s.isKeyPredicate)
}

// needsEndProbe reports whether probeUndeclaredTail must run before the stream ends with batch, the last of the range up to bound. Opaque
// cursors lead to the end through every row, so they are followed for maxComparedReplies only.
func (s *Stream) needsEndProbe(batch *position.Batch, bound position.Key) bool {
	canReachEnd := s.IsAddressable() || !s.HasTightQuota && s.position.RowCount+int64(batch.CountRows()) < s.getMaxEndProbeRows()
	hasTail := s.position.Tail == position.TailPresent || batch.End.Tail == position.TailPresent
	return bound == position.FirstKey && batch.Checkpoints.Origin.HasValue() && !hasTail && !s.IsReopened && canReachEnd && s.mayHaveUndeclaredTail()
}

func (s *Stream) getMaxEndProbeRows() int64 {
	return int64(maxComparedReplies * s.clampLimit(maxProbeRows))
}

// probeUndeclaredTail returns checkFailed if the stream, of about rowCount rows, starts with a time and ends without one. A source may
// limit the depth of a read, which its ranges never reach. The result is checkUndecided if it serves its first row between two rejections.
func (s *Stream) probeUndeclaredTail(ctx context.Context, rowCount int64) (checkResult, error) {
	lastKey, err := s.findLastKey(ctx, rowCount)
	if isRejection(err) {
		if _, err = s.readFirstRow(ctx, request{}); err != nil {
			return checkUndecided, err
		}
		if lastKey, err = s.findLastKey(ctx, rowCount); isRejection(err) {
			return checkUndecided, nil
		}
	}
	if err != nil || hasAnyValue(lastKey) {
		return checkPassed, err
	}
	var hasTime bool
	err = retryAfterExpiry(func() (err error) {
		hasTime, _, err = s.readTimes(ctx, request{}, 1)
		return err
	})
	if hasTime {
		return checkFailed, err
	}
	return checkPassed, err
}

// isRejection reports whether err is an answer of the source that may be specific to the request, unlike an outage or a quota.
func isRejection(err error) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	if !isFailure || failure.Transient {
		return false
	}
	isBadReply := failure.Code == api.SourceInvalidResponse || failure.Code == api.SourceCursorLoop // A source may clamp the offset.
	return isBadReply || failure.Code == api.SourceCursorExpired || failure.IsInternalError || failure.IsAuthenticationFailure
}

// findLastKey returns the key of the last row that a read without a range reaches, or position.LastKey if there is none.
func (s *Stream) findLastKey(ctx context.Context, rowCount int64) (position.Key, error) {
	if s.IsAddressable() {
		return s.bisectLastKey(ctx, max(rowCount-1, 0))
	}
	lastKey := position.LastKey
	_, err := s.findRow(ctx, request{}, s.getMaxEndProbeRows(), func(key position.Key, _ uint64) bool {
		lastKey = key
		return false
	})
	return lastKey, err
}

// bisectLastKey is findLastKey for an addressable stream whose last row is expected at index.
func (s *Stream) bisectLastKey(ctx context.Context, index int64) (position.Key, error) {
	lastKey, limit := position.LastKey, s.clampLimit(maxProbeRows)
	// lastKey belongs to the row before low, and no row lies at high.
	low, high := int64(0), int64(position.MaxCount)
	for distance := int64(0); low < high; distance = min(2*distance+int64(limit), position.MaxCount) {
		var hint position.Hint
		s.moveHintTo(&hint, index)
		reply, err := s.fetchKeys(ctx, request{cursor: hint.Cursor, limit: limit})
		if err != nil {
			return lastKey, err
		}
		if reply.CountRows() == 0 {
			high = hint.Index
		} else if lastKey, low = reply.Keys[reply.CountRows()-1], s.getRowIndex(reply.next); !reply.next.Valid {
			break
		}
		if index = (low + high) / 2; high == position.MaxCount {
			index = min(index, low+distance)
		}
	}
	return lastKey, nil
}
