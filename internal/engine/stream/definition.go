// Package stream drives the iterator of one source. It sends the planned reads side by side, validates what every kind
// of source must keep, and applies the residual filter while a reply streams in.
//
// It never decides that a row was consumed. What a Reader returns is a function of its start, its demands and the
// source's replies, and never depends on a clock or on the order in which replies arrive.
package stream

import (
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// shortFilterBytes is the part of a filter that the fixed overhead of a request covers.
	shortFilterBytes = 4 << 10
	// minGatewayCompressionRatio holds for a long filter, which repeats each value for several fields.
	minGatewayCompressionRatio = 8
)

// Definition identifies a stream of rows.
type Definition struct {
	iterator.Contract
	Connector        source.Connector
	Pushed, Residual query.Filter
	// GetMatcher returns Residual compiled, or nil if that accepts every row. Streams can share the result.
	GetMatcher func() *match.Matcher
	// SourceCount is the number of streams that the caller may hold at once. They share a bound on memory.
	SourceCount int
	// OmitsContent gives a match no ID, and as its Fields only the result of match.Matcher.SummarizeRow.
	OmitsContent bool
	Rules
	// FormatPin, if set, restricts the replies to one source.StreamFormat.
	FormatPin *FormatPin
	// OnlyDemand, if set, is the demand and the goal after which the caller closes the stream. A fixed page then retains few matches
	// beyond them, if it was requested before any reply. So a position that is not where it was expected costs at most one further read.
	OnlyDemand *iterator.Demand

	// The remaining fields concern only a source behind a gateway. MaxContinuationBytes is the space that the token reserves.
	PinnedQuery          PinnedQuery
	MaxContinuationBytes int
	// GatewaySettings, if set, is the source.Capabilities.GatewaySettings that the walk has pinned.
	GatewaySettings string
	// ScopeLog, if set, receives the scopes of the replies.
	ScopeLog *source.ScopeLog
}

// PinnedQuery holds the inputs from which the first page of a walk has bound Filter. A gateway is sent those, and any conjuncts that
// Definition.Pushed has besides. The zero value belongs to no walk.
type PinnedQuery struct {
	Query      *query.Query
	SourceName string
	Schema     query.Schema
	Filter     query.Filter
	// IsSchemaAssumed is set by a gateway that relays a site.Filter with that flag.
	IsSchemaAssumed bool
}

// Rules holds the members of source.PageRequest that the first page of a walk has fixed.
type Rules struct {
	KeepsSourceOrder, UsesContract                 bool
	KeyRules                                       source.KeyRules
	RuleRevision                                   source.RuleRevision
	MaxFileMemoryBytes, MaxFileBytes, MaxTextBytes int
	MaxHintBytes                                   int
}

// SetFilters sets the filters of d. getMatcher compiles residual.
func (d *Definition) SetFilters(pushed, residual query.Filter, getMatcher func() *match.Matcher) {
	d.Pushed, d.Residual, d.GetMatcher = pushed, residual, getMatcher
	d.IsFiltered = residual.Kind != query.KindTrue
}

// BuildRequest returns the request of read.
func (d *Definition) BuildRequest(read *iterator.Read) source.PageRequest {
	request := source.PageRequest{
		Filter: d.BuildFilter(read), Residual: d.Residual, Order: d.Order, Cursor: read.Cursor, Limit: read.Limit,
		OmitsContent: d.OmitsContent, ReadsSequentially: d.Capabilities.ReadsSequentially,
		KeepsSourceOrder: d.KeepsSourceOrder, UsesContract: d.UsesContract, KeyRules: d.KeyRules, RuleRevision: d.RuleRevision,
		MaxFileMemoryBytes: d.MaxFileMemoryBytes, MaxFileBytes: d.MaxFileBytes, MaxTextBytes: d.MaxTextBytes,
		UsesRangeCursors: d.Capabilities.IsRangeCursorType(d.CursorType),
	}
	if d.Class == iterator.ClassKeyset && d.Order != source.OrderSource && !read.IsReversed {
		request.MaxHintBytes = max(min(d.MaxHintBytes, d.Capabilities.MaxHintBytes), 0)
	}
	switch {
	case !read.IsReversed:
	case d.Order == source.OrderOldest:
		request.Order = source.OrderNewest
	default:
		request.Order = source.OrderOldest
	}
	if !d.needsMatches(read) { // The connector can then spare the downloads for each row.
		request.Residual, request.OmitsContent = query.Filter{Kind: query.KindTrue}, true
	}
	return request
}

// needsMatches reports whether the rows of read are tested. iterator.ScannedRow.ContentHash depends on the result.
func (d *Definition) needsMatches(read *iterator.Read) bool {
	return !read.OmitsMatches || d.Class == iterator.ClassUnordered
}

// EstimateRows returns about how many rows the source sends for missingRowCount rows.
func (d *Definition) EstimateRows(missingRowCount int64) int64 {
	if d.Capabilities.FixedPageSize {
		return max(missingRowCount, int64(d.Capabilities.MaxPageSize))
	}
	return max(missingRowCount, 1)
}

// EstimateFilterBytes returns the memory that the encoding of a long pushed filter takes during one request.
func (d *Definition) EstimateFilterBytes() int64 {
	byteCount := int64(max(d.Pushed.EstimateJSONBytes()-shortFilterBytes, 0))
	if d.Capabilities.AppliesWholeFilter {
		return byteCount / minGatewayCompressionRatio
	}
	return 2 * byteCount // A buffer that has grown has unused capacity.
}
