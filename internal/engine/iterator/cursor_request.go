package iterator

import (
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// shortReplyFactor multiplies the limit for a source that has sent a short reply, which is often a part of the
	// limit. Beyond maxWidenedRows, large rows would exceed what a reply may keep.
	shortReplyFactor, minWidenedRows, maxWidenedRows = 8, 80, 128
	// maxLazySkip is the number of rows that an opaque cursor may lag behind its position before a second request moves
	// it. journal/decisions/positions.md has the measurements.
	maxLazySkip = 4
	// maxWidenedLazySkip replaces it for a stream that has needed longer replies. That saves the requests of its fallbacks.
	maxWidenedLazySkip = 24
	// minEvidentTies is the number of consumed ties from which their run is expected to go on. A run that holds all
	// consumed rows is too.
	minEvidentTies = 3
	// minScannedTies replaces it in a scan, whose Contract.Window leaves space for shorter runs.
	minScannedTies = 9
	// unstableTieOverlap is the overlap that is planned for a reply before its ties, which have no order, are known.
	unstableTieOverlap = 6
	// minShiftMargin is the first value of cursorEstimates.earlyMargin, and marginDecay the share that a margin loses
	// with each resume that has not needed it.
	minShiftMargin, marginDecay = 8, 16
	// minWidenedEmptyRun is the number of consecutive empty replies from which each request has the greatest limit,
	// since a source may apply the limit before its filter.
	minWidenedEmptyRun = 64
	// maxSearchReadAhead bounds the requests that a search sends at once. It may find the position in any of them.
	maxSearchReadAhead = 16
	// smallReplyBytes is the size of the matches of a reply below which the next may be twice as long.
	smallReplyBytes = 200 << 10
)

func (r *cursorReader) getMaxLimit() int64 { return int64(r.contract.Capabilities.GetMaxLimit()) }

func (r *cursorReader) clampLimit(limit int64) int {
	if r.contract.Capabilities.FixedPageSize {
		limit = r.getMaxLimit()
	}
	return int(min(max(limit, 1), r.getMaxLimit()))
}

// countOverlapRows returns the number of consumed rows that a request for position starts with.
func countOverlapRows(contract *Contract, position proof, hint *cursorHint) int64 {
	if contract.CursorType == source.CursorPageNumber {
		return position.countOverlapRows()
	}
	return position.countOverlapRows() + min(hint.estimates.earlyMargin, int64(contract.Capabilities.GetMaxLimit()/2))
}

func (r *cursorReader) countOverlapRows(position proof) int64 {
	return countOverlapRows(r.contract, position, &r.hint)
}

// spansReplies reports whether the consumed rows that verify the position fill a reply.
func (r *cursorReader) spansReplies() bool {
	return r.proof.countOverlapRows() >= max(r.getMaxLimit(), 2)
}

// startRead plans the read that goes on from the hint.
func (r *cursorReader) startRead() {
	hint := &r.hint
	repeatsRead := r.fallbacks.repeatedRowCount > 0
	if r.contract.IsAddressable() && !hint.isStalled() && !hint.next.Valid && !repeatsRead {
		// Every insertion or deletion before an offset shifts it, and only the last consumed rows can show this.
		index := hint.index + hint.skip - r.proof.countOverlapRows() - r.getAddressMargin()
		if !hint.cursor.Valid && r.proof.canReopen() && len(r.readAhead) == 0 {
			index = 0 // Only the whole run shows a tie that has passed the consumed ones.
		}
		hint.moveTo(r.contract, index)
	}
	switch {
	case hint.isStalled() && !r.holdsBuffer():
		_, _ = r.restoreBuffer(r.newRead(hint.cursor, hint.nextOffset), func() (*Batch, error) { // It awaits a read.
			if !r.holdsBuffer() {
				r.closeBuffer()
			}
			return restart()
		})
	case !r.overlapNextReply():
		read := r.takeRead()
		first := read
		if read.reply != nil { // A batch needs a reply that the driver has yet to pass in.
			first = read.again
		}
		_, _ = r.collect(first, func() (*Batch, error) { return r.useReply(read) })
	}
}

// getAddressMargin returns the number of further consumed rows with which a read from an offset starts. The first read
// of a resume expects the shifts since the previous one, in the part of a reply that its new rows leave.
func (r *cursorReader) getAddressMargin() int64 {
	if r.contract.CursorType != source.CursorOffset {
		return 0
	}
	if r.attempts.isCentered {
		return r.getCenterMargin()
	}
	if r.hasNewRows {
		return r.recentMargin
	}
	newRows := min(r.widenRequest(r.needed.missingRows)+r.proof.countOverlapRows(), r.getMaxLimit()/2)
	return min(r.hint.estimates.earlyMargin, r.getMaxLimit()-max(newRows, 1))
}

func (r *cursorReader) getCenterMargin() int64 { return r.getMaxLimit()/2 - 1 }

// takeRead returns the read that goes on from the hint. It also sends the reads that follow within the need.
func (r *cursorReader) takeRead() *pendingRead {
	head := r.takeFallback(r.planRead(&r.hint, r.needed.missingRows))
	if read := r.takeReadAhead(head.Cursor); read != nil {
		return read
	}
	if !head.IsFallback && !r.readFollowingReply(head) {
		r.sendPrefixes(head, r.needed)
	}
	if len(r.readAhead) == 0 && r.needed.canReadAhead && r.attempts.retryCount == 0 && r.contract.IsAddressable() {
		r.readAddressesAhead(head)
	}
	r.planPageEnd(head)
	r.planFallbacks(head)
	return head
}

// takeReadAhead returns the read that was sent ahead and can replace one from cursor, or nil. It cancels those before
// it.
func (r *cursorReader) takeReadAhead(cursor source.Cursor) *pendingRead {
	hint := &r.hint
	for index := r.contract.getRowIndex(cursor); len(r.readAhead) > 0; {
		read := r.readAhead[0]
		start := r.contract.getRowIndex(read.Cursor)
		if start > index {
			break
		}
		r.readAhead = r.readAhead[1:]
		// After a short reply, one that starts at an earlier offset holds new rows too.
		reachesPosition := r.contract.CursorType == source.CursorOffset && !hint.next.Valid &&
			hint.stage == stageNone &&
			start+int64(read.Limit) > hint.index+hint.skip
		if isUsed := read.reply != nil && (read.again == nil || read.again.reply != nil); isUsed {
			continue
		}
		if reachesPosition {
			hint.moveTo(r.contract, start)
		}
		if reachesPosition || read.Cursor == cursor {
			return read
		}
		r.cancel(read)
	}
	return nil
}

// isShortOfPosition reports whether read was sent ahead for an earlier offset than the hint, and has no new row.
func (r *cursorReader) isShortOfPosition(read *pendingRead) bool {
	hint := &r.hint
	return read.isPipelined && !hint.next.Valid && hint.stage == stageNone &&
		hint.skip > r.proof.countOverlapRows()+r.recentMargin &&
		r.contract.CursorType == source.CursorOffset && read.reply.NextCursor.Valid &&
		int64(len(read.reply.Rows)) <= hint.skip
}

// planRead returns the read of missingRows rows from hint on, or of as many as one reply holds.
func (r *cursorReader) planRead(hint *cursorHint, missingRows int64) *pendingRead {
	contract, cursor, skip := r.contract, hint.cursor, hint.skip
	if hint.next.Valid {
		cursor, skip = hint.next, skip-hint.nextOffset
	}
	limit, window := skip+r.widenRequest(missingRows), int64(contract.Window)
	switch isSlow := r.hint.isStalled() && !hint.skipsEmptyReplies && !r.hasDirectCursor(); {
	case isSlow, skip < 0, hint.stall.length >= minWidenedEmptyRun:
		limit = r.getMaxLimit()
	case !cursor.Valid && r.slackRows > 0:
		limit += r.slackRows
	case contract.IsFiltered && contract.CursorType == source.CursorOpaque && contract.Class != ClassSeekable &&
		limit > r.getMaxLimit() && skip < window:
		// Ending at a multiple of Window keeps every later turn inside one reply.
		limit = min(limit, skip+window-r.rowCount%window)
	}
	read := r.newRead(cursor, limit)
	read.OmitsMatches, read.FirstNewIndex = false, int(min(max(skip, 0), int64(read.Limit)))
	return read
}

// widenRequest returns the number of new rows to ask for in order to get missingRows.
func (r *cursorReader) widenRequest(missingRows int64) int64 {
	if r.hint.estimates.shortReplyCountdown > 0 || r.hint.stall.length > 0 {
		if missingRows = widenForShortReplies(missingRows); minFallbackFactor*missingRows > r.getMaxLimit() {
			missingRows = max(missingRows, r.getMaxLimit()) // That costs less than a fallback.
		}
	}
	if r.contract.HasTightQuota && r.contract.IsFiltered {
		missingRows = max(missingRows, int64(r.contract.Window))
	}
	if detector, isDetector := r.proof.(repeatDetector); isDetector {
		missingRows = detector.widenRequest(missingRows)
	}
	missingRows += r.hint.estimates.lateMargin
	if r.maxNewRows > 0 {
		return min(missingRows, r.maxNewRows)
	}
	return missingRows
}

func widenForShortReplies(missingRows int64) int64 {
	return max(missingRows, min(max(missingRows*shortReplyFactor, minWidenedRows), maxWidenedRows))
}

// getPlannedOverlap returns the number of rows by which a request that is planned before the previous reply overlaps
// it.
func (r *cursorReader) getPlannedOverlap() int64 {
	overlap := 1 + r.recentMargin
	if !r.contract.IsAddressable() { // The next resume starts at that cursor.
		overlap = 1 + min(r.hint.estimates.earlyMargin, r.getMaxLimit()/2)
	}
	if !r.proof.hasStableOrder() {
		return max(overlap, min(unstableTieOverlap, (r.getMaxLimit()+1)/2))
	}
	return overlap
}

// sendPrefixes sends the requests that obtain opaque cursors inside the reply of read, which is sent for needed.
func (r *cursorReader) sendPrefixes(read *pendingRead, needed need) {
	prefixRows, endRows := r.planPrefix(&read.Read, needed), int64(read.Limit)-1
	neededRows := int64(read.FirstNewIndex) + needed.missingRows
	// A scan that goes on after this reply would otherwise spend a round trip on the cursor at its end.
	isScanContinued := r.contract.IsFiltered && r.contract.Class != ClassSeekable && prefixRows > 0 &&
		neededRows > int64(read.Limit) && r.getPlannedOverlap() == 1
	if isScanContinued || neededRows >= r.getMaxLimit() && r.canStoreFollowingReply() {
		if read.endPrefix = r.send(r.newRead(read.Cursor, endRows)); prefixRows+maxLazySkip > endRows {
			return
		}
	}
	if prefixRows > 0 {
		read.prefix = r.send(r.newRead(read.Cursor, prefixRows))
	}
}

// mayOutgrowReply reports whether a position that can be reopened is in a run of ties whose consumed part, after
// needed, may leave too little of a reply for another such need.
func (r *cursorReader) mayOutgrowReply(read *Read, needed need) bool {
	tieCount := int64(read.FirstNewIndex)
	isRunLikely := tieCount >= minEvidentTies || tieCount > 0 && tieCount == r.rowCount
	if r.contract.IsFiltered && tieCount < min(minScannedTies, r.rowCount) {
		return false
	}
	return isRunLikely && r.proof.hasStableOrder() && tieCount+2*needed.missingRows > r.getMaxLimit()
}

// planPrefix returns the limit of a second request beside read that obtains an opaque cursor before the last row that
// will be consumed, or zero.
func (r *cursorReader) planPrefix(read *Read, needed need) int64 {
	if r.contract.CursorType != source.CursorOpaque || r.contract.Capabilities.FixedPageSize ||
		r.proof.canReopen() && !r.mayOutgrowReply(read, needed) {
		return 0
	}
	newRows, margin := int64(read.Limit-read.FirstNewIndex), r.hint.estimates.earlyMargin
	if margin > 0 && newRows <= margin { // Only rows that have shifted into this reply are new.
		return max(int64(read.Limit)-margin, 0)
	}
	if r.hint.stage != stageNone ||
		r.attempts.retryCount > 1 { // The cursor of a prefix may be the one that leads back.
		return 0
	}
	if needed.missingRows <= newRows || needed.consumedRows > 0 {
		newRows = min(newRows, needed.consumedRows)
	}
	prefixRows := int64(read.FirstNewIndex) + newRows - r.getPlannedOverlap()
	if newRows > 0 && prefixRows >= r.getLazySkip() {
		return prefixRows
	}
	return 0
}

// getLazySkip returns the number of rows by which an opaque cursor may lag.
func (r *cursorReader) getLazySkip() int64 {
	switch estimates, lazySkip := &r.hint.estimates, r.getMaxLimit()/4; {
	case r.contract.HasTightQuota:
		return lazySkip
	case estimates.shortReplyCountdown > 0 || estimates.lateMargin > 0:
		return min(lazySkip, maxWidenedLazySkip)
	default:
		return min(lazySkip, maxLazySkip)
	}
}

// collectPrefixes adds to the buffer the cursors inside the reply of read.
func (r *cursorReader) collectPrefixes(read *pendingRead, then func() (*Batch, error)) (*Batch, error) {
	r.addFollowingCursor(read)
	return r.collectPrefix(read, read.prefix, func() (*Batch, error) { return r.collectPrefix(read, read.endPrefix, then) })
}

// collectPrefix adds the cursor that prefix, which may be nil, has obtained inside the reply of read.
func (r *cursorReader) collectPrefix(read, prefix *pendingRead, then func() (*Batch, error)) (*Batch, error) {
	if prefix == nil {
		return then()
	}
	return r.await(prefix, func(reply *Reply) (*Batch, error) {
		rows, cursors := read.reply.Rows, r.buffer.cursors
		length := findPrefixEnd(reply.Rows, rows)
		offset := len(r.buffer.rows) - len(rows) + length
		if length > 0 && length < len(rows) && reply.NextCursor.Valid && offset > cursors[len(cursors)-1].offset {
			r.buffer.addCursor(reply.NextCursor, offset)
		}
		return then()
	})
}

// findPrefixEnd returns the number of rows up to the last one of prefix, or 0 unless both agree in all rows that they
// share before it. Either may have further first rows, which arrived or expired between the two requests.
func findPrefixEnd(prefix, rows []ScannedRow) int {
	if len(prefix) == 0 {
		return 0
	}
	end := findHash(rows, prefix[len(prefix)-1].Hash) + 1
	sharedCount := min(end, len(prefix))
	if !haveEqualHashes(prefix[len(prefix)-sharedCount:], rows[end-sharedCount:end]) {
		return 0
	}
	return end
}

// readAddressesAhead sends the reads after head that give the missing rows, on the assumption of full replies.
func (r *cursorReader) readAddressesAhead(head *pendingRead) {
	contract, hint := r.contract, &r.hint
	overlap, maxCount := r.getPlannedOverlap(), contract.GetMaxParallelReads()
	if r.joinsPages() || hint.stage != stageNone || r.spansReplies() {
		overlap = 0
	}
	index, end := contract.getRowIndex(head.Cursor)+int64(head.Limit), hint.index+hint.skip+r.needed.missingRows
	if hint.stage != stageNone {
		maxCount = min(maxCount, maxSearchReadAhead)
		end = hint.index + max(hint.skip, -hint.skip) // Beyond the expected index, the distance doubles.
	}
	for index < end && len(r.readAhead)+1 < maxCount {
		ahead := newHint(hint.from, index)
		ahead.moveTo(contract, index-min(overlap, r.getMaxLimit()-1))
		read := r.planRead(&ahead, end-index)
		read.isPipelined = true
		r.readAhead = append(r.readAhead, r.send(read))
		index = ahead.index + int64(read.Limit)
	}
}

// joinsPages reports whether no two replies of an addressable stream can share a row.
func (r *cursorReader) joinsPages() bool {
	return r.contract.CursorType == source.CursorPageNumber || r.getMaxLimit() == 1
}

// readFollowingPage requests the page after that of read while its join is confirmed, if the need reaches that far.
func (r *cursorReader) readFollowingPage(read *pendingRead) {
	contract, reply := r.contract, read.reply
	missingRows := r.needed.missingRows - int64(len(reply.Rows))
	isFollowed := contract.Capabilities.FixedPageSize || len(reply.Rows) < reply.Limit && !r.canOverlapReplies()
	if contract.CursorType != source.CursorOpaque || r.hint.nextOffset == 0 || r.hint.stage != stageNone ||
		!isFollowed || missingRows <= 0 || !reply.NextCursor.Valid || read.prefix != nil || r.proof.canReopen() {
		return
	}
	r.readAhead = []*pendingRead{r.send(r.planRead(&cursorHint{cursor: reply.NextCursor}, missingRows))}
}

// learnReplySize adapts the next requests to the number and the size of the rows of the reply of read.
func (r *cursorReader) learnReplySize(read *pendingRead) {
	reply, countdown := read.reply, &r.hint.estimates.shortReplyCountdown
	isShort := reply.NextCursor.Valid && len(reply.Rows) > 0 && len(reply.Rows) < reply.Limit
	if isShort && !r.contract.HasStableCursors() {
		*countdown = shortReplyMemory
	} else if *countdown > 0 {
		*countdown--
	}
	retainedCount := reply.Limit
	if reply.RetainedEnd < len(reply.Rows) && !r.contract.Capabilities.FixedPageSize {
		retainedCount = reply.RetainedEnd
	}
	if retainedCount < read.Limit {
		r.maxNewRows = int64(max((retainedCount-read.FirstNewIndex)*3/4, 1))
	} else if r.maxNewRows > 0 && countMatchBytes(reply) < smallReplyBytes {
		r.maxNewRows *= 2
	}
	if r.maxNewRows >= r.getMaxLimit() {
		r.maxNewRows = 0
	}
}

func countMatchBytes(reply *Reply) (byteCount int) {
	for index := range reply.Matches {
		byteCount += len(reply.Matches[index].Fields)
	}
	return byteCount
}

// learnShift adapts the margins to the position, which was found after cut rows of the buffer. Otherwise a source that
// shifts between any two requests would need a search for each of them.
func (r *cursorReader) learnShift(cut int) {
	hint, estimates := &r.hint, &r.hint.estimates
	if r.contract.HasStableCursors() || r.proof.canReopen() {
		return
	}
	if !r.hasNewRows {
		estimates.earlyMargin -= (estimates.earlyMargin + marginDecay - 1) / marginDecay
		estimates.lateMargin -= (estimates.lateMargin + marginDecay - 1) / marginDecay
	}
	shift, maxMargin := int64(cut)-hint.skip, r.getMaxLimit()/2
	if hint.stage == stageWhole && !r.contract.IsAddressable() { // The index of an opaque cursor is unknown.
		shift = 0
	}
	// The end of a long run of ties in no order takes a search without any shift.
	if isRunCheck := shift == 0 && r.contract.HasKey &&
		!r.proof.hasStableOrder(); r.attempts.hasMissed && shift <= 0 &&
		!isRunCheck {
		r.widenEarlyMargin()
	}
	if r.contract.IsAddressable() {
		estimates.earlyMargin = min(max(estimates.earlyMargin, -2*shift), r.getMaxLimit())
	} else {
		estimates.earlyMargin = min(max(estimates.earlyMargin, -2*shift), maxMargin)
	}
	estimates.lateMargin = min(max(estimates.lateMargin, 2*shift), maxMargin)
	if r.contract.Capabilities.FixedPageSize && r.contract.CursorType != source.CursorOffset {
		estimates.earlyMargin, estimates.lateMargin = 0, 0
	}
	r.attempts.hasMissed = false
}

func (r *cursorReader) widenEarlyMargin() {
	margin := &r.hint.estimates.earlyMargin
	*margin = max(*margin, min(max(2**margin, minShiftMargin), r.getMaxLimit()/2))
	if r.hasNewRows {
		r.recentMargin = min(max(2*r.recentMargin, minShiftMargin), r.getMaxLimit()/2)
	}
}
