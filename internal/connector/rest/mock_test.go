package rest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

type (
	document = conformance.Document
	object   = map[string]any
)

// mockAPI serves the result of a function as JSON, and records the requests.
type mockAPI struct {
	url      string
	mutex    sync.Mutex
	requests []*http.Request
}

// startAPI starts a server whose handle returns the body: a string is sent unchanged. Calls of handle are serialized.
func startAPI(t testing.TB, handle func(http.ResponseWriter, *http.Request) any) *mockAPI {
	t.Helper()
	mock := &mockAPI{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		mock.mutex.Lock()
		defer mock.mutex.Unlock()
		mock.requests = append(mock.requests, request)
		body := handle(writer, request)
		if text, isText := body.(string); isText {
			_, _ = io.WriteString(writer, text)
		} else {
			_ = json.NewEncoder(writer).Encode(body)
		}
	}))
	t.Cleanup(server.Close)
	mock.url = server.URL
	return mock
}

func startConstantAPI(t testing.TB, status int, body string) *mockAPI {
	return startAPI(t, func(writer http.ResponseWriter, _ *http.Request) any {
		writer.WriteHeader(status)
		return body
	})
}

func (m *mockAPI) getLastParameter(name string) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.requests[len(m.requests)-1].URL.Query().Get(name)
}

func parseSettings(t testing.TB, address, entry string) *config.Source {
	t.Helper()
	settings, err := config.ParseSource(fmt.Sprintf("name: test\ntype: rest\nurl: %s\n%s", address, entry))
	require.NoError(t, err)
	return settings
}

func openConnector(t testing.TB, address, entry string) source.Connector {
	t.Helper()
	settings := parseSettings(t, address, entry)
	entryBySettings.Store(settings, sourceEntry{address, entry})
	opened, err := Open(settings, source.Environment{FleetSize: 1, Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() {
		entryBySettings.Delete(settings)
		require.NoError(t, opened.Close())
	})
	return opened
}

// getBase returns the connector that opened, a result of Open, is or wraps.
func getBase(opened source.Connector) *connector {
	switch typed := opened.(type) {
	case recordConnector:
		return typed.connector
	case *partitionedConnector:
		return typed.base
	}
	return opened.(*connector)
}

func getClient(opened source.Connector) *http.Client { return getBase(opened).client }

func runConformance(t *testing.T, address, entry string) {
	t.Helper()
	conformance.Run(t, conformance.Subject{Settings: parseSettings(t, address, entry), Open: Open})
}

// buildPushedFilter returns the part of a query that the engine would push.
func buildPushedFilter(t testing.TB, opened source.Connector, queryText string) query.Filter {
	t.Helper()
	parsed, err := query.Parse(queryText)
	require.NoError(t, err)
	schema := opened.Capabilities().Schema
	pushed, _ := query.Split(parsed.Bind(schema), func(predicate *query.Predicate) query.Pushdown {
		field, _ := schema.Find(predicate.Field)
		return min(field.Pushdown, opened.(source.PredicateClassifier).ClassifyPredicate(predicate))
	}, true)
	return pushed
}

// fetchedRow is a copy of a yielded row.
type fetchedRow struct {
	id, json  string
	cursor    source.Cursor
	mayRepeat bool
}

func fetchRows(t testing.TB, opened source.Connector, request source.PageRequest) ([]fetchedRow, source.Cursor, error) {
	request.Order, request.Limit = cmp.Or(request.Order, source.OrderSource), cmp.Or(request.Limit, opened.Capabilities().MaxPageSize)
	var rows []fetchedRow
	next, err := opened.FetchPage(t.Context(), request, func(row *source.Row) error {
		rows = append(rows, fetchedRow{id: string(row.ID), json: string(row.JSON), cursor: source.NewCursor(string(row.Cursor)), mayRepeat: row.MayRepeat})
		return nil
	})
	return rows, next, err
}

// walkRows reads from request to the end of the stream, or to the first error.
func walkRows(t testing.TB, opened source.Connector, request source.PageRequest) ([]fetchedRow, error) {
	var rows []fetchedRow
	for range 1000 {
		fetched, next, err := fetchRows(t, opened, request)
		if err != nil {
			return rows, err
		}
		if rows, request.Cursor = append(rows, fetched...), next; !next.Valid {
			return rows, nil
		}
	}
	t.Fatal("the walk did not end within 1,000 requests")
	return nil, nil
}

func listIDs(rows []fetchedRow) []string {
	ids := make([]string, len(rows))
	for index, row := range rows {
		ids[index] = row.id
	}
	return ids
}

func requireFailure(t testing.TB, err error, expectedCode api.SourceCode, expectedDetail string) {
	t.Helper()
	var failure *source.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expectedCode, failure.Code, failure.Detail)
	require.Contains(t, failure.Detail, expectedDetail)
	require.NotContains(t, failure.Detail, "marker")
}

func readInteger(request *http.Request, name string) int {
	number, _ := strconv.Atoi(request.FormValue(name))
	return number
}

func sliceWindow[T any](values []T, offset, limit int) []T {
	return values[min(offset, len(values)):min(offset+limit, len(values))]
}

func mapSlice[T any](documents []document, convert func(document) T) []T {
	converted := make([]T, len(documents))
	for index, entry := range documents {
		converted[index] = convert(entry)
	}
	return converted
}

func formatRows(documents []document) []json.RawMessage {
	return mapSlice(documents, func(entry document) json.RawMessage { return json.RawMessage(entry.FormatJSON()) })
}

func filterDocuments(documents []document, isKept func(document) bool) []document {
	return slices.DeleteFunc(slices.Clone(documents), func(entry document) bool { return !isKept(entry) })
}

// listTimedDocuments returns the conformance data for a system in which every record has a time.
func listTimedDocuments() []document {
	return mapSlice(conformance.ListDocuments(), func(entry document) document {
		entry.Time = cmp.Or(entry.Time, time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC))
		return entry
	})
}

func sortByTime(documents []document, isDescending bool) []document {
	sorted := slices.Clone(documents)
	slices.SortStableFunc(sorted, func(left, right document) int { return left.Time.Compare(right.Time) })
	if isDescending {
		slices.Reverse(sorted)
	}
	return sorted
}
