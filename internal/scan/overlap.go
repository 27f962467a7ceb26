package scan

import "context"

// maxOverlapReplies bounds the replay of confirmOverlap. Deeper in a stream an overlap goes unnoticed, since chance
// matches of a short hash are too common in a long walk to act on.
const maxOverlapReplies = 24

// overlapError means that a cursor leads to the last rowCount rows that were consumed, although the source does not
// loop. An opaque cursor that is really an offset does so after an insertion.
type overlapError struct{ rowCount int64 }

func (*overlapError) Error() string { return "the cursor leads to rows that were consumed" }

// confirmOverlap returns an overlapError unless the row at index of the reply, which has hash, matches the anchor's
// short hash by chance. In that case a replay finds another such row where the anchor should be.
func (s *Stream) confirmOverlap(ctx context.Context, hash uint64, index int) error {
	position, reply, err := s.replayToAnchor(ctx, maxOverlapReplies)
	if reply == nil {
		return err
	}
	if anchor := reply.hashes[position.Skip-1]; anchor != hash && s.isSameShortHash(anchor, position.Guard.Last) {
		return nil
	}
	return &overlapError{rowCount: int64(index) + 1}
}

// skipOverlap returns the empty batch that moves the position past the repeated rows.
func (s *Stream) skipOverlap(overlap *overlapError) *Batch {
	position := s.position.moveCursor(s.position.Cursor, overlap.rowCount)
	position.RowCount = max(position.RowCount, position.Skip)
	batch := newEmptyBatch(position)
	s.commit(batch)
	return batch
}
