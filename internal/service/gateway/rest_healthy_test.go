package gateway_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

// staticAPI is an unchanging JSON API. It varies the forms of paging, totals and times, which a restModel holds constant.
// A row is identified by its index.
type staticAPI struct {
	// endFlag is "", "has_more" or "is_last", and totalKind is "", "exact" or "estimate".
	paging, endFlag, totalKind, boundFormat string
	// replyAfterEnd is "empty", "404" or "last page".
	replyAfterEnd string
	// nullOrder is "smallest" or "largest", or "first" or "last" for the same end of both time orders.
	nullOrder string
	// The first nullRunLength rows have a null time, in addition to those of hasNullTimes.
	nullRunLength int
	// maxReplyRows can be less than maxPageSize, which the entry declares.
	rowCount, firstID, maxPageSize, maxReplyRows, tieCount int
	timeStep                                               time.Duration
	includesUpperBound, hidesFractions, hasNullTimes       bool
}

func drawStaticAPI(random *rand.Rand, paging string) staticAPI {
	a := staticAPI{
		paging: paging, endFlag: pickValue(random, "", "", "has_more", "is_last"), totalKind: pickValue(random, "", "exact", "estimate"),
		boundFormat: pickValue(random, "rfc3339", "unix", time.DateOnly, "2006-01-02 15:04"), replyAfterEnd: "empty", nullOrder: "smallest",
		rowCount: pickValue(random, 0, 1, 2, 50, 100, 101, 200, 333), firstID: pickValue(random, 0, 1, 95, 1_000_000_000_000),
		maxPageSize: pickValue(random, 10, 50, 100), tieCount: pickValue(random, 1, 1, 3, 70),
		timeStep:           pickValue(random, time.Second/4, time.Second, time.Hour, 24*time.Hour),
		includesUpperBound: random.IntN(2) == 0, hidesFractions: random.IntN(2) == 0,
		hasNullTimes: paging != "time" && paging != "keyset" && random.IntN(3) == 0,
	}
	a.maxReplyRows = a.maxPageSize
	if paging != "page" {
		a.maxReplyRows = pickValue(random, a.maxPageSize, a.maxPageSize, 9)
	} else if a.totalKind == "exact" {
		a.replyAfterEnd = pickValue(random, "empty", "404", "last page")
	}
	return a
}

// getTime returns the time by which the API sorts and selects a row, or the zero time for null.
func (a staticAPI) getTime(index int) time.Time {
	if index < a.nullRunLength || a.hasNullTimes && index%17 == 3 {
		return time.Time{}
	}
	return restBaseTime.Add(time.Duration(index/a.tieCount) * a.timeStep)
}

func (a staticAPI) getSentTime(index int) time.Time {
	if a.hidesFractions {
		return a.getTime(index).Truncate(time.Second)
	}
	return a.getTime(index)
}

func hasStaticTag(index int) bool { return index*index%7 < 2 }

func (a staticAPI) parseBound(text string) time.Time {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0)
	}
	bound, _ := time.Parse(strings.Replace(a.boundFormat, "rfc3339", time.RFC3339, 1), text)
	return bound
}

func (a staticAPI) selectIndexes(parameters url.Values) (indexes []int) {
	key, _ := strconv.Atoi(parameters.Get("key"))
	from, to := a.parseBound(parameters.Get("from")), a.parseBound(parameters.Get("to"))
	for index := range a.rowCount {
		switch value := a.getTime(index); {
		case parameters.Has("key") && a.firstID+index <= key:
		case parameters.Has("from") && (value.IsZero() || value.Before(from)):
		case parameters.Has("to") && (value.IsZero() || value.After(to) || value.Equal(to) && !a.includesUpperBound):
		default:
			indexes = append(indexes, index)
		}
	}
	if parameters.Get("order") == "id" {
		return indexes
	}
	return a.sortByTime(indexes, parameters.Get("order") == "desc")
}

func (a staticAPI) sortByTime(indexes []int, isDescending bool) []int {
	var nullIndexes, timedIndexes []int
	for _, index := range indexes {
		if a.getTime(index).IsZero() {
			nullIndexes = append(nullIndexes, index)
		} else {
			timedIndexes = append(timedIndexes, index)
		}
	}
	sorted := slices.Concat(nullIndexes, timedIndexes)
	if a.nullOrder == "largest" || a.nullOrder == "first" && isDescending || a.nullOrder == "last" && !isDescending {
		sorted = slices.Concat(timedIndexes, nullIndexes)
	}
	if isDescending {
		slices.Reverse(sorted)
	}
	return sorted
}

func (a staticAPI) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	parameters := request.URL.Query()
	indexes := a.selectIndexes(parameters)
	limit, _ := strconv.Atoi(parameters.Get("limit"))
	limit = min(limit, a.maxReplyRows)
	start, _ := strconv.Atoi(strings.TrimPrefix(parameters.Get("start"), "c"))
	if a.paging == "page" {
		start = max(start-1, 0) * limit
	}
	switch isAfterEnd := start > 0 && start >= len(indexes); {
	case isAfterEnd && a.replyAfterEnd == "404":
		http.NotFound(writer, request)
		return
	case isAfterEnd && a.replyAfterEnd == "last page":
		start = max(len(indexes)-1, 0) / limit * limit
	}
	end, rows := min(start+limit, len(indexes)), []map[string]any{}
	for _, index := range indexes[min(start, end):end] {
		row := map[string]any{"id": a.firstID + index, "tag": strconv.FormatBool(hasStaticTag(index)), "time": nil}
		if value := a.getSentTime(index); !value.IsZero() {
			row["time"] = value.Format("2006-01-02T15:04:05.000000Z")
		}
		rows = append(rows, row)
	}
	reply := map[string]any{"rows": rows, "exact": len(indexes), "estimate": len(indexes) + 7, "has_more": end < len(indexes), "is_last": end == len(indexes), "cursor": nil, "link": nil}
	if end < len(indexes) {
		reply["cursor"] = fmt.Sprint("c", end)
		reply["link"] = fmt.Sprint("/rows?start=", end)
	}
	_ = json.NewEncoder(writer).Encode(reply)
}

// serve starts the API, and returns its source entry.
func (a staticAPI) serve(t testing.TB) string {
	server := httptest.NewServer(a)
	t.Cleanup(server.Close)
	address, paging, response, sourceOrder := `start: "{offset}"`, a.paging, "", "id"
	switch a.paging {
	case "keyset":
		address += `, key: "{key}"`
	case "time":
		sourceOrder = "asc"
	case "page":
		address = `start: "{page}"`
	case "cursor":
		address = `start: "{cursor}"`
		paging += ", next: cursor"
	case "link":
		address = `start: "{cursor}"`
		paging += ", next: link, link_parameter: start"
	}
	if a.endFlag != "" {
		paging += fmt.Sprintf(", %[1]s: %[1]s", a.endFlag)
	}
	if a.totalKind != "" {
		response = fmt.Sprintf(", total: %s, total_is_estimate: %t", a.totalKind, a.totalKind == "estimate")
	}
	return fmt.Sprintf(`name: mail
type: rest
url: %s
max_page_size: %d
orders: {source: %s, oldest: asc, newest: desc}
request: {path: /rows, query: {limit: "{limit}", order: "{order}", from: "{time.from}", to: "{time.to}", %s}}
paging: {type: %s}
filter: {time_format: %q}
response: {rows: rows%s}
fields: {tag: {type: keyword}, time: {type: time, pushdown: inexact}}
`, server.URL, a.maxPageSize, sourceOrder, address, paging, a.boundFormat, response)
}

// drawQuery returns a query and its matches, in the form of formatRows.
func (a staticAPI) drawQuery(random *rand.Rand) (text string, names []string) {
	middle := restBaseTime.Add(time.Duration(a.rowCount/2/a.tieCount) * a.timeStep).Truncate(time.Second)
	bound := middle.Format(time.RFC3339)
	type queryCase struct {
		text    string
		isMatch func(index int) bool
	}
	drawn := pickValue(random,
		queryCase{"*", func(int) bool { return true }},
		queryCase{"tag:true", hasStaticTag},
		queryCase{"time>2030-01-01", func(int) bool { return false }},
		queryCase{"time>=" + bound, func(index int) bool { return !a.getSentTime(index).Before(middle) }},
		queryCase{"tag:true time<=" + bound, func(index int) bool {
			return hasStaticTag(index) && !a.getTime(index).IsZero() && !a.getSentTime(index).After(middle)
		}},
	)
	for index := range a.rowCount {
		if drawn.isMatch(index) {
			names = append(names, fmt.Sprint("a/", a.firstID+index))
		}
	}
	return drawn.text, names
}

// checkWalks requires each match once and unmarked in every order, and the same rows from bookmarks and previous pages.
func (a staticAPI) checkWalks(t *testing.T, random *rand.Rand) {
	entry, hasGateway := a.serve(t), random.IntN(2) == 0
	if hasGateway {
		entry = startGateway(t, "source_timeout: 1m", entry).entry
	}
	t.Logf("gateway %t, %+v", hasGateway, a)
	f := &restFederation{node: newEngine(t, entry)}
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
		text, expected := a.drawQuery(random)
		request := api.SearchRequest{Query: text, Order: order, PageSize: new(pickValue(random, 7, 31, 50, 1000))}
		t.Logf("query %q, order %s, page size %d", text, order, *request.PageSize)
		var actual []string
		var previous *engine.Page
		for pageCount := 0; request.Query+request.PageToken != ""; pageCount++ {
			require.Less(t, pageCount, 1000, "the walk did not end")
			page := f.readPage(t, request)
			actual = append(actual, formatRows(page.Rows)...)
			bookmarked := f.readPage(t, api.SearchRequest{PageToken: page.PageToken})
			require.Equal(t, string(page.AppendJSON(nil)), string(bookmarked.AppendJSON(nil)), "the bookmark of page %d", pageCount)
			if page.PreviousPageToken != "" {
				reopened := f.readPage(t, api.SearchRequest{PageToken: page.PreviousPageToken})
				require.Equal(t, formatRows(previous.Rows), formatRows(reopened.Rows), "the page before page %d", pageCount)
			}
			previous = page
			request = api.SearchRequest{PageToken: page.NextPageToken}
		}
		require.ElementsMatch(t, expected, actual)
	}
}

// With page numbers, seed 285 makes the engine bisect an API that repeats its last page.
func TestHealthyRESTAPIIsWalkedCompletely(t *testing.T) {
	for index, paging := range []string{"keyset", "time", "offset", "page", "cursor", "link"} {
		t.Run(paging, func(t *testing.T) {
			runRESTSeeds(t, []uint64{285}, func(t *testing.T, random *rand.Rand) {
				random = rand.New(rand.NewPCG(random.Uint64(), uint64(index)))
				drawStaticAPI(random, paging).checkWalks(t, random)
			})
		})
	}
}
