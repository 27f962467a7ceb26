package api

// CountLine is one NDJSON line of POST /v1/count: progress with PageToken, the result with End, or Error alone.
// Each line replaces the ones before it.
type CountLine struct {
	End bool `json:"end,omitempty"`
	// PageToken is a checkpoint. Only /v1/count accepts it, and it may be longer than MaxTokenLength.
	PageToken string   `json:"page_token,omitempty"`
	Error     *Problem `json:"error,omitempty"`
	*Counts
}

// Counts holds the matches of a search. They are lower bounds until PendingSources is empty, and exact then.
type Counts struct {
	Count int64 `json:"count"`
	// CountsBySource has an entry for each source that is searched.
	CountsBySource map[string]int64 `json:"counts_by_source"`
	// CountsByMonth has an entry, such as "2024-03", for each UTC month with a match.
	CountsByMonth map[string]int64 `json:"counts_by_month"`
	// CountWithoutTime is the part of Count that is in no month.
	CountWithoutTime int64 `json:"count_without_time"`
	// PendingSources lists the sources that are not counted to their end.
	PendingSources []CountProgress `json:"pending_sources"`
	// WithheldCountsBySource is the part of CountsBySource that stands for content which a source has withheld, such as a refused
	// folder. Such a row may not match, or may hide many matches. Notices names these sources too.
	WithheldCountsBySource map[string]int64 `json:"withheld_counts_by_source,omitempty"`
	// Complete is false if UnavailableSources or WithheldCountsBySource has an entry. The following members mean the same as in PageInfo.
	Complete           bool            `json:"complete"`
	UnavailableSources []SourceFailure `json:"unavailable_sources"`
	SkippedSources     []SourceFailure `json:"skipped_sources"`
	UnverifiedSources  []string        `json:"unverified_sources"`
	Notices            []SourceFailure `json:"notices,omitempty"`
	SourceCount        int             `json:"source_count"`
	RowsScanned        int64           `json:"rows_scanned"`
	// UnreadRowCount is UnreadRows.GetRowCount.
	UnreadRowCount *int64     `json:"unread_row_count"`
	UnreadRows     UnreadRows `json:"unread_rows"`
	TermCounts
}

// CountProgress says how far the count of one source is.
type CountProgress struct {
	Source      string `json:"source"`
	RowsScanned int64  `json:"rows_scanned"`
	// RowsToScan is the source's estimate of the final RowsScanned, or zero if it gives none.
	RowsToScan int64 `json:"rows_to_scan,omitempty"`
}
