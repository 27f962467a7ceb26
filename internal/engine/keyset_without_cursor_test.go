package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// shortenPosition returns request with detail for its first source, as a full token has it.
func shortenPosition(t *testing.T, node *Engine, request api.SearchRequest, detail iterator.Detail) api.SearchRequest {
	t.Helper()
	opened := requireOpened(t, node, request)
	state := opened.token.State
	state.Sources[0].Continuation = state.Sources[0].Continuation.Shorten(detail)
	text, err := opened.seal(state)
	require.NoError(t, err)
	return api.SearchRequest{PageToken: text}
}

func TestKeysetWithoutItsCursorMarksAnAnchorThatAnInsertionHasMoved(t *testing.T) {
	t.Parallel()
	for _, insertedCount := range []int{1, 30} {
		changed := newTestSource("a", 10, matchAll)
		changed.capabilities.CursorType = source.CursorKeyset
		for index := range changed.rows {
			changed.rows[index].key *= 10
		}
		node := newTestEngine(t, []*testSource{changed})
		rows, request := readPages(t, node, api.SearchRequest{Query: "*", PageSize: new(3)}, 1)
		request = shortenPosition(t, node, request, iterator.DetailGuarded)
		for index := range insertedCount {
			changed.update(func() { changed.rows = slices.Insert(changed.rows, 2+index, testRow{key: 201 + index, isMatch: true}) })
		}
		later := requireRows(t, node, request)
		requireEachRowOnce(t, changed.listRowNames()[3+insertedCount:], later, listRowNames(rows)...)
	}
}

func TestDeepKeysetWithoutItsCursorNoticesARowThatHasMovedBack(t *testing.T) {
	t.Parallel()
	for _, detail := range []iterator.Detail{iterator.DetailGuarded, iterator.DetailMinimal} {
		changed := newTestSource("a", 1300, matchAll)
		changed.capabilities.CursorType, changed.capabilities.MaxPageSize = source.CursorKeyset, 1000
		node := newTestEngine(t, []*testSource{changed})
		_, request := readPages(t, node, api.SearchRequest{Query: "*", PageSize: new(600)}, 2)
		request = shortenPosition(t, node, request, detail)
		changed.update(func() { changed.rows[0].id, changed.rows = changed.rows[1299].key, changed.rows[:1299] })
		if detail == iterator.DetailMinimal {
			require.Equal(t, []string{"a"}, requirePage(t, node, request).UnverifiedSources)
		} else {
			require.Contains(t, requireWalk(t, node, request), "a/13000")
		}
	}
}
