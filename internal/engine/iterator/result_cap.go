package iterator

import (
	"slices"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A source may end every result after a number of rows. Ranges start a new result for each request, but a stream that
// follows its cursors would take the cap for the end. One range after its last row shows the difference.

// maxResultCapReplayRows bounds the replay that tells a result cap from a cursor that reads a snapshot.
const maxResultCapReplayRows = 20_000

// resultCapCheck refuses a source that has a row after the end of a result, to which no cursor leads.
type resultCapCheck struct {
	*prober
	// lastRead has ended the result. lastRow is its last row with a key, or the zero value.
	lastRead Read
	lastRow  ScannedRow
	// comparesTies is true if a tie that follows lastRow counts as a later row.
	comparesTies bool
	// hasUnkeyedEnd is true if the last row has no key, so that a later key may have arrived far before the end.
	hasUnkeyedEnd bool
	// seeksNullRow is true if the later row is the last one of the trailing segment.
	seeksNullRow bool
	// isBeforeEnd is true if the stream has yet to read the rows up to the end, of which lastRow may be an earlier one.
	isBeforeEnd bool
	advice      string
	// isUndecided is set if there is a later row, and the check has not learned whether the cursors lead to it.
	isUndecided bool
}

func (c *resultCapCheck) start() {
	c.findLaterRow(func(later probeResult) error {
		if later.isFound {
			c.followCursors(c.getEarlierRead(), later.row.Hash)
		}
		return nil
	})
}

func (c *resultCapCheck) findLaterRow(finish func(probeResult) error) {
	if c.seeksNullRow {
		c.readLastNullRow(func(last probeResult) error {
			last.isFound = last.isFound && lacksKey(last.row) && last.row.Hash != c.lastRow.Hash
			return finish(last)
		})
		return
	}
	last, hasPassedLast := c.lastRow, false
	first := Read{StartKey: last.Key}
	switch {
	case !last.Key.HasValue():
		first.StartKey = getEarlyTimeKey(c.contract.Ordering.IsDescending)
	case !c.comparesTies:
		first.StartKey = last.Key.GetSuccessor()
	}
	c.findRow(first, maxProbeRows, func(row *ScannedRow) bool {
		isLaterTie := hasPassedLast && row.Key == last.Key && c.comparesTies
		hasPassedLast = hasPassedLast || row.Hash == last.Hash
		return row.Key.HasValue() && (isLaterTie || row.Key.Compare(last.Key) > 0)
	}, finish)
}

// getEarlierRead returns lastRead with an offset that deletions have probably not moved past the end of the result.
func (c *resultCapCheck) getEarlierRead() Read {
	earlier := c.lastRead
	if address, err := strconv.Atoi(earlier.Cursor.Value); err == nil && c.contract.IsAddressable() {
		address--
		if c.contract.CursorType == source.CursorOffset {
			address -= c.contract.Capabilities.MaxPageSize
		}
		earlier.Cursor = source.Cursor{}
		if address > 0 {
			earlier.Cursor = source.NewCursor(strconv.Itoa(address))
		}
	}
	return earlier
}

// followCursors looks for the row with hash from first on. A row that the cursors reach has arrived after the end.
func (c *resultCapCheck) followCursors(first Read, hash uint64) {
	first.Limit = 0
	isLater := func(row *ScannedRow) bool { return row.Hash == hash }
	c.findRow(first, maxResultCapReplayRows, isLater, func(reached probeResult) error {
		switch {
		case reached.isFound:
		case first.Cursor.Valid && (!c.contract.IsAddressable() || c.hasUnkeyedEnd || c.isBeforeEnd):
			first.Cursor = source.Cursor{}
			c.followCursors(first, hash)
		case reached.isEnded:
			c.findLaterRow(c.refuseUnlessDeleted)
		default:
			c.isUndecided = true
		}
		return nil
	})
}

func (c *resultCapCheck) refuseUnlessDeleted(later probeResult) error {
	if !later.isFound {
		return nil
	}
	return &source.Error{
		Code: api.SourceInvalidResponse, Detail: "its cursors end before its last row, as under a result cap; " + c.advice, IsResultCap: true,
	}
}

// needsResultCapCheck reports whether the stream lacks its ranges only because the source's entry lacks null_keys, or
// lacked it when the position was stored.
func (c *Contract) needsResultCapCheck() bool {
	return (c.Capabilities.NullKeys == source.NullKeysUndeclared || c.seeks()) && !c.Capabilities.ReadsSequentially &&
		c.RangePushdown != query.PushdownNone && c.Ordering.Field == source.TimeField && c.HasKey
}

// liesBeyondEnd reports whether read, which has given reply, was sent ahead to an address after the end that earlier
// has met.
func (c *Contract) liesBeyondEnd(read *Read, reply *Reply, earlier *Read) bool {
	return len(reply.Rows) == 0 && earlier != nil && earlier.Limit > 0 && earlier.StartKey == read.StartKey &&
		c.getRowIndex(read.Cursor) > c.getRowIndex(earlier.Cursor)
}

// mayExceedOffsetLimit reports whether reply is a failure with which an API may reject the offset of read.
func (c *Contract) mayExceedOffsetLimit(read *Read, reply *Reply) bool {
	if reply.Err == nil || !read.Cursor.Valid || !c.IsAddressable() && !c.Capabilities.IsRangeCursorType(c.CursorType) {
		return false
	}
	code := reply.Err.Code
	return code == api.SourceInvalidResponse || code == api.SourceCursorLoop || code == api.SourceCursorExpired ||
		reply.Err.IsInternalError
}

// cappedIterator runs a resultCapCheck before the last batch of an iterator that follows cursors.
type cappedIterator struct {
	Iterator
	check resultCapCheck
	// read is the first that the Iterator has planned, and last the batch that waits for the check.
	read *Read
	last *Batch
}

const nullKeysAdvice = "set the null_keys that `fedsearch check` prints, so that it is read by ranges"

func newCappedIterator(contract *Contract, checked Iterator) *cappedIterator {
	advice := nullKeysAdvice
	if contract.seeks() {
		advice = "restart this source, so that it is read by ranges"
	}
	return &cappedIterator{Iterator: checked, check: resultCapCheck{
		prober: &prober{contract: contract}, comparesTies: contract.Capabilities.OrdersTiesByID,
		advice: advice,
	}}
}

func (c *cappedIterator) PlanReads(demand Demand) []*Read {
	if c.check.read != nil {
		return []*Read{c.check.read}
	}
	reads := c.Iterator.PlanReads(demand)
	c.read = reads[0]
	return reads
}

func (c *cappedIterator) AcceptReply(reply *Reply) (*Batch, error) {
	if c.check.read != nil {
		if err := c.check.acceptReply(reply); err != nil || c.check.read != nil {
			return nil, err
		}
		c.last.IsUnverified = c.last.IsUnverified || c.check.isUndecided
		return c.last, nil
	}
	c.recordReply(reply)
	mayExceedLimit := c.check.contract.mayExceedOffsetLimit(c.read, reply)
	batch, err := c.Iterator.AcceptReply(reply)
	if err != nil && mayExceedLimit {
		advised := *toSourceError(err)
		advised.Detail += "; if it has a result cap, " + c.check.advice
		return nil, &advised
	}
	if batch == nil || c.check.lastRow.ID == "" || !batch.IsLast && !c.repeatsRowAtEnd(batch) {
		return batch, err
	}
	if _, canUpgrade := findRangeStart(c.check.contract, batch); canUpgrade {
		return batch, nil
	}
	// The rows with a key may lie before all replies of this page.
	if end, _ := batch.Resumer.GetContinuation(batch.RowCount); end.Continuation.Key.Compare(c.check.lastRow.Key) > 0 {
		c.check.lastRow, c.check.comparesTies = ScannedRow{Key: end.Continuation.Key}, false
	}
	c.last, c.check.isBeforeEnd = batch, !batch.IsLast
	c.check.start()
	return nil, nil
}

// repeatsRowAtEnd reports whether batch repeats a row after a reply has ended the result. Under a limit on offsets, the
// last rows seem deleted in some replies and come again in others.
func (c *cappedIterator) repeatsRowAtEnd(batch *Batch) bool {
	return c.check.lastRead.Limit > 0 && c.check.contract.IsAddressable() &&
		slices.ContainsFunc(batch.Matches, func(match Match) bool { return match.MayRepeat })
}

// recordReply keeps the last row with the greatest key so far, and the read that has ended the result.
func (c *cappedIterator) recordReply(reply *Reply) {
	if reply.Err != nil || c.read.OmitsMatches && c.check.lastRow.ID != "" {
		return
	}
	if !reply.NextCursor.Valid && !c.check.contract.liesBeyondEnd(c.read, reply, &c.check.lastRead) {
		c.check.lastRead = *c.read
	}
	if rowCount := len(reply.Rows); rowCount > 0 {
		c.check.hasUnkeyedEnd = lacksKey(reply.Rows[rowCount-1])
	}
	for _, row := range slices.Backward(reply.Rows) {
		if row.Key.Compare(c.check.lastRow.Key) >= 0 {
			c.check.lastRow = row
		}
		if row.Key.HasValue() {
			return
		}
	}
}
