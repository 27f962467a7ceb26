package iterator

import "github.com/fedsearch/fedsearch/internal/query"

// maxSegmentCheckCount bounds the attempts of a check during each of which the source has changed.
const maxSegmentCheckCount = 4

// readLastNullRow reads the last row of the stream, or with a filter the last one without a key. The source's own order
// has no reverse, so there it reads the first of those.
func (p *prober) readLastNullRow(finish func(probeResult) error) {
	isReversed := p.contract.isTimeOrder()
	hasFilter := p.contract.CanSelectNullKeys() && (p.contract.PushesRangeEnd || !isReversed)
	p.readFirstRow(Read{IsReversed: isReversed, SelectsNullKeys: hasFilter}, finish)
}

// probeTail learns whether a stream in a time order has a trailing segment. It takes one request.
func (p *prober) probeTail(finish func(tailState)) {
	p.readLastNullRow(func(last probeResult) error {
		if last.isEnded || last.row.Key.HasValue() {
			finish(tailAbsent)
		} else {
			finish(tailPresent)
		}
		return nil
	})
}

// checkImpliedLead refuses a source whose last row without a time follows one with a time. Its entry has not declared
// where such rows are, and its ranges would omit them. It takes one request, unless that finds such a row. previous is
// the result of the last attempt.
func (p *prober) checkImpliedLead(previous probeResult, attemptCount int, finish func(tailState)) {
	p.readLastNullRow(func(last probeResult) error {
		switch {
		case !last.isFound || last.row.Key.HasValue():
			finish(tailAbsent)
			return nil
		case last == previous || attemptCount == maxSegmentCheckCount:
			return p.contract.newContradiction("it has rows without a readable time that are not its oldest")
		}
		endsLead := func(row *ScannedRow) bool { return row.Hash == last.row.Hash || row.Key.HasValue() }
		p.findRow(Read{}, maxProbeRows, endsLead, func(leadEnd probeResult) error {
			if leadEnd.row.Key.HasValue() { // A row that the lead lacks may have been deleted, so it must come twice.
				p.checkImpliedLead(last, attemptCount+1, finish)
			} else {
				finish(tailAbsent)
			}
			return nil
		})
		return nil
	})
}

// findKeyAfterNullRows looks for a row with a key after the reply to read, which ends with rows without one. The stream
// would take those for its trailing segment, and its next ranges would not show the contradiction. lastKey is the
// greatest key before them, or FirstKey.
func (p *prober) findKeyAfterNullRows(read *Read, reply *Reply, lastKey Key, finish func(isFound bool) error) {
	knowsLastKey := !read.Cursor.Valid || hasKey(reply.Rows[0])
	canUseRange := knowsLastKey && p.contract.seeks() && (lastKey.HasValue() || p.contract.KeyType == query.Time)
	next := *read
	next.Cursor, next.Limit = reply.NextCursor, 0
	isKeyed := func(row *ScannedRow) bool { return row.Key.HasValue() }
	p.findRow(next, p.contract.Capabilities.MaxPageSize, isKeyed, func(later probeResult) error {
		ranged := Read{StartKey: lastKey.GetSuccessor(), Limit: 1}
		if !lastKey.HasValue() {
			ranged.StartKey = getEarlyTimeKey(p.contract.Ordering.IsDescending)
		}
		if later.isFound || later.isEnded || !canUseRange {
			return finish(later.isFound)
		}
		if p.contract.RangePushdown != query.PushdownExact {
			ranged.Limit = 0
		}
		isLater := func(row *ScannedRow) bool { return row.Key.HasValue() && row.Key.Compare(lastKey) > 0 }
		p.findRow(ranged, maxProbeRows, isLater, func(later probeResult) error {
			return finish(later.isFound)
		})
		return nil
	})
}
