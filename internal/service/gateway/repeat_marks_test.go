package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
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
