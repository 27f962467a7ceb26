package scheduler

import (
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// slowStartHedgeRatio bounds the hedges of large replies in slow start, which come in bursts. journal/decisions/slow-start.md has the measurements.
const (
	slowStartHedgeRatio = 0.15
	slowStartHedgeBurst = 20
)

// mayHedgeSlowStart is true for a page's large reply, from a source without limits whose attempts take one request each.
func (r *read) mayHedgeSlowStart() bool {
	p := r.policy
	return !r.call.IsBulk() && r.call.ExpectedBytes >= network.MinBulkBytes && p.limits == config.Limits{} && !p.hasContinuations.Load()
}

// CanHedgeSlowStart implements source.SlowStartHedger.
func (r *request) CanHedgeSlowStart() bool {
	x := r.exchange
	return !r.isHedge && x.plan.delay > 0 && x.mayHedgeSlowStart() && x.policy.slowStartBudget.hasToken()
}

// HedgeSlowStart implements source.SlowStartHedger. The read can still get a late hedge, since both requests may take a path that has failed.
func (r *request) HedgeSlowStart() {
	x := r.exchange
	x.mutex.Lock()
	defer x.mutex.Unlock()
	p := x.policy
	if x.hasEnded || x.isProbe || x.hedge != nil || !r.CanHedgeSlowStart() || !p.slowStartBudget.withdraw() {
		return
	}
	if !x.sendHedge(&request{isHedge: true, isSlowStartHedge: true}) {
		p.slowStartBudget.refund()
	}
}

// IsSlowStartHedge implements source.SlowStartHedger.
func (r *request) IsSlowStartHedge() bool { return r.isSlowStartHedge }
