package scan

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/unordered"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxLeadingEmptyReplies bounds the empty replies that one step passes at the start of a parallel range. A page does not count them.
const maxLeadingEmptyReplies = 2

// reader reads one range of a stream, one reply after another. It sends the request that the hint of its position suggests, has
// the reply verified, and replaces a hint that fails.
type reader struct {
	stream   *Stream
	position position.Position
	// bound is the first key beyond the range, or position.FirstKey. isFinished is true once the range has ended.
	bound      position.Key
	isFinished bool
	// startsAtBound is true if the range starts at the bound of another, which is no row's key.
	startsAtBound bool

	// window holds the rows between the two cursors of the hint, if the reader has read them.
	window    window
	readAhead []*pendingRead
	// retriedRows is the window that the last retry gave up. It has the keys of rows without a readable value.
	retriedRows position.Rows
	// recent holds the hashes of the last rows of an unordered stream.
	recent []uint64
	// maxNewRows, if positive, bounds the rows of a request, because a reply was too large.
	maxNewRows int64
	runStart   runStart

	// firstNewHash, if not zero, belongs to the row after the position, which a reply has held before its expected index.
	firstNewHash uint64
	// lastInferredKey is the last key before the tail, if the search for a position in the tail has met a row that infers that key.
	lastInferredKey position.Key
	// retryCount and replayCount count the hints that were read again and those that were given up, since the last new row.
	retryCount, replayCount int
	// expiryCount counts those replays toward maxExpiredReplays. longestExpiredReplay is the most replies that one has passed.
	expiryCount          int
	longestExpiredReplay int64
	// hasLedBack is true if one of those attempts has met a reply that started before the end of the window.
	hasLedBack bool
	// isLeadBackStale is true if only the stored cursor of a replay has done so, which may predate a change of the window.
	isLeadBackStale bool
	// leadBackCount counts the recurrences of such replies, also if a change of the source may explain them.
	leadBackCount int
	// recorded holds the reply with the last new row and those after it.
	recorded []recordedReply
	// overlappedSkip is the Skip of the last hint that overlapNextReply has changed since the last new row, or zero.
	overlappedSkip int64
	// shiftOverlap is the number of further rows that the replies of an unordered stream share, because it has shifted.
	shiftOverlap int64
	// hasShifted is true if an attempt has failed since the last new row.
	hasShifted bool
	// emptyReplyCount counts the consecutive empty replies after the window.
	emptyReplyCount int
	// isHintStored is true until a reply has rows. hasStoredReplay is true if a token held a replay, until a new row follows it.
	isHintStored, hasStoredReplay bool
	// hasStoredCursors is true until the cursors of a token have led to a new row, or were replaced after a loop.
	hasStoredCursors bool
}

// need is the part of a demand that one batch is read for.
type need struct {
	// missingRows are to be read, and consumedRows of them will probably be consumed.
	missingRows, consumedRows int64
	// canReadAhead permits requests for the later batches too.
	canReadAhead bool
	sequence     int
}

// readBatch returns the next batch of the range. After an error the reader is unchanged.
func (r *reader) readBatch(ctx context.Context, needed need) (*position.Batch, error) {
	next, mayLoop := *r, false
	for stepCount := 0; ; stepCount++ {
		batch, err := next.readStep(ctx, needed)
		if err != nil {
			return nil, err
		}
		// A page can end at an empty batch, and would forget the attempts that bound a loop.
		mayLoop = mayLoop || next.hasLedBack && !r.stream.IsAddressable()
		if batch.CountRows() > 0 || next.isFinished || !mayLoop || stepCount == maxLoopSteps {
			*r = next
			return batch, nil
		}
	}
}

// readStep returns the batch of advance, or that of the recovery from its error.
func (r *reader) readStep(ctx context.Context, needed need) (*position.Batch, error) {
	next := *r
	batch, err := next.advance(ctx, needed)
	if err != nil {
		next.discardReadAhead()
		err = next.confirmLoop(ctx, err)
		next = *r
		batch, err = next.recoverFrom(ctx, err)
	}
	if err == nil && startsRepeats(&r.position, batch) {
		if err = next.checkStableOrder(ctx, &batch.Start); err != nil {
			r.stream.transport.Release(batch.ByteCount)
			next.discardReadAhead()
		}
	}
	if err != nil {
		return nil, err
	}
	*r = next
	r.isHintStored = r.isHintStored && r.emptyReplyCount > 0
	return batch, nil
}

// advance reads replies until one yields rows, or other progress that a token can hold.
func (r *reader) advance(ctx context.Context, needed need) (*position.Batch, error) {
	r.resolveHint()
	if r.position.IsStalled() && !r.holdsWindow() {
		if err := r.restoreWindow(ctx); err != nil {
			return nil, err
		}
	}
	for {
		if err := r.overlapNextReply(ctx, &needed); err != nil {
			return nil, err
		}
		read := r.takeRead(ctx, needed)
		reply, err := read.getReply()
		if err != nil {
			return nil, err
		}
		r.recordReply(reply)
		r.readFollowingPage(ctx, &read, reply, needed)
		batch, err := r.useReply(ctx, &read, reply)
		if err == nil && batch != nil && batch.CountRows() > 0 {
			batch.ByteCount = reply.byteCount
		} else {
			reply.Release()
		}
		if err != nil {
			return nil, err
		}
		if batch != nil && !r.awaitsFirstRow(reply) {
			batch.IsPipelined = read.isPipelined
			batch.IsSearching = batch.IsSearching || reply.isRecovering
			batch.IsUnverified = batch.IsUnverified || reply.isUnverified
			return batch, nil
		}
	}
}

// awaitsFirstRow reports whether reply is one of a few empty replies that start a range, which cannot be joined without its first row.
func (r *reader) awaitsFirstRow(reply *Reply) bool {
	isEmpty := reply.CountRows() == 0 && reply.next.Valid
	return isEmpty && r.startsAtBound && r.position.TieCount == 0 && r.position.Hint.Stall.Length <= maxLeadingEmptyReplies
}

// useReply returns the batch of reply, or nil if that needs the next reply too.
func (r *reader) useReply(ctx context.Context, read *pendingRead, reply *Reply) (*position.Batch, error) {
	r.learnReplySize(reply)
	if reply.CountRows() == 0 && reply.next.Valid {
		return r.skipEmptyReply(ctx, reply)
	}
	r.emptyReplyCount = 0
	// A window that ended with the anchor needs no first read: the second alone shows whether it still does.
	read.isWindowConfirmed = !r.holdsWindow()
	if read.isWindowConfirmed {
		if err := r.restoreWindow(ctx); err != nil {
			return nil, err
		}
		if !r.window.endsWith(r.position.Anchor) {
			return r.retry()
		}
	}
	isShifted, err := r.isDirectCursorShifted(ctx, reply)
	if err != nil {
		return nil, err
	}
	if isShifted {
		return r.startReplay(ctx)
	}
	err = r.prepareKeys(ctx, reply)
	if errors.Is(err, errReplyMoved) {
		return r.retry()
	}
	if err != nil {
		return nil, err
	}
	if r.bound != position.FirstKey && !r.canEndRange(reply) {
		r.bound = position.FirstKey
		r.hasStoredReplay = false // It belongs to the bounded range.
		r.position = r.position.Rewind(r.stream.Layout)
		return r.retry()
	}
	if r.repeatsAnchor(reply) {
		if err := r.recordLeadBack(); err != nil {
			return nil, err
		}
		return r.retry()
	}
	if err := r.appendReply(ctx, read, reply); err != nil {
		return nil, err
	}
	before := r.position
	result, err := r.locate(ctx, reply)
	switch {
	case err != nil:
		return nil, err
	case result.Outcome == verify.Ahead:
		return r.passReply(ctx, reply, result)
	case r.hasLostTailAnchor(&before.Proof, result):
		r.position = before
		r.restartBeforeKey(r.lastInferredKey)
		return r.retry()
	case result.Outcome == verify.Missed:
		r.undoUnconfirmedRestart(&before)
		return r.replaceHint(ctx, read, reply)
	case reply.lacksMatchesFrom(result.Cut - r.window.CountRows() + reply.CountRows()):
		// Deletions leave the count of the ties too high, so any hint that is derived from it would drop these matches again.
		r.position, r.firstNewHash = before, r.window.Hashes[result.Cut]
		return r.retry()
	case r.position.Repeats.RestartCount > before.Repeats.RestartCount && r.retryCount < maxRetries/2:
		// The ties may seem changed only because a shift has hidden some between two replies.
		read.isWindowConfirmed, err = r.confirmJoin(ctx, read, reply, result.FirstEvidence)
		if err != nil {
			return nil, err
		}
		if !read.isWindowConfirmed {
			r.position = before
			return r.retry()
		}
	}
	return r.arrive(ctx, read, reply, result)
}

// locate finds the position in the window, which ends with reply.
func (r *reader) locate(ctx context.Context, reply *Reply) (verify.Result, error) {
	rules, current := &r.stream.rules, &r.position
	segment := r.getSegment(r.window.CountRows())
	segment.IsLast = !reply.next.Valid
	segment.MarkedHashes = r.listAcceptedRepeats(reply)
	before := current.Proof
	if !verify.CanVerify(rules, &before) {
		result := unordered.Locate(rules, current, &segment)
		if isMovedBack := current.Repeats.AnchorDigest != before.Repeats.AnchorDigest; isMovedBack && result.Outcome == verify.Found {
			return result, r.checkAnchorIsReachable(ctx, reply, result.Cut, before.Anchor)
		}
		return result, nil
	}
	result, err := verify.Locate(rules, current, &segment)
	if rules.OrdersTies(&before) && !rules.OrdersTies(&current.Proof) {
		r.hasStoredReplay = false // An order breaks only once, so the replay that this takes cannot recur.
	}
	if restartCount := before.Repeats.RestartCount; err == nil && restartCount > 0 && current.Repeats.RestartCount > restartCount {
		err = r.checkTiesAreStable(ctx, reply)
	}
	if r.lacksMovedTies(&before, result) {
		result.Outcome = verify.Missed
	}
	// Either the remaining rows and the anchor were deleted, or the cursor is wrong. A replay tells which.
	endsWithoutAnchor := result.Outcome == verify.Found && result.Cut > 0 && result.Cut == segment.CountRows() && !r.window.endsWith(before.Anchor)
	switch {
	case err != nil || !endsWithoutAnchor || segment.Start != verify.StartUnknown:
	case r.replayCount == 0 && !r.hasStoredReplay:
		result.Outcome = verify.Missed
	case r.hasLedBack:
		err = newLeadBackError()
	}
	return result, err
}

// lacksMovedTies reports whether result rests on the anchor of before alone, because a change has made the window drop the first ties.
func (r *reader) lacksMovedTies(before *position.Proof, result verify.Result) bool {
	rules := &r.stream.rules
	hasMovedTies := r.hasLedBack && r.stream.IsAddressable() && rules.HasKey && !rules.OrdersTies(before)
	return result.Outcome == verify.Found && result.IsUnverified && hasMovedTies && rules.CanRereadTies(before) && int64(result.Cut) < before.TieCount
}

// listAcceptedRepeats returns the hashes of the rows of reply that may be consumed twice. That invalidates the digest of the ties,
// which a seekable stream needs on each resume.
func (r *reader) listAcceptedRepeats(reply *Reply) []uint64 {
	if r.stream.Class != position.Ordered || r.stream.rules.IDTrends != 0 {
		return nil
	}
	return reply.markedHashes
}

// arrive returns the batch of the rows after result.Cut, once the replies that result rests on are known to be consecutive.
func (r *reader) arrive(ctx context.Context, read *pendingRead, reply *Reply, result verify.Result) (*position.Batch, error) {
	current, replyStart := &r.position, r.window.CountRows()-reply.CountRows()
	stall := current.Hint.Stall
	if isPartial := current.Replay.IsActive && !current.Replay.IsWhole; isPartial && result.IsUnverified && r.stream.HasKey && !r.hasLedBack {
		r.hasStoredReplay = false // It has not compared the ties, so their end may take a whole replay.
	}
	current.Replay = position.Replay{}
	current.Hint = r.window.checkpoints.GetHint(int64(result.Cut), r.stream.rules.CountOverlapRows(&current.Proof))
	current.Hint.Stall = stall
	if result.Cut < replyStart+reply.firstRetained { // The matches after the position were not kept.
		return r.retry()
	}
	isJoined, err := r.confirmCut(ctx, read, reply, result)
	if err != nil {
		return nil, err
	}
	if !isJoined {
		current.Hint = r.window.checkpoints.GetHint(int64(result.Cut), int64(result.Cut-result.FirstEvidence))
		return r.retry()
	}
	if err := verify.CheckDistinctTies(&r.stream.rules, current, &r.window.Rows, result.Cut, r.listAcceptedRepeats(reply)); err != nil {
		return nil, err
	}
	end := max(replyStart+reply.retainedEnd, result.Cut)
	if result.RunEnd > 0 {
		end = min(end, result.RunEnd)
	}
	if r.stream.Class == position.Unordered && end > result.Cut {
		newCount, err := r.countNewRows(ctx, reply, result.Cut, end)
		if err != nil {
			return nil, err
		}
		needsReplay := newCount == 0
		if !needsReplay {
			if needsReplay, err = r.checkJoin(ctx, reply, result.Cut); err != nil {
				return nil, err
			}
		}
		if needsReplay {
			return r.checkDuplicateCandidate(ctx, r.window.Hashes[result.Cut])
		}
		end = result.Cut + newCount
	}
	return r.deliverRows(read, reply, result, end)
}

// deliverRows returns the batch of the rows of the window from result.Cut to end, and moves the reader past them.
func (r *reader) deliverRows(read *pendingRead, reply *Reply, result verify.Result, end int) (*position.Batch, error) {
	if err := r.addPrefixCheckpoint(read, reply); err != nil {
		return nil, err
	}
	replyStart := r.window.CountRows() - reply.CountRows()
	batch := &position.Batch{
		Rows: r.window.Slice(result.Cut, end), Matches: cutMatches(reply.matches, result.Cut-replyStart, end-replyStart),
		Start: r.position, Rules: &r.stream.rules, Checkpoints: r.window.checkpoints, FirstOffset: int64(result.Cut),
	}
	if reply.unreadReasons != nil {
		batch.UnreadReasons = reply.unreadReasons[result.Cut-replyStart : end-replyStart]
	}
	if r.stream.rules.OrdersTies(&r.position.Proof) { // The last consumed row stands for all earlier ones.
		result.FirstEvidence = max(result.Cut-1, 0)
	}
	// A second read of the earlier reply does not show a shift that another has undone meanwhile.
	lacksSharedRow := result.FirstEvidence < replyStart && !r.stream.HasStableCursors()
	// An inferred key changes with another row, so its own may be unread before the cut, or consumed after it.
	batch.IsUnverified = result.IsUnverified || lacksSharedRow || r.window.HasInferredKey(result.FirstEvidence, end)
	// In the opposite order, a row without a readable value ties with its other neighbor.
	batch.BreaksTieOrder = result.BreaksTieOrder ||
		slices.ContainsFunc(batch.Matches, func(match position.Match) bool { return batch.HasInferredKey(match.Index, match.Index+1) })
	r.position = batch.ConsumeRows(r.position, batch.CountRows())
	r.recordRunStart(end)
	batch.Start.Hint.Stall = position.Stall{}
	r.lastInferredKey = position.FirstKey
	if batch.CountRows() > 0 {
		r.widenOverlap()
		r.retryCount = 0
		r.replayCount = 0
		r.expiryCount, r.longestExpiredReplay = 0, 0
		r.hasStoredReplay = false
		r.hasStoredCursors = false
		r.hasLedBack = false
		r.leadBackCount = 0
		r.overlappedSkip = 0
		r.firstNewHash = 0
		r.recorded = r.recorded[len(r.recorded)-1:]
	}
	if end == r.window.CountRows() && result.RunEnd == 0 {
		r.passReplyEnd(reply, batch.CountRows() > 0)
	}
	batch.End = r.position
	r.window.dropBefore(r.window.CountRows() - int(r.position.Hint.NextOffset))
	return batch, nil
}

// cutMatches returns the matches of the rows from start to end, indexed from start.
func cutMatches(matches []position.Match, start, end int) []position.Match {
	matches = slices.DeleteFunc(matches, func(match position.Match) bool { return match.Index < start || match.Index >= end })
	for index := range matches {
		matches[index].Index -= start
	}
	return matches
}

// passReplyEnd chooses how to go on from the position, which follows the last row of reply.
func (r *reader) passReplyEnd(reply *Reply, hasNewRows bool) {
	s, hint := r.stream, &r.position.Hint
	// A longer request from the same cursor brings more rows only if this reply was full and far from the source's limit.
	canLengthen := !s.Capabilities.FixedPageSize && reply.CountRows() == reply.request.limit && 2*hint.Skip <= int64(s.Capabilities.MaxPageSize)
	switch {
	case !reply.next.Valid:
		r.isFinished = true
		r.discardReadAhead()
	case hasNewRows && s.HasStableCursors():
		hint.Cursor = reply.next
	case hasNewRows && (canLengthen || s.CursorType == source.CursorOffset && !r.spansReplies()):
	default:
		hint.Next = reply.next
		hint.NextOffset = hint.Skip
	}
	if hasNewRows && !s.rules.HasFixedTies && len(r.readAhead) == 0 && s.rules.CanReopen(&r.position) && s.canSeek(r.position.Key) {
		r.position = r.position.Rewind(s.Layout)
	}
}

// spansReplies reports whether the consumed rows that verify the position fill a reply.
func (r *reader) spansReplies() bool {
	s := r.stream
	return s.rules.CountOverlapRows(&r.position.Proof) >= int64(max(s.Capabilities.MaxPageSize, 2))
}

// newEmptyBatch returns the batch of a step that has changed only how the position is reached.
func (r *reader) newEmptyBatch() *position.Batch {
	return &position.Batch{Start: r.position, End: r.position, Rules: &r.stream.rules, IsSearching: r.position.Replay.IsActive}
}
