package gateway

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxReplyDuration bounds a count, unless source_timeout is longer.
const maxReplyDuration = time.Minute

// sendCount serves a stream with a CountMode.
func (s *siteStream) sendCount(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(s.reply.relay.ShareCounts(ctx), s.reply.generation.getMaxReplyDuration())
	defer cancel()
	count, err := s.count(ctx)
	if err != nil {
		return err
	}
	s.hasEnded = true
	return s.reply.sendFrame(&site.Frame{
		StreamIndex: s.index, Batch: &iterator.Batch{IsLast: true}, HitCount: count, End: &site.StreamEnd{Work: s.work.GetTotals()},
	}, true)
}

// count returns the number of matches, or nil if there is no cheap way to know. Where the source counts only a
// superset, the matches among its first rows give the number itself or their share.
func (s *siteStream) count(ctx context.Context) (*api.HitCount, error) {
	switch asked := s.definition; {
	case isEmpty(asked):
		return &api.HitCount{Exact: true}, nil
	case !asked.IsFiltered:
		return s.countPushed(ctx, asked.Pushed)
	case s.asked.CountMode == site.CountStream:
		count, err := s.countPushed(ctx, asked.Pushed)
		if count != nil {
			count.Exact = false // Only a scan tells the matches and the unread rows.
		}
		return count, err
	}
	connector := s.definition.Connector
	method := plan.ListMethods(connector, source.OrderSource)[0]
	definition := plan.DefineUnfilteredStream(connector, method, plan.NeedsGuard(connector, method))
	definition.SetFilters(s.definition.Pushed, s.definition.Residual, s.definition.GetMatcher)
	definition.Rules, definition.OmitsContent = s.asked.Rules, true
	sample, err := s.readSample(ctx, definition)
	if err != nil || sample.HasEnded {
		return &api.HitCount{Count: sample.MatchCount, Exact: true}, err
	}
	mayBeExact := store.IsPushedKeywordFilter(definition.Pushed, definition.Residual)
	if sample.MatchCount == 0 && !mayBeExact { // An estimate of zero would pass for a search without results.
		return nil, nil
	}
	superset, err := s.countPushed(ctx, definition.Pushed)
	if superset != nil && superset.Exact && mayBeExact {
		return superset, nil
	}
	if superset == nil || sample.MatchCount == 0 {
		return nil, err
	}
	matchShare := float64(sample.MatchCount) / float64(sample.RowCount)
	return &api.HitCount{Count: int64(math.Round(float64(superset.Count) * matchShare))}, nil
}

// readSample scans the first replies of definition.
func (s *siteStream) readSample(ctx context.Context, definition *stream.Definition) (sample iterator.Progress, err error) {
	s.call.Class = scheduler.ClassScan
	reader, err := stream.NewReader(definition, &s.transport, iterator.Start{})
	if err != nil {
		return sample, err
	}
	replyRowCount := max(definition.Window, definition.Capabilities.MaxLimit) / max(definition.Capabilities.RowCost/2, 1)
	for range config.MinScanRequests {
		demand := iterator.Demand{MinRowCount: sample.RowCount + int64(max(replyRowCount, 1))}
		for reader.CountMissingRows(demand) > 0 {
			batch, err := reader.Next(ctx, demand)
			if err != nil {
				return sample, err
			}
			sample.AddBatch(batch)
			s.Release(batch.ByteCount)
			if !batch.IsPipelined && !batch.IsLast && batch.RowCount == 0 {
				break
			}
		}
		if sample.MatchCount >= native.GatewayPageSize {
			break
		}
	}
	return sample, nil
}

func (s *siteStream) countPushed(ctx context.Context, pushed query.Filter) (*api.HitCount, error) {
	counter, canCount := site.FindCounter(s.definition, s.asked.CountMode)
	if relayed, isRelayed := counter.(*site.Counter); isRelayed {
		relayed.Overlays = s.asked.Overlays
	}
	if !canCount {
		return nil, nil
	}
	call := scheduler.Call{Caller: s.call.Caller, Class: scheduler.ClassBackground}
	count, err := execute(ctx, &s.transport, call, func(ctx context.Context) (api.HitCount, error) {
		return counter.CountRows(ctx, pushed)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return &count, nil
}
