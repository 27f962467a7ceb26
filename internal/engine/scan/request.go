package scan

import (
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/unordered"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// shortReplyFactor multiplies the limit for a source that has sent a short reply, which is often a part of the limit.
	// Beyond maxWidenedRows, large rows would exceed what a reply may keep.
	shortReplyFactor, maxWidenedRows = 8, 128
	// maxLazySkip is the number of rows that an opaque cursor may lag behind its position before a second request moves it.
	// journal/decisions/positions.md has the measurements.
	maxLazySkip = 4
	// unorderedTieOverlap is the overlap that is planned for a reply before its ties, which have no order, are known.
	unorderedTieOverlap = 6
	// minShiftOverlap is the first value of reader.shiftOverlap.
	minShiftOverlap = 8
)

// request identifies a source request within a stream.
type request struct {
	// origin and bound are the range of keys. position.FirstKey stands for no limit on that side.
	origin, bound position.Key
	cursor        source.Cursor
	limit         int
	// retainFrom is the index of the first row that is expected to be new. A match before it may not be kept.
	retainFrom int
	// firstNewHash, if not zero, belongs to a new row. retainFrom falls to the index of that row.
	firstNewHash uint64
	// sequence is Read.Sequence.
	sequence int
	// isReversed asks for the opposite time order, and isKeysOnly keeps no match.
	isReversed, isKeysOnly bool
	// listsMatches makes a request that isKeysOnly keep the index of each match.
	listsMatches bool
	// isTailProbe selects the rows without a time by buildTailProbeFilter.
	isTailProbe bool
}

// estimateRowCount returns the number of rows that the reply is expected to hold. A range is sized to hold fewer than its limit.
func (r *request) estimateRowCount() int {
	if r.bound != position.FirstKey && !r.cursor.Valid {
		return max(r.limit*3/4, 1)
	}
	return r.limit
}

// resolveHint completes the hint, as a token or a batch has left it.
func (r *reader) resolveHint() {
	if r.isHintStored && r.stream.rules.CanReopen(&r.position) {
		r.position = r.position.Rewind(r.stream.Layout)
	}
	r.resolveRange()
	if r.stream.IsAddressable() {
		r.resolveAddress()
	}
}

// planRequest returns the request that reads missingRows rows from hint on, or as many as one reply holds.
func (r *reader) planRequest(hint *position.Hint, missingRows int64) request {
	s, current := r.stream, &r.position
	sent, skip := request{origin: hint.Origin, bound: hint.Bound, cursor: hint.Cursor}, hint.Skip
	if hint.Next.Valid {
		sent.cursor = hint.Next
		skip -= hint.NextOffset
	}
	limit, maxLimit := skip+r.widenRequest(missingRows), int64(s.Capabilities.MaxPageSize)
	switch {
	case current.IsStalled() && !hint.SkipsEmptyReplies && !current.HasDirectCursor() || skip < 0, hint.Stall.Length >= minWidenedEmptyRun:
		limit = maxLimit
	case current.Repeats.RestartCount > 0 && !s.rules.OrdersTies(&current.Proof):
		limit = maxLimit // The order of such ties can depend on the limit.
	case hint.Origin.HasValue() && !sent.cursor.Valid && s.RangePushdown == query.PushdownInexact:
		limit += rangeSlackRows
	case s.IsFiltered() && s.CursorType == source.CursorOpaque && s.Class != position.Seekable && limit > maxLimit && skip < int64(s.Window):
		// Ending at a multiple of Window keeps every later turn inside one reply.
		limit = min(limit, skip+int64(s.Window)-current.RowCount%int64(s.Window))
	}
	sent.limit = s.clampLimit(limit)
	sent.retainFrom = int(min(max(skip, 0), int64(sent.limit)))
	sent.firstNewHash = r.firstNewHash
	return sent
}

// widenRequest returns the number of new rows to ask for in order to get missingRows.
func (r *reader) widenRequest(missingRows int64) int64 {
	s, current := r.stream, &r.position
	if current.Estimates.ShortReplyCountdown > 0 {
		missingRows = max(missingRows, min(missingRows*shortReplyFactor, maxWidenedRows))
	}
	if s.HasTightQuota && s.IsFiltered() {
		missingRows = max(missingRows, int64(s.Window))
	}
	if s.CanTurn && s.MayStartInsideRun && r.hasStoredCursors && current.TieCount > 0 && s.Capabilities.HasMovableTies() {
		missingRows = max(missingRows, position.MinDigestTies) // ReversePosition needs their hashes.
	}
	if s.Class == position.Unordered {
		missingRows = max(missingRows, unordered.GetMinNewRows(current)) + int64(r.countLookaheadRows())
		if !s.HasStableCursors() {
			missingRows++ // The row after the anchor tells an insertion from a move.
		}
	}
	if r.maxNewRows > 0 {
		return min(missingRows, r.maxNewRows)
	}
	return missingRows
}

// getPlannedOverlap returns the number of rows by which a request that is planned before the previous reply overlaps that reply.
func (r *reader) getPlannedOverlap() int64 {
	if s := r.stream; s.HasKey && !s.rules.OrdersTies(&r.position.Proof) {
		return int64(min(unorderedTieOverlap, (s.Capabilities.MaxPageSize+1)/2))
	}
	return 1 + r.shiftOverlap
}

// widenOverlap doubles shiftOverlap if the last rows of an unordered stream took a further attempt. Otherwise a source
// that shifts between any two requests would advance by only as many rows as it has shifted.
func (r *reader) widenOverlap() {
	if s := r.stream; s.Class == position.Unordered && !s.Capabilities.FixedPageSize && r.hasShifted {
		r.shiftOverlap = min(max(2*r.shiftOverlap, minShiftOverlap), int64(s.Capabilities.MaxPageSize/2))
	}
	r.hasShifted = false
}

// planPrefix returns the limit of a second request beside sent that obtains an opaque cursor before the last row that will be
// consumed, or zero.
func (r *reader) planPrefix(sent *request, needed need) int {
	s := r.stream
	if s.CursorType != source.CursorOpaque || s.Capabilities.FixedPageSize || s.rules.CanReopen(&r.position) {
		return 0
	}
	newRows := int64(sent.limit - sent.retainFrom)
	if r.shiftOverlap > 0 && newRows <= r.shiftOverlap { // Only rows that have shifted into this reply are new.
		return max(sent.limit-int(r.shiftOverlap), 0)
	}
	if r.position.Replay.IsActive {
		return 0
	}
	if needed.missingRows <= newRows || needed.consumedRows > 0 {
		newRows = min(newRows, needed.consumedRows)
	}
	lazySkip := int64(s.Capabilities.MaxPageSize / 4)
	if !s.HasTightQuota {
		lazySkip = min(lazySkip, maxLazySkip)
	}
	overlap := r.getPlannedOverlap()
	if prefixRows := int64(sent.retainFrom) + newRows - overlap; newRows > 0 && prefixRows >= lazySkip {
		return int(prefixRows)
	}
	return 0
}

// learnReplySize adapts the next requests to the number and the size of the rows of reply.
func (r *reader) learnReplySize(reply *Reply) {
	s, countdown := r.stream, &r.position.Estimates.ShortReplyCountdown
	if isShort := reply.next.Valid && reply.CountRows() > 0 && reply.CountRows() < reply.request.limit; isShort && !s.HasStableCursors() {
		*countdown = position.MaxShortReplyCountdown
	} else if *countdown > 0 {
		*countdown--
	}
	switch {
	case reply.reducedRowCount > 0:
		r.maxNewRows = int64(max(reply.reducedRowCount*3/4, 1))
	case reply.byteCount < s.getMaxRetainedBytes()/4:
		r.maxNewRows *= 2
	}
	if r.maxNewRows >= int64(s.Capabilities.MaxPageSize) {
		r.maxNewRows = 0
	}
}
