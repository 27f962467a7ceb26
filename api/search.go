// Package api defines the JSON bodies of the fedsearch HTTP API.
package api

import "encoding/json"

// Limits of the search API.
const (
	DefaultPageSize = 50
	MaxPageSize     = 1000
	MaxTokenLength  = 3999
	MaxRequestBytes = 1 << 20
)

// Order selects how the rows of several sources are merged.
type Order string

// The orders of a walk.
const (
	OrderInterleave Order = "interleave"
	OrderNewest     Order = "newest"
	OrderOldest     Order = "oldest"
)

// StopReason says why a page ended.
type StopReason string

// The reasons for which a page ends.
const (
	StopPageFull    StopReason = "page_full"
	StopEnd         StopReason = "end"
	StopScanLimit   StopReason = "scan_limit"
	StopSizeLimit   StopReason = "size_limit"
	StopRecovering  StopReason = "recovering"
	StopUnavailable StopReason = "unavailable"
)

// SearchRequest is the body of POST /v1/search, /v1/export, /v1/count and /v1/explain.
// Exactly one of Query and PageToken is set.
type SearchRequest struct {
	Query     string   `json:"query,omitempty"`
	Sources   []string `json:"sources,omitempty"`
	Order     Order    `json:"order,omitempty"`
	PageToken string   `json:"page_token,omitempty"`
	// PageSize is nil for the default: DefaultPageSize with Query, the previous size with PageToken.
	PageSize        *int     `json:"page_size,omitempty"`
	AllowIncomplete bool     `json:"allow_incomplete,omitempty"`
	DropSources     []string `json:"drop_sources,omitempty"`
	// StartTime is where a time order starts: an RFC 3339 timestamp, or a date, which is a whole UTC day.
	StartTime string `json:"start_time,omitempty"`
	// ReadMode is ReadModeSequential or empty. It requires Query.
	ReadMode string `json:"read_mode,omitempty"`
	// RestartSources names sources that are read again from their start. Their later rows have MayRepeat.
	RestartSources []string `json:"restart_sources,omitempty"`
	// Terms makes a count a term report: Query is the scope, and each term is a query of its own. Only /v1/count accepts it.
	Terms []string `json:"terms,omitempty"`
	// Profile adds a Profile to the page, or to its refusal. Only /v1/search returns one.
	Profile bool `json:"profile,omitempty"`
}

// ReadModeSequential makes a search read every source by its cursors, and never by ranges.
const ReadModeSequential = "sequential"

// Row is one result. Fields is a JSON object that holds the source's values unchanged.
type Row struct {
	Source string          `json:"source"`
	ID     string          `json:"id"`
	Fields json.RawMessage `json:"fields"`
	// Late marks a row of a time order that sorts before a row that was already delivered.
	Late bool `json:"late,omitempty"`
	// MayRepeat marks a row that the walk may have delivered before.
	MayRepeat bool `json:"may_repeat,omitempty"`
}

// PageInfo is a page without its rows.
type PageInfo struct {
	// PageToken reproduces this page.
	PageToken string `json:"page_token"`
	// NextPageToken is empty only when every source is exhausted.
	NextPageToken string `json:"next_page_token,omitempty"`
	// PreviousPageToken leads to the page before this one, in a time order. If it is empty although rows may precede
	// this page, NoPreviousReason says why.
	PreviousPageToken string           `json:"previous_page_token,omitempty"`
	NoPreviousReason  NoPreviousReason `json:"no_previous_reason,omitempty"`
	// RowOffset counts the rows delivered before this page. After StartTime it counts from there, and may be negative.
	RowOffset int64 `json:"row_offset"`
	// StartTime is that of the walk's first request, in UTC.
	StartTime          string          `json:"start_time,omitempty"`
	StopReason         StopReason      `json:"stop_reason"`
	Complete           bool            `json:"complete"`
	UnavailableSources []SourceFailure `json:"unavailable_sources"`
	DeferredSources    []string        `json:"deferred_sources"`
	// SkippedSources lists the selected sources that the query cannot match.
	SkippedSources []SourceFailure `json:"skipped_sources"`
	// UnverifiedSources names the sources whose position is not proven, so that a skipped or repeated row can go unnoticed.
	UnverifiedSources []string `json:"unverified_sources"`
	// Notices states the limits of the sources that affect this query.
	Notices []SourceFailure `json:"notices,omitempty"`
	// SourceCount is the number of selected sources, the skipped and the unavailable ones included.
	SourceCount int `json:"source_count"`
	// RowsScanned counts the source rows, matching or not, that the walk has consumed up to the end of this page.
	RowsScanned int64 `json:"rows_scanned"`
}

// Page is the response of POST /v1/search.
type Page struct {
	Rows []Row `json:"rows"`
	PageInfo
	// Profile is nil unless the request asked for it.
	Profile *Profile `json:"profile,omitempty"`
}

// DelayedRefusal is the body of a search with heartbeat=true that is refused after its first heartbeat has fixed the status at 200.
type DelayedRefusal struct {
	Error *Problem `json:"error"`
}

// ExportLine is one NDJSON line of POST /v1/export. Exactly one of Row, PageToken, End and Error is set.
type ExportLine struct {
	Row *Row `json:"row,omitempty"`
	// PageToken is a checkpoint that resumes after the preceding row.
	PageToken string `json:"page_token,omitempty"`
	// UnverifiedSources accompanies PageToken. It is that of PageInfo, for the rows since the previous checkpoint.
	UnverifiedSources []string `json:"unverified_sources,omitempty"`
	// UnreadRows accompanies PageToken unless it is empty. It covers the rows since the previous checkpoint.
	UnreadRows *UnreadRows `json:"unread_rows,omitempty"`
	// ScopeBySource accompanies PageToken if the request's URL has summary=true, at the start of a stream and after a change. It holds
	// the scopes of the sources that had remaining rows.
	ScopeBySource map[string]string `json:"scopes,omitempty"`
	End           bool              `json:"end,omitempty"`
	Error         *Problem          `json:"error,omitempty"`
	// Summary accompanies End if a source was skipped or unverified, or if the request's URL has summary=true.
	Summary *ExportSummary `json:"summary,omitempty"`
}

// ExportSummary describes a walk that has ended. Its members mean the same as in PageInfo.
type ExportSummary struct {
	SkippedSources    []SourceFailure `json:"skipped_sources"`
	UnverifiedSources []string        `json:"unverified_sources"`
	SourceCount       int             `json:"source_count"`
	RowsScanned       int64           `json:"rows_scanned"`
	// UnreadRows covers the rows since the last checkpoint, and is absent if it is empty.
	UnreadRows *UnreadRows     `json:"unread_rows,omitempty"`
	Notices    []SourceFailure `json:"notices,omitempty"`
	// Sources is sorted by name. It is set if the request's URL has summary=true.
	Sources []ExportedSource `json:"sources,omitempty"`
}

// ExportedSource describes one source as it was when an export ended. The other members are those of SourceInfo.
type ExportedSource struct {
	SourceExplanation
	Type       string `json:"type,omitempty"`
	Scope      string `json:"scope,omitempty"`
	HasContent bool   `json:"has_content,omitempty"`
	// ReadsByRanges is true if the walk relies on the source's ranges, which ReadModeSequential avoids.
	ReadsByRanges bool `json:"reads_by_ranges,omitempty"`
	// Mailboxes lists, sorted, all mailboxes that a searched source covers, if it has several and can list them.
	Mailboxes []string `json:"mailboxes,omitempty"`
	// IsScopeStale is set only for a source that had no rows left when the stream began.
	IsScopeStale bool `json:"scope_stale,omitempty"`
}
