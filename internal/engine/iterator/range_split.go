package iterator

import (
	"cmp"
	"math"

	"github.com/fedsearch/fedsearch/internal/source"
)

// A cursor allows one request at a time, but ranges of keys need none. A demand that one reply cannot hold is split
// into ranges by the spacing of the keys, and each round reads one batch of every range that the demand reaches.
//
// Splitting must earn its requests. A reply costs one request and earns requestsPerFullReply times the share of its
// limit that it fills. What is not earned is a debt, which the token carries, and which makes further ranges fewer and
// wider until full replies have repaid it. So the rows that a stream reads cost about requestsPerFullReply times the
// requests of a reader that follows the cursors. Package merge bounds how far they exceed the rows needed.
// journal/decisions/range-planner.md has the measurements.
//
// The estimates reach the token, so they use only the correctly rounded operations of IEEE 754, and every product that
// is added to something is converted with float64, which forbids a fused multiply-add.
const (
	requestsPerFullReply = 1.6
	// maxCredit is the number of requests that a stream can earn in advance. It absorbs the variance within a round.
	maxCredit = 8
	// maxWidening bounds the factor by which a debt widens the ranges. Such a range fills several replies, so it repays
	// the debt.
	maxWidening = 4
	// The first urgentReads of a round divide an overflow whatever the debt, since the round would wait for it with
	// little to do.
	urgentReads = 24
	// A walk may start openingRanges ranges at once, and rangesPerReadReply more for each full reply that it has read.
	// No source announces its end, so all of them may be empty.
	openingRanges, rangesPerReadReply = 4, 2
	// overflowMargin is the number of standard deviations by which a reply exceeds the expected rows of its range.
	overflowMargin = 4.0
	// demandMargin is the number of standard deviations by which the ranges are expected to exceed a demand.
	demandMargin = 2.0
	// spacingReplies is the least number of full replies that the estimate of the spacing remembers.
	spacingReplies = 12
	// firstMaxParts is the number of parts into which the rest of a range is split when it first overflows. Then that
	// doubles.
	firstMaxParts = 2
	// maxLargeReads bounds the reads of a round whose replies are limited by their bytes.
	maxLargeReads = 4
)

// splitter holds the estimates by which a stream is divided.
type splitter struct {
	// spacing is Batch.Spacing.
	spacing, debt float64
	// minKeyStep is the least difference between unequal keys, or zero. A narrower range is likely to be empty.
	minKeyStep uint64
	// demandedRowCount is the number of rows, from the Start on, that the last round was planned for.
	demandedRowCount int64
	// isDisabled is true once a reply has shown that the end of a range cannot be told.
	isDisabled bool
}

// getCapacity returns the number of rows that a reply of k can hold.
func (k *keyRange) getCapacity() int64 { return cmp.Or(k.reader.maxNewRows, k.reader.getMaxLimit()) }

// addDebt returns debt after the request of batch, which k has read.
func (k *keyRange) addDebt(debt float64, batch *Batch) float64 {
	fill := 1.0 // A reader that follows the cursors gets a short reply too.
	if batch.RowCount == 0 {
		fill = 0
	} else if batch.IsLast {
		fill = float64(batch.RowCount) / float64(k.getCapacity())
	}
	return min(max(debt+1-float64(requestsPerFullReply*fill), -maxCredit), maxSplitDebt)
}

// addBatch learns from batch, which head has read and which follows the position of stream.
func (s *splitter) addBatch(stream *RangeIterator, head *keyRange, batch *Batch) {
	if !stream.rules.seeks {
		return
	}
	if _, hasRead := batch.Resumer.(*cursorResumer); hasRead {
		s.debt = head.addDebt(s.debt, batch)
	}
	var span, gapCount float64
	previous := stream.position.key
	if stream.position.tieCount == 0 {
		previous = FirstKey // It is no row's key.
	}
	for index := range batch.Rows {
		key := batch.Rows[index].Key
		if step := key.Major - previous.Major; previous.HasValue() && key.HasValue() {
			span, gapCount = span+float64(step), gapCount+1
			if step > 0 && (s.minKeyStep == 0 || step < s.minKeyStep) {
				s.minKeyStep = step
			}
		}
		previous = key
	}
	if gapCount > 0 {
		weight := float64(min(stream.countRows(), max(spacingReplies*stream.rules.maxLimit, s.demandedRowCount)))
		if s.spacing == 0 {
			weight = 0
		}
		s.spacing = max((float64(s.spacing*weight)+span)/(weight+gapCount), 1)
	}
}

// getRangeRows returns the expected rows of a range that a reply of capacity rows will nearly always hold, and that
// still earns its request.
func (r *RangeIterator) getRangeRows(capacity float64) float64 {
	margin := float64(overflowMargin * math.Sqrt(1+capacity/(2*max(float64(r.countRows()), capacity))))
	root := (math.Sqrt(float64(margin*margin)+float64(4*capacity)) - margin) / 2
	return max(root*root, capacity/requestsPerFullReply)
}

// getMaxOpeningReads returns the number of reads of capacity rows that may start at once where no row is known to
// exist.
func (r *RangeIterator) getMaxOpeningReads(capacity int64) int {
	rowCount := r.countRows()
	if r.position.key == LastKey { // Most streams have no rows without a key.
		rowCount = r.position.tieCount
	}
	return countOpeningReads(rowCount, capacity)
}

// countOpeningReads is getMaxOpeningReads for a stream that has had rowCount rows.
func countOpeningReads(rowCount, capacity int64) int {
	return openingRanges + int(min(rangesPerReadReply*rowCount/capacity, maxParallelReads))
}

// planRound starts to read the next batch of every range that demand reaches. No range is due, and the first has no
// batch.
func (r *RangeIterator) planRound(demand *Demand) {
	// The start may lie beyond the horizon, which the driver learns only from a batch.
	head, missingRows := r.ranges[0], max(r.progress.CountMissingRows(demand), 1)
	r.splitter.demandedRowCount = r.progress.RowCount + missingRows
	splitRows := missingRows + min(head.getProof().tieCount, head.reader.hint.skip) - r.rules.maxLimit
	if len(r.ranges) == 1 && (splitRows <= 0 || !r.canSplit(head)) {
		r.planSingleRange(head, demand, missingRows)
		return
	}
	if !demand.IsEndUnlikely {
		r.probeTailEarly()
	}
	planned := round{stream: r, debt: r.splitter.debt}
	planned.missingRows = float64(missingRows) + float64(demandMargin*math.Sqrt(float64(max(splitRows, 0))))
	planned.demandedRows = planned.missingRows
	for _, each := range r.ranges {
		planned.addRange(each)
	}
	r.ranges = planned.ranges
}

func (r *RangeIterator) planSingleRange(head *keyRange, demand *Demand, missingRows int64) {
	rules, position := r.rules, head.getProof()
	// Only a consumed batch stores the result of the probe, so a speculative read would repeat it on every page.
	if demand.ExpectedRowCount > 0 && !demand.IsEndUnlikely && !rules.HasTightQuota {
		r.probeTailEarly()
	}
	switch {
	case position.repeats.restartCount > 0 && !position.hasStableOrder():
		missingRows = max(missingRows, rules.maxLimit) // The order of such ties can depend on the limit.
	case r.needsReversal && rules.hasMovableTies && position.tieCount > 0:
		missingRows = max(missingRows, minDigestTies)
	}
	if rules.IsAddressable() { // An address after the end of the stream costs a request too.
		missingRows = min(missingRows, rules.maxLimit*int64(r.getMaxOpeningReads(rules.maxLimit)))
	}
	head.needed = need{
		missingRows: missingRows, consumedRows: demand.ExpectedRowCount - r.progress.RowCount,
		canReadAhead: rules.CursorType == source.CursorOffset || !position.canReopen(), canFallBack: true,
	}
	r.due = append(r.due, head)
}

// canSplit reports whether the rest of a range can be divided.
func (r *RangeIterator) canSplit(whole *keyRange) bool {
	// Offsets divide a stream exactly, and a connector with a MaxLimit reads many source pages in one round trip
	// itself.
	rules := r.rules
	if rules.CursorType == source.CursorOffset || rules.Capabilities.MaxLimit > 0 || rules.GetMaxParallelReads() == 1 {
		return false
	}
	position, reader := whole.getProof(), whole.reader
	knowsSpacing := r.splitter.spacing > 1 // Rows that all tie give the least value.
	isBeforeFirstRow := position.tieCount == 0 && reader.hint.next.Valid
	return knowsSpacing && !r.splitter.isDisabled && position.key.HasValue() && position.canSeek() &&
		!position.isRangeLoose && !reader.isStalled() && !isBeforeFirstRow &&
		len(reader.readAhead) == 0
}

// round plans the batches that are read side by side.
type round struct {
	stream *RangeIterator
	ranges []*keyRange
	// missingRows is the part of demandedRows that ranges neither hold nor are expected to.
	demandedRows, missingRows float64
	debt                      float64
}

// addRange adds whole to the round, in parts if the demand needs more than one batch of it.
func (p *round) addRange(whole *keyRange) {
	stream := p.stream
	for _, queued := range whole.batches {
		p.missingRows, p.debt = p.missingRows-float64(queued.RowCount), whole.addDebt(p.debt, queued.Batch)
	}
	p.ranges = append(p.ranges, whole)
	if whole.isFinished || p.missingRows <= 0 || len(stream.due) >= stream.rules.GetMaxParallelReads() {
		return
	}
	start, bound, spacing := whole.getProof().key, whole.bound, max(stream.splitter.spacing, 1)
	if bound == FirstKey &&
		len(stream.due) > 0 { // The ranges that have overflowed hold the rows that the empty ones lack.
		p.missingRows = min(p.missingRows, p.demandedRows-float64(start.Major-stream.position.key.Major)/spacing)
		if p.missingRows <= 0 {
			return
		}
	}
	p.addParts(whole)
	if bound != FirstKey {
		expectedRows := float64(bound.Major-start.Major)/spacing - float64(whole.getProof().tieCount)
		p.missingRows -= max(expectedRows, stream.getRangeRows(float64(whole.getCapacity())))
	}
}

// addParts makes whole due, and the ranges into which it is divided.
func (p *round) addParts(whole *keyRange) {
	partCount, width := p.divideRange(whole)
	p.markDue(whole)
	for last, bound := whole, whole.bound; partCount > 1; partCount-- {
		start := last.getProof().key
		next := Key{Major: start.Major + width}
		if next.Compare(start) <= 0 || !p.stream.rules.hasLiteral(next) || bound != FirstKey && next.Compare(bound) >= 0 {
			break
		}
		last.bound, last = next, p.stream.newParallelRange(next, bound)
		last.reader.maxNewRows = whole.reader.maxNewRows
		if bound != FirstKey {
			last.maxParts = 2 * max(whole.maxParts, firstMaxParts)
		}
		p.ranges = append(p.ranges, last)
		p.markDue(last)
	}
}

func (p *round) markDue(due *keyRange) {
	capacity := p.stream.rules.maxLimit
	due.needed = need{missingRows: capacity, consumedRows: capacity}
	p.stream.due = append(p.stream.due, due)
}

// divideRange returns the number of parts for whole, and the width in Key.Major of each but the last.
func (p *round) divideRange(whole *keyRange) (partCount int, width uint64) {
	stream, position := p.stream, whole.getProof()
	if !stream.canSplit(whole) {
		return 1, 0
	}
	capacity, spacing, rowCount, dueCount := float64(
		whole.getCapacity(),
	), stream.splitter.spacing, p.missingRows, len(
		stream.due,
	)
	maxParts := min(stream.rules.GetMaxParallelReads()-dueCount, stream.getMaxOpeningReads(int64(capacity)))
	if whole.reader.maxNewRows > 0 {
		maxParts = min(maxParts, maxLargeReads-dueCount)
	}
	if whole.bound != FirstKey { // It has overflowed, so its rows are denser than the estimate.
		spacing = cmp.Or(whole.spacing, spacing)
		rowCount = min(rowCount, float64(whole.bound.Major-position.key.Major)/spacing)
		maxParts = min(maxParts, max(whole.maxParts, firstMaxParts))
	}
	// The last part takes the rest of the range, so it finds a full reply wherever the next rows are.
	// No range divides a run of ties, and on average a position is at the middle of its run.
	runRows := 2 * max(stream.position.tieCount, position.tieCount)
	partRows := max(stream.getRangeRows(capacity), float64(stream.splitter.minKeyStep)/spacing, float64(runRows))
	desiredCount := min(math.Ceil((rowCount-capacity+1)/partRows), float64(maxParts-1))
	addedCount := desiredCount
	switch earnedCount := desiredCount - max(p.debt, 0); {
	case position.tieCount == 0: // It may have no row at all, and then only the debt ends its division.
		addedCount = math.Floor(earnedCount)
	case whole.bound == FirstKey || dueCount >= urgentReads:
		addedCount = math.Floor(max(earnedCount, desiredCount/maxWidening))
	}
	if addedCount < 1 {
		return 1, 0
	}
	// Fewer parts cover the same keys, so they fill more of their replies.
	return 1 + int(addedCount), uint64(min(max(partRows*spacing*desiredCount/addedCount, 1), 1<<56))
}
