package rest

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// cursorPrefix holds the characters that careless URL handling changes.
const cursorPrefix = "0+/ %2B=&"

func formatCursor(offset int) string { return cursorPrefix + strconv.Itoa(offset) }

func parseCursor(cursor string) int {
	offset, _ := strconv.Atoi(strings.TrimPrefix(cursor, cursorPrefix))
	return offset
}

// startGenericAPI serves documents by every paging style at once, with every end signal. It clamps the limit to
// maxLimit, and withholds the rows after resultCap.
func startGenericAPI(t *testing.T, maxLimit, resultCap int) *mockAPI {
	documents := conformance.ListDocuments()
	return startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		var body struct {
			Page struct {
				After string
				Size  int
			}
		}
		_ = json.NewDecoder(request.Body).Decode(&body) // A GET has no body.
		limit := min(readInteger(request, "limit")+body.Page.Size, maxLimit)
		cursor := request.URL.Query().Get("cursor") + body.Page.After
		offset := readInteger(request, "offset") + max(readInteger(request, "page")-1, 0)*limit + parseCursor(cursor)
		matches := documents[readInteger(request, "after_id"):]
		reachable := sliceWindow(matches, 0, resultCap)
		rows := sliceWindow(reachable, offset, limit)
		end := offset + len(rows)
		reply := object{"rows": formatRows(rows), "total": len(matches), "mark": formatCursor(end), "has_more": end < len(reachable)}
		if end < len(reachable) {
			reply["next"], reply["link"] = formatCursor(end), "/items?x=1&cursor="+url.QueryEscape(formatCursor(end))
			writer.Header().Add("Link", `</items>; title="a, <b>"; rel=first`)
			writer.Header().Add("Link", fmt.Sprintf(`</items?page=9>; rel="last", <%s>; REL="prefetch next"`, reply["link"]))
		}
		return reply
	})
}

const (
	cursorRequest = `request: {query: {limit: "{limit}", cursor: "{cursor}"}}` + "\n"
	offsetPaging  = `request: {query: {limit: "{limit}", offset: "{offset}"}}` + "\npaging: {type: offset}\n"
	pagePaging    = `request: {query: {limit: "{limit}", page: "{page}"}}` + "\npaging: {type: page}\n"
	keysetPaging  = `request: {query: {limit: "{limit}", after_id: "{key}"}}` + "\npaging: {type: keyset}\n"
	cursorPaging  = cursorRequest + "paging: {type: cursor, next: next}\n"

	plainResponse = "response: {rows: rows}\n"
	totalResponse = "response: {rows: rows, total: total}\n"
	commonEntry   = "max_page_size: 20\n" + conformance.FieldsYAML
)

func TestConformanceOfPagingStyles(t *testing.T) {
	if testing.Short() {
		t.Skip("runs the suite 24 times; scripts/test runs it without the race detector")
	}
	t.Parallel()
	for name, entry := range map[string]string{
		"cursor":            cursorPaging + plainResponse,
		"cursor with flag":  cursorRequest + "paging: {type: cursor, next: mark, has_more: has_more, variable_limit: true}\n" + plainResponse,
		"cursor repeated":   cursorRequest + "paging: {type: cursor, next: mark, end: same_cursor}\n" + plainResponse,
		"link in body":      cursorRequest + "paging: {type: link, next: link, link_parameter: cursor}\n" + totalResponse,
		"link in header":    cursorRequest + "paging: {type: link, next: 'header:link', link_parameter: cursor}\n" + plainResponse,
		"offset with total": offsetPaging + totalResponse,
		"offset":            offsetPaging + plainResponse,
		"page with total":   pagePaging + totalResponse,
		"page":              pagePaging + plainResponse,
		"keyset with total": keysetPaging + totalResponse,
		"keyset":            keysetPaging + plainResponse,
		"cursor in POST body": `request: {method: post, body: {page: {after: "{cursor}", size: "{limit}"}}}` +
			"\npaging: {type: cursor, next: next, variable_limit: true}\n" + plainResponse,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runConformance(t, startGenericAPI(t, 20, 1000).url, entry+commonEntry)
		})
	}
}

func TestClampedLimit(t *testing.T) {
	address := startGenericAPI(t, 7, 1000).url
	for _, response := range []string{plainResponse, totalResponse} {
		for _, paging := range []string{cursorPaging, offsetPaging, keysetPaging} {
			rows, err := walkRows(t, openConnector(t, address, paging+response+commonEntry), source.PageRequest{})
			require.NoError(t, err)
			assert.Len(t, rows, len(conformance.ListDocuments()), paging)
		}
		rows, err := walkRows(t, openConnector(t, address, pagePaging+response+commonEntry), source.PageRequest{})
		requireFailure(t, err, api.SourceInvalidResponse, "has 7 rows instead of 20; set max_page_size")
		assert.Empty(t, rows)
	}
}

func TestResultCapIsNotTheEnd(t *testing.T) {
	address := startGenericAPI(t, 20, 60).url
	for _, entry := range []string{
		offsetPaging + totalResponse,
		pagePaging + totalResponse,
		strings.Replace(offsetPaging, "type: offset", "type: offset, has_more: has_more", 1) + totalResponse,
		offsetPaging + "response: {rows: rows, max_results: 60}\n",
		cursorPaging + "response: {rows: rows, total: total, max_results: 60}\n",
	} {
		_, err := walkRows(t, openConnector(t, address, entry+commonEntry), source.PageRequest{})
		requireFailure(t, err, api.SourceInvalidResponse, "result cap")
	}
}

func TestNextLinkToAnotherHostIsNotRequested(t *testing.T) {
	other := startConstantAPI(t, http.StatusOK, `{"rows": []}`)
	mock := startConstantAPI(t, http.StatusOK, `{"rows": [], "link": "`+other.url+`/items?cursor=a+b%2B%3D"}`)
	opened := openConnector(t, mock.url, cursorRequest+"paging: {type: link, next: link, link_parameter: cursor}\n"+
		"credentials: {bearer: {token: secret}}\n"+plainResponse+commonEntry)
	_, next, err := fetchRows(t, opened, source.PageRequest{})
	require.NoError(t, err)
	_, _, err = fetchRows(t, opened, source.PageRequest{Cursor: next})
	require.NoError(t, err)
	assert.Empty(t, other.requests)
	assert.Equal(t, "cursor=a+b%2B%3D&limit=20", mock.requests[1].URL.RawQuery)
}

func TestLargeRowsLowerTheLimit(t *testing.T) {
	address := startGenericAPI(t, 20, 1000).url
	const response = "response: {rows: rows, max_bytes: 2KiB}\n"
	rows, err := walkRows(t, openConnector(t, address, offsetPaging+response+commonEntry), source.PageRequest{})
	require.NoError(t, err)
	assert.Len(t, rows, len(conformance.ListDocuments()))
	_, err = walkRows(t, openConnector(t, address, pagePaging+response+commonEntry), source.PageRequest{})
	requireFailure(t, err, api.SourceOverlongPage, "response.max_bytes 2048")
}

// memoryBudget refuses the reservations beyond its value.
type memoryBudget int

var errNoMemory = errors.New("no memory")

func (b *memoryBudget) Reserve(byteCount int) error {
	if *b -= memoryBudget(byteCount); *b < 0 {
		return errNoMemory
	}
	return nil
}

func TestBufferedReplyIsReserved(t *testing.T) {
	const bodyBytes = 1 << 20
	mock := startConstantAPI(t, http.StatusOK, `{"rows": [{"id": 1, "unmapped": "`+strings.Repeat("x", bodyBytes)+`"}]}`)
	opened := openConnector(t, mock.url, cursorPaging+plainResponse+commonEntry)
	_, _, err := fetchRows(t, opened, source.PageRequest{Memory: new(memoryBudget(bodyBytes))})
	require.Same(t, errNoMemory, err)
	rows, _, err := fetchRows(t, opened, source.PageRequest{Memory: new(memoryBudget(3 * bodyBytes))})
	require.NoError(t, err)
	assert.Len(t, rows, 1)
}

func TestFaultyReplies(t *testing.T) {
	const response = `response:
  rows: rows
  errors:
    - {path: error, equals: invalid_cursor, code: cursor_expired}
    - {path: error, contains: QUOTA, code: rate_limited}
    - {path: ok, equals: "false", detail: the call failed}
    - {path: warnings}
`
	for _, testCase := range []struct {
		status         int
		body           string
		expectedCode   api.SourceCode
		expectedDetail string
	}{
		{200, `{"rows": [{"id": "marker"}]`, api.SourceInvalidResponse, "not one complete JSON value"},
		{200, `{"rows": []} marker`, api.SourceInvalidResponse, "not one complete JSON value"},
		{200, strings.Repeat("[", 100_000), api.SourceInvalidResponse, "not one complete JSON value"},
		{200, `{"items": []}`, api.SourceInvalidResponse, "response.rows"},
		{200, `{"rows": [{"title": "marker"}]}`, api.SourceInvalidResponse, "response.id"},
		{200, `{"rows": null, "message": "marker"}`, api.SourceInvalidResponse, "response.rows"},
		{200, `{"rows": [], "next": {"marker": 1}}`, api.SourceInvalidResponse, "paging.next"},
		{200, `{"rows": [` + strings.Repeat(`{"id": 1},`, 20) + `{"id": 1}]}`, api.SourceOverlongPage, "limit of 20"},
		{200, `{"ok": false, "error": "invalid_cursor"}`, api.SourceCursorExpired, "rule 1"},
		{200, `{"ok": false, "error": "marker quota"}`, api.SourceRateLimited, "rule 2"},
		{200, `{"ok": false, "rows": []}`, api.SourceInvalidResponse, "the call failed"},
		{200, `{"warnings": ["marker"], "rows": []}`, api.SourceInvalidResponse, "rule 4"},
		{410, `marker`, api.SourceCursorExpired, "410"},
		{429, `marker`, api.SourceRateLimited, "429"},
		{502, `<html>marker`, api.SourceUnreachable, "502"},
	} {
		opened := openConnector(t, startConstantAPI(t, testCase.status, testCase.body).url, cursorPaging+response+commonEntry)
		_, _, err := fetchRows(t, opened, source.PageRequest{Cursor: source.NewCursor("marker")})
		requireFailure(t, err, testCase.expectedCode, testCase.expectedDetail)
		if testCase.expectedCode == api.SourceCursorExpired {
			_, _, err = fetchRows(t, opened, source.PageRequest{})
			requireFailure(t, err, api.SourceInvalidResponse, "")
		}
	}
}

func TestFieldMapping(t *testing.T) {
	mock := startConstantAPI(t, http.StatusOK, "\uFEFF"+`[{"id": 9007199254740993, "amount": "1.10", "size": 12345678901234567890.50,
		"ts": "1709280000.000123", "closed": "", "tags": [{"name": "a"}, {"name": "b"}], "a.b": "c", "owner": null, "web": {"url": "u"}}]`)
	rows, _, err := fetchRows(t, openConnector(t, mock.url, offsetPaging+`
response: {time_format: unix, fields: {time: ts, tags: tags.#.name, url: web.url}}
fields: {amount: {type: number}, size: {type: number}, time: {type: time}, closed: {type: time}, tags: {type: keyword},
  a.b: {type: keyword}, owner: {type: keyword}}`), source.PageRequest{})
	require.NoError(t, err)
	assert.Equal(t, `{"id":"9007199254740993","a.b":"c","amount":1.10,"size":12345678901234567890.50,"tags":["a","b"],`+
		`"time":"2024-03-01T08:00:00.000123Z","url":"u"}`, rows[0].json)
}
