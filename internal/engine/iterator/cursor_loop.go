package iterator

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Changes between requests can imitate any loop, but only a loop is reproducible. So each refusal here rests on fresh
// reads, which also lets the token of a repaired source continue.

const (
	// loopRereadCount is the number of times that two replies must lead back again. Each takes two opposite shifts of a
	// healthy source.
	loopRereadCount = 4
	// cycleRepeatCount is the number of times that a reply recurs in a cycle. Rows that arrive before a hidden offset
	// bring a reply back too, but the stream then gets past it.
	cycleRepeatCount = 3
)

func newLeadBackError() error {
	return source.Errorf(
		api.SourceCursorLoop,
		"its cursors lead back to rows that were consumed; none was delivered again",
	)
}

// handleLeadBack continues with the reply of read, which starts before the end of the buffer: with the row at
// sharedIndex, or before all of them if that is -1.
func (r *cursorReader) handleLeadBack(read *pendingRead, sharedIndex int) (*Batch, error) {
	rows, later := r.buffer.rows, read.reply.Rows
	// A row that an edit has moved can start the reply too, which only a proof with keys notices.
	canTrustShift := r.hint.stage != stageNone || r.proof.canCompareRows()
	advances := r.isAdvancing(read.reply, sharedIndex)
	if advances && canTrustShift && (sharedIndex > 0 || r.proof.hasStableOrder()) {
		return r.joinReply(read, sharedIndex)
	}
	first := sharedIndex
	if first < 0 {
		first = len(rows) - 1
	}
	return r.reproduceJoin(first, len(rows), read, loopRereadCount, func(isReproduced bool) (*Batch, error) {
		switch isTie := r.contract.HasKey && rows[len(rows)-1].Key == later[0].Key; {
		case !isReproduced:
			return r.passShift(read, sharedIndex)
		case advances && r.proof.canCompareRows(): // Some sources start each reply with the previous one's last row.
			return r.joinReply(read, sharedIndex)
		case sharedIndex >= 0 || !isTie || findHash(later, rows[len(rows)-1].Hash) >= 0:
			return nil, newLeadBackError()
		}
		return r.checkTieOrder(read)
	})
}

// isAdvancing reports whether reply, which starts with the row of the buffer at sharedIndex, may be worth more than a
// retry.
func (r *cursorReader) isAdvancing(reply *Reply, sharedIndex int) bool {
	rows := r.buffer.rows
	// A source that ignores its cursors repeats the whole buffer, and seems to advance with a growing limit.
	if sharedIndex < 0 || sharedIndex == 0 && len(rows) > 1 || r.attempts.retryCount >= maxRetries/2 {
		return false
	}
	return findHash(rows, hashReply(reply)) < 0 || !reply.NextCursor.Valid
}

// passShift continues after rows have arrived between the buffer and the reply of read. A search goes on from that
// reply, since it would not end if each retry met such a shift.
func (r *cursorReader) passShift(read *pendingRead, sharedIndex int) (*Batch, error) {
	// Unread ties may have moved before all rows of the buffer, which would leave no sign of them.
	mayHideTies := sharedIndex == 0 && !r.proof.hasStableOrder()
	if r.hint.stage == stageNone || sharedIndex < 0 || mayHideTies {
		return r.retry()
	}
	return r.joinReply(read, sharedIndex)
}

// checkTieOrder decides why the reply of read starts with a tie whose id sorts before the end of the buffer. Either its
// cursor leads back, and a row comes again, or the ties do not keep their declared order, which the proof then learns.
func (r *cursorReader) checkTieOrder(read *pendingRead) (*Batch, error) {
	last := &r.buffer.rows[len(r.buffer.rows)-1]
	ahead := newLookahead(r, read.reply, r.buffer.rows)
	isTie := func(reply *Reply) bool { return len(reply.Rows) == 0 || reply.Rows[len(reply.Rows)-1].Key == last.Key }
	return ahead.run(maxRereadReplies, isTie, func(result lookaheadResult) (*Batch, error) {
		if result != lookaheadEnded {
			return nil, newLeadBackError()
		}
		return r.joinReply(read, len(r.buffer.rows))
	})
}

// reproduceJoin reports whether fresh cursors lead from the reply that holds the row at first, through the rows up to
// end, to the first row of the reply of later, in each of roundCount reads. It repeats the limits, on which a fault can
// depend.
func (r *cursorReader) reproduceJoin(
	first, end int,
	later *pendingRead,
	roundCount int,
	then onVerdict,
) (*Batch, error) {
	if roundCount == 0 {
		return then(true)
	}
	start := r.buffer.cursors[0]
	for _, cursor := range r.buffer.cursors {
		if cursor.read != nil && cursor.offset <= first {
			start = cursor
		}
	}
	var onReply func(*Reply) (*Batch, error)
	offset, replyCount := start.offset, 0
	readNext := func(cursor source.Cursor) (*Batch, error) {
		limit := later.reply.Limit
		if offset < end {
			limit = r.buffer.getLimit(offset, end-offset)
		}
		return r.await(r.newRead(cursor, int64(limit)), onReply)
	}
	onReply = func(reply *Reply) (*Batch, error) {
		sharedCount := min(len(reply.Rows), end-offset)
		rest := reply.Rows[sharedCount:]
		isShared := slices.EqualFunc(reply.Rows[:sharedCount], r.buffer.rows[offset:offset+sharedCount], hasSameKeyAndID)
		if isShared && len(rest) > 0 && hasSameKeyAndID(rest[0], later.reply.Rows[0]) {
			return r.reproduceJoin(first, end, later, roundCount-1, then)
		}
		if replyCount++; !isShared || len(rest) > 0 || !reply.NextCursor.Valid || replyCount == maxRereadReplies {
			return then(false)
		}
		offset += sharedCount
		return readNext(reply.NextCursor)
	}
	return readNext(start.cursor)
}

// hasSameKeyAndID is false for a row whose edit, between two reads, may have imitated a cursor that leads back.
func hasSameKeyAndID(left, right ScannedRow) bool {
	return left.Hash == right.Hash && left.Key == right.Key
}

// recoverFromContradiction handles a failure of proof.locate. A loop counts only if a search from the start of the
// selection meets it, and the source then answers as it did before.
func (r *cursorReader) recoverFromContradiction(failure *source.Error) (*Batch, error) {
	anchored, isKeyless := r.proof.(*anchorProof)
	if isKeyless && failure.Code == api.SourceChanged && r.canRepeatStoredSearch() {
		anchored.hasFailedSearch = true
		return r.repeatStoredSearch()
	}
	if failure.Code == api.SourceChanged && !r.contract.HasKey &&
		!r.contract.IsAddressable() { // A cycle may hide the anchor.
		return r.rejectCycle(
			r.attempts.lastRead.reply,
			maxJoinLookahead,
			func() (*Batch, error) { return nil, failure },
		)
	}
	if failure.Code != api.SourceCursorLoop {
		return nil, failure
	}
	if r.hint.stage < stageBisected {
		return r.startSearch()
	}
	return r.checkJoins(r.listReplies(), func(isUnchanged bool) (*Batch, error) {
		if !isUnchanged {
			return r.startSearch()
		}
		return nil, failure
	})
}

// confirmRestart continues with restartStream unless a fault explains why a search, which ends with the reply of read, has found
// the anchor too late. The laps of a cycle imitate insertions.
func (r *cursorReader) confirmRestart(read *pendingRead, restartStream func() (*Batch, error)) (*Batch, error) {
	if r.contract.IsAddressable() {
		return r.rejectShuffle(r.listReplies(), restartStream)
	}
	if r.canRepeatStoredSearch() {
		return r.repeatStoredSearch()
	}
	return r.rejectShuffle(r.listReplies(), func() (*Batch, error) { return r.rejectCycle(read.reply, maxJoinLookahead, restartStream) })
}

// canRepeatStoredSearch reports whether an earlier page has begun the search, and the present page could reach the position.
// The laps of a cycle may have made the stored search longer than that way.
func (r *cursorReader) canRepeatStoredSearch() bool {
	return r.attempts.hasStoredSearch && min(r.hint.stall.length, r.rowCount/r.getMaxLimit()) < maxHeldBatches/2
}

// repeatStoredSearch starts a search that ends within this page, since the source may have had a fault during the stored one.
func (r *cursorReader) repeatStoredSearch() (*Batch, error) {
	r.attempts.hasStoredSearch, r.attempts.heldBatchCount = false, max(maxHeldBatches, 2*int(r.hint.stall.length))
	return r.startSearch()
}

// listReplies returns all replies of the buffer, with second reads that are yet to be sent.
func (r *cursorReader) listReplies() []join {
	rowCount, last := len(r.buffer.rows), r.attempts.lastRead
	again := r.newRead(last.Cursor, int64(last.reply.Limit))
	return append(
		r.listJoins(0, rowCount, false),
		join{start: rowCount - len(last.reply.Rows), end: rowCount, again: again},
	)
}

// addStalledReply returns the batch of reply, which has brought no new row. hash identifies the point that the reader
// has come to. If it has been there before, the source is asked whether it loops now.
func (r *cursorReader) addStalledReply(reply *Reply, hash uint64) (*Batch, error) {
	cycleLength := r.hint.stall.addReply(hash)
	if cycleLength == 0 {
		return r.newEmptyBatch()
	}
	return r.rejectCycle(reply, 2*cycleLength, r.newEmptyBatch)
}

// rejectCycle fails with cursor_loop if one of the maxReplies replies after reply keeps recurring. Otherwise it
// continues with then.
func (r *cursorReader) rejectCycle(reply *Reply, maxReplies int64, then func() (*Batch, error)) (*Batch, error) {
	readCounts, replyCount := map[uint64]int{}, 0
	var onReply func(*Reply) (*Batch, error)
	onReply = func(reply *Reply) (*Batch, error) {
		hash := hashReply(reply)
		for index := range reply.Rows { // The replies of two laps need not end with the same rows.
			if rowHash := reply.Rows[index].Hash; readCounts[rowHash] > readCounts[hash] {
				hash = rowHash
			}
		}
		if int64(len(readCounts)) > maxReplies || !reply.NextCursor.Valid {
			return then()
		}
		if readCounts[hash]++; readCounts[hash] > 2*cycleRepeatCount ||
			replyCount == maxRereadReplies*cycleRepeatCount {
			return nil, source.Errorf(
				api.SourceCursorLoop,
				"its cursors lead round in a cycle; no row was delivered again",
			)
		}
		replyCount++
		return r.await(r.newRead(reply.NextCursor, r.getMaxLimit()), onReply)
	}
	return onReply(reply)
}

// lookaheadResult says why a lookahead has stopped.
type lookaheadResult uint8

const (
	// lookaheadEnded means that no row has come again before the stream or the condition of the lookahead ended.
	lookaheadEnded lookaheadResult = iota
	lookaheadRecurred
	lookaheadExhausted
)

// lookahead reads the replies after one that the reader has yet to deliver, and notices a row that comes again.
type lookahead struct {
	reader *cursorReader
	last   *Reply
	seen   map[uint64]struct{}
	// firstRows holds the rows from the first reply on, up to historyRunLength, and rowCount counts all.
	firstRows  []ScannedRow
	rowCount   int64
	replyCount int
}

// newLookahead returns the lookahead from reply on, which follows the rows earlier.
func newLookahead(reader *cursorReader, reply *Reply, earlier []ScannedRow) *lookahead {
	created := &lookahead{reader: reader, last: reply, seen: map[uint64]struct{}{}}
	for index := range earlier {
		created.seen[earlier[index].Hash] = struct{}{}
	}
	return created
}

// run reads up to maxReplies further replies, while canContinue holds for the last one.
func (l *lookahead) run(
	maxReplies int,
	canContinue func(*Reply) bool,
	then func(lookaheadResult) (*Batch, error),
) (*Batch, error) {
	r, rows := l.reader, l.last.Rows
	if slices.ContainsFunc(rows, func(row ScannedRow) bool { _, isSeen := l.seen[row.Hash]; return isSeen }) {
		return then(lookaheadRecurred)
	}
	if len(rows) > 0 {
		l.seen[hashReply(l.last)] = struct{}{}
	}
	l.firstRows = append(l.firstRows, rows[:min(len(rows), historyRunLength-len(l.firstRows))]...)
	l.rowCount += int64(len(rows))
	switch {
	case !l.last.NextCursor.Valid || !canContinue(l.last):
		return then(lookaheadEnded)
	case l.replyCount >= maxReplies:
		return then(lookaheadExhausted)
	}
	// With this limit the replies do not line up with blocks in which the source keeps its rows.
	return r.await(r.newRead(l.last.NextCursor, r.getMaxLimit()-1), func(reply *Reply) (*Batch, error) {
		l.last = reply
		l.replyCount++
		return l.run(maxReplies, canContinue, then)
	})
}
