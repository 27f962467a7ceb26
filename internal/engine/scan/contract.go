package scan

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A source that declares source.NullKeys has two segments: the rows with a time, and at one end those without. No key is
// inferred for it. A reply that contradicts the declaration fails the page, and leaves the position as it was.

const sequentialAdvice = "read_mode: sequential"

// SetContract sets UsesContract, and removes the ranges that the source's contract does not allow. readsSequentially
// belongs to the walk, and removes them all.
func (d *Definition) SetContract(usesContract, readsSequentially bool) {
	d.UsesContract = usesContract
	d.Capabilities.ReadsSequentially = d.Capabilities.ReadsSequentially || readsSequentially
	switch capabilities := &d.Capabilities; {
	case capabilities.AllowsRanges(usesContract):
	case capabilities.AppliesWholeFilter && !capabilities.ReadsSequentially: // The gateway scans its source up to the range.
		d.RangePushdown, d.PushesRangeEnd = min(d.RangePushdown, query.PushdownInexact), false
	default:
		d.RangePushdown, d.PushesRangeEnd = query.PushdownNone, false
	}
}

// HasDeclaredSegments reports whether the stream is ordered by time, and relies on the source's declaration.
func (d *Definition) HasDeclaredSegments() bool {
	capabilities := &d.Capabilities
	return d.UsesContract && capabilities.NullKeys.IsDeclared() && !capabilities.ReadsSequentially &&
		d.Ordering.Field == source.TimeField && d.getKeyType() == query.Time
}

// hasTrailingSegment reports whether the source declares that rows without a time end this order.
func (d *Definition) hasTrailingSegment() bool {
	nullKeys := d.Capabilities.NullKeys
	return nullKeys != source.NullKeysNone && (nullKeys == source.NullKeysLast) != d.Ordering.IsDescending
}

// applyContract turns off what the declaration replaces, and moves a position that needs ranges to the source's cursors.
func (s *Stream) applyContract() {
	if s.Class == position.Seekable && !s.Capabilities.AllowsRanges(s.UsesContract) && s.RangePushdown == query.PushdownNone && !s.position.AtEnd {
		if s.position.Hint.Origin != position.FirstKey || s.position.Hint.Bound != position.FirstKey {
			abandonRanges(&s.position)
		}
		s.position.Estimates.IsRangeLoose = true
	}
	if s.HasDeclaredSegments() {
		s.Capabilities.MaySortNullsLast, s.Capabilities.HasTimeInEveryRow = false, true
		s.HasTail, s.HadNoTime, s.MaxHeadKey = false, false, position.FirstKey
	}
}

// hasDeclaredKeyRules reports whether assignDeclaredKeys applies to the reader's position. One that was reached before the
// entry had its declaration may hold keys that this would not assign.
func (r *reader) hasDeclaredKeyRules() bool {
	s, current := r.stream, &r.position
	if s.Capabilities.SuppliesSortKeys() { // No setting changes its keys, and a gateway passes them on.
		return s.HasDeclaredSegments()
	}
	isInOtherSegment := current.Key == position.LastKey
	if s.hasTrailingSegment() {
		isInOtherSegment = current.Key == position.FirstKey && current.TieCount > 0
	}
	isInferred := current.Inference != position.Inference{} || isInOtherSegment
	return s.HasDeclaredSegments() && !isInferred
}

// applyDeclaredKeys runs assignDeclaredKeys if it applies to reply. A gateway validates its source itself, whose
// declaration may have been corrected since the entry was printed. A reply of one that contradicts the entry is left as it was.
func (r *reader) applyDeclaredKeys(ctx context.Context, reply *Reply) (isApplied bool, err error) {
	if !r.hasDeclaredKeyRules() {
		return false, nil
	}
	if !r.stream.Capabilities.ProgressMarkers {
		return true, r.assignDeclaredKeys(ctx, reply)
	}
	rawKeys := slices.Clone(reply.Keys)
	err = r.assignDeclaredKeys(ctx, reply)
	switch failure, isFailure := errors.AsType[*source.Error](err); {
	case !isFailure || failure.Code != api.SourceInvalidResponse:
		return true, err
	case r.stream.rules.CanSeekTail: // A row without a time could come from a range and again from the filter of its segment.
		return true, source.Errorf(api.SourceInvalidResponse, "%s; then print the gateway's entry again", failure.Detail)
	}
	reply.Keys, reply.IsKeyInferred = rawKeys, nil
	return false, nil
}

// excludesTail reports whether the declaration alone shows that the ranges reach the end of the stream. The position does
// not store that, so that a corrected declaration applies to it.
func (s *Stream) excludesTail() bool {
	return s.HasDeclaredSegments() && !s.hasTrailingSegment() && s.Capabilities.NullKeys != source.NullKeysImplied
}

// readSegmentStart is probeTail for a stream that HasDeclaredSegments, and not excludesTail. It takes one request, unless
// that finds a row.
func (s *Stream) readSegmentStart(ctx context.Context) (position.Tail, error) {
	if !s.hasTrailingSegment() {
		return position.TailAbsent, s.checkImpliedLead(ctx)
	}
	sent := request{isReversed: true}
	if s.rules.CanSeekTail && s.PushesRangeEnd {
		sent = request{origin: position.LastKey, isTailProbe: true}
	}
	first, err := s.readFirstRow(ctx, sent)
	if first.isEnded || first.isFound && sent.isReversed && verify.IsReadableValue(first.key) {
		return position.TailAbsent, err
	}
	return position.TailPresent, err
}

// checkImpliedLead refuses a source whose last row without a time follows one with a time. Its entry has not declared
// where such rows are, and its ranges would omit them.
func (s *Stream) checkImpliedLead(ctx context.Context) error {
	if !s.rules.CanSeekTail || !s.PushesRangeEnd {
		return nil
	}
	const maxAttemptCount = 4
	var previous probeResult
	for range maxAttemptCount { // A row that the start of the stream lacks may have been deleted, so it must come twice.
		last, err := s.readFirstRow(ctx, request{origin: position.LastKey, isTailProbe: true, isReversed: true})
		if !last.isFound || verify.IsReadableValue(last.key) {
			return err
		}
		if last == previous {
			break
		}
		leadEnd, err := s.findRow(ctx, request{}, maxProbeRows, func(key position.Key, hash uint64) bool {
			return hash == last.hash || verify.IsReadableValue(key)
		})
		if !leadEnd.isFound || leadEnd.hash == last.hash {
			return err
		}
		previous = last
	}
	return s.newContradiction("it has rows without a readable time that are not its oldest")
}

// assignDeclaredKeys is prepareKeys for a stream that HasDeclaredSegments.
func (r *reader) assignDeclaredKeys(ctx context.Context, reply *Reply) error {
	s, nullKey := r.stream, position.FirstKey
	if s.hasTrailingSegment() {
		nullKey = position.LastKey
	}
	reply.endsWithUnreadableKey = !verify.IsReadableValue(reply.Keys[len(reply.Keys)-1])
	for index, key := range reply.Keys {
		if !verify.IsReadableValue(key) {
			if s.Capabilities.NullKeys == source.NullKeysNone {
				return s.newContradiction("a row has no readable time")
			}
			if reply.request.origin.HasValue() && s.RangePushdown == query.PushdownExact {
				return s.newContradiction("an exact range has a row without a readable time")
			}
			reply.Keys[index] = nullKey
		}
		if index > 0 && reply.Keys[index].Compare(reply.Keys[index-1]) < 0 {
			return r.newOrderError(reply, index)
		}
	}
	reply.IsKeyInferred = make([]bool, len(reply.Keys))
	if err := r.checkSegmentBoundary(ctx, reply); err != nil {
		return err
	}
	r.applyRange(reply)
	return nil
}

// newOrderError describes the row at index of reply, which sorts before the row before it.
func (r *reader) newOrderError(reply *Reply, index int) error {
	s := r.stream
	if !reply.Keys[index].HasValue() || !reply.Keys[index-1].HasValue() {
		return s.newMisplacedRowError()
	}
	return source.Errorf(api.SourceInvalidResponse, "row %d of the reply after row %d is out of the order %q by %s",
		index+1, r.position.RowCount, s.Order, s.Ordering)
}

// checkSegmentBoundary validates the order of the segments between reply, whose keys are assigned, and its neighbors.
func (r *reader) checkSegmentBoundary(ctx context.Context, reply *Reply) error {
	s, first, previous := r.stream, reply.Keys[0], r.position.Key
	if s.Capabilities.SuppliesSortKeys() { // The connector has checked that its keys advance from the cursor.
		return nil
	}
	if rowCount := r.window.CountRows(); rowCount > 0 {
		previous = r.window.Keys[rowCount-1]
		isInOtherSegment := first.HasValue() != previous.HasValue() && first.Compare(previous) < 0
		if isInOtherSegment && !slices.Contains(r.window.Hashes, reply.Hashes[0]) {
			return r.confirmMisplacedRow(ctx, reply)
		}
	}
	entersTail := reply.Keys[len(reply.Keys)-1] == position.LastKey && previous != position.LastKey && r.position.Key != position.LastKey
	if !entersTail || s.Class != position.Seekable || r.bound != position.FirstKey || reply.request.origin == position.LastKey {
		return nil
	}
	// The next request would select only rows without a time, so no later reply could show a time that follows these.
	lastValue := previous
	if index := slices.Index(reply.Keys, position.LastKey); index > 0 {
		lastValue = reply.Keys[index-1]
	}
	isValueAhead, err := r.isValueAhead(ctx, reply, lastValue)
	if isValueAhead && err == nil {
		return s.newMisplacedRowError()
	}
	return err
}

// confirmMisplacedRow handles a reply that starts in an earlier segment than the window ends in. Insertions before an
// offset explain that too, and the window's rows then come again.
func (r *reader) confirmMisplacedRow(ctx context.Context, reply *Reply) error {
	if slices.ContainsFunc(reply.Hashes, func(hash uint64) bool { return slices.Contains(r.window.Hashes, hash) }) {
		return nil
	}
	isUnmoved, err := r.isWindowEndUnmoved(ctx)
	if isUnmoved && err == nil {
		return r.stream.newMisplacedRowError()
	}
	return err
}

func (s *Stream) newMisplacedRowError() error {
	end := "start"
	if s.hasTrailingSegment() {
		end = "end"
	}
	return s.newContradiction("a row without a readable time is not at the " + end + " of the order")
}

func (s *Stream) newContradiction(observation string) error {
	if s.Capabilities.SuppliesSortKeys() { // Its entry has no setting null_keys.
		return source.Errorf(api.SourceInvalidResponse, "%s; set %s", observation, sequentialAdvice)
	}
	declared := s.Capabilities.NullKeys
	if declared == source.NullKeysImplied {
		declared = source.NullKeysFirst
	}
	return source.Errorf(api.SourceInvalidResponse, "%s, which contradicts null_keys: %s; set %s, "+
		"or the null_keys that `fedsearch check` prints", observation, declared, sequentialAdvice)
}
