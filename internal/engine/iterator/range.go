package iterator

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// rangeSlackRows is the number of rows that an inexact range may return before its start.
	rangeSlackRows = 4
	// maxLeadingEmptyBatches bounds the empty replies at the start of a parallel range.
	maxLeadingEmptyBatches = 2
)

// RangeIterator reads a stream with a key whose rows without one form a segment. It divides the rest of the stream into
// ranges, each of which has a cursorReader. A source that applies no range has only one.
type RangeIterator struct {
	rules    *keyedRules
	progress Progress
	// position follows the last batch, and startRowCount is Start.RowCount.
	position      keyedPosition
	startRowCount int64
	// ranges starts with that of the next batch. Each starts at the bound of the one before it, and the last has none.
	ranges []*keyRange
	// due holds the ranges of which a batch is being read, in the order in which their replies are accepted.
	due      []*keyRange
	splitter splitter
	// prober precedes all other reads and batches while it has a read.
	prober prober
	checks segmentChecks
	reads  []*Read

	needsReversal bool
	// successor, if set, reads the rest of the stream.
	successor Iterator
}

// keyRange is the reader of a range, and its batches that the iterator has yet to return.
type keyRange struct {
	reader *cursorReader
	// bound is the first key beyond the range, or FirstKey.
	bound   Key
	batches []rangeBatch
	// err, if set, follows batches. If isAbandoned, an open range from the last row of the stream follows them instead.
	err                     error
	isAbandoned, isFinished bool
	// isJoined is false for a parallel range until a batch of it has had a row. Until then the stream stands at its
	// last row, and not at the start of this range, so that a row that arrives between the two is still ahead of it.
	isJoined bool

	needed need
	// read is the first that the reader has planned. lastRead has given lastRows, the last reply with matches.
	read, lastRead *Read
	lastRows       []ScannedRow
	// byteCount is that of the replies since the last batch, and emptyCount counts the batches before the first row.
	byteCount, emptyCount int
	// spacing is that of the keys of the last batch, and maxParts bounds the ranges into which this one is split next.
	spacing  float64
	maxParts int
}

type rangeBatch struct {
	*Batch
	end keyedPosition
	// isRanged is true if its selection omits the rows without a key.
	isRanged bool
}

func (k *keyRange) getProof() *keyedProof { return k.reader.proof.(*keyedProof) }

func (k *keyRange) hasCursor() bool { return k.reader.hint.cursor.Valid || k.reader.hint.next.Valid }

func newRangeIterator(first *keyedProof, start Start) (*RangeIterator, error) {
	contract := first.rules.Contract
	first.clampKey()
	if segment := first.rules.segment; first.tail == tailIsNext && (segment == segmentNone || segment == segmentLeading) {
		first.tail = tailUnknown // The declaration has changed.
	}
	hint := decodeHint(contract, first, start)
	// A page that was read without ranges may have left a cursor beyond the source's result cap.
	prefersRange := hint.from == selection{} && first.key.HasValue() && !first.rules.hasFixedTies && first.canReopen()
	if prefersRange || !first.liesIn(hint.from) {
		first.resetSearch()
		hint = getDefaultHint(first, start.RowCount)
	}
	created := &RangeIterator{
		rules: first.rules, position: first.keyedPosition, startRowCount: start.RowCount, needsReversal: start.NeedsReversal,
		splitter: splitter{spacing: start.Spacing, debt: float64(first.splitDebt)}, prober: prober{contract: contract},
		checks: segmentChecks{canStoreTail: start.Continuation.Position != "" || first.key == FirstKey},
	}
	created.progress.LowerBound = first.key
	head := created.newRange(first, hint)
	head.isJoined, created.ranges = true, []*keyRange{head}
	switch {
	case hint.from.endKey.HasValue():
		head.bound = hint.from.endKey
		created.ranges = append(created.ranges, created.newParallelRange(head.bound, FirstKey))
	case first.hasPassedRanges():
		head.isFinished, head.batches = true, []rangeBatch{created.newRangeEnd(true)}
	}
	return created, nil
}

// clampKey moves a position that lies between no two times to the nearest key that a selection can start at.
func (p *keyedProof) clampKey() {
	if p.tieCount > 0 || !p.key.HasValue() || p.rules.KeyType != query.Time {
		return
	}
	if _, last := GetTimeKeyRange(p.rules.Ordering.IsDescending); p.key.Compare(last) > 0 {
		p.key = LastKey
	} else if start, exists := p.rules.getRangeStart(p.key); exists {
		p.key = maxKey(p.key, start)
	}
}

// liesIn reports whether the position is part of from, and the stream may read that.
func (p *keyedProof) liesIn(from selection) bool {
	switch {
	case from == selection{}:
		return true
	case !p.canSeek() || from.selectsNullKeys != (p.key == LastKey):
		return false
	case from.selectsNullKeys:
		return from == selection{selectsNullKeys: true}
	}
	isBeforeEnd := from.endKey == FirstKey || from.endKey.Compare(p.key) > 0 && p.rules.hasLiteral(from.endKey)
	return from.startKey.HasValue() && from.startKey.Compare(p.key) <= 0 && isBeforeEnd
}

// hasPassedRanges reports whether the position follows the rows with a key, and no selection is known to hold any
// other.
func (p *keyedProof) hasPassedRanges() bool {
	return p.key == LastKey && p.tieCount == 0 &&
		(!p.mayHaveTail() || p.rules.seeks && !p.canSeek() && p.tail == tailUnknown)
}

func (r *RangeIterator) countRows() int64 { return r.startRowCount + r.progress.RowCount }

func (r *RangeIterator) newRange(start *keyedProof, hint cursorHint) *keyRange {
	reader := newCursorReader(r.rules.Contract, start, hint, r.countRows())
	reader.lowerBound = maxKey(r.progress.LowerBound, start.key)
	if r.rules.seeks && r.rules.RangePushdown == query.PushdownInexact && start.key != FirstKey {
		reader.slackRows = rangeSlackRows
	}
	return &keyRange{reader: reader}
}

func maxKey(left, right Key) Key {
	if left.Compare(right) < 0 {
		return right
	}
	return left
}

// newParallelRange returns the range of the keys from start up to bound.
func (r *RangeIterator) newParallelRange(start, bound Key) *keyRange {
	first := &keyedProof{keyedPosition: r.position.moveTo(start), rules: r.rules}
	created := r.newRange(first, getDefaultHint(first, 0))
	created.bound = bound
	return created
}

// reopenStream replaces all ranges by one of the rows after the position.
func (r *RangeIterator) reopenStream() {
	first := &keyedProof{keyedPosition: r.position, rules: r.rules}
	head := r.newRange(first, getDefaultHint(first, r.countRows()))
	head.isJoined, r.ranges, r.due = true, []*keyRange{head}, nil
}

func (r *RangeIterator) PlanReads(demand Demand) []*Read {
	if r.successor != nil {
		return r.successor.PlanReads(demand.subtractProgress(&r.progress))
	}
	if len(r.due) == 0 && r.prober.read == nil {
		r.planRound(&demand)
	}
	r.reads = r.reads[:0]
	if r.prober.read != nil {
		r.reads = append(r.reads, r.prober.read)
	}
	for _, due := range r.due {
		if due.reader.awaited == nil {
			due.applyBound()
		}
		reads := due.reader.planReads(due.needed)
		due.read, r.reads = reads[0], append(r.reads, reads...)
	}
	return r.reads
}

// applyBound ends the next replies at the bound of k. Only a selection without a cursor can ask the source to do so.
func (k *keyRange) applyBound() {
	k.getProof().bound = k.bound
	if hint := &k.reader.hint; !k.hasCursor() && hint.from.startKey.HasValue() {
		hint.setEndKey(k.bound)
	}
}

func (r *RangeIterator) AcceptReply(reply *Reply) (*Batch, error) {
	switch {
	case r.successor != nil:
		return r.successor.AcceptReply(reply)
	case r.prober.read != nil:
		if err := r.prober.acceptReply(reply); err != nil {
			return nil, err
		}
	default:
		r.acceptRangeReply(r.due[0], reply)
	}
	return r.TakeBatch()
}

// acceptRangeReply passes reply to the first due range. One that needs a further reply goes to the end of the queue, so
// that the next reads of all ranges are in flight together.
func (r *RangeIterator) acceptRangeReply(due *keyRange, reply *Reply) {
	r.due = r.due[1:]
	if reply.Err == nil && !r.screenReply(due, reply) {
		return
	}
	due.byteCount += reply.ByteCount
	before, mayExceedLimit := due.getProof().keyedPosition, r.rules.mayExceedOffsetLimit(due.read, reply)
	batch, err := due.reader.acceptReply(reply)
	if err != nil {
		r.endRangesAt(due)
		// A new range starts at offset 0, and fails too if the source has another fault.
		current := due.getProof()
		startsLater := current.key.HasValue() && current.canSeek() && due.read.StartKey.Compare(current.key) < 0
		due.isAbandoned = mayExceedLimit && (startsLater || due.reader.hasNewRows && current.canReopen())
		if !due.isAbandoned {
			due.err = err
		}
		return
	}
	r.checkTiesAreStable(due, &before, batch)
	if batch == nil || due.awaitsFirstRow(batch) {
		r.due = append(r.due, due)
		return
	}
	if !due.isJoined && due.getProof().tieCount == 0 && !batch.IsLast {
		r.abandonRange(due)
		return
	}
	batch.ByteCount, due.byteCount, due.spacing, due.isFinished = due.byteCount, 0, 0, batch.IsLast
	if batch.Spacing > 1 { // Rows that all tie give the least value.
		due.spacing = batch.Spacing
	}
	isRanged := due.lastRead != nil && due.lastRead.StartKey.HasValue()
	due.batches = append(due.batches, rangeBatch{Batch: batch, end: due.getProof().keyedPosition, isRanged: isRanged})
}

// awaitsFirstRow reports whether batch is one of a few empty ones that start a parallel range.
func (k *keyRange) awaitsFirstRow(batch *Batch) bool {
	if k.isJoined || batch.IsLast || k.getProof().tieCount > 0 {
		return false
	}
	k.emptyCount++
	return k.emptyCount <= maxLeadingEmptyBatches
}

// screenReply reports whether the reader of due may use reply. If not, the range is abandoned or repeats the read.
func (r *RangeIterator) screenReply(due *keyRange, reply *Reply) bool {
	if due.read.OmitsMatches {
		return true
	}
	isLoose := r.isRangeLoose(due.read, reply)
	if isLoose {
		r.position.isRangeLoose, due.getProof().isRangeLoose = true, true
	}
	// A loose range reads the rows of the earlier ones again, and a row without a key may belong to any range.
	isDivided := due.bound != FirstKey || !due.isJoined
	if isDivided && (isLoose || slices.ContainsFunc(reply.Rows, lacksKey)) {
		r.abandonRange(due)
		return false
	}
	if r.needsTailStartCheck(due, reply) {
		r.checkTailStart(due, reply)
		r.due = append(r.due, due)
		return false
	}
	if !r.rules.liesBeyondEnd(due.read, reply, due.lastRead) {
		due.lastRead, due.lastRows = due.read, reply.Rows
	}
	return true
}

// isRangeLoose reports whether the rows of reply before the start of read exceed the slack, or cost a request of their
// own.
func (r *RangeIterator) isRangeLoose(read *Read, reply *Reply) bool {
	count, keyCount := 0, 0
	for ; count < len(reply.Rows) && reply.Rows[count].Key.Compare(read.StartKey) < 0; count++ {
		if reply.Rows[count].Key.HasValue() {
			keyCount = count + 1
		}
	}
	if r.rules.segment != segmentLeading {
		count = keyCount
	}
	slackRows := rangeSlackRows
	if r.rules.Capabilities.FixedPageSize { // Its cursors would cost a second read of each page, and prove nothing.
		slackRows = max(slackRows, read.Limit/4)
	}
	return count > slackRows || keyCount > 0 && (read.Cursor.Valid || reply.NextCursor.Valid && count == reply.Limit)
}

func (r *RangeIterator) abandonRange(abandoned *keyRange) {
	r.endRangesAt(abandoned)
	abandoned.isAbandoned, r.splitter.isDisabled = true, true
	r.splitter.debt++
}

// endRangesAt stops reading last, and drops the ranges after it.
func (r *RangeIterator) endRangesAt(last *keyRange) {
	end := slices.Index(r.ranges, last) + 1
	r.splitter.debt += float64(len(r.ranges) - end)
	r.due = slices.DeleteFunc(r.due, func(due *keyRange) bool { return slices.Contains(r.ranges[end:], due) })
	r.ranges, last.isFinished = r.ranges[:end], true
}

// checkTiesAreStable refuses to deliver the ties of the position yet again if a second read has them in another order.
// Such a walk would never end. before is the position from which the reader of due has just moved, up to batch, which
// may be nil.
func (r *RangeIterator) checkTiesAreStable(due *keyRange, before *keyedPosition, batch *Batch) {
	current := due.getProof()
	if batch != nil {
		current = batch.Resumer.(*cursorResumer).start.(*keyedProof)
	}
	isRestarted := current.key == before.key && current.repeats.restartCount > before.repeats.restartCount
	// Ties that have kept their declared order in every reply differ only by insertions and deletions.
	if !isRestarted || before.repeats.restartCount == 0 || due.lastRead == nil || current.getKeptOrders() != 0 {
		return
	}
	key, expected, index := current.key, due.lastRows, -1
	isMoved := func(row *ScannedRow) bool {
		index++
		return index < len(expected) && expected[index].Key == key && expected[index].Hash != row.Hash
	}
	r.prober.findRow(*due.lastRead, 1, isMoved, func(moved probeResult) error {
		if moved.isFound {
			return newUnstableTiesError()
		}
		return nil
	})
}

// newContinuation returns the continuation of p. cursor, if Valid, is that of its anchor.
func (p *keyedProof) newContinuation(cursor source.Cursor) Continuation {
	hint := getDefaultHint(p, 0)
	switch {
	case cursor.Valid:
		hint.cursor, hint.skip = cursor, 0
	case p.tieDigest == unknownDigest && p.tieCount > 0: // A search takes the longest replies.
		hint.stage, hint.skip = stageWhole, 0
	}
	return encodeContinuation(p.rules.Contract, p, hint)
}
