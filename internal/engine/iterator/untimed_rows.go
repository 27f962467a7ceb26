package iterator

import (
	"errors"
	"slices"
)

// This file decides the Match.Key of a row without a time in a stream that has no segment for such rows. The row
// stays where it stands unless it ends the stream, in which case it gets LastKey and ends the order.
//
//   - After a row with a time, it ends the stream unless another such row follows closely.
//   - Before any, it leads the order. In "newest" that requires that the source has rows with a time too.
//   - A row whose time is unreadable always stays where it stands.
//
// The result depends on the rows alone, and so not on the size of a page or a reply. No continuation depends on it.

const (
	// maxUntimedStartRows is the number of rows, at each end of the stream, among which a row with a time is sought.
	maxUntimedStartRows = 100
	// maxUntimedRunRows and maxUntimedRunWindows bound the distance at which a row with a time follows closely.
	maxUntimedRunRows, maxUntimedRunWindows = 1000, 10
)

// untimedRowIterator applies those rules to the batches of an Iterator.
type untimedRowIterator struct {
	Iterator
	contract *Contract
	// maxDistance is the number of rows after one without a time among which one with a time is sought.
	maxDistance int
	// bound is the least key of a row that stays where it stands. isInTail is true if the last row has got LastKey.
	bound    Key
	isInTail bool
	// rowCount counts the rows before the next batch.
	rowCount int64
	// held is the batch that waits for prober or for search.
	held   *Batch
	prober prober
	search *timedRowSearch
	// isDecided is true once hasTimedRows is known.
	isDecided, hasTimedRows bool
}

// rankUntimedRows returns created, which is no BatchQueue, within an untimedRowIterator if it reads a time order.
func rankUntimedRows(contract *Contract, start *Start, created Iterator) Iterator {
	segment := contract.getNullSegment()
	if !contract.isTimeOrder() {
		return created
	}
	ranked := &untimedRowIterator{Iterator: created, contract: contract, prober: prober{contract: contract}, rowCount: start.RowCount}
	if start.LooksPastUntimedRows {
		ranked.maxDistance = min(maxUntimedRunRows, maxUntimedRunWindows*max(contract.Window, 1))
	}
	// The position of a declared segment is known, whereas the bound may be that of a row after it.
	isDeclaredLead := segment == segmentLeading && contract.Capabilities.NullKeys.IsDeclared()
	if !contract.HasKey && start.RowCount > 0 && !isDeclaredLead {
		ranked.bound = start.Bound
	}
	ranked.isInTail = start.Bound == LastKey
	if !contract.Ordering.IsDescending || maxKey(start.Continuation.Key, ranked.bound) != FirstKey || segment != segmentUndeclared {
		ranked.isDecided, ranked.hasTimedRows = true, true
	}
	return ranked
}

func (u *untimedRowIterator) PlanReads(demand Demand) []*Read {
	switch {
	case u.prober.read != nil:
		return []*Read{u.prober.read}
	case u.search != nil:
		return []*Read{u.search.planRead()}
	}
	return u.Iterator.PlanReads(demand)
}

func (u *untimedRowIterator) AcceptReply(reply *Reply) (batch *Batch, err error) {
	switch {
	case u.prober.read != nil:
		err = u.prober.acceptReply(reply)
	case u.search != nil:
		err = u.search.acceptReply(reply)
	default:
		if u.held, err = u.Iterator.AcceptReply(reply); u.held != nil {
			u.inspectStart(u.held)
			u.inspectEnd(u.held)
		}
	}
	if err != nil || u.held == nil || u.prober.read != nil || u.search != nil && !u.search.isFinished {
		return nil, err
	}
	u.assignMatchKeys(u.held)
	batch, u.held, u.search = u.held, nil, nil
	return batch, nil
}

func isUntimed(match *Match) bool { return match.LacksKey && !match.IsKeyUnreadable }

func isUntimedStart(match Match) bool { return match.Key == FirstKey && isUntimed(&match) }

func hasOwnKey(row ScannedRow) bool { return row.Key.HasValue() && !row.IsKeyInherited }

// assignMatchKeys sets the keys of the matches of batch that have no time.
func (u *untimedRowIterator) assignMatchKeys(batch *Batch) {
	// timedIndex is that of the next row with a time, or -1 if none is known.
	timedIndex := u.findTimedRow(batch, 0)
	for index := range batch.Matches {
		match := &batch.Matches[index]
		if timedIndex >= 0 && timedIndex <= match.Index {
			u.isInTail, timedIndex = false, u.findTimedRow(batch, match.Index+1)
		}
		if !isUntimed(match) {
			continue
		}
		switch match.Key = maxKey(match.Key, u.bound); {
		case match.Key == FirstKey && u.hasTimedRows:
		case match.Key == FirstKey, u.isInTail, timedIndex < 0, timedIndex-match.Index > u.maxDistance:
			match.Key, u.isInTail = LastKey, true
		}
	}
	u.isInTail = u.isInTail && (timedIndex < 0 || timedIndex >= batch.RowCount)
}

// findTimedRow returns the index of the first row with a time from start on, which may follow batch, or -1.
func (u *untimedRowIterator) findTimedRow(batch *Batch, start int) int {
	if index := slices.IndexFunc(batch.Rows[start:], hasOwnKey); index >= 0 {
		return start + index
	}
	if u.search != nil && u.search.isFound {
		return batch.RowCount + u.search.passedCount
	}
	return -1
}

// inspectStart decides hasTimedRows by the rows of batch, or starts to read the other end of the stream if a match
// needs that.
func (u *untimedRowIterator) inspectStart(batch *Batch) {
	nearCount := min(max(maxUntimedStartRows-u.rowCount, 0), int64(len(batch.Rows)))
	u.rowCount += int64(batch.RowCount)
	switch {
	case u.isDecided:
	case slices.ContainsFunc(batch.Rows[:nearCount], hasKey):
		u.isDecided, u.hasTimedRows = true, true
	case !slices.ContainsFunc(batch.Matches, isUntimedStart):
	case batch.IsLast && !batch.LowerBound.HasValue():
		u.isDecided = true
	default:
		rowCount, limit := 0, min(maxUntimedStartRows, u.contract.Capabilities.MaxPageSize)
		u.prober.findRow(Read{IsReversed: true, Limit: limit}, maxUntimedStartRows, func(row *ScannedRow) bool {
			rowCount++
			return rowCount <= maxUntimedStartRows && row.Key.HasValue()
		}, func(timed probeResult) error {
			u.isDecided, u.hasTimedRows = true, timed.isFound
			return nil
		})
	}
}

// inspectEnd starts the search after batch, if that ends with a match whose key depends on the following rows.
func (u *untimedRowIterator) inspectEnd(batch *Batch) {
	runStart := len(batch.Rows)
	for runStart > 0 && !hasOwnKey(batch.Rows[runStart-1]) {
		runStart--
	}
	first := slices.IndexFunc(batch.Matches, func(match Match) bool {
		return match.Index >= runStart && isUntimed(&match) && maxKey(match.Key, u.bound).HasValue()
	})
	if first < 0 || batch.IsLast || u.isInTail && runStart == 0 {
		return
	}
	// If the first of these matches ends the stream, so do the others.
	rowCount := batch.Matches[first].Index + u.maxDistance + 1 - batch.RowCount
	if end, isFound := batch.Resumer.GetContinuation(batch.RowCount); isFound && rowCount > 0 {
		u.search = newTimedRowSearch(u.contract, Start{Continuation: end.Continuation, RowCount: u.rowCount}, rowCount)
	}
}

// timedRowSearch looks for a row with a time among the first rows of an Iterator of its own. It keeps no match.
type timedRowSearch struct {
	iterator Iterator
	// planned is the first read of iterator, and sent its copy without matches.
	planned, sent *Read
	// passedCount counts the rows without a time so far, up to about maxRowCount, and batchCount the batches.
	passedCount, batchCount, maxRowCount int
	// window is the number of rows that one read asks for.
	window              int
	isFinished, isFound bool
}

// newTimedRowSearch returns nil if no iterator continues from start.
func newTimedRowSearch(contract *Contract, start Start, maxRowCount int) *timedRowSearch {
	created, copied := &timedRowSearch{maxRowCount: maxRowCount, window: max(contract.Window, 1)}, *contract
	copied.FallbackPolicy = nil
	var err error
	if start.Continuation.GetKind() == KindKeyset {
		created.iterator, err = NewKeysetIterator(&copied, start)
	} else {
		created.iterator, err = NewSequentialIterator(&copied, start)
	}
	if err != nil {
		return nil
	}
	return created
}

func (s *timedRowSearch) planRead() *Read {
	// Only one read is sent at a time, so a greater demand would queue reads of later pages before the result.
	demand := Demand{MinRowCount: int64(min(s.maxRowCount, s.passedCount+s.window))}
	if first := s.iterator.PlanReads(demand)[0]; first != s.planned {
		s.planned, s.sent = first, new(*first)
		s.sent.OmitsMatches = true
	}
	return s.sent
}

// acceptReply returns only the failure of a request. The stream reports a contradiction once it reaches those rows.
func (s *timedRowSearch) acceptReply(reply *Reply) error {
	failure := reply.Err
	batch, err := s.iterator.AcceptReply(reply)
	if s.planned, s.isFinished = nil, err != nil; failure != nil && errors.Is(err, failure) {
		return err
	}
	if batch == nil {
		return nil
	}
	index := slices.IndexFunc(batch.Rows, hasOwnKey)
	if s.isFound = index >= 0; !s.isFound {
		index = batch.RowCount
	}
	s.passedCount, s.batchCount = s.passedCount+index, s.batchCount+1
	s.isFinished = s.isFound || batch.IsLast || s.passedCount >= s.maxRowCount || s.batchCount > maxUntimedRunRows
	return nil
}
