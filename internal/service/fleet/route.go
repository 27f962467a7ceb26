package fleet

import (
	"context"
	"errors"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// A node that leaves a ping unanswered for this long is passed over. A needless change of the owner costs an exclusive
	// source connections, and any other source only one read.
	silenceTimeout          = 160 * time.Millisecond
	exclusiveSilenceTimeout = time.Second
	// successorPingCount candidates after one that has failed are pinged together, so that several silent ones cost one timeout.
	successorPingCount = 3
	// pageReportInterval is the mean time between the reports that a source's owner receives from the whole fleet.
	pageReportInterval = 500 * time.Millisecond
)

// ShouldForward implements scheduler.Router. This is the whole routing rule: a source with limits or scarce connections is read
// through its owner. Of the other reads, those whose reply fits TCP's initial window go directly, and larger ones through the owner,
// whose windows are open. So does a read that takes a request for each row, and so needs a whole pool, and any read of a source that
// is queueing its requests. While one owner suffices and this node is not busy, it also takes the reads that nearly fill that window, and
// those that would wait for a handshake here.
func (s *Source) ShouldForward(call scheduler.Call) bool {
	isOptional := !s.isExclusive() && !s.hasCostlyRows && call.ExpectedBytes < network.InitialWindowBytes && !s.policy.HasLateReplies()
	isBusy := s.fleet.recordRead(time.Now())
	if isOptional && (isBusy || call.IsBulk() || call.ExpectedBytes < network.MinBulkBytes && !s.lacksConnection()) {
		return false
	}
	if !call.IsBulk() {
		s.recordPageLoad(call)
	}
	owners := s.listActiveOwners(call)
	if len(owners) == 0 || isOptional && len(owners) > 1 {
		return false
	}
	s.fleet.monitorLatency(nil)
	return !slices.ContainsFunc(owners, (*link.Peer).IsSelf)
}

// lacksConnection reports whether a read of this node would wait for a handshake.
func (s *Source) lacksConnection() bool { return s.claimer != nil && !s.claimer.ClaimConnection() }

// recordPageLoad adds call to the load of the source's owners. They have the settings of this node, and so its connection limit.
func (s *Source) recordPageLoad(call scheduler.Call) {
	connectionLimit := math.MaxInt
	if s.connectionLimiter != nil {
		connectionLimit = s.connectionLimiter.GetConnectionLimit()
	}
	ownerSeconds := estimateOwnerSeconds(call.ExpectedBytes, s.policy.GetReplyLatency(call), connectionLimit)
	s.pageLoad.addRead(ownerSeconds, len(s.fleet.view.Load().addresses), time.Now())
}

// listActiveOwners returns the candidates at which call may start. Limits and bulk work need one queue, and so the first owner. No
// queue holds back a page of a source without limits, and all its rows cross the hop, so the standbys share those under a high load.
func (s *Source) listActiveOwners(call scheduler.Call) []*link.Peer {
	ownerCount := 1
	if !s.isExclusive() && !call.IsBulk() {
		ownerCount += standbyCount
		if !s.hasCostlyRows {
			ownerCount = s.pageLoad.countOwners()
		}
	}
	candidates := s.getCandidates()
	return candidates[:min(ownerCount, len(candidates))]
}

// runAttempt runs one attempt of asked. It either passes another node's reply to readHop, which closes it, or calls
// callConnector.
func (s *Source) runAttempt(ctx context.Context, asked *operation, readHop func(*hop) error, callConnector func() error) error {
	call := scheduler.GetForwardedCall(ctx)
	if call == nil {
		return s.sendToSource(ctx, asked, readHop, callConnector)
	}
	return s.sendToOwner(ctx, call, asked, readHop)
}

func (s *Source) sendToOwner(ctx context.Context, call *scheduler.Call, asked *operation, readHop func(*hop) error) error {
	if filterBytes := estimateFilterBytes(&asked.Page); filterBytes >= longFilterBytes {
		if !s.isExclusive() { // The hop would cost more than the connection that it saves.
			s.hasServed.Store(true)
			return scheduler.ErrNotForwarded
		}
		release, err := s.fleet.longFilters.reserveSentBytes(ctx, filterBytes)
		if err != nil {
			return err
		}
		defer release()
	}
	// Few rows of a filtered read cross the hop, so it stays with the first owner, whose windows the scans keep open.
	startIndex := 0
	if asked.Page.Residual.Kind == query.KindTrue {
		startIndex = rand.N(max(len(s.listActiveOwners(*call)), 1))
	}
	opened, err := s.openHop(ctx, s.iterateOwners(startIndex), call, asked)
	if err == nil {
		err = readHop(opened)
		if err == nil && opened.hasEnded {
			s.policy.AdoptCongestion(opened.result.IsCongested)
		}
	}
	if errors.Is(err, errNoPeer) || errors.Is(err, errPeerOverloaded) && !s.isExclusive() {
		s.hasServed.Store(true)
		return scheduler.ErrNotForwarded
	}
	return err
}

// ReportPage implements scheduler.Router. The owner would otherwise not know of the pages that its exports and counts delay.
func (s *Source) ReportPage(firstByteDelay time.Duration) {
	now := time.Now()
	if dueTime := s.nextReportTime.Load(); dueTime != nil && now.Before(*dueTime) {
		return
	}
	meanInterval := time.Duration(max(len(s.fleet.view.Load().addresses), 1)) * pageReportInterval
	s.nextReportTime.Store(new(now.Add(rand.N(2 * meanInterval))))
	go func() {
		for owner := range s.iterateOwners(0) {
			report := &request{Operation: operation{Kind: operationRecordPage, FirstByteDelay: firstByteDelay}}
			startHop(owner, s.digest, report, silenceTimeout).close()
			break
		}
	}()
}

// FetchOwnerSilence implements scheduler.Router.
func (s *Source) FetchOwnerSilence(ctx context.Context, requestAge time.Duration) (silence time.Duration, isKnown bool) {
	for owner := range s.iterateOwners(0) {
		asked := startHop(owner, s.digest, &request{Operation: operation{Kind: operationMeasureSilence, RequestAge: requestAge}}, silenceTimeout)
		err := asked.receive(ctx)
		asked.close()
		return asked.result.Silence, err == nil
	}
	return 0, false
}

// getCandidates returns the source's first owner and its successors.
func (s *Source) getCandidates() []*link.Peer { return s.fleet.getCandidates(s.placementKey) }

func (s *Source) getSilenceTimeout() time.Duration {
	// A node whose own path has failed cannot read the source in place of a peer that is only late.
	if s.isExclusive() || s.path.hasFailed() {
		return exclusiveSilenceTimeout
	}
	return silenceTimeout
}

// isAvailable reports whether a request to candidate is worth trying.
func (s *Source) isAvailable(candidate *link.Peer) bool {
	return s.isAvailableWithin(candidate, s.getSilenceTimeout())
}

func (s *Source) isAvailableWithin(candidate *link.Peer, timeout time.Duration) bool {
	return !candidate.IsSelf() && !candidate.IsSilent(timeout) && !candidate.HasJustRefused() && !s.declines.contains(candidate)
}

// iterateOwners yields the available candidates up to this node: the one at startIndex, and then the others in order. The caller
// continues after each that fails.
func (s *Source) iterateOwners(startIndex int) iter.Seq[*link.Peer] {
	return func(yield func(*link.Peer) bool) {
		candidates := s.getCandidates()
		if startIndex > 0 && startIndex < len(candidates) {
			candidates = slices.Concat(candidates[startIndex:startIndex+1], candidates[:startIndex], candidates[startIndex+1:])
		}
		for index, candidate := range candidates {
			// The call may be the dial that reveals this node's own address.
			if s.isAvailable(candidate) && !yield(candidate) || candidate.IsSelf() {
				return
			}
			for _, successor := range candidates[index:min(index+1+successorPingCount, len(candidates))] {
				successor.Ping(silenceTimeout)
			}
		}
	}
}
