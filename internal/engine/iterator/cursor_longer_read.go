package iterator

import "cmp"

// If the first reply of a resume is short, the next read starts at the same cursor with a greater limit. Unlike a read
// from the next cursor, it can be sent early, as a fallback. journal/decisions/longer-reads.md has the measurements.

// minFallbackFactor is the least ratio between the limits of a fallback and of the read that it repeats.
const minFallbackFactor = 2

// planLongerRead returns head with the limit that a short reply leads to, or nil if that is not much greater.
func (r *cursorReader) planLongerRead(head *pendingRead) *pendingRead {
	if r.contract.HasStableCursors() || !r.proof.hasStableOrder() || r.hint.estimates.hasReplyCap {
		return nil
	}
	limit := r.clampLimit(int64(head.FirstNewIndex) + widenForShortReplies(r.needed.missingRows))
	if limit < minFallbackFactor*head.Limit {
		return nil
	}
	read := &pendingRead{Read: head.Read}
	read.Limit = limit
	return read
}

// selectLongerRead reports whether the next read is the fallback that repeats read, whose reply ends the buffer.
func (r *cursorReader) selectLongerRead(read *pendingRead) bool {
	reply := read.reply
	if len(reply.Rows) >= reply.Limit || !reply.NextCursor.Valid || r.contract.HasStableCursors() {
		return false
	}
	r.selectFallback(CauseShortReply)
	next := r.fallbacks.reads[CauseShortReply]
	if next == nil || next.Cursor != read.Cursor || next.Limit <= read.Limit || len(r.buffer.rows) != len(reply.Rows) {
		clear(r.fallbacks.reads[:])
		return false
	}
	r.fallbacks.repeatedRowCount = len(reply.Rows)
	if !r.contract.IsAddressable() && !r.proof.canReopen() { // The earlier replies have cursors inside that of next.
		next.endPrefix = read
		if earlier := cmp.Or(read.endPrefix, read.prefix); earlier != nil && earlier.reply != nil {
			next.prefix = earlier
		}
	}
	return true
}

// repeatShortRead makes the fallback the next read if selectLongerRead selects it. All rows of the reply of read are consumed.
func (r *cursorReader) repeatShortRead(read *pendingRead) (isRepeated bool) {
	if !r.selectLongerRead(read) {
		return false
	}
	r.hint = cursorHint{
		from: r.hint.from, cursor: read.Cursor, index: r.contract.getRowIndex(read.Cursor), skip: int64(len(read.reply.Rows)),
		estimates: r.hint.estimates,
	}
	return true
}

// learnFromRepeat compares the reply of read with the one that it repeats, if it does.
func (r *cursorReader) learnFromRepeat(read *pendingRead) {
	reply, planned := read.reply, &r.fallbacks
	if earlierCount := planned.repeatedRowCount; earlierCount > 0 && read.IsFallback && len(reply.Rows) <= earlierCount {
		r.hint.estimates.hasReplyCap = earlierCount > 1 && reply.NextCursor.Valid // A small part of two limits can both be one row.
	}
	if planned.repeatedRowCount = 0; len(reply.Rows) == reply.Limit {
		r.hint.estimates.hasReplyCap = false
	}
}
