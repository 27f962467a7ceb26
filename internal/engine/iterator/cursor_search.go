package iterator

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A position is sought by its hint, then in the rows near an offset, then by its key or a bisection, or else from the
// first row. If a source at rest still does not show a position with a key, the ties of that key come again with marks.
// If all that fails, the page is refused with source_changed.

const (
	// maxRetries and maxSearches bound the attempts between two new rows, for a source that keeps changing meanwhile.
	maxRetries, maxSearches = 8, 6
	// maxExpiredSearches bounds the searches that end with an expired cursor, counted from the longest of them.
	maxExpiredSearches = 3
	// maxHeldBatches bounds a search that must end within one page.
	maxHeldBatches = 512
	// maxNearbyRows and maxNearbyReplies bound the search around the expected index of a position that no row can be
	// compared with, in each direction.
	maxNearbyRows, maxNearbyReplies = 1000, 32
)

// getNearbyRows returns the distance from its expected index within which an anchor is sought before a whole search.
func (c *Contract) getNearbyRows() int64 {
	return int64(min(maxNearbyRows, maxNearbyReplies*c.Capabilities.GetMaxLimit()))
}

// retry has the first cursor of the hint read again. It returns no batch, since a token would forget retryCount.
func (r *cursorReader) retry() (*Batch, error) {
	if r.attempts.endAttempt(); r.attempts.retryCount == maxRetries {
		return r.refusePosition()
	}
	r.attempts.retryCount++
	r.hint.stall = stall{}
	r.closeBuffer()
	return restart()
}

// refusePosition fails with source_changed, unless a cycle explains why each attempt has missed the position.
func (r *cursorReader) refusePosition() (*Batch, error) {
	fail := func() (*Batch, error) { return nil, r.newChangedError() }
	if r.contract.IsAddressable() || r.attempts.lastRead == nil {
		return fail()
	}
	if r.attempts.equalRetryCount >= cycleRepeatCount { // Equal replies that do not join show a fault, and no change.
		return nil, newLeadBackError()
	}
	return r.rejectCycle(r.attempts.lastRead.reply, maxJoinLookahead, fail)
}

func (r *cursorReader) newChangedError() error {
	return source.Errorf(
		api.SourceChanged,
		"its rows moved during each attempt to find the position after row %d",
		r.rowCount,
	)
}

// rejectShuffle continues with then, unless a second read of one of replies has the same rows in another order. One reply cannot tell
// a source that shuffles its rows for each request from one with insertions and deletions, and a restart would only repeat its rows.
func (r *cursorReader) rejectShuffle(replies []join, then func() (*Batch, error)) (*Batch, error) {
	if len(replies) == 0 {
		return then()
	}
	earlier := r.buffer.rows[replies[0].start:replies[0].end]
	return r.await(replies[0].again, func(reply *Reply) (*Batch, error) {
		if !haveSameOrder(earlier, reply.Rows) {
			return nil, source.Errorf(api.SourceChanged, "its rows around row %d change their order between equal requests", r.rowCount)
		}
		return r.rejectShuffle(replies[1:], then)
	})
}

// haveSameOrder reports whether the rows that left and right share are in the same order in both.
func haveSameOrder(left, right []ScannedRow) bool {
	previousIndex := -1
	for index := range left {
		if sharedIndex := findHash(right, left[index].Hash); sharedIndex >= 0 {
			if sharedIndex < previousIndex {
				return false
			}
			previousIndex = sharedIndex
		}
	}
	return true
}

// endSearch makes hint, which leads to the position, that of the reader.
func (r *cursorReader) endSearch(hint cursorHint) {
	r.hint, r.hint.stage = hint, stageNone
	r.proof.resetSearch()
}

// replaceHint returns the batch after the buffer has shown that the hint does not lead to the position.
func (r *cursorReader) replaceHint(read *pendingRead) (*Batch, error) {
	hint := &r.hint
	r.attempts.hasMissed = true
	r.selectFallback(CauseShift)
	// One reply around the position finds a small shift. The replies of a search share no row, so a further shift
	// between two of them can hide an anchor.
	if r.canCenterRead() {
		r.attempts.isCentered = true
		return r.retry()
	}
	if read.isPipelined && hint.stage == stageNone { // That reply may be older than the hint.
		if r.contract.CursorType == source.CursorOffset { // Deletions also explain it, so the next read starts earlier.
			r.widenEarlyMargin()
			r.recentMargin = min(hint.estimates.earlyMargin, r.getMaxLimit()/2)
		}
		return r.retry()
	}
	if hint.stage != stageNone || !r.contract.IsAddressable() || hint.index == 0 || r.attempts.searchCount > 0 {
		return r.searchAgain(read)
	}
	r.closeBuffer()
	r.attempts.searchCount++
	hint.moveTo(r.contract, r.findNearbyIndex())
	hint.stall, hint.stage = stall{}, stageNearby
	if hint.index == 0 {
		hint.stage = stageWhole
	}
	return r.newEmptyBatch()
}

// tieRestarter is a proof whose key still leads to every unread row if its ties are given up.
type tieRestarter interface {
	// restartTies moves the position before its ties, and marks them.
	restartTies() error
}

// searchAgain starts a search after the buffer, which ends with the reply of read. If those rows have already led to one since the
// last new row, a further search would only repeat it. A position with a key then gives up its ties, as the last resort.
func (r *cursorReader) searchAgain(read *pendingRead) (*Batch, error) {
	restarter, hasKey := r.proof.(tieRestarter)
	digest := addRowsToDigest(uint32(len(r.buffer.rows)), r.buffer.rows)
	// A window without the row at which a search has ended comes from a cursor that leads back, which is refused instead.
	spansPosition := findHash(r.buffer.rows, r.attempts.foundHash) >= 0
	switch {
	case !slices.Contains(r.attempts.missedDigests, digest):
		r.attempts.missedDigests = append(r.attempts.missedDigests, digest)
	case hasKey && spansPosition && !hasDuplicates(r.buffer.rows):
		if err := restarter.restartTies(); err != nil {
			return nil, err
		}
	case !spansPosition && r.attempts.foundHash != 0 && !r.contract.IsAddressable():
		return r.rejectCycle(read.reply, maxJoinLookahead, r.startSearch)
	}
	return r.startSearch()
}

// findNearbyIndex returns the index from which a position is sought that deletions have shifted. If one reply does
// that, it also holds the missing rows after a small shift.
func (r *cursorReader) findNearbyIndex() int64 {
	distance, laterRows := r.getMaxLimit(), r.proof.countOverlapRows()
	if !r.proof.canCompareRows() {
		distance = r.contract.getNearbyRows()
	} else if r.contract.CursorType == source.CursorOffset {
		laterRows += min(r.needed.missingRows, distance/8)
	}
	return r.hint.index - distance + min(laterRows, distance/2)
}

// canCenterRead reports whether a reply with the expected index of an anchor in its middle is yet to be read.
func (r *cursorReader) canCenterRead() bool {
	hint := &r.hint
	hasFullReplies := r.contract.CursorType == source.CursorOffset && hint.estimates.shortReplyCountdown == 0
	return hasFullReplies && !r.proof.canCompareRows() && !r.attempts.isCentered && hint.stage == stageNone &&
		!hint.isStalled() && hint.index > 0 && 0 <= hint.skip && hint.skip < r.getMaxLimit()/2
}

// startSearch returns the batch after which the position is sought from the start of its selection, or by a bisection.
func (r *cursorReader) startSearch() (*Batch, error) { return r.startSearchFrom(0) }

// startSearchFrom is startSearch for a position that is known to follow the row at minIndex of the hint's selection.
func (r *cursorReader) startSearchFrom(minIndex int64) (*Batch, error) {
	if r.attempts.searchCount >= maxSearches {
		return r.refusePosition()
	}
	r.attempts.searchCount++
	r.startsSearch = true
	r.closeBuffer()
	r.proof.resetSearch()
	if r.searchFromRunStart() {
		return r.newEmptyBatch()
	}
	failed := r.hint
	r.rewind()
	r.hint.stage = stageWhole
	if r.contract.IsAddressable() && r.hint.from == failed.from {
		r.hint.skip = max(failed.index+failed.skip, 0)
	}
	if !r.canBisect() {
		return r.newEmptyBatch()
	}
	search := bisection{reader: r, stride: r.getBisectionStride(), high: -1, distance: 1}
	if r.hint.from == failed.from {
		search.low = minIndex / search.stride
	}
	return search.probe(max((r.hint.skip-1)/search.stride, search.low+1))
}

func (r *cursorReader) getBisectionStride() int64 {
	return max(r.contract.getAddressUnit(), r.getMaxLimit()/2)
}

// canBisect reports whether single rows of the stream can be fetched and compared with the position.
func (r *cursorReader) canBisect() bool {
	return r.contract.IsAddressable() && r.proof.canCompareRows()
}

// bisection moves a search from the start of its selection to shortly before the position. It takes a number of
// requests that is logarithmic in the error of the expected index.
type bisection struct {
	reader *cursorReader
	// The rows are probed at multiples of stride. low is the last such multiple known to precede the position, or 0,
	// and high the first that is known not to, or -1. distance doubles with each probe.
	stride, low, high, distance int64
}

func (b *bisection) probe(multiple int64) (*Batch, error) {
	r := b.reader
	if multiple*b.stride > maxRowIndex {
		return nil, source.Errorf(
			api.SourceCursorLoop,
			"every offset up to %d gives a row that was consumed",
			b.low*b.stride,
		)
	}
	var probed cursorHint
	probed.moveTo(r.contract, multiple*b.stride)
	return r.readRows(r.newRead(probed.cursor, 1), 1, func(rows []ScannedRow) (*Batch, error) {
		isBefore := len(rows) > 0 && r.proof.precedes(&rows[0])
		if isBefore {
			b.low = multiple
		} else {
			b.high = multiple
		}
		distance, middle := b.distance, (b.low+b.high)/2
		b.distance *= 2
		switch {
		case b.high < 0:
			return b.probe(b.low + distance)
		case b.high-b.low <= 1:
			return b.finish()
		case isBefore:
			return b.probe(middle)
		}
		return b.probe(max(b.high-distance, middle))
	})
}

func (b *bisection) finish() (*Batch, error) {
	r := b.reader
	r.hint.moveTo(r.contract, b.low*b.stride)
	if b.low > 0 {
		r.hint.stage = stageBisected
	}
	if r.hint.skip > 2*b.stride { // Rows were deleted, and the search is not to read ahead to their former index.
		r.hint.estimates.earlyMargin = r.getMaxLimit()
	}
	r.hint.skip = min(max(r.hint.skip, 0), b.stride)
	return r.newEmptyBatch()
}

// recoverFrom returns the batch that replaces a hint whose read has failed, or else failure.
func (r *cursorReader) recoverFrom(failure *source.Error) (*Batch, error) {
	attempts := &r.attempts
	switch {
	case failure.Code == api.SourceCursorExpired:
		return r.replaceExpiredCursor(failure)
	// The remaining cases replace a cursor that the source gave while it looped, since it may have been repaired.
	case failure.Code != api.SourceCursorLoop:
	case r.contract.IsGuarded() && !r.hasRebuiltGuard:
		r.hasRebuiltGuard = true
		return r.confirmGuardCycle(failure)
	case r.hasNewRows || attempts.retryCount+attempts.searchCount > 0:
	case r.hint.next.Valid:
		return r.retry()
	}
	return nil, failure
}

// replaceExpiredCursor starts a search after failure, unless the searches expire without getting any further.
func (r *cursorReader) replaceExpiredCursor(failure *source.Error) (*Batch, error) {
	attempts := &r.attempts
	if replyCount := r.hint.stall.length; attempts.expiryCount > 0 && replyCount > attempts.longestExpiredSearch {
		attempts.expiryCount, attempts.longestExpiredSearch = 1, replyCount
	}
	if attempts.expiryCount == maxExpiredSearches || r.contract.IsAddressable() {
		return nil, source.Errorf(api.SourceCursorExpired, "a cursor cannot be recovered: %s", failure.Detail)
	}
	attempts.expiryCount++
	attempts.searchCount = max(attempts.searchCount-1, 0) // The interrupted search has not shown that rows moved.
	return r.startSearch()
}
