package gateway

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/admission"
	"github.com/fedsearch/fedsearch/internal/source"
)

// minParserBacklog waiting replies seldom occur by chance.
const minParserBacklog = 4

func (u *upstream) selectLoad(class scheduler.Class) *admission.SourceLoad {
	if class == scheduler.ClassPage {
		return &u.pageLoad
	}
	return &u.bulkLoad
}

// countBacklog is admission.SourceLoad.CountBacklog. It counts the streams that wait for memory or to be parsed, or at a large source.
func (u *upstream) countBacklog(activeCount int) int {
	if u.isLarge() && activeCount > maxLargeStreamCount {
		return activeCount
	}
	return int(u.leaseWaiterCount.Load()) + u.countWaitingReplies()
}

func (u *upstream) countWaitingReplies() int {
	if counter, hasBacklog := source.As[source.BacklogCounter](u.connector); hasBacklog {
		return counter.CountWaitingReplies()
	}
	return 0
}

// hasParserBacklog reports whether the replies of a source of r wait for a processor, which the gate does not see as lag.
func (r *siteReply) hasParserBacklog() bool {
	for index := range r.streams {
		if target := r.streams[index].upstream; target != nil && target.countWaitingReplies() >= minParserBacklog {
			return true
		}
	}
	return false
}

// admit returns nil once the process has CPU for the request, and the caller then calls recordCosts. It follows the decoding, which costs
// little beside the streams, and which gives the rank and the sources. Once the body is read, ctx also ends if the node leaves.
func (r *siteReply) admit(ctx context.Context) error {
	if r.gateway.gate == nil {
		return nil
	}
	loads := make([]*admission.SourceLoad, 0, len(r.streams))
	for index := range r.streams {
		if current := &r.streams[index]; current.upstream != nil {
			loads = append(loads, current.upstream.selectLoad(current.asked.Class))
		}
	}
	return r.gateway.gate.AdmitSiteRequest(ctx, r.request.Rank, loads)
}

// recordCosts reports the CPU time of a reply that has ended.
func (r *siteReply) recordCosts() {
	if r.gateway.gate == nil {
		return
	}
	for index := range r.streams {
		if ended := &r.streams[index]; ended.upstream != nil {
			work := ended.work.GetTotals()
			cost := admission.EstimateStreamCost(work.RequestCount, ended.sent.RowCount, work.ByteCount)
			r.gateway.gate.EndStream(ended.upstream.selectLoad(ended.asked.Class), cost)
		}
	}
}
