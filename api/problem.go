package api

import (
	"fmt"
	"net/http"
)

// ErrorCode identifies why a request was refused.
type ErrorCode string

// The codes of a Problem.
const (
	CodeInvalidRequest      ErrorCode = "invalid_request"
	CodeInvalidQuery        ErrorCode = "invalid_query"
	CodeInvalidToken        ErrorCode = "invalid_token"
	CodeTokenBudgetExceeded ErrorCode = "token_budget_exceeded"
	CodeUnauthenticated     ErrorCode = "unauthenticated"
	CodeForbidden           ErrorCode = "forbidden"
	CodeNotFound            ErrorCode = "not_found"
	CodeRequestTooLarge     ErrorCode = "request_too_large"
	CodeInternal            ErrorCode = "internal_error"
	CodeSourceFailed        ErrorCode = "source_failed"
	CodeOverloaded          ErrorCode = "overloaded"
	// CodeTokenTooNew refuses a token of a later format than the node reads. Another node may open it.
	CodeTokenTooNew ErrorCode = "token_too_new"
)

var statusByCode = map[ErrorCode]int{
	CodeInvalidRequest:      http.StatusBadRequest,
	CodeInvalidQuery:        http.StatusBadRequest,
	CodeInvalidToken:        http.StatusBadRequest,
	CodeTokenBudgetExceeded: http.StatusBadRequest,
	CodeUnauthenticated:     http.StatusUnauthorized,
	CodeForbidden:           http.StatusForbidden,
	CodeNotFound:            http.StatusNotFound,
	CodeRequestTooLarge:     http.StatusRequestEntityTooLarge,
	CodeInternal:            http.StatusInternalServerError,
	CodeSourceFailed:        http.StatusBadGateway,
	CodeOverloaded:          http.StatusServiceUnavailable,
	CodeTokenTooNew:         http.StatusServiceUnavailable,
}

// SourceCode identifies why a source did not contribute to a page.
type SourceCode string

// The codes of a SourceFailure.
const (
	SourceTimeout         SourceCode = "timeout"
	SourceUnreachable     SourceCode = "unreachable"
	SourceRateLimited     SourceCode = "rate_limited"
	SourceOverlongPage    SourceCode = "overlong_page"
	SourceCursorLoop      SourceCode = "cursor_loop"
	SourceInvalidResponse SourceCode = "invalid_response"
	SourceCursorExpired   SourceCode = "cursor_expired"
	SourceChanged         SourceCode = "source_changed"
	SourceReconfigured    SourceCode = "source_reconfigured"
	// SourceDropped marks a source that drop_sources removed from the walk.
	SourceDropped SourceCode = "dropped"
	// SourceForbidden marks a source that the caller may not read.
	SourceForbidden SourceCode = "forbidden"
	// SourceUnsupportedOrder marks a source that cannot serve the requested time order.
	SourceUnsupportedOrder SourceCode = "unsupported_order"
	// SourceNoSuchField marks a source that lacks a field that the query requires.
	SourceNoSuchField SourceCode = "no_such_field"
	// SourceLookupLimit marks a source that cannot fetch a row by its id, and is too large to scan for it.
	SourceLookupLimit SourceCode = "lookup_limit"
	// SourceUploadTime is the notice that a source's time is that of the upload, unless only a date in the file matches.
	SourceUploadTime SourceCode = "upload_time"
	// SourceUnknownValue is the notice that the query has a value, such as a custodian, that no source lists.
	SourceUnknownValue SourceCode = "unknown_value"
	// SourcePartlyServed is the notice that a source's API may not serve all of its partitions, such as mailboxes.
	SourcePartlyServed SourceCode = "partly_served"
	// SourceNoAddresses is the notice that the query has a mail address, and a source names some parties without theirs.
	SourceNoAddresses SourceCode = "no_addresses"
	// SourceWithheld is the notice that a count includes rows which stand for content that their source has withheld.
	SourceWithheld SourceCode = "withheld"
	// SourceMatching is the notice that a source applied terms of the query by its own rules, which fedsearch cannot widen.
	SourceMatching SourceCode = "source_matching"
	// SourceQueryReading is the notice, without a source, of how an ambiguous part of the query was read.
	SourceQueryReading SourceCode = "query_reading"
)

// IsPositionLost reports whether a source with this code could not continue from its position, so that
// restart_sources reads it again from its start. Retry SourceChanged first: rows may have moved only during the request.
func (c SourceCode) IsPositionLost() bool {
	return c == SourceChanged || c == SourceCursorExpired || c == SourceReconfigured
}

// SourceFailure attributes a refused or incomplete page to one source.
type SourceFailure struct {
	Source string     `json:"source"`
	Code   SourceCode `json:"code"`
	Detail string     `json:"detail"`
	// IsResultCap is true if the source serves only the first rows of this query, so that a retry cannot reach the others.
	IsResultCap bool `json:"result_cap,omitempty"`
	// Sources is set if several sources share a notice. It lists all of them, starting with Source.
	Sources []string `json:"sources,omitempty"`
}

// ListSources returns the sources to which f applies.
func (f SourceFailure) ListSources() []string {
	if f.Sources == nil && f.Source != "" {
		return []string{f.Source}
	}
	return f.Sources
}

// Problem is an RFC 9457 error body.
type Problem struct { //nolint:errname // RFC 9457 names it, and clients also use it as a plain body.
	Title   string          `json:"title"`
	Status  int             `json:"status"`
	Code    ErrorCode       `json:"code"`
	Detail  string          `json:"detail"`
	Sources []SourceFailure `json:"sources,omitempty"`
	// Position is the 1-based index, in Unicode code points, of the fault in an invalid query.
	Position int `json:"position,omitempty"`
	// LacksOperator is true if the query may be a pasted list, and "AND " at Position states the meaning that it had before 0.8.0.
	LacksOperator bool `json:"lacks_operator,omitempty"`
	// InvalidTerms lists every invalid term of a term report.
	InvalidTerms []InvalidTerm `json:"invalid_terms,omitempty"`
	// RetryAfterSeconds repeats the Retry-After header, which an export stream cannot send.
	RetryAfterSeconds int `json:"retry_after_seconds,omitempty"`
	// Profile is nil unless a search asked for it.
	Profile *Profile `json:"profile,omitempty"`
}

// NewProblem returns a Problem with the HTTP status of code and a formatted detail.
func NewProblem(code ErrorCode, format string, arguments ...any) *Problem {
	status := statusByCode[code]
	return &Problem{Title: http.StatusText(status), Status: status, Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

// RetiredSourceDetail is the Detail of SourceReconfigured for a source that can be dropped, but not restarted.
const RetiredSourceDetail = "it is no longer configured"

// ListLostSources returns the names of the configured sources in failures whose position is lost: the value for RestartSources.
func ListLostSources(failures []SourceFailure) (names []string) {
	for _, failure := range failures {
		if failure.Code.IsPositionLost() && failure.Detail != RetiredSourceDetail {
			names = append(names, failure.Source)
		}
	}
	return names
}

func (p *Problem) Error() string { return string(p.Code) + ": " + p.Detail }
