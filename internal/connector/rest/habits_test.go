package rest

import (
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	titleEntry = "fields: {title: {type: text}}\n"
	linkPaging = `request: {query: {limit: "{limit}", start: "{cursor}"}}` + "\npaging: {type: link, next: link, link_parameter: start}\n"
)

// listRange returns the rows with the ids from first to last.
func listRange(first, last int) []object {
	rows := []object{}
	for id := first; id <= last; id++ {
		rows = append(rows, object{"id": id})
	}
	return rows
}

func formatIDs(rows []object) []string {
	ids := []string{}
	for _, row := range rows {
		ids = append(ids, fmt.Sprint(row["id"]))
	}
	return ids
}

func requireRows(t *testing.T, expected []object, address, entry string) {
	t.Helper()
	rows, err := walkRows(t, openConnector(t, address, entry+titleEntry), source.PageRequest{})
	require.NoError(t, err, entry)
	require.Equal(t, formatIDs(expected), listIDs(rows), entry)
}

func TestCursorThatStopsBeforeTheTotalIsRefused(t *testing.T) {
	for _, resultCap := range []int{1000, 990, 40} {
		mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
			offset := readInteger(request, "cursor") + readInteger(request, "start")
			end := min(offset+100, resultCap)
			if end == resultCap {
				return object{"rows": listRange(offset+1, end), "total": 1700}
			}
			return object{"rows": listRange(offset+1, end), "total": 1700, "next": end, "link": fmt.Sprint("/?start=", end)}
		})
		for _, paging := range []string{cursorPaging, linkPaging} {
			rows, err := walkRows(t, openConnector(t, mock.url, paging+totalResponse+titleEntry), source.PageRequest{})
			requireFailure(t, err, api.SourceInvalidResponse, "result cap")
			assert.Len(t, rows, resultCap)
		}
	}
}

func TestLiveStreamIsNotTakenForAResultCap(t *testing.T) {
	for _, change := range [][2]int{{0, 0}, {70, 0}, {0, 70}, {70, 70}, {30, 200}, {200, 30}} {
		// The newest row comes first. Rows arrive behind the cursor, and retention deletes rows ahead of it.
		oldest, newest := 1, 500
		mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
			first := newest
			if request.FormValue("cursor") != "" {
				first = readInteger(request, "cursor")
				oldest, newest = 1+change[1], 500+change[0]
			}
			rows := listRange(max(first-99, oldest), first)
			slices.Reverse(rows)
			reply := object{"rows": rows, "total": newest - oldest + 1}
			if first-100 >= oldest {
				reply["next"] = first - 100
			}
			return reply
		})
		expected := listRange(1+change[1], 500)
		slices.Reverse(expected)
		node := newEngine(t, token.GenerateKey(), sourceEntry{mock.url, cursorPaging + totalResponse + titleEntry})
		require.Equal(t, walk{ids: formatIDs(expected)}, walkEngine(t, node, api.SearchRequest{Query: "*"}, nil), change)
	}
}

func TestCursorWithoutARowCountStillResumes(t *testing.T) {
	opened := openConnector(t, startGenericAPI(t, 20, 1000).url, cursorPaging+totalResponse+commonEntry)
	rows, err := walkRows(t, opened, source.PageRequest{Cursor: source.NewCursor(formatCursor(100))})
	require.NoError(t, err)
	assert.Equal(t, formatIDs(listRange(101, 130)), listIDs(rows))
}

func TestLinkThatAdvancesPastAClampedPage(t *testing.T) {
	for _, rowCount := range []int{150, 200, 700, 1700, 2000} {
		for _, isHiding := range []bool{false, true} {
			// The API either clamps a page to 200 rows, or hides some rows of it.
			isHidden := func(row object) bool { return isHiding && row["id"].(int)%7 < 2 }
			mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
				start, limit := readInteger(request, "start"), readInteger(request, "limit")
				rows := slices.DeleteFunc(listRange(start+1, min(start+limit, rowCount)), isHidden)
				if !isHiding {
					rows = sliceWindow(rows, 0, 200)
				}
				if start+limit >= rowCount {
					return object{"rows": rows}
				}
				return object{"rows": rows, "link": fmt.Sprint("/?start=", start+limit)}
			})
			requireRows(t, slices.DeleteFunc(listRange(1, rowCount), isHidden), mock.url, linkPaging+plainResponse+"max_page_size: 1000\n")
		}
	}
}

// Each habit is tried on every paging type, with a last page that is empty, short and full.
func TestHabitsAtTheEndOfAList(t *testing.T) {
	t.Parallel()
	type habit struct {
		response string
		change   func(writer http.ResponseWriter, reply object, all []object) any
	}
	replaceEmpty := func(status int, body string) func(http.ResponseWriter, object, []object) any {
		return func(writer http.ResponseWriter, reply object, all []object) any {
			if len(reply["rows"].([]object)) > 0 || (len(all) == 0 && status >= http.StatusBadRequest) {
				return reply
			}
			writer.WriteHeader(status)
			return body
		}
	}
	for name, current := range map[string]habit{
		"null rows":       {plainResponse, replaceEmpty(http.StatusOK, `{"rows": null, "next": null}`)},
		"absent rows":     {totalResponse, replaceEmpty(http.StatusOK, `{"total": 0}`)},
		"no content":      {plainResponse, replaceEmpty(http.StatusNoContent, "")},
		"404 after end":   {totalResponse, replaceEmpty(http.StatusNotFound, `{"detail": "Invalid page."}`)},
		"declared status": {"response: {rows: rows, errors: [{status: 416, is_end: true}]}\n", replaceEmpty(http.StatusRequestedRangeNotSatisfiable, "")},
		"partial content": {plainResponse, func(writer http.ResponseWriter, reply object, _ []object) any {
			writer.WriteHeader(http.StatusPartialContent)
			return reply
		}},
		"next is 0": {plainResponse, func(_ http.ResponseWriter, reply object, _ []object) any {
			if reply["next"] == nil {
				reply["next"] = 0
			}
			return reply
		}},
		"total stops counting": {totalResponse, func(_ http.ResponseWriter, reply object, _ []object) any {
			reply["total"] = min(reply["total"].(int), 30)
			return reply
		}},
	} {
		for _, rowCount := range []int{0, 45, 60} {
			all := listRange(1, rowCount)
			mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
				matches := all[readInteger(request, "after_id"):]
				offset := readInteger(request, "offset") + readInteger(request, "cursor") + readInteger(request, "start") +
					max(readInteger(request, "page")-1, 0)*10
				reply := object{"rows": sliceWindow(matches, offset, 10), "total": len(matches)}
				if offset+10 < len(matches) {
					reply["next"], reply["link"] = offset+10, fmt.Sprint("/?start=", offset+10)
				}
				return current.change(writer, reply, all)
			})
			t.Run(fmt.Sprint(name, "/", rowCount), func(t *testing.T) {
				for _, paging := range []string{cursorPaging, linkPaging, offsetPaging, pagePaging, keysetPaging} {
					requireRows(t, all, mock.url, paging+current.response+"max_page_size: 10\n")
				}
			})
		}
	}
}

func TestPageBeyondTheEnd(t *testing.T) {
	all := listRange(1, 25)
	for _, substitute := range []int{1, 3} {
		mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
			page := readInteger(request, "page")
			if page > 3 {
				page = substitute
			}
			return object{"rows": sliceWindow(all, (page-1)*10, 10)}
		})
		requireRows(t, all, mock.url, pagePaging+plainResponse+"max_page_size: 10\n")
	}

	total := 25
	mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if readInteger(request, "page") > 3 {
			writer.WriteHeader(http.StatusNotFound)
		}
		return object{"rows": all[:10], "total": total}
	})
	opened, request := openConnector(t, mock.url, pagePaging+totalResponse+titleEntry+"max_page_size: 10"), source.PageRequest{Cursor: source.NewCursor("7")}
	rows, err := walkRows(t, opened, request)
	require.NoError(t, err)
	assert.Empty(t, rows)
	total = 100
	_, err = walkRows(t, opened, request)
	requireFailure(t, err, api.SourceInvalidResponse, "404")
}

func TestKeysOfAnyMagnitude(t *testing.T) {
	keys := []string{"-5", "9223372036854775807", "9223372036854775808", "18446744073709551616"}
	nextKeys := []string{"", "-4", "9223372036854775808", "9223372036854775809", "18446744073709551617"}
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if index := slices.Index(nextKeys, request.FormValue("from")); index < len(keys) {
			return `[{"id": ` + keys[index] + `}]`
		}
		return `[]`
	})
	rows, err := walkRows(t, openConnector(t, mock.url, `request: {query: {from: "{next_key}"}}`+"\npaging: {type: keyset}\n"+titleEntry), source.PageRequest{})
	require.NoError(t, err)
	assert.Equal(t, keys, listIDs(rows))
}

// hiddenRowsAPI is ServiceNow with the records ids, of which the account sees the multiples of 1,000.
type hiddenRowsAPI struct {
	ids          []int
	requestCount int
	beforeReply  func(offset int)
}

var serviceNowKeyPattern = regexp.MustCompile(`sys_id>(\d+)\^`)

func (a *hiddenRowsAPI) serve(writer http.ResponseWriter, request *http.Request) any {
	offset, limit := readInteger(request, "sysparm_offset"), readInteger(request, "sysparm_limit")
	a.requestCount++
	a.beforeReply(offset)
	matches := a.ids
	if key := serviceNowKeyPattern.FindStringSubmatch(request.FormValue("sysparm_query")); key != nil {
		last, _ := strconv.Atoi(key[1])
		matches = slices.DeleteFunc(slices.Clone(matches), func(id int) bool { return id <= last })
	}
	result := []object{}
	for _, id := range sliceWindow(matches, offset, limit) {
		if id%1000 == 0 {
			result = append(result, object{"sys_id": fmt.Sprintf("%032d", id)})
		}
	}
	if offset+limit < len(matches) {
		writer.Header().Set("Link", fmt.Sprintf(`</?sysparm_offset=%d>;rel="next"`, offset+limit))
	}
	return object{"result": result}
}

func TestServiceNowPositionIgnoresHiddenRows(t *testing.T) {
	mock := &hiddenRowsAPI{beforeReply: func(int) {}}
	for id := 1000; id < 3500; id++ {
		mock.ids = append(mock.ids, id)
	}
	opened := openConnector(t, startAPI(t, mock.serve).url, presetEntries["servicenow"]+"max_page_size: 20")
	listNumbers := func(request source.PageRequest) (numbers []string) {
		rows, err := walkRows(t, opened, request)
		require.NoError(t, err)
		for _, row := range rows {
			numbers = append(numbers, strings.TrimLeft(row.id, "0"))
		}
		return numbers
	}
	assert.Equal(t, []string{"1000", "2000", "3000"}, listNumbers(source.PageRequest{}))
	assert.Less(t, mock.requestCount, 40, "the limit grows after an empty page")

	// The cursor of token format 1 after the key 1000 and 900 hidden rows.
	var writer bitstream.Writer
	cursorpack.Write(&writer, fmt.Sprintf("%032d", 1000))
	writer.WriteCount(900)
	mock.ids = slices.Delete(mock.ids, 1, 500)
	request := source.PageRequest{Cursor: source.NewCursor(string(writer.Finish()))}
	assert.Equal(t, []string{"2000", "3000"}, listNumbers(request))

	mock.beforeReply = func(offset int) {
		if offset > 0 && mock.ids[1] == 1500 {
			mock.ids = slices.Delete(mock.ids, 1, 495)
		}
	}
	_, err := walkRows(t, opened, request)
	requireFailure(t, err, api.SourceInvalidResponse, "rows moved")
	assert.Equal(t, []string{"2000", "3000"}, listNumbers(request))
}

func TestOrderedBy(t *testing.T) {
	for entry, expected := range map[string]string{
		presetEntries["redmine"]:                                    "id",
		presetEntries["gitea"]:                                      "-time",
		presetEntries["jira"]:                                       "",
		presetEntries["graph_mail"]:                                 "",
		presetEntries["servicenow"]:                                 "",
		presetEntries["gitea"] + "request: {query: {sort: oldest}}": "",
		presetEntries["gitea"] + "request: {query: {sort: oldest}}\nordered_by: time":  "time",
		presetEntries["redmine"] + "paging: {type: offset}\norders: {source: subject}": "",
		cursorPaging + commonEntry + "ordered_by: -amount":                             "-amount",
	} {
		capabilities := openConnector(t, "https://records.example", entry).Capabilities()
		assert.Equal(t, expected, capabilities.OrderedBy.String(), entry)
		assert.Equal(t, defaultMaxIDBytes, capabilities.MaxIDBytes)
		assert.False(t, capabilities.OrdersTiesByID)
	}
	capabilities := openConnector(t, "https://records.example", presetEntries["redmine"]+"max_id_bytes: 16\norders_ties_by_id: true").Capabilities()
	assert.Equal(t, 16, capabilities.MaxIDBytes)
	assert.True(t, capabilities.OrdersTiesByID)
}

func TestRepeatedPageBeyondTheTotalIsEmpty(t *testing.T) {
	for _, substitute := range []int{1, 3} {
		mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
			page := readInteger(request, "page")
			if page > 3 {
				page = substitute
			}
			return object{"rows": sliceWindow(listRange(1, 25), (page-1)*10, 10), "total": 25}
		})
		opened := openConnector(t, mock.url, pagePaging+totalResponse+titleEntry+"max_page_size: 10")
		rows, err := walkRows(t, opened, source.PageRequest{Cursor: source.NewCursor("7")})
		require.NoError(t, err)
		assert.Empty(t, rows)
	}
}
