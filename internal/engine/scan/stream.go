package scan

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Stream reads consecutive batches of one source. It is not safe for concurrent use.
type Stream struct {
	Definition
	transport Transport
	matcher   *match.Matcher
	rules     position.Rules
	keyType   query.FieldType
	// readsKeys is true if replies hold keys: the declared ones, or the times of a stream that may turn out to follow them.
	readsKeys bool
	// startsAtKey is true if the walk has started at a key, and has consumed no row of this source before this stream.
	startsAtKey bool
	// isBackwardWithFixedNulls is true if the walk runs backward, and the rows without a time may keep their end in both orders.
	isBackwardWithFixedNulls bool
	// hasSharedLead is true if the walk runs backward, and the rows without a time that precede its first page lead this order too.
	// In a forward walk it is the result of probeMovedTail.
	hasSharedLead atomic.Bool
	// leadDelimiter caches the probe of isLeadConsumed until a reader opens another window.
	leadDelimiter atomic.Pointer[probeResult]
	// recentReplies lists the replies that held reader.recent. An unordered stream has one range.
	recentReplies atomic.Pointer[[]recentReply]

	// Readers run concurrently, and use none of the fields below.

	// position follows the last batch.
	position             position.Position
	rowCount, matchCount int64
	// ranges divides the rest of the stream. Each starts at the bound of the one before it, and the last has no bound.
	ranges   []*keyRange
	splitter splitter
	// getTail, if set, waits for the probe for rows without a key.
	getTail func() (position.Tail, error)
	// needsLeadProbe is true until hasSharedLead is known. isTailIrreversible is nil until it is.
	needsLeadProbe     bool
	isTailIrreversible *bool
	// readsSharedTail is true while a backward stream reads rows that end both orders, and returns them as its leading rows.
	readsSharedTail bool
}

// keyRange is the reader of a range, and its batches that the stream has yet to return.
type keyRange struct {
	reader
	batches []*position.Batch
	// isJoined is true once the positions of the reader are those of the stream. Until then the stream stands at its last row,
	// and not at the start of this range, so that a row that arrives between the two is still ahead of it.
	isJoined bool
	// hasAmbiguousStart is true if the first rows have no readable value, or are unknown because a batch has ended before them.
	// Either every range returns such rows, or only this one does.
	hasAmbiguousStart bool

	// isDue is true while a batch is to be read for needed. getBatch, if set, waits for it.
	isDue    bool
	needed   need
	getBatch func() (*position.Batch, error)

	// spacing is that of the keys of the last batch, and maxParts bounds the ranges into which this one is split next.
	spacing  float64
	maxParts int
}

// NewStream returns a stream that starts at start. In a time order, the next row is not expected before earliest.
func NewStream(definition Definition, transport Transport, start position.Position, earliest position.Key) *Stream {
	definition.Capabilities.MaxPageSize = definition.Capabilities.GetMaxLimit()
	s := &Stream{
		Definition: definition, transport: transport, matcher: definition.GetMatcher(), rules: definition.buildRules(),
		keyType: definition.getKeyType(), position: start, splitter: splitter{debt: float64(start.Estimates.SplitDebt)},
	}
	hasTimeTrend := start.BrokenTrends&position.TimeTrends != position.TimeTrends
	s.readsKeys = s.hasDeclaredKeys() || s.Class == position.Unordered && hasTimeTrend
	s.startsAtKey = start.RowCount == 0 && start.Key.HasValue() && !s.StartsAtFirstRow
	if !s.HasKey {
		s.position.Key = earliest
	}
	s.applyContract()
	s.completeUnreadKey()
	if s.Capabilities.ProgressMarkers && s.Class == position.Unordered { // A marker's id is a hash, and the gateway follows the trends itself.
		s.position.BrokenTrends |= position.IDTrends
	}
	if s.position.Tail == position.TailUnknown && hasConjunct(s.Pushed, s.requiresKey) {
		s.position.Tail = position.TailAbsent
	}
	mayHaveFixedNulls := s.Capabilities.MaySortNullsLast && s.Class == position.Seekable && !hasConjunct(s.Pushed, s.isKeyPredicate)
	s.Capabilities.MaySortNullsLast = mayHaveFixedNulls && !s.IsBackward // Rows that end both orders do not precede the first page.
	s.isBackwardWithFixedNulls = mayHaveFixedNulls && s.IsBackward
	s.needsLeadProbe = s.isBackwardWithFixedNulls || s.HadNoTime && s.Capabilities.MaySortNullsLast && !s.OmitsContent // A count starts at the first row.
	if !s.isRangeOf(&s.position) {
		s.position = s.position.Rewind(s.Layout)
	}
	first := reader{stream: s, position: s.position, bound: s.position.Hint.Bound, isHintStored: true, hasStoredCursors: true, hasStoredReplay: start.Replay.IsActive}
	s.ranges = []*keyRange{{reader: first, isJoined: true}}
	if first.bound != position.FirstKey {
		s.ranges = append(s.ranges, s.newRange(first.bound, position.FirstKey))
	}
	return s
}

// newRange returns the range of the keys from origin up to bound.
func (s *Stream) newRange(origin, bound position.Key) *keyRange {
	return &keyRange{reader: reader{stream: s, position: s.position.SkipTo(origin), bound: bound, startsAtBound: true}}
}

// newOpenRange returns the range of all rows after start.
func (s *Stream) newOpenRange(start position.Position) *keyRange {
	return &keyRange{reader: reader{stream: s, position: start}, isJoined: true}
}

func (s *Stream) hasDeclaredKeys() bool { return s.keyType == query.Time || s.keyType == query.Number }

// CountMissingRows returns how many more rows demand asks for.
func (s *Stream) CountMissingRows(demand position.Demand) int64 {
	switch {
	case s.position.AtEnd || demand.EndKey.HasValue() && s.rowCount > 0 && s.position.Key.Compare(demand.EndKey) > 0:
		return 0
	case s.rowCount < demand.MinRows:
		return demand.MinRows - s.rowCount
	case s.matchCount < demand.MinMatches:
		return max(demand.MaxRows-s.rowCount, 0)
	}
	return 0
}

// EstimateNextRows returns about how many rows the next call of Next sends requests for.
func (s *Stream) EstimateNextRows(demand position.Demand) int64 {
	rowCount, head := s.EstimateRows(&s.position, s.CountMissingRows(demand)), s.ranges[0]
	readCount := 1
	if head.isIdle() && len(head.readAhead) == 0 && (s.IsAddressable() || s.Class == position.Seekable) {
		readCount = s.getMaxParallelReads()
	}
	return min(rowCount, int64(readCount*s.Capabilities.MaxPageSize))
}

func (k *keyRange) isIdle() bool { return len(k.batches) == 0 && !k.isDue }

func (k *keyRange) isAtLastBatch() bool { return len(k.batches) == 1 && !k.isDue && k.isFinished }

// collectBatch waits for the batch that is due, if any. After an error it is still due.
func (k *keyRange) collectBatch(ctx context.Context) error {
	if !k.isDue {
		return nil
	}
	getBatch := k.getBatch
	if getBatch == nil {
		getBatch = func() (*position.Batch, error) { return k.readBatch(ctx, k.needed) }
	}
	k.getBatch = nil
	batch, err := getBatch()
	if err != nil {
		return err
	}
	batch.IsPipelined = batch.IsPipelined || k.needed.sequence > 0
	k.batches = append(k.batches, batch)
	k.spacing = measureSpacing(batch.Keys)
	k.hasAmbiguousStart = k.hasAmbiguousStart || batch.IsUnverified || k.position.TieCount == 0 && !k.isFinished
	k.isDue = false
	return nil
}

// Next reads one batch toward demand, which must have missing rows. After an error the stream is at the same position, so
// the call can be repeated. Requests for later batches may outlive the call, until ctx is done.
func (s *Stream) Next(ctx context.Context, demand position.Demand) (*position.Batch, error) {
	if err := s.learnSharedLead(ctx, !s.position.Key.HasValue()); err != nil {
		return nil, err
	}
	head := s.ranges[0]
	if head.isIdle() {
		if err := s.planRound(ctx, demand); err != nil {
			return nil, err
		}
	}
	if len(head.batches) == 0 {
		if err := head.collectBatch(ctx); err != nil {
			return nil, err
		}
	}
	if !head.isJoined && head.hasAmbiguousStart { // A range that holds the last row too shows which of them follow it.
		s.ranges = slices.Insert(s.ranges, 0, s.newOpenRange(s.position.Rewind(s.Layout)))
		s.discardRangesAfter(0)
		return s.Next(ctx, demand)
	}
	batch := head.batches[0]
	s.detachRangeEnd(head, batch)
	endsRange := head.isAtLastBatch()
	hasUndeclaredTail, err := s.checkRangeEnd(ctx, head, batch)
	if err != nil {
		return nil, err
	}
	if err := s.learnTail(ctx, batch, endsRange); err != nil {
		return nil, err
	}
	hasOppositeLead, err := s.probeLeads(ctx, batch, endsRange && head.bound == position.FirstKey)
	if err != nil {
		return nil, err
	}
	if err := s.markIrreversibleTail(ctx, batch); err != nil {
		return nil, err
	}
	if err := head.learnSuccessor(ctx, batch, head.needed); err != nil {
		return nil, err
	}
	head.batches = head.batches[1:]
	s.joinBatch(head, batch, endsRange)
	s.splitter.addBatch(s, batch, endsRange, s.CountMissingRows(demand))
	if endsRange {
		s.passRangeEnd(batch, hasOppositeLead || hasUndeclaredTail)
	} else if head.isIdle() {
		head.position = batch.End
	}
	s.position = batch.End
	s.rowCount += int64(batch.CountRows())
	s.matchCount += int64(len(batch.Matches))
	if s.readsSharedTail {
		s.moveSharedTailToStart(batch)
	}
	return batch, nil
}

// detachRangeEnd moves the end of head from batch to an empty batch if it needs a probe, so that the rows of batch do not wait for that.
func (s *Stream) detachRangeEnd(head *keyRange, batch *position.Batch) {
	// The reader of head may be in use while a batch is due.
	if !head.isAtLastBatch() || batch.CountRows() == 0 || !batch.Checkpoints.Origin.HasValue() {
		return
	}
	if s.needsTailProbe() || s.needsRangeComparison(batch, head.bound) || s.needsEndProbe(batch, head.bound) {
		end := head.newEmptyBatch()
		end.Checkpoints.Origin = batch.Checkpoints.Origin
		head.batches = append(head.batches, end)
	}
}

// checkRangeEnd runs checkResultCap, or compareRanges and probeUndeclaredTail side by side, if batch ends head and needs them.
func (s *Stream) checkRangeEnd(ctx context.Context, head *keyRange, batch *position.Batch) (hasUndeclaredTail bool, err error) {
	if !head.isAtLastBatch() {
		return false, nil
	}
	if s.needsResultCapCheck() {
		return false, retryAfterExpiry(func() error { return s.checkResultCap(ctx, batch) })
	}
	getEndCheck := func() (checkResult, error) { return checkPassed, nil }
	if consumedCount := s.position.RowCount; s.needsEndProbe(batch, head.bound) {
		s.probeTailAhead(ctx)
		getEndCheck = startFuture(func() (checkResult, error) { return s.probeUndeclaredTail(ctx, consumedCount) })
	}
	if s.needsRangeComparison(batch, head.bound) {
		s.probeTailAhead(ctx)
		rowCount := int64(min(maxProbeRows, maxComparedReplies*s.Capabilities.MaxPageSize))
		err = retryAfterExpiry(func() error { return s.compareRanges(ctx, rowCount, false) })
	}
	endCheck, probeErr := getEndCheck()
	if err = cmp.Or(err, probeErr); err == nil && endCheck == checkUndecided {
		batch.IsUnverified = true
	}
	return endCheck == checkFailed, err
}

// joinBatch makes the positions of batch, which the reader of head has read on its own, continue that of the stream.
func (s *Stream) joinBatch(head *keyRange, batch *position.Batch, endsRange bool) {
	if !head.isJoined {
		brokenTrends := batch.Start.BrokenTrends
		batch.Start = s.position
		batch.Start.BrokenTrends |= brokenTrends
		if endsRange && batch.CountRows() == 0 {
			batch.End = batch.Start
		}
		head.isJoined = true
	}
	for _, joined := range []*position.Position{&batch.Start, &batch.End} {
		joined.RowCount = s.position.RowCount
		if s.HasKey {
			joined.BrokenTrends |= s.position.BrokenTrends
			joined.Tail = cmp.Or(joined.Tail, s.position.Tail)
			joined.LeadEnd = cmp.Or(joined.LeadEnd, s.position.LeadEnd)
			joined.Inference.HasConsumedRows = joined.Inference.HasConsumedRows || s.position.Inference.HasConsumedRows
			joined.Inference.MarksRows = joined.Inference.MarksRows || s.position.Inference.MarksRows
		}
	}
	s.joinRunPredecessor(batch)
	verify.MarkRepeats(batch)
	batch.End.RowCount += int64(batch.CountRows())
}

// joinRunPredecessor gives the positions of batch the row before their unordered ties, if it lies in an earlier range.
func (s *Stream) joinRunPredecessor(batch *position.Batch) {
	if !s.HasKey || !s.position.Inference.HasConsumedRows || s.rules.OrdersTies(&s.position.Proof) {
		return
	}
	copyPredecessor := func(target *position.Position, known position.Position) {
		if target.Key == known.Key && target.Repeats == (position.Repeats{}) && known.Repeats.RestartCount == 0 {
			target.Repeats.AnchorDigest = known.Repeats.AnchorDigest
		}
	}
	copyPredecessor(&batch.Start, s.position)
	copyPredecessor(&batch.End, batch.ConsumeRows(batch.Start, batch.CountRows()))
}

func (s *Stream) needsTailProbe() bool {
	return s.getTail == nil && s.position.Tail == position.TailUnknown && s.Order != source.OrderSource && !s.excludesTail()
}

// probeTailAhead starts to learn whether rows without a time end the stream, beside the first request for a range.
func (s *Stream) probeTailAhead(ctx context.Context) {
	if s.needsTailProbe() {
		s.getTail = startFuture(func() (position.Tail, error) { return s.probeTail(ctx) })
	}
}

// probeTailEarly is probeTailAhead before the end of the ranges. The position stores the result, so a source that declares
// a trailing segment is asked only at that end: the segment may have gained its first row by then. For a source that
// supplies its sort keys, the early request saves a round trip at the end, which more than one page may reach.
func (s *Stream) probeTailEarly(ctx context.Context) {
	isAskedEarly := s.Capabilities.NullKeys == source.NullKeysImplied || s.Capabilities.SuppliesSortKeys()
	if isAskedEarly || !s.HasDeclaredSegments() || !s.hasTrailingSegment() {
		s.probeTailAhead(ctx)
	}
}

// learnTail waits for that probe before batch is returned. The end of a range needs it, even if it has yet to be sent.
func (s *Stream) learnTail(ctx context.Context, batch *position.Batch, endsRange bool) error {
	if batch.Checkpoints.Origin.HasValue() && endsRange {
		s.probeTailAhead(ctx)
	}
	getTail := s.getTail
	if getTail == nil {
		return nil
	}
	tail, err := getTail()
	if err != nil {
		s.getTail = func() (position.Tail, error) { return s.probeTail(ctx) }
		return err
	}
	s.getTail = nil
	if tail == position.TailAmbiguous && s.HasTail {
		tail = position.TailPresent
		s.position.Inference.HasConsumedRows, s.position.Inference.MarksRows = true, true // They may also include its leading rows.
	}
	s.position.Tail = tail
	if tail == position.TailAmbiguous && s.startsAtKey { // Otherwise every row of a source without times would follow each start time.
		s.position.Tail = position.TailAbsent
		batch.IsUnverified = true
	}
	return nil
}

// probeLeads runs learnSharedLead, and then returns the result of probeOppositeLead.
func (s *Stream) probeLeads(ctx context.Context, batch *position.Batch, endsStream bool) (hasOppositeLead bool, err error) {
	if err := s.learnSharedLead(ctx, endsStream); err != nil {
		return false, err
	}
	return s.probeOppositeLead(ctx, batch, endsStream)
}

// passRangeEnd goes on after batch, which ends the first range. mayOmitTail is true if a probe has found a row that no range may return.
func (s *Stream) passRangeEnd(batch *position.Batch, mayOmitTail bool) {
	isBounded, stall := s.ranges[0].bound != position.FirstKey, batch.End.Hint.Stall
	if isBounded && stall.Length < maxEmptyRepliesInWindow {
		s.ranges = s.ranges[1:]
		return
	}
	s.discardRangesAfter(0)
	switch {
	case isBounded: // Each resume could pass the same empty replies again. A stalled range is not split, so its cursors make progress.
		batch.End = batch.End.Rewind(s.Layout)
		batch.End.Hint.Stall = stall
	case s.hasSharedLead.Load() && batch.End.Key != position.LastKey:
		batch.End = batch.End.SkipTo(position.LastKey)
	case mayOmitTail, s.Capabilities.MaySortNullsLast && batch.End.Tail == position.TailAbsent && batch.Checkpoints.Origin.HasValue() && batch.End.RowCount > 0:
		abandonRanges(&batch.End) // Rows without a time lead the stream, as blank values do, and null values may still end it.
	case verify.IsStreamEnd(&batch.End.Proof, batch.Checkpoints.Origin), batch.End.Tail == position.TailUnknown && s.excludesTail():
		batch.End = position.Position{RowCount: batch.End.RowCount, AtEnd: true}
	case s.rules.CanSeekTail:
		batch.End = batch.End.SkipTo(position.LastKey)
	default:
		abandonRanges(&batch.End)
	}
	s.ranges = []*keyRange{s.newOpenRange(batch.End)}
}
