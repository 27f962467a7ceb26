package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func TestTokenKeepsTheGrammarOfItsQuery(t *testing.T) {
	sources := newSeekableSources(1, 120)
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest} {
		require.Equal(t, sources[0].listRowNames(), requireWalk(t, newTestEngine(t, sources), api.SearchRequest{Query: "tag:other,~hít", Order: order}))
	}
}
