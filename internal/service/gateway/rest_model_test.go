package gateway_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"sync"
	"testing"
	"time"
)

var restBaseTime = time.Date(2024, 3, 1, 0, 0, 0, 0, time.UTC)

// restRow sorts by second, and then by rank. A volatile row is deleted, restored and moved, and any other row is constant.
type restRow struct {
	id, second, rank               int
	isMatch, isVolatile, isDeleted bool
}

func compareRESTRows(left, right restRow) int {
	return cmp.Or(left.second-right.second, left.rank-right.rank)
}

// restTraits describes the API of a restModel.
type restTraits struct {
	// paging is "offset", "page" or "cursor". A cursor holds a sort key unless hidesOffset is true.
	paging                                                    string
	hidesOffset, hasVariableLimit, isSeekable, ordersTiesByID bool
	sendsShortReplies                                         bool
	maxPageSize, rowCount, meanTieCount                       int
	matchShare                                                float64
}

// restModel is a JSON API for the REST connector. Restored rows make shifts that cancel frequent.
type restModel struct {
	restTraits
	mutex  sync.Mutex
	random *rand.Rand
	rows   []restRow
	// Each request is preceded by one of changesLeft changes with the probability changeChance.
	changesLeft  int
	changeChance float64
}

func pickValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func drawRESTTraits(random *rand.Rand) restTraits {
	traits := restTraits{
		paging: pickValue(random, "offset", "page", "cursor", "cursor"), hidesOffset: random.IntN(3) > 0, hasVariableLimit: random.IntN(3) > 0,
		isSeekable: random.IntN(3) > 0, ordersTiesByID: random.IntN(3) > 0, maxPageSize: pickValue(random, 2, 5, 20, 50),
		rowCount: 10 + random.IntN(120), meanTieCount: pickValue(random, 1, 1, 3, 12), matchShare: pickValue(random, 1, 0.6, 0.15),
	}
	traits.sendsShortReplies = traits.paging != "page" && random.IntN(3) == 0
	return traits
}

func newRESTModel(random *rand.Rand, traits restTraits) *restModel {
	model := &restModel{restTraits: traits, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
	for index, id := range random.Perm(traits.rowCount) {
		row := restRow{id: id + 1, second: index, rank: index, isMatch: random.Float64() < traits.matchShare, isVolatile: random.IntN(3) == 0}
		if traits.meanTieCount > 1 {
			row.second = random.IntN(1 + traits.rowCount/traits.meanTieCount)
		}
		if traits.ordersTiesByID {
			row.rank = id
		}
		model.rows = append(model.rows, row)
	}
	slices.SortFunc(model.rows, compareRESTRows)
	return model
}

// serve starts the API, and returns its source entry.
func (m *restModel) serve(t testing.TB) string { return m.serveHandler(t, m) }

// serveHandler is serve with a handler that wraps m.
func (m *restModel) serveHandler(t testing.TB, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	paging, bounds, pushdown := "", "", "none"
	if m.paging == "cursor" {
		paging = fmt.Sprintf(", next: next, variable_limit: %t", m.hasVariableLimit)
	}
	if m.isSeekable {
		bounds = `, from: "{time.from}", to: "{time.to}"`
		pushdown = "inexact"
	}
	entry := fmt.Sprintf(`name: mail
type: rest
url: %s
max_page_size: %d
orders_ties_by_id: %t
orders: {source: asc, oldest: asc, newest: desc}
request: {path: /rows, query: {limit: "{limit}", order: "{order}", %[4]s: "{%[4]s}"%[5]s}}
paging: {type: %[4]s, has_more: more%[6]s}
response: {rows: rows}
fields: {tag: {type: keyword}, time: {type: time, pushdown: %[7]s}}
`, server.URL, m.maxPageSize, m.ordersTiesByID, m.paging, bounds, paging, pushdown)
	if m.ordersTiesByID {
		entry += "ordered_by: time\n"
	}
	if m.isSeekable {
		entry += "null_keys: none\n"
	}
	return entry
}

// applyChange uses one of changesLeft with the probability chance, and returns how many remain.
func (m *restModel) applyChange(chance float64) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.changesLeft == 0 || m.random.Float64() >= chance {
		return m.changesLeft
	}
	m.changesLeft--
	share := pickValue(m.random, 0.03, 0.1, 0.5)
	for index := range m.rows {
		row, neighbor := &m.rows[index], &m.rows[max(index-1-m.random.IntN(4), 0)]
		switch {
		case m.random.Float64() >= share:
		case row.isVolatile && m.random.IntN(5) == 0:
			row.second = max(row.second+m.random.IntN(5)-2, 0)
		case row.isVolatile:
			row.isDeleted = !row.isDeleted
		case !m.ordersTiesByID:
			row.rank, neighbor.rank = neighbor.rank, row.rank
		}
	}
	slices.SortFunc(m.rows, compareRESTRows)
	return m.changesLeft
}

func (r restRow) formatTime() string {
	return restBaseTime.Add(time.Duration(r.second) * time.Second).Format(time.RFC3339)
}

func (m *restModel) selectRows(parameters url.Values) []restRow {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	from, to := parameters.Get("from"), cmp.Or(parameters.Get("to"), "9999")
	return slices.DeleteFunc(slices.Clone(m.rows), func(row restRow) bool {
		text := row.formatTime()
		return row.isDeleted || text < from || text > to
	})
}

func (m *restModel) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	chance := m.changeChance
	m.mutex.Unlock()
	m.applyChange(chance)
	parameters := request.URL.Query()
	rows, direction := m.selectRows(parameters), 1
	if parameters.Get("order") == "desc" {
		slices.Reverse(rows)
		direction = -1
	}
	limit, _ := strconv.Atoi(parameters.Get("limit"))
	var start int
	var last restRow
	_, _ = fmt.Sscanf(parameters.Get(m.paging), "%d-%d-%d", &start, &last.second, &last.rank) // An offset or a page is only the first number.
	switch {
	case m.paging == "page":
		start = max(start-1, 0) * limit
	case parameters.Has("cursor") && !m.hidesOffset:
		start = sort.Search(len(rows), func(index int) bool { return compareRESTRows(rows[index], last)*direction > 0 })
	}
	if m.sendsShortReplies {
		limit -= (start*13 + 5) % 7 * limit / 10
	}
	end := min(start+limit, len(rows))
	encodedRows := []map[string]any{}
	for _, row := range rows[min(start, end):end] {
		encodedRows = append(encodedRows, map[string]any{"id": row.id, "time": row.formatTime(), "tag": strconv.FormatBool(row.isMatch)})
	}
	reply := map[string]any{"rows": encodedRows, "more": end < len(rows)}
	if end < len(rows) {
		reply["next"] = fmt.Sprintf("%d-%d-%d", end, rows[end-1].second, rows[end-1].rank)
	}
	_ = json.NewEncoder(writer).Encode(reply)
}
