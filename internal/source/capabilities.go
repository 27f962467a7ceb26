package source

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

// CursorType says what the engine may assume about a source's cursors. Tokens store these values.
type CursorType uint8

// The cursor types.
const (
	// CursorOpaque cursors are known only at the end of a reply.
	CursorOpaque CursorType = iota
	// CursorOffset cursors are the decimal count of the preceding rows of the filtered stream.
	CursorOffset
	// CursorKeyset cursors come with every row, do not expire, and stay exact when rows are inserted or deleted.
	CursorKeyset
	// CursorPageNumber cursors are the decimal count of the preceding pages of MaxPageSize rows. Like offsets
	// they shift when rows are inserted or deleted. They require FixedPageSize.
	CursorPageNumber
)

// Capabilities describes a source to the planner.
type Capabilities struct {
	Schema query.Schema
	// ConjunctionsOnly restricts a pushed filter to one predicate or an AND of predicates.
	ConjunctionsOnly bool
	// Sortable is true if the source serves OrderNewest and OrderOldest.
	Sortable bool

	MaxPageSize int
	// MaxLimit, if above MaxPageSize, is the greatest PageRequest.Limit: the connector streams many pages in one round trip.
	// Unlike MaxPageSize, it has no effect on the length of a turn, and so none on the row order.
	MaxLimit int
	// MaxScanLimit, if above GetMaxLimit, bounds the Limit of a keyset request in OrderSource for rows that are all demanded. The connector
	// decides how many of them a reply holds. No plan depends on it, so the entry of a gateway lacks it.
	MaxScanLimit int
	// FixedPageSize is true if a reply may hold up to MaxPageSize rows whatever the limit.
	FixedPageSize bool
	MaxRowBytes   int
	// RowCost, if above 1, is the number of ordinary rows that take as long to scan as one of this source, as when each
	// needs a request of its own. A page then scans fewer.
	RowCost int
	// MaxFileMemoryBytes is Environment.MaxFileMemoryBytes if the connector searches the text of files, and otherwise zero.
	MaxFileMemoryBytes int
	// FileLimit is nil unless a setting of the entry bounds the files that are searched.
	FileLimit *FileLimit

	CursorType CursorType
	// RangeCursors is nil unless the connector emulates the cursors of CursorKeyset, and can do without them.
	RangeCursors *RangeCursors
	// MaxCursorBytes bounds a cursor in OrderSource, and MaxTimeCursorBytes in the time orders. Decimal, hex and
	// base64 cursors count at their decoded size. Cursors may hold arbitrary bytes.
	MaxCursorBytes     int
	MaxTimeCursorBytes int
	// MaxHintBytes is the greatest PageRequest.MaxHintBytes that saves requests, or zero if cursors have no hints.
	MaxHintBytes int
	// CursorFormat names the settings that give a cursor its meaning, such as the connector type and the key
	// column, but not the address or the credentials. A change voids the source's position in every token.
	CursorFormat string
	// SettingHashes covers the other settings that positions depend on. It may be nil.
	SettingHashes *SettingHashes
	// ReportsStreamFormat is true if FetchPage may set PageRequest.ReplyStreamFormat.
	ReportsStreamFormat bool
	// MayOmitStreamFormat is true if a reply that has no format is valid in every format.
	MayOmitStreamFormat bool
	// GatewaySettings is set by the entry that a gateway has printed. It holds hashes of the settings there that a stream without
	// a StreamFormat depends on.
	GatewaySettings string

	// OrderedBy is the order of OrderSource, if the configuration declares one.
	OrderedBy Ordering
	// MaxIDBytes is the space that a token reserves for an id that orders the stream.
	MaxIDBytes int
	// OrdersTiesByID is true if rows with equal times follow their ids in the time orders.
	OrdersTiesByID bool
	// ReversesTies is true if the connector itself guarantees that OrderNewest is the exact reverse of OrderOldest.
	ReversesTies bool
	// NullKeys and ReadsSequentially, the setting read_mode, decide AllowsRanges.
	NullKeys          NullKeys
	ReadsSequentially bool
	// IsUnverified is true if the entry lacks a declaration without which no reply shows that rows are withheld.
	IsUnverified bool
	// MaySortNullsLast is true if the rows without a time may end both time orders.
	MaySortNullsLast bool
	// HasTimeInEveryRow is true if the connector knows that no row lacks a time.
	HasTimeInEveryRow bool
	// ReversesCursors is true if a row's cursor in one time order gives, in the other and with any filter, the rows before it.
	ReversesCursors bool

	// Notices say what the results of this source do not show by themselves.
	Notices []Notice
	// ClosedFields lists the fields besides CustodianField whose values the connector may know as a ValueLister.
	ClosedFields []string

	// HasLocators is true if rows have a Locator, and the connector serves PageRequest.Locators.
	HasLocators bool
	// HasContent is true if RecordReader.OpenContent may return an original.
	HasContent bool

	// OpaqueRowCursors is true if the cursors of CursorKeyset come from the source, so that the connector cannot check them.
	// Otherwise the connector itself rejects a key that does not advance.
	OpaqueRowCursors bool
	// AppliesWholeFilter is true for a gateway, which applies any filter as the engine would. The other fields then describe the
	// source behind it, which the engine reads through package site. The cursors of FetchPage are the gateway's own.
	AppliesWholeFilter bool
	// PushesByField is true if the source behind a gateway is no PredicateClassifier, so that Schema tells which rows it sends.
	PushesByField bool
	// PrefersRanges is true if a walk should seek by ranges where it can, although the cursors are keysets.
	PrefersRanges bool
	// RequestsRunAhead is true if the source has loop_guard: run_ahead.
	RequestsRunAhead bool
}

// Notice is a limit of a source that is stated beside the results of each search that it affects.
type Notice struct {
	// Field, if set, restricts the notice to the queries that read this field.
	Field  string         `json:"field,omitempty" yaml:"field,omitempty"`
	Code   api.SourceCode `json:"code" yaml:"code"`
	Detail string         `json:"detail" yaml:"detail"`
}

// GetMaxCursorBytes returns the bound on a cursor in order.
func (c *Capabilities) GetMaxCursorBytes(order Order) int {
	if order == OrderSource {
		return c.MaxCursorBytes
	}
	return c.MaxTimeCursorBytes
}

// SplitCursor divides a keyset cursor of a time order. position is a cursor by itself, and position+hint leads to the
// same rows with fewer requests.
func (c *Capabilities) SplitCursor(cursor string) (position, hint string) {
	if c.MaxHintBytes == 0 || len(cursor) <= c.MaxTimeCursorBytes {
		return cursor, ""
	}
	return cursor[:c.MaxTimeCursorBytes], cursor[c.MaxTimeCursorBytes:]
}

// HasMovableTies reports whether a row that is moved to another folder gets a new id, and keeps its rank among the ties except
// for its own copies. Only the row cursors follow such a move. The result is derived, so that any entry of a gateway gives it too.
func (c *Capabilities) HasMovableTies() bool {
	_, hasFolders := c.Schema.Find("folder")
	_, hasMessageIDs := c.Schema.Find("message_id")
	return hasFolders && hasMessageIDs && c.ReversesTies && !c.ReversesCursors && !c.OrdersTiesByID
}

// GetMaxLimit returns the greatest PageRequest.Limit.
func (c *Capabilities) GetMaxLimit() int { return max(c.MaxPageSize, c.MaxLimit) }
