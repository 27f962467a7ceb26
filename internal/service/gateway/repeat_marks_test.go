package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// checkMarksAfterTieInsertion consumes 3 of 20 ties that ids order, and inserts a tie before them. The rows after the anchor must
// come once, without may_repeat.
func checkMarksAfterTieInsertion(t *testing.T, isBehindGateway bool, pageSize int) {
	const tieCount, consumedCount = 20, 23
	var before []ticket
	for index := range 3 * tieCount {
		before = append(before, ticket{strconv.Itoa(1000 + 10*index), fmt.Sprintf("%d-01-01T00:00:00Z", 2000+index/tieCount)})
	}
	var current atomic.Pointer[[]ticket]
	current.Store(&before)
	entry := serveLocalSource(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(map[string]any{"rows": *current.Load(), "next_cursor": nil})
	}), "sortable: true\ncursor_type: offset\nmax_page_size: 1000\nfixed_page_size: true\nfields: {time: {type: time}}")
	if isBehindGateway {
		entry = startGateway(t, "", entry).entry
	}
	node := newEngine(t, entry)
	page := fetchPage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(consumedCount)})
	current.Store(new(slices.Insert(slices.Clone(before), tieCount, ticket{"1199", before[tieCount].Time})))
	var rows []api.Row
	for page.NextPageToken != "" {
		page = fetchPage(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: &pageSize})
		rows = append(rows, page.Rows...)
	}

	var expectedIDs, unreadIDs, markedIDs []string
	for _, row := range before[consumedCount:] {
		expectedIDs = append(expectedIDs, row.ID)
	}
	for _, row := range rows {
		if row.ID <= before[consumedCount-1].ID {
			continue
		}
		unreadIDs = append(unreadIDs, row.ID)
		if row.MayRepeat {
			markedIDs = append(markedIDs, row.ID)
		}
	}
	require.Equal(t, expectedIDs, unreadIDs)
	require.Empty(t, markedIDs, "%d rows after the anchor have may_repeat", len(markedIDs))
}

func TestInsertedTieMarksNoRowAfterTheAnchor(t *testing.T) {
	for _, pageSize := range []int{1, 2, 100} {
		checkMarksAfterTieInsertion(t, false, pageSize)
	}
}

func TestInsertedTieBehindAGatewayMarksNoRowAfterTheAnchor(t *testing.T) {
	for _, pageSize := range []int{1, 2, 100} {
		checkMarksAfterTieInsertion(t, true, pageSize)
	}
}

// Row 5 has an unreadable time and ties with row 4 in the source, which declares no order of ties. It passes that row once that is consumed.
func TestUnreadableTieBehindAGatewayThatPassesTheAnchorIsDelivered(t *testing.T) {
	formatYear := func(year int) string { return fmt.Sprintf("%d-01-01T00:00:00Z", year) }
	for _, secondTime := range []string{formatYear(2002), "n/a"} {
		before := []ticket{{"1", formatYear(2001)}, {"2", secondTime}, {"3", formatYear(2003)}, {"4", formatYear(2004)}, {"5", "n/a"}, {"6", formatYear(2006)}}
		var current atomic.Pointer[[]ticket]
		current.Store(&before)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			offset, _ := strconv.Atoi(request.URL.Query().Get("offset"))
			_ = json.NewEncoder(writer).Encode((*current.Load())[min(offset, len(before)):])
		}))
		t.Cleanup(server.Close)
		node := newEngine(t, startGateway(t, "", fmt.Sprintf(`
name: a
type: rest
url: %s
max_page_size: 20
paging: {type: offset}
request: {path: /rows, query: {order: "{order}", offset: "{offset}"}}
orders: {source: oldest, oldest: oldest, newest: newest}
fields: {time: {type: time}}`, server.URL)).entry)
		page := fetchPage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(4)})
		current.Store(new(slices.Concat(before[:3], []ticket{before[4], before[3], before[5]})))
		var ids []string
		for page.NextPageToken != "" {
			page = fetchPage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
			for _, row := range page.Rows {
				require.True(t, row.MayRepeat || row.ID > "4", "row %s repeats without a mark", row.ID)
				ids = append(ids, row.ID)
			}
		}
		require.Subset(t, ids, []string{"5", "6"})
	}
}
