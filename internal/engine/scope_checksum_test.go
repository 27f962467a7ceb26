package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// startWithScopeChecksum returns sources whose scope hashes exceed a token, and the request of the second page.
func startWithScopeChecksum(t *testing.T, order api.Order) ([]*testSource, api.SearchRequest) {
	sources := newNamedSources(116, 60, addScope(makeSeekable(24)))
	node := newTestEngine(t, sources)
	first := requirePage(t, node, api.SearchRequest{Query: "*", Order: order})
	request := api.SearchRequest{PageToken: first.NextPageToken}
	require.Zero(t, requireOpened(t, node, request).token.Plan.Sources[0].ScopeHash)
	require.Empty(t, first.UnverifiedSources)
	require.Empty(t, requirePage(t, node, request).UnverifiedSources)
	return sources, request
}

// changeScopes returns a node on which the sources at indexes have other scopes.
func changeScopes(t *testing.T, sources []*testSource, indexes ...int) *Engine {
	sources = slices.Clone(sources)
	for _, index := range indexes {
		earlier := sources[index]
		changed := &testSource{name: earlier.name, capabilities: earlier.capabilities, latency: earlier.latency, rows: earlier.rows}
		changed.capabilities.SettingHashes = new(*changed.capabilities.SettingHashes)
		changed.capabilities.SettingHashes.Scope += uint64(1 + 977*index)
		sources[index] = changed
	}
	return newTestEngine(t, sources)
}

func TestFullTokenRefusesTheSourceWhoseScopeHasChanged(t *testing.T) {
	t.Parallel()
	for _, order := range allOrders {
		sources, request := startWithScopeChecksum(t, order)
		for _, index := range []int{0, 57, len(sources) - 1} {
			node, name := changeScopes(t, sources, index), sources[index].name
			_, err := search(t, node, request)
			require.Contains(t, requireSourceFailure(t, err, name, api.SourceReconfigured).Detail, "scope_id")

			restarted := requirePage(t, node, api.SearchRequest{PageToken: request.PageToken, RestartSources: []string{name}})
			require.Equal(t, restarted.PageInfo, requirePage(t, node, api.SearchRequest{PageToken: restarted.PageToken}).PageInfo)
			next := api.SearchRequest{PageToken: restarted.NextPageToken}
			require.NotContains(t, requirePage(t, node, next).UnverifiedSources, name)
			_, err = search(t, newTestEngine(t, sources), next)
			requireSourceFailure(t, err, name, api.SourceReconfigured)
		}
	}
}

func TestFullTokenListsItsSourcesAsUnverifiedAfterTwoChangedScopes(t *testing.T) {
	t.Parallel()
	sources, request := startWithScopeChecksum(t, api.OrderOldest)
	require.Len(t, requirePage(t, changeScopes(t, sources, 3, 90), request).UnverifiedSources, len(sources))
}

func TestFullTokenRefusesTwoSourcesWhoseScopesHaveChanged(t *testing.T) {
	knownbug.Run(t, "An error is expected", func(t *testing.T) {
		sources, request := startWithScopeChecksum(t, api.OrderOldest)
		_, err := search(t, changeScopes(t, sources, 3, 90), request)
		require.Error(t, err)
	})
}
