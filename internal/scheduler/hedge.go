package scheduler

import (
	"cmp"
	"time"

	"github.com/fedsearch/fedsearch/internal/config"
)

// journal/decisions/hedging.md has the measurements behind these values.
const (
	// hedgeRatio bounds late hedges. At 1% packet loss about 5% of requests need one.
	hedgeRatio = 0.12
	hedgeBurst = 10
	// A hedge is spurious if the original reply follows it too soon to have been retransmitted. Once that
	// budget is spent, only requests that are far overdue are hedged.
	spuriousHedgeRatio = 0.004
	spuriousHedgeBurst = 3

	// minSampleCount is the number of requests from which their behaviour is taken to be that of the source.
	minSampleCount = 4
	// minOverdueDelay is half of TCP's minimum retransmission timeout. Shorter delays are mostly scheduling noise.
	minOverdueDelay = 100 * time.Millisecond
	// farOverdueFactor multiplies the delay of a hedge that is unlikely to pay.
	farOverdueFactor = 3
	// minFinalHedgeDelay is the time that a pool needs to replace its dead connections.
	minFinalHedgeDelay = 2 * time.Second
	// maxTimerLag is the lateness of a timer above which this node, not the source, is taken to be slow.
	maxTimerLag = 10 * time.Millisecond
)

// hedgePlan says when the duplicate of a request is sent. The zero value means never.
type hedgePlan struct {
	// isEarly sends it together with the request.
	isEarly       bool
	delay, median time.Duration
	// isSteady is true if latencies vary so little that twice the median means a lost packet.
	isSteady bool
}

func (r *read) planHedge() hedgePlan {
	p := r.policy
	estimate := p.selectEstimator(r.call).GetEstimate()
	if p.hedging == config.HedgingOff || r.hasHedged || r.call.IsLastAttempt || estimate.SampleCount < minSampleCount {
		return hedgePlan{}
	}
	p.hedgeBudget.deposit()
	p.spuriousHedgeBudget.deposit()
	if r.mayHedgeSlowStart() {
		p.slowStartBudget.deposit()
	}

	overdue := max(estimate.Median+max(estimate.Median/10, 4*estimate.Spread), cmp.Or(r.call.MinHedgeDelay, minOverdueDelay))
	// A late hedge ends overdue-Slack after the page's slowest reply. A fifth of the page's latency is tolerated.
	isCostly := r.call.IsBulk() || r.call.expectsLargeReply()
	isEarly := p.hedging == config.HedgingEarly && !isCostly && overdue-r.call.Slack > (estimate.Median+r.call.Slack)/5
	if isCostly || !p.spuriousHedgeBudget.hasToken() {
		overdue *= farOverdueFactor
	}
	return hedgePlan{isEarly: isEarly, delay: max(overdue, r.call.Slack-overdue), median: estimate.Median, isSteady: estimate.Spread < estimate.Median/8}
}

// hedgeIfDue sends the late hedge. timerLag is the lateness of the check that calls it.
func (x *exchange) hedgeIfDue(timerLag time.Duration) {
	// A large reply that is still arriving would only share its link with the duplicate.
	waited := x.silence
	current := x.original.getProgress()
	if !x.call.expectsLargeReply() && current.stepCount == 0 {
		waited = x.age
	}
	if x.hasHedged || x.plan.delay == 0 || waited < x.plan.delay || timerLag > maxTimerLag || current.queuedCount > 0 || current.suspensionCount > 0 {
		return
	}
	hasToken := x.policy.hedgeBudget.withdraw()
	if !hasToken {
		return
	}
	if !x.startHedge() {
		x.policy.hedgeBudget.refund()
	}
}

// hedgeBeforeTimeout sends one more hedge once two thirds of the timeout are spent. The original and its first hedge may both have taken
// connections that had died unnoticed, which the pool has replaced by now, and a source without samples has had no hedge at all.
// The retry budget pays for it, because the read would otherwise fail.
func (x *exchange) hedgeBeforeTimeout() {
	p := x.policy
	if x.hasFinalHedge || x.isProbe || x.silence < p.timeout*2/3 || x.age < max(2*x.plan.delay, minFinalHedgeDelay) ||
		x.call.IsLastAttempt || p.hedging == config.HedgingOff {
		return
	}
	if current := x.original.getProgress(); current.queuedCount > 0 || current.suspensionCount > 0 || !p.retryBudget.withdraw() {
		return
	}
	x.hasFinalHedge = x.startHedge()
	if !x.hasFinalHedge {
		p.retryBudget.refund()
	}
}

func (x *exchange) startHedge() (isSent bool) {
	isSent = x.sendHedge(&request{isHedge: true})
	x.hasHedged = x.hasHedged || isSent
	return isSent
}

// sendHedge sends hedge, unless it would have to wait in the queue or the source is timing out.
func (x *exchange) sendHedge(hedge *request) (isSent bool) {
	p := x.policy
	if p.breaker.hasTimedOut() {
		return false
	}
	admitted, isAdmitted := p.queue.tryAcquire(&x.call)
	if isAdmitted {
		p.metrics.hedges.Inc()
		x.hedge = hedge
		x.addRequest(x.hedge, admitted)
		go x.runRequest(x.hedge)
	}
	return isAdmitted
}

// evaluateHedge learns from a successful exchange whether late hedges pay.
func (x *exchange) evaluateHedge(winner result) {
	p := x.policy
	switch {
	case winner.isHedge:
		p.metrics.hedgeWins.Inc()
	case x.hedge != nil && !x.plan.isEarly && time.Since(x.hedge.grant.time) < x.plan.median/2:
		p.spuriousHedgeBudget.charge()
	case x.plan.isSteady && time.Since(x.original.grant.time) >= 2*x.plan.median:
		// A retransmission, which an earlier hedge would have beaten. One of 200 nodes sends a source so few
		// requests that deposits alone would take twelve minutes to allow hedges again.
		p.spuriousHedgeBudget.refund()
	}
}
