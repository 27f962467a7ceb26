package conformance

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxRequestCount ends the walk of a connector that loops.
const maxRequestCount = 10_000

// Row is a copy of a yielded row.
type Row struct {
	record.Record
	Cursor    string
	Locator   string
	MayRepeat bool
}

// FetchRows fetches one page. A zero Order is OrderSource, and a zero Limit the largest page.
func FetchRows(ctx context.Context, connector source.Connector, request source.PageRequest) ([]Row, source.Cursor, error) {
	request.Order = cmp.Or(request.Order, source.OrderSource)
	request.Limit = cmp.Or(request.Limit, connector.Capabilities().MaxPageSize)
	ctx, cancel := context.WithTimeout(ctx, environment.Timeout)
	defer cancel()
	var rows []Row
	next, err := connector.FetchPage(ctx, request, func(yielded *source.Row) error {
		if yielded.Excluded {
			return nil
		}
		row := Row{Cursor: string(yielded.Cursor), Locator: string(yielded.Locator), MayRepeat: yielded.MayRepeat}
		_, err := row.Parse(bytes.Clone(yielded.JSON))
		rows = append(rows, row)
		return err
	})
	return rows, next, err
}

// ReadRows fetches the pages from request to the end of the stream, and checks each against the capabilities.
func ReadRows(t testing.TB, connector source.Connector, request source.PageRequest) []Row {
	t.Helper()
	capabilities := connector.Capabilities()
	maxRowCount, maxCursorBytes := cmp.Or(request.Limit, capabilities.MaxPageSize), capabilities.MaxCursorBytes
	if capabilities.FixedPageSize {
		maxRowCount = capabilities.MaxPageSize
	}
	if request.Order == source.OrderNewest || request.Order == source.OrderOldest {
		maxCursorBytes = capabilities.MaxTimeCursorBytes
	}
	var rows []Row
	for range maxRequestCount {
		page, next, err := FetchRows(t.Context(), connector, request)
		require.NoError(t, err, "filter %s", request.Filter)
		require.LessOrEqual(t, len(page), maxRowCount)
		for _, row := range page {
			require.LessOrEqual(t, len(row.JSON), capabilities.MaxRowBytes)
			isGateway := capabilities.AppliesWholeFilter // Its cursors are its own, and no token holds them.
			require.Equal(t, isGateway || capabilities.CursorType == source.CursorKeyset, row.Cursor != "", "a row has a cursor")
			require.True(t, isGateway || cursorpack.Fits(row.Cursor, maxCursorBytes), "a cursor fits in %d bytes", maxCursorBytes)
		}
		rows = append(rows, page...)
		if !next.Valid {
			return rows
		}
		request.Cursor = next
	}
	require.FailNow(t, "the stream does not end")
	return nil
}

// RequireFailure checks that request fails with code, and with a detail that contains expectedDetail.
func RequireFailure(t testing.TB, connector source.Connector, request source.PageRequest, code api.SourceCode, expectedDetail string) {
	t.Helper()
	_, _, err := FetchRows(t.Context(), connector, request)
	var failure *source.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, code, failure.Code, failure.Detail)
	require.Contains(t, failure.Detail, expectedDetail)
}

// BindQuery parses a query for a schema.
func BindQuery(t testing.TB, text string, schema query.Schema) query.Filter {
	t.Helper()
	parsed, err := query.Parse(text)
	require.NoError(t, err, text)
	require.NoError(t, parsed.Check([]query.Schema{schema}), text)
	schema = slices.Clone(schema)
	schema.AllowAnyNameOrder()
	schema.EnableLenientFilters()
	return parsed.Bind(schema)
}

// SplitFilter divides filter between connector and the engine.
func SplitFilter(connector source.Connector, filter query.Filter) (pushed, residual query.Filter) {
	return plan.SplitFilter(filter, connector.Capabilities().Schema, connector)
}

// NewRequest returns the first request that the engine would send for a query.
func NewRequest(t testing.TB, connector source.Connector, text string) source.PageRequest {
	t.Helper()
	pushed, residual := SplitFilter(connector, BindQuery(t, text, connector.Capabilities().Schema))
	return source.PageRequest{Filter: pushed, Residual: residual, Order: source.OrderSource}
}

// SearchIDs returns the ids of the rows that the engine would deliver for a query.
func SearchIDs(t testing.TB, connector source.Connector, text string) []string {
	t.Helper()
	request := NewRequest(t, connector, text)
	return ListIDs(selectRows(ReadRows(t, connector, request), request.Residual))
}

// ListIDs returns the ids of rows, in order.
func ListIDs(rows []Row) []string {
	ids := make([]string, len(rows))
	for index, row := range rows {
		ids[index] = string(row.ID)
	}
	return ids
}

func listJSON(rows []Row) []string {
	texts := make([]string, len(rows))
	for index, row := range rows {
		texts[index] = string(row.JSON)
	}
	return texts
}

// ListUnsearchableParts returns the member query.UnsearchablePartsField of each row that has it, by id.
func ListUnsearchableParts(t testing.TB, connector source.Connector) map[string][]string {
	t.Helper()
	partsByID := map[string][]string{}
	for _, row := range ReadRows(t, connector, source.PageRequest{}) {
		if value := row.GetValue(query.UnsearchablePartsField); value != nil {
			var parts []string
			require.NoError(t, json.Unmarshal(value, &parts))
			partsByID[string(row.ID)] = parts
		}
	}
	return partsByID
}

// CheckSearches checks the ids, separated by spaces, that the engine would deliver for each query, with and without a gateway.
func CheckSearches(t testing.TB, connector source.Connector, idsByQuery map[string]string) {
	t.Helper()
	remote := StartGateway(t, connector).OpenConnector(t)
	for text, expected := range idsByQuery {
		ids := SearchIDs(t, connector, text)
		assert.Equal(t, expected, strings.Join(ids, " "), text)
		assert.ElementsMatch(t, ids, SearchIDs(t, remote, text), "%s through a gateway", text)
	}
}

// BenchmarkSearch measures the walk of a query's pushed stream to its end.
func BenchmarkSearch(b *testing.B, connector source.Connector, text string, expectedRowCount int) {
	for b.Loop() {
		require.Len(b, ReadRows(b, connector, NewRequest(b, connector, text)), expectedRowCount)
	}
}
