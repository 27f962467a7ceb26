package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

func TestTokenKeepsTheGrammarOfItsQuery(t *testing.T) {
	sources := newSeekableSources(1, 120)
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest} {
		require.Equal(t, sources[0].listRowNames(), requireWalk(t, newTestEngine(t, sources), api.SearchRequest{Query: "tag:other,~hít", Order: order}))
	}
}

func TestTokenKeepsAPhraseWithManyAmounts(t *testing.T) {
	sources := newSeekableSources(1, 120)
	node, request := newTestEngine(t, sources), api.SearchRequest{Query: `tag:other,hit,"1001 1002 1003 1004"`}
	require.Equal(t, sources[0].listRowNames(), requireWalk(t, node, request))
	page, err := node.Search(t.Context(), Caller{}, &request)
	require.NoError(t, err)
	defer page.Release()
	opened, err := node.openWalk(Caller{}, &api.SearchRequest{PageToken: page.NextPageToken})
	require.NoError(t, err)
	require.Equal(t, query.LatestGrammar, opened.token.Plan.Query.GetGrammar())
}
