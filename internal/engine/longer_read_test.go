package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// newShiftingSource returns a source with a round trip of 1 s, whose cursors hold offsets.
func newShiftingSource(cursorType source.CursorType) *testSource {
	created := newTestSource("shifting", 2000, matchAll)
	created.capabilities.CursorType, created.capabilities.MaxPageSize, created.hidesOffsets = cursorType, 500, true
	created.latency = func() time.Duration { return time.Second }
	return created
}

// requireRoundTrips requires that request takes expectedCounts round trips in consecutive calls, and gives equal pages.
func requireRoundTrips(t *testing.T, node *Engine, request api.SearchRequest, expectedCounts ...int) *Page {
	t.Helper()
	first, roundTripCount := timePage(t, node, request)
	counts := []int{roundTripCount}
	for range expectedCounts[1:] {
		page, roundTripCount := timePage(t, node, request)
		require.Equal(t, first.Rows, page.Rows)
		require.Equal(t, first.PageInfo, page.PageInfo)
		counts = append(counts, roundTripCount)
	}
	require.Equal(t, expectedCounts, counts)
	return first
}

func TestInsertionsBeforeACursorCostOneRoundTripAndNoLongRead(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOffset, source.CursorOpaque} {
		for order, leastCount := range map[api.Order]int{api.OrderInterleave: 1, api.OrderOldest: 2} {
			for _, insertedCount := range []int{leastCount, 4} {
				runOnFakeClock(t, fmt.Sprintf("cursor type %d, %s, %d rows", cursorType, order, insertedCount), func(t *testing.T) {
					shifting := newShiftingSource(cursorType)
					allRows := shifting.rows
					shifting.rows = allRows[insertedCount:]
					node := newTestEngine(t, []*testSource{shifting})
					_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(10)}, 30)
					expected := requireRoundTrips(t, node, request, 1)
					shifting.update(func() { shifting.rows, shifting.rowCount = allRows, 0 })
					require.Equal(t, expected.Rows, requireRoundTrips(t, node, request, 2, 2).Rows)
					require.LessOrEqual(t, shifting.rowCount, 100)
				})
			}
		}
	}
}

func TestWidenedReadIsNotSentBesideALongerOne(t *testing.T) {
	for _, pushdown := range []query.Pushdown{query.PushdownNone, query.PushdownExact} {
		for _, cursorType := range []source.CursorType{source.CursorOffset, source.CursorOpaque} {
			runOnFakeClock(t, fmt.Sprintf("cursor type %d, pushdown %d", cursorType, pushdown), func(t *testing.T) {
				shortened := newShiftingSource(cursorType)
				shortened.setTimePushdown(pushdown)
				shortened.shorten = func(_, rowCount int) int { return 1 + rowCount*2/5 }
				node := newTestEngine(t, []*testSource{shortened})
				_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(10)}, 5)
				shortened.update(func() { shortened.shorten, shortened.rowCount = nil, 0 })
				requireRoundTrips(t, node, request, 1)
				require.LessOrEqual(t, shortened.rowCount, 160)
			})
		}
	}
}

func TestSourceThatCapsItsRepliesIsNotAskedAgainForLongerOnes(t *testing.T) {
	runOnFakeClock(t, "oldest", func(t *testing.T) {
		capped := newShiftingSource(source.CursorOpaque)
		capped.setTimePushdown(query.PushdownExact)
		capped.shorten = func(_, rowCount int) int { return min(rowCount, 20) }
		node := newTestEngine(t, []*testSource{capped})
		_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(30)}, 2)
		for range 40 {
			capped.update(func() { capped.requestCount = 0 })
			request = api.SearchRequest{PageToken: requireRoundTrips(t, node, request, 2).NextPageToken}
			require.Equal(t, 2, capped.requestCount)
		}
	})
}

func TestReplyWithoutANewRowIsRepeatedWithTheGreatestLimit(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOffset, source.CursorOpaque} {
		runOnFakeClock(t, fmt.Sprint("cursor type ", cursorType), func(t *testing.T) {
			shortened := newShiftingSource(cursorType)
			shortened.setTimePushdown(query.PushdownExact)
			node := newTestEngine(t, []*testSource{shortened})
			_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(300)}, 1)
			shortened.update(func() {
				shortened.intercept = func(reply *testReply) error {
					if reply.start == 0 && reply.end > 1 && reply.request.Limit < shortened.capabilities.MaxPageSize {
						reply.end, reply.next = 1, 1
					}
					return nil
				}
			})
			require.Empty(t, requireRoundTrips(t, node, request, 2).UnverifiedSources)
		})
	}
}

func TestShiftedOffsetOfLargeRowsIsServedInOneRoundTrip(t *testing.T) {
	runOnFakeClock(t, "oldest", func(t *testing.T) {
		purged := newShiftingSource(source.CursorOffset)
		for index := range purged.rows {
			purged.rows[index].padding = 1000
		}
		node := newTestEngine(t, []*testSource{purged})
		_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(10)}, 60)
		purged.update(func() { purged.rows = purged.rows[20:] })
		requireRoundTrips(t, node, request, 2, 1)
	})
}

func TestKnownShortSourceIsAskedForAFullReplyIfThatIsNotMuchLonger(t *testing.T) {
	runOnFakeClock(t, "oldest", func(t *testing.T) {
		shortened := newShiftingSource(source.CursorOffset)
		shortened.capabilities.MaxPageSize, shortened.shorten = 200, func(_, rowCount int) int { return 1 + rowCount*3/10 }
		node := newTestEngine(t, []*testSource{shortened})
		_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(50)}, 2)
		shortened.update(func() { shortened.requestCount = 0 })
		requireRoundTrips(t, node, request, 1)
		require.Equal(t, 1, shortened.requestCount)
	})
}

func TestUnorderedFixedPagesTakeOneRoundTrip(t *testing.T) {
	runOnFakeClock(t, "interleave", func(t *testing.T) {
		sources := newTestSources(4, 1000, func(_ int, created *testSource) {
			created.capabilities.MaxPageSize, created.capabilities.FixedPageSize, created.scramblesIDs = 50, true, true
			created.latency = func() time.Duration { return time.Second }
		})
		node := newTestEngine(t, sources)
		_, request := readPages(t, node, api.SearchRequest{Query: "*", PageSize: new(40)}, 1)
		for range 20 {
			request = api.SearchRequest{PageToken: requireRoundTrips(t, node, request, 1).NextPageToken}
		}
	})
}

func TestPageDoesNotDependOnWhenLongerReadsAreSent(t *testing.T) {
	runRandomCases(t, 30, func(t *testing.T, random *rand.Rand) {
		const reservedCount = 600
		allRows := newTestSource("", 1500, matchAll).rows
		sources := newTestSources(pick(random, 1, 3), 0, func(_ int, created *testSource) {
			created.rows, created.hidesOffsets, created.scramblesIDs = allRows[reservedCount:], true, random.IntN(3) == 0
			created.capabilities.CursorType = pick(random, source.CursorOffset, source.CursorOpaque)
			created.capabilities.MaxPageSize = pick(random, 40, 200, 1000)
			created.setTimePushdown(pick(random, query.PushdownNone, query.PushdownNone, query.PushdownExact))
			seed, period := random.Uint64(), pick[uint64](random, 3, 1000)
			created.shorten = func(start, rowCount int) int {
				if hash := xxh3.HashSeed([]byte{byte(start), byte(start >> 8)}, seed); hash%period == 0 {
					return min(2+int(hash/period%30)*rowCount/100, rowCount)
				}
				return rowCount
			}
		})
		node := newTestEngine(t, sources)
		request := api.SearchRequest{Query: "*", Order: pick(random, api.OrderInterleave, api.OrderOldest), PageSize: new(pick(random, 15, 40))}
		unchanged := requirePage(t, node, api.SearchRequest{Query: "*", Order: request.Order, PageSize: new(12 * *request.PageSize)}).Rows
		for range 12 {
			setFallbackCounts(node, 0)
			expected := requirePage(t, node, request)
			setFallbackCounts(node, maxResumeCount)
			actual := requirePage(t, node, request)
			require.Equal(t, expected.Rows, actual.Rows)
			require.Equal(t, expected.PageInfo, actual.PageInfo)
			require.Equal(t, unchanged[actual.RowOffset:][:len(actual.Rows)], actual.Rows)
			request = api.SearchRequest{PageToken: actual.NextPageToken}
			for _, each := range sources {
				if insertedCount := pick(random, 0, 1, 3, 50); actual.RowOffset > 60 {
					each.update(func() { each.rows = allRows[len(allRows)-len(each.rows)-insertedCount:] })
				}
			}
		}
	})
}
