package iterator

import "github.com/fedsearch/fedsearch/internal/source"

// maxRepliesPerFullReply is the number of short or empty replies that confirmGuardCycle allows for each full one.
const maxRepliesPerFullReply = 32

// confirmGuardCycle returns failure, an alarm of the guard, unless the source has been repaired since its ahead cursor passed the
// faulty link. The main cursor is then inside the cycle, which is no longer than the consumed rows. So it reads on alone: if no row
// comes again within that many, a search gives the guard new cursors, over any number of pages.
func (r *cursorReader) confirmGuardCycle(failure *source.Error) (*Batch, error) {
	pair, err := decodePair(r.hint.cursor)
	if err != nil {
		return nil, err
	}
	mainCursor, err := cursorPair{main: pair.main, isAheadDone: true}.encode(r.contract.GuardedCursorBytes)
	if err != nil {
		return nil, err
	}
	// The cursor may lag behind the position, and a row is recognized only at the end of a reply.
	const slackReplies = 4
	maxRowCount := r.rowCount + max(r.hint.skip, 0) + slackReplies*r.getMaxLimit()
	r.closeBuffer()
	ahead := newLookahead(r, &Reply{NextCursor: mainCursor}, nil)
	canContinue := func(*Reply) bool { return ahead.rowCount < maxRowCount }
	return ahead.run(int(maxRepliesPerFullReply*maxRowCount/r.getMaxLimit()), canContinue, func(result lookaheadResult) (*Batch, error) {
		if result != lookaheadEnded {
			return nil, failure
		}
		r.attempts.heldBatchCount = maxHeldBatches // A fault that only the guard's limits show is then refused by this page.
		return r.startSearch()
	})
}
