// Package scan is the planner of one source's reads. It sizes the requests, splits a long read into ranges or offsets that are
// read side by side, validates the replies and applies the residual filter.
//
// It never decides that a row was consumed. It shows each reply to package verify, or for a stream without a key to package
// unordered, and looks for a better hint when they do not find the position there.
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

// maxParallelReads bounds the reads that one stream offers to its Transport at once.
const maxParallelReads = 128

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
	KeyRules         source.KeyRules
	// UsesContract is that of source.PageRequest. SetContract sets it.
	UsesContract bool
	// HasUnusedRanges is true if the stream is ordered, and its source applies ranges but does not declare null_keys.
	HasUnusedRanges bool
	// OmitsContent gives a match no ID, and as its Fields only the JSON value of its time.
	OmitsContent bool
	// StartsAtFirstRow is true if the walk has not started at a time or turned around.
	StartsAtFirstRow bool
	// CanTurn is true if the walk offers previous pages, IsBackward if it reads one, and HasStartTime if it has started at a time.
	CanTurn, IsBackward, HasStartTime bool
	// StartKey is the key of the start time in the user's order, if HasStartTime.
	StartKey position.Key
	// MayStartInsideRun is true if the page may start between two ties of this stream.
	MayStartInsideRun bool
	// HasTail is true if rows without a time may end the order "oldest", also once no row has a time.
	HasTail bool
	// HadNoTime is true if all rows lacked a time, and so ended the order "newest", before the walk turned around.
	HadNoTime bool
	// MaxHeadKey, if it has a value, bounds the key of the first row of a stream that was seen, but has no consumed row.
	MaxHeadKey position.Key
	// IsReopened is true if the stream is read for the row list of a bookmark, whose page has already checked the ranges.
	IsReopened bool
	// IsOptional is true if the page can go on without this source.
	IsOptional bool
	// HasTightQuota and MaxConcurrency come from the source's declared limits. Under a tight quota the stream reads full replies,
	// one after another. MaxConcurrency is zero if there is none.
	HasTightQuota  bool
	MaxConcurrency int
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

func (d *Definition) getMaxParallelReads() int {
	switch {
	case d.HasTightQuota:
		return 1
	case d.MaxConcurrency > 0:
		return min(d.MaxConcurrency, maxParallelReads)
	}
	return maxParallelReads
}

func (d *Definition) buildRules() position.Rules {
	capabilities := &d.Capabilities
	rules := position.Rules{
		Layout: d.Layout, MaxPageSize: capabilities.MaxPageSize, MaxHistoryLength: d.MaxHistoryLength,
		HasFixedTies:   d.Class == position.Keyset || capabilities.ReversesTies,
		HasMovableTies: d.Class == position.Seekable && capabilities.HasMovableTies(),
		CanSeekTail:    d.RangePushdown == query.PushdownExact && !capabilities.ConjunctionsOnly,
	}
	switch {
	case d.Class == position.Unordered || d.Class == position.Keyset || d.Order != source.OrderSource && !capabilities.OrdersTiesByID:
	case capabilities.ProgressMarkers && d.Class != position.Seekable: // The id of such a marker is a hash.
	case d.Ordering.IsDescending:
		rules.IDTrends = position.IDsFall | position.IDBytesFall
	default:
		rules.IDTrends = position.IDsRise | position.IDBytesRise
	}
	return rules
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
