package iterator

// rangeUpgradeIterator continues a position of KindMixed in a source that has declared null_keys since. It follows the cursors only until
// the position has KindKeyed, because a result cap ends them, and a range passes it.
type rangeUpgradeIterator struct {
	Iterator
	contract      *Contract
	startRowCount int64
	// progress counts the batches before the upgrade.
	progress   Progress
	isUpgraded bool
}

// findRangeStart returns the continuation at the end of batch, and reports whether a RangeIterator can start from it.
func findRangeStart(contract *Contract, batch *Batch) (_ Continuation, isFound bool) {
	if !contract.seeks() || batch.RowCount == 0 {
		return Continuation{}, false
	}
	end, isFound := batch.Resumer.GetContinuation(batch.RowCount)
	return end.Continuation, isFound && end.Continuation.GetKind() == KindKeyed && end.Continuation.Key.HasValue()
}

func (u *rangeUpgradeIterator) PlanReads(demand Demand) []*Read {
	if u.isUpgraded {
		demand = demand.subtractProgress(&u.progress)
	}
	return u.Iterator.PlanReads(demand)
}

func (u *rangeUpgradeIterator) AcceptReply(reply *Reply) (*Batch, error) {
	batch, err := u.Iterator.AcceptReply(reply)
	if batch == nil || err != nil || u.isUpgraded {
		return batch, err
	}
	u.progress.AddBatch(batch)
	if end, isFound := findRangeStart(u.contract, batch); isFound {
		u.isUpgraded, batch.IsLast = true, false
		u.Iterator, err = newKeyedIterator(u.contract, Start{Continuation: end, RowCount: u.startRowCount + u.progress.RowCount})
	}
	return batch, err
}

// TakeBatch implements BatchQueue.
func (u *rangeUpgradeIterator) TakeBatch() (*Batch, error) {
	if queue, isQueue := u.Iterator.(BatchQueue); isQueue {
		return queue.TakeBatch()
	}
	return nil, nil
}

// GetQueuedByteCount implements BatchQueue.
func (u *rangeUpgradeIterator) GetQueuedByteCount() int {
	if queue, isQueue := u.Iterator.(BatchQueue); isQueue {
		return queue.GetQueuedByteCount()
	}
	return 0
}

// subtractProgress returns d for an iterator that starts where passed ends.
func (d Demand) subtractProgress(passed *Progress) Demand {
	d.MinRowCount -= passed.RowCount
	d.MaxRowCount -= passed.RowCount
	d.ExpectedRowCount -= passed.RowCount
	d.MinMatchCount -= passed.MatchCount
	return d
}
