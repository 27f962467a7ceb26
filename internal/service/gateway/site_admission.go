package gateway

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/admission"
)

func (u *upstream) selectLoad(class scheduler.Class) *admission.SourceLoad {
	if class == scheduler.ClassPage {
		return &u.pageLoad
	}
	return &u.bulkLoad
}

// admitSiteRequest returns nil once the process has CPU for request. It follows the decoding, which costs little beside the streams,
// and which gives the rank and the sources. Once the body is read, ctx also ends if the node leaves.
func (g *Gateway) admitSiteRequest(ctx context.Context, request *site.Request, current *generation) error {
	if g.gate == nil {
		return nil
	}
	loads := make([]*admission.SourceLoad, 0, len(request.Streams))
	for index := range request.Streams {
		if target := current.upstreamByName[request.Streams[index].SourceName]; target != nil {
			loads = append(loads, target.selectLoad(request.Streams[index].Class))
		}
	}
	return g.gate.AdmitSiteRequest(ctx, request.Rank, loads)
}

// recordCosts reports the CPU time of a reply that has ended.
func (r *siteReply) recordCosts() {
	if r.gateway.gate == nil {
		return
	}
	costs := make([]admission.StreamCost, 0, len(r.streams))
	for index := range r.streams {
		if ended := &r.streams[index]; ended.upstream != nil {
			work := ended.work.GetTotals()
			costs = append(costs, admission.StreamCost{
				Load: ended.upstream.selectLoad(ended.asked.Class), Cost: admission.EstimateStreamCost(work.RequestCount, ended.sent.RowCount, work.ByteCount),
			})
		}
	}
	r.gateway.gate.RecordStreamCosts(costs)
}
