package scan

import (
	"context"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A walk turns around by reading the opposite order. That is its reverse only if the rows without a time change ends with the order,
// which a source with Capabilities.MaySortNullsLast does not promise.

// markIrreversibleTail marks the matches of batch that have no time, unless such rows start the opposite order. They end both orders,
// or the filter of the tail has selected them from among the others. A reply without a range may then have held them too.
func (s *Stream) markIrreversibleTail(ctx context.Context, batch *position.Batch) error {
	isFiltered := batch.Checkpoints.Origin == position.LastKey
	mayRepeat := isFiltered && s.position.Inference.HasConsumedRows
	isDeclared := s.HasDeclaredSegments() && s.Capabilities.NullKeys != source.NullKeysImplied
	mayBeIrreversible := s.Capabilities.MaySortNullsLast || s.mayHaveUndeclaredTail() || isFiltered && !s.IsBackward && !isDeclared
	if canTurn := s.CanTurn && mayBeIrreversible; !canTurn && !mayRepeat && !s.isBackwardWithFixedNulls {
		return nil
	}
	start := slices.IndexFunc(batch.Matches, func(match position.Match) bool { return batch.Keys[match.Index] == position.LastKey })
	if start < 0 || s.readsSharedTail {
		return nil
	}
	if s.isTailIrreversible == nil {
		hasTime, _, err := s.readTimes(ctx, request{isReversed: true}, 1)
		if err != nil {
			return err
		}
		s.isTailIrreversible = &hasTime
	}
	if s.isBackwardWithFixedNulls && *s.isTailIrreversible { // They end the user's order, so they do not precede its first page.
		batch.Matches = batch.Matches[:start]
	}
	for index := start; index < len(batch.Matches); index++ {
		match := &batch.Matches[index]
		match.IsIrreversible = *s.isTailIrreversible || batch.HasInferredKey(match.Index, match.Index+1)
		match.MayRepeat = match.MayRepeat || mayRepeat && match.IsIrreversible
	}
	return nil
}

// learnSharedLead sets hasSharedLead once a backward stream isAtEitherEnd.
func (s *Stream) learnSharedLead(ctx context.Context, isAtEitherEnd bool) error {
	if !s.needsLeadProbe || !isAtEitherEnd {
		return nil
	}
	if !s.IsBackward {
		return s.learnMovedTail(ctx)
	}
	if err := s.enterSharedTail(ctx); err != nil || s.readsSharedTail {
		return err
	}
	hasSharedLead, err := s.probeSharedLead(ctx)
	s.hasSharedLead.Store(hasSharedLead)
	s.needsLeadProbe = err != nil
	if hasSharedLead && s.position.Key == position.FirstKey { // These rows come at the end.
		s.position = s.position.SkipTo(position.StartAfter(position.FirstKey, s.Ordering.IsDescending).Key)
		abandonRanges(&s.position)
		s.ranges = []*keyRange{s.newOpenRange(s.position)}
	}
	return err
}

// enterSharedTail moves a backward position among the rows that should lead this order to its tail, if both orders start with a
// time. Token format 3 offered previous pages among rows that end both orders.
func (s *Stream) enterSharedTail(ctx context.Context) error {
	if s.KeyRules != source.KeyRulesFormat3 || s.position.Key != position.FirstKey {
		return nil
	}
	for _, isReversed := range []bool{false, true} {
		if hasTime, _, err := s.readTimes(ctx, request{isReversed: isReversed}, 1); !hasTime {
			return err
		}
	}
	s.readsSharedTail, s.needsLeadProbe = true, false
	s.position.Key = position.LastKey
	if !s.position.Estimates.IsRangeLoose {
		abandonRanges(&s.position)
		s.ranges = []*keyRange{s.newOpenRange(s.position)}
	}
	s.ranges[0].position = s.position
	return nil
}

// moveSharedTailToStart gives batch, which a stream that readsSharedTail has read, the keys of leading rows. The rows with a time
// follow the last of them.
func (s *Stream) moveSharedTailToStart(batch *position.Batch) {
	batch.Keys = slices.Repeat([]position.Key{position.FirstKey}, batch.CountRows())
	for _, moved := range []*position.Position{&batch.Start, &batch.End} {
		moved.Key, moved.UnreadKey = position.FirstKey, position.FirstKey
	}
	if batch.End.AtEnd {
		s.position = position.StartAfter(position.FirstKey, s.Ordering.IsDescending)
		s.position.RowCount = batch.End.RowCount
		s.readsSharedTail, s.ranges, batch.End = false, []*keyRange{s.newOpenRange(s.position)}, s.position
	}
}

// probeSharedLead reports whether the same rows without a time precede those with one in both orders.
func (s *Stream) probeSharedLead(ctx context.Context) (bool, error) {
	opposite, err := s.readFirstRow(ctx, request{isReversed: true})
	if err != nil || !opposite.isFound || hasAnyValue(opposite.key) {
		return false, err
	}
	if hasTime, _, err := s.readTimes(ctx, request{}, 1); hasTime || err != nil {
		return false, err
	}
	if hasTime, err := s.probeAnyTime(ctx); !hasTime {
		return false, err
	}
	own, err := s.findRow(ctx, request{}, position.MaxCount, func(key position.Key, hash uint64) bool { return hasAnyValue(key) || hash == opposite.hash })
	return own.hash == opposite.hash, err
}

// probeAnyTime reports whether a row has a time. A range passes any number of leading rows without one, if the API accepts its year.
func (s *Stream) probeAnyTime(ctx context.Context) (bool, error) {
	if hasTime, _, err := s.readTimes(ctx, request{}, maxProbeRows); hasTime || err != nil || s.keyType != query.Time {
		return hasTime, err
	}
	return s.probeTimeByRange(ctx)
}

// probeTimeByRange reports whether a range from an early time in the order of the stream starts with a row that has a time.
func (s *Stream) probeTimeByRange(ctx context.Context) (bool, error) {
	hasTime, _, err := s.readTimes(ctx, request{origin: s.getEarlyTimeKey()}, 1)
	return hasTime, err
}

// getEarlyTimeKey returns a key that precedes ordinary times in the order of the stream, and whose year every API accepts.
func (s *Stream) getEarlyTimeKey() position.Key {
	year := 1980
	if s.Ordering.IsDescending {
		year = 2038
	}
	return position.NewTimeKey(time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC), s.Ordering.IsDescending)
}

// keepSharedLead reduces reply to its rows without a time, which are the tail of a stream that hasSharedLead.
func keepSharedLead(reply *Reply) {
	if end := slices.IndexFunc(reply.Keys, hasAnyValue); end >= 0 {
		reply.truncateRows(end)
	}
	reply.IsKeyInferred = make([]bool, len(reply.Keys))
	for index := range reply.Keys {
		reply.Keys[index] = position.LastKey
	}
}
