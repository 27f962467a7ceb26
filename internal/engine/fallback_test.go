package engine

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// setFallbackCounts gives every source of node a history in which neededCount resumes have needed each fallback.
func setFallbackCounts(node *Engine, neededCount int32) {
	for _, bound := range node.sources {
		bound.fallbacks.resumeCount.Store(0)
		for index := range bound.fallbacks.neededCounts {
			bound.fallbacks.neededCounts[index].Store(neededCount)
		}
	}
}

func TestPageDoesNotDependOnWhenFallbacksAreSent(t *testing.T) {
	runRandomCases(t, 30, func(t *testing.T, random *rand.Rand) {
		sources := newTestSources(pick(random, 1, 3), 600, func(_ int, created *testSource) {
			created.capabilities.CursorType = pick(random, source.CursorOffset, source.CursorOffset, source.CursorOpaque)
			created.capabilities.MaxPageSize, created.scramblesIDs = pick(random, 7, 40, 100), random.IntN(3) == 0
			created.setTimePushdown(pick(random, query.PushdownNone, query.PushdownExact))
			seed := random.Uint64()
			created.shorten = func(start, rowCount int) int {
				if hash := xxh3.HashSeed([]byte{byte(start), byte(start >> 8)}, seed); hash%3 == 0 {
					return min(1+int(hash/3%100)*rowCount/100, rowCount)
				}
				return rowCount
			}
		})
		node := newTestEngine(t, sources)
		order := pick(random, allOrders...)
		request := api.SearchRequest{Query: "*", Order: order, PageSize: new(pick(random, 3, 20))}
		for range 12 {
			setFallbackCounts(node, 0)
			expected := requirePage(t, node, request)
			setFallbackCounts(node, maxResumeCount)
			actual := requirePage(t, node, request)
			require.Equal(t, expected.Rows, actual.Rows)
			require.Equal(t, expected.PageInfo, actual.PageInfo)
			request = api.SearchRequest{PageToken: actual.NextPageToken}
			for _, each := range sources {
				each.mutex.Lock()
				if deletedCount := pick(random, 0, 0, 1, 2); actual.RowOffset > 60 && order == api.OrderNewest {
					each.rows = each.rows[:len(each.rows)-deletedCount]
				} else if actual.RowOffset > 60 {
					each.rows = each.rows[deletedCount:]
				}
				each.mutex.Unlock()
			}
		}
	})
}

// timePage returns the page of request, and its duration in round trips of one second.
func timePage(t *testing.T, node *Engine, request api.SearchRequest) (page *Page, roundTripCount int) {
	t.Helper()
	start := time.Now()
	page = requirePage(t, node, request)
	roundTripCount = int(time.Since(start) / time.Second)
	synctest.Wait()
	return page, roundTripCount
}

func TestNodeLearnsToServeAShiftedOffsetOrAShortReplyInOneRoundTrip(t *testing.T) {
	for name, change := range map[string]func(*testSource){
		"shift": func(changed *testSource) { changed.rows = changed.rows[30:] },
		"short": func(changed *testSource) { changed.shorten = func(_, rowCount int) int { return (rowCount + 1) / 2 } },
	} {
		runOnFakeClock(t, name, func(t *testing.T) {
			sources := newTestSources(1, 1000, func(_ int, created *testSource) {
				created.capabilities.CursorType, created.latency = source.CursorOffset, func() time.Duration { return time.Second }
			})
			node := newTestEngine(t, sources)
			_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(10)}, 30)
			change(sources[0])
			expected, coldCount := timePage(t, node, request)
			actual, warmCount := timePage(t, node, request)
			require.Equal(t, expected.PageInfo, actual.PageInfo)
			require.Equal(t, []int{2, 1}, []int{coldCount, warmCount})
		})
	}
}

func TestLaggingOpaqueCursorCostsNoRoundTrip(t *testing.T) {
	runOnFakeClock(t, "oldest", func(t *testing.T) {
		sources := newTestSources(2, 3000, func(index int, created *testSource) {
			created.capabilities.MaxPageSize, created.latency = 20, func() time.Duration { return time.Second }
			random := newRandom(uint64(index))
			for rowIndex := range created.rows {
				created.rows[rowIndex].time = baseTime.Add(time.Duration(rowIndex*8+random.IntN(8)) * time.Second)
			}
		})
		node := newTestEngine(t, sources)
		_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(34)}, 5)
		for pageIndex := range 40 {
			page, roundTripCount := timePage(t, node, request)
			require.Equal(t, 1, roundTripCount, "page %d", pageIndex)
			request = api.SearchRequest{PageToken: page.NextPageToken}
		}
	})
}
