// Package scan reads one source from a position: it sizes the requests, validates the replies, applies the residual
// filter, and finds the position again after rows moved or a cursor expired.
//
// One rule holds throughout: a row is passed without delivery only if its key, or its place before the anchor, proves that
// it was consumed. Doubt ends in rows that are marked as possible repeats, or in source_changed.
//
// What a Stream returns is a function of its start position, its demands and the source's replies. It never depends on a
// clock or on the order in which replies arrive.
package scan

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxRereadTies is the longest run of ties that a seekable stream reads again on each request. A longer one is followed
// by cursor, which takes a second request and space in the token.
const maxRereadTies = 32

// Read describes one request to the Transport.
type Read struct {
	// Sequence orders the reads that a stream has offered: the stream needs a lower one sooner. It is 0 for a read that the
	// stream waits for.
	Sequence int
	// RowCount is the number of rows that the reply is expected to hold.
	RowCount int
}

// Transport decides when requests are sent and accounts for memory. It is safe for concurrent use.
type Transport interface {
	// Execute runs attempt once or more, possibly concurrently, and returns the result of one run. It releases the others.
	Execute(ctx context.Context, read Read, attempt func(context.Context) (*Reply, error)) (*Reply, error)
	// Reserve accounts for byteCount more bytes. An error aborts the attempt and is returned by Stream.Next.
	Reserve(byteCount int) error
	// Release returns bytes that Reserve accounted for.
	Release(byteCount int)
	// LimitRetainedBytes returns how many bytes of matches a reply may keep, which is at most byteCount.
	LimitRetainedBytes(byteCount int) int
}

// Method says how a source is read.
type Method struct {
	position.Layout
	Order source.Order
	// Ordering is the declared order of the rows in Order.
	Ordering source.Ordering
}

// Definition identifies a stream of rows.
type Definition struct {
	Method
	Connector    source.Connector
	Capabilities source.Capabilities
	// RangePushdown is how the source applies a range on the field of Ordering.
	RangePushdown query.Pushdown
	// PushesRangeEnd is true if it also applies the bound that ends a range.
	PushesRangeEnd   bool
	Pushed, Residual query.Filter
	// GetMatcher returns Residual compiled, or nil if that accepts every row. Streams can share the result.
	GetMatcher func() *match.Matcher
	// Window is the number of rows at whose multiples the requests of a filtered stream end.
	Window int
	// SourceCount is the number of streams that the reader may hold at once. They share a bound on memory.
	SourceCount      int
	MaxHistoryLength int
	// KeepsSourceOrder forbids a gateway to read its source in an order that it can seek in.
	KeepsSourceOrder bool
	// OmitsContent gives a match no ID, and as its Fields only the JSON value of its time.
	OmitsContent bool
	// IsOptional is true if the page can go on without this source.
	IsOptional bool
}

// IsFiltered reports whether the stream can hold rows that do not match.
func (d *Definition) IsFiltered() bool {
	return d.Residual.Kind != query.KindTrue || d.Capabilities.ProgressMarkers
}

// getKeyType returns the type of the field of Ordering, or zero if there is none but the id.
func (d *Definition) getKeyType() query.FieldType {
	if d.Order != source.OrderSource {
		return query.Time
	}
	if field, isDeclared := d.Capabilities.Schema.Find(d.Ordering.Field); isDeclared && d.Ordering.Field != source.IDField {
		return field.Type
	}
	return 0
}

// isOrderedByID reports whether the ids alone order the stream. A keyword that orders it is prefixed to them.
func (d *Definition) isOrderedByID() bool { return d.Class == position.Ordered && !d.HasKey }

// hasStableCursors reports whether a cursor stays between the same rows when others are inserted or deleted.
func (d *Definition) hasStableCursors() bool { return d.CursorType == source.CursorKeyset }

func (d *Definition) buildRules() position.Rules {
	return position.Rules{
		Layout: d.Layout, MaxHistoryLength: d.MaxHistoryLength,
		MaxRereadTies: int64(min(maxRereadTies, d.Capabilities.MaxPageSize/2)),
		CanSeekTail:   d.RangePushdown == query.PushdownExact && !d.Capabilities.ConjunctionsOnly,
	}
}

// EstimateRows returns about how many rows the source sends for missingRows rows after start.
func (d *Definition) EstimateRows(start *position.Position, missingRows int64) int64 {
	if !d.IsAddressable() {
		missingRows += min(max(start.Hint.Skip, 0), int64(d.Window))
	}
	return max(missingRows, int64(d.clampLimit(missingRows)))
}

func (d *Definition) clampLimit(limit int64) int {
	if d.Capabilities.FixedPageSize {
		return d.Capabilities.MaxPageSize
	}
	return int(min(max(limit, 1), int64(d.Capabilities.MaxPageSize)))
}
