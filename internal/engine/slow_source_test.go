package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// newThrottledSource returns a source with an undeclared quota of 2 requests a second. 120 of its rows match.
func newThrottledSource(cursorType source.CursorType) *testSource {
	// Offsets are read in parallel and exceed the quota. The other cursors are read in sequence, so their latency holds the page.
	rowsPerMatch, latency := 100, 2*time.Second
	if cursorType == source.CursorOffset {
		rowsPerMatch, latency = 500, 100*time.Millisecond
	}
	throttled := newTestSource("throttled", 120*rowsPerMatch, func(index int) bool { return index%rowsPerMatch == 0 })
	throttled.capabilities.CursorType = cursorType
	throttled.latency = func() time.Duration { return latency }
	quota := rate.NewLimiter(2, 2)
	throttled.intercept = func(*testReply) error {
		if !quota.Allow() {
			return &source.Error{Code: api.SourceRateLimited, RetryAfter: time.Second}
		}
		return nil
	}
	return throttled
}

func TestIncompletePageNamesASourceOfManySlowRepliesAndTheWalkAdvances(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorKeyset} {
		for _, order := range []api.Order{"", api.OrderOldest} {
			runOnFakeClock(t, fmt.Sprintf("cursor type %d, order %q", cursorType, order), func(t *testing.T) {
				node := newTestEngine(t, []*testSource{newThrottledSource(cursorType), newTestSource("fast", 10, matchAll)})
				request := api.SearchRequest{Query: "zebra", Order: order, PageSize: new(200)}
				expected := requireWalk(t, node, request)
				require.Len(t, expected, 130)

				request.AllowIncomplete = true
				startTime := time.Now()
				first := requirePage(t, node, request)
				require.Less(t, time.Since(startTime), 30*testTimeout)
				require.False(t, first.Complete)
				require.Len(t, first.UnavailableSources, 1)
				require.Equal(t, "throttled", first.UnavailableSources[0].Source)
				names := listRowNames(first.Rows)
				for page, pageCount := first, 1; page.NextPageToken != ""; pageCount++ {
					require.Less(t, pageCount, 100, "%d rows so far; %v", len(names), page.UnavailableSources)
					page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken, AllowIncomplete: true})
					names = append(names, listRowNames(page.Rows)...)
				}
				require.ElementsMatch(t, expected, names)
			})
		}
	}
}

func TestPageWithoutAllowIncompleteIsAnsweredInTimeDespiteManySlowReplies(t *testing.T) {
	runOnFakeClock(t, "refused within the bound of one reply", func(t *testing.T) {
		slow := newTestSource("slow", 2000, func(index int) bool { return index%10 == 0 })
		slow.capabilities.MaxPageSize = 10
		slow.latency = func() time.Duration { return testTimeout * 4 / 5 }
		node := newTestEngine(t, []*testSource{slow})
		startTime := time.Now()
		_, err := node.Search(t.Context(), Caller{}, &api.SearchRequest{Query: "zebra", PageSize: new(200)})
		require.Less(t, time.Since(startTime), 101*testTimeout)
		require.ErrorContains(t, err, "timeout: the page has waited over 8m20s")

		require.Len(t, requireWalk(t, node, api.SearchRequest{Query: "zebra", PageSize: new(50)}), 200)
		checkExport(t, node, "", "zebra", 200)
	})
}

func TestEndlessEmptyRepliesAreRefusedWithinAThousandPages(t *testing.T) {
	runOnFakeClock(t, "a new cursor in each reply", func(t *testing.T) {
		empty := newTestSource("empty", 10, matchAll)
		empty.mintsCursors, empty.emptyReplies = true, map[int]int{0: 1 << 30}
		node := newTestEngine(t, []*testSource{empty})
		request := api.SearchRequest{Query: "zebra"}
		for range 1000 {
			page, err := search(t, node, request)
			if err != nil {
				return
			}
			request = api.SearchRequest{PageToken: page.NextPageToken}
		}
		t.Fatal("no page was refused")
	})
}

func TestLongRunOfEmptyRepliesIsNoLoop(t *testing.T) {
	runOnFakeClock(t, "a new cursor in each reply", func(t *testing.T) {
		sparse := newTestSource("sparse", 10, matchAll)
		sparse.mintsCursors, sparse.emptyReplies = true, map[int]int{0: 30_000}
		require.Equal(t, sparse.listRowNames(), requireWalk(t, newEmptyReplyEngine(t, 30_000, sparse), api.SearchRequest{Query: "zebra"}))
	})
}
