package rest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// startCappedAPI serves only the first resultCap rows of each query. With capsTotal, it counts only those too.
func startCappedAPI(t *testing.T, mock *timeAPI, resultCap int, capsTotal bool) *mockAPI {
	return startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		reply, offset := mock.serve(writer, request).(object), readInteger(request, "offset")
		if rows := reply["rows"].([]object); offset+len(rows) >= resultCap {
			reply["rows"] = rows[:max(resultCap-offset, 0)]
			delete(reply, "next")
		}
		if capsTotal {
			reply["total"] = min(reply["total"].(int), resultCap)
		}
		return reply
	})
}

func TestResultCapAmongTiesIsRefused(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		mock := &timeAPI{end: endNoNext, maxLimit: 100, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), 70)}
		node := openEngine(openConnector(t, startCappedAPI(t, mock, 50, false).url, mock.formatEntry(20)))
		for _, order := range engineOrders {
			require.ErrorContains(t, walkEngine(t, node, api.SearchRequest{Query: "*", Order: order}, nil).err, "result cap", order)
		}
	})
}

func TestHiddenResultCapOfASortableSourceLosesNoRow(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for pagingType, lengths := range map[string][]int{pagingTime: {1, 130, 1}, pagingOffset: slices.Repeat([]int{1}, 130)} {
			for _, end := range []string{endEmptyPage, endNoNext, endTotal} {
				mock := &timeAPI{end: end, maxLimit: 100, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), lengths...)}
				entry := strings.NewReplacer("type: time, next", "type: "+pagingType+", next", ", pushdown: inexact", "").Replace(mock.formatEntry(50))
				node := openEngine(openConnector(t, startCappedAPI(t, mock, 100, true).url, entry))
				for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
					err := walkEngine(t, node, api.SearchRequest{Query: "*", Order: order}, nil).err
					require.ErrorContains(t, err, "result cap", "%s, %s, %s", pagingType, end, order)
				}
			}
		}
	})
}

// requireCapAmongLastTiesIsRefused walks over 130 rows whose last tieCount have one time, under an undeclared result cap of 120.
func requireCapAmongLastTiesIsRefused(t *testing.T, tieCount int, ordersTiesByID bool) {
	mock := &sortedAPI{rows: listSortedRows(0, 130, 1), resultCap: 120}
	for index := 130 - tieCount; index < 130; index++ {
		mock.rows[index].second = 200
	}
	address := startAPI(t, mock.serve).url
	for _, style := range []string{"offset", "page", "cursor", "link"} {
		entry := sortedEntry{style: style, ordersTiesByID: ordersTiesByID, response: ", id: id"}
		_, err := walkRows(t, openConnector(t, address, entry.format()), source.PageRequest{Order: source.OrderOldest})
		require.ErrorContains(t, err, "result cap", style)
	}
}

func TestHiddenResultCapAmongTheLastTiesIsRefused(t *testing.T) {
	t.Parallel()
	requireCapAmongLastTiesIsRefused(t, 15, false)
	requireCapAmongLastTiesIsRefused(t, 60, true)
}

func TestHiddenResultCapInALongRunOfUnorderedTiesIsRefused(t *testing.T) {
	knownbug.Run(t, "An error is expected but got nil", func(t *testing.T) { requireCapAmongLastTiesIsRefused(t, 60, false) })
}

func TestHiddenResultCapOfAnUnsortableSourceLosesNoRow(t *testing.T) {
	mock := &listAPI{rows: listRange(1, 170), getNext: func(offset int) int { return map[bool]int{true: 170, false: offset}[offset == 100] }}
	opened := openConnector(t, startAPI(t, mock.serve).url, cursorPaging+plainResponse+listEntry+"ordered_by: id")
	requireCapIsReported(t, opened, 100, source.OrderSource)
}

func TestRangeConditionThatMatchesNothingIsRefused(t *testing.T) {
	t.Parallel()
	mock := &timeAPI{end: endNoNext, maxLimit: 100, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), slices.Repeat([]int{1}, 70)...)}
	for index := range mock.documents {
		mock.documents[index].Number = index + 1
	}
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if slices.ContainsFunc([]string{"after_id", "from", "to"}, request.URL.Query().Has) {
			return `{"rows": [], "total": 0}`
		}
		return mock.serve(writer, request)
	})
	assert.Contains(t, runCheckOf(t, openConnector(t, server.url, timeKeysetEntry)), "may query ranges")
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for _, request := range []api.SearchRequest{{Query: "*"}, {Query: "time>2020-01-01"}, {Query: "*", Order: api.OrderNewest}} {
			assert.True(t, isAlwaysUnverified(t, openEngine(openConnector(t, server.url, timeKeysetEntry)), request))
			node := openEngine(openConnector(t, server.url, strings.Replace(timeKeysetEntry, "paging: {", "null_keys: none\npaging: {may_deny_ranges: true, ", 1)))
			assert.ErrorContains(t, walkEngine(t, node, request, nil).err, "may query ranges", request)
		}
	})
}

func TestKeysetPassesAHiddenResultCap(t *testing.T) {
	t.Parallel()
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		matches := sliceWindow(listRange(1, 130), readInteger(request, "after_id"), 100)
		return object{"rows": sliceWindow(matches, 0, readInteger(request, "limit")), "total": len(matches)}
	})
	opened := openConnector(t, mock.url, keysetPaging+totalResponse+titleEntry)
	conformance.CheckWalks(t, opened, api.SearchRequest{Query: "*"}, formatIDs(listRange(1, 130)))
}

func TestRowsThatArriveAfterAShortLastPageAreRead(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		mock := &listAPI{rows: listRange(1, 19)}
		server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
			reply := mock.serve(writer, request)
			if request.FormValue("page") == "1" {
				mock.rows = listRange(1, 21)
			}
			return reply
		})
		node := openEngine(openConnector(t, server.url, pagePaging+plainResponse+listEntry))
		assert.Equal(t, walk{ids: formatIDs(listRange(1, 21))}, walkEngine(t, node, api.SearchRequest{Query: "*"}, nil))
	})
}

func TestCycleWithEmptyRepliesAndATotalIsRefused(t *testing.T) {
	t.Parallel()
	mock := &timeAPI{end: endNoNext, maxLimit: 100, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), slices.Repeat([]int{1}, 60)...)}
	// A cursor is an offset and the number of empty replies before it. Row 30 leads back to row 26.
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		var offset, emptyCount int
		_, _ = fmt.Sscanf(request.FormValue("cursor"), "%d.%d", &offset, &emptyCount)
		request.Form.Set("offset", fmt.Sprint(offset))
		reply := mock.serve(writer, request).(object)
		rows := reply["rows"].([]object)
		if emptyCount > 0 {
			reply["rows"], reply["next"] = rows[:0], fmt.Sprintf("%d.%d", offset, emptyCount-1)
		} else if index := slices.IndexFunc(rows, func(row object) bool { return row["id"] == mock.documents[29].Number }); index >= 0 {
			reply["rows"], reply["next"] = rows[:index+1], fmt.Sprintf("%d.2", max(offset+index-4, 0))
		}
		return reply
	})
	entry := strings.NewReplacer("type: time, next", "type: cursor, next", `offset: "{offset}"`, `cursor: "{cursor}"`).Replace(mock.formatEntry(20))
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		result := walkEngine(t, openEngine(openConnector(t, server.url, entry)), api.SearchRequest{Query: "*"}, nil)
		require.ErrorContains(t, result.err, string(api.SourceCursorLoop))
		result.requireNoSilentFault(t, nil)
	})
}

func TestShortRepliesAreNoHiddenResultCap(t *testing.T) {
	t.Parallel()
	mock := &timeAPI{end: endEmptyPage, maxLimit: 7, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), slices.Repeat([]int{1}, 110)...)}
	for _, pagingType := range []string{pagingOffset, pagingTime} {
		opened := openConnector(t, startAPI(t, mock.serve).url, strings.Replace(mock.formatEntry(50), "type: time,", "type: "+pagingType+",", 1))
		conformance.CheckWalks(t, opened, api.SearchRequest{Query: "*", Order: api.OrderOldest}, listNumbers(mock.documents))
	}
}

// openCaseSensitiveAPI serves rows through an API whose filter on owner compares letter case.
func openCaseSensitiveAPI(t *testing.T, rows []object) source.Connector {
	mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		isOmitted := func(row object) bool {
			return request.URL.Query().Has("owner") && row["owner"] != request.FormValue("owner")
		}
		return (&listAPI{rows: slices.DeleteFunc(slices.Clone(rows), isOmitted)}).serve(writer, request)
	})
	entry := `request: {query: {cursor: "{cursor}", limit: "{limit}", owner: "{owner.eq}"}}` + "\npaging: {type: cursor, next: next}\n" + plainResponse +
		"max_page_size: 10\nfields: {owner: {type: keyword, pushdown: inexact}}"
	return openConnector(t, mock.url, entry)
}

func searchCaseSensitiveAPI(t *testing.T, openEngine engineOpener, rows []object) walk {
	return walkEngine(t, openEngine(openCaseSensitiveAPI(t, rows)), api.SearchRequest{Query: "owner:dana"}, nil)
}

// listOwnedRows returns rows whose owner is dana, except for Dana at capitalizedIndex.
func listOwnedRows(rowCount, capitalizedIndex int) (rows []object) {
	for index := range rowCount {
		rows = append(rows, object{"id": index + 1, "owner": map[bool]string{true: "Dana", false: "dana"}[index == capitalizedIndex]})
	}
	return rows
}

func TestFalsePushdownDeclarationIsReportedByCheck(t *testing.T) {
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for _, rowCount := range []int{2, 35} {
			opened := openCaseSensitiveAPI(t, listOwnedRows(rowCount, 1))
			assert.True(t, isAlwaysUnverified(t, openEngine(opened), api.SearchRequest{Query: "owner:dana"}))
			assert.Contains(t, runCheckOf(t, opened), "fault: test: a filter on field \"owner\" omits rows that match it")
			rows := listOwnedRows(rowCount, -1)
			assert.Equal(t, walk{ids: formatIDs(rows)}, searchCaseSensitiveAPI(t, openEngine, rows))
		}
	})
}

func TestFalsePushdownDeclarationLosesNoRowBeyondTheSample(t *testing.T) {
	knownbug.Run(t, "skipped rows", func(t *testing.T) {
		forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
			rows := listOwnedRows(35, 20)
			searchCaseSensitiveAPI(t, openEngine, rows).requireNoSilentFault(t, formatIDs(rows))
		})
	})
}

// openCappedAPI returns a connector with pagingType for an API that serves only resultCap rows, and whose cursors are offsets.
func openCappedAPI(t *testing.T, mock *timeAPI, pagingType string, resultCap int) source.Connector {
	entry := strings.NewReplacer("type: time, next", "type: "+pagingType+", next", ", pushdown: inexact", "").Replace(mock.formatEntry(50))
	if pagingType == pagingCursor {
		entry = strings.Replace(entry, "{offset}", "{cursor}", 1)
	}
	return openConnector(t, startCappedAPI(t, mock, resultCap, true).url, entry)
}

func TestHiddenResultCapIsRefusedInEveryOrder(t *testing.T) {
	t.Parallel()
	for _, pagingType := range []string{pagingCursor, pagingOffset} {
		for _, lengths := range [][]int{slices.Repeat([]int{1}, 170), {170}} {
			mock := &timeAPI{end: endNoNext, maxLimit: 100, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), lengths...)}
			for _, resultCap := range []int{100, 120} {
				requireCapIsReported(t, openCappedAPI(t, mock, pagingType, resultCap), resultCap, append(timeOrders, source.OrderSource)...)
			}
			requireNoCapIsReported(t, openCappedAPI(t, mock, pagingType, 170))
			for _, order := range append(timeOrders, source.OrderSource) {
				rows, err := walkRows(t, openCappedAPI(t, mock, pagingType, 170), source.PageRequest{Order: order})
				require.NoError(t, err)
				assert.Len(t, rows, 170)
			}
		}
	}
}

// startSnapshotAPI serves mock by cursors that keep the documents of their first request. Only an empty reply ends its list.
func startSnapshotAPI(t *testing.T, mock *timeAPI, resultCap int) source.Connector {
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		offset, documentCount := 0, len(mock.documents)
		_, _ = fmt.Sscanf(request.FormValue("cursor"), "%d.%d", &offset, &documentCount) // The first request has no cursor.
		request.Form.Set("offset", fmt.Sprint(offset))
		rows := (&timeAPI{maxLimit: 50, documents: mock.documents[:documentCount]}).serve(writer, request).(object)["rows"].([]object)
		if len(rows) == 0 || offset >= resultCap {
			return `{"rows": []}`
		}
		return object{"rows": rows, "next": fmt.Sprintf("%d.%d", offset+len(rows), documentCount)}
	})
	replacer := strings.NewReplacer("type: time, next", "type: cursor, next", `offset: "{offset}"`, `cursor: "{cursor}"`, ", total: total", "", ", pushdown: inexact", "")
	return openConnector(t, server.url, replacer.Replace(mock.formatEntry(50)))
}

func TestSnapshotCursorIsRefusedOnlyAtAHiddenResultCap(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		documents := generateRuns(rand.New(rand.NewPCG(1, 1)), slices.Repeat([]int{1}, 131)...)
		for _, order := range engineOrders {
			mock, request := &timeAPI{end: endNoNext, documents: documents[:130]}, api.SearchRequest{Query: "*", Order: order}
			capped := startSnapshotAPI(t, mock, 100)
			requireCapIsReported(t, capped, 100)
			require.ErrorContains(t, walkEngine(t, openEngine(reopenDeclared(t, capped, 100)), request, nil).err, "result cap", order)
			opened := startSnapshotAPI(t, mock, 1000)
			first, next, err := fetchRows(t, opened, source.PageRequest{Order: source.OrderOldest})
			require.NoError(t, err)
			mock.documents = documents
			remaining, err := walkRows(t, opened, source.PageRequest{Order: source.OrderOldest, Cursor: next})
			require.NoError(t, err)
			assert.Len(t, append(first, remaining...), 130)
		}
	})
}

func TestArrivalAfterASnapshotWithoutAnEmptyLastReplyIsNoResultCap(t *testing.T) {
	t.Parallel()
	documents := generateRuns(rand.New(rand.NewPCG(1, 1)), slices.Repeat([]int{1}, 131)...)
	mock := &timeAPI{end: endNoNext, documents: documents[:130]}
	entry := getEntry(startSnapshotAPI(t, mock, 1000))
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		offset, documentCount := 0, len(mock.documents)
		_, _ = fmt.Sscanf(request.FormValue("cursor"), "%d.%d", &offset, &documentCount) // The first request has no cursor.
		request.Form.Set("offset", fmt.Sprint(offset))
		reply := (&timeAPI{maxLimit: 50, documents: mock.documents[:documentCount]}).serve(writer, request).(object)
		if reply["next"] != nil {
			reply["next"] = fmt.Sprintf("%d.%d", reply["next"], documentCount)
		}
		return reply
	})
	opened := openConnector(t, server.url, entry.yaml)
	first, next, err := fetchRows(t, opened, source.PageRequest{Order: source.OrderOldest})
	require.NoError(t, err)
	server.applyChange(func() { mock.documents = documents })
	for _, reader := range []source.Connector{opened, reopenDeclared(t, opened, "none")} {
		remaining, err := walkRows(t, reader, source.PageRequest{Order: source.OrderOldest, Cursor: next})
		require.NoError(t, err)
		assert.Len(t, append(first, remaining...), 130)
	}
}
