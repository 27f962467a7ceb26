package iterator

import (
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/source"
)

// An opaque cursor lags behind the position, so the first reply of a resume holds fewer new rows than it could. A
// stream whose demands exceed its replies therefore also stores the cursor of the reply after that one, and a resume
// reads both at once. They share one row, whose hash shows that the second cursor has not shifted.

// followingReply is what a hint knows about the reply after that of its position.
type followingReply struct {
	// cursor, if Valid, precedes sharedRow, which is the last of the rowCount rows after the position.
	cursor    source.Cursor
	sharedRow rowHash
	rowCount  int64
}

func (f *followingReply) code(codec *bitstream.Codec) {
	if codeCursor(codec, &f.cursor); f.cursor.Valid {
		f.sharedRow.code(codec, 0)
		codec.CodeCount(&f.rowCount, maxRowIndex)
	}
}

// canStoreFollowingReply reports whether one shared row joins two replies of the stream.
func (r *cursorReader) canStoreFollowingReply() bool {
	return r.contract.CursorType == source.CursorOpaque && r.canOverlapReplies() && !r.contract.HasTightQuota &&
		!r.contract.IsFiltered && r.getPlannedOverlap() == 1 && !r.proof.canReopen() && !r.hint.isStalled()
}

// readFollowingReply sends the read of the stored reply after head, if the need reaches it, and ends head at their
// shared row. It reports whether it has.
func (r *cursorReader) readFollowingReply(head *pendingRead) bool {
	known := r.hint.estimates.following
	r.hint.estimates.following = followingReply{}
	limit := r.hint.skip + known.rowCount
	if !known.cursor.Valid || r.hasNewRows || r.hint.next.Valid || !r.canStoreFollowingReply() ||
		limit > r.getMaxLimit() || r.hint.skip+r.needed.missingRows <= r.getMaxLimit() {
		return false
	}
	// That reply is read in full, so that the next resume has a following one too.
	later := need{missingRows: r.getMaxLimit(), consumedRows: r.needed.consumedRows - known.rowCount}
	read := r.planRead(&cursorHint{cursor: known.cursor, skip: 1}, later.missingRows)
	read.isPipelined, r.readAhead = true, []*pendingRead{r.send(read)}
	r.sendPrefixes(read, later)
	head.Limit, head.following = int(limit), known
	return true
}

// addFollowingCursor adds the stored cursor to the buffer if the reply of read ends with its row. Otherwise it cancels
// the read of that cursor.
func (r *cursorReader) addFollowingCursor(read *pendingRead) {
	if rows := read.reply.Rows; !read.following.cursor.Valid {
		return
	} else if len(rows) == read.Limit && read.following.sharedRow.matches(&rows[len(rows)-1]) {
		r.buffer.addCursor(read.following.cursor, len(r.buffer.rows)-1)
		return
	}
	for _, ahead := range r.readAhead {
		r.cancel(ahead)
	}
	r.readAhead = nil
}

// findFollowingReply returns the reply after the first rowCount rows of the buffer, if a cursor precedes its last row.
func (b *rowBuffer) findFollowingReply(rowCount int) followingReply {
	last := len(b.rows) - 1
	if last < rowCount || b.cursors[len(b.cursors)-1].offset != last {
		return followingReply{}
	}
	return followingReply{
		cursor: b.cursors[len(b.cursors)-1].cursor, sharedRow: newRowHash(b.rows[last].Hash, pageEndHashWidth),
		rowCount: int64(len(b.rows) - rowCount),
	}
}
