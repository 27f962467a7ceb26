package rest

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const growingAPIInitialRowCount = 170

// growingAPI appends rows between requests. Its cursors hold offsets.
type growingAPI struct {
	// requestsPerArrival defaults to 1.
	requestsPerArrival int
	// resultCap truncates each list, unless it is 0.
	resultCap int
	// hasFalsePushdown makes a search for a text omit every third row.
	hasFalsePushdown bool
}

func (g growingAPI) openConnector(t *testing.T) source.Connector {
	const pageSize = 10
	var requestCount atomic.Int64
	server := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		rows := newSearchAPI(growingAPIInitialRowCount + int(requestCount.Add(1))/cmp.Or(g.requestsPerArrival, 1)).rows
		if g.hasFalsePushdown && request.FormValue("q") != "" {
			rows = slices.DeleteFunc(rows, func(row object) bool { return row["id"].(int)%3 == 0 })
		}
		if request.FormValue("order") == "desc" {
			slices.Reverse(rows)
		}
		rows = rows[:cmp.Or(g.resultCap, len(rows))]
		offset, _ := strconv.Atoi(request.FormValue("cursor")) // The first request has no cursor.
		if offset+pageSize >= len(rows) {
			return object{"rows": rows[offset:]}
		}
		return object{"rows": rows[offset : offset+pageSize], "next": strconv.Itoa(offset + pageSize)}
	})
	return openConnector(t, server.url, searchAPIEntry)
}

func TestArrivalsAreNoResultCapOrFalsePushdown(t *testing.T) {
	for _, order := range append(timeOrders, source.OrderSource) {
		opened := growingAPI{}.openConnector(t)
		request := conformance.NewRequest(t, opened, "fee")
		request.Order = order
		rows, err := walkRows(t, opened, request)
		require.NoError(t, err, order)
		assert.Greater(t, len(rows), growingAPIInitialRowCount, order)
	}
	assert.NotContains(t, runCheckOf(t, growingAPI{requestsPerArrival: 10}.openConnector(t)), "a result cap")
}

func TestResultCapIsRefusedWhileRowsArriveBeyondIt(t *testing.T) {
	opened := growingAPI{resultCap: 100, requestsPerArrival: 2}.openConnector(t)
	requireCapIsReported(t, opened, 100, source.OrderOldest, source.OrderSource)
}

func TestResultCapIsRefusedAfterAFullReplyOfArrivals(t *testing.T) {
	requireCapIsReported(t, growingAPI{resultCap: 100}.openConnector(t), 100, source.OrderOldest)
}

func TestResultCapIsRefusedWhileItsListShifts(t *testing.T) {
	requireCapIsReported(t, growingAPI{resultCap: 100}.openConnector(t), 100, source.OrderNewest)
}

func TestFalsePushdownIsReportedWhileItsListGrows(t *testing.T) {
	assert.Contains(t, runCheckOf(t, growingAPI{hasFalsePushdown: true}.openConnector(t)), "change fields.text.pushdown: none")
}
