package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// newEmptyReplyEngine returns an engine whose source "empty" has the setting max_empty_replies.
func newEmptyReplyEngine(t *testing.T, maxEmptyReplies int, empty *testSource, others ...*testSource) *Engine {
	sources := []*Source{newEngineSource(empty.name, empty, false)}
	sources[0].MaxEmptyReplies = maxEmptyReplies
	for _, other := range others {
		sources = append(sources, newEngineSource(other.name, other, false))
	}
	return newEngineOf(t, sources, 512<<20)
}

func newEmptyReplySource(emptyReplyCount int) *testSource {
	empty := newTestSource("empty", 10, matchAll)
	empty.mintsCursors, empty.emptyReplies = true, map[int]int{0: emptyReplyCount}
	return empty
}

// readUntilRefused returns the request that is refused within maxPageCount pages, and its error.
func readUntilRefused(t *testing.T, node *Engine, request api.SearchRequest, maxPageCount int) (api.SearchRequest, error) {
	for range maxPageCount {
		page, err := search(t, node, request)
		if err != nil {
			return request, err
		}
		require.Empty(t, page.Rows)
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	t.Fatal("no page was refused")
	return request, nil
}

func TestRaisedMaxEmptyRepliesContinuesARefusedBookmark(t *testing.T) {
	for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
		runOnFakeClock(t, string(order), func(t *testing.T) {
			empty := newEmptyReplySource(500)
			refused, err := readUntilRefused(t, newEmptyReplyEngine(t, 200, empty), api.SearchRequest{Query: "zebra", Order: order}, 14)
			requireSourceFailure(t, err, "empty", api.SourceCursorLoop)
			require.ErrorContains(t, err, "max_empty_replies")
			require.ElementsMatch(t, empty.listRowNames(), requireWalk(t, newEmptyReplyEngine(t, 500, empty), refused))
		})
	}
}

func TestRowsResetTheCountOfEmptyReplies(t *testing.T) {
	runOnFakeClock(t, "a run before each row", func(t *testing.T) {
		sparse := newEmptyReplySource(0)
		sparse.shorten = func(int, int) int { return 1 }
		for index := range sparse.rows {
			sparse.emptyReplies[index] = 90
		}
		require.Equal(t, sparse.listRowNames(), requireWalk(t, newEmptyReplyEngine(t, 100, sparse), api.SearchRequest{Query: "zebra"}))
	})
}

func TestEmptyRepliesOfDifferentSourcesDoNotAddUp(t *testing.T) {
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
		for _, rowCount := range []int{0, 10} {
			runOnFakeClock(t, fmt.Sprintf("%s, %d rows", order, rowCount), func(t *testing.T) {
				var sources []*Source
				var expected []string
				for index := range 12 {
					sparse := newTestSource(fmt.Sprintf("sparse-%02d", index), rowCount, matchAll)
					sparse.mintsCursors, sparse.emptyReplies = true, map[int]int{0: 50}
					created := newEngineSource(sparse.name, sparse, false)
					created.MaxEmptyReplies = 100
					sources, expected = append(sources, created), append(expected, sparse.listRowNames()...)
				}
				require.ElementsMatch(t, expected, requireWalk(t, newEngineOf(t, sources, 512<<20), api.SearchRequest{Query: "zebra", Order: order}))
			})
		}
	}
}

func TestIncompleteWalkPassesOverAStalledSourceOnEveryLaterPage(t *testing.T) {
	for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
		runOnFakeClock(t, string(order), func(t *testing.T) {
			healthy := newTestSource("healthy", 400, matchAll)
			node := newEmptyReplyEngine(t, 100, newEmptyReplySource(1<<30), healthy)
			request := api.SearchRequest{Query: "zebra", Order: order, AllowIncomplete: true}
			var names []string
			for pageCount := 0; len(names) < len(healthy.rows); pageCount++ {
				require.Less(t, pageCount, 100/16+1+400/50+1, "the stalled source delays the other one again")
				page := requirePage(t, node, request)
				isNamed := slices.ContainsFunc(page.UnavailableSources, func(failure api.SourceFailure) bool { return failure.Source == "empty" })
				require.Equal(t, len(page.Rows) > 0, isNamed)
				names = append(names, listRowNames(page.Rows)...)
				request = api.SearchRequest{PageToken: page.NextPageToken, AllowIncomplete: true}
			}
			require.ElementsMatch(t, healthy.listRowNames(), names)
		})
	}
}

func TestCountAndExportRefuseEndlessEmptyReplies(t *testing.T) {
	runOnFakeClock(t, "count", func(t *testing.T) {
		_, err := runCount(t, newEmptyReplyEngine(t, 100, newEmptyReplySource(1<<30)), api.SearchRequest{Query: "zebra"}, 0)
		requireSourceFailure(t, err, "empty", api.SourceCursorLoop)
	})
	runOnFakeClock(t, "export", func(t *testing.T) {
		node := newEmptyReplyEngine(t, 100, newEmptyReplySource(1<<30))
		err := node.Export(t.Context(), Caller{}, &api.SearchRequest{Query: "zebra"}, func(*Page) error { return nil })
		requireSourceFailure(t, err, "empty", api.SourceCursorLoop)
	})
}
