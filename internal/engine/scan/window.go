package scan

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/unordered"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// unorderedContextRows is the number of rows that a replay of an unordered stream keeps before a reply.
	unorderedContextRows = 24
	// maxEmptyRepliesInWindow bounds the empty replies that a second read of a window has to pass.
	maxEmptyRepliesInWindow = 8
)

// window is the rows of consecutive replies from the cursor of a hint on, without their matches.
type window struct {
	position.Rows
	checkpoints position.Checkpoints
	// isTruncated is true if a reply has led back into the window, and has replaced its last rows.
	isTruncated bool
}

// dropBefore removes the first rowCount rows. A checkpoint follows them, unless they are all.
func (w *window) dropBefore(rowCount int) {
	if rowCount == w.CountRows() {
		*w = window{}
		return
	}
	w.Rows = w.Slice(rowCount, w.CountRows())
	var kept []position.Checkpoint
	for _, checkpoint := range w.checkpoints.List {
		checkpoint.Offset -= int64(rowCount)
		if checkpoint.Offset >= 0 {
			kept = append(kept, checkpoint)
		}
	}
	w.checkpoints.List = kept
}

// countMissingOffsets returns how many more offsets than rows the window spans. A row that a reply brought again takes two.
func (w *window) countMissingOffsets() int64 {
	first, last := w.checkpoints.List[0], w.checkpoints.List[len(w.checkpoints.List)-1]
	return last.Index - first.Index - last.Offset
}

// newCheckpoint returns the checkpoint of cursor, which follows the first offset rows of the window.
func (r *reader) newCheckpoint(cursor source.Cursor, offset int) position.Checkpoint {
	checkpoint := position.Checkpoint{Cursor: cursor, Offset: int64(offset), Index: r.stream.getRowIndex(cursor)}
	if !r.stream.IsAddressable() {
		checkpoint.Index = r.window.checkpoints.List[0].Index + r.window.countMissingOffsets() + int64(offset)
	}
	return checkpoint
}

func (w *window) endsWith(anchor position.Signature) bool {
	return w.CountRows() > 0 && anchor.FindID(w.Hashes[w.CountRows()-1:]) == 0
}

// startsInside reports whether reply holds the first two rows of w, which one moved row does not explain.
func (w *window) startsInside(reply *Reply) bool {
	index := slices.Index(reply.Hashes, w.Hashes[0])
	return index >= 0 && index+1 < reply.CountRows() && w.CountRows() > 1 && reply.Hashes[index+1] == w.Hashes[1]
}

func (w *window) addCheckpoint(checkpoint position.Checkpoint) {
	w.checkpoints.List = append(slices.Clip(w.checkpoints.List), checkpoint)
}

// holdsWindow reports whether the reader has the rows that precede the next reply.
func (r *reader) holdsWindow() bool { return int64(r.window.CountRows()) == r.position.Hint.NextOffset }

// openWindow returns a window at the cursor of the hint.
func (r *reader) openWindow(rows position.Rows) window {
	hint := &r.position.Hint
	first := position.Checkpoint{Cursor: hint.Cursor, Index: hint.Index}
	return window{Rows: rows, checkpoints: position.Checkpoints{Origin: hint.Origin, Bound: hint.Bound, List: []position.Checkpoint{first}}}
}

// closeWindow makes the next request start at the first cursor of the hint.
func (r *reader) closeWindow() {
	r.window = window{}
	r.position.Hint.SkipsEmptyReplies = false
	r.position.Hint.Next = source.Cursor{}
	r.position.Hint.NextOffset = 0
}

// restoreWindow reads the rows between the two cursors of the hint. It closes the window if the source no longer has them.
func (r *reader) restoreWindow(ctx context.Context) error {
	hint := &r.position.Hint
	reply, err := r.readRows(ctx, position.Checkpoint{Cursor: hint.Cursor}, int(hint.NextOffset))
	if err != nil {
		return err
	}
	if reply.lastPart != nil && r.position.IsStalled() { // The next reply is yet to be read, and may seem to lead back.
		r.recordReply(reply.lastPart)
	}
	r.window = window{}
	err = r.prepareKeys(ctx, reply)
	failure, isFailure := errors.AsType[*source.Error](err)
	if errors.Is(err, errReplyMoved) || isFailure && failure.Code == api.SourceInvalidResponse {
		r.closeWindow() // The rows may come from several replies, between which others have moved.
		return nil
	}
	if err != nil {
		return err
	}
	r.window = r.openWindow(reply.Slice(0, min(reply.CountRows(), int(hint.NextOffset))))
	if !r.holdsWindow() {
		r.closeWindow()
	}
	return nil
}

// getSegment returns the first rowCount rows of the window with what the hint says of their start.
func (r *reader) getSegment(rowCount int) verify.Segment {
	segment := verify.Segment{Rows: r.window.Slice(0, rowCount), RepeatedCount: r.window.countMissingOffsets()}
	segment.HasLedBack = r.hasLedBack && !r.stream.IsAddressable()
	for _, checkpoint := range r.window.checkpoints.List {
		if checkpoint.Limit > 0 && checkpoint.Offset > 0 {
			segment.ReplyStarts = append(segment.ReplyStarts, int(checkpoint.Offset))
		}
	}
	segment.ExpectedCut = r.position.Hint.Skip - segment.RepeatedCount
	switch {
	case !r.position.Hint.Cursor.Valid:
		segment.Start = verify.StartOfRange
	case r.position.HasDirectCursor():
		segment.Start = verify.StartAfterAnchor
	}
	return segment
}

// repeatsAnchor reports whether reply leads back over the anchor of a stream without a key. Only a new read of the window can
// then show whether the anchor was shifted or has passed other rows.
func (r *reader) repeatsAnchor(reply *Reply) bool {
	if reply.CountRows() == 0 || r.position.TieCount == 0 || verify.CanVerify(&r.stream.rules, &r.position.Proof) {
		return false
	}
	sharedIndex := slices.Index(r.window.Hashes, reply.Hashes[0])
	return sharedIndex >= 0 && r.position.Anchor.FindID(r.window.Hashes[sharedIndex:]) >= 0
}

// appendReply extends the window by reply. Rows that arrive before an offset bring passed rows back, as does a cursor that leads
// back. The window then gives up those rows.
func (r *reader) appendReply(ctx context.Context, read *pendingRead, reply *Reply) error {
	current := &r.position
	sharedIndex := -1
	if r.window.CountRows() == 0 {
		r.window = r.openWindow(position.Rows{})
	} else if reply.CountRows() > 0 {
		sharedIndex = slices.Index(r.window.Hashes, reply.Hashes[0])
		read.leadsBack = sharedIndex >= 0 || verify.LeadsBack(&r.stream.rules, &current.Proof, &r.window.Rows, &reply.Rows) ||
			r.window.startsInside(reply) && current.Anchor.FindID(r.window.Hashes) < 0
	}
	if read.leadsBack && sharedIndex < 0 {
		isConsecutive, err := r.probeConsecutiveTies(ctx, read, reply)
		if err != nil {
			return err
		}
		read.leadsBack = !isConsecutive
	}
	checkpoint := r.newCheckpoint(reply.request.cursor, r.window.CountRows())
	if read.leadsBack {
		r.recordRepeatedReply(sharedIndex)
		if err := r.recordLeadBack(); err != nil {
			return err
		}
		if err := r.addStalledReply(ctx, reply, hashReply(reply)); err != nil {
			return err
		}
	}
	if read.leadsBack && sharedIndex < 0 {
		if err := r.checkRowsAfterAnchor(ctx, read, reply); err != nil {
			return err
		}
	}
	if read.leadsBack {
		r.truncateWindow(max(sharedIndex, 0), checkpoint)
	}
	checkpoint.Offset, checkpoint.Limit = int64(r.window.CountRows()), reply.request.limit
	r.window.addCheckpoint(checkpoint)
	r.window.Rows = r.window.Concat(reply.Rows)
	return nil
}

// truncateWindow keeps the first rowCount rows of the window, which the reply to next follows.
func (r *reader) truncateWindow(rowCount int, next position.Checkpoint) {
	replay, hint := &r.position.Replay, &r.position.Hint
	if rowCount > 0 {
		isDropped := func(checkpoint position.Checkpoint) bool { return checkpoint.Offset > int64(rowCount) }
		r.window.Rows = r.window.Slice(0, rowCount)
		r.window.isTruncated = true
		r.window.checkpoints.List = slices.DeleteFunc(slices.Clone(r.window.checkpoints.List), isDropped)
		return
	}
	if verify.CanVerify(&r.stream.rules, &r.position.Proof) { // Nothing is known of the rows before that reply.
		*replay = position.Replay{MustMeetAnchor: replay.MustMeetAnchor}
	}
	replay.IsActive = true
	hint.Skip -= next.Index - hint.Index
	hint.Cursor = next.Cursor
	hint.Index = next.Index
	r.window = r.openWindow(position.Rows{})
}

// passReply goes on after reply, which ends the window before the position. It returns nil unless the hint has advanced.
func (r *reader) passReply(ctx context.Context, reply *Reply, result verify.Result) (*position.Batch, error) {
	rules, current := &r.stream.rules, &r.position
	contextRows := unorderedContextRows
	if verify.CanVerify(rules, &current.Proof) {
		contextRows = int(rules.CountOverlapRows(&current.Proof))
	}
	wasReplaying := current.Replay.IsActive
	current.Hint.Next = reply.next
	current.Hint.SkipsEmptyReplies = false
	hasAdvanced := r.passRowsBefore(min(result.FirstEvidence, r.window.CountRows()-contextRows))
	if !hasAdvanced {
		return nil, nil
	}
	if !wasReplaying && r.canBisect() && current.Hint.Skip <= current.Hint.NextOffset {
		return r.startReplay(ctx)
	}
	// The complement keeps this point apart from that of a reply that has led back to it.
	index := slices.IndexFunc(r.window.Hashes, func(hash uint64) bool { return current.Hint.Stall.HasHash(^hash) })
	err := r.addStalledReply(ctx, reply, ^r.window.Hashes[max(index, 0)])
	return r.newEmptyBatch(), err
}

// passRowsBefore moves the hint to the last cursor of the window that does not follow the row at index, and reports whether that
// has passed any row.
func (r *reader) passRowsBefore(index int) bool {
	current, hint := &r.position, &r.position.Hint
	target := r.window.checkpoints.GetHint(int64(index), 0)
	passedCount := index - int(target.Skip)
	if passedCount > 0 {
		passed := r.getSegment(passedCount)
		current.Replay.IsActive = true
		verify.Pass(&r.stream.rules, current, &passed)
		unordered.Pass(current, passed.Hashes)
		hint.Skip -= target.Index - hint.Index
		hint.Cursor = target.Cursor
		hint.Index = target.Index
		r.window.dropBefore(passedCount)
	}
	hint.NextOffset = int64(r.window.CountRows())
	return passedCount > 0
}

// skipEmptyReply goes on after reply, which has a cursor and no row.
func (r *reader) skipEmptyReply(ctx context.Context, reply *Reply) (*position.Batch, error) {
	hint := &r.position.Hint
	if err := r.addStalledReply(ctx, reply, hashReply(reply)); err != nil {
		return nil, err
	}
	// Only the absence of a cursor shows the start of a range, so a hint without one keeps that, unless the new cursor is exact.
	isExact := r.stream.HasStableCursors() && hint.Skip == 0 && r.position.TieCount == 0 && !r.position.Replay.IsActive
	if hint.NextOffset == 0 && (hint.Cursor.Valid || isExact) {
		hint.Cursor, hint.Index = reply.next, r.stream.getRowIndex(reply.next)
		r.closeWindow()
		return r.newEmptyBatch(), nil
	}
	hint.Next = reply.next
	hint.SkipsEmptyReplies = true
	r.emptyReplyCount++
	if r.emptyReplyCount >= maxEmptyRepliesInWindow && r.window.CountRows() > 0 {
		r.passRowsBefore(r.window.CountRows() - 1)
	}
	return r.newEmptyBatch(), nil
}
