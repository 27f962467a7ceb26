package iterator

import "slices"

// TakeBatch implements BatchQueue.
func (r *RangeIterator) TakeBatch() (*Batch, error) {
	if r.successor != nil {
		if queue, isQueue := r.successor.(BatchQueue); isQueue {
			return queue.TakeBatch()
		}
		return nil, nil
	}
	head := r.ranges[0]
	switch {
	case r.prober.read != nil:
		return nil, nil
	case len(head.batches) == 0:
		if head.isAbandoned {
			r.reopenStream()
		}
		return nil, head.err
	}
	next := head.batches[0]
	endsRanges := next.IsLast && head.bound == FirstKey
	if endsRanges && next.RowCount > 0 && r.needsEndCheck(head, &next) { // The rows do not wait for the check.
		head.batches = append(head.batches, r.newRangeEnd(next.isRanged))
		head.batches[1].end, next.IsLast, endsRanges = next.end, false, false
	} else if endsRanges && r.needsEndCheck(head, &next) {
		r.startEndCheck(head, &next)
		return nil, nil
	}
	head.batches = slices.Delete(head.batches, 0, 1)
	r.joinBatch(head, &next)
	switch {
	case endsRanges:
		r.passEndOfRanges(head, &next)
	case next.IsLast:
		next.IsLast, r.ranges = false, r.ranges[1:]
	}
	r.progress.LowerBound, r.progress.HasEnded = next.LowerBound, next.IsLast
	return next.Batch, r.leaveFormerLead(next.Batch)
}

// GetQueuedByteCount implements BatchQueue.
func (r *RangeIterator) GetQueuedByteCount() (byteCount int) {
	for _, each := range r.ranges {
		byteCount += each.byteCount
		for _, queued := range each.batches {
			byteCount += queued.ByteCount
		}
	}
	return byteCount
}

// newRangeEnd returns a batch without rows that ends a selection at the position.
func (r *RangeIterator) newRangeEnd(isRanged bool) rangeBatch {
	return rangeBatch{Batch: &Batch{IsLast: true, Resumer: Checkpoints(nil)}, end: r.position, isRanged: isRanged}
}

// joinBatch makes next, which the reader of head has read on its own, continue the stream, and moves the position past
// it.
func (r *RangeIterator) joinBatch(head *keyRange, next *rangeBatch) {
	r.splitter.addBatch(r, head, next.Batch)
	state := r.position.streamState
	state.splitDebt = int64(min(max(r.splitter.debt, 0), maxSplitDebt))
	next.end.join(&state)
	head.getProof().join(&state)
	resumer, hasResumer := next.Resumer.(*cursorResumer)
	if hasResumer {
		start := resumer.start.(*keyedProof)
		start.join(&state)
		resumer.latest = nil
		r.describeTies(next.Batch, resumer, start)
	}
	switch {
	case head.isJoined:
		r.position = next.end
	case next.RowCount > 0:
		r.position, head.isJoined, next.Resumer = next.end, true, joinedResumer{next.Resumer}
	default:
		r.position.streamState, next.LowerBound = next.end.streamState, FirstKey
		next.Resumer = Checkpoints{{Continuation: r.getContinuation()}}
	}
	next.LowerBound = maxKey(next.LowerBound, r.progress.LowerBound)
	next.Spacing, next.IsRangeLoose = r.splitter.spacing, r.position.isRangeLoose
	r.progress.RowCount += int64(next.RowCount)
	r.progress.MatchCount += int64(len(next.Matches))
}

// join adds to s what stream, the state of the iterator, knows.
func (s *streamState) join(stream *streamState) {
	s.brokenOrders |= stream.brokenOrders
	s.tail, s.splitDebt = max(s.tail, stream.tail), stream.splitDebt
	s.isRangeLoose = s.isRangeLoose || stream.isRangeLoose
}

// describeTies sets Reversed and EarlierTieCount of batch, whose rows follow start.
func (r *RangeIterator) describeTies(batch *Batch, resumer *cursorResumer, start *keyedProof) {
	if batch.RowCount > 0 && resumer.rows[0].Key == start.key {
		batch.EarlierTieCount = int(start.tieCount)
		if start.tieCount > 0 && start.tieDigest == unknownDigest {
			batch.EarlierTieCount = UnknownTieCount
		}
	}
	if r.needsReversal && len(batch.Matches) > 0 {
		first := batch.Matches[0].Index
		before := &resumer.getProof(first).(*keyedProof).keyedPosition
		batch.Reversed, r.needsReversal = reverse(r.rules.Contract, before, resumer.rows[first:], batch.IsLast), false
	}
}

// getContinuation returns the position without a cursor.
func (r *RangeIterator) getContinuation() Continuation {
	current := &keyedProof{keyedPosition: r.position, rules: r.rules}
	return encodeContinuation(r.rules.Contract, current, getDefaultHint(current, -1))
}

// passEndOfRanges goes on after next, which has ended the last range.
func (r *RangeIterator) passEndOfRanges(head *keyRange, next *rangeBatch) {
	current := keyedProof{keyedPosition: r.position, rules: r.rules}
	next.IsUnverified = next.IsUnverified || r.checks.resultCap != nil && r.checks.resultCap.isUndecided
	switch {
	case head.reader.hasNewRows && r.mayBeCapped(head) && current.canReopen(): // A range starts a new result.
	case !next.isRanged || !current.mayHaveTail():
		r.forgetAbsentTail(next.Batch)
		return
	case r.rules.CanSelectNullKeys():
		r.position, next.LowerBound = r.position.moveTo(LastKey), LastKey
	default:
		r.position.tail = tailIsNext
	}
	next.IsLast, r.progress.LowerBound = false, next.LowerBound
	r.replaceEndCheckpoint(next.Batch)
	r.reopenStream()
}

// forgetAbsentTail makes the end of last, the last batch, lead to the rows without a key that arrive later.
func (r *RangeIterator) forgetAbsentTail(last *Batch) {
	if r.rules.segment != segmentTrailing || r.position.tail != tailAbsent || !r.position.key.HasValue() {
		return
	}
	r.position.tail = tailUnknown
	end := Checkpoint{RowCount: last.RowCount, Continuation: r.getContinuation()}
	// Without its cursor, a page that stops before this end would make the next one search a loose range again.
	if former, isFound := last.Resumer.GetContinuation(last.RowCount); isFound && r.position.isRangeLoose {
		end.Continuation.Hint = former.Continuation.Hint
	}
	last.Resumer = endResumer{Resumer: last.Resumer, end: end}
}

// replaceEndCheckpoint makes the position, without a cursor, the continuation at the end of batch.
func (r *RangeIterator) replaceEndCheckpoint(batch *Batch) {
	end := Checkpoint{RowCount: batch.RowCount, Continuation: r.getContinuation()}
	batch.Resumer = endResumer{Resumer: batch.Resumer, end: end}
}

// leaveFormerLead hands the stream over to the iterator of its present declaration once batch has had a row with a key.
func (r *RangeIterator) leaveFormerLead(batch *Batch) (err error) {
	if r.rules.segment == segmentFormerLead && r.position.key != FirstKey && !batch.IsLast {
		end, _ := batch.Resumer.GetContinuation(batch.RowCount)
		r.successor, err = newUnguardedIterator(r.rules.Contract, Start{Continuation: end.Continuation, RowCount: r.countRows()})
	}
	return err
}

// joinedResumer has no checkpoint before the first row of a parallel range.
type joinedResumer struct{ Resumer }

func (j joinedResumer) GetContinuation(rowCount int) (_ Checkpoint, isFound bool) {
	if rowCount == 0 {
		return Checkpoint{}, false
	}
	return j.Resumer.GetContinuation(rowCount)
}

// endResumer replaces the checkpoint at the end of a batch.
type endResumer struct {
	Resumer
	end Checkpoint
}

func (e endResumer) GetContinuation(rowCount int) (_ Checkpoint, isFound bool) {
	if rowCount == e.end.RowCount {
		return e.end, true
	}
	return e.Resumer.GetContinuation(rowCount)
}
