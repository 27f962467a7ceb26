package engine

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// TestUnevenScanCost holds the round trips and the requests of scans over sources that differ. With -v it prints them.
func TestUnevenScanCost(t *testing.T) {
	skipLongWalks(t)
	withoutRanges := federation.Settings{"field_pushdown": map[string]string{"text": "none", "time": "none"}, "max_page_size": 100}
	for _, current := range []struct {
		name, query string
		order       api.Order
		sourceCount int
		defaults    federation.Settings
		overrides   []federation.Override
		// The pages from firstPage up to endPage are measured.
		firstPage, endPage         int
		maxRoundTrips, maxRequests float64
	}{
		{
			name: "first page with small and large replies", query: "text:zebra", order: api.OrderInterleave, sourceCount: 60,
			defaults: federation.Settings{"max_page_size": 50}, overrides: []federation.Override{{Every: 3, Set: federation.Settings{"max_page_size": 1000}}},
			endPage: 1, maxRoundTrips: 3, maxRequests: 230,
		},
		{
			name: "dates without a clock", query: "text:otter", order: api.OrderInterleave, sourceCount: 30,
			defaults:  federation.Settings{"max_page_size": 100, "row_count": 1_000_000, "time_unit": "24h"},
			firstPage: 1, endPage: 30, maxRoundTrips: 1.5, maxRequests: 46,
		},
		{
			name: "newest, with bursts", query: "text:otter", order: api.OrderNewest, sourceCount: 20,
			defaults:  federation.Settings{"row_count": 1_000_000, "burst_rows": 300},
			firstPage: 1, endPage: 30, maxRoundTrips: 1.3, maxRequests: 12,
		},
		{
			name: "newest, without ranges", query: "text:otter", order: api.OrderNewest, sourceCount: 3, defaults: withoutRanges,
			firstPage: 1, endPage: 20, maxRoundTrips: 4.8, maxRequests: 31,
		},
		{
			name: "first page of newest, without ranges", query: "text:zebra", order: api.OrderNewest, sourceCount: 30, defaults: withoutRanges,
			endPage: 1, maxRoundTrips: 16, maxRequests: 800,
		},
		{
			name: "newest, with inexact ranges and small replies", query: "time>=2023-01-01 time<2023-06-01", order: api.OrderNewest, sourceCount: 2,
			defaults:  federation.Settings{"row_count": 300_000, "max_page_size": 25, "fixed_page_size": true, "field_pushdown": map[string]string{"time": "inexact"}},
			firstPage: 1, endPage: 20, maxRoundTrips: 1.2, maxRequests: 8,
		},
	} {
		t.Run(current.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				spec := &federation.Spec{SourceCount: current.sourceCount, Defaults: disableTextSearch(current.defaults), Overrides: current.overrides}
				costs := openSpec(t, spec).measureWalk(t, newDefaultSearch(current.query, current.order), current.endPage)[current.firstPage:]
				t.Logf("total %s: %v", current.name, costs)
				roundTrips, _ := costs.getRoundTrips()
				assert.LessOrEqual(t, roundTrips, current.maxRoundTrips)
				assert.LessOrEqual(t, float64(costs.sumCounts().requestCount)/float64(len(costs)), current.maxRequests)
			})
		})
	}
}

// TestInexactRangesOfSmallRepliesTakeAtMostTwiceTheNeededRequests has pages that need one to three replies of each source. A demand
// for several is divided into ranges, so each row of its margin can cost a request.
func TestInexactRangesOfSmallRepliesTakeAtMostTwiceTheNeededRequests(t *testing.T) {
	skipLongWalks(t)
	defaults := federation.Settings{
		"row_count": 300_000, "max_page_size": 25, "fixed_page_size": true, "cursor_style": "base64", "field_pushdown": map[string]string{"time": "inexact"},
	}
	for _, sourceCount := range []int{2, 5, 8} {
		runOnFakeClock(t, fmt.Sprint(sourceCount, " sources"), func(t *testing.T) {
			searched := newDefaultSearch("time>=2023-01-01 time<2023-06-01", api.OrderNewest)
			searched.PageSize = 150
			costs := openSpec(t, &federation.Spec{SourceCount: sourceCount, Defaults: defaults}).measureWalk(t, searched, 20)[1:]
			total := costs.sumCounts()
			assert.LessOrEqual(t, total.requestCount, 2*total.floor.RequestCount)
			assert.Zero(t, costs.getLateShare())
		})
	}
}

// TestNewScansBesideQueuedPagesReadConcurrently counts first pages on a simulated clock. A lease that covers only the samples
// cannot grow beside a queue, and its page then reads the sources in turn.
func TestNewScansBesideQueuedPagesReadConcurrently(t *testing.T) {
	skipLongWalks(t)
	synctest.Test(t, func(t *testing.T) {
		const readerCount, duration, pause = 8, 5 * time.Second, 37 * time.Millisecond
		opened := openSpec(t, &federation.Spec{Defaults: disableTextSearch(nil)})
		opened.node.limiter = limiter.New(128<<20, nil)
		searched, endTime := newDefaultSearch("text:zebra", api.OrderInterleave), time.Now().Add(duration)
		var readers sync.WaitGroup
		var pageCount atomic.Int64
		for range readerCount {
			time.Sleep(pause)
			readers.Go(func() {
				for ; time.Now().Before(endTime); time.Sleep(pause) {
					if _, err := search(t, opened.node, *searched.BuildRequest("")); err == nil && time.Now().Before(endTime) {
						pageCount.Add(1)
					}
				}
			})
		}
		readers.Wait()
		assert.GreaterOrEqual(t, pageCount.Load(), int64(18))
	})
}
