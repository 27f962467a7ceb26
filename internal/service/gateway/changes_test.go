package gateway_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

const ticketCount, ticketsPerTime = 120, 15

type ticket struct {
	ID   string `json:"id"`
	Time string `json:"time"`
}

// buildTickets returns tickets in the order of time. tieSeed selects the order of their ties.
func buildTickets(tieSeed uint64) (tickets []ticket) {
	random := rand.New(rand.NewPCG(tieSeed, 0))
	for run := range ticketCount / ticketsPerTime {
		for _, index := range random.Perm(ticketsPerTime) {
			tickets = append(tickets, ticket{strconv.Itoa(run*ticketsPerTime + index), fmt.Sprintf("%d-01-01T00:00:00Z", 2000+run)})
		}
	}
	return tickets
}

// serveTickets returns the entry of a REST source that holds before for requestCount requests, and then after.
func serveTickets(t *testing.T, before, after []ticket, requestCount int64) string {
	var servedCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/rows" {
			return
		}
		rows := before
		if servedCount.Add(1) > requestCount {
			rows = after
		}
		rows = slices.DeleteFunc(slices.Clone(rows), func(row ticket) bool { return row.Time < request.FormValue("from") })
		offset, _ := strconv.Atoi(request.FormValue("offset"))
		limit, _ := strconv.Atoi(request.FormValue("limit"))
		_ = json.NewEncoder(writer).Encode(rows[min(offset, len(rows)):min(offset+limit, len(rows))])
	}))
	t.Cleanup(server.Close)
	return fmt.Sprintf(`name: tickets
type: rest
url: %s
max_page_size: 20
paging: {type: offset}
request: {path: /rows, query: {order: "{order}", offset: "{offset}", limit: "{limit}", from: "{time.from}"}}
orders: {source: oldest, oldest: oldest, newest: newest}
fields: {time: {type: time, pushdown: inexact}}`, server.URL)
}

// A gateway sends ties again when it finds them reordered, also inside one reply. That is no loop of its cursors.
func TestTiesThatReorderDuringAPageAreNoCursorLoop(t *testing.T) {
	for requestCount := range int64(8) {
		node := newEngine(t, startGateway(t, "", serveTickets(t, buildTickets(0), buildTickets(1), requestCount)).entry)
		delivered := map[string]bool{}
		for request := (api.SearchRequest{Query: "*"}); request.Query != "" || request.PageToken != ""; {
			page, err := node.Search(t.Context(), engine.Caller{}, &request)
			require.NoError(t, err, "reordered after %d requests", requestCount)
			for _, row := range page.Rows {
				require.True(t, row.MayRepeat || !delivered[row.ID], "row %s is repeated without may_repeat", row.ID)
				delivered[row.ID] = true
			}
			request = api.SearchRequest{PageToken: page.NextPageToken}
			page.Release()
		}
		require.Len(t, delivered, ticketCount, "reordered after %d requests", requestCount)
	}
}

// The engine must not replay the gateway's stream to check marked rows, since only the gateway's cursor knows which rows repeat.
func TestMarkedRepeatsOfAnUnorderedSourceStartNoReplay(t *testing.T) {
	const consumedCount, insertedCount = 50, 3
	tickets := buildTickets(0)
	before := tickets[insertedCount:]
	after := slices.Concat(before[:consumedCount-2], tickets[:insertedCount], before[consumedCount-2:])
	var current atomic.Pointer[[]ticket]
	current.Store(&before)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		rows := *current.Load()
		offset, _ := strconv.Atoi(request.FormValue("offset"))
		_ = json.NewEncoder(writer).Encode(rows[min(offset, len(rows)):min(offset+10, len(rows))])
	}))
	t.Cleanup(server.Close)
	node := newEngine(t, startGateway(t, "", fmt.Sprintf(`name: tickets
type: rest
url: %s
max_page_size: 10
fields: {time: {type: time}}
paging: {type: offset}
request: {path: /rows, query: {offset: "{offset}"}}`, server.URL)).entry)
	page := fetchPage(t, node, api.SearchRequest{Query: "*", PageSize: new(consumedCount)})
	delivered := listIDs(page)
	current.Store(&after)
	for page.NextPageToken != "" {
		page = fetchPage(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(10)})
		require.Equal(t, 1, page.SourceRequestCount)
		for index, name := range listIDs(page) {
			require.True(t, page.Rows[index].MayRepeat || !slices.Contains(delivered, name), "row %s is repeated without may_repeat", name)
			delivered = append(delivered, name)
		}
	}
	for _, row := range before {
		require.Contains(t, delivered, "a/"+row.ID)
	}
}

func TestRowsWithoutATimeThatEndBothOrdersAreDelivered(t *testing.T) {
	const nullCount = 12
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		from, to := request.FormValue("from"), request.FormValue("to")
		var rows []any
		for _, row := range buildTickets(0) {
			if row.Time >= from && (to == "" || row.Time <= to) {
				rows = append(rows, row)
			}
		}
		if request.FormValue("order") == "newest" {
			slices.Reverse(rows)
		}
		for index := 0; index < nullCount && from+to == ""; index++ {
			rows = append(rows, map[string]int{"id": ticketCount + index})
		}
		offset, _ := strconv.Atoi(request.FormValue("offset"))
		reply := map[string]any{"rows": append([]any{}, rows[min(offset, len(rows)):min(offset+40, len(rows))]...)}
		if offset+40 < len(rows) {
			reply["next"] = strconv.Itoa(offset + 40)
		}
		_ = json.NewEncoder(writer).Encode(reply)
	}))
	t.Cleanup(server.Close)
	for _, paging := range []string{"offset", "cursor"} {
		entry := fmt.Sprintf(`name: tickets
type: rest
url: %s
max_page_size: 40
paging: {type: %[2]s, next: next}
request: {path: /rows, query: {order: "{order}", offset: "{%[2]s}", from: "{time.from}", to: "{time.to}"}}
response: {rows: rows}
orders: {source: oldest, oldest: oldest, newest: newest}
fields: {time: {type: time, pushdown: inexact}}`, server.URL, paging)
		for _, node := range []*engine.Engine{newEngine(t, entry), newEngine(t, startGateway(t, "", entry).entry)} {
			for _, order := range allOrders {
				rows := newWalk(node, "*", order, 25).readRows(t, 2*ticketCount)
				require.Len(t, rows, ticketCount+nullCount, "%s, %s", paging, order)
				require.Len(t, slices.Compact(slices.Sorted(slices.Values(rows))), len(rows))
			}
		}
	}
}
