package gateway_test

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/sim/live"
	"github.com/fedsearch/fedsearch/internal/sim/simsource"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

var allOrders = []api.Order{api.OrderInterleave, api.OrderNewest, api.OrderOldest}

// seekableKinds has one source for each way in which a range is applied and ties are ordered.
var seekableKinds = map[string]federation.Settings{
	"exact":         {"missing_time_fraction": 0.2},
	"offset":        {"cursor_style": "offset", "tie_rows": 900},
	"keyset":        {"engine": map[string]any{"cursor_type": "keyset"}, "time_unit": "24h", "day_count": 30},
	"short replies": {"short_page_fraction": 0.3, "empty_page_fraction": 0.1},
	"unsortable":    {"sortable": false, "ordered_by_time": true, "descending": true},
	"coarse":        {"time_range": "coarse", "day_count": 20, "missing_time_fraction": 0.2, "field_pushdown": map[string]string{"time": "inexact", "text": "none"}},
	"ignored":       {"time_range": "ignored", "missing_time_fraction": 0.2, "field_pushdown": map[string]string{"time": "inexact", "text": "none"}},
}

// serveSimulator serves 2,000 rows whose text the source cannot search, unless settings differ, and returns their entry.
func serveSimulator(t testing.TB, settings federation.Settings) (*simsource.Server, string) {
	defaults := federation.Settings{"row_count": 2000, "mean_row_bytes": 250, "max_page_size": 100, "field_pushdown": map[string]string{"text": "none"}}
	maps.Copy(defaults, settings)
	resolved := resolveSource(t, defaults)
	simulator, listener := newSimulator(t, defaults), listen(t, link.Settings{Off: true})
	serveSource(t, simulator, listener, "")
	entry, err := yaml.Marshal(resolved.BuildEngineEntry(listener.Addr().String()))
	require.NoError(t, err)
	return simulator, string(entry)
}

func fetchPage(t testing.TB, node *engine.Engine, request api.SearchRequest) *engine.Page {
	t.Helper()
	page, err := node.Search(t.Context(), engine.Caller{}, &request)
	require.NoError(t, err)
	t.Cleanup(page.Release)
	return page
}

func listIDs(page *engine.Page) (ids []string) {
	for _, row := range page.Rows {
		ids = append(ids, row.Source+"/"+row.ID)
	}
	return ids
}

// readBothWays returns the rows before the start time of request, which it reads backwards, and then those after it.
func readBothWays(t *testing.T, node *engine.Engine, request api.SearchRequest) []string {
	rows := (&walk{node: node, request: request}).readRows(t, math.MaxInt)
	page := fetchPage(t, node, request)
	for page.NoPreviousReason == api.NoPreviousScanning {
		page = fetchPage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
	}
	for token := page.PreviousPageToken; token != ""; {
		page = fetchPage(t, node, api.SearchRequest{PageToken: token})
		rows = append(listIDs(page), rows...)
		token = page.PreviousPageToken
		if page.StopReason == api.StopRecovering {
			token = page.NextPageToken
		}
	}
	assert.Empty(t, page.NoPreviousReason)
	return rows
}

func TestSeekableSourceGivesTheSameRowsInBothDirections(t *testing.T) {
	skipIfShort(t)
	for name, settings := range seekableKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, entry := serveSimulator(t, settings)
			direct, remote := newEngine(t, entry), newEngine(t, startGateway(t, "max_scan_requests: 4", entry).entry)
			for _, order := range allOrders {
				if name == "unsortable" && order != api.OrderInterleave {
					continue
				}
				for _, text := range []string{"zebra", "otter", "heron time>=2021-01-05"} {
					expected := newWalk(direct, text, order, 1000).readRows(t, math.MaxInt)
					require.NotEmpty(t, expected)
					request := api.SearchRequest{Query: text, Order: order, PageSize: new(len(expected)/9 + 1)}
					assert.Equal(t, expected, (&walk{node: remote, request: request}).readRows(t, math.MaxInt), "%s, %s", text, order)
					if order != api.OrderInterleave {
						request.StartTime = "2021-01-12"
						assert.Equal(t, expected, readBothWays(t, remote, request), "%s, %s, from a start time", text, order)
					}
				}
			}
		})
	}
}

func TestPreviousPagesInsideALongRunOfTies(t *testing.T) {
	_, entry := serveSimulator(t, federation.Settings{"row_count": 78, "tie_rows": 40})
	node := newEngine(t, startGateway(t, "", entry).entry)
	page := fetchPage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(75)})
	expected := listIDs(page)[:2]
	for _, step := range []int{2, -74, -2, 1, 3, -3} {
		request := api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(step)}
		if step < 0 {
			request = api.SearchRequest{PageToken: page.PreviousPageToken, PageSize: new(-step)}
		}
		page = fetchPage(t, node, request)
	}
	assert.Equal(t, expected, listIDs(page))
}

// Short replies of the gateway make the engine split its reads into ranges, whose ends the source may apply coarsely or not at all.
func TestRangesLoseNoMatchBeyondTheirEnd(t *testing.T) {
	for name, settings := range seekableKinds {
		_, entry := serveSimulator(t, settings)
		expected := newWalk(newEngine(t, entry), "heron", "", 1000).readRows(t, math.MaxInt)
		remote := newEngine(t, startGateway(t, "", entry).entry+"max_page_size: 40")
		assert.Equal(t, expected, newWalk(remote, "heron", "", 300).readRows(t, math.MaxInt), name)
	}
}

func TestDeletedTiesCauseNoRepeat(t *testing.T) {
	for _, order := range allOrders {
		simulator, entry := serveSimulator(t, federation.Settings{"tie_rows": 2000})
		current := newWalk(newEngine(t, startGateway(t, "", entry).entry), "otter", order, 10)
		before := slices.Clone(current.readRows(t, 50))
		require.NoError(t, simulator.ApplyChanges(live.Change{Kind: live.Deletion, Offset: 600, Count: 800}, live.Change{Kind: live.Expiry}))
		remaining := slices.DeleteFunc(newWalk(newEngine(t, entry), "otter", order, 1000).readRows(t, math.MaxInt), func(row string) bool {
			return slices.Contains(before, row)
		})
		assert.Equal(t, slices.Concat(before, remaining), current.readRows(t, math.MaxInt), order)
	}
}

// reopenSecondPage reopens a bookmark through a new gateway over an equal source, and expects one request to that gateway.
func reopenSecondPage(t *testing.T, entry, equalEntry, text string, order api.Order) {
	t.Helper()
	current := newWalk(newEngine(t, startGateway(t, "", entry).entry), text, order, 20)
	current.readRows(t, 20)
	shown := fetchPage(t, current.node, current.request)
	require.Len(t, shown.Rows, 20)
	remote := startGateway(t, "", equalEntry+"\nhedging: off")
	reopened := fetchPage(t, newEngine(t, remote.entry), api.SearchRequest{PageToken: shown.PageToken})
	assert.Equal(t, shown.AppendJSON(nil), reopened.AppendJSON(nil))
	assert.EventuallyWithT(t, func(t *assert.CollectT) {
		metrics := sendRequest(remote, http.MethodGet, "http://localhost/metrics", "", "").Body.String()
		assert.Contains(t, metrics, `fedsearch_gateway_request_duration_seconds_count{source="mail-00"} 1`+"\n")
	}, time.Minute, time.Millisecond)
}

func TestSparseBookmarkReopensByKeys(t *testing.T) {
	skipIfShort(t)
	for _, pushdown := range []string{"exact", "inexact"} {
		for _, order := range allOrders {
			settings := federation.Settings{"row_count": 100_000, "field_pushdown": map[string]string{"time": pushdown, "text": "none"}}
			_, entry := serveSimulator(t, settings)
			simulator, equalEntry := serveSimulator(t, settings)
			reopenSecondPage(t, entry, equalEntry, "zebra", order)
			// Matches with no marker between them share one range, which the gateway scans.
			assert.LessOrEqual(t, simulator.GetCounters().Rows, int64(200), "%s, %s: a scan reads 10,000 rows", pushdown, order)
		}
	}
}

func TestSparseBookmarkReopensByLocators(t *testing.T) {
	var buckets [2]*s3mock.Bucket
	var entries [2]string
	for index := range buckets {
		buckets[index] = s3mock.Start(t)
		entries[index] = "name: mail-00\ntype: s3\nurl: " + buckets[index].URL
		for number := range 600 {
			buckets[index].Put(fmt.Sprintf("%03d.txt", number), fmt.Appendf(nil, "word%d", number%10))
		}
	}
	reopenSecondPage(t, entries[0], entries[1], "*rd3", api.OrderInterleave)
	assert.EqualValues(t, 20, buckets[1].DownloadCount.Load())
}

func TestSixtyGatewaysOfEveryClassServeEveryOrder(t *testing.T) {
	skipIfShort(t)
	var addresses []string
	for index := range 100 {
		addresses = append(addresses, fmt.Sprintf("%x@example.com", uint64(index+1)*0x9e3779b97f4a7c15>>24))
	}
	text := "custodian:bob OR to:(" + strings.Join(addresses, " OR ") + ")"
	for name, settings := range map[string]federation.Settings{
		"seekable":  {"row_count": 300, "missing_time_fraction": 0.2},
		"ordered":   {"row_count": 300, "pushdown": "none", "ordered_by_id": true, "tie_rows": 30},
		"unordered": {"row_count": 300, "pushdown": "none", "cursor_bytes": 100, "missing_time_fraction": 0.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, entry := serveSimulator(t, settings)
			node := newEngine(t, slices.Repeat([]string{startGateway(t, "", entry).entry}, 60)...)
			for _, order := range allOrders {
				expected := newWalk(newEngine(t, entry), text, order, 1000).readRows(t, math.MaxInt)
				rows := newWalk(node, text, order, 400).readRows(t, math.MaxInt)
				assert.Len(t, rows, 60*len(expected), order)
				assert.Equal(t, expected, slices.DeleteFunc(rows, func(row string) bool { return !strings.HasPrefix(row, "a/") }), order)
			}
		})
	}
}

func TestCountAndExportReadFullReplies(t *testing.T) {
	skipIfShort(t)
	_, entry := serveSimulator(t, federation.Settings{"row_count": 20_000, "max_page_size": 1000, "pushdown": "none", "ordered_by_id": true})
	node, request := newEngine(t, startGateway(t, "", entry).entry), &api.SearchRequest{Query: "heron"}
	var counted engine.CountReport
	require.NoError(t, node.Count(t.Context(), engine.Caller{}, request, func(report *engine.CountReport) error {
		counted = *report
		return nil
	}))
	var rowCount, requestCount int
	require.NoError(t, node.Export(t.Context(), engine.Caller{}, request, func(page *engine.Page) error {
		rowCount += len(page.Rows)
		requestCount = page.SourceRequestCount
		return nil
	}))
	assert.EqualValues(t, rowCount, counted.Count)
	maxRequestCount := 2 * (rowCount/1000 + 1)
	assert.LessOrEqual(t, counted.SourceRequestCount, maxRequestCount)
	assert.LessOrEqual(t, requestCount, maxRequestCount)
}

func TestLongRunOfTiesIsUnverifiedUnlessIDsOrderIt(t *testing.T) {
	for _, hasShuffledIDs := range []bool{true, false} {
		_, entry := serveSimulator(t, federation.Settings{"tie_rows": 2000, "shuffled_ids": hasShuffledIDs})
		printed := startGateway(t, "", entry).entry
		for _, route := range []string{entry, printed, removeDescription(printed)} {
			current := newWalk(newEngine(t, route), "heron", api.OrderOldest, 50)
			current.readRows(t, 500)
			page := fetchPage(t, current.node, current.request)
			assert.Equal(t, hasShuffledIDs, slices.Contains(page.UnverifiedSources, "a"), route)
		}
	}
}
