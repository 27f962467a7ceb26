package gateway

import (
	"context"
	"errors"
	"math"
	"sync"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// defineStream sets the stream that the request reads, and its start. The source gets the requests that an engine would send it.
func (x *exchange) defineStream() error {
	target, asked := x.upstream, x.request
	schema := target.capabilities.Schema
	if asked.ProgressMarkers && !asked.Markup {
		schema = schema.RemoveMarkupTraits()
	}
	filter, filterErr := query.DecodeGatewayFilter(asked.Filter, schema)
	bounds, boundsErr := query.DecodeFilter(asked.Range, target.capabilities.Schema)
	clientResidual, residualErr := query.DecodeGatewayFilter(asked.Residual, schema)
	err := errors.Join(filterErr, boundsErr, residualErr)
	if err != nil {
		return source.Errorf(api.SourceReconfigured, "%v; the engine's entry must have the fields that --print-sources prints", err)
	}
	pinned := plan.Source{
		MarkerPageSize: asked.MarkerPageSize, MaxFileMemoryBytes: asked.MaxFileMemoryBytes,
		ContentLimits: plan.ContentLimits{MaxFileBytes: asked.MaxFileBytes, MaxTextBytes: asked.MaxTextBytes},
	}
	if failure := pinned.CheckFileLimit(target.capabilities.FileLimit); failure != nil {
		return failure
	}
	if asked.ProgressMarkers && !asked.AnyOrder { // The client's walk began with token format 1, and keeps its grammar.
		filter = applyGrammar1(filter)
	}
	x.codec, x.start, err = target.openCursor(filter, asked)
	if err != nil {
		return err
	}
	x.definition = x.codec.definition
	x.definition.KeyRules = asked.KeyRules
	x.definition.SetContract(asked.UsesContract, asked.Sequential)
	if x.usesEarlierKeys() {
		x.definition.KeyRules = source.KeyRulesFormat3
	}
	x.applyRange(bounds)
	x.definition.Connector = pinned.PinRequestSettings(x.definition.Connector)
	if asked.NeedsCurrentScope {
		x.definition.Connector = x.scopeLog.WrapConnector(x.definition.Connector)
	}
	if getMatcher := x.definition.GetMatcher; clientResidual.Kind != query.KindTrue {
		// The client's filter reads the other readings of a row too.
		x.definition.GetMatcher = sync.OnceValue(func() *match.Matcher { return getMatcher().KeepReadings() })
	}
	x.connector = &requestConnector{
		Connector: x.definition.Connector, heartbeat: &x.heartbeat, clientResidual: clientResidual, omitsContent: asked.OmitsContent,
		getMatcher: x.definition.GetMatcher, positionFields: x.definition.Ordering.ListPositionFields(), ordering: x.definition.Ordering, keyType: query.Time,
	}
	if field, isDeclared := target.capabilities.Schema.Find(x.definition.Ordering.Field); isDeclared && x.definition.Order == source.OrderSource {
		x.connector.keyType = field.Type
	}
	x.definition.Connector = x.connector
	if asked.MarkerPageSize > 0 && !x.codec.layout.hasFormat1Markers {
		x.codec.markerWindow = plan.ComputeMarkerWindow(&x.definition, asked.MarkerPageSize)
	}
	if asked.ProgressMarkers {
		x.markers = newMarkerSelector(x.codec.markerWindow)
	}
	if asked.MarkerIDs && (asked.Order != source.OrderSource || x.definition.Class == position.Seekable) {
		x.connector.namedMarkers = x.markers
	}
	return nil
}

// applyGrammar1 returns filter as query.Grammar1 binds it. The protocol does not say whether a predicate is lenient.
func applyGrammar1(filter query.Filter) query.Filter {
	return filter.MapPredicates(func(leaf query.Filter) query.Filter {
		strict := *leaf.Predicate
		strict.IsLenient, strict.IsLenientAtSource = false, false
		return query.NewFilter(strict)
	})
}

// applyRange pushes as much of bounds as the source applies. The rest must not become a residual filter: the client takes a marker
// beyond its range for proof that it has received every match before that marker. Rows before the range are safe to omit.
func (x *exchange) applyRange(bounds query.Filter) {
	bounds = bounds.MapPredicates(func(leaf query.Filter) query.Filter {
		bound := *leaf.Predicate
		bound.IsRangeBound = true // The source may be another gateway.
		return query.NewFilter(bound)
	})
	pushed, _ := plan.SplitFilter(bounds, x.definition.Capabilities.Schema, x.definition.Connector)
	if !x.definition.Capabilities.AllowsRanges(x.definition.UsesContract) {
		pushed = query.Filter{}
	}
	x.definition.Pushed = query.And(x.definition.Pushed, pushed)
	if pushed.Kind != query.KindTrue || bounds.Kind != query.KindPredicate || x.request.Order == source.OrderSource {
		return
	}
	key := position.NewTimeKey(bounds.Predicate.Time, x.definition.Ordering.IsDescending)
	start, hasLiteral := scan.BuildBound(x.definition.Ordering, query.Time, key, false)
	if hasLiteral && bounds.Predicate.Field == start.Field && bounds.Predicate.Operator == start.Operator {
		x.firstKey = key
	}
}

// search returns the reply to the request, after at most maxRequestCount requests to the source.
func (x *exchange) search(ctx context.Context, maxRequestCount int) (*reply, error) {
	if len(x.request.Locators) > 0 {
		return x.fetchLocatedRows(ctx)
	}
	s := &scanner{exchange: x, position: x.start, limit: min(x.request.Limit, native.GatewayPageSize)}
	s.stream = scan.NewStream(x.definition, x, x.start, position.FirstKey)
	result, err := s.readReply(ctx, maxRequestCount)
	format, err := x.checkStreamFormat(err)
	if err != nil {
		return nil, err
	}
	result.streamFormat = format
	// The node's entry may have been printed before the source lost its ranges, or by a release without the declaration.
	result.isUnverified = result.isUnverified || x.upstream.capabilities.IsUnverified ||
		x.request.UsesContract && x.definition.Class == position.Unordered
	return result, nil
}

// isEmpty reports whether the filter rejects every row, so that the source need not be asked.
func (x *exchange) isEmpty() bool {
	return x.definition.Pushed.Kind == query.KindFalse || x.definition.Residual.Kind == query.KindFalse
}

// count returns the number of matches, or nil if there is no cheap way to know. Where the source counts only a
// superset, the matches among its first rows give the number itself or their share.
func (x *exchange) count(ctx context.Context) (*api.HitCount, error) {
	if x.definition.Residual.Kind == query.KindTrue && !x.isEmpty() {
		return x.countPushed(ctx)
	}
	x.request.Limit = native.GatewayPageSize
	x.request.Locators = nil
	x.definition.KeepsSourceOrder = false // It would select the narrower filters of token format 1.
	x.connector.omitsContent = true
	sample, err := x.search(ctx, config.MinScanRequests)
	if err != nil {
		return nil, err
	}
	if sample.nextCursor == "" {
		return &api.HitCount{Count: int64(len(sample.rows)), Exact: true}, nil
	}
	mayBeExact := store.IsPushedKeywordFilter(x.definition.Pushed, x.definition.Residual)
	if sample.matchCount == 0 && !mayBeExact { // An estimate of zero would pass for a search without results.
		return nil, nil
	}
	superset, err := x.countPushed(ctx)
	if superset != nil && superset.Exact && mayBeExact {
		return superset, nil
	}
	if superset == nil || sample.matchCount == 0 {
		return nil, err
	}
	return &api.HitCount{Count: int64(math.Round(float64(superset.Count) * float64(sample.matchCount) / float64(sample.scannedRowCount)))}, nil
}

func (x *exchange) countPushed(ctx context.Context) (*api.HitCount, error) {
	counter, canCount := source.As[source.Counter](x.upstream.connector)
	if !canCount {
		return nil, nil
	}
	count, err := scheduler.Execute(ctx, x.upstream.policy, scheduler.Call{Caller: x.call.Caller, Class: scheduler.ClassBackground},
		func(ctx context.Context) (api.HitCount, error) {
			return counter.CountRows(x.heartbeat.monitorProgress(ctx), x.definition.Pushed)
		})
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return &count, nil
}
