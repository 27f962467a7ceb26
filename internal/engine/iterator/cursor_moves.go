package iterator

// An opaque cursor may hold a hidden sort key of unordered ties. If the last row of a reply and an unread tie both move
// before that key, the reply has the same rows when it is read again, and only its cursor differs. Other sources create
// a new cursor for each request, so a difference counts only if two other equal requests have given equal cursors.

// compareCursors reports whether second has repeated the request of first, and both replies end after the same rows with
// a cursor. If so, isEqual says whether those cursors are the same.
func compareCursors(first, second *pendingRead) (isEqual, isComparable bool) {
	if first == nil || second == nil || first.reply == nil || second.reply == nil {
		return false, false
	}
	left, right := first.reply, second.reply
	isComparable = left.Limit == right.Limit && left.NextCursor.Valid && right.NextCursor.Valid && haveEqualHashes(left.Rows, right.Rows)
	return left.NextCursor == right.NextCursor, isComparable
}

// checkJoinCursors reports whether the cursors still lead from the replies of joins to that of read. All their rows have
// been confirmed.
func (r *cursorReader) checkJoinCursors(joins []join, read *pendingRead, then onVerdict) (*Batch, error) {
	var moved *pendingRead
	for _, each := range joins {
		if isEqual, isComparable := compareCursors(each.first, each.again); isComparable && !isEqual {
			moved = each.again
		}
	}
	return r.checkMovedCursor(moved, read, then)
}

// checkStoredCursor is checkJoinCursors for a buffer that was read after read, whose cursor a token may have held.
func (r *cursorReader) checkStoredCursor(read *pendingRead, then onVerdict) (*Batch, error) {
	earlier := r.buffer.cursors[0].read
	// A cursor can also depend on the limit of its request, and on the empty replies before it.
	isComparable := r.contract.Capabilities.FixedPageSize && !r.hint.skipsEmptyReplies && earlier != nil &&
		len(earlier.reply.Rows)+len(read.reply.Rows) == len(r.buffer.rows)
	if !isComparable || earlier.reply.NextCursor == read.Cursor {
		return then(true)
	}
	return r.checkMovedCursor(earlier, read, then)
}

// checkMovedCursor reports whether the source explains why moved, which may be nil, has ended with another cursor than an
// earlier read. It passes after half of the retries, so that cursors which change with the time refuse no page.
func (r *cursorReader) checkMovedCursor(moved, read *pendingRead, then onVerdict) (*Batch, error) {
	if moved == nil || r.proof.hasStableOrder() || r.contract.IsAddressable() || r.attempts.retryCount >= maxRetries/2 {
		return then(true)
	}
	if isEqual, isComparable := compareCursors(read, read.again); isComparable {
		return then(!isEqual)
	}
	if read.reply.NextCursor.Valid {
		return then(true)
	}
	// The last reply of the stream has no cursor to compare.
	third := r.newRead(moved.Cursor, int64(moved.reply.Limit))
	return r.awaitOptional(third, then, func(*Reply) (*Batch, error) {
		isEqual, isComparable := compareCursors(moved, third)
		return then(!isEqual || !isComparable)
	})
}
