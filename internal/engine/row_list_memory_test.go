package engine

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const smallMemoryLimit = 64 << 20

func TestRowListKeepsOnlyItsRowsOfALargeReply(t *testing.T) {
	sources := newTestSources(1, 100, func(_ int, created *testSource) {
		created.capabilities.CursorType = source.CursorPageNumber
		created.capabilities.FixedPageSize = true
		for index := range created.rows {
			created.rows[index].padding = 500_000
		}
	})
	node := newLimitedEngine(t, sources, smallMemoryLimit)
	page := requirePage(t, node, api.SearchRequest{Query: "*"})
	require.Equal(t, api.StopSizeLimit, page.StopReason)
	reopened := requirePage(t, node, api.SearchRequest{PageToken: page.PageToken})
	require.Equal(t, RowListReopened, reopened.RowListResult)
	requireSameReply(t, page, reopened)
}

func TestRowListWhoseRowsHaveGrownIsMerged(t *testing.T) {
	sources := newTestSources(1, 2000, func(_ int, created *testSource) { created.setTimePushdown(query.PushdownExact) })
	node := newEngineOf(t, []*Source{newEngineSource("located", locatorSource{sources[0]}, false)}, smallMemoryLimit)
	page := requirePage(t, node, api.SearchRequest{Query: "*", PageSize: new(200)})
	sources[0].update(func() {
		for index := range sources[0].rows {
			sources[0].rows[index].padding = 500_000
		}
	})
	reopened := requirePage(t, node, api.SearchRequest{PageToken: page.PageToken})
	require.Equal(t, api.StopSizeLimit, reopened.StopReason)
}

// A last page both selects rows and reads a stream. If it held memory for the one while it is queued for the other, a burst of
// such pages would take longer.
func TestBurstOfBookmarksIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := newTestSources(1, 20, func(_ int, created *testSource) {
			created.setTimePushdown(query.PushdownExact)
			created.latency = func() time.Duration { return listRoundTrip }
			for index := range created.rows {
				created.rows[index].padding = 10_000
			}
		})
		node := newEngineOf(t, []*Source{newEngineSource("located", locatorSource{sources[0]}, false)}, smallMemoryLimit)
		page := requirePage(t, node, api.SearchRequest{Query: "*"})
		require.Equal(t, api.StopEnd, page.StopReason)
		var running sync.WaitGroup
		var refusedCount atomic.Int64
		for range 150 {
			running.Go(func() {
				if _, err := search(t, node, api.SearchRequest{PageToken: page.PageToken}); err != nil {
					refusedCount.Add(1)
				}
			})
			synctest.Wait()
		}
		start := time.Now()
		running.Wait()
		require.Zero(t, refusedCount.Load())
		require.LessOrEqual(t, time.Since(start), 3*listRoundTrip)
	})
}
