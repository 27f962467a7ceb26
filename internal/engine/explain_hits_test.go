package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func TestRowCountOfAFinishedSourceIsNoExactHitCount(t *testing.T) {
	sources := newSeekableSources(2, 100)
	allRows := sources[0].rows
	sources[0].rows = allRows[:3]
	node := newTestEngine(t, sources)
	page := requirePage(t, node, api.SearchRequest{Query: "*"})
	sources[0].update(func() { sources[0].rows = allRows })
	explanation, err := node.Explain(t.Context(), Caller{}, &api.ExplainRequest{SearchRequest: api.SearchRequest{PageToken: page.NextPageToken}, Count: true})
	require.NoError(t, err)
	defer explanation.Release()
	require.Equal(t, &api.HitCount{Count: 3}, explanation.Sources[0].Hits)
}
