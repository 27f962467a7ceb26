package scan

import (
	"cmp"
	"context"
	"errors"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/unordered"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A position is sought by its hint, then by its key or a bisection, then from the first row. An unordered stream tries the rows
// near its hint in place of the key. If all that fails, the page is refused with source_changed.

const (
	// maxRetries and maxReplays bound the attempts between two new rows, for a source that keeps changing meanwhile.
	maxRetries, maxReplays = 8, 6
	// maxExpiredReplays bounds the replays that end with an expired cursor, counted from the longest of them.
	maxExpiredReplays = 3
	// maxLoopSteps bounds the steps without a new row that one batch takes after a cursor has led back.
	maxLoopSteps = 512
	// maxRebuildReplies bounds a replay that must finish in one page: for the cursors of a run-ahead guard, or of token format 1.
	maxRebuildReplies = 128
)

// retry has the first cursor of the hint read again. It returns no batch, since a page that ended here would forget retryCount.
func (r *reader) retry() (*position.Batch, error) {
	if r.retryCount == maxRetries {
		return nil, r.newMovingRowsError()
	}
	r.retryCount++
	r.hasShifted = true
	r.retriedRows = r.window.Rows
	r.position.Hint.Stall = position.Stall{}
	r.forgetReplies()
	r.resolveHint()
	return nil, nil
}

func (r *reader) forgetReplies() {
	if r.isLeadBackStale { // A loop recurs in the next attempt.
		r.hasLedBack, r.isLeadBackStale = false, false
	}
	r.closeWindow()
	r.discardReadAhead()
	r.recent = nil
}

func (r *reader) newMovingRowsError() error {
	if r.hasLedBack && !r.stream.IsAddressable() {
		return newLeadBackError()
	}
	return r.newChangedError()
}

func (r *reader) newChangedError() error {
	return source.Errorf(api.SourceChanged, "its rows moved during each attempt to find the position after row %d", r.position.RowCount)
}

// undoUnconfirmedRestart keeps the consumed ties of before if they may seem changed only because earlier rows have shifted them
// during a replay. The next replay starts at their key, and decides.
func (r *reader) undoUnconfirmedRestart(before *position.Position) {
	isRestarted := r.position.Repeats.RestartCount > before.Repeats.RestartCount
	if isRestarted && r.replayCount == 0 && !r.hasStoredReplay && before.Rewind(r.stream.Layout).Hint.Origin != before.Hint.Origin {
		r.position = *before
	}
}

// replaceHint returns the batch after the window has shown that the hint does not lead to the position.
func (r *reader) replaceHint(ctx context.Context, read *pendingRead, reply *Reply) (*position.Batch, error) {
	current, replay := &r.position, r.position.Replay
	r.hasShifted = true
	switch {
	case read.isPipelined && !replay.IsActive: // That reply may be older than the hint.
		return r.retry()
	case r.hasStoredReplay && (!replay.IsActive || r.hasLedBack && r.isDeep()): // The next tokens could go round without an end.
		return nil, cmp.Or(r.checkNoCycle(ctx, reply, maxCycleReplies), r.newMovingRowsError())
	case r.replayFromRunStart():
		return r.newEmptyBatch(), nil
	case verify.CanVerify(&r.stream.rules, &current.Proof), replay.IsActive && !replay.IsWhole, replay.HasPassedSuccessor && replay.MovedAnchorShift > 0:
		return r.startReplay(ctx)
	case !replay.IsActive:
		return r.startNearbyReplay(ctx)
	case replay.IsHintAtStart, replay.MustRestart:
		r.position = unordered.Restart(current)
		return r.retry()
	case current.Detectors.Candidate.Result != position.CheckNone:
		current.Detectors.Candidate = position.DuplicateCandidate{} // The replay may have gone through a loop that was since repaired.
		return r.startReplay(ctx)
	case r.hasReplayLedBack() && !r.stream.IsAddressable(): // The repeated rows have displaced the anchor from its expected index.
		return nil, newLeadBackError()
	case r.stream.Class != position.Unordered: // The token had no space for the key, and any number of rows may precede the consumed ones.
		r.position = unordered.Restart(current)
		r.position.Repeats.RowCount = position.MaxCount
		return r.retry()
	case !r.stream.IsAddressable(): // A cycle that is longer than the window may hide the anchor.
		if err := r.checkNoCycle(ctx, reply, maxCycleReplies); err != nil {
			return nil, err
		}
	}
	return nil, source.Errorf(api.SourceChanged,
		"row %d, the last one consumed, was deleted or moved, and the source has no key to find the position by", current.RowCount)
}

// isDeep reports whether a replay by opaque cursors may take more steps than one batch has.
func (r *reader) isDeep() bool {
	return !r.stream.IsAddressable() && r.position.RowCount > int64(maxLoopSteps/maxReplays/2*r.stream.Capabilities.MaxPageSize)
}

// startReplay returns the batch after which the position is sought from before its ties.
func (r *reader) startReplay(ctx context.Context) (*position.Batch, error) {
	if r.replayCount == maxReplays {
		return nil, r.newMovingRowsError()
	}
	r.replayCount++
	r.forgetReplies()
	failed := r.position
	r.position = failed.Rewind(r.stream.Layout)
	if seeksTail := failed.Estimates.IsRangeLoose && failed.Hint.Origin == position.FirstKey; seeksTail {
		abandonRanges(&r.position)
	}
	r.resolveRange()
	r.position.Replay = position.Replay{IsActive: true, IsWhole: true, MovedAnchorShift: failed.Replay.MovedAnchorShift}
	r.position.Replay.MustMeetAnchor = failed.Replay.MustMeetAnchor && r.stream.Class == position.Unordered
	guess := r.position.Hint.Skip
	if r.position.Hint.Origin == failed.Hint.Origin {
		guess = failed.Hint.Index + failed.Hint.Skip
	}
	if r.stream.IsAddressable() {
		r.position.Hint.Skip = guess
	}
	if r.canBisect() {
		if err := r.bisect(ctx, guess); err != nil {
			return nil, err
		}
	}
	return r.newEmptyBatch(), nil
}

// startNearbyReplay returns the batch after which an unordered stream is searched around its hint, or for an opaque cursor after it.
func (r *reader) startNearbyReplay(ctx context.Context) (*position.Batch, error) {
	s, hint := r.stream, &r.position.Hint
	isHintAtStart := !hint.Cursor.Valid
	if !isHintAtStart && r.window.CountRows() > 0 {
		var err error
		isHintAtStart, err = r.isFirstRow(ctx, r.window.Hashes[0])
		if err != nil {
			return nil, err
		}
	}
	if isHintAtStart {
		return r.replayFromHintAtStart(ctx)
	}
	r.forgetReplies()
	hint.Stall = position.Stall{}
	if s.IsAddressable() {
		s.moveHintTo(hint, hint.Index+hint.Skip-unordered.GetNearbyRows(&s.rules))
	}
	r.position.Replay.IsActive = true
	return r.newEmptyBatch(), nil
}

// replayFromHintAtStart handles a hint that leads to the first row. Either retention has reached its cursor, or the source
// restarts on an old cursor. Whether the anchor still exists tells which.
func (r *reader) replayFromHintAtStart(ctx context.Context) (*position.Batch, error) {
	replay := &r.position.Replay
	replay.MovedAnchorShift = max(replay.MovedAnchorShift, r.position.Hint.Skip-1)
	if _, err := r.startReplay(ctx); err != nil {
		return nil, err
	}
	replay.IsHintAtStart = true
	return r.newEmptyBatch(), nil
}

// isFirstRow reports whether the row with hash starts the range.
func (r *reader) isFirstRow(ctx context.Context, hash uint64) (bool, error) {
	first, err := r.readRows(ctx, position.Checkpoint{}, 1)
	return err == nil && first.CountRows() > 0 && first.Hashes[0] == hash, err
}

// checkDuplicateCandidate returns the batch after which the consumed rows are replayed to see whether one has hash.
func (r *reader) checkDuplicateCandidate(ctx context.Context, hash uint64) (*position.Batch, error) {
	r.position.Detectors.Candidate = position.DuplicateCandidate{Hash: uint32(hash), Result: position.CheckNew}
	return r.startReplay(ctx)
}

// recoverFrom returns the batch that replaces a hint that has failed with cause, or else cause.
func (r *reader) recoverFrom(ctx context.Context, cause error) (*position.Batch, error) {
	s, current := r.stream, &r.position
	failure, isFailure := errors.AsType[*source.Error](cause)
	switch {
	case errors.Is(cause, errRowsMoved) && r.hasStoredReplay: // The next tokens could go round without an end.
		return nil, r.newChangedError()
	case errors.Is(cause, errRowsMoved):
		r.hasLedBack = false
		return r.startReplay(ctx)
	case !isFailure:
	case failure.Code == api.SourceCursorExpired:
		return r.replaceExpiredCursor(ctx, failure)
	// The remaining cases replace a cursor that the source gave while it looped, since it may have been repaired.
	case failure.Code != api.SourceCursorLoop:
	case s.Capabilities.HasGuardedCursors && r.replayCount == 0 && !s.IsOptional:
		return r.rebuildGuard(ctx, cause)
	case r.canChangeRepeatRows() && !r.hasStoredReplay && r.replayCount < maxReplays/2:
		return r.startReplay(ctx)
	case !r.hasStoredCursors || s.Class == position.Keyset:
	case current.Hint.Next.Valid:
		r.hasStoredCursors, r.hasLedBack = false, true
		r.forgetReplies()
		return r.newEmptyBatch(), nil
	case current.HasDirectCursor() && !r.hasStoredReplay:
		r.hasStoredCursors, r.hasLedBack = false, true
		return r.startReplay(ctx)
	}
	return nil, cause
}

// replaceExpiredCursor starts a replay after failure, unless the replays expire without getting any further.
func (r *reader) replaceExpiredCursor(ctx context.Context, failure *source.Error) (*position.Batch, error) {
	if replyCount := r.position.Hint.Stall.Length; r.expiryCount > 0 && replyCount > r.longestExpiredReplay {
		r.expiryCount, r.longestExpiredReplay = 1, replyCount
	}
	if r.expiryCount == maxExpiredReplays || r.stream.IsAddressable() {
		return nil, source.Errorf(api.SourceCursorExpired, "a cursor cannot be recovered: %s", failure.Detail)
	}
	r.expiryCount++
	// confirmLoop cannot repeat the requests of expired cursors. A loop recurs in the replay.
	r.recorded, r.hasLedBack, r.leadBackCount = nil, false, 0
	if candidate := &r.position.Detectors.Candidate; candidate.Result == position.CheckRepeat { // That replay may have run past the position.
		candidate.Result = position.CheckNew
	}
	r.replayCount = max(r.replayCount-1, 0) // The interrupted replay has not shown that rows moved.
	return r.startReplay(ctx)
}

// canChangeRepeatRows reports whether rows can come again without a loop: among ties in no order, and from a gateway that has found
// its source changed.
func (r *reader) canChangeRepeatRows() bool {
	s := r.stream
	return s.Capabilities.ProgressMarkers && s.Class != position.Keyset || s.HasKey && !s.rules.OrdersTies(&r.position.Proof)
}

// rebuildGuard replays a stream whose cursors hold the state of a run-ahead guard, or else returns cause. A token from the middle
// of this replay could hold such a state again, so it must finish here.
func (r *reader) rebuildGuard(ctx context.Context, cause error) (*position.Batch, error) {
	if r.position.RowCount > int64(maxRebuildReplies*r.stream.Capabilities.MaxPageSize) {
		return nil, cause
	}
	batch, err := r.startReplay(ctx)
	for replyCount := 0; err == nil && batch.IsSearching; replyCount++ {
		if replyCount > maxRebuildReplies {
			return nil, cause
		}
		batch, err = r.advance(ctx, need{missingRows: 1})
	}
	return batch, err
}
