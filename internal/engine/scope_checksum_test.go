package engine

import (
	"errors"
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

// maxNamedScopeChanges is the number of changed sources that a checksum of full length names.
const maxNamedScopeChanges = 8

func TestFullTokenRefusesEachOfSeveralSourcesWhoseScopesHaveChanged(t *testing.T) {
	t.Parallel()
	random := newRandom(1)
	for changedCount := 2; changedCount <= maxNamedScopeChanges; changedCount++ {
		sources, request := startWithScopeChecksum(t, allOrders[changedCount%len(allOrders)])
		indexes := random.Perm(len(sources))[:changedCount]
		var names, refusedNames []string
		for _, index := range indexes {
			names = append(names, sources[index].name)
		}
		node := changeScopes(t, sources, indexes...)
		for next := request; next.PageToken != "" && len(refusedNames) < changedCount; {
			next.PageSize = new(api.MaxPageSize)
			page, err := search(t, node, next)
			if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
				require.Equal(t, api.SourceReconfigured, problem.Sources[0].Code)
				refusedNames = append(refusedNames, problem.Sources[0].Source)
				next.RestartSources = append(next.RestartSources, problem.Sources[0].Source)
				continue
			}
			require.Empty(t, page.UnverifiedSources)
			next = api.SearchRequest{PageToken: page.NextPageToken}
		}
		require.ElementsMatch(t, names, refusedNames)
	}
}

func TestRestartedSourcesLeaveTheChecksumFreeForFurtherChanges(t *testing.T) {
	t.Parallel()
	sources, request := startWithScopeChecksum(t, api.OrderOldest)
	var indexes []int
	for index := range 2 * maxNamedScopeChanges {
		indexes = append(indexes, index)
		node := changeScopes(t, sources, indexes...)
		require.NotNil(t, requireOpened(t, node, request).checkSource(index))
		page := requirePage(t, node, api.SearchRequest{PageToken: request.PageToken, RestartSources: []string{sources[index].name}})
		require.Empty(t, page.UnverifiedSources)
		request.PageToken = page.NextPageToken
	}
}

func TestRetiredSourcesLeaveTheOthersOfAFullTokenGuarded(t *testing.T) {
	t.Parallel()
	sources, request := startWithScopeChecksum(t, api.OrderOldest)
	request.DropSources = listSourceNames(sources[:3])
	require.Empty(t, requirePage(t, changeScopes(t, sources[3:]), request).UnverifiedSources)
	require.NotNil(t, requireOpened(t, changeScopes(t, sources[3:], 7), request).checkSource(10))
}

func TestFullTokenListsItsSourcesAsUnverifiedAfterManyChangedScopes(t *testing.T) {
	t.Parallel()
	sources, request := startWithScopeChecksum(t, api.OrderOldest)
	for _, changedCount := range []int{maxNamedScopeChanges + 1, 20, len(sources)} {
		node := changeScopes(t, sources, newRandom(1).Perm(len(sources))[:changedCount]...)
		require.Len(t, requirePage(t, node, request).UnverifiedSources, len(sources))
	}
}

func TestFullTokenRefusesNineSourcesWhoseScopesHaveChanged(t *testing.T) {
	knownbug.Run(t, "An error is expected", func(t *testing.T) {
		sources, request := startWithScopeChecksum(t, api.OrderOldest)
		request.PageSize = new(api.MaxPageSize)
		_, err := search(t, changeScopes(t, sources, newRandom(1).Perm(len(sources))[:maxNamedScopeChanges+1]...), request)
		require.Error(t, err)
	})
}
