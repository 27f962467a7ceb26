package httppool

import (
	"context"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minHedgedRoundTripCount extra round trips are worth a duplicate. Hedges of a single one would be too many.
	minHedgedRoundTripCount = 2
	// hedgeWaitFraction is the part of its saving for which a duplicate may be expected to wait.
	hedgeWaitFraction = 0.6
	// hedgedWaitFraction replaces waitFraction for a request that can be duplicated instead, and then loses little by opening a window.
	hedgedWaitFraction = 0.2
	// A link whose bodies take more than 1/maxExcessDivisor of a round trip beyond their slow start has no bandwidth for duplicates.
	maxExcessDivisor = 8
)

// findHedger returns nil unless the request of ctx, whose reply slow describes, may get a duplicate. A server whose work takes longer than
// the round trip may be overloaded, and gets none, nor does one behind a congested link. The mutex is held.
func (p *http1Pool) findHedger(ctx context.Context, slow *windowWaiter) source.SlowStartHedger {
	hedger, isHedger := source.GetMonitor(ctx).(source.SlowStartHedger)
	timing := p.getTiming()
	isOverloaded := timing.headerDelay > 2*timing.roundTrip || p.replies.excessDuration > timing.roundTrip/maxExcessDivisor
	if !isHedger || slow.extraRoundTripCount < minHedgedRoundTripCount || isOverloaded || !hedger.CanHedgeSlowStart() {
		return nil
	}
	return hedger
}

// selectWaitFraction returns the part of its saving that the request of ctx may spend as waiter. The mutex is held.
func (p *http1Pool) selectWaitFraction(ctx context.Context, waiter *windowWaiter) float64 {
	if hedger, isHedger := source.GetMonitor(ctx).(source.SlowStartHedger); isHedger && hedger.IsSlowStartHedge() {
		return 1
	}
	if p.findHedger(ctx, waiter) != nil {
		return hedgedWaitFraction
	}
	return waitFraction
}

// hedgeSlowStart asks for a duplicate of the request that c sends at now, if that should get an open window in time to be faster. The slow
// reply is still received, because it opens a further window. The mutex is held.
func (p *http1Pool) hedgeSlowStart(ctx context.Context, c *connection, slow *windowWaiter, now time.Time) {
	if hedger := p.findHedger(ctx, slow); hedger != nil && p.planWait(slow, hedgeWaitFraction, now) > 0 {
		c.drainGrace.Store(int64(2 * p.getTiming().roundTrip))
		go hedger.HedgeSlowStart()
	}
}
