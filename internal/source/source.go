// Package source defines the interface between the engine and a record system.
//
// A connector holds protocol code only. Timeouts, retries, rate limits, row limits, loop guards and the
// residual filter are applied around it.
package source

import (
	"context"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// Connector reads one source. It is safe for concurrent use, and opening it performs no I/O with the source.
type Connector interface {
	// Capabilities is constant for the life of the connector.
	Capabilities() Capabilities
	// FetchPage calls yield for each row after request.Cursor, in order, and returns the cursor that follows
	// the last row. A short or empty page is valid; only a cursor that is not Valid ends the stream.
	// It stops at the first error of yield and returns that error unchanged. After any error the caller
	// discards the yielded rows. Failures of the source are of type *Error.
	FetchPage(ctx context.Context, request PageRequest, yield func(*Row) error) (Cursor, error)
	// Close releases the connections once the requests in flight have ended.
	Close() error
}

// PredicateClassifier is implemented by a connector whose pushdown depends on the operator or the value.
// The engine uses the weaker of this result and the field's level.
type PredicateClassifier interface {
	// ClassifyPredicate must be a pure function of predicate and the configuration.
	ClassifyPredicate(predicate *query.Predicate) query.Pushdown
}

// ReadObserver is implemented by a wrapper that must also learn of the reads that bypass FetchPage, as those of a site do.
type ReadObserver interface {
	// ObserveRead receives the time to the first rows or to err, which is nil or an *Error.
	ObserveRead(duration time.Duration, hasRows bool, err error)
}

// PushdownExplainer is implemented by a connector that omits some inexact predicates, depending on the state of its server.
type PushdownExplainer interface {
	// LoadPushdownTest returns a function that is false for those predicates.
	LoadPushdownTest(ctx context.Context) (isPushed func(*query.Predicate) bool, err error)
}

// Counter is implemented by a connector that can count the rows that match a pushed filter.
type Counter interface {
	// CountRows returns errors.ErrUnsupported if this source gives no count.
	CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error)
}

// Warmer is implemented by a connector that can open connections before the first request.
type Warmer interface {
	// KeepWarm maintains the connection pool until ctx is done.
	KeepWarm(ctx context.Context)
}

// Order is the order of a source's rows, spelled as in the native source protocol.
type Order string

// The orders of a source. OrderOldest is ascending by the member "time", then by a stable tie-breaker, with
// rows that have no time first. OrderNewest is its reverse.
const (
	OrderSource Order = "source"
	OrderNewest Order = "newest"
	OrderOldest Order = "oldest"
)

// Cursor is a point in a source's stream. The empty string is a legal Value. The zero Cursor is the start of
// the stream in a request, and its end in a reply.
type Cursor struct {
	Value string
	Valid bool
}

// NewCursor returns a valid cursor that holds value.
func NewCursor(value string) Cursor { return Cursor{Value: value, Valid: true} }

// PageRequest asks for consecutive rows of the stream that Filter and Order define.
type PageRequest struct {
	// Filter holds only predicates that the connector declared pushable, and is never KindFalse.
	Filter query.Filter
	Order  Order
	Cursor Cursor
	// Limit is between 1 and Capabilities.GetMaxLimit, or MaxScanLimit.
	Limit int
	// MaxHintBytes, if positive, lets each cursor of a reply in a time order end in a hint of at most this size. See
	// Capabilities.SplitCursor. The rows do not depend on it, except for rows that were inserted during the walk.
	MaxHintBytes int
	// Locators, if not empty, replaces Cursor and Limit: the reply holds the rows with these values of Row.Locator, in any order
	// and each as the stream of Filter, Order and Residual gives it. It omits a row that is gone or no longer passes Filter,
	// and its cursor is not Valid. It requires Capabilities.HasLocators.
	Locators []string
	// Residual is an optional hint: the filter that the caller applies to the rows. A connector may yield a row
	// that fails it with only the id, the fields that it reads, the time and the field of OrderedBy.
	Residual query.Filter
	// OmitsContent is an optional hint: the caller only counts the rows, so one that passes Residual may be reduced likewise.
	OmitsContent bool
	// IsProbe is an optional hint: the request only checks the health of the source, and may wait briefly for those of others.
	IsProbe bool
	// RetainedFields are further fields that a reduced row must hold, because the caller derives the time from them.
	RetainedFields []string
	// KeepsSourceOrder is true if the walk began with token format 1. See NeedsFormat1Rows.
	KeepsSourceOrder bool
	KeyRules         KeyRules
	RuleRevision     RuleRevision
	// UsesContract is true if the walk began with token format 6.
	UsesContract bool
	// ReadsSequentially forbids a connector or a gateway to add ranges of its own.
	ReadsSequentially bool
	// UsesRangeCursors selects Capabilities.RangeCursors for Cursor and for the reply.
	UsesRangeCursors bool
	// StreamFormat, unless it is zero, is the format that the reply must have.
	StreamFormat StreamFormat
	// ReplyStreamFormat, if set, receives the format of the reply.
	ReplyStreamFormat *StreamFormat
	// MaxFileMemoryBytes, unless it is zero, replaces Environment.MaxFileMemoryBytes, as FileMemory describes.
	MaxFileMemoryBytes int
	// MaxFileBytes and MaxTextBytes make a gateway refuse the request if the FileLimit of its source is lower.
	MaxFileBytes, MaxTextBytes int
	// Memory, if set, is charged by a connector that buffers a reply. The charge ends when FetchPage returns.
	Memory MemoryAccount
	// IsUnverified, if set, receives true if the connector went on from Cursor without proof that no unread row precedes it.
	IsUnverified *bool
}

// NeedsFormat1Rows reports whether r belongs to an interleave that began with token format 1. Its row order depends on the
// number of rows between the matches, so an inexact Filter must return the same superset as it did with that format.
func (r *PageRequest) NeedsFormat1Rows() bool { return r.KeepsSourceOrder && r.Order == OrderSource }

// ListRequiredFields returns the fields that a reduced row holds besides its id and Ordering.ListPositionFields.
func (r *PageRequest) ListRequiredFields() []string {
	return append(r.Residual.ListFields(), r.RetainedFields...)
}

// MemoryAccount charges buffers to the node's limiter. It is safe for concurrent use.
type MemoryAccount interface {
	// Reserve accounts for byteCount more bytes. FetchPage returns its error unchanged.
	Reserve(byteCount int) error
}

// Row is one row of a reply. It and the bytes that it points to are valid only during the call of yield.
type Row struct {
	record.Record
	// Cursor resumes after this row. It is set if and only if the cursor type is CursorKeyset.
	Cursor []byte
	// Locator is a short name, of arbitrary bytes, by which PageRequest.Locators fetches this row again. A token holds one for
	// each row of a page, without the prefix that it shares with the previous one of its source. It is empty unless
	// Capabilities.HasLocators, and for a row that cannot be fetched this way.
	Locator []byte
	// Excluded marks a row that the source's owner found not to match. It holds only the id and the members of
	// Ordering.ListPositionFields. One from an owner has no JSON and no Locator.
	Excluded bool
	// IsMatch marks a row that the source's owner found to pass PageRequest.Residual, so the caller need not test it.
	IsMatch bool
	// OmittedBytes is the length of the JSON that the source's owner left out of an Excluded row.
	OmittedBytes int
	// MayRepeat marks a row that a gateway may have sent before.
	MayRepeat bool
	// PrecedesCopy marks a movable tie whose next row is a copy of it, so that a move can reorder the two. See Capabilities.HasMovableTies.
	PrecedesCopy bool
	// HasReversibleCursor is Capabilities.ReversesCursors for this row alone.
	HasReversibleCursor bool
	// ReleaseParser, unless nil, lets other replies be parsed while this row takes long to match. It is valid until yield returns.
	ReleaseParser func()
}

// GetByteCount returns the length of the row's JSON as the connector yielded it, which does not depend on the route.
func (r *Row) GetByteCount() int { return len(r.JSON) + r.OmittedBytes }

// Environment holds the node-wide settings that a connector needs to size its connection pool.
type Environment struct {
	// FleetSize is the number of engine nodes that share the source.
	FleetSize int
	// HasPeers is true if another node may be the source's owner.
	HasPeers bool
	// Timeout bounds the silence of the source during one read, retries included.
	Timeout time.Duration
	// MaxFileMemoryBytes bounds the memory for reading one file, or is 0 for no bound. A file that needs more is listed
	// as unsearchable, since every request for it would be refused. It follows from the configuration alone.
	MaxFileMemoryBytes int
}

// ComputeMaxFileMemory returns Environment.MaxFileMemoryBytes: somewhat less than one request can get on an idle process.
// That is 55% of memoryLimit from the limiter, or 20% from the budget of an owner if the node has peers.
func ComputeMaxFileMemory(memoryLimit int64, hasPeers bool) int {
	if hasPeers {
		return int(memoryLimit * 17 / 100)
	}
	return int(memoryLimit * 40 / 100)
}

// LimitFileBytes lowers maxBytes to the size of a file of which copyCount copies fit into MaxFileMemoryBytes.
func (e Environment) LimitFileBytes(maxBytes, copyCount int) int {
	if e.MaxFileMemoryBytes == 0 {
		return maxBytes
	}
	return min(maxBytes, e.MaxFileMemoryBytes/copyCount)
}
