package registry_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const matchingFields = "fields: {body: {type: text, pushdown: inexact}, status: {type: keyword, pushdown: exact}, note: {type: keyword}, " +
	"time: {type: time, pushdown: exact}}, constants: {country: de}, aliases: {state: status}"

// startFixedSource serves rows whatever the filter, one at a time, to a native source or to a REST source with the parameter after.
func startFixedSource(t *testing.T, rows []any) (address string) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := struct{ Cursor string }{request.URL.Query().Get("after")}
		_ = json.NewDecoder(request.Body).Decode(&body) // A GET has no body.
		index, _ := strconv.Atoi(body.Cursor)
		reply := map[string]any{"rows": rows[index:min(index+1, len(rows))], "next_cursor": nil}
		if index+1 < len(rows) {
			reply["next_cursor"] = strconv.Itoa(index + 1)
		}
		assert.NoError(t, json.NewEncoder(writer).Encode(reply))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func searchNotices(t *testing.T, node *engine.Engine, queryText string) []api.SourceFailure {
	page, err := node.Search(t.Context(), engine.Caller{}, &api.SearchRequest{Query: queryText})
	require.NoError(t, err, queryText)
	defer page.Release()
	var decoded api.Page
	require.NoError(t, json.Unmarshal(page.AppendJSON(nil), &decoded))
	return decoded.Notices
}

func TestPushedTermHasANoticeThatTheSourceMatchedIt(t *testing.T) {
	address := startFixedSource(t, []any{})
	subject := conformance.NewSubject(t, registry.Open, "{name: test, type: native, url: '"+address+"', "+matchingFields+"}")
	for _, node := range []*engine.Engine{
		conformance.NewEngine(t, subject), conformance.NewEngine(t, conformance.StartGateway(t, subject.OpenConnector(t))),
	} {
		for queryText, expectedFields := range map[string]string{
			"zebra": "body", "zebra -status:open": "body, status", "state:open": "state", "a NEAR/2 b": "body",
			"*": "", "-zebra": "", "~zebra": "", "note:a OR zebra": "", "time>2024-01-01 country:de": "",
		} {
			notices := searchNotices(t, node, queryText)
			if expectedFields == "" {
				assert.Empty(t, notices, queryText)
			} else if assert.Len(t, notices, 1, queryText) {
				assert.Equal(t, api.SourceMatching, notices[0].Code)
				assert.Contains(t, notices[0].Detail, "matched "+expectedFields+" by its own rules", queryText)
			}
		}
	}
}

func TestSourcesShareANoticeOfTheirMatching(t *testing.T) {
	entry := "type: rest, url: '" + startFixedSource(t, []any{}) + "', paging: {type: cursor, next: next_cursor}, response: {rows: rows}, " +
		"request: {query: {q: '{body.match}', after: '{cursor}'}}, fields: {body: {type: text, pushdown: inexact}}"
	notices := searchNotices(t, newEngine(t, entry, 3), "zebra")
	require.Len(t, notices, 1)
	assert.Equal(t, "s00", notices[0].Source)
	assert.Equal(t, []string{"s00", "s01", "s02"}, notices[0].Sources)
}

func TestWordsThatAreReadAsANameHaveANotice(t *testing.T) {
	node := newEngine(t, "type: native, url: '"+startFixedSource(t, []any{})+"', fields: {from: {type: keyword}}", 1)
	notices := searchNotices(t, node, "Kickback Dana <dana@north.example>")
	require.Len(t, notices, 1)
	assert.Equal(t, api.SourceQueryReading, notices[0].Code)
	assert.Contains(t, notices[0].Detail, `"Kickback Dana" is read as the name`)
}

func TestMarkupOfNativeAndRESTSourcesIsSearchedAsDisplayed(t *testing.T) {
	var rows []any
	for index, text := range conformance.MarkupTexts {
		rows = append(rows, map[string]any{"id": strconv.Itoa(index + 1), "body": text})
	}
	entry := "name: test, fields: {body: {type: text}}, url: '" + startFixedSource(t, rows) + "', "
	for _, keys := range []string{
		"type: native",
		"type: rest, paging: {type: cursor, next: next_cursor}, response: {rows: rows}, request: {query: {after: '{cursor}'}}",
	} {
		conformance.CheckMarkup(t, conformance.NewSubject(t, registry.Open, "{"+entry+keys+"}").OpenConnector(t))
	}
}
