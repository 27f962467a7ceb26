package scan

import (
	"context"
	"errors"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/unordered"
	"github.com/fedsearch/fedsearch/internal/source"
)

// learnSuccessor reads the row after batch, the last one of r, if the page is expected to end with its reply. Only that row tells a
// move of consumed rows from an insertion before them.
func (r *keyRange) learnSuccessor(ctx context.Context, batch *position.Batch, needed need) error {
	if r.getBatch != nil { // A read in flight owns the reader. Only a seekable stream has one.
		return nil
	}
	s, end := r.stream, &batch.End
	needsRead := s.Class == position.Unordered && !s.HasStableCursors() && !s.Capabilities.ProgressMarkers && unordered.NeedsSuccessor(batch, s.IsFiltered())
	if rowCount := int64(batch.CountRows()); !needsRead || r.isFinished || needed.consumedRows != rowCount && needed.missingRows != rowCount {
		return nil
	}
	hint := end.Hint
	if hint.Next.Valid {
		hint.Cursor, hint.Skip = hint.Next, 0
	} else if s.IsAddressable() {
		s.moveHintTo(&hint, hint.Index+hint.Skip-1)
	}
	reply, err := s.fetchKeys(ctx, r.newKeysRequest(hint.Cursor, int(hint.Skip+unordered.SuccessorReadRows)))
	failure, isFailure := errors.AsType[*source.Error](err)
	switch {
	case isFailure && (failure.Code == api.SourceCursorExpired || failure.Code == api.SourceCursorLoop): // The next batch replaces that cursor.
	case err != nil:
		return err
	default:
		unordered.LearnSuccessor(end, reply.Hashes, int(hint.Skip))
	}
	return nil
}
