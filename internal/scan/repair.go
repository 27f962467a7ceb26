package scan

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A cursor that leads back looks like any other until it is used, and by then a token may hold it. That token
// would stay refused after the source is repaired. So a stream that meets a loop reads on from the bad cursor until
// it passes the anchor row again, and takes the cursor that the source gives there now. A source that still loops
// gives a bad one again, and the page is refused.

const (
	// maxLapReplies bounds that search. A cursor that leads further back cannot be repaired.
	maxLapReplies = 64
	// maxOptionalLapReplies does so where the other sources' rows would wait for the search on every page.
	maxOptionalLapReplies = 4
	// maxRebuildReplies bounds the replay of rebuildCursor.
	maxRebuildReplies = 128
)

// repairCursor returns an empty batch with a new cursor for the position, or cause if there is none.
func (s *Stream) repairCursor(ctx context.Context, cause error) (*Batch, error) {
	if !isLoop(cause) || s.isRepaired ||
		s.Capabilities.CursorType != source.CursorOpaque || !s.position.Cursor.Valid || s.position.Skip > 0 {
		return nil, cause
	}
	cursor, rowCount, err := s.searchLap(ctx)
	if err != nil || rowCount == 0 {
		return nil, preferLoop(cause, err)
	}
	// This request ends where the one that gave the bad cursor did.
	reply, err := s.fetchHashes(ctx, cursor, rowCount)
	if err != nil {
		return nil, preferLoop(cause, err)
	}
	position := s.position.moveCursor(cursor, int64(rowCount))
	if len(reply.hashes) == rowCount && reply.next.Valid {
		position = s.position.moveCursor(reply.next, 0)
	}
	s.isRepaired = true
	return newEmptyBatch(position), nil
}

// rebuildCursor answers a loop that a wrapper's guard reports. The state of that guard is in the cursor and may date
// from before the source was repaired, so the stream is read again from its start. That must finish within this
// call: a token from the middle of it could hold such a cursor again. It returns cause if the position is not found.
func (s *Stream) rebuildCursor(ctx context.Context, cause error) (*Batch, error) {
	_, isWrapped := s.Connector.(source.CursorWrapper)
	if !isWrapped || !isLoop(cause) || s.isRepaired || !s.position.Cursor.Valid || s.IsOptional {
		return nil, cause
	}
	position, reply, err := s.replayToAnchor(ctx, maxRebuildReplies)
	if reply == nil {
		return nil, preferLoop(cause, err)
	}
	s.isRepaired = true
	batch := newEmptyBatch(position) // The next request reads that reply again and checks the anchor.
	s.commit(batch)
	return batch, nil
}

func isLoop(err error) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && failure.Code == api.SourceCursorLoop
}

// preferLoop returns loop unless err is a failure of the node and not of the source.
func preferLoop(loop, err error) error {
	if _, isSourceError := errors.AsType[*source.Error](err); err == nil || isSourceError {
		return loop
	}
	return err
}

// searchLap reads from the position's cursor, and returns a cursor and the number of rows from it through the
// anchor row. The number is zero if the anchor is not found.
func (s *Stream) searchLap(ctx context.Context) (cursor source.Cursor, rowCount int, err error) {
	guard, seen := &s.position.Guard, map[uint64]struct{}{}
	// Beyond this many rows one short hash would match by chance too often, so the first row of the anchor's reply
	// must then come before it.
	maxUnconfirmedRows := 1 << (s.HashWidth - MinHashWidth)
	hasReplyStart := false
	cursor = s.position.Cursor
	maxReplies := maxLapReplies
	if s.IsOptional {
		maxReplies = maxOptionalLapReplies
	}
	for range maxReplies {
		reply, err := s.fetchHashes(ctx, cursor, s.Capabilities.MaxPageSize)
		if err != nil {
			return cursor, 0, err
		}
		if s.hasLastID() {
			if index := slices.Index(reply.keys, guard.LastID); index >= 0 {
				return cursor, index + 1, nil
			}
		} else {
			for index, hash := range reply.hashes {
				hasReplyStart = hasReplyStart || s.isSameShortHash(hash, guard.ReplyStarts[0])
				if s.isSameShortHash(hash, guard.Last) && (hasReplyStart || len(seen)+index < maxUnconfirmedRows) {
					return cursor, index + 1, nil
				}
			}
		}
		if cursor = reply.next; !cursor.Valid || addHashes(seen, reply.hashes) {
			break
		}
	}
	return cursor, 0, nil
}
