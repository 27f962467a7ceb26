package iterator

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/source"
)

// maxEmptyRepliesInBuffer bounds the empty replies that a second read of the buffer has to pass.
const maxEmptyRepliesInBuffer = 8

// rowBuffer holds the rows of consecutive replies from the cursor of a hint on, without their matches.
type rowBuffer struct {
	rows []ScannedRow
	// cursors is in ascending order of offset, and starts with the cursor of the hint.
	cursors []bufferCursor
	// overlapEnd is the offset of the last reply that has led back into the buffer and replaced its last rows, or zero.
	overlapEnd int
	// isConfirmed is true if the rows before the last reply were read after it.
	isConfirmed bool
}

// bufferCursor is a cursor that lies offset rows into a rowBuffer, and index rows into an addressable stream.
type bufferCursor struct {
	cursor source.Cursor
	offset int
	index  int64
	// read, if set, was sent with the cursor, and has given the rows from offset on.
	read *pendingRead
}

// getHint returns base with the last cursor that lies overlap rows before the point after rowCount rows, or else with
// the first cursor.
func (b *rowBuffer) getHint(base cursorHint, rowCount int, overlap int64) cursorHint {
	selected := &b.cursors[0]
	for index := range b.cursors {
		if int64(b.cursors[index].offset) <= int64(rowCount)-overlap {
			selected = &b.cursors[index]
		}
	}
	base.cursor, base.index, base.skip = selected.cursor, selected.index, int64(rowCount-selected.offset)
	base.next, base.nextOffset, base.skipsEmptyReplies = source.Cursor{}, 0, false
	return base
}

// addCursor adds a cursor that follows all others, and the first offset rows. A resumer may share the slice.
func (b *rowBuffer) addCursor(cursor source.Cursor, offset int) {
	b.cursors = append(slices.Clip(b.cursors), bufferCursor{cursor: cursor, offset: offset})
}

// dropBefore removes the first rowCount rows. A cursor follows them, unless they are all. A resumer may share the
// slices.
func (b *rowBuffer) dropBefore(rowCount int) {
	if rowCount == len(b.rows) {
		*b = rowBuffer{}
		return
	}
	kept := rowBuffer{rows: b.rows[rowCount:], overlapEnd: max(b.overlapEnd-rowCount, 0)}
	for _, cursor := range b.cursors {
		if cursor.offset -= rowCount; cursor.offset >= 0 {
			kept.cursors = append(kept.cursors, cursor)
		}
	}
	*b = kept
}

// getLimit returns the limit of the reply that starts at offset, or else otherLimit.
func (b *rowBuffer) getLimit(offset, otherLimit int) int {
	for _, cursor := range b.cursors {
		if cursor.offset == offset && cursor.read != nil {
			return cursor.read.reply.Limit
		}
	}
	return otherLimit
}

// findHash returns the index of the first of rows with hash, or -1.
func findHash(rows []ScannedRow, hash uint64) int {
	for index := range rows {
		if rows[index].Hash == hash {
			return index
		}
	}
	return -1
}

// holdsBuffer reports whether the reader has the rows that precede the next reply.
func (r *cursorReader) holdsBuffer() bool { return int64(len(r.buffer.rows)) == r.hint.nextOffset }

// closeBuffer makes the next request start at the first cursor of the hint, and cancels all others.
func (r *cursorReader) closeBuffer() {
	r.buffer, r.sent, r.readAhead = rowBuffer{}, nil, nil
	r.hint.next, r.hint.nextOffset, r.hint.skipsEmptyReplies = source.Cursor{}, 0, false
}

// restoreBuffer reads the rows between the two cursors of the hint, from first on. The buffer stays empty if
// the source no longer has that many, or sends more in one reply.
func (r *cursorReader) restoreBuffer(first *pendingRead, then func() (*Batch, error)) (*Batch, error) {
	hint := &r.hint
	return r.readRows(first, int(hint.nextOffset), func(rows []ScannedRow) (*Batch, error) {
		if int64(len(rows)) >= hint.nextOffset && int64(len(first.reply.Rows)) <= hint.nextOffset {
			r.buffer = rowBuffer{
				rows:    rows[:hint.nextOffset],
				cursors: []bufferCursor{{cursor: hint.cursor, index: hint.index, read: first}},
			}
		}
		return then()
	})
}

// getWindow returns the first rowCount rows of the buffer with what the hint says of their start.
func (r *cursorReader) getWindow(rowCount int) window {
	hint := &r.hint
	rows := window{
		rows: r.buffer.rows[:rowCount], from: hint.from, firstIndex: hint.index, expectedCut: hint.skip,
		isSearch: hint.stage != stageNone, isWholeSearch: hint.stage >= stageBisected,
	}
	switch {
	case !hint.cursor.Valid:
		rows.start = startOfSelection
	case r.hasDirectCursor():
		rows.start = startAfterAnchor
	}
	return rows
}

// hasDirectCursor reports whether the cursor of the hint lies directly after the anchor, and stays there.
func (r *cursorReader) hasDirectCursor() bool {
	return r.contract.HasStableCursors() && r.hint.cursor.Valid && r.hint.skip == 0 && r.hint.stage == stageNone
}

// appendReply extends the buffer by the reply of read, and locates the position. Rows that arrive before an offset
// bring passed rows back, as does a cursor that leads back.
func (r *cursorReader) appendReply(read *pendingRead) (*Batch, error) {
	rows, later := r.buffer.rows, read.reply.Rows
	if len(rows) == 0 || len(later) == 0 {
		return r.joinReply(read, len(rows))
	}
	sharedIndex := findHash(rows, later[0].Hash)
	// A tie in no order may have moved into the reply alone.
	startsInside := findHash(later, rows[len(rows)-1].Hash) >= 0 &&
		(r.proof.hasStableOrder() || len(rows) > 1 && findHash(later, rows[0].Hash) >= 0)
	if sharedIndex >= 0 || startsInside || r.proof.leadsBack(&rows[len(rows)-1], &later[0]) {
		return r.handleLeadBack(read, sharedIndex)
	}
	// A shift between the replies can imitate a bytewise order of the ids, which the position would then keep for good.
	if anchored, isKeyless := r.proof.(*anchorProof); isKeyless && anchored.breaksIDOrder(&rows[len(rows)-1], &later[0]) {
		return r.reproduceJoin(len(rows)-1, len(rows), read, loopRereadCount, func(isReproduced bool) (*Batch, error) {
			if !isReproduced {
				return r.retry()
			}
			return r.joinReply(read, len(rows))
		})
	}
	return r.joinReply(read, len(rows))
}

// joinReply replaces the rows of the buffer from rowCount on by the reply of read, and locates the position.
func (r *cursorReader) joinReply(read *pendingRead, rowCount int) (*Batch, error) {
	buffer, hint := &r.buffer, &r.hint
	added := bufferCursor{cursor: read.Cursor, offset: rowCount, index: r.contract.getRowIndex(read.Cursor), read: read}
	if rowCount < len(buffer.rows) {
		buffer.overlapEnd = rowCount
		buffer.cursors = slices.DeleteFunc(
			slices.Clone(buffer.cursors),
			func(kept bufferCursor) bool { return kept.offset >= rowCount },
		)
	}
	if len(buffer.cursors) == 0 && read.Cursor != hint.cursor {
		buffer.cursors = []bufferCursor{{cursor: hint.cursor, index: hint.index}}
	}
	buffer.cursors = append(slices.Clip(buffer.cursors), added)
	if buffer.rows = buffer.rows[:rowCount]; rowCount == 0 {
		buffer.rows = read.reply.Rows
	} else {
		buffer.rows = slices.Concat(buffer.rows, read.reply.Rows)
	}
	return r.locate(read)
}

// passReply goes on after the reply of read, which ends the buffer before the position. It returns no batch unless the
// hint has advanced, since a token could not hold that progress.
func (r *cursorReader) passReply(read *pendingRead, found location) (*Batch, error) {
	hint := &r.hint
	r.cancel(read)
	hint.next, hint.skipsEmptyReplies, r.buffer.isConfirmed = read.reply.NextCursor, false, false
	if !r.passRowsBefore(min(found.firstEvidence, len(r.buffer.rows)-int(r.proof.countOverlapRows()))) {
		if !r.contract.IsAddressable() && hasDuplicates(r.buffer.rows) { // No batch counts the replies of such a cycle.
			return r.rejectCycle(read.reply, maxJoinLookahead, restart)
		}
		return restart()
	}
	isFarAhead := hint.skip+r.getMaxLimit() < hint.nextOffset && r.attempts.searchCount < maxSearches/2
	// Rows without a key can end a bisection early, so it is made once, and does not go back.
	canSkipAhead := r.canBisect() && hint.stage != stageBisected && hint.index >= r.getBisectionStride()
	if isFarAhead && canSkipAhead && r.proof.precedes(&r.buffer.rows[len(r.buffer.rows)-1]) {
		hint.skip = hint.nextOffset + r.getMaxLimit()
		return r.startSearchFrom(hint.index)
	}
	// The replies of two laps need not start with the same rows.
	index := slices.IndexFunc(r.buffer.rows, func(row ScannedRow) bool { return hint.stall.hasHash(row.Hash) })
	return r.addStalledReply(read.reply, r.buffer.rows[max(index, 0)].Hash)
}

// passRowsBefore moves the hint to the last cursor of the buffer that does not follow the row at index, and reports
// whether that has passed any row.
func (r *cursorReader) passRowsBefore(index int) bool {
	hint := &r.hint
	target := r.buffer.getHint(*hint, min(index, len(r.buffer.rows)-1), 0)
	passedCount := min(index, len(r.buffer.rows)-1) - int(target.skip)
	if passedCount > 0 {
		passed := r.getWindow(passedCount)
		r.proof.passRows(&passed)
		if !hint.cursor.Valid {
			hint.stage = stageWhole
		}
		hint.stage = max(hint.stage, stageNearby)
		hint.cursor, hint.index, hint.skip = target.cursor, target.index, hint.skip-int64(passedCount)
		r.buffer.dropBefore(passedCount)
	}
	hint.nextOffset = int64(len(r.buffer.rows))
	return passedCount > 0
}

// skipEmptyReply goes on after reply, which has a cursor and no row.
func (r *cursorReader) skipEmptyReply(reply *Reply) (*Batch, error) {
	hint := &r.hint
	// Only the absence of a cursor shows the start of a selection, so a hint keeps that, unless the new cursor is
	// exact.
	isExact := r.contract.HasStableCursors() && hint.skip == 0 && hint.stage == stageNone && r.isAtSelectionStart()
	if hint.nextOffset == 0 && (hint.cursor.Valid || isExact) {
		hint.cursor, hint.index = reply.NextCursor, r.contract.getRowIndex(reply.NextCursor)
		hint.next, hint.skipsEmptyReplies = source.Cursor{}, false
	} else {
		hint.next, hint.skipsEmptyReplies = reply.NextCursor, true
		if r.attempts.emptyReplyCount++; r.attempts.emptyReplyCount >= maxEmptyRepliesInBuffer &&
			len(r.buffer.rows) > 0 {
			r.passRowsBefore(len(r.buffer.rows) - int(r.proof.countOverlapRows()))
		}
	}
	return r.addStalledReply(reply, hashReply(reply))
}

// isAtSelectionStart reports whether no row of the selection was consumed.
func (r *cursorReader) isAtSelectionStart() bool {
	from, consumedCount := r.proof.getSelection()
	from.endKey = r.hint.from.endKey
	return from == r.hint.from && consumedCount == 0
}

// hashReply identifies reply by its last row, since a source may mint a new cursor for each reply.
func hashReply(reply *Reply) uint64 {
	if len(reply.Rows) == 0 {
		return xxh3.HashString(reply.NextCursor.Value)
	}
	return reply.Rows[len(reply.Rows)-1].Hash
}
