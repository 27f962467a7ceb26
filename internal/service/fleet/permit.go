package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/source/policy"
)

// maxPermitDuration frees the slot of a node that was paused or cut off while it held a permit.
const maxPermitDuration = 10 * time.Second

// acquirePermit makes one queue hold the source's limits while several nodes send requests: that of the first candidate that
// answers, whatever its settings for the source. A successor that still has reads queued when the first owner returns, and the
// owners of the old and the new settings during a reload, thus share one quota. The first owner itself waits for nothing.
func (s *Source) acquirePermit(ctx context.Context, call policy.Call) (release func(), err error) {
	if call.IsLastAttempt {
		return func() {}, nil // The node that asked for the relay holds the permit.
	}
	for rank, candidate := range s.getCandidates() {
		// A node that has just refused is dialed again, so that no request passes an owner that has restarted.
		if !candidate.IsSelf() && !candidate.IsSilent(exclusiveSilenceTimeout) {
			sent := &request{Call: call, Operation: operation{Kind: operationAcquirePermit, Rank: rank}}
			permit := startHop(candidate, s.nameDigest, sent, exclusiveSilenceTimeout)
			err := permit.receive(ctx)
			if err == nil {
				return permit.close, nil
			}
			permit.close()
			if !isHopFailure(err) {
				return nil, err
			}
		}
		if candidate.IsSelf() {
			break
		}
	}
	return s.acquireFromReplacement(ctx, call)
}

// acquireFromReplacement takes a slot of the source by which a reload has replaced s, if there is one.
func (s *Source) acquireFromReplacement(ctx context.Context, call policy.Call) (release func(), err error) {
	if current := s.fleet.view.Load().sourceByDigest[s.nameDigest]; current != nil && current != s {
		return current.policy.Acquire(ctx, call)
	}
	return func() {}, nil
}

// servePermit holds a slot of the source's queue until the client closes its call. assumedRank is this node's index among the
// client's candidates. While lists of peers differ, a greater index could make two nodes wait for each other.
func (s *Source) servePermit(ctx context.Context, exchange *link.Exchange, call policy.Call, assumedRank int) error {
	candidates := s.getCandidates()
	if assumedRank >= len(candidates) || slices.IndexFunc(candidates, (*link.Peer).IsSelf) > assumedRank {
		return errDeclined
	}
	release, err := s.policy.Acquire(ctx, call)
	if err != nil {
		return err
	}
	defer release()
	releaseReplacement, err := s.acquireFromReplacement(ctx, call)
	if err != nil {
		return err
	}
	defer releaseReplacement()
	exchange.Send(nil, false)
	return sleep.For(ctx, maxPermitDuration)
}
