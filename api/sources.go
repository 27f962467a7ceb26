package api

// SourceList is the response of GET /v1/sources: the sources that the caller may read, sorted by name.
type SourceList struct {
	Sources []SourceInfo `json:"sources"`
}

// SourceInfo describes one configured source.
type SourceInfo struct {
	Name     string               `json:"name"`
	Type     string               `json:"type"`
	Sortable bool                 `json:"sortable"`
	Fields   map[string]FieldInfo `json:"fields"`
	// Seekable is true if the source applies a range on the time, which start_time and previous_page_token require.
	Seekable bool `json:"seekable"`
	// Scope says which records the source covers, if its connector can describe that.
	Scope string `json:"scope,omitempty"`
	// IsScopeStale is true if the source's gateway did not answer, so that Scope is the last one that the node knows.
	IsScopeStale bool `json:"scope_stale,omitempty"`
	// HasContent is true if the source may hold an original, such as a message or a file, besides each row.
	HasContent bool `json:"has_content,omitempty"`
}

// FieldInfo describes one searchable field.
type FieldInfo struct {
	Type     string `json:"type"`
	Pushdown string `json:"pushdown"`
}

// ExplainRequest is the body of POST /v1/explain.
type ExplainRequest struct {
	SearchRequest
	// Count asks each source that can count for its number of hits, at the cost of one request.
	Count bool `json:"count,omitempty"`
}

// Explanation is the response of POST /v1/explain: what a query or a token searches, source by source.
type Explanation struct {
	Query string `json:"query"`
	Order Order  `json:"order"`
	// Terms lists the words and phrases that the query requires or accepts, for highlighting.
	Terms   []Term              `json:"terms"`
	Sources []SourceExplanation `json:"sources"`
	// HasChangedReading is true if the query of the request has a pasted list whose items version 0.7.0 joined by AND.
	HasChangedReading bool `json:"reading_changed,omitempty"`
}

// Term is a word, phrase or keyword of a query that is not negated.
type Term struct {
	// Field is empty for a term without a field name, and "participants" for one that applies to every sender and recipient.
	Field  string `json:"field,omitempty"`
	Text   string `json:"text"`
	Prefix bool   `json:"prefix,omitempty"`
	// Wildcard is true if * in Text stands for any characters within a word, and ? for one.
	Wildcard bool `json:"wildcard,omitempty"`
	// Regex is true if Text is an RE2 expression, which ignores letter case.
	Regex bool `json:"regex,omitempty"`
	// IgnoreAccents is true if Text also matches its spellings with other accents.
	IgnoreAccents bool `json:"ignore_accents,omitempty"`
}

// SourceStatus is the state of one source in a walk.
type SourceStatus string

// The states of a source that is searched.
const (
	StatusActive     SourceStatus = "active"
	StatusDeferred   SourceStatus = "deferred"
	StatusRecovering SourceStatus = "recovering"
	StatusExhausted  SourceStatus = "exhausted"
)

// The reasons for which a source is left out.
const (
	StatusNoAccess     SourceStatus = "no_access"
	StatusNoSuchField  SourceStatus = "no_such_field"
	StatusNotSelected  SourceStatus = "not_selected"
	StatusAddedSince   SourceStatus = "added_since"
	StatusDropped      SourceStatus = "dropped"
	StatusReconfigured SourceStatus = "reconfigured"
	// StatusExcluded is that of a source that the source: terms of the query do not select.
	StatusExcluded SourceStatus = "excluded"
)

// SourceExplanation says how one source takes part in a walk.
type SourceExplanation struct {
	Source   string       `json:"source"`
	Searched bool         `json:"searched"`
	Status   SourceStatus `json:"status"`
	Detail   string       `json:"detail,omitempty"`
	// PushedFilter and EngineFilter are in query syntax. Each is empty where it accepts every row.
	PushedFilter string `json:"pushed_filter,omitempty"`
	EngineFilter string `json:"engine_filter,omitempty"`
	RowsScanned  int64  `json:"rows_scanned"`
	// RowsRecovered and RowsToRecover give the progress of a source that is recovering.
	RowsRecovered int64 `json:"rows_recovered,omitempty"`
	RowsToRecover int64 `json:"rows_to_recover,omitempty"`
	// PositionClass is "seekable", "ordered" or "unordered".
	PositionClass string    `json:"position_class,omitempty"`
	Hits          *HitCount `json:"hits,omitempty"`
	// Failure is set when the count request failed.
	Failure *SourceFailure `json:"failure,omitempty"`
}

// HitCount is the number of rows of one source that match a query.
type HitCount struct {
	Count int64 `json:"count"`
	// Exact is false for an estimate.
	Exact bool `json:"exact"`
}
