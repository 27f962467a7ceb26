package iterator

import "cmp"

// If the first reply of a resume is short, or insertions have filled it with consumed rows, the next read starts at the
// same cursor with a greater limit. Unlike a read from the next cursor, it can be sent early, as a fallback.
// journal/decisions/longer-reads.md has the measurements.

const (
	// minFallbackFactor is the least ratio between the limits of a fallback and of the read that it repeats.
	minFallbackFactor = 2
	// The fallback for CauseMissingRows asks for longestReadFactor times the missing rows, and at least for minLongestRows.
	// It is dropped if the first reply shows that its matches would exceed maxLongestBytes.
	longestReadFactor, minLongestRows, maxLongestBytes = 48, 256, 768 << 10
	// halfReplyWeight is the share of the replies with at most half of their limit that are too short even with
	// shortReplyFactor, if all such lengths are equally likely. They let a node foresee CauseMissingRows.
	halfReplyWeight = 2.0 / shortReplyFactor
	// insertionWeight is the number of further resumes that an insertion counts for, since it has shifted every walk.
	insertionWeight = 5
)

// planLongerReads returns the fallbacks that repeat head, for CauseShortReply and for CauseMissingRows. Either may be
// nil, and one read may serve both.
func (r *cursorReader) planLongerReads(head *pendingRead) (longer, longest *pendingRead) {
	if r.contract.HasStableCursors() || !r.proof.hasStableOrder() || r.hint.estimates.hasReplyCap {
		return nil, nil
	}
	repeatHead := func(newRows int64) *pendingRead {
		read := &pendingRead{Read: head.Read}
		if read.Limit = r.clampLimit(int64(head.FirstNewIndex) + newRows); read.Limit < minFallbackFactor*head.Limit {
			return nil
		}
		return read
	}
	missingRows := r.needed.missingRows
	longer = repeatHead(widenForShortReplies(missingRows))
	longest = repeatHead(max(longestReadFactor*missingRows, minLongestRows) + r.hint.estimates.lateMargin)
	if longer != nil && longest.Limit < minFallbackFactor*longer.Limit {
		return longest, longest
	}
	return longer, longest
}

// selectLongerRead reports whether the next read is a fallback that repeats read. The reply of read ends the buffer,
// and has newRowCount rows after the position.
func (r *cursorReader) selectLongerRead(read *pendingRead, newRowCount int) bool {
	reply, reads := read.reply, &r.fallbacks.reads
	isShifted := newRowCount < reply.Limit-read.FirstNewIndex && int64(newRowCount) < r.countNeededRows()
	r.dropUselessLongestRead(reply)
	recordsNeed := r.fallbacks.isOpen && reads[CauseMissingRows] != nil
	switch {
	case !reply.NextCursor.Valid || r.contract.HasStableCursors():
		return false
	case len(reply.Rows) < reply.Limit:
		if recordsNeed && 2*len(reply.Rows) <= reply.Limit {
			r.contract.FallbackPolicy.RecordNeed(CauseMissingRows, halfReplyWeight)
		}
		r.selectFallback(CauseShortReply)
	case isShifted && !r.proof.canReopen() && reads[CauseMissingRows] != nil:
		if recordsNeed {
			r.contract.FallbackPolicy.RecordNeed(CauseMissingRows, insertionWeight)
		}
		r.selectFallback(CauseMissingRows)
	default:
		return false
	}
	next := cmp.Or(reads[CauseShortReply], reads[CauseMissingRows])
	if next == nil || next.Cursor != read.Cursor || next.Limit <= read.Limit || len(r.buffer.rows) != len(reply.Rows) {
		clear(reads[:])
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

// dropUselessLongestRead drops the fallback for CauseMissingRows if the source caps its replies, or if the rows of reply
// are too large for it.
func (r *cursorReader) dropUselessLongestRead(reply *Reply) {
	longest := r.fallbacks.reads[CauseMissingRows]
	if longest != nil && (r.hint.estimates.hasReplyCap || longest.Limit*countMatchBytes(reply) > maxLongestBytes*len(reply.Matches)) {
		r.fallbacks.reads[CauseMissingRows] = nil
	}
}

// countNeededRows returns the missing rows, and the row after them if the position will store it.
func (r *cursorReader) countNeededRows() int64 {
	if detector, isDetector := r.proof.(repeatDetector); isDetector && detector.needsSuccessor() {
		return r.needed.missingRows + 1
	}
	return r.needed.missingRows
}

// repeatShortRead makes a fallback the next read if selectLongerRead finds one. All rows of the reply of read are consumed.
func (r *cursorReader) repeatShortRead(read *pendingRead, newRowCount int) (isRepeated bool) {
	if !r.selectLongerRead(read, newRowCount) {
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
	reply, planned, policy := read.reply, &r.fallbacks, r.getFallbackPolicy()
	switch earlierCount := planned.repeatedRowCount; {
	case earlierCount == 0 || !read.IsFallback:
	case len(reply.Rows) <= earlierCount: // A small part of two limits can both be one row.
		r.hint.estimates.hasReplyCap = earlierCount > 1 && reply.NextCursor.Valid
	case read == planned.longest && policy != nil:
		policy.RecordNeed(CauseMissingRows, 1)
	}
	if planned.repeatedRowCount = 0; len(reply.Rows) == reply.Limit {
		r.hint.estimates.hasReplyCap = false
	}
}
