package gateway_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

// changingRow is sorted by its second. Without hasTime it is sent without a time, and no range returns it.
type changingRow struct {
	id, second int
	hasTime    bool
}

// changingAPI is a REST API whose rows a test can add to.
type changingAPI struct {
	mutex sync.Mutex
	rows  []changingRow
}

func (a *changingAPI) addRows(rows ...changingRow) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.rows = append(a.rows, rows...)
}

func (a *changingAPI) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	a.mutex.Lock()
	rows := slices.SortedFunc(slices.Values(a.rows), func(left, right changingRow) int {
		return cmp.Or(cmp.Compare(left.second, right.second), cmp.Compare(left.id, right.id))
	})
	a.mutex.Unlock()
	if request.FormValue("order") == "newest" {
		slices.Reverse(rows)
	}
	from, to := request.FormValue("from"), request.FormValue("to")
	selected := []map[string]any{}
	for _, row := range rows {
		text := restBaseTime.Add(time.Duration(row.second) * time.Second).Format(time.RFC3339)
		switch {
		case row.hasTime && text >= from && (to == "" || text <= to):
			selected = append(selected, map[string]any{"id": row.id, "time": text})
		case !row.hasTime && from+to == "":
			selected = append(selected, map[string]any{"id": row.id})
		}
	}
	offset, _ := strconv.Atoi(request.FormValue("offset"))
	limit, _ := strconv.Atoi(request.FormValue("limit"))
	_ = json.NewEncoder(writer).Encode(map[string]any{"rows": selected[min(offset, len(selected)):min(offset+limit, len(selected))]})
}

func (a *changingAPI) serve(t *testing.T, pagingType string) (entry string) {
	server := httptest.NewServer(a)
	t.Cleanup(server.Close)
	return fmt.Sprintf(`name: changing
type: rest
url: %s
paging: {type: %s}
request: {credentials_check: none, query: {order: "{order}", offset: "{offset}", limit: "{limit}", from: "{time.from}", to: "{time.to}"}}
response: {rows: rows, max_results: none}
orders: {source: oldest, oldest: oldest, newest: newest}
orders_ties_by_id: true
fields: {time: {type: time, pushdown: inexact}}
`, server.URL, pagingType)
}

// readChangingRows walks to the end, and calls afterPage with the number of pages so far.
func readChangingRows(t *testing.T, node *engine.Engine, request api.SearchRequest, afterPage func(int)) (rows []api.Row) {
	for pageCount := 1; request.Query+request.PageToken != ""; pageCount++ {
		page := fetchPage(t, node, request)
		rows, request = append(rows, page.Rows...), api.SearchRequest{PageToken: page.NextPageToken}
		afterPage(pageCount)
	}
	return rows
}

func TestTrailingRowsOfAnUndeclaredSourceStayMarkedAfterArrivals(t *testing.T) {
	const lastSecond = 1 << 30
	changing := &changingAPI{rows: []changingRow{{100, 0, true}, {101, lastSecond, false}, {102, 10, true}, {103, 20, true}, {104, 30, true}}}
	node := newEngine(t, changing.serve(t, "time"))
	isDelivered := map[string]bool{}
	for _, row := range readChangingRows(t, node, api.SearchRequest{Query: "*", PageSize: new(2)}, func(pageCount int) {
		switch pageCount {
		case 2:
			changing.addRows(changingRow{1001, lastSecond, false}, changingRow{1002, lastSecond, false})
		case 3:
			changing.addRows(changingRow{1004, 300, true}, changingRow{1005, 10, true}, changingRow{1006, 55, true})
		}
	}) {
		require.True(t, row.MayRepeat || !isDelivered[row.ID], "row %s is repeated without the mark", row.ID)
		isDelivered[row.ID] = true
	}
}

func TestRandomArrivalsAmongRowsWithoutATimeLeaveNoRepeatUnmarked(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			random, changing := rand.New(rand.NewPCG(seed, 1)), &changingAPI{}
			addRandomRows := func(rowCount int) {
				for range rowCount {
					row := changingRow{100 + len(changing.rows), random.IntN(40) * 10, random.IntN(2) == 0}
					if !row.hasTime && random.IntN(2) == 0 {
						row.second = 1 << 30
					}
					changing.addRows(row)
				}
			}
			initialCount := 3 + random.IntN(12)
			addRandomRows(initialCount)
			node := newEngine(t, changing.serve(t, []string{"time", "offset"}[seed%2]))
			request, isDelivered := api.SearchRequest{Query: "*", PageSize: new(1 + random.IntN(3))}, map[string]bool{}
			for _, row := range readChangingRows(t, node, request, func(pageCount int) {
				if pageCount < 8 {
					addRandomRows(random.IntN(3))
				}
			}) {
				require.True(t, row.MayRepeat || !isDelivered[row.ID], "row %s is repeated without the mark", row.ID)
				isDelivered[row.ID] = true
			}
			for index := range initialCount {
				require.True(t, isDelivered[strconv.Itoa(100+index)], "row %d is lost", 100+index)
			}
		})
	}
}

func TestSequentialSourceThatHidesItsTimesLosesNoRowAfterArrivals(t *testing.T) {
	for _, hasGateway := range []bool{false, true} {
		changing, other := &changingAPI{}, &changingAPI{}
		for index := range 30 {
			changing.addRows(changingRow{100 + index, index * 10, false})
			other.addRows(changingRow{200 + index, index * 10, true})
		}
		entry := changing.serve(t, "offset") + "read_mode: sequential"
		if hasGateway {
			entry = startGateway(t, "source_timeout: 1m", entry).entry
		}
		request := api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(13)}
		isDelivered := map[string]bool{}
		for _, row := range readChangingRows(t, newEngine(t, entry, other.serve(t, "offset")), request, func(pageCount int) {
			if pageCount == 1 {
				changing.addRows(changingRow{1001, 9000, true}, changingRow{1002, 0, true}, changingRow{1004, 55, true}, changingRow{1005, 300, true})
			}
		}) {
			isDelivered[row.ID] = true
		}
		for index := range 30 {
			require.True(t, isDelivered[strconv.Itoa(100+index)], "row %d is lost; gateway %t", 100+index, hasGateway)
		}
	}
}
