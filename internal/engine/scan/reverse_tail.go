package scan

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/position"
)

// A walk turns around by reading the opposite order. That is its reverse only if the rows without a time change ends with the order,
// which a source with Capabilities.MaySortNullsLast does not promise.

// markIrreversibleTail marks the matches of batch that have no time and end both orders.
func (s *Stream) markIrreversibleTail(ctx context.Context, batch *position.Batch) error {
	if !s.CanTurn || !s.Capabilities.MaySortNullsLast {
		return nil
	}
	start := slices.IndexFunc(batch.Matches, func(match position.Match) bool { return batch.Keys[match.Index] == position.LastKey })
	if start < 0 {
		return nil
	}
	if s.isTailIrreversible == nil {
		hasTime, _, err := s.readTimes(ctx, request{isReversed: true}, 1)
		if err != nil {
			return err
		}
		s.isTailIrreversible = &hasTime
	}
	for index := start; index < len(batch.Matches); index++ {
		batch.Matches[index].IsIrreversible = *s.isTailIrreversible
	}
	return nil
}

// learnSharedLead sets hasSharedLead once a backward stream isAtTail.
func (s *Stream) learnSharedLead(ctx context.Context, isAtTail bool) error {
	if !s.needsLeadProbe || !isAtTail {
		return nil
	}
	hasSharedLead, err := s.probeSharedLead(ctx)
	s.hasSharedLead.Store(hasSharedLead)
	s.needsLeadProbe = err != nil
	return err
}

// probeSharedLead reports whether the same rows without a time precede those with one in both orders.
func (s *Stream) probeSharedLead(ctx context.Context) (bool, error) {
	opposite, err := s.findRow(ctx, request{isReversed: true}, 1, func(position.Key, uint64) bool { return true })
	if err != nil || !opposite.isFound || hasAnyValue(opposite.key) {
		return false, err
	}
	if hasTime, _, err := s.readTimes(ctx, request{}, 1); hasTime || err != nil {
		return false, err
	}
	earliest := position.StartAfter(position.FirstKey, s.Ordering.IsDescending).Key
	if hasTime, _, err := s.readTimes(ctx, request{origin: earliest}, maxProbeRows); !hasTime {
		return false, err
	}
	own, err := s.findRow(ctx, request{}, position.MaxCount, func(key position.Key, hash uint64) bool { return hasAnyValue(key) || hash == opposite.hash })
	return own.hash == opposite.hash, err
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
