package scan

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/unordered"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A cursor that leads back is noticed if its reply should have started with the anchor. This file checks the other joins of a
// stream whose rows show no order, and whose history does not cover all consumed rows.

const (
	// maxJoinReplayReplies bounds the depth at which a join that no other read has decided is checked by a replay.
	maxJoinReplayReplies = 256
	// lookaheadReplies is the number of replies that arrive during the second reads of a join.
	lookaheadReplies = 2
)

// startLookahead starts to look for a short cycle after reply, which ends the window, if no reply may span their join and the
// known rows would not show that cycle.
func (r *reader) startLookahead(ctx context.Context, reply *Reply) {
	cut := r.window.CountRows() - reply.CountRows()
	if r.showsShortCycles(reply.CountRows()) || reply.getLookahead != nil || r.maySpanJoin(reply) || !r.isJoinUnchecked(reply, cut) {
		return
	}
	copied, first := *r, Reply{Rows: reply.Rows, next: reply.next}
	reply.getLookahead = startFuture(func() (checkResult, error) {
		return copied.findRecurrence(ctx, &first, copied.window.Hashes[cut-1], lookaheadReplies, (*Reply).hasNext)
	})
}

// checkJoin reports whether the row at cut in the window, which ends with reply, may have been consumed before.
func (r *reader) checkJoin(ctx context.Context, reply *Reply, cut int) (needsReplay bool, err error) {
	if !r.isJoinUnchecked(reply, cut) {
		return false, nil
	}
	if reply.getLookahead != nil {
		result, err := reply.getLookahead()
		return result == checkFailed, err
	}
	if !r.maySpanJoin(reply) {
		return false, nil
	}
	if result, err := r.readAcrossJoin(ctx, cut); result == checkPassed || err != nil {
		return false, err
	}
	// A source that has further short replies ends them for reasons of its own.
	shortCount := 0
	result, err := r.findRecurrence(ctx, reply, r.window.Hashes[cut-1], maxCycleReplies, func(last *Reply) bool {
		if last.isFull() {
			return shortCount == 0
		}
		shortCount++
		return last.hasNext() && shortCount <= lookaheadReplies && !r.showsShortCycles(r.stream.Capabilities.MaxPageSize)
	})
	canReplay := r.position.TieCount <= int64(maxJoinReplayReplies*r.stream.Capabilities.MaxPageSize)
	return result == checkFailed || result == checkUndecided && canReplay, err
}

// findRecurrence reads up to maxReplies replies after reply, while canContinue holds for the last one. The check fails if the row
// with firstHash, or the last row of a reply, comes again. A cycle is no longer than the consumed rows.
func (r *reader) findRecurrence(ctx context.Context, reply *Reply, firstHash uint64, maxReplies int, canContinue func(*Reply) bool) (_ checkResult, err error) {
	limit := max(r.stream.Capabilities.MaxPageSize-1, 1) // The replies then do not line up with blocks in which the source keeps its rows.
	for hashes, rowCount := []uint64{firstHash}, 0; canContinue(reply) && int64(rowCount-2*limit) < r.position.TieCount; {
		if len(hashes) > maxReplies {
			return checkUndecided, nil
		}
		rowCount += reply.CountRows()
		hashes = append(hashes, hashReply(reply))
		if reply, err = r.stream.fetchKeys(ctx, r.newKeysRequest(reply.next, limit)); err != nil {
			return checkUndecided, err
		}
		if slices.ContainsFunc(hashes, func(hash uint64) bool { return slices.Contains(reply.Hashes, hash) }) {
			return checkFailed, nil
		}
	}
	return checkPassed, nil
}

// probeRecurrence implements unordered.RepeatCheck.FindRecurrence for the rows of reply.
func (r *reader) probeRecurrence(ctx context.Context, reply *Reply, hash uint64) (isFound, isDecided bool, err error) {
	result, err := r.findRecurrence(ctx, reply, hash, maxRebuildReplies, (*Reply).hasNext)
	return result == checkFailed, result != checkUndecided, err
}

// showsShortCycles reports whether the known rows cover every cycle that a lookahead would find in replies of rowCount rows.
func (r *reader) showsShortCycles(rowCount int) bool {
	return max(len(r.recent), len(r.position.Detectors.History)) >= (lookaheadReplies+1)*rowCount
}

// maySpanJoin reports whether the source is likely to send one reply across the start of reply.
func (r *reader) maySpanJoin(reply *Reply) bool {
	return r.stream.canReadAcrossJoins() && reply.isFull()
}

func (r *Reply) hasNext() bool { return r.next.Valid }

func (r *Reply) isFull() bool { return r.next.Valid && r.CountRows() == r.request.limit }

// canReadAcrossJoins reports whether the limit decides where a reply ends. A gateway checks the joins of its source itself.
func (s *Stream) canReadAcrossJoins() bool {
	return s.CursorType == source.CursorOpaque && !s.Capabilities.FixedPageSize && s.Capabilities.MaxPageSize > 1 && !s.Capabilities.ProgressMarkers
}

// isJoinUnchecked reports whether reply starts at cut, and nothing that the reader knows shows that its first row is new.
func (r *reader) isJoinUnchecked(reply *Reply, cut int) bool {
	s, current := r.stream, &r.position
	hasOtherGuard := s.Class != position.Unordered || s.CursorType != source.CursorOpaque || s.Capabilities.ProgressMarkers || s.Capabilities.RequestsRunAhead
	if hasOtherGuard || cut == 0 || cut != r.window.CountRows()-reply.CountRows() {
		return false
	}
	return !unordered.IsNextRowChecked(current, r.window.Slice(cut-1, cut+1))
}

// checkResult says what further reads have shown about the rows of a window.
type checkResult uint8

const (
	checkUndecided checkResult = iota
	checkPassed
	checkFailed
)

// readAcrossJoin is readSpanningReply for a stream that canReadAcrossJoins.
func (r *reader) readAcrossJoin(ctx context.Context, cut int) (checkResult, error) {
	if !r.stream.canReadAcrossJoins() {
		return checkUndecided, nil
	}
	return r.readSpanningReply(ctx, cut, r.window.Hashes[cut:cut+1])
}

// readSpanningReply asks for the rows on both sides of cut in the window in one reply. nextHash is empty if no row should follow.
func (r *reader) readSpanningReply(ctx context.Context, cut int, nextHash []uint64) (checkResult, error) {
	start := r.window.checkpoints.GetHint(int64(cut-1), 0)
	rowCount := int(start.Skip)
	if 2*rowCount >= r.stream.Capabilities.MaxPageSize {
		prefix, err := r.stream.fetchKeys(ctx, r.newKeysRequest(start.Cursor, rowCount))
		if err != nil || !prefix.next.Valid {
			return checkUndecided, err
		}
		start.Cursor, rowCount = prefix.next, rowCount-prefix.CountRows()
	}
	spanning, err := r.stream.fetchKeys(ctx, r.newKeysRequest(start.Cursor, rowCount+maxWidenedRows))
	if err != nil {
		return checkUndecided, err
	}
	index := slices.Index(spanning.Hashes, r.window.Hashes[cut-1])
	switch {
	case index+1 == spanning.CountRows(), index < 0 && spanning.CountRows() <= rowCount:
		return checkUndecided, nil
	case index >= 0 && slices.Contains(nextHash, spanning.Hashes[index+1]):
		return checkPassed, nil
	}
	return checkFailed, nil
}

// checkAnchorIsReachable returns a cursor_loop error if the position was moved back to cut because a cycle hides lostAnchor. The
// window ends with reply.
func (r *reader) checkAnchorIsReachable(ctx context.Context, reply *Reply, cut int, lostAnchor position.Signature) error {
	if r.stream.IsAddressable() || lostAnchor.FindID(r.window.Hashes) >= 0 {
		return nil
	}
	for _, checkpoint := range r.window.checkpoints.List {
		join := int(checkpoint.Offset)
		if join < max(cut, 1) || join > cut+unordered.DoubtfulRows || join == r.window.CountRows() {
			continue
		}
		result, err := r.readAcrossJoin(ctx, join)
		switch {
		case err != nil:
			return err
		case result == checkFailed:
			return r.explainFailedJoin(ctx, checkpoint)
		case result == checkUndecided:
			return r.checkNoCycle(ctx, reply, min(2*r.position.TieCount/int64(max(reply.CountRows(), 1))+2, maxRebuildReplies))
		}
	}
	return nil
}

// explainFailedJoin returns errRowsMoved if a row beside the join at checkpoint has changed, and otherwise a cursor_loop error. A long
// window holds replies that confirmLoop does not repeat.
func (r *reader) explainFailedJoin(ctx context.Context, checkpoint position.Checkpoint) error {
	for _, index := range []int64{checkpoint.Offset - 1, checkpoint.Offset} {
		start := r.window.checkpoints.GetHint(index, 0)
		hashes, err := r.readAgain(ctx, nil, position.Checkpoint{Cursor: start.Cursor}, int(start.Skip)+1)
		if err != nil {
			return err
		}
		if len(hashes) <= int(start.Skip) || hashes[start.Skip] != r.window.Hashes[index] {
			return errRowsMoved
		}
	}
	return newLeadBackError()
}
