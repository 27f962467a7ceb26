package conformance

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

// CheckOrderChange reads 20 rows of subject, directly and through a gateway, and then calls changeServer. Both walks must then be
// refused with source_reconfigured if isRefused, and otherwise give their remaining rows.
func CheckOrderChange(t *testing.T, subject Subject, isRefused bool, changeServer func()) {
	const pageSize = 20
	s, keys := &suite{Subject: subject}, generateKeyRing(t)
	nodes := []*engine.Engine{s.newEngine(t, keys, s.OpenConnector(t)), s.newEngine(t, keys, StartGateway(t, s.OpenConnector(t)).OpenConnector(t))}
	expected := walkPages(t, nodes[:1], api.SearchRequest{Query: "*"})[pageSize:]
	var requests []api.SearchRequest
	for _, node := range nodes {
		page, err := node.Search(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "*", PageSize: new(pageSize)})
		require.NoError(t, err)
		requests = append(requests, api.SearchRequest{PageToken: page.NextPageToken})
		page.Release()
	}
	changeServer()
	for index, node := range nodes {
		if isRefused {
			_, err := node.Search(t.Context(), engine.Caller{}, &requests[index])
			require.ErrorContains(t, err, string(api.SourceReconfigured), "route %d", index)
		} else {
			assert.Equal(t, expected, walkPages(t, []*engine.Engine{node}, requests[index]), "route %d", index)
		}
	}
}
