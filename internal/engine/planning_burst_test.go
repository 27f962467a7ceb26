package engine

import (
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
)

// The check of the grants stalls each page before its admission, as a node that is short of CPU does.
func TestBurstPlansOnlyAsManyPagesAsFitInMemory(t *testing.T) {
	const memoryLimit, requestCount, sourceCount = 512 << 20, 2000, 60
	synctest.Test(t, func(t *testing.T) {
		node := newTestEngine(t, newTestSources(sourceCount, 1, func(int, *testSource) {}))
		var stalledCount atomic.Int64
		resumed, results := make(chan struct{}), make(chan error, requestCount)
		for index := range requestCount {
			go func() {
				page, err := node.Search(t.Context(), Caller{ID: strconv.Itoa(index), CanRead: func(name string) bool {
					if name == node.sources[0].Name {
						stalledCount.Add(1)
						<-resumed
					}
					return true
				}}, &api.SearchRequest{Query: "*", PageSize: new(1)})
				if err == nil {
					page.Release()
				}
				results <- err
			}()
		}
		time.Sleep(2 * limiter.MaxWait)
		plannedCount, refusedCount := int(stalledCount.Load()), len(results)
		close(resumed)
		defer time.Sleep(time.Minute) // The abandoned requests end.
		require.LessOrEqual(t, plannedCount*(limiter.PageOverheadBytes+sourceCount*limiter.SourceOverheadBytes), memoryLimit/20)
		require.Equal(t, requestCount-plannedCount, refusedCount)
		for range refusedCount {
			var problem *api.Problem
			require.ErrorAs(t, <-results, &problem)
			require.Equal(t, api.CodeOverloaded, problem.Code)
		}
		for range plannedCount {
			require.NoError(t, <-results)
		}
	})
}
