package iterator

import (
	"math/bits"
	"slices"

	"github.com/fedsearch/fedsearch/internal/source"
)

// cursorReader reads one selection of a stream by its cursors. It sends the request that its hint suggests, has its
// proof locate the position in the replies, and replaces a hint that fails.
//
// A step that needs a further reply calls await with the function that continues it, and returns neither a batch nor an
// error. If a step returns that without a call of await, the next planReads starts again from the hint.
type cursorReader struct {
	contract *Contract
	proof    proof
	hint     cursorHint
	// rowCount is about the number of rows that the walk has consumed.
	rowCount int64
	// lowerBound is the Batch.LowerBound of the last batch.
	lowerBound Key
	// slackRows is added to the limit of a read without a cursor.
	slackRows int64

	// needed is the argument of the last planReads.
	needed need
	// awaited is the read whose reply continues onReply, and sent holds the other reads in flight.
	awaited *pendingRead
	onReply func() (*Batch, error)
	sent    []*pendingRead
	planned []*Read
	// readAhead holds the reads of the next batches, in the order of their rows.
	readAhead []*pendingRead

	// buffer holds the rows between the two cursors of the hint, if the reader has read them.
	buffer    rowBuffer
	attempts  attempts
	runStart  runStart
	fallbacks fallbacks
	// maxNewRows, if positive, bounds the new rows of a request, because a reply was too large.
	maxNewRows int64
	// recentMargin is cursorEstimates.earlyMargin for the shifts between the reads of this reader.
	recentMargin int64
	// startsSearch is the Batch.StartsSearch of the next batch.
	startsSearch bool
	// hasNewRows is true once a batch has had rows, so that the hint no longer comes from a token.
	hasNewRows bool
	// hasRebuiltGuard is true once a search has replaced the cursors of a run-ahead guard.
	hasRebuiltGuard bool
	// hasRecordedPageEnd is true if the pageEnd of the hint comes from this reader, whose buffer then holds no second read.
	hasRecordedPageEnd bool
}

// attempts is the state of the reader since its last new row.
type attempts struct {
	// retryCount counts the hints that were read again, and searchCount those that were given up.
	retryCount, searchCount int
	// expiryCount counts the searches toward maxExpiredSearches, of which longestExpiredSearch has passed the most
	// replies.
	expiryCount          int
	longestExpiredSearch int64
	// emptyReplyCount counts the consecutive empty replies after the buffer.
	emptyReplyCount int
	// overlappedSkip is the skip of the last hint that overlapNextReply has changed, or zero.
	overlappedSkip int64
	// heldBatchCount is the number of further batches without rows that are withheld, since a token would forget why
	// the search is made.
	heldBatchCount int
	// hasStoredSearch is true if a token has held a search, and hasMissed if a hint has not led to the position.
	hasStoredSearch, hasMissed bool
	// isCentered is true if a read from an offset starts half a reply before the position.
	isCentered bool
	// missedDigests identifies the windows without the position after which a search has started.
	missedDigests []uint32
	// replyDigest covers the replies since the last retry, and retryDigest those of the attempt before it.
	// equalRetryCount counts the consecutive attempts that have had the replies of the one before.
	replyDigest, retryDigest uint64
	equalRetryCount          int
	// foundHash is that of the row after which the position was last found.
	foundHash uint64
	// lastRead has given the last reply with rows.
	lastRead *pendingRead
}

func (a *attempts) addReply(reply *Reply) {
	for index := range reply.Rows {
		a.replyDigest = bits.RotateLeft64(a.replyDigest, 7) + reply.Rows[index].Hash
	}
}

// endAttempt compares the replies since the last call with those of the attempt before.
func (a *attempts) endAttempt() {
	if a.equalRetryCount++; a.replyDigest != a.retryDigest {
		a.equalRetryCount = 0
	}
	a.retryDigest, a.replyDigest = a.replyDigest, 0
}

// need is the part of a demand that the next batches are read for.
type need struct {
	// missingRows are to be read, and consumedRows of them will probably be consumed.
	missingRows, consumedRows int64
	// canReadAhead permits requests for the later batches too.
	canReadAhead bool
	// canFallBack is true if the reader has the whole rest of the stream.
	canFallBack bool
}

// pendingRead is a read that the reader has planned, and those that go with it.
type pendingRead struct {
	Read
	// reply is nil until it was accepted.
	reply *Reply
	// prefix, if set, obtains a cursor inside the reply. again repeats the read after the replies on both sides of it.
	prefix, again *pendingRead
	// endPrefix, if set, obtains a later cursor, before the last row of the reply. following is that cursor if it was stored.
	endPrefix *pendingRead
	following followingReply
	// neighbor, if set, reads the fixed page before or after that of the reply.
	neighbor *pendingRead
	// isPipelined is true if the read did not wait for the previous reply.
	isPipelined bool
}

// newCursorReader returns the reader that continues from position. It takes ownership of that.
func newCursorReader(contract *Contract, position proof, hint cursorHint, rowCount int64) *cursorReader {
	return &cursorReader{
		contract: contract, proof: position, hint: hint, rowCount: rowCount,
		attempts: attempts{hasStoredSearch: hint.stage != stageNone},
	}
}

// planReads is Iterator.PlanReads. Its result is never empty.
func (r *cursorReader) planReads(needed need) []*Read {
	r.needed = needed
	if r.awaited == nil {
		r.startRead()
	}
	r.planned = append(r.planned[:0], &r.awaited.Read)
	for _, read := range r.sent {
		r.planned = append(r.planned, &read.Read)
	}
	for cause, read := range r.fallbacks.reads {
		if read != nil && r.fallbacks.isSent[cause] {
			r.planned = append(r.planned, &read.Read)
		}
	}
	return r.planned
}

// acceptReply is Iterator.AcceptReply. Batch.IsLast says that the selection has ended.
func (r *cursorReader) acceptReply(reply *Reply) (*Batch, error) {
	read, onReply := r.awaited, r.onReply
	r.awaited, r.onReply, read.reply = nil, nil, reply
	if reply.Err == nil {
		r.prepareReply(read)
		r.attempts.addReply(reply)
	}
	batch, err := onReply()
	if batch == nil || err != nil {
		return nil, err
	}
	if batch.RowCount == 0 && !batch.IsLast && r.attempts.heldBatchCount > 0 {
		r.attempts.heldBatchCount--
		return nil, nil //nolint:nilnil // Iterator.AcceptReply defines this result.
	}
	batch.StartsSearch, r.startsSearch = r.startsSearch, false
	return batch, nil
}

// prepareReply has the proof validate the reply of read, and ends it where the selection does.
func (r *cursorReader) prepareReply(read *pendingRead) {
	reply := read.reply
	rowCount, err := r.proof.prepareRows(reply.Rows, r.hint.from)
	if err != nil {
		*reply = Reply{Err: toSourceError(err)}
	} else if rowCount < len(reply.Rows) {
		reply.Rows, reply.NextCursor = reply.Rows[:rowCount], source.Cursor{}
		reply.RetainedStart, reply.RetainedEnd = min(reply.RetainedStart, rowCount), min(reply.RetainedEnd, rowCount)
	}
}

func (r *cursorReader) isStalled() bool { return r.hint.isStalled() }

// newRead returns a read of the selection that keeps no match.
func (r *cursorReader) newRead(cursor source.Cursor, limit int64) *pendingRead {
	from := &r.hint.from
	return &pendingRead{Read: Read{
		StartKey: from.startKey, EndKey: from.endKey, SelectsNullKeys: from.selectsNullKeys,
		Cursor: cursor, Limit: r.clampLimit(limit), OmitsMatches: true,
	}}
}

// send starts read beside the one that is awaited.
func (r *cursorReader) send(read *pendingRead) *pendingRead {
	r.sent = append(r.sent, read)
	return read
}

// cancel stops read and those that go with it. It may be nil.
func (r *cursorReader) cancel(read *pendingRead) {
	if read != nil {
		r.sent = slices.DeleteFunc(r.sent, func(sent *pendingRead) bool {
			return sent == read || sent == read.prefix || sent == read.endPrefix || sent == read.again || sent == read.neighbor
		})
	}
}

// collect continues with then once read has a reply, which may be a failure.
func (r *cursorReader) collect(read *pendingRead, then func() (*Batch, error)) (*Batch, error) {
	if read.reply != nil {
		return then()
	}
	r.sent = slices.DeleteFunc(r.sent, func(sent *pendingRead) bool { return sent == read })
	r.awaited, r.onReply = read, then
	return nil, nil //nolint:nilnil // Iterator.AcceptReply defines this result.
}

// await continues with then once read has succeeded, or else recovers from its failure.
func (r *cursorReader) await(read *pendingRead, then func(*Reply) (*Batch, error)) (*Batch, error) {
	return r.collect(read, func() (*Batch, error) {
		if read.reply.Err != nil {
			return r.recoverFrom(read.reply.Err)
		}
		return then(read.reply)
	})
}

// restart ends a step without a batch, so that the next read starts from the hint.
func restart() (*Batch, error) { return nil, nil } //nolint:nilnil // Iterator.AcceptReply defines this result.

// useReply continues with the reply of read, which follows the buffer.
func (r *cursorReader) useReply(read *pendingRead) (*Batch, error) {
	reply := read.reply
	if reply.Err != nil {
		return r.recoverFrom(reply.Err)
	}
	r.learnReplySize(read)
	r.learnFromRepeat(read)
	if len(reply.Rows) == 0 && reply.NextCursor.Valid {
		r.cancel(read)
		return r.skipEmptyReply(reply)
	}
	if r.isShortOfPosition(read) {
		r.cancel(read)
		return restart()
	}
	r.attempts.emptyReplyCount, r.attempts.lastRead = 0, read
	r.readFollowingPage(read)
	if r.holdsBuffer() {
		return r.appendReply(read)
	}
	// The buffer ended with the anchor when the token was made, so one read after the reply shows whether it still
	// does.
	first, isAfterReply := read.neighbor, read.neighbor == nil
	if isAfterReply {
		first = r.newRead(r.hint.cursor, r.hint.nextOffset)
		r.repeatReplyStart(read)
	}
	return r.restoreBuffer(first, func() (*Batch, error) {
		if !r.holdsBuffer() {
			return r.retry()
		}
		r.buffer.isConfirmed = isAfterReply
		return r.appendReply(read)
	})
}

// locate finds the position in the buffer, which ends with the reply of read.
func (r *cursorReader) locate(read *pendingRead) (*Batch, error) {
	rows, located := r.getWindow(len(r.buffer.rows)), r.proof.clone()
	rows.isLast = !read.reply.NextCursor.Valid
	found, err := located.locate(&rows)
	switch {
	case err != nil:
		return r.recoverFromContradiction(toSourceError(err))
	case found.mayBeShuffled:
		use := func() (*Batch, error) { return r.useLocation(read, located, found) }
		if found.outcome == outcomeMissed {
			return r.confirmRestart(read, use)
		}
		return r.rejectShuffle(r.listReplies(), use)
	}
	return r.useLocation(read, located, found)
}

// useLocation continues from found, which located has given for the buffer that ends with the reply of read.
func (r *cursorReader) useLocation(read *pendingRead, located proof, found location) (*Batch, error) {
	switch {
	case found.outcome == outcomeAhead && r.selectLongerRead(read):
		r.closeBuffer()
		return restart()
	case found.outcome == outcomeAhead:
		r.proof = located
		return r.passReply(read, found)
	case found.outcome == outcomeFound:
		return r.arrive(read, located, found)
	case isSamePosition(r.proof, located):
		r.proof = located
		return r.replaceHint(read)
	}
	// The rows may seem changed only because a shift has hidden some between two replies.
	return r.confirmJoins(read, found.firstEvidence, len(r.buffer.rows), func(isJoined bool) (*Batch, error) {
		if !isJoined {
			return r.retry()
		}
		r.proof = located
		return r.replaceHint(read)
	})
}

func isSamePosition(left, right proof) bool {
	leftKey, leftPosition := left.encodePosition()
	rightKey, rightPosition := right.encodePosition()
	return leftKey == rightKey && leftPosition == rightPosition
}

// arrive delivers the rows after found.cut, once the replies that found rests on are known to be consecutive.
func (r *cursorReader) arrive(read *pendingRead, located proof, found location) (*Batch, error) {
	replyStart := len(r.buffer.rows) - len(read.reply.Rows)
	evidenceEnd := len(r.buffer.rows)
	if found.cut < replyStart && found.hasAnchor {
		evidenceEnd = found.cut
	}
	return r.confirmCut(read, found, evidenceEnd, func(isJoined bool) (*Batch, error) {
		if !isJoined {
			r.endSearch(r.buffer.getHint(r.hint, found.cut, int64(found.cut-found.firstEvidence)))
			return r.retry()
		}
		if r.learnShift(found.cut); found.cut > 0 {
			r.attempts.foundHash = r.buffer.rows[found.cut-1].Hash
		}
		return r.retainMatches(read, found.cut-replyStart, func(isRetained bool) (*Batch, error) {
			if !isRetained {
				r.proof = located
				r.endSearch(r.buffer.getHint(r.hint, found.cut, r.countOverlapRows(located)))
				return r.retry()
			}
			return r.checkRepeats(read, located, &found, func() (*Batch, error) {
				r.proof = located
				deliver := func() (*Batch, error) { return r.deliverRows(read, found) }
				return r.collectPrefixes(read, func() (*Batch, error) { return r.collectPageEnd(read, deliver) })
			})
		})
	})
}

// retainMatches reports whether the reply of read has the matches from its row at index on. It repeats a read that has
// dropped them, since a search from the hint may expect the position too late again.
func (r *cursorReader) retainMatches(read *pendingRead, index int, then onVerdict) (*Batch, error) {
	reply := read.reply
	if index < 0 || index >= reply.RetainedStart {
		return then(index >= 0)
	}
	again := &pendingRead{Read: read.Read}
	again.Limit, again.FirstNewIndex, again.IsFallback = reply.Limit, index, false
	return r.await(again, func(repeated *Reply) (*Batch, error) {
		isUnchanged := slices.EqualFunc(repeated.Rows, reply.Rows, func(left, right ScannedRow) bool {
			return left.Hash == right.Hash && left.Key == right.Key && left.ContentHash == right.ContentHash
		})
		if isUnchanged {
			reply.Matches, reply.UnreadRows = repeated.Matches, repeated.UnreadRows
			reply.RetainedStart, reply.RetainedEnd = repeated.RetainedStart, repeated.RetainedEnd
		}
		return then(isUnchanged)
	})
}

// deliverRows returns the batch of the rows of the buffer from found.cut on, and moves the reader past them.
func (r *cursorReader) deliverRows(read *pendingRead, found location) (*Batch, error) {
	reply, rows := read.reply, r.buffer.rows
	replyStart := len(rows) - len(reply.Rows)
	end := max(replyStart+reply.RetainedEnd, found.cut)
	if found.end > 0 {
		end = min(end, found.end)
	}
	r.endSearch(r.buffer.getHint(r.hint, found.cut, r.countOverlapRows(r.proof)))
	resumer := r.newResumer(found.cut, end)
	resumer.storesFollowing = (len(reply.Rows) == int(r.getMaxLimit()) || read.following.cursor.Valid) && r.canStoreFollowingReply()
	batch := r.buildBatch(reply, resumer, found.cut-replyStart, rows[:found.cut])
	if r.proof.hasStableOrder() { // The last consumed row stands for all earlier ones.
		found.firstEvidence = max(found.cut-1, 0)
	}
	// A second read of the earlier reply does not show a shift that another has undone meanwhile.
	batch.IsUnverified = found.isUnverified || found.firstEvidence < replyStart && !r.contract.HasStableCursors()
	batch.BreaksTieOrder, batch.IsPipelined = found.breaksTieOrder, read.isPipelined
	if end > found.cut {
		r.proof.consumeRows(resumer.rows, resumer.following)
		r.hint = resumer.getHint(r.proof, end-found.cut)
		r.rowCount += int64(end - found.cut)
		r.attempts, r.hasNewRows = attempts{lastRead: read}, true
		r.recordRunStart(end)
	}
	batch.IsShort = len(reply.Rows) < reply.Limit && reply.NextCursor.Valid
	isReplyEnd := end == len(rows) && found.end == 0
	if batch.IsLast = isReplyEnd && !reply.NextCursor.Valid; !isReplyEnd || !r.repeatShortRead(read) {
		if r.selectFallback(FallbackCauseCount); isReplyEnd {
			r.passReplyEnd(read, end > found.cut)
		}
	}
	r.buffer.dropBefore(len(rows) - int(r.hint.nextOffset))
	resumer.endHint, batch.IsStalled = r.hint, r.isStalled()
	if batch.IsLast {
		r.sent, r.readAhead = nil, nil
	}
	return r.learnSuccessor(read, batch, resumer)
}

// passReplyEnd chooses how to go on from the position, which follows the last row of the reply of read.
func (r *cursorReader) passReplyEnd(read *pendingRead, hasNewRows bool) {
	contract, hint, reply := r.contract, &r.hint, read.reply
	// A longer request from the same cursor brings more rows only if this reply was full and far from the source's
	// limit.
	canLengthen := !contract.Capabilities.FixedPageSize && len(reply.Rows) == reply.Limit &&
		2*hint.skip <= r.getMaxLimit()
	switch {
	case !reply.NextCursor.Valid:
		return
	case hasNewRows && contract.HasStableCursors():
		hint.cursor = reply.NextCursor
	case hasNewRows && (canLengthen || contract.CursorType == source.CursorOffset && !r.spansReplies()):
	default:
		hint.next, hint.nextOffset = reply.NextCursor, hint.skip
	}
	if hasNewRows && r.prefersNewSelection() {
		r.rewind()
	}
}

// prefersNewSelection reports whether the next read starts at the key of the position. The cursors of a connector that
// fixes the order of its ties are exact, and read no row again.
func (r *cursorReader) prefersNewSelection() bool {
	hasFixedTies := r.contract.Class == ClassKeyset || r.contract.Capabilities.ReversesTies
	return !hasFixedTies && len(r.readAhead) == 0 && r.proof.canReopen()
}

// rewind replaces the cursors by the start of the narrowest selection that holds the position.
func (r *cursorReader) rewind() {
	rewound := getDefaultHint(r.proof, r.rowCount)
	rewound.from.endKey, rewound.estimates = r.hint.from.endKey, r.hint.estimates.withoutCursors()
	r.hint = rewound
}
