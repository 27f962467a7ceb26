package rest

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const searchAPIEntry = `request: {query: {cursor: "{cursor}", order: "{order}", q: "{text.match}"}}
paging: {type: cursor, next: next}
orders: {source: rank, oldest: asc, newest: desc}
max_page_size: 10
fields: {text: {type: text, pushdown: inexact}, time: {type: time}}
` + plainResponse

// searchAPI has no result cap. It issues a cursor after each full page, and ranks the matches of a text in reverse order.
type searchAPI struct {
	rows []object
	// unindexedCount is the number of leading rows that a search for a text omits.
	unindexedCount int
	// A request gets status 429 if requestCount exceeds a quota other than 0.
	requestCount, quota atomic.Int64
}

func newSearchAPI(rowCount int) *searchAPI {
	mock := &searchAPI{}
	for index := range rowCount {
		mock.rows = append(mock.rows, object{"id": index + 1, "text": "fee", "time": time.Unix(1_700_000_000+int64(index), 0).UTC()})
	}
	return mock
}

func (s *searchAPI) openConnector(t *testing.T) source.Connector {
	const pageSize = 10
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if quota := s.quota.Load(); s.requestCount.Add(1) > quota && quota > 0 {
			writer.WriteHeader(http.StatusTooManyRequests)
			return object{}
		}
		rows := slices.Clone(s.rows)
		if request.FormValue("q") != "" {
			rows = rows[s.unindexedCount:]
		}
		if request.FormValue("q") != "" || request.FormValue("order") == "desc" {
			slices.Reverse(rows)
		}
		offset, _ := strconv.Atoi(request.FormValue("cursor")) // The first request has no cursor.
		if offset+pageSize > len(rows) {
			return object{"rows": rows[offset:]}
		}
		return object{"rows": rows[offset : offset+pageSize], "next": strconv.Itoa(offset + pageSize)}
	})
	return openConnector(t, server.url, searchAPIEntry)
}

func TestQuotaBelowASecondPassDoesNotRefuseTheLastPage(t *testing.T) {
	mock := newSearchAPI(600)
	mock.quota.Store(30)
	_, next, err := fetchRows(t, mock.openConnector(t), source.PageRequest{Cursor: source.NewCursor("600")})
	require.NoError(t, err)
	assert.False(t, next.Valid)
}

func TestFirstPageOfARankedSearchDoesNotReadTheWholeList(t *testing.T) {
	mock := newSearchAPI(600)
	mock.quota.Store(10)
	opened := mock.openConnector(t)
	rows, _, err := fetchRows(t, opened, conformance.NewRequest(t, opened, "fee"))
	require.NoError(t, err)
	assert.Len(t, rows, 10)
}

func TestRowThatAFilterOmitsIsReportedByCheck(t *testing.T) {
	for _, age := range []time.Duration{time.Second, time.Hour, -time.Hour} {
		mock := newSearchAPI(5)
		mock.unindexedCount, mock.rows[0]["time"] = 1, time.Now().Add(-age)
		opened := openConnector(t, getEntry(mock.openConnector(t)).address, strings.Replace(searchAPIEntry, ", oldest: asc, newest: desc", "", 1))
		rows, _, err := fetchRows(t, opened, conformance.NewRequest(t, opened, "fee"))
		require.NoError(t, err)
		assert.Len(t, rows, 4)
		assert.Contains(t, runCheckOf(t, opened), "change fields.text.pushdown: none", age)
	}
}

func TestRowsWithoutATimeAreNoResultCap(t *testing.T) {
	mock := newSearchAPI(125)
	for _, row := range mock.rows[:15] {
		delete(row, "time")
	}
	rows, err := walkRows(t, mock.openConnector(t), source.PageRequest{Order: source.OrderNewest})
	require.NoError(t, err)
	assert.Len(t, rows, 125)
	assert.LessOrEqual(t, mock.requestCount.Load(), int64(13+1))
	requireNoCapIsReported(t, mock.openConnector(t))
}

func TestEmptyLastReplyNeedsNoSecondPass(t *testing.T) {
	for _, order := range append(timeOrders, source.OrderSource) {
		mock := newSearchAPI(600)
		rows, err := walkRows(t, mock.openConnector(t), source.PageRequest{Order: order})
		require.NoError(t, err)
		assert.Len(t, rows, 600)
		assert.LessOrEqual(t, mock.requestCount.Load(), int64(61+1), order)
	}
}

func TestLastPageTakesAtMostTwoRequests(t *testing.T) {
	for _, quota := range []int64{0, 30} {
		mock := newSearchAPI(600)
		mock.quota.Store(quota)
		opened := mock.openConnector(t)
		for _, order := range append(timeOrders, source.OrderSource) {
			for _, cursorText := range []string{"600", "0600", "595"} {
				_, next, err := fetchRows(t, opened, source.PageRequest{Order: order, Cursor: source.NewCursor(cursorText)})
				require.NoError(t, err)
				assert.False(t, next.Valid)
				assert.LessOrEqual(t, mock.requestCount.Swap(0), int64(2))
			}
		}
	}
}

func TestResultCapOfOneReplyIsRefusedInTheOrderSource(t *testing.T) {
	rows := newSearchAPI(170).rows
	server := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		sorted := slices.Clone(rows)
		if request.FormValue("order") == "desc" {
			slices.Reverse(sorted)
		}
		return object{"rows": sorted[:100]}
	})
	for _, sourceOrder := range []string{"asc", "desc"} {
		_, err := walkRows(t, openConnector(t, server.url, `request: {query: {cursor: "{cursor}", order: "{order}"}}
paging: {type: cursor, next: next}
orders: {source: `+sourceOrder+`, oldest: asc, newest: desc}
max_page_size: 100
fields: {time: {type: time}}
`+plainResponse), source.PageRequest{})
		assert.ErrorContains(t, err, "result cap", sourceOrder)
	}
}

// openRankedAPI serves the first resultCap of rowCount rows. Its own order ends with neither the oldest nor the newest row.
// With hasOpaqueCursors, a cursor also holds its order.
func openRankedAPI(t *testing.T, rowCount, resultCap int, hasOpaqueCursors bool, requestCount *atomic.Int64) source.Connector {
	const pageSize = 10
	server := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		requestCount.Add(1)
		rows := newSearchAPI(rowCount).rows
		offsetText, order, hasOrder := strings.Cut(request.FormValue("cursor"), "_")
		if !hasOrder {
			order = request.FormValue("order")
		}
		suffix := ""
		if hasOpaqueCursors {
			suffix = "_" + order
		}
		switch order {
		case "desc":
			slices.Reverse(rows)
		case "rank":
			rows = slices.Concat(rows[rowCount/2:], rows[:rowCount/2])
		}
		offset, _ := strconv.Atoi(offsetText) // The first request has no cursor.
		if offset+pageSize > resultCap {
			return object{"rows": rows[offset:resultCap]}
		}
		return object{"rows": rows[offset : offset+pageSize], "next": strconv.Itoa(offset+pageSize) + suffix}
	})
	return openConnector(t, server.url, searchAPIEntry)
}

func TestRankedListWithOffsetCursorsNeedsNoSecondPass(t *testing.T) {
	for _, rowCount := range []int{300, 305} {
		var requestCount atomic.Int64
		rows, err := walkRows(t, openRankedAPI(t, rowCount, rowCount, false, &requestCount), source.PageRequest{})
		require.NoError(t, err)
		assert.Len(t, rows, rowCount)
		assert.LessOrEqual(t, requestCount.Load(), int64(31+1))

		requireCapIsReported(t, openRankedAPI(t, rowCount+1, rowCount, false, &requestCount), rowCount, source.OrderSource)
	}
}

func TestFilteredSearchSendsNoRequestWithoutItsFilter(t *testing.T) {
	server := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if request.FormValue("q") == "" {
			<-request.Context().Done()
		}
		return object{"rows": newSearchAPI(5).rows}
	})
	opened := openConnector(t, server.url, searchAPIEntry).(*connector)
	opened.environment.Timeout = 30 * time.Millisecond
	rows, _, err := fetchRows(t, opened, conformance.NewRequest(t, opened, "fee"))
	require.NoError(t, err)
	assert.Len(t, rows, 5)
}

func TestRankedListWithOpaqueCursorsNeedsNoSecondPass(t *testing.T) {
	var requestCount atomic.Int64
	_, err := walkRows(t, openRankedAPI(t, 305, 305, true, &requestCount), source.PageRequest{})
	require.NoError(t, err)
	assert.LessOrEqual(t, requestCount.Load(), int64(31+1))
}
