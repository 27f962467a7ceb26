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

// This file holds the second reads that verification needs.
//
// Fixed pages and short replies share no row. If rows are deleted between two such requests, an offset skips as many, and an
// opaque cursor may hide an offset. Only the earlier reply shows that, when it is read again after the later one.

const (
	// maxRereadReplies bounds the requests of one second read.
	maxRereadReplies = 1024
	// cutRereadCount is the number of further reads of two replies that meet at the position, if no reply holds the rows of both.
	// Each takes two more opposite shifts to hide a row.
	cutRereadCount = 3
)

// readRows returns at least rowCount rows after start, without matches, or as many as the source has. It keeps to the limit of
// the first read, on which the length of a short reply can depend.
func (r *reader) readRows(ctx context.Context, start position.Checkpoint, rowCount int) (*Reply, error) {
	joined := &Reply{request: r.newKeysRequest(start.Cursor, rowCount), next: start.Cursor}
	for replyCount := 0; replyCount < maxRereadReplies && joined.CountRows() < rowCount && (joined.next.Valid || replyCount == 0); replyCount++ {
		reply, err := r.stream.fetchKeys(ctx, r.newKeysRequest(joined.next, max(rowCount-joined.CountRows(), start.Limit)))
		if err != nil {
			return nil, err
		}
		if r.leadsBackAmongTies(&joined.Rows, &reply.Rows) { // Together they would seem to break the order of the ids.
			break
		}
		joined.Rows = joined.Concat(reply.Rows)
		joined.next = reply.next
		joined.lastPart = reply
	}
	return joined, nil
}

// leadsBackAmongTies reports whether the first of later ties with the last of earlier, and does not follow it in the order of ids.
func (r *reader) leadsBackAmongTies(earlier, later *position.Rows) bool {
	last := earlier.CountRows() - 1
	if last < 0 || later.CountRows() == 0 || r.stream.HasKey && earlier.Keys[last] != later.Keys[0] {
		return false
	}
	return earlier.Hashes[last] == later.Hashes[0] || verify.LeadsBack(&r.stream.rules, &r.position.Proof, earlier, later)
}

func (r *reader) newKeysRequest(cursor source.Cursor, rowCount int) request {
	hint := &r.position.Hint
	return request{origin: hint.Origin, bound: hint.Bound, cursor: cursor, limit: r.stream.clampLimit(int64(rowCount))}
}

// overlapNextReply replaces a request whose reply would share no row with the window, if the source allows. It obtains a cursor before
// the last consumed rows, or else repeats a short reply with a greater limit.
func (r *reader) overlapNextReply(ctx context.Context, needed *need) error {
	s, hint := r.stream, &r.position.Hint
	overlap := s.rules.CountOverlapRows(&r.position.Proof)
	passedCount := hint.Skip - overlap
	isOverlapProof := s.rules.OrdersTies(&r.position.Proof) || overlap > r.position.TieCount
	sharesNoRow := hint.Next.Valid && hint.NextOffset > passedCount && hint.NextOffset <= hint.Skip
	mayUndoProgress := r.overlappedSkip > 0 && hint.Skip >= r.overlappedSkip || r.hasStoredReplay || r.position.IsStalled()
	if !sharesNoRow || !isOverlapProof || mayUndoProgress || !s.canOverlapReplies() {
		return nil
	}
	if passedCount <= 0 && !r.canLengthenReply() {
		return nil
	}
	r.overlappedSkip = hint.Skip
	r.forgetReplies()
	if passedCount <= 0 || s.IsAddressable() {
		needed.missingRows = max(needed.missingRows, maxWidenedRows)
		r.resolveHint()
		return nil
	}
	passed, err := r.readRows(ctx, position.Checkpoint{Cursor: hint.Cursor, Limit: int(passedCount)}, 1)
	if err == nil && passed.next.Valid {
		hint.Cursor = passed.next
		hint.Skip -= int64(passed.CountRows())
	}
	return err
}

// canLengthenReply reports whether a reply to the cursor of the hint may reach beyond the window.
func (r *reader) canLengthenReply() bool {
	s, hint := r.stream, &r.position.Hint
	if hasSpace := hint.Skip < int64(s.Capabilities.MaxPageSize); !hasSpace || len(r.recorded) == 0 {
		return hasSpace
	}
	last := &r.recorded[len(r.recorded)-1]
	return last.request.limit < s.clampLimit(maxWidenedRows) || last.request.cursor != hint.Cursor && last.rowCount == last.request.limit
}

// canOverlapReplies reports whether the limit decides where a reply ends, and a shared row is what verifies the next one.
func (s *Stream) canOverlapReplies() bool {
	return !s.Capabilities.FixedPageSize && s.Capabilities.MaxPageSize > 1 && !s.HasStableCursors() && s.Class != position.Unordered
}

// confirmJoin reports whether the rows of the window from the index firstEvidence on were consecutive when reply, which ends the
// window, was read.
func (r *reader) confirmJoin(ctx context.Context, read *pendingRead, reply *Reply, firstEvidence int) (bool, error) {
	end := r.window.CountRows() - reply.CountRows()
	if firstEvidence >= end {
		return true, nil
	}
	// A tie in no order can come again because it has passed others, which the window then lacks.
	hasGap := read.leadsBack || r.window.isTruncated && r.stream.HasKey && !r.stream.rules.OrdersTies(&r.position.Proof)
	if hasGap || r.stream.HasStableCursors() {
		return !hasGap, nil
	}
	r.startLookahead(ctx, reply)
	for _, checkpoint := range slices.Backward(r.window.checkpoints.List) {
		start := int(checkpoint.Offset)
		if start >= end || end <= firstEvidence || read.isWindowConfirmed {
			continue
		}
		hashes, err := r.readAgain(ctx, read.getPreviousPage, checkpoint, end-start)
		if err != nil || len(hashes) < end-start {
			return false, err
		}
		if position.AddToDigest(0, hashes...) != position.AddToDigest(0, r.window.Hashes[start:end]...) { // Ties may change their order.
			return false, nil
		}
		end = start
	}
	return r.isReplyCurrent(ctx, read, reply)
}

// confirmCut is confirmJoin for result. Shifts that undo each other pass its second reads, so if reply starts at the position, it also
// asks for the rows on both sides in one reply.
func (r *reader) confirmCut(ctx context.Context, read *pendingRead, reply *Reply, result verify.Result) (bool, error) {
	s, cut := r.stream, result.Cut
	isJoined, err := r.confirmJoin(ctx, read, reply, result.FirstEvidence)
	startsAtCut := cut > result.FirstEvidence && cut == r.window.CountRows()-reply.CountRows()
	// The order of other ties can depend on the limit.
	if !isJoined || !startsAtCut || !s.canOverlapReplies() || s.Capabilities.ProgressMarkers || !s.rules.OrdersTies(&r.position.Proof) {
		return isJoined, err
	}
	isJoined, err = r.recheckCut(ctx, reply, cut)
	// Each attempt would fail here if these reads exceed a quota or the lifetime of a cursor, so the result of confirmJoin stands.
	if failure, isFailure := errors.AsType[*source.Error](err); isFailure && (failure.Code == api.SourceRateLimited || failure.Code == api.SourceCursorExpired) {
		return true, nil
	}
	return isJoined, err
}

// recheckCut reports whether reply, which starts at cut in the window, follows the row before cut in one reply, or else in further reads.
func (r *reader) recheckCut(ctx context.Context, reply *Reply, cut int) (bool, error) {
	if !r.isShortenedBySource(cut) {
		if outcome, err := r.readSpanningReply(ctx, cut, reply.getFirstHash()); outcome != checkUndecided || err != nil {
			return outcome == checkPassed, err
		}
	} else if !r.stream.IsAddressable() { // Such replies are ordinary, and the cursor need not hide an offset.
		return true, nil
	}
	for range cutRereadCount {
		if isJoined, err := r.confirmJoin(ctx, &pendingRead{}, reply, cut-1); !isJoined {
			return false, err
		}
	}
	return true, nil
}

// isShortenedBySource reports whether the row before cut in the window is the only one of a reply to the greatest limit.
func (r *reader) isShortenedBySource(cut int) bool {
	return slices.ContainsFunc(r.window.checkpoints.List, func(checkpoint position.Checkpoint) bool {
		return checkpoint.Offset == int64(cut-1) && checkpoint.Limit == r.stream.Capabilities.MaxPageSize
	})
}

// isReplyCurrent reports whether reply starts with the same rows after the second read of the page before it. Its first read may
// have met a shift that was undone since.
func (r *reader) isReplyCurrent(ctx context.Context, read *pendingRead, reply *Reply) (bool, error) {
	expected, start, rowCount := reply.getFirstHash(), position.Checkpoint{Cursor: reply.request.cursor}, 1
	if reply.CountRows() > 0 && r.stream.HasKey && !r.stream.rules.OrdersTies(&r.position.Proof) { // Any of the first ties may have crossed the join.
		for rowCount < reply.CountRows() && reply.Keys[rowCount-1] == reply.Keys[0] {
			rowCount++
		}
		expected, start.Limit = reply.Hashes[:rowCount], reply.request.limit
	}
	again, err := r.readReplyAgain(ctx, read.getSamePage, start, rowCount)
	if err != nil {
		return false, err
	}
	hashes := again.Hashes[:min(again.CountRows(), rowCount)]
	if r.stream.HasKey && len(hashes) > 0 && reply.CountRows() > 0 && verify.IsReadableValue(again.Keys[0]) && again.Keys[0] != reply.Keys[0] {
		return false, nil // The row was edited, and may have passed others.
	}
	return len(hashes) == len(expected) && position.AddToDigest(0, hashes...) == position.AddToDigest(0, expected...), nil
}

// isDirectCursorShifted reports whether a cursor of token format 1, which has returned reply, hides an offset that no longer follows
// the anchor. A cursor that leads to an index other than RowCount has moved with its rows. One that is too deep to check counts as shifted.
func (r *reader) isDirectCursorShifted(ctx context.Context, reply *Reply) (bool, error) {
	s, current := r.stream, &r.position
	if !current.HasDirectCursor() || current.TieCount == 0 || s.CursorType != source.CursorOpaque || s.Capabilities.ProgressMarkers {
		return false, nil
	}
	if current.RowCount > int64(maxRebuildReplies*s.Capabilities.MaxPageSize) { // Only a replay can take several pages.
		return true, nil
	}
	prefix, err := r.readRows(ctx, position.Checkpoint{}, int(current.RowCount)+1)
	if err != nil {
		return false, err
	}
	cut := min(int(current.RowCount), prefix.CountRows())
	switch {
	case cut == 0 || current.Anchor.FindID(prefix.Hashes[cut-1:cut]) == 0:
		return false, nil
	case reply.CountRows() == 0:
		return cut == prefix.CountRows(), nil
	}
	return slices.Index(prefix.Hashes, reply.Hashes[0]) == cut, nil
}

// checkRowsAfterAnchor shows the verifier a reply that sorts before the window, if it does follow the anchor: no shift explains it.
func (r *reader) checkRowsAfterAnchor(ctx context.Context, read *pendingRead, reply *Reply) error {
	current := &r.position
	if rowCount := r.window.CountRows(); current.TieCount == 0 || !r.window.endsWith(current.Anchor) || r.window.HasInferredKey(rowCount-1, rowCount) {
		return nil
	}
	if isUnmoved, err := r.isWindowEndUnmoved(ctx); !isUnmoved {
		return err
	}
	if isCurrent, err := r.isReplyCurrent(ctx, read, reply); !isCurrent {
		return err
	}
	return verify.CheckLeadBack(&r.stream.rules, current, &reply.Rows)
}

// probeConsecutiveTies reports whether reply, whose first id sorts before the last tie of the window, does follow that tie in a
// replay. The ties then break their declared order between two replies, where neither shows it.
func (r *reader) probeConsecutiveTies(ctx context.Context, read *pendingRead, reply *Reply) (bool, error) {
	s, current, last := r.stream, &r.position, r.window.CountRows()-1
	if !current.Replay.IsActive || !s.HasKey || s.rules.HasFixedTies || !s.rules.OrdersTies(&current.Proof) ||
		reply.Keys[0] != current.Key || r.window.Keys[last] != current.Key {
		return false, nil
	}
	first, err := s.findRow(ctx, r.newKeysRequest(source.Cursor{}, 0), maxProbeRows, func(_ position.Key, hash uint64) bool {
		return hash == r.window.Hashes[last] || hash == reply.Hashes[0]
	})
	if !first.isFound || first.hash == reply.Hashes[0] {
		return false, err
	}
	if isUnmoved, err := r.isWindowEndUnmoved(ctx); !isUnmoved {
		return false, err
	}
	return r.isReplyCurrent(ctx, read, reply)
}

// isWindowEndUnmoved reports whether a second read of the last reply of the window ends with the same row.
func (r *reader) isWindowEndUnmoved(ctx context.Context) (bool, error) {
	last := r.window.checkpoints.List[len(r.window.checkpoints.List)-1]
	rowCount := r.window.CountRows() - int(last.Offset)
	hashes, err := r.readAgain(ctx, nil, last, rowCount)
	return err == nil && slices.Index(hashes, r.window.Hashes[r.window.CountRows()-1]) == rowCount-1, err
}

// readAgain returns the hashes of up to rowCount rows after start. getPlanned, if set, may have read them already.
func (r *reader) readAgain(ctx context.Context, getPlanned func() (*Reply, error), start position.Checkpoint, rowCount int) ([]uint64, error) {
	reply, err := r.readReplyAgain(ctx, getPlanned, start, rowCount)
	if err != nil {
		return nil, err
	}
	return reply.Hashes[:min(reply.CountRows(), rowCount)], nil
}

// readReplyAgain returns the reply of getPlanned if that starts at start, and otherwise that of readRows.
func (r *reader) readReplyAgain(ctx context.Context, getPlanned func() (*Reply, error), start position.Checkpoint, rowCount int) (*Reply, error) {
	if getPlanned != nil {
		if planned, err := getPlanned(); err == nil && planned.request.cursor == start.Cursor {
			return planned, nil
		}
	}
	return r.readRows(ctx, start, rowCount)
}

// checkTiesAreStable refuses to deliver the ties of the position yet again if a second read of reply has them in another order.
// Such a walk would never end.
func (r *reader) checkTiesAreStable(ctx context.Context, reply *Reply) error {
	again, err := r.stream.fetchKeys(ctx, reply.request)
	if err != nil {
		return err
	}
	for index := range min(reply.CountRows(), again.CountRows()) {
		if reply.Keys[index] == r.position.Key && reply.Hashes[index] != again.Hashes[index] {
			return verify.NewUnstableTiesError(&r.position)
		}
	}
	return nil
}

// countNewRows returns how many rows of the window of an unordered stream, from cut to end, precede any duplicate candidate.
func (r *reader) countNewRows(ctx context.Context, reply *Reply, cut, end int) (int, error) {
	if len(reply.markedHashes) > 0 { // A replay would discard the gateway's cursor, which alone knows which rows repeat.
		r.position.BrokenTrends = position.AllTrends
		r.position.Detectors = position.Detectors{}
		r.recent = nil
		return end - cut, nil
	}
	known := r.window.Hashes[max(int64(cut)-r.position.TieCount, 0):cut]
	if len(r.recent) > len(known) {
		known = r.excludeMovedRows(ctx, reply, r.window.Hashes[cut:end])
	}
	lookaheadRows := r.countLookaheadRows()
	check := unordered.RepeatCheck{
		Rows: r.window.Slice(cut, r.window.CountRows()), Known: known,
		IsTimeOrder: r.stream.hasDeclaredKeys(), IsFiltered: r.stream.IsFiltered(), HasLookahead: lookaheadRows > 0,
		FindRecurrence: func(hash uint64) (bool, bool, error) { return r.probeRecurrence(ctx, reply, hash) },
		ReadMore: func(rowCount int) ([]uint64, error) {
			if !reply.next.Valid {
				return nil, nil
			}
			return r.readAgain(ctx, nil, position.Checkpoint{Cursor: reply.next}, rowCount)
		},
	}
	if err := r.checkFirstRow(ctx, reply, cut, int64(len(known))); err != nil {
		return 0, err
	}
	newCount, err := check.CountNewRows(&r.position, end-cut)
	if reply.next.Valid && end-cut > lookaheadRows {
		newCount = min(newCount, check.Rows.CountRows()-lookaheadRows)
	}
	if err == nil && slices.ContainsFunc(check.Rows.Hashes[newCount:], check.IsMovedRow) { // A later batch would lack its mark.
		return 0, newLeadBackError()
	}
	r.recordRecentReply(reply, newCount)
	r.recent = slices.Concat(known, check.Rows.Hashes[:newCount])
	r.recent = r.recent[max(len(r.recent)-unordered.MaxKnownRows, 0):]
	return newCount, err
}

func (r *reader) countLookaheadRows() int {
	if r.stream.Capabilities.ProgressMarkers && r.stream.Class == position.Unordered {
		return unordered.CountLookaheadRows(&r.position)
	}
	return 0
}
