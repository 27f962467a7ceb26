package fleet

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/source/policy"
)

const (
	maxQueuedChunks     = 2
	typicalRequestBytes = 256
	// acknowledgementAge is the silence of a link from which a request asks for an acknowledgement. On a busy link
	// the replies to other requests serve as one.
	acknowledgementAge = 250 * time.Millisecond
	// costlyHedgeFactor lengthens the acknowledgement timeout where a needless hedge would exceed a limit or repeat a scan.
	costlyHedgeFactor = 5
	// successorPingCount is how many further candidates a hedge pings, so that several silent ones cost one timeout.
	successorPingCount = 3
)

// route is one request on its way to an owner. It goes to the first responsive candidate, and also to the next if
// that one fails, declines or leaves a ping unanswered. The first call to deliver a chunk wins.
type route struct {
	source  *Source
	request []byte
	// candidates holds the nodes that have not been tried. This node follows them.
	candidates []*link.Peer
	firstOwner *link.Peer
	// calls is in the order of their starts.
	calls  []*link.Call
	events chan link.Event
	// isSpeculative is what request says. needed is then set until the calls have been told otherwise.
	isSpeculative bool
	needed        <-chan struct{}

	timer              *time.Timer
	dueTime, startTime time.Time
	// overdueDelay is the usual latency of the source, before which no ping follows the acknowledgement.
	overdueDelay time.Duration

	chunk                                                  *link.Buffer
	isBulk, hasTriedLocal, hasSpilled, hasWinner, hasEnded bool
	// result is set once hasEnded is true.
	result result
}

func (s *Source) newRoute(call policy.Call, asked *operation) *route {
	r := &route{
		source: s, isBulk: call.IsBulk(), candidates: s.fleet.getCandidates(s.placementKey),
		events: make(chan link.Event, maxQueuedChunks), startTime: time.Now(), overdueDelay: s.getUsualLatency(),
	}
	// Only a source with limits has a queue in which speculation should wait.
	if s.isExclusive && call.Needed != nil && asked.Kind != operationOpenContent {
		select {
		case <-call.Needed:
		default:
			r.needed, r.isSpeculative = call.Needed, true
		}
	}
	asked.IsBulk, asked.AllowIncomplete, asked.IsSuspect = call.IsBulk(), call.AllowIncomplete, call.HasTimedOut
	r.request = append(make([]byte, 0, typicalRequestBytes), s.digest[:]...)
	r.request = structcodec.Append(r.request, &priority{Caller: call.Caller, Slack: call.Slack, IsSpeculative: r.isSpeculative})
	r.request = structcodec.Append(r.request, asked)
	return r
}

func (s *Source) startRoute(ctx context.Context, asked *operation) *route {
	r := s.newRoute(policy.GetCall(ctx), asked)
	if len(r.candidates) > 0 {
		r.firstOwner = r.candidates[0]
		r.candidates = r.candidates[rand.N(min(max(int(s.ownerCount.Load()), 1), len(r.candidates))):]
	}
	s.fleet.metrics.requests.Inc()
	r.startNextCall(acknowledgementAge)
	return r
}

func (r *route) getAcknowledgementTimeout() time.Duration {
	timeout := r.source.fleet.endpoint.GetAcknowledgementTimeout()
	if r.source.isExclusive || r.isBulk {
		return costlyHedgeFactor * timeout
	}
	return timeout
}

// startNextCall does nothing if no candidate is left.
func (r *route) startNextCall(maxSilence time.Duration) {
	timeout := r.getAcknowledgementTimeout()
	var peer *link.Peer
	for peer == nil && len(r.candidates) > 0 {
		candidate := r.source.resolvePeer(r.candidates[0])
		r.candidates = r.candidates[1:]
		if candidate.IsResponsive(timeout) && !r.source.declines.contains(candidate) {
			peer = candidate
		}
	}
	if peer == nil && r.hasTriedLocal {
		return
	}
	if peer == nil || peer == r.source.localPeer {
		peer, r.hasTriedLocal = r.source.localPeer, true
	}
	isAwaited := peer.Ping(maxSilence)
	r.calls = append(r.calls, peer.Start(r.request, r.events))
	if r.isSpeculative && r.needed == nil {
		r.calls[len(r.calls)-1].Signal()
	}
	switch {
	case isAwaited:
		r.setTimer(timeout)
	case peer != r.source.localPeer:
		r.setTimer(max(r.overdueDelay, timeout))
	}
}

func (r *route) setTimer(delay time.Duration) {
	if r.dueTime = time.Now().Add(delay); r.timer == nil {
		r.timer = time.NewTimer(delay)
	} else {
		r.timer.Reset(delay)
	}
}

// readChunk returns the next bytes of the reply, which are valid until the next call. It sets hasEnded with the last.
func (r *route) readChunk(ctx context.Context) ([]byte, error) {
	for len(r.calls) > 0 {
		var expired <-chan time.Time
		if r.timer != nil {
			expired = r.timer.C
		}
		select {
		case event := <-r.events:
			if data, isReply, err := r.handleEvent(event); isReply {
				return data, err
			}
		case <-expired:
			r.checkOwner()
		case <-r.needed:
			r.needed = nil
			for _, call := range r.calls {
				call.Signal()
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	// The fleet is at fault and not the source, so the client gets a refusal that it can repeat.
	if r.hasWinner {
		return nil, &policy.RepeatError{Err: limiter.ErrOverloaded}
	}
	return nil, limiter.ErrOverloaded
}

func (r *route) handleEvent(event link.Event) (data []byte, isReply bool, err error) {
	if r.chunk != nil {
		r.chunk.Release()
	}
	if r.chunk = event.Chunk; !slices.Contains(r.calls, event.Call) {
		return nil, false, nil
	}
	if event.Chunk == nil {
		r.source.fleet.metrics.brokenFailovers.Inc()
		r.replaceCall(event.Call)
		return nil, false, nil
	}
	if data = event.Chunk.Bytes; event.IsLast {
		r.result = result{}
		if data, err = splitLastChunk(data, &r.result); err != nil {
			return nil, true, err
		}
		// Each owner that runs out of memory may have read a reply, so only one more is tried.
		maySpill := r.result.Status == statusOverloaded && !r.source.isExclusive && !r.hasSpilled && !r.hasWinner
		if r.hasSpilled = r.hasSpilled || maySpill; r.result.Status == statusDeclined || maySpill {
			r.source.fleet.metrics.declinedFailovers.Inc()
			r.followReferral(event.Call.Peer)
			r.replaceCall(event.Call)
			return nil, false, nil
		}
		err = r.finishReply(event.Call.Peer)
	}
	r.hasWinner = true
	r.closeCalls(func(call *link.Call) bool { return call != event.Call })
	return data, true, err
}

// followReferral passes over the node that has declined, and over the candidates before the one that it refers to.
func (r *route) followReferral(declining *link.Peer) {
	r.source.declines.add(declining, declineDuration)
	ranked := r.source.fleet.getCandidates(r.source.placementKey)
	for _, skipped := range ranked[:min(max(r.result.ReferredRank, 0), len(ranked))] {
		// They outlast the declining node's entry, so that it is asked again first.
		if skipped = r.source.resolvePeer(skipped); skipped != declining {
			r.source.declines.add(skipped, 2*declineDuration)
		}
	}
}

// resolvePeer replaces the link of this node to itself.
func (s *Source) resolvePeer(candidate *link.Peer) *link.Peer {
	if candidate.IsSelf() {
		return s.localPeer
	}
	return candidate
}

func (r *route) finishReply(owner *link.Peer) error {
	r.hasEnded = true
	if r.firstOwner != nil && owner == r.source.resolvePeer(r.firstOwner) {
		r.source.ownerCount.Store(int64(r.result.OwnerCount))
		r.source.isOwnerBusy.Store(r.result.IsBusy)
	}
	switch r.result.Status {
	case statusOK:
		r.source.addLatency(time.Since(r.startTime))
	case statusInterrupted:
		return &policy.RepeatError{Err: r.result.getError()}
	}
	return r.result.getError()
}

// replaceCall ends a call that will not answer, and starts the next one unless a later call is in flight.
func (r *route) replaceCall(failed *link.Call) {
	wasLatest := r.calls[len(r.calls)-1] == failed
	r.closeCalls(func(call *link.Call) bool { return call == failed })
	if wasLatest && !r.hasWinner {
		r.startNextCall(0)
	}
	if len(r.calls) > 0 && !r.hasWinner {
		r.setTimer(r.getAcknowledgementTimeout())
	}
}

// checkOwner pings the owner of an overdue request, and hedges if it is silent.
func (r *route) checkOwner() {
	latest, timeout := r.calls[len(r.calls)-1], r.getAcknowledgementTimeout()
	switch elapsed := time.Since(r.startTime); {
	case time.Since(r.dueTime) > timeout/2:
		// This node was paused or is short of CPU, so the answer may be waiting to be read.
		r.setTimer(timeout)
	case latest.Peer.IsResponsive(timeout):
		if elapsed >= r.overdueDelay && latest.Peer.Ping(timeout) || latest.Peer.Ping(time.Hour) {
			r.setTimer(timeout / 2)
		} else {
			r.setTimer(max(r.overdueDelay-elapsed, timeout))
		}
	case r.hasWinner || r.hasTriedLocal && len(r.candidates) == 0:
		r.source.fleet.metrics.silentFailovers.Inc()
		r.replaceCall(latest)
	default:
		r.source.fleet.metrics.silentFailovers.Inc()
		r.startNextCall(0)
		for _, successor := range r.candidates[:min(successorPingCount, len(r.candidates))] {
			successor.Ping(timeout)
		}
	}
}

func (r *route) closeCalls(shouldClose func(*link.Call) bool) {
	r.calls = slices.DeleteFunc(r.calls, func(call *link.Call) bool {
		if shouldClose(call) {
			call.Close()
			return true
		}
		return false
	})
}

func (r *route) close() {
	r.closeCalls(func(*link.Call) bool { return true })
	if r.chunk != nil {
		r.chunk.Release()
	}
	if r.timer != nil {
		r.timer.Stop()
	}
}
