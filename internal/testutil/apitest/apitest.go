// Package apitest serves a fixed list of rows through the HTTP API, for the tests of its clients.
package apitest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/fedsearch/fedsearch/api"
)

const (
	// Query is the query that every token belongs to.
	Query = "zebra"
	// BatchSize is the default page size, and the number of rows between the checkpoints of an export.
	BatchSize = 3
	// tokenPrefix precedes the row offset in a token. Like a real token, it may look like a flag.
	tokenPrefix = "-t"
)

// Handler answers each request from Rows, unless a handler from Intercept is waiting. Requests for the session and
// for the list of sources are neither intercepted nor recorded.
type Handler struct {
	Rows []api.Row
	// Sources goes into the summary of an export. If it is nil, Explanations and SourceList describe the sources there.
	Sources []api.ExportedSource
	// SourceList is the reply to /v1/sources, and Explanations is in that to /v1/explain.
	SourceList   []api.SourceInfo
	Explanations []api.SourceExplanation
	// User is the caller's name.
	User string

	mutex        sync.Mutex
	interceptors []http.HandlerFunc
	requests     []api.SearchRequest
}

// NewHandler returns a Handler with rowCount rows of the source "mail", whose ids count from 0.
func NewHandler(rowCount int) *Handler {
	handler := &Handler{
		SourceList: []api.SourceInfo{
			{Name: "chat"},
			{Name: "mail", Type: "imap", Scope: "every folder", HasContent: true, Fields: map[string]api.FieldInfo{"amount": {Type: "number"}}},
		},
		Explanations: []api.SourceExplanation{
			{Source: "chat", Searched: true, Status: api.StatusExhausted},
			{Source: "mail", Searched: true, Status: api.StatusActive},
		},
	}
	for index := range rowCount {
		fields := fmt.Sprintf(`{"time":"2024-03-01T08:00:00Z","subject":"Invoice %d"}`, index)
		handler.Rows = append(handler.Rows, api.Row{Source: "mail", ID: strconv.Itoa(index), Fields: json.RawMessage(fields)})
	}
	return handler
}

// FormatToken returns the token that resumes at rowOffset.
func FormatToken(rowOffset int) string { return tokenPrefix + strconv.Itoa(rowOffset) }

// Intercept lets each of handlers answer one of the next requests. A nil handler lets its request through.
func (h *Handler) Intercept(handlers ...http.HandlerFunc) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.interceptors = append(h.interceptors, handlers...)
}

// ListRequests returns the bodies of the requests so far.
func (h *Handler) ListRequests() []api.SearchRequest {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.requests
}

// Reply returns a handler that writes each value as a line of JSON. A first value that is a problem sets the status.
func Reply(values ...any) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if problem, ok := values[0].(*api.Problem); ok {
			writer.WriteHeader(problem.Status)
		}
		for _, value := range values {
			_ = json.NewEncoder(writer).Encode(value) // The client's test observes a failed write.
		}
	}
}

// ListExportLines returns the export stream from rowOffset on.
func (h *Handler) ListExportLines(rowOffset int, dropSources ...string) (lines []any) {
	for index := rowOffset; index < len(h.Rows); index++ {
		if lines = append(lines, api.ExportLine{Row: &h.Rows[index]}); (index+1)%BatchSize == 0 {
			lines = append(lines, api.ExportLine{PageToken: FormatToken(index + 1)})
		}
	}
	return append(lines, h.BuildEndLine(dropSources...))
}

// BuildEndLine returns the last line of an export stream whose request has dropped dropSources.
func (h *Handler) BuildEndLine(dropSources ...string) api.ExportLine {
	summary := &api.ExportSummary{UnverifiedSources: []string{"chat"}, RowsScanned: 100, Sources: h.Sources}
	for index := 0; h.Sources == nil && index < len(h.Explanations); index++ {
		described := api.ExportedSource{SourceExplanation: h.Explanations[index]}
		if slices.Contains(dropSources, described.Source) {
			described.Searched, described.Status = false, api.StatusDropped
		}
		for _, info := range h.SourceList {
			if info.Name == described.Source {
				described.Type, described.Scope, described.HasContent = info.Type, info.Scope, info.HasContent
			}
		}
		summary.Sources = append(summary.Sources, described)
	}
	return api.ExportLine{End: true, Summary: summary}
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/v1/session":
		Reply(api.Session{AuthMode: "oidc", User: h.User, UserID: "id-" + h.User})(writer, request)
		return
	case "/v1/sources":
		Reply(api.SourceList{Sources: h.SourceList})(writer, request)
		return
	}
	var body api.SearchRequest
	_ = json.NewDecoder(request.Body).Decode(&body) // A GET has no body.
	h.mutex.Lock()
	h.requests = append(h.requests, body)
	var handler http.HandlerFunc
	if len(h.interceptors) > 0 {
		handler, h.interceptors = h.interceptors[0], h.interceptors[1:]
	}
	h.mutex.Unlock()
	switch {
	case handler != nil:
	case strings.HasPrefix(request.URL.Path, "/v1/records"):
		handler = h.serveRecord
	default:
		handler = Reply(h.buildResponse(request.URL.Path, body)...)
	}
	handler(writer, request)
}

// FormatOriginal returns the original of the row with id.
func FormatOriginal(id string) string { return "Subject: " + id + "\r\n" }

func (h *Handler) serveRecord(writer http.ResponseWriter, request *http.Request) {
	reference := api.RecordReference{Source: request.FormValue("source"), ID: request.FormValue("id")}
	switch index := slices.IndexFunc(h.Rows, func(row api.Row) bool { return row.Source == reference.Source && row.ID == reference.ID }); {
	case index < 0:
		Reply(api.NewProblem(api.CodeNotFound, "no such row"))(writer, request)
	case request.URL.Path == "/v1/records":
		Reply(h.Rows[index])(writer, request)
	default:
		writer.Header().Set("Content-Disposition", `attachment; filename="../message.eml"`)
		_, _ = io.WriteString(writer, FormatOriginal(reference.ID)) // The client's test observes a failed write.
	}
}

func (h *Handler) buildResponse(path string, request api.SearchRequest) []any {
	rowOffset, _ := strconv.Atoi(strings.TrimPrefix(request.PageToken, tokenPrefix))
	switch {
	case (request.Query == "") == (request.PageToken == ""):
		return []any{api.NewProblem(api.CodeInvalidRequest, "exactly one of query and page_token is required")}
	case path == "/v1/export":
		return h.ListExportLines(rowOffset, request.DropSources...)
	case path == "/v1/explain":
		return []any{api.Explanation{Query: Query, Order: api.OrderInterleave, Sources: h.Explanations}}
	}
	end := min(rowOffset+BatchSize, len(h.Rows))
	page := api.Page{Rows: h.Rows[rowOffset:end], PageInfo: api.PageInfo{
		PageToken: FormatToken(rowOffset), RowOffset: int64(rowOffset), StopReason: api.StopEnd, Complete: true,
	}}
	if end < len(h.Rows) {
		page.NextPageToken, page.StopReason = FormatToken(end), api.StopPageFull
	}
	return []any{page}
}
