package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/source/policy"
)

// acquirePermit makes one queue hold the source's limits while several nodes send requests: that of the first candidate that
// answers, whatever its settings for the source. A successor that still has reads queued when the first owner returns, and the
// owners of the old and the new settings during a reload, thus share one quota. If no earlier candidate answers, the permit comes
// from this node's own share.
func (s *Source) acquirePermit(ctx context.Context, call policy.Call) (release func(), err error) {
	if call.IsLastAttempt && !call.IsContinuation && !call.IsExtraSlot || !s.hasLimits {
		return func() {}, nil // The node that asked for a relay holds the permit.
	}
	for rank, candidate := range s.getCandidates() {
		// A node that has just refused is dialed again, so that no request passes an owner that has restarted.
		if !candidate.IsSelf() && !candidate.IsSilent(exclusiveSilenceTimeout) {
			release, err := s.requestPermit(ctx, candidate, &request{Call: call, Operation: operation{Kind: operationAcquirePermit, Rank: rank}})
			if !isHopFailure(err) {
				return release, err
			}
		}
		if candidate.IsSelf() {
			break
		}
	}
	return s.share.acquire(ctx, call)
}

// requestPermit has a permit confirmed if it may be older than leaseDuration. Otherwise a node that was paused could use one
// that the owner has revoked.
func (s *Source) requestPermit(ctx context.Context, owner *link.Peer, sent *request) (release func(), err error) {
	sendTime := time.Now()
	permit := startHop(owner, s.nameDigest, sent, exclusiveSilenceTimeout)
	for {
		if err := permit.receive(ctx); err != nil {
			permit.close()
			return nil, err
		}
		if time.Since(sendTime) < leaseDuration {
			return permit.close, nil
		}
		sendTime = time.Now()
		permit.call.Signal()
	}
}

// servePermit holds a slot of the source's queue until the client closes its call or is silent. assumedRank is this node's index
// among the client's candidates. While lists of peers differ, a greater index could make two nodes wait for each other.
func (s *Source) servePermit(ctx context.Context, exchange *link.Exchange, call policy.Call, assumedRank int) error {
	// Only this node counts the permit against the limits, so Fleet.Close waits for its release.
	s.fleet.exchangeCount.Add(1)
	defer s.fleet.exchangeCount.Add(-1)
	candidates := s.getCandidates()
	if s.fleet.isClosing.Load() || assumedRank >= len(candidates) || slices.IndexFunc(candidates, (*link.Peer).IsSelf) > assumedRank {
		return errDeclined
	}
	release, err := s.policy.Acquire(ctx, call)
	if err != nil {
		return err
	}
	defer release()
	releaseShare, err := s.share.acquire(ctx, call)
	if err != nil {
		return err
	}
	defer releaseShare()
	ctx, cancel := exchange.WatchClient(ctx, s.getHoldDuration())
	defer cancel()
	for {
		exchange.Send(nil, false)
		select {
		case <-exchange.Signals:
		case <-ctx.Done():
			return errDeclined
		}
	}
}
