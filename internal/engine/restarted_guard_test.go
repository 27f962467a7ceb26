package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func TestBookmarkOfARestartListsTheUnverifiedSourcesOfItsPage(t *testing.T) {
	t.Parallel()
	for _, hasStreamFormat := range []bool{true, false} {
		node := newTestEngine(t, newTestSources(2, 200, func(_ int, created *testSource) {
			created.setOrderedByID(true)
			created.capabilities.ReportsStreamFormat = true
		}))
		_, request := readPages(t, node, api.SearchRequest{Query: matchQuery}, 1)
		if opened := requireOpened(t, node, request); !hasStreamFormat {
			opened.token.State.Sources[0].StreamFormat = 0
			var err error
			request.PageToken, err = opened.seal(opened.token.State)
			require.NoError(t, err)
			require.Equal(t, []string{"source-000"}, requirePage(t, node, request).UnverifiedSources)
		}
		request.RestartSources = []string{"source-000"}
		page := requirePage(t, node, request)
		require.Empty(t, page.UnverifiedSources)
		require.Equal(t, page.PageInfo, requirePage(t, node, api.SearchRequest{PageToken: page.PageToken}).PageInfo)
	}
}
