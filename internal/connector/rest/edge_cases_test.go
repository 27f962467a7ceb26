package rest

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const timeOrderEntry = "orders: {source: asc, oldest: asc, newest: desc}\nfilter: {time_format: unix}\n"

// entryByPagingType holds the entries for a universalAPI.
var entryByPagingType = map[string]string{
	"cursor": cursorPaging, "link": linkPaging, "offset": offsetPaging, "page": pagePaging, "keyset": keysetPaging,
	"cursor with flag":     cursorRequest + "paging: {type: cursor, next: mark, has_more: has_more}\n",
	"cursor that repeats":  cursorRequest + "paging: {type: cursor, next: mark, end: same_cursor}\n",
	"cursor that is an id": `request: {query: {limit: "{limit}", last: "{cursor}"}}` + "\npaging: {type: cursor, next: last}\n",
	"keyset with link":     strings.Replace(keysetPaging, "keyset", "keyset, next: next", 1),
	"time": "null_keys: none\n" + `request: {query: {limit: "{limit}", offset: "{offset}", from: "{time.from}", to: "{time.to}", order: "{order}"}}` +
		"\npaging: {type: time}\n" + timeOrderEntry,
}

// universalAPI serves rows by every paging type. The row at index i has the time firstRowSeconds + i.
type universalAPI struct {
	ids []*big.Int
	// resultCap, if positive, bounds the rows of one query and its total.
	resultCap int
	// omitsEmptyMembers leaves out empty arrays, false and 0, as the JSON of Protocol Buffers does.
	omitsEmptyMembers bool
}

const firstRowSeconds = 1_700_000_000

func newUniversalAPI(firstID string, rowCount int) *universalAPI {
	mock := &universalAPI{}
	first, _ := new(big.Int).SetString(firstID, 10)
	for index := range int64(rowCount) {
		mock.ids = append(mock.ids, new(big.Int).Add(first, big.NewInt(index)))
	}
	return mock
}

func (a *universalAPI) selectRows(request *http.Request) []object {
	matches := []object{}
	after, hasKey := new(big.Int).SetString(request.FormValue("after_id"), 10)
	for index, id := range a.ids {
		seconds := firstRowSeconds + index
		isInRange := seconds >= readInteger(request, "from") && (request.FormValue("to") == "" || seconds < readInteger(request, "to"))
		isSelected := request.FormValue("ids") == "" || slices.Contains(strings.Split(request.FormValue("ids"), ","), id.String())
		if isInRange && isSelected && (!hasKey || id.Cmp(after) > 0) {
			matches = append(matches, object{"id": id, "time": seconds, "title": fmt.Sprint("word", index%100)})
		}
	}
	if request.FormValue("order") == "desc" {
		slices.Reverse(matches)
	}
	return sliceWindow(matches, 0, cmp.Or(a.resultCap, len(matches)))
}

func (a *universalAPI) serve(_ http.ResponseWriter, request *http.Request) any {
	matches, limit := a.selectRows(request), readInteger(request, "limit")
	offset := readInteger(request, "offset") + readInteger(request, "cursor") + readInteger(request, "start") + max(readInteger(request, "page")-1, 0)*limit
	offset = max(offset, slices.Index(formatIDs(matches), request.FormValue("last"))+1)
	rows := sliceWindow(matches, offset, limit)
	end := offset + len(rows)
	reply := object{"rows": rows, "total": len(matches), "mark": fmt.Sprint("0", end), "has_more": end < len(matches)}
	if a.omitsEmptyMembers {
		maps.DeleteFunc(reply, func(_ string, member any) bool {
			return slices.Contains([]string{"[]", "0", "false"}, fmt.Sprint(member))
		})
	}
	if end < len(matches) {
		maps.Copy(reply, object{"next": end, "link": fmt.Sprint("/?start=", end), "last": matches[end-1]["id"]})
	}
	return reply
}

func (a *universalAPI) formatIDs() (ids []string) {
	for _, id := range a.ids {
		ids = append(ids, id.String())
	}
	return ids
}

func formatUniversalEntry(paging, responseKeys string, maxPageSize int) string {
	return fmt.Sprintf("%sresponse: {rows: rows, time_format: unix, %s}\nmax_page_size: %d\nfields: {title: {type: text}, time: {type: time}}\n",
		paging, responseKeys, maxPageSize)
}

// formatSeekableEntry returns an entry that pages by cursor, and pushes ranges of time.
func formatSeekableEntry(maxPageSize int) string {
	paging := strings.NewReplacer("offset", "cursor", "type: time", "type: cursor, next: next").Replace(entryByPagingType["time"])
	return strings.Replace(formatUniversalEntry(paging, "total: total", maxPageSize), "{type: time}", "{type: time, pushdown: inexact}", 1)
}

// walkEveryPagingType walks the rows of handle through an engine, with and without a declared total.
func walkEveryPagingType(t *testing.T, handle func(http.ResponseWriter, *http.Request) any, responseKeys string, check func(pagingType string, result walk)) {
	address := startAPI(t, handle).url
	for pagingType, paging := range entryByPagingType {
		for _, total := range []string{"", "total: total, "} {
			node := newEngine(t, token.GenerateKey(), sourceEntry{address, formatUniversalEntry(paging, total+responseKeys, 10)})
			check(pagingType+" "+total, walkEngine(t, node, api.SearchRequest{Query: "*", PageSize: new(7)}, nil))
		}
	}
}

func checkEveryPagingType(t *testing.T, mock *universalAPI, responseKeys string, handle func(http.ResponseWriter, *http.Request) any) {
	walkEveryPagingType(t, handle, responseKeys, func(pagingType string, result walk) {
		assert.Equal(t, walk{ids: mock.formatIDs()}, result, "%s: %v", pagingType, result.err)
	})
}

func TestExtremeIDsInEveryPagingType(t *testing.T) {
	t.Parallel()
	for _, firstID := range []string{"0", "-9", "-15", "2147483640", "9007199254740985", "9223372036854775798", "-9223372036854775817", "18446744073709551606"} {
		mock := newUniversalAPI(firstID, 25)
		checkEveryPagingType(t, mock, "", mock.serve)
	}
}

func TestOmittedMembersInEveryPagingType(t *testing.T) {
	t.Parallel()
	for _, rowCount := range []int{0, 1, 20, 25} {
		mock := newUniversalAPI("1", rowCount)
		mock.omitsEmptyMembers = true
		checkEveryPagingType(t, mock, "", func(writer http.ResponseWriter, request *http.Request) any {
			reply := mock.serve(writer, request).(object)
			if reply["rows"] == nil {
				clear(reply)
			}
			return reply
		})
		// A reply that has only members that the entry does not name could be an error.
		checkEveryPagingType(t, mock, "omits_empty_rows: true", mock.serve)
	}
}

func TestCutBodyInEveryPagingType(t *testing.T) {
	t.Parallel()
	mock := newUniversalAPI("1", 25)
	var requestCount atomic.Int64
	cutSecondReply := func(writer http.ResponseWriter, request *http.Request) any {
		if requestCount.Add(1) == 2 {
			writer.Header().Set("Content-Length", "100000")
		}
		return mock.serve(writer, request)
	}
	walkEveryPagingType(t, cutSecondReply, "", func(pagingType string, result walk) {
		assert.Equal(t, walk{ids: mock.formatIDs()}, result, "%s: %v", pagingType, result.err)
		requestCount.Store(0)
	})
}

func TestDeclaredResultCapInEveryPagingType(t *testing.T) {
	t.Parallel()
	for _, resultCap := range []int{6, 10, 20, 25, 46} {
		mock := newUniversalAPI("1", 45)
		mock.resultCap = resultCap
		walkEveryPagingType(t, mock.serve, fmt.Sprint("max_results: ", resultCap), func(pagingType string, result walk) {
			if strings.HasPrefix(pagingType, "keyset") || strings.HasPrefix(pagingType, "time") || resultCap > len(mock.ids) {
				assert.Equal(t, walk{ids: mock.formatIDs()}, result, "%s, cap %d: %v", pagingType, resultCap, result.err)
			} else {
				assert.ErrorContains(t, result.err, "result cap", "%s, cap %d", pagingType, resultCap)
			}
		})
	}
}

func TestPresetsRefuseAReplyWithoutRows(t *testing.T) {
	address := startConstantAPI(t, http.StatusOK, `{}`).url
	for _, entry := range presetEntries {
		_, err := walkRows(t, openConnector(t, address, entry), source.PageRequest{})
		requireFailure(t, err, api.SourceInvalidResponse, "response.rows")
	}
}

func TestOmittedListOfADetailIsEmpty(t *testing.T) {
	for body, expectedCount := range map[string]int{`{}`: 0, `{"total": 0}`: 0, `{"comments": null, "id": 1}`: 0, `{"total": 2}`: 1, `{"message": "no"}`: 1} {
		mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
			if request.URL.Path != "/" {
				return body
			}
			return object{"rows": sliceWindow([]object{{"id": 1, "comment_count": 1}}, readInteger(request, "after_id"), 1)}
		})
		assert.Len(t, conformance.SearchIDs(t, openConnector(t, mock.url, detailEntry), "unsearchable:true"), expectedCount, body)
	}
}

func TestGraphPassesEmptyPages(t *testing.T) {
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if skip := readInteger(request, "$skip"); skip < 1000*50 {
			return object{"value": []object{}, "@odata.nextLink": fmt.Sprint("/?$skip=", skip+50)}
		}
		return object{"value": mapSlice(listTimedDocuments()[:1], formatGraphMessage)}
	})
	assert.Equal(t, []string{"1"}, conformance.SearchIDs(t, openConnector(t, mock.url, presetEntries["graph_mail"]), "*"))
}
