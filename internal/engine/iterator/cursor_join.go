package iterator

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Fixed pages and short replies share no row. If rows are deleted between two such requests, an offset skips as many,
// and an opaque cursor may hide an offset. Only the earlier reply shows that, when it is read again after the later
// one.

const (
	// maxRereadReplies bounds the requests of one second read.
	maxRereadReplies = 1024
	// cutRereadCount is the number of further reads of two replies that meet at the position, if no reply holds the
	// rows of both. Each takes two more opposite shifts to hide a row.
	cutRereadCount = 4
)

// onVerdict continues a step with the result of a check.
type onVerdict func(isPassed bool) (*Batch, error)

// continueIfPassed returns the onVerdict that continues with step after a passed check, and otherwise with then.
func continueIfPassed(then onVerdict, step func() (*Batch, error)) onVerdict {
	return func(isPassed bool) (*Batch, error) {
		if !isPassed {
			return then(false)
		}
		return step()
	}
}

// readRows continues with at least rowCount rows from the reply of first on, or with as many as follow each other. It
// keeps to the limit of first, on which the length of a short reply can depend.
func (r *cursorReader) readRows(
	first *pendingRead,
	rowCount int,
	then func([]ScannedRow) (*Batch, error),
) (*Batch, error) {
	var rows []ScannedRow
	var onReply func(*Reply) (*Batch, error)
	replyCount := 0
	onReply = func(reply *Reply) (*Batch, error) {
		later := reply.Rows
		if last := len(rows) - 1; last >= 0 && len(later) > 0 && r.leadsBack(&rows[last], &later[0]) {
			return then(rows)
		}
		rows = append(rows, later...)
		if replyCount++; len(rows) >= rowCount || !reply.NextCursor.Valid || replyCount == maxRereadReplies {
			return then(rows)
		}
		return r.await(r.newRead(reply.NextCursor, int64(max(rowCount-len(rows), first.Limit))), onReply)
	}
	return r.await(first, onReply)
}

func (r *cursorReader) leadsBack(earlier, later *ScannedRow) bool {
	return earlier.Hash == later.Hash || r.proof.leadsBack(earlier, later)
}

func haveEqualHashes(left, right []ScannedRow) bool {
	return slices.EqualFunc(left, right, func(left, right ScannedRow) bool { return left.Hash == right.Hash })
}

// startsWithSet reports whether rows starts with the rows of expected, in any order, since ties may change theirs.
func startsWithSet(rows, expected []ScannedRow) bool {
	if len(rows) < len(expected) {
		return false
	}
	var difference uint64
	for index := range expected {
		difference += rows[index].Hash - expected[index].Hash
	}
	return difference == 0
}

// canOverlapReplies reports whether the limit decides where a reply ends, and a shared row is what verifies the next
// one.
func (r *cursorReader) canOverlapReplies() bool {
	return !r.contract.Capabilities.FixedPageSize && r.getMaxLimit() > 1 && !r.contract.HasStableCursors()
}

// overlapNextReply replaces a request whose reply would share no row with the buffer, if the source allows. It obtains
// a cursor before the last consumed rows, or else repeats a short reply with a greater limit. It reports whether it has
// planned a read.
func (r *cursorReader) overlapNextReply() bool {
	hint, attempts := &r.hint, &r.attempts
	passedCount := hint.skip - r.proof.countOverlapRows()
	if !r.needsOverlap(passedCount) || passedCount <= 0 && !r.canLengthenReply() {
		return false
	}
	earlier := r.buffer.rows
	attempts.overlappedSkip = hint.skip
	r.closeBuffer()
	if passedCount <= 0 || r.contract.IsAddressable() {
		r.needed.missingRows = max(r.needed.missingRows, r.getLengthenedRows())
		r.startRead()
		return true
	}
	// One reply can hold the consumed rows and the new ones, and the prefix then moves the cursor beside it.
	if !r.hasNewRows && hint.skip+r.needed.missingRows <= r.getMaxLimit() && hint.estimates.shortReplyCountdown == 0 {
		r.startRead()
		return true
	}
	_, _ = r.await(
		r.newRead(hint.cursor, max(passedCount-hint.estimates.earlyMargin, (passedCount+1)/2)),
		func(passed *Reply) (*Batch, error) {
			rowCount := int64(len(passed.Rows))
			if len(earlier) > 0 && rowCount > 0 {
				rowCount = int64(findHash(earlier, hashReply(passed)) + 1)
			}
			if isShifted := rowCount > passedCount || rowCount == 0 && len(passed.Rows) > 0; isShifted {
				r.widenEarlyMargin()
			} else if passed.NextCursor.Valid {
				hint.cursor, hint.skip = passed.NextCursor, hint.skip-rowCount
			}
			return restart()
		},
	)
	return true
}

// needsOverlap reports whether the next reply would hold none of the consumed rows from passedCount on, and a request
// that starts earlier can verify the position.
func (r *cursorReader) needsOverlap(passedCount int64) bool {
	hint, attempts := &r.hint, &r.attempts
	sharesNoRow := hint.next.Valid && hint.nextOffset > passedCount && hint.nextOffset <= hint.skip
	isOverlapProof := r.proof.hasStableOrder() || r.proof.countOverlapRows() > 1
	mayUndoProgress := attempts.overlappedSkip > 0 && hint.skip >= attempts.overlappedSkip ||
		attempts.hasStoredSearch || hint.isStalled()
	return sharesNoRow && isOverlapProof && !mayUndoProgress && r.canOverlapReplies()
}

// canLengthenReply reports whether a reply to the cursor of the hint may reach beyond the buffer.
func (r *cursorReader) canLengthenReply() bool {
	last := r.attempts.lastRead
	if hasSpace := r.hint.skip < r.getMaxLimit(); !hasSpace || last == nil {
		return hasSpace
	}
	rowCount := len(last.reply.Rows)
	return last.reply.Limit < r.clampLimit(r.getLengthenedRows()) ||
		last.Cursor != r.hint.cursor && (rowCount == last.reply.Limit || r.hint.skip < int64(rowCount))
}

// getLengthenedRows returns the number of new rows to ask for when a reply without any is repeated. Every other way past
// such a reply takes at least two further round trips.
func (r *cursorReader) getLengthenedRows() int64 {
	if last := r.attempts.lastRead; last == nil || last.reply.Limit < maxWidenedRows || last.reply.Limit < last.Limit ||
		r.hint.estimates.hasReplyCap {
		return maxWidenedRows
	}
	return r.getMaxLimit()
}

// repeatReplyStart sends the second read of the first rows of the reply of read, unless that was done.
func (r *cursorReader) repeatReplyStart(read *pendingRead) {
	if read.again == nil {
		read.again = r.send(r.newReplyStartRead(read))
	}
}

func (r *cursorReader) newReplyStartRead(read *pendingRead) *pendingRead {
	if r.proof.hasStableOrder() {
		return r.newRead(read.Cursor, 1)
	}
	return r.newRead(read.Cursor, int64(read.reply.Limit)) // The order of other ties can depend on the limit.
}

// checkReplyStart reports whether again, a second read, starts with the same rows as read. The first read may have met
// a shift that was undone since.
func (r *cursorReader) checkReplyStart(read, again *pendingRead, then onVerdict) (*Batch, error) {
	expected, rowCount := read.reply.Rows, 1
	for !r.proof.hasStableOrder() && rowCount < len(expected) && expected[rowCount-1].Key == expected[0].Key {
		rowCount++ // Any of the first ties may have crossed the join.
	}
	return r.readRows(again, rowCount, func(rows []ScannedRow) (*Batch, error) {
		if len(expected) == 0 || len(rows) == 0 {
			return then(len(rows) == len(expected))
		}
		// A row with another key was edited, and may have passed others.
		return then(startsWithSet(rows, expected[:rowCount]) && (!r.contract.HasKey || rows[0].Key == expected[0].Key))
	})
}

// join is a reply of the buffer, from the offset start up to end, and its two reads. first is nil if it is unknown.
type join struct {
	start, end   int
	first, again *pendingRead
}

// listJoins returns the replies of the buffer that end after the row at first and before the row at end.
func (r *cursorReader) listJoins(first, end int, isGrouped bool) (joins []join) {
	var earlier *bufferCursor
	for index := range r.buffer.cursors {
		cursor := &r.buffer.cursors[index]
		if cursor.read == nil && index > 0 {
			continue
		}
		if earlier != nil && cursor.offset > max(first, earlier.offset) && cursor.offset <= end {
			added := join{start: earlier.offset, end: cursor.offset, first: earlier.read}
			switch limit := int64(added.end - added.start); {
			case earlier.read == nil:
				added.again = r.newRead(earlier.cursor, limit)
			case isGrouped && earlier.read.again != nil:
				added.again = earlier.read.again
			default:
				added.again = r.newRead(earlier.cursor, max(limit, int64(earlier.read.reply.Limit)))
			}
			joins = append(joins, added)
		}
		earlier = cursor
	}
	return joins
}

// confirmJoins reports whether the rows of the buffer from first up to end were consecutive when the reply of read,
// which ends the buffer, was read. It sends all second reads together.
func (r *cursorReader) confirmJoins(read *pendingRead, first, end int, then onVerdict) (*Batch, error) {
	replyStart := len(r.buffer.rows) - len(read.reply.Rows)
	if first >= replyStart {
		return then(true)
	}
	// A row that comes again may have passed others, which the buffer then lacks.
	if overlapEnd := r.buffer.overlapEnd; first < overlapEnd && overlapEnd <= end || r.contract.HasStableCursors() {
		return then(first >= overlapEnd || overlapEnd > end)
	}
	if r.isKnownJoin(read, first) {
		return then(true)
	}
	if r.buffer.isConfirmed {
		return r.checkReplyStart(read, read.again, continueIfPassed(then, func() (*Batch, error) {
			return r.checkStoredCursor(read, then)
		}))
	}
	isGrouped := read.again != nil
	return r.groupPages(read, func() (*Batch, error) {
		joins := r.listJoins(first, end, isGrouped)
		for _, each := range joins {
			if each.again.reply == nil && !slices.Contains(r.sent, each.again) {
				r.send(each.again)
			}
		}
		if end < replyStart {
			return r.checkJoins(joins, then)
		}
		r.repeatReplyStart(read)
		checkCursors := func() (*Batch, error) { return r.checkJoinCursors(joins, read, then) }
		return r.checkJoins(joins, continueIfPassed(then, func() (*Batch, error) {
			return r.checkReplyStart(read, read.again, continueIfPassed(then, checkCursors))
		}))
	})
}

// groupPages waits for the pages that were sent ahead beside read, and sends the second reads of all. If two neighbors
// are both unchanged then, there was a time at which both held.
func (r *cursorReader) groupPages(read *pendingRead, then func() (*Batch, error)) (*Batch, error) {
	if read.again != nil || !r.contract.IsAddressable() || !r.joinsPages() || r.hint.stage != stageNone {
		return then()
	}
	for _, page := range r.readAhead {
		if page.reply == nil {
			return r.collect(page, func() (*Batch, error) { return r.groupPages(read, then) })
		}
	}
	r.repeatReplyStart(read)
	for index, page := range r.readAhead {
		if page.reply.Err != nil || index > 0 && !r.readAhead[index-1].reply.NextCursor.Valid ||
			!read.reply.NextCursor.Valid {
			r.readAhead = r.readAhead[:index]
			break
		}
		r.repeatReplyStart(page)
	}
	return then()
}

func (r *cursorReader) checkJoins(joins []join, then onVerdict) (*Batch, error) {
	if len(joins) == 0 {
		return then(true)
	}
	expected := r.buffer.rows[joins[0].start:joins[0].end]
	return r.readRows(joins[0].again, len(expected), func(rows []ScannedRow) (*Batch, error) {
		// A source that examines a fixed number of rows sends a longer reply once a deletion has moved a skipped row into it.
		hasSkippedRow := len(rows) > len(expected) && findHash(r.buffer.rows[joins[0].end:], rows[len(expected)].Hash) < 0
		if hasSkippedRow || !startsWithSet(rows, expected) {
			return then(false)
		}
		return r.checkJoins(joins[1:], then)
	})
}

// confirmCut is confirmJoins for found. Shifts that undo each other pass its second reads, so if the reply of read
// starts at the position, it also asks for the rows on both sides in one reply.
func (r *cursorReader) confirmCut(read *pendingRead, found location, end int, then onVerdict) (*Batch, error) {
	startsAtCut := found.cut > found.firstEvidence && found.cut == len(r.buffer.rows)-len(read.reply.Rows)
	// The order of other ties can depend on the limit, and a stream without keys is unverified in any case.
	if !startsAtCut || !r.canOverlapReplies() || !r.proof.hasStableOrder() || r.contract.Class == ClassUnordered {
		return r.confirmJoins(read, found.firstEvidence, end, then)
	}
	return r.confirmJoins(read, found.firstEvidence, end, func(isJoined bool) (*Batch, error) {
		if !isJoined {
			return then(false)
		}
		start := r.buffer.getHint(r.hint, found.cut-1, 0)
		switch isSingle := r.isShortenedBySource(found.cut); {
		case !isSingle:
			return r.readSpanningReply(read, start.cursor, start.skip, then)
		case r.contract.IsAddressable():
			return r.rereadCut(read, cutRereadCount, then)
		}
		return then(true) // Such replies are ordinary, and the cursor need not hide an offset.
	})
}

// isShortenedBySource reports whether the row before cut is the only one of a reply to the greatest limit.
func (r *cursorReader) isShortenedBySource(cut int) bool {
	return slices.ContainsFunc(r.buffer.cursors, func(cursor bufferCursor) bool {
		return cursor.offset == cut-1 && cursor.read != nil && int64(cursor.read.reply.Limit) == r.getMaxLimit()
	})
}

// awaitOptional is await for a further check of a confirmed join. Each attempt would fail if these reads exceed a quota
// or the lifetime of a cursor, so the join then passes.
func (r *cursorReader) awaitOptional(
	read *pendingRead,
	onPass onVerdict,
	then func(*Reply) (*Batch, error),
) (*Batch, error) {
	return r.collect(read, func() (*Batch, error) {
		if failure := read.reply.Err; failure != nil &&
			(failure.Code == api.SourceRateLimited || failure.Code == api.SourceCursorExpired) {
			return onPass(true)
		}
		return r.await(read, then)
	})
}

// readSpanningReply asks for the last row before the reply of read and for its first row in one reply. skip rows lie
// between cursor and the former.
func (r *cursorReader) readSpanningReply(
	read *pendingRead,
	cursor source.Cursor,
	skip int64,
	then onVerdict,
) (*Batch, error) {
	readSpan := func(cursor source.Cursor, skip int64) (*Batch, error) {
		return r.awaitOptional(r.newRead(cursor, skip+maxWidenedRows), then, func(spanning *Reply) (*Batch, error) {
			later := read.reply.Rows
			index := findHash(spanning.Rows, r.buffer.rows[len(r.buffer.rows)-len(later)-1].Hash)
			if index+1 == len(spanning.Rows) || index < 0 && int64(len(spanning.Rows)) <= skip {
				return r.rereadCut(read, cutRereadCount, then)
			}
			return then(index >= 0 && len(later) > 0 && spanning.Rows[index+1].Hash == later[0].Hash)
		})
	}
	if 2*skip < r.getMaxLimit() {
		return readSpan(cursor, skip)
	}
	return r.awaitOptional(r.newRead(cursor, skip), then, func(prefix *Reply) (*Batch, error) {
		if !prefix.NextCursor.Valid {
			return r.rereadCut(read, cutRereadCount, then)
		}
		return readSpan(prefix.NextCursor, skip-int64(len(prefix.Rows)))
	})
}

// rereadCut reads the reply before that of read, and then the latter, roundCount more times.
func (r *cursorReader) rereadCut(read *pendingRead, roundCount int, then onVerdict) (*Batch, error) {
	cut := len(r.buffer.rows) - len(read.reply.Rows)
	joins, again := r.listJoins(cut-1, cut, false), r.newReplyStartRead(read)
	if roundCount == 0 || len(joins) == 0 {
		return then(true)
	}
	checkLater := func() (*Batch, error) {
		return r.awaitOptional(again, then, func(*Reply) (*Batch, error) {
			return r.checkReplyStart(
				read,
				again,
				continueIfPassed(then, func() (*Batch, error) { return r.rereadCut(read, roundCount-1, then) }),
			)
		})
	}
	return r.awaitOptional(
		joins[0].again,
		then,
		func(*Reply) (*Batch, error) { return r.checkJoins(joins, continueIfPassed(then, checkLater)) },
	)
}
