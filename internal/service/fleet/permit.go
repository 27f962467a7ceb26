package fleet

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
)

// acquirePermit makes one queue hold the source's limits while several nodes send requests: that of the first candidate that
// answers, whatever its settings for the source. A successor that still has reads queued when the first owner returns, and the
// owners of the old and the new settings during a reload, thus share one quota. If no earlier candidate answers, the permit comes
// from this node's own share.
func (s *Source) acquirePermit(ctx context.Context, call scheduler.Call) (release func(), err error) {
	if call.IsLastAttempt && !call.IsContinuation && !call.IsExtraSlot || !s.hasLimits {
		return func() {}, nil // The node that asked for a relay holds the permit.
	}
	hasRunningCandidate := false
	for rank, candidate := range s.getCandidates() {
		// A node that has just refused is dialed again, so that no request passes an owner that has restarted.
		if !candidate.IsSelf() && !candidate.IsSilent(exclusiveSilenceTimeout) {
			release, err := s.requestPermit(ctx, candidate, call, rank)
			if !isHopFailure(err) {
				return release, err
			}
			hasRunningCandidate = hasRunningCandidate || errors.Is(err, errDeclined)
		}
		if candidate.IsSelf() {
			return s.share.acquire(ctx, call)
		}
	}
	if hasRunningCandidate {
		return s.share.acquire(ctx, call)
	}
	return s.acquireReservePermit(ctx, call)
}

func (s *Source) getReserves() []*link.Peer { return s.fleet.view.Load().reservesByKey[s.placementKey] }

// acquireReservePermit makes the first running node of all hold the limits while every candidate is down.
func (s *Source) acquireReservePermit(ctx context.Context, call scheduler.Call) (release func(), err error) {
	reserves := s.getReserves()
	for _, reserve := range reserves {
		reserve.Ping(exclusiveSilenceTimeout) // All silent nodes together cost one timeout.
	}
	for index, reserve := range reserves {
		if s.isAvailable(reserve) {
			release, err := s.requestPermit(ctx, reserve, call, maxCandidateCount+index)
			if !isHopFailure(err) {
				return release, err
			}
		}
		if reserve.IsSelf() {
			break
		}
	}
	return s.share.acquire(ctx, call)
}

// requestPermit has a permit confirmed if it may be older than leaseDuration. Otherwise a node that was paused could use one
// that the owner has revoked.
func (s *Source) requestPermit(ctx context.Context, owner *link.Peer, call scheduler.Call, rank int) (release func(), err error) {
	if s.policy.GetDeclaredLimits().MaxConcurrency > 0 && !call.IsContinuation {
		defer s.share.permits.StartRemoteWait()()
	}
	s.fleet.monitorLatency(owner)
	sendTime := time.Now()
	permit := startHop(owner, s.nameDigest, &request{Call: call, Operation: operation{Kind: operationAcquirePermit, Rank: rank}}, exclusiveSilenceTimeout)
	for {
		if err := permit.receive(ctx); err != nil {
			permit.close()
			return nil, err
		}
		if time.Since(sendTime) < leaseDuration {
			if call.Class == scheduler.ClassDownload && s.policy.GetDeclaredLimits().MaxConcurrency == 1 {
				return s.watchSuspensionRequests(ctx, permit), nil
			}
			return permit.close, nil
		}
		sendTime = time.Now()
		permit.call.Signal()
	}
}

// watchSuspensionRequests suspends this node's download when the owner of its permit asks for that, or has ended.
func (s *Source) watchSuspensionRequests(ctx context.Context, permit *hop) (release func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer permit.close()
		for {
			switch err := permit.receive(ctx); {
			case ctx.Err() != nil:
				return
			case err == nil:
				s.policy.SuspendDownload(string(permit.chunk) == strconv.FormatBool(true))
			case !errors.Is(err, link.ErrSilent):
				s.policy.SuspendDownload(false)
				return
			}
		}
	}()
	return cancel
}

// servePermit holds a slot of the source's queue until the client closes its call or is silent. assumedRank is this node's index
// among the client's candidates. While lists of peers differ, a greater index could make two nodes wait for each other.
func (s *Source) servePermit(ctx context.Context, exchange *link.Exchange, call scheduler.Call, assumedRank int) error {
	// Only this node counts the permit against the limits, so Fleet.Close waits for its release.
	s.fleet.exchangeCount.Add(1)
	defer s.fleet.exchangeCount.Add(-1)
	candidates := s.getCandidates()
	if assumedRank >= maxCandidateCount {
		candidates = slices.Concat(candidates, s.getReserves())
	}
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
	var suspensionRequests <-chan bool
	if call.Class == scheduler.ClassDownload {
		suspensionRequests = s.policy.GetSuspensionRequests()
	}
	exchange.Send(nil, false)
	for {
		select {
		case <-exchange.Signals:
			exchange.Send(nil, false)
		case allowsRestart := <-suspensionRequests:
			exchange.Send(strconv.AppendBool(nil, allowsRestart), false)
		case <-ctx.Done():
			return errDeclined
		}
	}
}
