package rest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

const sortedAPIStartTime = 1_700_000_000

// sortedRow sorts by second, then by rank, then by id. A row with a negative second has no time, and leads the order oldest.
type sortedRow struct{ id, second, rank int }

// listSortedRows returns nullCount rows without a time, and then timedCount rows in runs of tieCount. The ids start at 1.
func listSortedRows(nullCount, timedCount, tieCount int) (rows []sortedRow) {
	for index := range nullCount + timedCount {
		row := sortedRow{id: index + 1, second: (index - nullCount) / tieCount}
		if index < nullCount {
			row.second = -1
		}
		rows = append(rows, row)
	}
	return rows
}

// sortedAPI serves rows by every paging type, with both time orders. Its ranges omit the rows without a time.
type sortedAPI struct {
	rows []sortedRow
	// resultCap, unless it is zero, ends every list after this many rows.
	resultCap int
	// hasNullsLast moves the rows without a time to the end of the order oldest.
	hasNullsLast bool
}

func (a *sortedAPI) serve(_ http.ResponseWriter, request *http.Request) any {
	from, to, key := readInteger(request, "from"), readInteger(request, "to"), readInteger(request, "key")
	rows := slices.DeleteFunc(slices.Clone(a.rows), func(row sortedRow) bool {
		instant := sortedAPIStartTime + row.second
		return row.id <= key || from+to > 0 && (row.second < 0 || instant < from || to > 0 && instant > to)
	})
	getSecond := func(row sortedRow) int {
		if row.second < 0 && a.hasNullsLast {
			return 1 << 30
		}
		return row.second
	}
	slices.SortFunc(rows, func(left, right sortedRow) int {
		if request.FormValue("sort") == "id" {
			return left.id - right.id
		}
		return cmp.Or(getSecond(left)-getSecond(right), left.rank-right.rank, left.id-right.id)
	})
	if request.FormValue("sort") == "desc" {
		slices.Reverse(rows)
	}
	total, limit := len(rows), readInteger(request, "limit")
	rows = sliceWindow(rows, 0, cmp.Or(a.resultCap, total))
	cursor, _ := strconv.Atoi(strings.TrimPrefix(request.FormValue("cursor"), "c"))
	offset := readInteger(request, "offset") + cursor + max(readInteger(request, "page")-1, 0)*limit
	listed := []object{}
	for _, row := range sliceWindow(rows, offset, limit) {
		listed = append(listed, object{"id": row.id})
		if row.second >= 0 {
			listed[len(listed)-1]["time"] = time.Unix(int64(sortedAPIStartTime+row.second), 0).UTC().Format(time.RFC3339)
		}
	}
	reply := object{"rows": listed, "total": total, "more": offset+limit < len(rows)}
	if offset+limit < len(rows) {
		reply["next"], reply["link"] = fmt.Sprint("c", offset+limit), fmt.Sprint("/?cursor=c", offset+limit, "&offset=", offset+limit)
	}
	return reply
}

func (a *sortedAPI) listIDs() (ids []string) {
	for _, row := range a.rows {
		ids = append(ids, strconv.Itoa(row.id))
	}
	return ids
}

// sortedPagings holds the query parameters and the value of paging for each style of a sortedAPI.
var sortedPagings = map[string][2]string{
	"offset":      {`offset: "{offset}"`, "type: offset"},
	"page":        {`page: "{page}"`, "type: page"},
	"cursor":      {`cursor: "{cursor}"`, "type: cursor, next: next"},
	"variable":    {`cursor: "{cursor}"`, "type: cursor, next: next, variable_limit: true"},
	"link":        {`cursor: "{cursor}"`, "type: link, next: link, link_parameter: cursor"},
	"keyset":      {`offset: "{offset}", key: "{key}"`, "type: keyset"},
	"time":        {`offset: "{offset}"`, "type: time"},
	"linked time": {`offset: "{offset}"`, "type: time, next: link, link_parameter: offset"},
}

// sortedEntry is the entry of a sortedAPI.
type sortedEntry struct {
	style          string
	ordersTiesByID bool
	// response and filter are further members of those settings, each after a comma. settings holds further lines.
	response, filter, settings string
}

func (e sortedEntry) format() string {
	return fmt.Sprintf(`max_page_size: 20
orders_ties_by_id: %t
request: {credentials_check: none, query: {limit: "{limit}", sort: "{order}", from: "{time.from}", to: "{time.to}", %s}}
paging: {has_more: more, %s}
orders: {source: id, oldest: asc, newest: desc}
filter: {time_format: unix%s}
response: {rows: rows%s}
fields: {time: {type: time, pushdown: inexact}}
%s
`, e.ordersTiesByID, sortedPagings[e.style][0], sortedPagings[e.style][1], e.filter, cmp.Or(e.response, ", max_results: none"), e.settings)
}

// pageReader is a walk that can continue on another engine.
type pageReader struct {
	walk
	request      api.SearchRequest
	lastPage     api.Page
	isUnverified bool
}

func newPageReader(order api.Order, pageSize int) *pageReader {
	return &pageReader{request: api.SearchRequest{Query: "*", Order: order, PageSize: &pageSize}}
}

// readRows reads pages until rowCount more rows have come, the walk has ended or a page is refused.
func (r *pageReader) readRows(t *testing.T, node *engine.Engine, rowCount int) {
	t.Helper()
	for pageCount := 0; rowCount > 0 && r.request.Query+r.request.PageToken != ""; pageCount++ {
		require.Less(t, pageCount, 500, "the walk does not end")
		page, err := node.Search(t.Context(), engine.Caller{}, new(r.request))
		if r.err = err; err != nil {
			return
		}
		r.lastPage = api.Page{}
		require.NoError(t, json.Unmarshal(page.AppendJSON(nil), &r.lastPage))
		page.Release()
		for _, row := range r.lastPage.Rows {
			if rowCount--; row.MayRepeat {
				r.markedIDs = append(r.markedIDs, row.ID)
			} else {
				r.ids = append(r.ids, row.ID)
			}
		}
		r.isUnverified = r.isUnverified || len(r.lastPage.UnverifiedSources) > 0
		r.request = api.SearchRequest{PageToken: r.lastPage.NextPageToken}
	}
}

func (r *pageReader) readToEnd(t *testing.T, node *engine.Engine) {
	t.Helper()
	r.readRows(t, node, 1<<30)
}

// requireAllRows reads to the end, and requires every row of expectedIDs and a mark on each repeat.
func (r *pageReader) requireAllRows(t *testing.T, node *engine.Engine, expectedIDs []string) {
	t.Helper()
	r.readToEnd(t, node)
	require.NoError(t, r.err)
	r.requireNoSilentFault(t, expectedIDs)
}
