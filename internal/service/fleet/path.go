package fleet

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// probeInterval separates the requests that test this node's own path while its attempts are relayed.
	probeInterval = 2 * time.Second
	// A cancelled attempt shows a silent path if it has lasted twice the source's latency, and at least this long. A relay
	// would open connections of its own, so the bound is higher where those are scarce.
	minPathSilence       = 100 * time.Millisecond
	minScarcePathSilence = time.Second
	// relayDrainTimeout bounds the wait of a cancelled attempt for the reply of its relay.
	relayDrainTimeout = 2 * time.Second
	// The source is silent to other nodes too once the relays have had no reply for source_timeout/relaySilenceDivisor.
	relaySilenceDivisor = 4
)

// networkPath is the state of this node's own path to a source. After a connection has failed or was silent, attempts go through
// one other node, the relay. They remain attempts of this node's policy, within its timeout, retry budget and limits.
type networkPath struct {
	// relayIndex is the index of the first candidate for a relay. It moves past one that cannot reach the source either.
	relayIndex atomic.Int64

	mutex       sync.Mutex
	successTime time.Time
	// probeTime is when the path is next tested. It is zero unless the path has failed.
	probeTime time.Time
	// relayStartTime is the start of the first relayed attempt since the last reply on any path, or zero.
	relayStartTime time.Time
	// siteTimeoutTime is when a site request last timed out on this path and was redirected.
	siteTimeoutTime time.Time
}

// checkFailure reports whether the path has failed, and to one caller in each probeInterval that it is due for a test.
func (p *networkPath) checkFailure(now time.Time) (hasFailed, shouldProbe bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.probeTime.IsZero() || now.Before(p.probeTime) {
		return !p.probeTime.IsZero(), false
	}
	p.probeTime = now.Add(probeInterval)
	return true, true
}

func (p *networkPath) hasFailed() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.probeTime.IsZero()
}

func (p *networkPath) isSilentSince(startTime time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.successTime.Before(startTime)
}

func (p *networkPath) recordSuccess() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.successTime = time.Now()
	p.probeTime, p.relayStartTime = time.Time{}, time.Time{}
}

func (p *networkPath) recordRelayStart(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.relayStartTime.IsZero() {
		p.relayStartTime = now
	}
}

func (p *networkPath) recordRelayedReply() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.relayStartTime = time.Time{}
}

func (p *networkPath) areRelaysSilentFor(duration time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.relayStartTime.IsZero() && time.Since(p.relayStartTime) >= duration
}

// CanRedirect implements scheduler.Router.
func (s *Source) CanRedirect(silenceStartTime time.Time) bool {
	return s.path.isSilentSince(silenceStartTime) && !s.path.areRelaysSilentFor(s.policy.GetTimeout()/relaySilenceDivisor) &&
		slices.ContainsFunc(s.getCandidates(), func(peer *link.Peer) bool { return s.isAvailableWithin(peer, exclusiveSilenceTimeout) })
}

func (p *networkPath) setProbeTime(probeTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.probeTime = probeTime
}

func isConnectionFailure(err error) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && failure.IsConnectionFailure
}

// sendToSource runs an attempt that this node's policy has admitted, like Source.runAttempt.
func (s *Source) sendToSource(ctx context.Context, asked *operation, readHop func(*hop) error, callConnector func() error) error {
	startTime := time.Now()
	hedgesSilentPath := !s.hasScarceConnections && scheduler.IsHedge(ctx) && s.path.isSilentSince(startTime.Add(-s.policy.GetLatency()))
	hasFailed, shouldProbe := s.path.checkFailure(startTime)
	if shouldProbe {
		go s.probePath()
	}
	if !asked.IsRelayed && (hedgesSilentPath || hasFailed || scheduler.IsRedirected(ctx)) {
		err := s.relay(ctx, asked, readHop)
		if !errors.Is(err, errNoPeer) {
			return err
		}
	}
	if s.sharesPool() {
		defer s.usePool()()
	}
	err := callConnector()
	if err == nil {
		s.path.recordSuccess()
	} else if s.hasPathFailed(ctx, err, startTime) && (ctx.Err() == nil || s.path.isSilentSince(startTime)) {
		s.path.setProbeTime(time.Now().Add(probeInterval))
	}
	return err
}

// probePath asks for one row over this node's own path, so that no user's read waits for a path that is still silent.
func (s *Source) probePath() {
	isOpen := s.usage.TryRLock()
	if !isOpen {
		return
	}
	defer s.usage.RUnlock()
	defer func() { _ = recover() }() // A reply that trips a parser fails only the probe.
	call := scheduler.Call{Class: scheduler.ClassScan, ExpectedBytes: 1}
	release, err := s.policy.Acquire(context.Background(), call)
	if err != nil {
		return
	}
	defer release()
	releasePermit, err := s.acquirePermit(context.Background(), call)
	if err != nil {
		return
	}
	defer releasePermit()
	ctx, cancel := context.WithTimeout(context.Background(), max(2*s.policy.GetLatency(), minScarcePathSilence))
	defer cancel()
	memory := &limiter.ProbeAccount{}
	defer memory.Close()
	_, err = s.inner.FetchPage(ctx, source.PageRequest{Order: source.OrderSource, Limit: 1, OmitsContent: true, Memory: memory}, func(*source.Row) error { return nil })
	if ctx.Err() == nil && !isConnectionFailure(err) {
		s.path.recordSuccess()
	}
}

// hasPathFailed reports whether an attempt ended with err because its connection failed or was silent.
func (s *Source) hasPathFailed(ctx context.Context, err error, startTime time.Time) bool {
	if ctx.Err() == nil {
		return isConnectionFailure(err)
	}
	if scheduler.IsAbandoned(ctx) {
		return false
	}
	minSilence := minPathSilence
	if s.hasScarceConnections {
		minSilence = minScarcePathSilence
	}
	isUnanswered := isConnectionFailure(err) || errors.Is(err, ctx.Err())
	return isUnanswered && time.Since(startTime) >= max(2*s.policy.GetLatency(), minSilence)
}

// relay sends one attempt through another node. It returns errNoPeer if none has begun to reply.
func (s *Source) relay(ctx context.Context, asked *operation, readHop func(*hop) error) error {
	relayed := *asked
	relayed.IsRelayed = true
	call := scheduler.Call{IsLastAttempt: true}
	if network.IsBulk(ctx) {
		call.ExpectedBytes = scheduler.LargeReplyBytes
	}
	startTime := time.Now()
	s.path.recordRelayStart(startTime)
	relayIndex := int(s.path.relayIndex.Load())
	hopContext, stop := s.delayCancellation(ctx)
	defer stop()
	opened, err := s.openHop(hopContext, s.iterateRelays(ctx, &relayIndex), &call, &relayed)
	switch {
	case err == nil:
		s.path.recordRelayedReply()
		err = readHop(opened)
	case errors.Is(err, errPeerOverloaded):
		return errNoPeer
	case s.hasPathFailed(ctx, err, startTime):
		s.path.relayIndex.Store(int64(relayIndex + 1))
		s.path.setProbeTime(time.Time{})
	}
	if _, isRepeat := errors.AsType[*scheduler.RepeatError](err); isRepeat {
		return source.Errorf(api.SourceUnreachable, "this node has no connection to the source, and the reply through another node was cut")
	}
	return err
}

// delayCancellation returns the context for opening a relay. Under max_concurrency it outlasts ctx: HTTP/1.1 cannot abort the relay's
// request, so this node must keep its slot.
func (s *Source) delayCancellation(ctx context.Context) (_ context.Context, stop func() bool) {
	if s.policy.GetDeclaredLimits().MaxConcurrency == 0 {
		return ctx, func() bool { return false }
	}
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	return delayed, context.AfterFunc(ctx, func() { time.AfterFunc(relayDrainTimeout, cancel) })
}

// iterateRelays yields the candidates that answer, from the one at *index, which follows the iteration. The time that is lost with
// the others is no silence of the source.
func (s *Source) iterateRelays(ctx context.Context, index *int) iter.Seq[*link.Peer] {
	monitor := source.GetMonitor(ctx)
	isReachable := func(candidate *link.Peer, timeout time.Duration) bool {
		if !s.isAvailableWithin(candidate, timeout) {
			return false
		}
		defer monitor.SuspendTimeout()()
		return candidate.IsReachable(ctx, timeout) && ctx.Err() == nil
	}
	return func(yield func(*link.Peer) bool) {
		candidates := s.getCandidates()
		var skipped []*link.Peer
		for range candidates {
			candidate := candidates[*index%len(candidates)]
			switch {
			case !isReachable(candidate, s.getSilenceTimeout()):
				skipped = append(skipped, candidate)
			case !yield(candidate):
				return
			case !s.declines.contains(candidate):
				monitor.RecordProgress()
			}
			candidate.Ping(silenceTimeout)
			*index++
		}
		// The peers may only be late. Without one, the only hedge would take the silent path too.
		for _, candidate := range skipped {
			if s.getSilenceTimeout() < exclusiveSilenceTimeout && isReachable(candidate, exclusiveSilenceTimeout) && !yield(candidate) {
				return
			}
		}
	}
}
