package scan

import (
	"cmp"
	"context"
	"math"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A cursor allows one request at a time, but ranges of keys need none. A demand that one reply cannot hold is split into ranges
// by the spacing of the keys, and each round reads one batch of every range that the demand reaches.
//
// Splitting must earn its requests. A reply costs one request and earns requestsPerFullReply times the share of its limit that it
// fills. What is not earned is a debt, which the token carries, and which makes further ranges fewer and wider until full replies
// have repaid it. So the rows that a stream reads cost about requestsPerFullReply times the requests of a reader that follows the
// cursors. Package merge bounds how far they exceed the rows needed. journal/decisions/range-planner.md has the measurements.
//
// The estimates reach the token, so they use only the correctly rounded operations of IEEE 754, and every product that is
// added to something is converted with float64, which forbids a fused multiply-add.
const (
	requestsPerFullReply = 1.6
	// maxCredit is the number of requests that a stream can earn in advance. It absorbs the variance within a round.
	maxCredit = 8
	// maxWidening bounds the factor by which a debt widens the ranges. Such a range fills several replies, so it repays the debt.
	maxWidening = 4
	// The first urgentReads of a round divide an overflow whatever the debt, since the round would wait for it with little to do.
	urgentReads = 24
	// A walk may start openingRanges ranges at once, and rangesPerReadReply more for each full reply that it has read. No
	// source announces its end, so all of them may be empty.
	openingRanges, rangesPerReadReply = 4, 2
	// overflowMargin is the number of standard deviations by which a reply exceeds the expected rows of its range.
	overflowMargin = 4.0
	// demandMargin is the number of standard deviations by which the ranges are expected to exceed a demand.
	demandMargin = 2.0
	// spacingReplies is the least number of full replies that the estimate of the spacing remembers.
	spacingReplies = 12
	// firstMaxParts is the number of parts into which the rest of a range is split when it first overflows. Then that doubles.
	firstMaxParts = 2
	// maxLargeReads bounds the reads of a round whose replies are limited by their bytes.
	maxLargeReads = 4
)

// splitter is what a stream knows for splitting beyond the estimates of its position.
type splitter struct {
	debt float64
	// minKeyStep is the least difference between unequal keys, or zero. A narrower range is likely to be empty.
	minKeyStep uint64
	// isDisabled is true once a reply has shown that the end of a range cannot be told.
	isDisabled bool
}

// measureSpacing returns the mean difference between consecutive keys, or zero.
func measureSpacing(keys []position.Key) float64 {
	if len(keys) < 2 || !keys[0].HasValue() || !keys[len(keys)-1].HasValue() {
		return 0
	}
	return float64(keys[len(keys)-1].Major-keys[0].Major) / float64(len(keys)-1)
}

// addDebt returns debt after the request of batch, which r has read.
func (r *reader) addDebt(debt float64, batch *position.Batch, endsRange bool) float64 {
	fill := 1.0 // A reader that follows the cursors gets a short reply too.
	if batch.CountRows() == 0 {
		fill = 0
	} else if endsRange {
		fill = float64(batch.CountRows()) / float64(r.getCapacity())
	}
	return min(max(debt+1-float64(requestsPerFullReply*fill), -maxCredit), position.MaxSplitDebt)
}

// addBatch learns from batch, which follows the position of s, and stores the estimates in its positions.
func (p *splitter) addBatch(s *Stream, batch *position.Batch, endsRange bool, missingRows int64) {
	if s.Class != position.Seekable {
		return
	}
	p.debt = s.ranges[0].addDebt(p.debt, batch, endsRange)

	var span, gapCount float64
	previous := s.position.Key
	if s.position.TieCount == 0 {
		previous = position.FirstKey // It is no row's key.
	}
	for _, key := range batch.Keys {
		if step := key.Major - previous.Major; previous.HasValue() && key.HasValue() {
			span += float64(step)
			gapCount++
			if step > 0 && (p.minKeyStep == 0 || step < p.minKeyStep) {
				p.minKeyStep = step
			}
		}
		previous = key
	}
	spacing := s.position.Estimates.Spacing
	if gapCount > 0 {
		weight := float64(min(s.position.RowCount, max(int64(spacingReplies*s.Capabilities.MaxPageSize), s.rowCount+missingRows)))
		if spacing == 0 {
			weight = 0
		}
		spacing = max((float64(spacing*weight)+span)/(weight+gapCount), 1)
	}
	for _, estimates := range []*position.Estimates{&batch.Start.Estimates, &batch.End.Estimates} {
		estimates.Spacing = spacing
		estimates.SplitDebt = int64(max(p.debt, 0))
	}
}

// getCapacity returns the number of rows that a reply of r can hold.
func (r *reader) getCapacity() int64 {
	return cmp.Or(r.maxNewRows, int64(r.stream.Capabilities.MaxPageSize))
}

// getRangeRows returns the expected rows of a range that a reply of capacity rows will nearly always hold, and that still earns its request.
func (s *Stream) getRangeRows(capacity float64) float64 {
	margin := float64(overflowMargin * math.Sqrt(1+capacity/(2*max(float64(s.position.RowCount), capacity))))
	root := (math.Sqrt(float64(margin*margin)+float64(4*capacity)) - margin) / 2
	return max(root*root, capacity/requestsPerFullReply)
}

// round plans the batches that are read side by side.
type round struct {
	stream *Stream
	ranges []*keyRange
	// missingRows is the part of demandedRows that ranges neither hold nor are expected to.
	demandedRows, missingRows float64
	// dueCount counts the ranges that are read.
	dueCount int
	debt     float64
}

// planRound waits for the batches of the last round, and starts to read the next of every range that demand reaches.
func (s *Stream) planRound(ctx context.Context, demand position.Demand) error {
	for index, each := range s.ranges {
		if err := each.collectBatch(ctx); err != nil {
			return err
		}
		if each.bound == position.FirstKey {
			s.discardRangesAfter(index)
			break
		}
	}
	head, missingRows := s.ranges[0], s.CountMissingRows(demand)
	splitRows := missingRows + min(head.position.TieCount, head.position.Hint.Skip) - int64(s.Capabilities.MaxPageSize)
	if len(s.ranges) == 1 && (splitRows <= 0 || !s.canSplit(head)) {
		// Only a consumed batch stores the result of the probe, so a speculative read would repeat it on every page.
		if head.position.Hint.Origin.HasValue() && demand.ConsumedRows > 0 && !demand.IsEndUnlikely && !s.HasTightQuota {
			s.probeTailEarly(ctx)
		}
		head.isDue = true
		head.needed = need{missingRows: missingRows, consumedRows: demand.ConsumedRows - s.rowCount}
		if s.IsAddressable() { // An address after the end of the stream costs a request too.
			capacity := int64(s.Capabilities.MaxPageSize)
			head.needed.missingRows = min(missingRows, capacity*int64(s.getMaxOpeningReads(capacity)))
		}
		head.needed.canReadAhead = s.CursorType == source.CursorOffset || !s.rules.CanReopen(&head.position)
		return nil
	}
	s.probeTailEarly(ctx)
	planned := round{stream: s, debt: s.splitter.debt}
	planned.missingRows = float64(missingRows) + float64(demandMargin*math.Sqrt(float64(max(splitRows, 0))))
	planned.demandedRows = planned.missingRows
	for _, each := range s.ranges {
		planned.addRange(each)
	}
	s.ranges = planned.ranges
	for _, each := range s.ranges[1:] {
		if each.isDue {
			each.getBatch = startFuture(func() (*position.Batch, error) { return each.readBatch(ctx, each.needed) })
		}
	}
	return nil
}

// getMaxOpeningReads returns the number of reads of capacity rows that may start at once where no row is known to exist.
func (s *Stream) getMaxOpeningReads(capacity int64) int {
	rowCount := s.position.RowCount
	if s.position.Key == position.LastKey { // Most streams have no rows without a key.
		rowCount = s.position.TieCount
	}
	return openingRanges + int(min(rangesPerReadReply*rowCount/capacity, maxParallelReads))
}

// discardRangesAfter drops the ranges after that at index, which has given up its bound.
func (s *Stream) discardRangesAfter(index int) {
	for _, discarded := range s.ranges[index+1:] {
		s.splitter.isDisabled = true
		s.splitter.debt++
		go func() {
			if discarded.getBatch != nil {
				_ = discarded.collectBatch(context.Background()) // It only waits, so it uses no context.
			}
			discarded.discardReadAhead()
			for _, batch := range discarded.batches {
				s.transport.Release(batch.ByteCount)
			}
		}()
	}
	s.ranges = s.ranges[:index+1]
}

// canSplit reports whether the rest of a range can be divided.
func (s *Stream) canSplit(whole *keyRange) bool {
	// Offsets divide a stream exactly, and a connector with a MaxLimit reads many source pages in one round trip itself.
	if s.Class != position.Seekable || s.CursorType == source.CursorOffset || s.Capabilities.MaxLimit > 0 || s.getMaxParallelReads() == 1 {
		return false
	}
	current := &whole.position
	knowsSpacing := s.position.Estimates.Spacing > 1 // Rows that all tie give the least value.
	isBeforeFirstRow := current.TieCount == 0 && current.Hint.Next.Valid
	// The bound of a range would hide a consumed tie whose key is inferred.
	mayHaveInferredTies := current.Inference.HasLeadingTies || current.Inference.HasConsumedRows && current.TieCount > 1
	return knowsSpacing && !s.splitter.isDisabled && current.Key.HasValue() && !current.Estimates.IsRangeLoose && !current.IsStalled() &&
		!isBeforeFirstRow && !mayHaveInferredTies && len(whole.readAhead) == 0
}

// addRange adds whole to the round, in parts if the demand needs more than one batch of it.
func (p *round) addRange(whole *keyRange) {
	s := p.stream
	for index, batch := range whole.batches {
		p.missingRows -= float64(batch.CountRows())
		p.debt = whole.addDebt(p.debt, batch, whole.isFinished && index == len(whole.batches)-1)
	}
	p.ranges = append(p.ranges, whole)
	if whole.isFinished || p.missingRows <= 0 || p.dueCount >= s.getMaxParallelReads() {
		return
	}
	origin, bound, spacing := whole.position.Key, whole.bound, max(s.position.Estimates.Spacing, 1)
	if bound == position.FirstKey && p.dueCount > 0 { // The ranges that have overflowed hold the rows that the empty ones lack.
		p.missingRows = min(p.missingRows, p.demandedRows-float64(origin.Major-s.position.Key.Major)/spacing)
		if p.missingRows <= 0 {
			return
		}
	}
	partCount, width := p.divideRange(whole)
	p.markDue(whole)
	for last := whole; partCount > 1; partCount-- {
		next := position.Key{Major: last.position.Key.Major + width}
		if next.Compare(last.position.Key) <= 0 || !next.HasValue() || !s.canSeek(next) || bound != position.FirstKey && next.Compare(bound) >= 0 {
			break
		}
		last.bound = next
		last = s.newRange(next, bound)
		last.maxNewRows = whole.maxNewRows
		if bound != position.FirstKey {
			last.maxParts = 2 * max(whole.maxParts, firstMaxParts)
		}
		p.ranges = append(p.ranges, last)
		p.markDue(last)
	}
	if bound != position.FirstKey {
		p.missingRows -= max(float64(bound.Major-origin.Major)/spacing-float64(whole.position.TieCount), s.getRangeRows(float64(whole.getCapacity())))
	}
}

func (p *round) markDue(due *keyRange) {
	capacity := int64(p.stream.Capabilities.MaxPageSize)
	due.isDue = true
	due.needed = need{missingRows: capacity, consumedRows: capacity, sequence: p.dueCount}
	p.dueCount++
}

// divideRange returns the number of parts for whole, and the width in Key.Major of each but the last.
func (p *round) divideRange(whole *keyRange) (partCount int, width uint64) {
	s := p.stream
	if !s.canSplit(whole) {
		return 1, 0
	}
	capacity, spacing, rowCount := float64(whole.getCapacity()), s.position.Estimates.Spacing, p.missingRows
	maxParts := min(s.getMaxParallelReads()-p.dueCount, s.getMaxOpeningReads(int64(capacity)))
	if whole.maxNewRows > 0 {
		maxParts = min(maxParts, maxLargeReads-p.dueCount)
	}
	if whole.bound != position.FirstKey { // It has overflowed, so its rows are denser than the estimate.
		spacing = cmp.Or(whole.spacing, spacing)
		rowCount = min(rowCount, float64(whole.bound.Major-whole.position.Key.Major)/spacing)
		maxParts = min(maxParts, max(whole.maxParts, firstMaxParts))
	}
	// The last part takes the rest of the range, so it finds a full reply wherever the next rows are.
	// No range divides a run of ties, and on average a position is at the middle of its run.
	runRows := 2 * max(s.position.TieCount, whole.position.TieCount)
	partRows := max(s.getRangeRows(capacity), float64(s.splitter.minKeyStep)/spacing, float64(runRows))
	desiredCount := min(math.Ceil((rowCount-capacity+1)/partRows), float64(maxParts-1))
	addedCount := desiredCount
	switch earnedCount := desiredCount - max(p.debt, 0); {
	case whole.position.TieCount == 0: // It may have no row at all, and then only the debt ends its division.
		addedCount = math.Floor(earnedCount)
	case whole.bound == position.FirstKey || p.dueCount >= urgentReads:
		addedCount = math.Floor(max(earnedCount, desiredCount/maxWidening))
	}
	if addedCount < 1 {
		return 1, 0
	}
	// Fewer parts cover the same keys, so they fill more of their replies.
	return 1 + int(addedCount), uint64(min(max(partRows*spacing*desiredCount/addedCount, 1), 1<<56))
}
