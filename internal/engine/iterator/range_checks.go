package iterator

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// segmentChecks is the state of the checks of a RangeIterator.
type segmentChecks struct {
	// canStoreTail is false if the walk may keep no position of this stream, and would repeat an early probe on each
	// page.
	canStoreTail bool
	// resultCap is set once that check has started, and isTailCapChecked once it has for the trailing segment.
	resultCap        *resultCapCheck
	isTailCapChecked bool
	// isTailStartChecked is true once no row with a key was found after the first rows of the trailing segment.
	// Otherwise suspectDigest, if not zero, is that of a reply after which there was one, and suspectCount counts
	// those. isSuspectRepeated is true if the last two were equal.
	isTailStartChecked bool
	suspectDigest      uint32
	suspectCount       int
	isSuspectRepeated  bool
}

// canProbeTail reports whether the position lacks what a probe can say of the rows without a key.
func (r *RangeIterator) canProbeTail() bool {
	rules := r.rules
	switch {
	case r.position.tail != tailUnknown:
		return false
	case rules.segment == segmentLeading:
		return rules.isSegmentImplied() && (rules.isTimeOrder() || rules.CanSelectNullKeys())
	}
	return rules.segment == segmentTrailing && rules.isTimeOrder()
}

func (r *RangeIterator) probeTail() {
	setTail := func(tail tailState) { r.position.tail = tail }
	if r.rules.segment == segmentLeading {
		r.prober.checkImpliedLead(probeResult{}, 1, setTail)
	} else {
		r.prober.probeTail(setTail)
	}
}

// probeTailEarly runs that probe beside a range, which saves a round trip at the end of the stream. The position stores
// the result, so a source that declares a trailing segment is asked only at that end: it may have gained a row by then.
func (r *RangeIterator) probeTailEarly() {
	// A source that supplies its sort keys often has such rows. A probe after the last range would not reach the
	// checkpoints of that range, so the next page would repeat it.
	isProbedEarly := r.rules.Capabilities.SuppliesSortKeys() || r.rules.isSegmentImplied() && r.checks.canStoreTail
	if isProbedEarly && r.ranges[0].reader.hint.from.startKey.HasValue() && r.canProbeTail() {
		r.probeTail()
	}
}

// mayBeCapped reports whether the result that the reader of last has just ended was long enough for a cap.
func (r *RangeIterator) mayBeCapped(last *keyRange) bool {
	rules, position := r.rules, last.getProof()
	if last.lastRead == nil || !last.lastRead.Cursor.Valid || rules.HasStableCursors() || position.isRangeLoose {
		return false
	}
	rowCount := max(rules.getRowIndex(last.lastRead.Cursor)+int64(len(last.lastRows)), position.tieCount)
	return rowCount > rules.maxLimit && position.key.HasValue() && position.canSeek()
}

func (r *RangeIterator) needsResultCapCheck(last *keyRange) bool {
	return r.checks.resultCap == nil && r.mayBeCapped(last) && !last.getProof().canReopen()
}

// needsTailCapCheck reports whether a result cap may have ended last, with next, before the end of the trailing segment.
func (r *RangeIterator) needsTailCapCheck(last *keyRange, next *rangeBatch) bool {
	rules := r.rules
	if r.checks.isTailCapChecked || next.isRanged || rules.segment != segmentTrailing || !rules.isTimeOrder() || !rules.seeks || rules.HasStableCursors() {
		return false
	}
	if next.end.key != LastKey {
		return next.end.tail == tailIsNext
	}
	// Only ordered ties show which row must be the last.
	return last.getProof().hasStableOrder() && last.lastRead != nil && last.lastRead.Cursor.Valid
}

func (r *RangeIterator) startTailCapCheck(last *keyRange) {
	check := &resultCapCheck{
		prober: &r.prober, seeksNullRow: true, hasUnkeyedEnd: true,
		advice: "raise that cap, since no range reaches the rows without a time beyond it",
	}
	if last.lastRead != nil && !last.lastRead.StartKey.HasValue() {
		check.lastRead = *last.lastRead
	}
	if rowCount := len(last.lastRows); rowCount > 0 {
		check.lastRow = last.lastRows[rowCount-1]
	}
	r.checks.resultCap, r.checks.isTailCapChecked = check, true
	check.start()
}

// needsEndCheck reports whether the stream cannot pass next, which ends last, without a probe.
func (r *RangeIterator) needsEndCheck(last *keyRange, next *rangeBatch) bool {
	readsTail := r.rules.segment == segmentTrailing && r.rules.CanSelectNullKeys()
	return r.needsResultCapCheck(last) || r.needsTailCapCheck(last, next) || next.isRanged && !readsTail && r.canProbeTail()
}

func (r *RangeIterator) startEndCheck(last *keyRange, next *rangeBatch) {
	if r.needsTailCapCheck(last, next) {
		r.startTailCapCheck(last)
		return
	}
	if !r.needsResultCapCheck(last) {
		r.probeTail()
		return
	}
	r.checks.resultCap = &resultCapCheck{
		prober: &r.prober, lastRead: *last.lastRead, lastRow: ScannedRow{Key: next.end.key},
		advice: "raise that cap above the number of rows that tie in the sort",
	}
	r.checks.resultCap.start()
}

// needsTailStartCheck reports whether reply ends with the first rows of the trailing segment, and others follow.
func (r *RangeIterator) needsTailStartCheck(due *keyRange, reply *Reply) bool {
	if !reply.NextCursor.Valid || len(reply.Rows) == 0 || hasKey(reply.Rows[len(reply.Rows)-1]) {
		return false
	}
	position := due.getProof()
	startsTail := r.rules.segment == segmentTrailing ||
		r.rules.segment == segmentUnknown && position.mayHaveTail() &&
			(position.key != FirstKey || slices.ContainsFunc(reply.Rows, hasKey))
	// A connector that supplies the keys has checked that they advance.
	return startsTail && position.key != LastKey && !r.checks.isTailStartChecked &&
		!r.rules.Capabilities.SuppliesSortKeys()
}

// checkTailStart looks for a row with a key after reply, whose read is then repeated. Arrivals also explain such a row,
// unless that read gives the same rows twice more. Its first repetition is sent beside the probe, and may precede the arrivals.
func (r *RangeIterator) checkTailStart(due *keyRange, reply *Reply) {
	checks, lastKey := &r.checks, due.getProof().key
	digest := addRowsToDigest(uint32(xxh3.HashString(due.read.Cursor.Value)), reply.Rows)
	for index := range reply.Rows {
		lastKey = maxKey(lastKey, reply.Rows[index].Key)
	}
	r.prober.findKeyAfterNullRows(due.read, reply, lastKey, func(isFound bool) error {
		checks.isTailStartChecked = !isFound
		switch checks.suspectCount++; {
		case !isFound:
		case digest == checks.suspectDigest && checks.isSuspectRepeated:
			return r.rules.newMisplacedRowError()
		case checks.suspectCount == maxSegmentCheckCount:
			return source.Errorf(api.SourceChanged, "its rows moved during each attempt to find the end of those with a key")
		}
		checks.suspectDigest, checks.isSuspectRepeated = digest, digest == checks.suspectDigest
		return nil
	})
}
