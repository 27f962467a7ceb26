package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/pinning"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

const caseCount = 100

// serveCases returns the entry of a REST source whose orders by id, by `created` and by `updated` all differ.
func serveCases(t *testing.T) string {
	formatTime := func(minutes int) string {
		return time.Date(2024, 1, 1, 0, minutes, 0, 0, time.UTC).Format(time.RFC3339)
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		member, isDescending := strings.CutPrefix(request.FormValue("sort"), "-")
		rows := []map[string]string{}
		for index := range caseCount {
			row := map[string]string{
				"id": fmt.Sprintf("%03d", index), "created": formatTime((index*37 + 50) % caseCount), "updated": formatTime(index * 13 % caseCount),
				"owner": []string{"ann", "bob"}[index%2], "author": []string{"ann", "bob", "lee"}[index%3],
			}
			to := request.FormValue("to")
			if row["id"] > request.FormValue("after") && row["created"] >= request.FormValue("from") && (to == "" || row["created"] <= to) {
				rows = append(rows, row)
			}
		}
		slices.SortFunc(rows, func(left, right map[string]string) int { return strings.Compare(left[member], right[member]) })
		if isDescending {
			slices.Reverse(rows)
		}
		start, _ := strconv.Atoi(request.FormValue("cursor"))
		limit, _ := strconv.Atoi(request.FormValue("limit"))
		reply := map[string]any{"rows": rows[min(start, len(rows)):min(start+limit, len(rows))]}
		if start+limit < len(rows) {
			reply["next"] = strconv.Itoa(start + limit)
		}
		_ = json.NewEncoder(writer).Encode(reply)
	}))
	t.Cleanup(server.Close)
	return fmt.Sprintf(`name: cases
type: rest
url: %s
max_page_size: 20
loop_guard: default
paging: {type: cursor, next: next}
request: {path: /rows, query: {sort: "{order}", cursor: "{cursor}", limit: "{limit}", api_key: first}}
response: {rows: rows, fields: {time: created}}
orders: {source: id, oldest: created, newest: -created}
aliases: {custodian: owner}
fields: {time: {type: time, pushdown: none}, owner: {type: keyword}, author: {type: keyword}}`, server.URL)
}

var addTimePushdown = strings.NewReplacer("pushdown: none", "pushdown: inexact", "api_key:", `from: "{time.from}", to: "{time.to}", api_key:`)

// newRoutedEngine returns an engine that reads entry directly or through a new gateway.
func newRoutedEngine(t *testing.T, entry string, hasGateway bool) *engine.Engine {
	if hasGateway {
		entry = startGateway(t, "source_timeout: 1m", entry).entry
	}
	return newEngine(t, entry)
}

// dropCursor replaces the walk's token by the one that a token without space for a cursor would hold, changed by edit.
func (w *walk) dropCursor(t *testing.T, edit func(*merge.SourceState)) {
	keys, err := token.ParseKeyRing([]byte(tokenKey))
	require.NoError(t, err)
	directory, err := token.NewDirectory([]string{"a"})
	require.NoError(t, err)
	opened, err := keys.Open(w.request.PageToken, directory)
	require.NoError(t, err)
	state := &opened.State.Sources[0]
	state.Continuation = state.Continuation.Shorten(iterator.DetailGuarded)
	if edit != nil {
		edit(state)
	}
	w.request.PageToken, err = keys.Seal(opened, opened.State)
	require.NoError(t, err)
}

func dropStreamFormat(state *merge.SourceState) { state.StreamFormat = 0 }

func TestReconfiguredSourceKeepsItsRowsOrIsRefused(t *testing.T) {
	entry := serveCases(t)
	for name, test := range map[string]struct {
		change    *strings.Replacer
		query     string
		order     api.Order
		isRefused bool
	}{
		"another time":             {strings.NewReplacer("created", "updated"), "*", api.OrderNewest, true},
		"another alias target":     {strings.NewReplacer("custodian: owner", "custodian: author"), "custodian:ann", api.OrderInterleave, true},
		"another member":           {strings.NewReplacer("time: created", "time: created, owner: author"), "custodian:ann", api.OrderInterleave, true},
		"renamed alias":            {strings.NewReplacer("custodian", "assignee"), "-custodian:ann", api.OrderInterleave, true},
		"another id":               {strings.NewReplacer("rows: rows", "rows: rows, id: updated"), "*", api.OrderInterleave, true},
		"another scope":            {strings.NewReplacer("api_key:", "status: open, api_key:"), "*", api.OrderInterleave, true},
		"added pushdown":           {addTimePushdown, "*", api.OrderInterleave, false},
		"added loop guard":         {strings.NewReplacer("default", "run_ahead"), "*", api.OrderInterleave, false},
		"another key":              {strings.NewReplacer("api_key: first", "api_key: second"), "custodian:ann", api.OrderNewest, false},
		"change of an unused time": {strings.NewReplacer("created", "updated"), "custodian:ann", api.OrderInterleave, false},
		"change of an unread name": {strings.NewReplacer("custodian: owner", "assignee: author"), "owner:ann", api.OrderOldest, false},
	} {
		for _, route := range []struct{ hasGateway, hasCursor bool }{{false, true}, {true, true}, {true, false}} {
			t.Run(fmt.Sprintf("%s, %+v", name, route), func(t *testing.T) {
				t.Parallel()
				w := newWalk(newRoutedEngine(t, entry, route.hasGateway), test.query, test.order, 30)
				expected := newWalk(w.node, test.query, test.order, 30).readRows(t, caseCount)
				w.readRows(t, 30)
				if !route.hasCursor {
					w.dropCursor(t, nil)
				}
				w.node = newRoutedEngine(t, test.change.Replace(entry), route.hasGateway)
				if test.isRefused {
					require.ErrorContains(t, w.readPage(t.Context()), string(api.SourceReconfigured))
				} else {
					assert.Equal(t, expected, w.readRows(t, 2*caseCount))
				}
			})
		}
	}
}

func TestChangeOfTheProjectInAURLIsRefused(t *testing.T) {
	entry := strings.Replace(serveCases(t), "\nmax_page_size", "/projects/alpha\nmax_page_size", 1)
	for _, hasGateway := range []bool{false, true} {
		w := newWalk(newRoutedEngine(t, entry, hasGateway), "*", api.OrderInterleave, 30)
		expected := newWalk(w.node, "*", api.OrderInterleave, 30).readRows(t, caseCount)
		w.readRows(t, 30)
		w.node = newRoutedEngine(t, strings.Replace(entry, "alpha", "beta", 1), hasGateway)
		require.ErrorContains(t, w.readPage(t.Context()), string(api.SourceReconfigured))
		moved := strings.Replace(entry, "/projects", "/proxy/projects", 1)
		w.node = newRoutedEngine(t, moved, hasGateway)
		require.ErrorContains(t, w.readPage(t.Context()), string(api.SourceReconfigured))
		settings, err := config.ParseSource(entry)
		require.NoError(t, err)
		w.node = newRoutedEngine(t, moved+fmt.Sprintf("\nscope_id: %q", pinning.GetScopeID(settings)), hasGateway)
		assert.Equal(t, expected, w.readRows(t, 2*caseCount))
	}
}

func TestGatewayNoticesTheFirstProjectOfASource(t *testing.T) {
	entry := serveCases(t)
	w := newWalk(newRoutedEngine(t, entry, true), "*", api.OrderInterleave, 30)
	w.readRows(t, 30)
	w.node = newRoutedEngine(t, strings.Replace(entry, "\nmax_page_size", "/projects/alpha\nmax_page_size", 1), true)
	require.ErrorContains(t, w.readPage(t.Context()), string(api.SourceReconfigured))
}

func TestWalkContinuesAfterTheLoopGuardIsTurnedOff(t *testing.T) {
	entry := serveCases(t)
	w := newWalk(newRoutedEngine(t, strings.Replace(entry, "default", "run_ahead", 1), true), "*", api.OrderInterleave, 30)
	expected := newWalk(w.node, "*", api.OrderInterleave, 30).readRows(t, caseCount)
	w.readRows(t, 30)
	w.node = newRoutedEngine(t, entry, true)
	assert.Equal(t, expected, w.readRows(t, 2*caseCount))
}

// Tokens before format 4 hold no stream format, and the entry need not say which order the gateway served.
func TestPositionWithoutFormatAndCursorIsFoundInItsOwnOrder(t *testing.T) {
	entry := serveCases(t)
	unordered, seekable := startGateway(t, "", entry), startGateway(t, "", addTimePushdown.Replace(entry))
	for _, printed := range []*runningGateway{unordered, seekable} {
		printedEntry, _, _ := strings.Cut(printed.entry, "upstream:")
		newNode := func(serving *runningGateway) *engine.Engine {
			return newEngine(t, strings.Replace(printedEntry, printed.url, serving.url, 1)+"warm_connections: 0")
		}
		for _, first := range []*runningGateway{unordered, seekable} {
			w := newWalk(newNode(first), "owner:ann", api.OrderInterleave, 20)
			expected := newWalk(w.node, "owner:ann", api.OrderInterleave, 20).readRows(t, caseCount)
			w.readRows(t, 20)
			w.dropCursor(t, dropStreamFormat)
			w.node = newNode(seekable)
			assert.Equal(t, expected, w.readRows(t, 2*caseCount))
		}
	}
}

func TestRestartReadsAReconfiguredSourceAgain(t *testing.T) {
	entry := serveCases(t)
	for _, hasGateway := range []bool{false, true} {
		for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest} {
			w := newWalk(newRoutedEngine(t, addTimePushdown.Replace(entry), hasGateway), "custodian:ann", order, 10)
			w.readRows(t, 10)
			w.node = newRoutedEngine(t, strings.ReplaceAll(entry, "created", "updated"), hasGateway)
			require.ErrorContains(t, w.readPage(t.Context()), string(api.SourceReconfigured))
			w.rows, w.request.RestartSources = nil, []string{"a"}
			assert.ElementsMatch(t, newWalk(w.node, "custodian:ann", order, 10).readRows(t, caseCount), w.readRows(t, caseCount))
		}
	}
}

func TestRestartIsRefusedIfTheQueryHasLostItsField(t *testing.T) {
	entry := serveCases(t)
	for _, text := range []string{"custodian:ann", "-custodian:ann", "custodian:ann OR author:lee"} {
		w := newWalk(newEngine(t, entry), text, api.OrderInterleave, 10)
		w.readRows(t, 10)
		w.node, w.request.RestartSources = newEngine(t, strings.Replace(entry, "custodian", "assignee", 1)), []string{"a"}
		require.ErrorContains(t, w.readPage(t.Context()), "the query no longer fits its fields", text)
	}
}

func TestSeekableSourceSurvivesChangesOfItsFixedPageSize(t *testing.T) {
	entry := addTimePushdown.Replace(serveCases(t)) + "\nnull_keys: none"
	for _, hasGateway := range []bool{false, true} {
		for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
			w := newWalk(newRoutedEngine(t, entry, hasGateway), "*", order, 15)
			expected := newWalk(w.node, "*", order, 15).readRows(t, caseCount)
			for _, size := range []string{"7", "50"} {
				w.readRows(t, len(w.rows)+30)
				w.node = newRoutedEngine(t, strings.Replace(entry, "max_page_size: 20", "max_page_size: "+size, 1), hasGateway)
			}
			assert.Equal(t, expected, w.readRows(t, 2*caseCount))
		}
	}
}

func TestTimeCursorsFitAnEntryOfTheFirstRelease(t *testing.T) {
	tickets := buildTickets(0)
	var expected []string
	for _, row := range tickets {
		expected = append(expected, "a/"+row.ID)
	}
	for _, size := range []string{"10", "40"} { // A run of ties is longer than the first, and shorter than the second.
		entry := strings.NewReplacer("type: offset", "type: time", "from:", `to: "{time.to}", from:`, "max_page_size: 20", "max_page_size: "+size).
			Replace(serveTickets(t, tickets, tickets, 0))
		node := newEngine(t, "name: a\ntype: gateway\nwarm_connections: 0\nmax_cursor_bytes: 21\nurl: "+startGateway(t, "", entry).url+"/tickets")
		assert.Equal(t, expected, newWalk(node, "*", api.OrderInterleave, 5).readRows(t, 2*ticketCount))
	}
}

func TestInterleaveKeepsItsOrderAfterAChangeOfPageSizeAtAGateway(t *testing.T) {
	unordered := strings.Replace(serveCases(t), "next: next", "next: next, variable_limit: true", 1)
	for _, entry := range []string{unordered, addTimePushdown.Replace(unordered)} {
		for _, gatewayCount := range []int{1, 2} {
			startNode := func(maxPageSize string) *engine.Engine {
				printed := strings.Replace(entry, "max_page_size: 20", "max_page_size: "+maxPageSize, 1)
				for range gatewayCount {
					printed = startGateway(t, "source_timeout: 1m", printed).entry
				}
				return newEngine(t, printed, printed)
			}
			for _, sizes := range [][2]string{{"20", "1000"}, {"1000", "20"}, {"70", "90"}} {
				w := newWalk(startNode(sizes[0]), "owner:ann author:lee", api.OrderInterleave, 4)
				expected := newWalk(w.node, "owner:ann author:lee", api.OrderInterleave, 4).readRows(t, 4*caseCount)
				w.readRows(t, 4)
				w.node = startNode(sizes[1])
				assert.Equal(t, expected, w.readRows(t, 4*caseCount), "the bookmark leads to other pages: sizes %v, %d gateways", sizes, gatewayCount)
			}
		}
	}
}

func TestInterleaveUnderAnEntryWithoutMarkerPageSizeKeepsItsOrder(t *testing.T) {
	entry := strings.Replace(serveCases(t), "next: next", "next: next, variable_limit: true", 1)
	startNode := func(maxPageSize string) *engine.Engine {
		remote := startGateway(t, "source_timeout: 1m", strings.Replace(entry, "max_page_size: 20", "max_page_size: "+maxPageSize, 1))
		earlierEntry := regexp.MustCompile(` +marker_page_size:.*\n`).ReplaceAllString(convertToProtocol2(t, remote.entry), "")
		return newEngine(t, earlierEntry, earlierEntry)
	}
	w := newWalk(startNode("20"), "owner:ann author:lee", api.OrderInterleave, 4)
	expected := newWalk(w.node, "owner:ann author:lee", api.OrderInterleave, 4).readRows(t, 4*caseCount)
	w.readRows(t, 4)
	w.node = startNode("1000")
	assert.Equal(t, expected, w.readRows(t, 4*caseCount), "the bookmark leads to other pages")
}

// The query reads the display names through an alias that no entry names.
func TestChangeOfTheDisplayNamesBehindAnAliasIsRefused(t *testing.T) {
	t.Parallel()
	entry := strings.NewReplacer(
		"time: created", "time: created, author_name: owner", "author: {type: keyword}", "author: {type: keyword}, author_name: {type: text}",
		"aliases: {custodian: owner}\n", "",
	).Replace(serveCases(t))
	const alias = "\naliases: {sender: author}\n"
	for route, startNode := range map[string]func(entry string) *engine.Engine{
		"direct":     func(entry string) *engine.Engine { return newRoutedEngine(t, entry+alias, false) },
		"at gateway": func(entry string) *engine.Engine { return newRoutedEngine(t, entry+alias, true) },
		"at node":    func(entry string) *engine.Engine { return newEngine(t, startGateway(t, "", entry).entry+alias) },
	} {
		w := newWalk(startNode(entry), "sender:bob", api.OrderInterleave, 10)
		w.readRows(t, 10)
		w.node = startNode(strings.Replace(entry, "author_name: owner", "author_name: author", 1))
		assert.True(t, isReconfigured(w.readPage(t.Context())), route)
	}
}

func TestBookmarkOfAPageWithARestartIsThatPage(t *testing.T) {
	t.Parallel()
	node := newRoutedEngine(t, serveCorpus(t).merge(seekable).formatYAML(t), true)
	for _, first := range []api.SearchRequest{{}, {Order: api.OrderOldest}, {Order: api.OrderOldest, StartTime: "2024-01-09"}} {
		first.Query, first.PageSize = "*", new(10)
		page := fetchPage(t, node, api.SearchRequest{PageToken: fetchPage(t, node, first).NextPageToken, RestartSources: []string{"a"}})
		assert.Empty(t, page.UnverifiedSources)
		assert.Equal(t, string(page.AppendJSON(nil)), string(fetchPage(t, node, api.SearchRequest{PageToken: page.PageToken}).AppendJSON(nil)))
	}
}
