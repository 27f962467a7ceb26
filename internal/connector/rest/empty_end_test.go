package rest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// formatEmptyPageEntry returns the entry of a sortedAPI whose lists end with an empty reply.
func formatEmptyPageEntry(style string, ordersTiesByID bool) string {
	entry := sortedEntry{style: style, ordersTiesByID: ordersTiesByID, settings: "null_keys: none"}
	return strings.Replace(entry.format(), "has_more: more, ", "", 1)
}

// startHidingAPI serves 90 rows. After it has applied the limit, it drops the hiddenCount rows from hiddenIndex on.
func startHidingAPI(t *testing.T, hiddenIndex, hiddenCount int) (address string, visibleIDs []string) {
	mock := &sortedAPI{rows: listSortedRows(0, 90, 1)}
	visibleIDs = slices.Delete(mock.listIDs(), hiddenIndex, hiddenIndex+hiddenCount)
	return startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		rows := mock.serve(writer, request).(object)["rows"].([]object)
		return object{"rows": slices.DeleteFunc(rows, func(row object) bool { return !slices.Contains(visibleIDs, fmt.Sprint(row["id"])) })}
	}).url, visibleIDs
}

func TestRunOfHiddenRowsEndsNoList(t *testing.T) {
	t.Parallel()
	for _, style := range []string{"offset", "page", "keyset", "time"} {
		for _, run := range [][2]int{{0, 20}, {0, 30}, {7, 8}, {15, 25}, {20, 20}, {40, 35}} {
			t.Run(fmt.Sprintf("%s, %d hidden from %d", style, run[1], run[0]), func(t *testing.T) {
				address, visibleIDs := startHidingAPI(t, run[0], run[1])
				for _, ordersTiesByID := range bothTieDeclarations {
					node := newEngine(t, token.GenerateKey(), sourceEntry{address, formatEmptyPageEntry(style, ordersTiesByID)})
					for _, order := range engineOrders {
						for _, pageSize := range []int{5, 50} {
							reader := newPageReader(order, pageSize)
							reader.readToEnd(t, node)
							reader.requireNoSilentFault(t, visibleIDs)
							if !ordersTiesByID && (style == "keyset" || style == "time") { // No position of these is an offset.
								require.NoError(t, reader.err)
							}
						}
					}
				}
			})
		}
	}
}

func TestRunOfHiddenRowsInAnUnorderedOffsetListIsRefused(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for _, hiddenIndex := range []int{0, 15, 40} {
			address, _ := startHidingAPI(t, hiddenIndex, 35)
			reader := newPageReader(api.OrderInterleave, 5)
			reader.readToEnd(t, openEngine(openConnector(t, address, unsortedOffsetEntry)))
			require.ErrorContains(t, reader.err, "hides rows after it applies the limit")
		}
	})
}

func TestRunOfTwoWholeRepliesOfHiddenRowsEndsNoList(t *testing.T) {
	knownbug.Run(t, "skipped rows", func(t *testing.T) {
		address, visibleIDs := startHidingAPI(t, 20, 40)
		reader := newPageReader(api.OrderInterleave, 50)
		reader.readToEnd(t, newEngine(t, token.GenerateKey(), sourceEntry{address, formatEmptyPageEntry("keyset", false)}))
		reader.requireNoSilentFault(t, visibleIDs)
	})
}

const unsortedOffsetEntry = `max_page_size: 20
request: {credentials_check: none, query: {limit: "{limit}", offset: "{offset}", sort: id}}
paging: {type: offset, end: empty_page}
response: {rows: rows, max_results: none}
` + titleEntry

func TestDeletionAndInsertionAroundAnEmptyReplyEndNoRange(t *testing.T) {
	t.Parallel()
	for _, rowCount := range []int{8, 14, 20} {
		for deletionRequest := 1; deletionRequest <= 12; deletionRequest++ {
			for gap := 1; gap <= 3; gap++ {
				mock, requestCount := &sortedAPI{rows: listSortedRows(0, rowCount, 1)}, 0
				expectedIDs, deletedRow, listedIDs := mock.listIDs(), sortedRow{}, []object(nil)
				server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
					if requestCount++; requestCount == deletionRequest && len(listedIDs) > 1 {
						index := slices.IndexFunc(mock.rows, func(row sortedRow) bool { return row.id == listedIDs[1]["id"] })
						deletedRow = mock.rows[index]
						mock.rows = slices.Delete(mock.rows, index, index+1)
					} else if requestCount == deletionRequest+gap && deletedRow.id > 0 {
						mock.rows = append(mock.rows, sortedRow{id: 1000, second: deletedRow.second})
					}
					listedIDs = sliceWindow(mock.serve(writer, request).(object)["rows"].([]object), 0, 7)
					return object{"rows": listedIDs}
				})
				reader := newPageReader(api.OrderOldest, 50)
				reader.readToEnd(t, newEngine(t, token.GenerateKey(), sourceEntry{server.url, formatEmptyPageEntry("time", true)}))
				require.NoError(t, reader.err)
				reader.requireNoSilentFault(t, slices.DeleteFunc(expectedIDs, func(id string) bool { return id == fmt.Sprint(deletedRow.id) }))
			}
		}
	}
}

func TestListEndsAlthoughItsAPIRepeatsRowsBeyondTheEmptyReply(t *testing.T) {
	t.Parallel()
	const rowCount = 40
	for _, style := range []string{"offset", "page", "time"} {
		for _, repeatsLastPage := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, repeats the last page: %t", style, repeatsLastPage), func(t *testing.T) {
				mock := &sortedAPI{rows: listSortedRows(0, rowCount, 1)}
				server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
					reply, limit := mock.serve(writer, request).(object), readInteger(request, "limit")
					if total := reply["total"].(int); readInteger(request, "offset")+max(readInteger(request, "page")-1, 0)*limit > total {
						request.Form.Del("page")
						if request.Form.Del("offset"); repeatsLastPage {
							request.Form.Set("offset", fmt.Sprint(max(total-limit, 0)))
						}
						reply = mock.serve(writer, request).(object)
					}
					return object{"rows": reply["rows"]}
				})
				node := newEngine(t, token.GenerateKey(), sourceEntry{server.url, formatEmptyPageEntry(style, false)})
				for _, order := range engineOrders {
					newPageReader(order, 50).requireAllRows(t, node, mock.listIDs())
				}
			})
		}
	}
}

func TestLastReplyOfOneRowLeavesTheSourceVerified(t *testing.T) {
	t.Parallel()
	entry := strings.Replace(formatEmptyPageEntry("time", true), "max_page_size: 20", "max_page_size: 10", 1)
	for rowCount := 1; rowCount <= 45; rowCount++ {
		mock := &sortedAPI{rows: listSortedRows(0, rowCount, 1)}
		node := newEngine(t, token.GenerateKey(), sourceEntry{startAPI(t, mock.serve).url, entry})
		reader := newPageReader(api.OrderOldest, 13)
		reader.requireAllRows(t, node, mock.listIDs())
		require.False(t, reader.isUnverified, "a list of %d rows is unverified", rowCount)
	}
}

// checkHiddenRows walks 90 rows in runs of 3 ties. The API lowers each limit to maxLimit, and then drops the rows for which isHidden holds.
func checkHiddenRows(t *testing.T, style string, maxLimit int, isHidden func(id string) bool) {
	mock := &sortedAPI{rows: listSortedRows(0, 90, 3)}
	visibleIDs := slices.DeleteFunc(mock.listIDs(), isHidden)
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		limit := min(readInteger(request, "limit"), maxLimit)
		request.Form.Set("limit", fmt.Sprint(limit))
		rows := mock.serve(writer, request).(object)["rows"].([]object)
		return object{"rows": slices.DeleteFunc(rows, func(row object) bool { return !slices.Contains(visibleIDs, fmt.Sprint(row["id"])) })}
	})
	node := newEngine(t, token.GenerateKey(), sourceEntry{server.url, formatEmptyPageEntry(style, true)})
	for _, order := range engineOrders {
		for _, pageSize := range []int{5, 13, 50} {
			newPageReader(order, pageSize).requireAllRows(t, node, visibleIDs)
		}
	}
}

func hideOneRowInFive(seed uint64) func(id string) bool {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(string) bool { return random.IntN(5) == 0 }
}

func TestScatteredHiddenRowsRefuseNoRangeOfOrderedTies(t *testing.T) {
	t.Parallel()
	checkHiddenRows(t, "time", 20, func(id string) bool { return strings.ContainsAny(id[len(id)-1:], "126") })
	for _, style := range []string{"keyset", "time"} {
		for seed := range uint64(10) {
			checkHiddenRows(t, style, 20, hideOneRowInFive(seed))
		}
	}
}

func TestHiddenRowsUnderALoweredLimitRefuseNoRangeOfOrderedTies(t *testing.T) {
	checkHiddenRows(t, "time", 7, hideOneRowInFive(16))
}

func TestHiddenRowsInShortRepliesRefuseNoRunOfOrderedTies(t *testing.T) {
	mock := &sortedAPI{rows: listSortedRows(0, 17, 25)}
	ids := mock.listIDs()
	visibleIDs := slices.Concat(ids[:1], ids[2:9], ids[12:])
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		rows := mock.serve(writer, request).(object)["rows"].([]object)
		return object{"rows": slices.DeleteFunc(rows, func(row object) bool { return !slices.Contains(visibleIDs, fmt.Sprint(row["id"])) })}
	})
	entry := strings.Replace(formatEmptyPageEntry("time", true), "max_page_size: 20", "max_page_size: 10", 1)
	node := newEngine(t, token.GenerateKey(), sourceEntry{server.url, entry})
	newPageReader(api.OrderOldest, 50).requireAllRows(t, node, visibleIDs)
}
