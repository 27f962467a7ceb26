package engine

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

var recordsWalks = flag.Bool("record-walks", false, "write "+recordedWalksPath+" instead of comparing with it")

// recordedWalksPath holds the results of ee9c3372, the last commit with the single reader of package scan.
const recordedWalksPath = "testdata/recorded_walks.json"

// recordedWalk describes the first rows of a walk over unchanged sources.
type recordedWalk struct {
	RowCount     int    `json:"row_count"`
	OrderHash    string `json:"order_hash"`
	RequestCount int    `json:"request_count"`
}

var recordedSourceKinds = map[string]federation.Settings{
	"opaque cursors":    {},
	"offsets":           {"cursor_style": "offset"},
	"hidden offsets":    {"hides_offset": true},
	"fixed pages":       {"fixed_page_size": true},
	"short replies":     {"short_page_fraction": 0.3},
	"empty replies":     {"empty_page_fraction": 0.2},
	"bursts":            {"burst_rows": 30, "office_hours": true},
	"short ties":        {"tie_rows": 5},
	"long ties":         {"tie_rows": 120, "tie_interval": 200},
	"long ties offsets": {"tie_rows": 120, "tie_interval": 200, "cursor_style": "offset"},
	"ending sources":    {"row_count": 70},
	"no ranges":         {"field_pushdown": map[string]string{"text": "none", "time": "none"}},
	"no ranges offsets": {"field_pushdown": map[string]string{"text": "none", "time": "none"}, "cursor_style": "offset"},
	"keysets":           {"engine": map[string]any{"cursor_type": "keyset"}},
	"missing times":     {"missing_time_fraction": 0.003, "row_count": 5000},
	"few missing times": {"missing_time_fraction": 0.2, "row_count": 70},
	"shuffled ties":     {"tie_rows": 30, "shuffled_ids": true},
	"coarse ranges":     {"field_pushdown": map[string]string{"text": "none", "time": "inexact"}, "time_range": "coarse", "engine": map[string]any{"null_keys": "none"}},
	"ordered ids":       {"sortable": false, "ordered_by_id": true},
	"no order":          {"sortable": false},
}

// recordWalk reads up to 300 rows in pages of 20.
func recordWalk(t *testing.T, opened *simulatedFederation, request api.SearchRequest) recordedWalk {
	t.Helper()
	const maxRowCount, pageSize = 300, 20
	var names []string
	opened.trace.start, opened.trace.requests = time.Now(), nil
	for request.Query+request.PageToken != "" && len(names) < maxRowCount {
		request.PageSize = new(pageSize)
		page := requirePage(t, opened.node, request)
		synctest.Wait()
		require.Empty(t, selectRows(page.Rows, isMarked))
		names, request = append(names, listRowNames(page.Rows)...), api.SearchRequest{PageToken: page.NextPageToken}
	}
	names = names[:min(len(names), maxRowCount)]
	orderHash := fmt.Sprintf("%016x", xxh3.HashString(strings.Join(names, "\n")))
	// A request that starts at the instant at which its page ends races with the cancellation.
	sent := slices.DeleteFunc(opened.trace.requests, func(each tracedRequest) bool { return !each.isAnswered && each.end == each.start })
	return recordedWalk{RowCount: len(names), OrderHash: orderHash, RequestCount: len(sent)}
}

// recordWalks returns the walks over 4 sources with settings, by their query and order.
func recordWalks(t *testing.T, settings federation.Settings) map[string]recordedWalk {
	t.Helper()
	defaults := disableTextSearch(federation.Settings{"row_count": 20_000, "max_page_size": 50, "mean_row_bytes": 300})
	maps.Copy(defaults, settings)
	opened, walks := openSpec(t, &federation.Spec{SourceCount: 4, Defaults: defaults}), map[string]recordedWalk{}
	for _, query := range []string{"*", "text:heron", "text:otter"} {
		for _, order := range allOrders {
			if order == api.OrderInterleave || settings["sortable"] != false {
				walks[query+" "+string(order)] = recordWalk(t, opened, api.SearchRequest{Query: query, Order: order})
			}
		}
	}
	return walks
}

// TestWalksKeepTheRecordedOrderAndCost requires the recorded rows of each walk, and for the walks over each kind of source
// together, at most 0.5% more than the recorded requests.
func TestWalksKeepTheRecordedOrderAndCost(t *testing.T) {
	var mutex sync.Mutex
	recorded := map[string]map[string]recordedWalk{}
	if !*recordsWalks {
		recorded = readRecordedWalks(t)
	}
	t.Run("kind", func(t *testing.T) {
		for kind, settings := range recordedSourceKinds {
			runOnFakeClock(t, kind, func(t *testing.T) {
				actual := recordWalks(t, settings)
				mutex.Lock()
				defer mutex.Unlock()
				if *recordsWalks {
					recorded[kind] = actual
				}
				compareWalks(t, recorded[kind], actual)
				if kind != costlierKind {
					compareRequestCounts(t, recorded[kind], actual)
				}
			})
		}
	})
	if *recordsWalks {
		encoded, err := json.MarshalIndent(recorded, "", "\t")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(recordedWalksPath, append(encoded, '\n'), 0o600))
	}
}

// costlierKind is the kind whose requests TestScansOfOrderedIDsKeepTheRecordedCost compares.
const costlierKind = "ordered ids"

func TestScansOfOrderedIDsKeepTheRecordedCost(t *testing.T) {
	knownbug.Run(t, `"579" is not less than or equal to "578"`, func(t *testing.T) {
		runOnFakeClock(t, costlierKind, func(t *testing.T) {
			compareRequestCounts(t, readRecordedWalks(t)[costlierKind], recordWalks(t, recordedSourceKinds[costlierKind]))
		})
	})
}

func readRecordedWalks(t *testing.T) (recorded map[string]map[string]recordedWalk) {
	t.Helper()
	encoded, err := os.ReadFile(recordedWalksPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &recorded))
	return recorded
}

func compareWalks(t *testing.T, expected, actual map[string]recordedWalk) {
	t.Helper()
	require.Len(t, actual, len(expected))
	for name, walk := range expected {
		assert.Equal(t, walk.RowCount, actual[name].RowCount, "row count of %s", name)
		assert.Equal(t, walk.OrderHash, actual[name].OrderHash, "row order of %s", name)
	}
}

func compareRequestCounts(t *testing.T, expected, actual map[string]recordedWalk) {
	t.Helper()
	var expectedCount, actualCount int
	for name, walk := range expected {
		t.Logf("%s: %d requests, recorded %d", name, actual[name].RequestCount, walk.RequestCount)
		expectedCount, actualCount = expectedCount+walk.RequestCount, actualCount+actual[name].RequestCount
	}
	assert.LessOrEqual(t, actualCount, expectedCount+expectedCount/200, "request count")
}
