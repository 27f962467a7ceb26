package iterator

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A cursor that leads back is noticed if its reply should have started with the anchor, or if keys order the rows. This
// file checks the other joins, and reads the row that a position without keys needs after it.

const (
	// maxJoinLookahead bounds the replies that are read after a join which the source has forced, and
	// shortJoinLookahead those after the join of fixed or short replies.
	maxJoinLookahead, shortJoinLookahead = 32, 2
	// maxJoinSearchReplies bounds the depth at which a join that no lookahead has decided is checked by a search.
	maxJoinSearchReplies = 256
	// maxUnkeyedLookahead bounds the replies that are read after a doubtful join among rows without a key.
	maxUnkeyedLookahead = 64
	// maxRankLookahead bounds the replies in which a row that has come twice is expected a third time.
	maxRankLookahead = 128
)

// repeatDetector is a proof that cannot tell a consumed row from a new one, and remembers enough to suspect a repeat.
type repeatDetector interface {
	proof
	// rateJoin says what is known of rows, which follow the position in a reply that holds no consumed row. isLast is
	// true if no row follows them.
	rateJoin(rows []ScannedRow, isLast bool) joinRating
	// suspectRow has the next search compare every consumed row with row. rateJoin then gives the result.
	suspectRow(row *ScannedRow)
	// findRankRepeat returns the index of the first of rows, which follow the position, that repeats the greatest rank
	// of its epoch, or -1. acceptRankRepeat then says whether that row may be delivered.
	findRankRepeat(rows []ScannedRow) int
	acceptRankRepeat(row *ScannedRow, result lookaheadResult) error
	// widenRequest returns the number of rows to ask for so that missingRows can be checked.
	widenRequest(missingRows int64) int64
	// needsSuccessor reports whether the row after the position is unknown, and worth a request.
	needsSuccessor() bool
	// countRows returns the number of the consumed rows, and of the last ones whose fingerprints it has.
	countRows() (consumedCount, knownCount int64)
}

// joinRating says what a repeatDetector knows about the rows after a join.
type joinRating uint8

const (
	// joinIsNew means that an order or the fingerprints of all consumed rows show the rows to be new.
	joinIsNew joinRating = iota
	// joinIsUnknown means that they are not among the rows that the detector remembers.
	joinIsUnknown
	// joinNeedsRows means that they may be among them, and are too few to tell.
	joinNeedsRows
	joinIsSuspect
	// joinRepeats means that a search has found the first of them among the consumed rows.
	joinRepeats
)

// checkRepeats continues with then unless the rows after found.cut may be consumed ones. located is the proof before
// them.
func (r *cursorReader) checkRepeats(
	read *pendingRead,
	located proof,
	found *location,
	then func() (*Batch, error),
) (*Batch, error) {
	detector, isDetector := located.(repeatDetector)
	reply, rows := read.reply, r.buffer.rows[found.cut:]
	if mixed, isMixed := located.(*mixedProof); isMixed && found.cut > 0 && len(rows) == len(reply.Rows) &&
		len(rows) > 0 {
		return r.checkUnkeyedJoin(reply, mixed, then)
	}
	if !isDetector || len(rows) == 0 {
		return then()
	}
	checkRanks := func() (*Batch, error) { return r.checkRanks(reply, detector, found, then) }
	if len(rows) < len(reply.Rows) {
		return checkRanks()
	}
	rating := detector.rateJoin(rows, !reply.NextCursor.Valid)
	return r.lookAheadOfJoin(reply, detector, rating, func(isNew bool) (*Batch, error) {
		if isNew {
			return checkRanks()
		}
		// The cursor of the reply may come from a token, and the source may have been repaired since.
		return r.reproduceJoin(
			max(found.cut-1, 0),
			found.cut,
			read,
			min(found.cut, 1),
			func(isReproduced bool) (*Batch, error) {
				switch {
				case !isReproduced:
					return r.retry()
				case rating == joinRepeats && found.cut > 0:
					return nil, newLeadBackError()
				}
				r.proof = detector
				detector.suspectRow(&rows[0])
				return r.startSearch()
			},
		)
	})
}

// lookAheadOfJoin reports whether reply, which starts at the position, shows no sign of a cycle in the replies after
// it.
func (r *cursorReader) lookAheadOfJoin(
	reply *Reply,
	detector repeatDetector,
	rating joinRating,
	then onVerdict,
) (*Batch, error) {
	hasOtherGuard := r.contract.CursorType != source.CursorOpaque || r.contract.Capabilities.RequestsRunAhead
	if rating == joinIsNew || rating >= joinIsSuspect || rating == joinIsUnknown && hasOtherGuard {
		return then(rating < joinIsSuspect)
	}
	consumedCount, knownCount := detector.countRows()
	ahead := newLookahead(r, reply, r.buffer.rows[:len(r.buffer.rows)-len(reply.Rows)])
	mayHideCycle := r.newCycleBound(reply, knownCount)
	canContinue := func(last *Reply) bool {
		neededRows := rating == joinNeedsRows
		rating = detector.rateJoin(ahead.firstRows, false)
		// The cursor of last may have led back too, and so have broken the run. The comparison then starts again from it.
		if neededRows && rating < joinNeedsRows && isRareRun(len(last.Rows), knownCount) && detector.rateJoin(last.Rows, false) >= joinNeedsRows {
			ahead.firstRows = slices.Clone(last.Rows[:min(len(last.Rows), historyRunLength)])
			rating = detector.rateJoin(ahead.firstRows, false)
		}
		if rating != joinIsUnknown || hasOtherGuard || ahead.rowCount-2*r.getMaxLimit() >= consumedCount {
			return rating == joinNeedsRows
		}
		return mayHideCycle(last, ahead.replyCount)
	}
	return ahead.run(maxJoinLookahead, canContinue, func(result lookaheadResult) (*Batch, error) {
		rating = detector.rateJoin(ahead.firstRows, !ahead.last.NextCursor.Valid)
		needsSearch := result == lookaheadExhausted && consumedCount <= maxJoinSearchReplies*r.getMaxLimit()
		// A later reply that leads back into this one breaks the run that the history would have recognized.
		hasRecurred := result == lookaheadRecurred || ahead.replyCount > 0 && findHash(ahead.last.Rows, reply.Rows[0].Hash) >= 0
		return then(rating != joinIsSuspect && !hasRecurred && !needsSearch)
	})
}

// isRareRun reports whether at most 1 in 4 runs of rowCount new rows is among knownCount fingerprints by chance.
func isRareRun(rowCount int, knownCount int64) bool {
	return 1<<(fingerprintWidth*min(rowCount, historyRunLength)) >= 4*knownCount
}

// newCycleBound returns the function that says whether a lookahead from reply on goes on after last, the reply at
// index. The detector remembers knownCount rows.
func (r *cursorReader) newCycleBound(reply *Reply, knownCount int64) func(last *Reply, index int) bool {
	if !r.canOverlapReplies() || len(reply.Rows) < reply.Limit {
		showsShortCycles := knownCount >= (shortJoinLookahead+1)*int64(len(reply.Rows))
		return func(_ *Reply, index int) bool { return !showsShortCycles && index < shortJoinLookahead }
	}
	// A source that ends every reply here, and fills the next, may do so because its cursor jumps. One that has further
	// short replies ends them for reasons of its own.
	shortCount := 0
	return func(last *Reply, _ int) bool {
		if len(last.Rows) == last.Limit {
			return shortCount == 0
		}
		shortCount++
		return shortCount <= shortJoinLookahead && knownCount < (shortJoinLookahead+1)*r.getMaxLimit()
	}
}

// checkUnkeyedJoin continues with then unless reply, which starts at the position, leads back among rows whose keys do
// not show that. It then reads on until a key does, or a row comes again.
func (r *cursorReader) checkUnkeyedJoin(
	reply *Reply,
	position *mixedProof,
	then func() (*Batch, error),
) (*Batch, error) {
	earlier := r.buffer.rows[:len(r.buffer.rows)-len(reply.Rows)]
	if r.contract.IsAddressable() || !position.doubtsJoin(&earlier[len(earlier)-1], &reply.Rows[0]) {
		return then()
	}
	ahead := newLookahead(r, reply, earlier)
	canContinue := func(last *Reply) bool { return position.compareKeys(last.Rows) == 0 }
	return ahead.run(maxUnkeyedLookahead, canContinue, func(result lookaheadResult) (*Batch, error) {
		switch {
		case result != lookaheadRecurred && position.compareKeys(ahead.last.Rows) >= 0:
			return then()
		case result != lookaheadRecurred && position.hasRunStart: // The rows after the recorded start have changed.
			position.hasRunStart, position.runStart = false, rowHash{}
			r.proof = position
			return r.retry()
		case r.attempts.retryCount < loopRereadCount:
			return r.retry()
		}
		return nil, newLeadBackError()
	})
}

// checkRanks ends the batch before a row that repeats the greatest rank, or decides on that row if it comes first.
func (r *cursorReader) checkRanks(
	reply *Reply,
	detector repeatDetector,
	found *location,
	then func() (*Batch, error),
) (*Batch, error) {
	rows := r.buffer.rows[found.cut:]
	switch index := detector.findRankRepeat(rows); {
	case index < 0:
		return then()
	case index > 0:
		found.end = found.cut + index
		return then()
	}
	rest := Reply{Rows: rows[1:], NextCursor: reply.NextCursor}
	consumedCount, _ := detector.countRows()
	return r.seekCycle(newLookahead(r, &rest, rows[:1]), consumedCount, cycleRepeatCount, func(result lookaheadResult) (*Batch, error) {
		if err := detector.acceptRankRepeat(&rows[0], result); err != nil {
			return nil, err
		}
		found.end = found.cut + 1
		return then()
	})
}

// seekCycle runs ahead over about consumedCount rows, and starts anew from a reply with a row that has come again, in up to
// roundCount rounds. An insertion before a hidden offset brings rows back once, and a cycle in each round.
func (r *cursorReader) seekCycle(
	ahead *lookahead,
	consumedCount int64,
	roundCount int,
	then func(lookaheadResult) (*Batch, error),
) (*Batch, error) {
	canContinue := func(*Reply) bool { return ahead.rowCount-2*r.getMaxLimit() < consumedCount }
	return ahead.run(maxRankLookahead, canContinue, func(result lookaheadResult) (*Batch, error) {
		if result != lookaheadRecurred || roundCount == 1 {
			return then(result)
		}
		return r.seekCycle(newLookahead(r, ahead.last, nil), consumedCount, roundCount-1, then)
	})
}

// learnSuccessor returns batch, after it has read the row that follows it if the page is expected to end there. Only
// that row tells a move of consumed rows from an insertion before them.
func (r *cursorReader) learnSuccessor(delivered *pendingRead, batch *Batch, resumer *cursorResumer) (*Batch, error) {
	detector, isDetector := r.proof.(repeatDetector)
	rowCount := int64(batch.RowCount)
	endsPage := r.needed.consumedRows == rowCount || r.needed.missingRows == rowCount
	if !isDetector || rowCount == 0 || batch.IsLast || !endsPage || !detector.needsSuccessor() {
		return batch, nil
	}
	read, cut := r.planSuccessorRead(delivered, len(resumer.buffer.rows))
	return r.collect(read, func() (*Batch, error) {
		if failure := read.reply.Err; failure != nil &&
			!isCursorFailure(failure) { // The next batch replaces such a cursor.
			return nil, failure
		}
		if read.IsFallback {
			r.learnFromRepeat(read)
			clear(r.fallbacks.reads[:])
		}
		rows, anchor := read.reply.Rows, &resumer.rows[rowCount-1]
		switch {
		// A shift, a loop or another order of ties may have put a consumed row there.
		case cut >= len(rows), findHash(rows, anchor.Hash) != cut-1, findHash(resumer.buffer.rows, rows[cut].Hash) >= 0:
		case cut == 0 && detector.rateJoin(rows, false) >= joinNeedsRows:
		default:
			resumer.following = slices.Clone(rows[cut : cut+1])
			r.proof = resumer.getProof(batch.RowCount).clone()
		}
		return batch, nil
	})
}

// planSuccessorRead returns the read whose reply should have the successor at the index cut. The reply of delivered has
// ended a buffer of rowCount rows.
func (r *cursorReader) planSuccessorRead(delivered *pendingRead, rowCount int) (_ *pendingRead, cut int) {
	hint := r.hint
	switch {
	case r.fallbacks.repeatedRowCount > 0:
		return r.takeFallback(delivered), int(hint.skip)
	case hint.next.Valid && delivered.neighbor != nil && rowCount == len(delivered.reply.Rows):
		return delivered.neighbor, 0
	case hint.next.Valid && len(r.readAhead) > 0 && r.readAhead[0].Cursor == hint.next && r.readAhead[0].reply == nil &&
		r.contract.Capabilities.FixedPageSize:
		return r.readAhead[0], 0
	case hint.next.Valid:
		hint.cursor, hint.skip = hint.next, 0
	case r.contract.IsAddressable():
		hint.moveTo(r.contract, hint.index+hint.skip-1)
	}
	return r.newRead(hint.cursor, hint.skip+historyRunLength), int(hint.skip)
}

func isCursorFailure(failure *source.Error) bool {
	return failure.Code == api.SourceCursorExpired || failure.Code == api.SourceCursorLoop
}
