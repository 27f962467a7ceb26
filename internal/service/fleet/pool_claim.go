package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// sharedPool keeps the connections of two nodes within max_concurrency, since permits bound only their requests. A node claims the pool
// from the other candidates before it opens a connection. While another one needs a pool too, each keeps at most half.
type sharedPool struct {
	// claimMutex orders the calls of updatePool. It precedes mutex.
	claimMutex sync.Mutex

	mutex sync.Mutex
	// ctx is that of KeepWarm, or nil before it.
	ctx         context.Context //nolint:containedctx // It is the lifetime of the pool, which a request may activate.
	warmer      source.Warmer
	whole, half poolWarmer
	// isNeeded is true from the start of this node's claim. claimCount counts those of other nodes.
	isNeeded   bool
	claimCount int
	// activeCount counts the attempts on this node's own path, of which the last has ended at lastUseTime.
	activeCount int
	lastUseTime time.Time
}

func (s *Source) sharesPool() bool {
	return s.hasScarceConnections && s.policy.GetDeclaredLimits().MaxConcurrency > 0
}

func (p *sharedPool) start(ctx context.Context, warmer source.Warmer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ctx, p.warmer = ctx, warmer
}

// setMode stops one mode before it starts the other. The mutex is held.
func (p *sharedPool) setMode(isActive, isWhole bool) {
	if !isWhole {
		p.whole.setActive(p.ctx, p.warmer, false)
	}
	p.half.setActive(network.MarkMinimal(p.ctx), p.warmer, isActive && !isWhole)
	p.whole.setActive(p.ctx, p.warmer, isActive && isWhole)
}

// isActive is called with the mutex held.
func (p *sharedPool) isActive() bool { return p.whole.cancel != nil || p.half.cancel != nil }

// usePool precedes an attempt on this node's own path. The caller calls endUse when that has ended.
func (s *Source) usePool() (endUse func()) {
	p := &s.pool
	p.mutex.Lock()
	p.activeCount++
	needsClaim := p.ctx != nil && (!p.isNeeded || !p.isActive())
	p.mutex.Unlock()
	if needsClaim {
		s.updatePool(true, false)
	}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.activeCount--
		p.lastUseTime = time.Now()
	}
}

// updatePool keeps a pool if isOwner is true or requests have used it recently. With triesWhole it repeats the claim of half a pool.
// An owner whose path has failed leaves the whole pool to its relay. It still keeps the connection of a probe, whose login may be slow.
func (s *Source) updatePool(isOwner, triesWhole bool) {
	p := &s.pool
	p.claimMutex.Lock()
	defer p.claimMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	wasNeeded := p.isNeeded
	p.isNeeded = p.activeCount > 0 || !s.path.hasFailed() && (isOwner || time.Since(p.lastUseTime) < exclusiveLingerDuration)
	if !p.isNeeded {
		p.setMode(isOwner, false)
		return
	}
	if p.whole.cancel != nil || wasNeeded && p.isActive() && !triesWhole {
		return
	}
	claimCount := p.claimCount
	p.mutex.Unlock()
	isContested := s.claimPool(p.ctx)
	p.mutex.Lock()
	p.setMode(true, !isContested && p.claimCount == claimCount)
}

// claimPool reports whether another candidate that answers needs a pool.
func (s *Source) claimPool(ctx context.Context) (isContested bool) {
	var claims []*hop
	for _, candidate := range s.getCandidates() {
		if !candidate.IsSelf() && !candidate.IsSilent(exclusiveSilenceTimeout) {
			claims = append(claims, startHop(candidate, s.nameDigest, &request{Operation: operation{Kind: operationClaimPool}}, silenceTimeout))
		}
	}
	for _, claim := range claims {
		isContested = claim.receive(ctx) == nil && claim.result.NeedsPool || isContested
		claim.close()
	}
	return isContested
}

// serveClaim halves a whole pool, and reports whether this node needs one.
func (p *sharedPool) serveClaim(hasPathFailed bool) (isNeeded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.claimCount++
	if hasPathFailed && p.activeCount == 0 {
		p.isNeeded = false
	}
	if p.whole.cancel != nil {
		p.setMode(true, false)
	}
	return p.isNeeded
}
