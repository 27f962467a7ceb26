package rest

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
)

// retentionAPI lists the ids from newestID down to oldestID, with an exact total. Each request adds a row and deletes the oldest.
type retentionAPI struct {
	oldestID, newestID int
	// resultCap, unless it is zero, ends a walk after this many rows.
	resultCap int
}

func (a *retentionAPI) serve(_ http.ResponseWriter, request *http.Request) any {
	a.oldestID, a.newestID = a.oldestID+1, a.newestID+1
	firstID, rowCount := a.newestID, 0
	_, _ = fmt.Sscanf(request.FormValue("cursor"), "c%d-%d", &firstID, &rowCount) // The first request has no cursor.
	rows := listRange(min(max(firstID-99, a.oldestID), firstID+1), firstID)
	slices.Reverse(rows)
	reply := object{"rows": rows, "total": a.newestID - a.oldestID + 1}
	if firstID-100 >= a.oldestID && rowCount+100 != a.resultCap {
		reply["next"] = fmt.Sprintf("c%d-%d", firstID-100, rowCount+100)
	}
	return reply
}

func TestListWithConstantArrivalsAndRetentionEnds(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for _, ordering := range []string{"", "ordered_by: -id"} {
			mock := &retentionAPI{oldestID: 1, newestID: 2500}
			server := startAPI(t, mock.serve)
			node := openEngine(openConnector(t, server.url, cursorPaging+totalResponse+titleEntry+ordering))
			result := walkEngine(t, node, api.SearchRequest{Query: "*", PageSize: new(200)}, nil)
			require.NoError(t, result.err, ordering)
			server.applyChange(func() { result.requireNoSilentFault(t, formatIDs(listRange(mock.oldestID, 2500))) })
		}
	})
}

func TestListWithRetentionEndsAtARoundCountWithoutARecount(t *testing.T) {
	t.Parallel()
	server := startAPI(t, (&retentionAPI{oldestID: 1, newestID: 302}).serve)
	rows, err := walkRows(t, openConnector(t, server.url, cursorPaging+totalResponse+titleEntry), source.PageRequest{})
	require.NoError(t, err)
	assert.Len(t, rows, 300)
}

func TestArrivalsHideNoResultCap(t *testing.T) {
	t.Parallel()
	server := startAPI(t, (&retentionAPI{oldestID: 1, newestID: 330, resultCap: 300}).serve)
	_, err := walkRows(t, openConnector(t, server.url, cursorPaging+totalResponse+titleEntry), source.PageRequest{})
	require.ErrorContains(t, err, "result cap")
}

func TestCountedCursorWithoutSpaceForItsFirstRowKeepsItsBound(t *testing.T) {
	t.Parallel()
	server := startAPI(t, func(http.ResponseWriter, *http.Request) any {
		return object{"rows": listRange(1, 100), "total": 200, "next": strings.Repeat("~", defaultMaxCursorBytes)}
	})
	opened := openConnector(t, server.url, cursorPaging+totalResponse+titleEntry)
	_, next, err := fetchRows(t, opened, source.PageRequest{})
	require.NoError(t, err)
	assert.LessOrEqual(t, len(next.Value), opened.Capabilities().MaxCursorBytes)
}

func TestLongRunWithConstantInsertionsBeforeThePositionEnds(t *testing.T) {
	forEachTimePaging(t, sortedAPI{rows: listSortedRows(0, 120, 120)}, sortedEntry{}, bothTieDeclarations, func(t *testing.T, paged *timePagedSource) {
		reader, expectedIDs := newPageReader(api.OrderNewest, 20), paged.listIDs()
		for pageCount := 0; pageCount == 0 || reader.request.PageToken != ""; pageCount++ {
			require.Less(t, pageCount, 20, "the walk does not end")
			reader.readRows(t, paged.node, 1)
			require.NoError(t, reader.err)
			paged.server.applyChange(func() { paged.rows = append(paged.rows, sortedRow{id: 1000 + pageCount}) })
		}
		reader.requireNoSilentFault(t, expectedIDs)
	})
}

func TestLeadingRowsWithoutATimeInTheOppositeOrderHideNoResultCap(t *testing.T) {
	t.Parallel()
	mock := &sortedAPI{rows: listSortedRows(40, 150, 1), resultCap: 100}
	server := startAPI(t, mock.serve)
	for _, style := range []string{"keyset", "time", "offset"} {
		for _, ordersTiesByID := range bothTieDeclarations {
			entry := sortedEntry{style: style, ordersTiesByID: ordersTiesByID, filter: ", time_margin: 1h", settings: "null_keys: first"}
			t.Run(style+","+strconv.FormatBool(ordersTiesByID), func(t *testing.T) {
				forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
					reader := newPageReader(api.OrderNewest, 30)
					reader.readToEnd(t, openEngine(openConnector(t, server.url, entry.format())))
					reader.requireNoSilentFault(t, mock.listIDs())
					require.ErrorContains(t, reader.err, "result cap")
				})
			})
		}
	}
}

func TestListThatEndsWithAnEmptyReplyEndsDespiteArrivals(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		mock, requestCount := &sortedAPI{rows: listSortedRows(0, 50, 1)}, 0
		expectedIDs := mock.listIDs()
		server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
			if requestCount++; requestCount%3 == 0 {
				mock.rows = listSortedRows(0, len(mock.rows)+1, 1)
			}
			return mock.serve(writer, request)
		})
		entry := sortedEntry{style: "time", ordersTiesByID: true, settings: "null_keys: none"}.format()
		reader := newPageReader(api.OrderOldest, 20)
		reader.requireAllRows(t, openEngine(openConnector(t, server.url, strings.Replace(entry, "has_more: more, ", "", 1))), expectedIDs)
		server.applyChange(func() { assert.Less(t, requestCount, 30) })
	})
}

func TestDeletionAndInsertionAroundAnEmptyReplyEndNoOffsetList(t *testing.T) {
	t.Parallel()
	const entry = `max_page_size: 30
request: {credentials_check: none, query: {limit: "{limit}", offset: "{offset}"}}
paging: {type: offset, end: empty_page}
response: {rows: rows, max_results: none}
` + titleEntry
	for _, rowCount := range []int{14, 20} {
		for deletionRequest := 1; deletionRequest <= 8; deletionRequest++ {
			rows, requestCount := listRange(1, rowCount), 0
			expectedIDs := formatIDs(rows[2:])
			server := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
				if requestCount++; requestCount == deletionRequest {
					rows = slices.Delete(rows, 1, 2)
				} else if requestCount == deletionRequest+1 {
					rows = slices.Insert(rows, 0, object{"id": 0})
				}
				offset, _ := strconv.Atoi(request.FormValue("offset"))
				limit, _ := strconv.Atoi(request.FormValue("limit"))
				return object{"rows": slices.Clone(rows[min(offset, len(rows)):min(offset+min(limit, 7), len(rows))])}
			})
			reader := newPageReader(api.OrderInterleave, 50)
			reader.readToEnd(t, newEngine(t, token.GenerateKey(), sourceEntry{server.url, entry}))
			reader.requireNoSilentFault(t, expectedIDs)
		}
	}
}

func TestOffsetListThatEndsWithAnEmptyReplyEndsDespiteArrivals(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		mock := &sortedAPI{rows: listSortedRows(0, 50, 1)}
		expectedIDs, requestCount := mock.listIDs(), 0
		server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
			if requestCount++; requestCount%3 == 0 && requestCount < 300 {
				mock.rows = listSortedRows(0, len(mock.rows)+1, 1)
			}
			return mock.serve(writer, request)
		})
		entry := strings.Replace(sortedEntry{style: "offset", settings: "null_keys: none"}.format(), "has_more: more, ", "", 1)
		newPageReader(api.OrderOldest, 20).requireAllRows(t, openEngine(openConnector(t, server.url, entry)), expectedIDs)
		server.applyChange(func() { assert.Less(t, requestCount, 40) })
	})
}

func TestRowThatIsHiddenAfterTheLimitEndsNoList(t *testing.T) {
	t.Parallel()
	isHidden := func(id int) bool { return id%7 == 5 || id%11 == 3 }
	mock := &sortedAPI{rows: listSortedRows(0, 200, 1)}
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		rows := mock.serve(writer, request).(object)["rows"].([]object)
		return object{"rows": slices.DeleteFunc(rows, func(row object) bool { return isHidden(row["id"].(int)) })}
	})
	visible := sortedAPI{rows: slices.DeleteFunc(slices.Clone(mock.rows), func(row sortedRow) bool { return isHidden(row.id) })}
	entry := strings.Replace(sortedEntry{style: "time", ordersTiesByID: true, settings: "null_keys: none"}.format(), "has_more: more, ", "", 1)
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		node := openEngine(openConnector(t, server.url, entry))
		for _, pageSize := range []int{15, 50, 200} {
			reader := newPageReader(api.OrderOldest, pageSize)
			reader.readToEnd(t, node)
			require.NoError(t, reader.err)
			reader.requireNoSilentFault(t, visible.listIDs())
		}
	})
}

func TestEditsOfConsumedRowsHideNoResultCap(t *testing.T) {
	t.Parallel()
	requireResultCapDespiteEdits(t, 300)
}

// requireResultCapDespiteEdits requires the refusal of a list that withholds two rows, and whose first ten rows are edited during the walk.
func requireResultCapDespiteEdits(t *testing.T, resultCap int) {
	rowCount := resultCap + 2
	rows, requestCount := listRange(1, rowCount), 0
	server := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if requestCount++; requestCount == 2 { // The edited rows lead the list.
			slices.Reverse(rows[:10])
		}
		offset, _ := strconv.Atoi(strings.TrimPrefix(request.FormValue("cursor"), "c"))
		reply := object{"rows": slices.Clone(rows[offset:min(offset+100, resultCap)]), "total": rowCount}
		if offset+100 < resultCap {
			reply["next"] = fmt.Sprint("c", offset+100)
		}
		return reply
	})
	_, err := walkRows(t, openConnector(t, server.url, cursorPaging+totalResponse+titleEntry), source.PageRequest{})
	require.ErrorContains(t, err, "result cap")
}
