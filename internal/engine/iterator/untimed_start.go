package iterator

import "slices"

// The rows without a time that start an undeclared stream in the order "newest" lead that order only if the source has
// rows with a time too. Otherwise they end it, like those of any source that sorts them as its oldest.

// maxUntimedStartRows is the number of rows, at each end of the stream, among which a row with a time is sought.
const maxUntimedStartRows = 100

// untimedStartIterator gives LastKey to the matches that start a stream without any time. It changes no continuation.
type untimedStartIterator struct {
	Iterator
	prober prober
	// rowCount counts the rows before the next batch, and held is the batch that waits for prober.
	rowCount int64
	held     *Batch
	// isDecided is true once hasTimedRows is known.
	isDecided, hasTimedRows bool
}

// checkUntimedStart returns created, within an untimedStartIterator if no row with a time may precede start.
func checkUntimedStart(contract *Contract, start *Start, created Iterator) Iterator {
	if _, isRanged := created.(*RangeIterator); isRanged || !contract.isTimeOrder() || !contract.Ordering.IsDescending ||
		start.Continuation.Key != FirstKey || contract.getNullSegment() != segmentUndeclared {
		return created
	}
	return &untimedStartIterator{Iterator: created, prober: prober{contract: contract}, rowCount: start.RowCount}
}

func (u *untimedStartIterator) PlanReads(demand Demand) []*Read {
	if u.held != nil {
		return []*Read{u.prober.read}
	}
	return u.Iterator.PlanReads(demand)
}

func (u *untimedStartIterator) AcceptReply(reply *Reply) (batch *Batch, err error) {
	if u.held != nil {
		err = u.prober.acceptReply(reply)
	} else if u.held, err = u.Iterator.AcceptReply(reply); u.held != nil && !u.isDecided {
		u.inspectBatch(u.held)
	}
	if err != nil || u.held == nil || u.prober.read != nil {
		return nil, err
	}
	batch, u.held = u.held, nil
	for index := 0; index < len(batch.Matches) && !u.hasTimedRows; index++ {
		if match := &batch.Matches[index]; isUntimedStart(*match) {
			match.Key = LastKey
		}
	}
	return batch, nil
}

func isUntimedStart(match Match) bool { return match.Key == FirstKey && !match.IsKeyUnreadable }

// inspectBatch decides by the rows of batch, or starts to read the other end of the stream if a match needs that.
func (u *untimedStartIterator) inspectBatch(batch *Batch) {
	nearCount := min(max(maxUntimedStartRows-u.rowCount, 0), int64(len(batch.Rows)))
	u.rowCount += int64(batch.RowCount)
	switch {
	case slices.ContainsFunc(batch.Rows[:nearCount], hasKey):
		u.isDecided, u.hasTimedRows = true, true
	case !slices.ContainsFunc(batch.Matches, isUntimedStart):
	case batch.IsLast && !batch.LowerBound.HasValue():
		u.isDecided = true
	default:
		rowCount, limit := 0, min(maxUntimedStartRows, u.prober.contract.Capabilities.MaxPageSize)
		u.prober.findRow(Read{IsReversed: true, Limit: limit}, maxUntimedStartRows, func(row *ScannedRow) bool {
			rowCount++
			return rowCount <= maxUntimedStartRows && row.Key.HasValue()
		}, func(timed probeResult) error {
			u.isDecided, u.hasTimedRows = true, timed.isFound
			return nil
		})
	}
}
