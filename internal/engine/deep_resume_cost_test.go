package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/live"
	"github.com/fedsearch/fedsearch/internal/sim/memsource"
)

// The end-to-end tests check the rows of the same cases.
func TestDeepResumeAfterAChangeTakesFewRoundTrips(t *testing.T) {
	const page2000, offsets = 1999 * api.DefaultPageSize, "cursor_style: offset"
	const rangeless = offsets + ", field_pushdown: {time: none}"
	expiry, retention := live.Change{Kind: live.Expiry}, live.Change{Kind: live.Retention, Count: 20_000}
	for _, testCase := range []struct {
		name, settings, query string
		order                 api.Order
		bookmarkOffset        int
		change                live.Change
		maxRoundTrips         float64
	}{
		{"expiry", "cursor_bytes: 150", "heron", api.OrderInterleave, page2000, expiry, 1},
		{"expiry-newest", "cursor_bytes: 150", "heron", api.OrderNewest, page2000, expiry, 1},
		{"hidden-shift", "hides_offset: true", "heron", api.OrderInterleave, page2000, retention, 1},
		{"shift", offsets, "heron", api.OrderOldest, page2000, retention, 1},
		// A page of this scan fills 25 replies, and the ranges of one round trip hold them only on average.
		{"expiry-scan", "field_pushdown: {text: none}", "zebra", api.OrderInterleave, 500, expiry, 2},
		// An exponential and a binary search over a shift of 10,000 matches take at most 14 steps each.
		{"ordered-shift", rangeless + ", ordered_by_id: true", "heron", api.OrderInterleave, page2000, retention, 30},
		{"ordered-fixed-pages-shift", rangeless + ", fixed_page_size: true, ordered_by_time: true", "heron", api.OrderInterleave, page2000, retention, 30},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			var spec federation.Spec
			specText := "sources: [{name: " + testCase.name + ", row_count: 1000000, mean_row_bytes: 250, " + testCase.settings + "}]"
			require.NoError(t, yaml.Unmarshal([]byte(specText), &spec))
			sources, err := spec.Resolve()
			require.NoError(t, err)
			synctest.Test(t, func(t *testing.T) {
				connector, err := memsource.Open(&sources.Sources[0])
				require.NoError(t, err)
				node := newEngineOf(t, []*Source{newEngineSource(testCase.name, connector, false)}, 512<<20)
				request := api.SearchRequest{Query: testCase.query, Order: testCase.order}
				countNextRows := func(pageSize int) int {
					request.PageSize = &pageSize
					page := requirePage(t, node, request)
					request = api.SearchRequest{PageToken: page.NextPageToken}
					return len(page.Rows)
				}
				for remainingCount := testCase.bookmarkOffset; remainingCount > 0; {
					remainingCount -= countNextRows(min(remainingCount, api.MaxPageSize))
				}
				require.NoError(t, connector.ApplyChanges(testCase.change))
				startTime := time.Now()
				for rowCount := 0; rowCount == 0; {
					rowCount = countNextRows(api.DefaultPageSize)
				}
				assert.LessOrEqual(t, float64(time.Since(startTime))/float64(connector.Latency), testCase.maxRoundTrips)
				time.Sleep(testTimeout)
			})
		})
	}
}
