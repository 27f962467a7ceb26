package simsource

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

type object = map[string]any

type reply struct {
	Cursors    []string
	Rows       []json.RawMessage
	NextCursor *string `json:"next_cursor"`
}

// createServer returns a source of mail from the uniform preset, with settings applied.
func createServer(t testing.TB, settings federation.Settings) *Server {
	t.Helper()
	resolved, err := (&federation.Spec{SourceCount: 1, Defaults: settings}).Resolve()
	require.NoError(t, err)
	server, err := New(&resolved.Sources[0])
	require.NoError(t, err)
	return server
}

func encodeJSON(t testing.TB, value any) *bytes.Reader {
	t.Helper()
	text, err := json.Marshal(value)
	require.NoError(t, err)
	return bytes.NewReader(text)
}

func post(t testing.TB, server *Server, path string, body object) *httptest.ResponseRecorder {
	t.Helper()
	recorder := httptest.NewRecorder()
	server.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, path, encodeJSON(t, body)))
	return recorder
}

func fetchPage(t testing.TB, server *Server, body object) (result reply) {
	t.Helper()
	recorder := post(t, server, "/search", body)
	require.Equal(t, http.StatusOK, recorder.Code, "%s", recorder.Body)
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &result))
	return result
}

// walkIDs follows the cursors from request for at most maxPageCount pages, and returns the ids of the rows.
func walkIDs(t testing.TB, server *Server, request object, maxPageCount int) []string {
	t.Helper()
	ids := []string{}
	for range maxPageCount {
		page := fetchPage(t, server, request)
		ids = append(ids, page.listIDs(t)...)
		if page.NextCursor == nil {
			break
		}
		request["cursor"] = *page.NextCursor
	}
	return ids
}

func (r reply) listIDs(t testing.TB) (ids []string) {
	t.Helper()
	for _, text := range r.Rows {
		var row struct{ ID string }
		require.NoError(t, json.Unmarshal(text, &row))
		ids = append(ids, row.ID)
	}
	return ids
}

func bindFilter(t testing.TB, server *Server, text string) (query.Filter, json.RawMessage) {
	t.Helper()
	parsed, err := query.Parse(text)
	require.NoError(t, err)
	filter := parsed.Bind(server.catalog.schema)
	return filter, filter.AppendJSON(nil)
}
