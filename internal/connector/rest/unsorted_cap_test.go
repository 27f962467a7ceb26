package rest

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

// openAPIWithTimes lists one row for each of times, and serves the first resultCap rows of each order.
func openAPIWithTimes(t *testing.T, times []int, resultCap int) source.Connector {
	server := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		rows := []object{}
		for index, seconds := range times {
			rows = append(rows, object{"id": index + 1, "time": 1_700_000_000 + seconds})
		}
		direction := map[string]int{"asc": 1, "desc": -1}[request.FormValue("order")]
		slices.SortStableFunc(rows, func(left, right object) int { return direction * (left["time"].(int) - right["time"].(int)) })
		offset, limit := readInteger(request, "offset"), readInteger(request, "limit")
		return object{"rows": sliceWindow(rows[:resultCap], offset, limit), "more": offset+limit < resultCap, "next": strconv.Itoa(offset + limit)}
	})
	return openConnector(t, server.url, `request: {query: {limit: "{limit}", order: "{order}", offset: "{cursor}"}}
paging: {type: cursor, next: next, has_more: more}
orders: {source: id, oldest: asc, newest: desc}
max_page_size: 20
response: {rows: rows, time_format: unix}
fields: {time: {type: time}}`)
}

func TestExtremeTimeJustBeforeAResultCapDoesNotHideIt(t *testing.T) {
	const rowCount = 137
	// timeStep 1 gives ascending times. extremeIndex is the index of the oldest or the newest row.
	for _, test := range []struct{ timeStep, extremeTime, extremeIndex, resultCap int }{
		{59, -1, 95, 100}, {59, 999, 95, 100}, {59, -1, 75, 100}, {59, 999, 75, 100}, {1, -1, 95, 100}, {1, -1, 75, 100},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			times := make([]int, rowCount)
			for index := range times {
				times[index] = index * test.timeStep % rowCount
			}
			times[test.extremeIndex] = test.extremeTime
			rows, err := walkRows(t, openAPIWithTimes(t, times, rowCount), source.PageRequest{})
			require.NoError(t, err)
			require.Len(t, rows, rowCount)
			requireCapIsReported(t, openAPIWithTimes(t, times, test.resultCap), test.resultCap, source.OrderSource)
		})
	}
}

func TestBothExtremeTimesInAnOnlyReplyDoNotHideAResultCap(t *testing.T) {
	times := []int{5, 1, 9, 0, 7, 20, 3, 8, 2, 6, 4, 10}
	rows, err := walkRows(t, openAPIWithTimes(t, times[:10], 10), source.PageRequest{})
	require.NoError(t, err)
	require.Len(t, rows, 10)
	requireCapIsReported(t, openAPIWithTimes(t, times, 10), 10, source.OrderSource)
}
