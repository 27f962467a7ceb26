package rest

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// checkQueries checks the ids of each query, which are separated by spaces, directly and through a gateway.
func checkQueries(t *testing.T, opened source.Connector, idsByQuery map[string]string) {
	t.Helper()
	for text, ids := range idsByQuery {
		conformance.CheckWalks(t, opened, api.SearchRequest{Query: text}, strings.Fields(ids))
	}
}

func TestTimesAreReadExactlyOrKeptAsUnreadable(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ format, value, expectedTime string }{
		{"unix", `1.709280001E9`, "2024-03-01T08:00:01Z"},
		{"unix", `"1.70928000125e+09"`, "2024-03-01T08:00:01.25Z"},
		{"unix", `170928e4`, "2024-03-01T08:00:00Z"},
		{"unix", `1709280001.1234567891`, "2024-03-01T08:00:01.123456789Z"},
		{"unix", `"1709280001.000000000 or later"`, ""},
		{"unix", `1e999`, ""},
		{"unix_ms", `1.709280001E12`, "2024-03-01T08:00:01Z"},
		{"unix_ms", `1709280001000.5`, "2024-03-01T08:00:01.0005Z"},
		{"rfc3339", `1709280001`, "2024-03-01T08:00:01Z"},
		{"rfc3339", `"03/01/2024"`, ""},
		{time.UnixDate, `"Fri Mar  1 08:00:00 GMT 2024"`, "2024-03-01T08:00:00Z"},
		{time.UnixDate, `"Fri Mar  1 08:00:00 PST 2024"`, ""},
		{time.UnixDate, `"Fri Mar  1 08:00:00 GMT+3 2024"`, ""},
		{time.UnixDate, `"2024-03-01T08:00:00Z"`, "2024-03-01T08:00:00Z"},
		{"02.01.2006 15:04 -0700 MST", `"01.03.2024 00:00 -0800 PST"`, "2024-03-01T08:00:00Z"},
	} {
		mock := startConstantAPI(t, http.StatusOK, `{"rows": [{"id": 1, "time": `+testCase.value+`}, {"id": 2, "time": "0000-00-00"}]}`)
		opened := openConnector(t, mock.url, cursorPaging+fmt.Sprintf("response: {rows: rows, time_format: %q}\nfields: {time: {type: time}}", testCase.format))
		if testCase.expectedTime == "" {
			checkQueries(t, opened, map[string]string{"time:2024-03-01": "1", "time:1999-01-01": "1", "unsearchable:true": "1 2"})
			continue
		}
		rows, _, err := fetchRows(t, opened, source.PageRequest{})
		require.NoError(t, err)
		assert.JSONEq(t, `{"id": "1", "time": "`+testCase.expectedTime+`"}`, rows[0].json)
		checkQueries(t, opened, map[string]string{"time:2024-03-01": "1", "time:1999-01-01": ""})
	}
}

func TestFieldOfTheListAndOfADetailHasBothValues(t *testing.T) {
	t.Parallel()
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if strings.HasSuffix(request.URL.Path, "/notes") {
			return `[{"body": "thanks"}]`
		}
		return `{"rows": [{"id": 1, "text": "kickback"}, {"id": 2, "text": ["a", ["kickback"]]}, {"id": 3, "text": 7}]}`
	})
	const details = `details: {notes: {path: "/{row.id}/notes", fields: {text: "#.body"}}}` + "\nfields: {text: {type: text}}"
	checkQueries(t, openConnector(t, mock.url, cursorPaging+"response: {rows: rows, fields: {text: text}}\n"+details),
		map[string]string{"kickback thanks": "1 2", "text:7": "3"})
	checkQueries(t, openConnector(t, mock.url, cursorPaging+plainResponse+details), map[string]string{"kickback thanks": "1 2", "text:7": ""})
}

func TestLongMemberOfAListedRowIsShortened(t *testing.T) {
	t.Parallel()
	filler := strings.Repeat("quoted reply ", 3000)
	mock := startAPI(t, func(http.ResponseWriter, *http.Request) any {
		return object{"rows": []object{{"id": 1, "title": filler + "kickback"}, {"id": 2, "title": "kickback", "markup": filler}, {"id": 3, "title": filler}}}
	})
	opened := openConnector(t, mock.url, cursorPaging+"max_row_bytes: 16384\nresponse: {rows: rows, fields: {markup: markup}}\n"+titleEntry)
	checkQueries(t, opened, map[string]string{"kickback": "1 2", "NOT kickback": "3"})
	rows, _, err := fetchRows(t, opened, source.PageRequest{})
	require.NoError(t, err)
	for _, row := range rows {
		assert.Contains(t, row.json, `"truncated":true`)
	}
}

// The server compares the local times of Europe/Berlin, where 02:00 to 03:00 occurs twice on 2024-10-27.
func TestRedmineBoundsAtTheEndOfDaylightSavingTime(t *testing.T) {
	t.Parallel()
	transition := time.Date(2024, time.October, 27, 1, 0, 0, 0, time.UTC)
	getLocalTime := func(instant time.Time) time.Time {
		if instant.Before(transition) {
			return instant.Add(time.Hour)
		}
		return instant
	}
	documents := make([]document, 6)
	for index := range documents {
		documents[index].Number = index + 1
		documents[index].Time = transition.Add(time.Duration(index) * 10 * time.Minute)
	}
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		bound, _ := time.Parse(time.RFC3339, strings.TrimPrefix(request.FormValue("created_on"), ">="))
		matches := filterDocuments(documents, func(entry document) bool { return !getLocalTime(entry.Time).Before(getLocalTime(bound)) })
		window := sliceWindow(matches, readInteger(request, "offset"), readInteger(request, "limit"))
		return object{"total_count": len(matches), "issues": mapSlice(window, func(entry document) object { return object{"id": entry.Number, "created_on": entry.Time} })}
	})
	opened := openConnector(t, mock.url, presetEntries["redmine"]+"details: {comments: null}")
	conformance.CheckWalks(t, opened, api.SearchRequest{Query: "time>=2024-10-27T00:45:00Z", Order: api.OrderOldest}, listNumbers(documents))
}

func TestRedmineCustomFieldThatMayHoldAnIDIsListed(t *testing.T) {
	t.Parallel()
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		var issues []object
		for index, value := range []any{"7", []string{"", "12"}, "Cayman Islands", "0", "12.5", nil, []string{}} {
			issues = append(issues, object{"id": index + 1, "custom_fields": []object{{"id": 1, "value": ""}, {"id": 2, "value": value}}})
		}
		firstID := 1
		_, _ = fmt.Sscanf(request.FormValue("issue_id"), ">=%d", &firstID)
		return object{"issues": sliceWindow(issues, firstID-1, readInteger(request, "limit")), "total_count": len(issues) + 1 - firstID}
	})
	checkQueries(t, openConnector(t, mock.url, presetEntries["redmine"]+"details: {comments: null}"), map[string]string{"unsearchable:true": "1 2"})
}

func TestRequestBodyIsSentAsWritten(t *testing.T) {
	t.Parallel()
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		assert.Contains(t, string(body), `{"scope":[1.10,123456789012345678901,null,true,"0123",{"from":"2024-03-01"}]}`)
		return `{"rows": [{"id": 1}]}`
	})
	entry := `request: {method: POST, body: {cursor: "{cursor}", scope: [1.10, 123456789012345678901, null, true, "0123", {from: 2024-03-01}]}}` +
		"\npaging: {type: cursor, next: next}\n" + plainResponse + titleEntry
	checkQueries(t, openConnector(t, mock.url, entry), map[string]string{"*": "1"})
	_, err := Open(parseSettings(t, mock.url, strings.Replace(entry, `"0123"`, "0123", 1)), source.Environment{})
	require.ErrorContains(t, err, "leading zero")
}

func TestGuessedCharsetOfADownloadHidesNoText(t *testing.T) {
	t.Parallel()
	mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		switch request.URL.Path {
		case "/files/cyrillic":
			writer.Header().Set("Content-Type", "text/plain; charset=iso-8859-1")
			return "paid to \xc8\xe2\xe0\xed\xee\xe2"
		case "/files/japanese":
			writer.Header().Set("Content-Type", "text/plain; charset=windows-1252")
			return "paid to \x93\x63\x92\x86"
		case "/files/western":
			writer.Header().Set("Content-Type", "text/plain; charset=iso-8859-2")
			return "paid to S\xf8ren"
		default:
			return `{"rows": [{"id": 1, "files": [{"id": "cyrillic", "name": "a.txt"}]}, {"id": 2, "files": [{"id": "western", "name": "b.txt"}]},
				{"id": 3, "files": [{"id": "japanese", "name": "c.txt"}]}]}`
		}
	})
	opened := openConnector(t, mock.url, cursorPaging+"response: {rows: rows, attachments: files}\nattachments: {path: '/files/{attachment.id}'}\n"+titleEntry)
	checkQueries(t, opened, map[string]string{"unsearchable:true": "1 3", "søren": "2", "paid": "1 2 3"})
}

func TestRedmineAttachmentDescriptionIsSearched(t *testing.T) {
	t.Parallel()
	mock := startConstantAPI(t, http.StatusOK,
		`{"total_count": 1, "issues": [{"id": 1, "attachments": [{"id": 1, "content_type": "image/png", "description": "kickback"}]}]}`)
	checkQueries(t, openConnector(t, mock.url, presetEntries["redmine"]+"details: {comments: null}"), map[string]string{"kickback": "1"})
}
