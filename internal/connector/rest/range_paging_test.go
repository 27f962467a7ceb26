package rest

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// hidingAPI is a sortedAPI that lowers each limit to maxLimit, and then drops the rows with hiddenIDs.
type hidingAPI struct {
	sortedAPI
	maxLimit  int
	hiddenIDs []string
	// hasEndFlag keeps the member more in a reply, and repeatsLastPage answers an offset beyond the end with the last page.
	hasEndFlag, repeatsLastPage bool
	// beforeReply, if set, gets the number of the request, from 1.
	beforeReply  func(requestCount int)
	requestCount int
}

func (a *hidingAPI) serve(writer http.ResponseWriter, request *http.Request) any {
	if a.requestCount++; a.beforeReply != nil {
		a.beforeReply(a.requestCount)
	}
	limit := min(readInteger(request, "limit"), a.maxLimit)
	request.Form.Set("limit", fmt.Sprint(limit))
	reply := a.sortedAPI.serve(writer, request).(object)
	if total := reply["total"].(int); a.repeatsLastPage && readInteger(request, "offset") > total {
		request.Form.Set("offset", fmt.Sprint(max(total-limit, 0)))
		reply = a.sortedAPI.serve(writer, request).(object)
	}
	reply["rows"] = slices.DeleteFunc(reply["rows"].([]object), func(row object) bool { return a.isHidden(fmt.Sprint(row["id"])) })
	return reply
}

func (a *hidingAPI) isHidden(id string) bool { return slices.Contains(a.hiddenIDs, id) }

func (a *hidingAPI) listVisibleIDs() []string { return slices.DeleteFunc(a.listIDs(), a.isHidden) }

// readAll returns a walk that has ended or was refused.
func (a *hidingAPI) readAll(t *testing.T, style string, order api.Order, pageSize int) *pageReader {
	entry := formatEmptyPageEntry(style, true)
	if a.hasEndFlag {
		entry = sortedEntry{style: style, ordersTiesByID: true, settings: "null_keys: none"}.format()
	}
	reader := newPageReader(order, pageSize)
	reader.readToEnd(t, newEngine(t, token.GenerateKey(), sourceEntry{startAPI(t, a.serve).url, entry}))
	return reader
}

// requireVisibleRows requires that a walk ends, and has each visible row that the API has at its start and at its end.
func (a *hidingAPI) requireVisibleRows(t *testing.T, style string, order api.Order, pageSize int) {
	t.Helper()
	firstIDs := a.listVisibleIDs()
	reader := a.readAll(t, style, order, pageSize)
	require.NoError(t, reader.err)
	lastIDs := a.listIDs()
	reader.requireNoSilentFault(t, slices.DeleteFunc(firstIDs, func(id string) bool { return !slices.Contains(lastIDs, id) }))
}

func newHidingAPI(rowCount, tieCount, maxLimit int, isHidden func(id string) bool) *hidingAPI {
	created := &hidingAPI{sortedAPI: sortedAPI{rows: listSortedRows(0, rowCount, tieCount)}, maxLimit: maxLimit}
	created.hiddenIDs = slices.DeleteFunc(created.listIDs(), func(id string) bool { return !isHidden(id) })
	return created
}

// hideIDRange hides the ids from firstID to lastID.
func hideIDRange(firstID, lastID int) func(id string) bool {
	hiddenIDs := (&sortedAPI{rows: listSortedRows(0, lastID, 1)}).listIDs()[firstID-1:]
	return func(id string) bool { return slices.Contains(hiddenIDs, id) }
}

func TestHiddenRowsRefuseNoRangeOfAnAPIWithAnEndFlag(t *testing.T) {
	t.Parallel()
	for _, tieCount := range []int{1, 3, 60} {
		for seed := range uint64(3) {
			for _, isHidden := range []func(string) bool{hideOneRowInFive(seed), hideIDRange(20*int(seed)+1, 20*int(seed)+25)} {
				mock := newHidingAPI(90, tieCount, 20, isHidden)
				mock.hasEndFlag = true
				mock.requireVisibleRows(t, "time", api.OrderOldest, []int{5, 13, 50}[seed])
			}
		}
	}
}

func TestLastRowAfterHiddenOnesIsNoRepeatOfTheLastPage(t *testing.T) {
	t.Parallel()
	for _, style := range []string{"offset", "keyset", "time"} {
		for _, rowCount := range []int{22, 30, 42, 130} {
			mock := newHidingAPI(rowCount, 1, 20, hideIDRange(rowCount-21, rowCount-1))
			mock.repeatsLastPage = true
			reader := mock.readAll(t, style, api.OrderOldest, 50)
			reader.requireNoSilentFault(t, mock.listVisibleIDs())
			if style != "offset" {
				require.NoError(t, reader.err)
				require.Less(t, mock.requestCount, 250)
			}
		}
	}
}

func TestRequestBeyondHiddenRowsSkipsNoRowUnderALoweredLimit(t *testing.T) {
	t.Parallel()
	for _, style := range []string{"keyset", "time"} {
		for _, order := range engineOrders {
			newHidingAPI(90, 1, 7, hideIDRange(40, 50)).requireVisibleRows(t, style, order, 50)
		}
	}
}

func TestShortNewestListWithAnArrivalBeforeEachRequestEnds(t *testing.T) {
	t.Parallel()
	for _, rowCount := range []int{3, 17} {
		for _, isHidden := range []func(string) bool{hideIDRange(2, 2), hideIDRange(100, 100)} {
			mock := newHidingAPI(rowCount, 1, 20, isHidden)
			mock.beforeReply = func(requestCount int) {
				mock.rows = append(mock.rows, sortedRow{id: 1000 + requestCount, second: 1000 + requestCount})
			}
			mock.requireVisibleRows(t, "keyset", api.OrderNewest, 50)
		}
	}
}

func TestArrivalsInAShortRunOfOrderedTiesAreNoChangeOfTheirOrder(t *testing.T) {
	t.Parallel()
	mock := newHidingAPI(2, 2, 20, hideIDRange(100, 100))
	mock.hasEndFlag = true
	mock.beforeReply = func(requestCount int) {
		if requestCount <= 30 {
			mock.rows = append(mock.rows, sortedRow{id: 1000 + requestCount})
		}
	}
	mock.requireVisibleRows(t, "time", api.OrderNewest, 1)
}

func TestDeletionAtAnyRequestLosesNoTieOfShortReplies(t *testing.T) {
	t.Parallel()
	for _, maxLimit := range []int{7, 20} {
		for deletionRequest := 2; deletionRequest <= 30; deletionRequest++ {
			t.Run(fmt.Sprintf("limit %d, request %d", maxLimit, deletionRequest), func(t *testing.T) {
				mock := newHidingAPI(50, 50, maxLimit, hideOneRowInFive(uint64(deletionRequest)))
				mock.beforeReply = func(requestCount int) {
					if requestCount == deletionRequest {
						mock.rows = slices.Delete(mock.rows, deletionRequest%7, deletionRequest%7+1+deletionRequest%5)
					}
				}
				mock.requireVisibleRows(t, "time", api.OrderOldest, 13)
			})
		}
	}
}

func TestTieThatPassesTheAnchorOfARangeCursorIsNotSkipped(t *testing.T) {
	t.Parallel()
	mock := newHidingAPI(30, 30, 7, hideIDRange(100, 100))
	opened := openConnector(t, startAPI(t, mock.serve).url, formatEmptyPageEntry("time", true))
	request := source.PageRequest{Order: source.OrderOldest, Limit: 10, UsesRangeCursors: true}
	var err error
	request.Cursor, err = opened.FetchPage(t.Context(), request, func(*source.Row) error { return nil })
	require.NoError(t, err)
	for index := range mock.rows {
		mock.rows[index].rank = index
	}
	mock.rows[6].rank, mock.rows[7].rank = 7, 6
	_, err = opened.FetchPage(t.Context(), request, func(*source.Row) error { return nil })
	require.True(t, httpsource.HasCode(err, api.SourceCursorExpired), "error: %v", err)
}

func TestFailedRequestBeyondTheEndHidesNoRowAfterHiddenOnes(t *testing.T) {
	t.Parallel()
	mock := newHidingAPI(12, 1, 20, hideIDRange(6, 10))
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		reply := mock.serve(writer, request).(object)
		if readInteger(request, "offset") > reply["total"].(int) {
			writer.WriteHeader(http.StatusInternalServerError)
		}
		return reply
	})
	node := newEngine(t, token.GenerateKey(), sourceEntry{server.url, formatEmptyPageEntry("keyset", true)})
	newPageReader(api.OrderInterleave, 5).requireAllRows(t, node, mock.listVisibleIDs())
}

func TestAnchorNearAResultCapIsReadWithinThatCap(t *testing.T) {
	t.Parallel()
	mock := newHidingAPI(38, 38, 20, hideIDRange(3, 3))
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		reply := mock.serve(writer, request)
		if readInteger(request, "offset")+readInteger(request, "limit") > 40 {
			writer.WriteHeader(http.StatusBadRequest)
		}
		return reply
	})
	entry := sortedEntry{style: "time", ordersTiesByID: true, response: ", max_results: 40", settings: "null_keys: none"}.format()
	opened, rowCount := openConnector(t, server.url, entry), 0
	request := source.PageRequest{Order: source.OrderOldest, Limit: 10, UsesRangeCursors: true}
	for isFirst := true; isFirst || request.Cursor.Valid; isFirst = false {
		var err error
		request.Cursor, err = opened.FetchPage(t.Context(), request, func(*source.Row) error { rowCount++; return nil })
		require.NoError(t, err)
	}
	require.Equal(t, 37, rowCount)
}
