package gateway

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/connector/common/overlay"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/engine/token/legacy"
	"github.com/fedsearch/fedsearch/internal/source"
)

// convertEarlierCursor replaces s.start, which has iterator.KindGatewayCursor, by the start of the same rows in a
// stream of connector. It sets IsGuarded and HasEarlierKeys of s.wrapping, and returns the method of that stream.
func (s *siteStream) convertEarlierCursor(
	ctx context.Context, connector source.Connector, defineStream func(iterator.Method, bool) *stream.Definition,
) (iterator.Method, error) {
	converted, err := legacy.ConvertGatewayPosition(s.start.Continuation, &legacy.Upstream{
		Connector: connector, Planned: s.asked.Method, StreamFormat: s.format, Define: defineStream,
		DefineStored: func(method iterator.Method, isGuarded bool) *stream.Definition {
			definition, inner := defineStream(method, isGuarded), s.upstream.connector
			definition.Pushed = overlay.TranslateFilter(definition.Pushed, connector, inner)
			definition.Residual = overlay.TranslateFilter(definition.Residual, connector, inner)
			return definition
		},
		Scan: func(
			definition *stream.Definition, start iterator.Continuation, minRowCount int64, yield func(*iterator.Batch) bool,
		) error {
			return s.scanBatches(ctx, definition, start, minRowCount, yield)
		},
	})
	s.start.Continuation, s.startsAtEnd = converted.Continuation, converted.IsAtEnd
	s.wrapping.IsGuarded, s.wrapping.HasEarlierKeys = converted.IsGuarded, converted.HasEarlierKeys
	return converted.Method, err
}

// scanBatches implements legacy.Upstream.Scan. No continuation holds its progress, so the limits of a reply do not
// apply.
func (s *siteStream) scanBatches(
	ctx context.Context, definition *stream.Definition, start iterator.Continuation, minRowCount int64,
	yield func(*iterator.Batch) bool,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, err := stream.NewReader(definition, &s.transport, iterator.Start{Continuation: start})
	if err != nil {
		return err
	}
	for demand := (iterator.Demand{MinRowCount: minRowCount}); ; {
		batch, err := reader.Next(ctx, demand)
		if err != nil {
			return err
		}
		needsMore := yield(batch)
		s.Release(batch.ByteCount)
		if !needsMore || batch.IsLast {
			return nil
		}
		for reader.CountMissingRows(demand) == 0 {
			demand.MinRowCount *= 4
		}
	}
}
