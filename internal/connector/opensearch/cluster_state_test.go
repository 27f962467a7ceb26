package opensearch

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestUnavailableClusterStateFailsOnlyDependentSearches(t *testing.T) {
	var isStateAvailable, isMappingChanged, readsUnindexed atomic.Bool
	opened := openWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		version, setting := "1", ""
		if isMappingChanged.Load() {
			version, setting = "2", `, "ignore_above": 500`
		}
		switch isState := strings.HasPrefix(request.URL.Path, "/_cluster/"); {
		case isState && !isStateAvailable.Load():
			writer.WriteHeader(http.StatusServiceUnavailable)
		case isState:
			_, _ = io.WriteString(writer, `{"metadata": {"indices": {"cases": {"mapping_version": `+version+`}}}}`)
		case request.Method == http.MethodGet:
			_, _ = io.WriteString(writer, `{"cases": {"mappings": {"properties": {"key": {"type": "long"},
				"owner": {"properties": {"name": {"type": "keyword"`+setting+`}}}}}}}`)
		default:
			body, _ := io.ReadAll(request.Body)
			readsUnindexed.Store(strings.Contains(string(body), "exists"))
			_, _ = io.WriteString(writer, "{"+completeShards+","+oneHit+"}")
		}
	})
	searchKeyword := func() error {
		filter := query.NewFilter(query.Predicate{Field: "owner", Type: query.Keyword, Operator: query.OpEqual, Value: "ann"})
		_, err := opened.FetchPage(t.Context(), source.PageRequest{Filter: filter, Order: source.OrderSource, Limit: 10}, func(*source.Row) error { return nil })
		return err
	}
	assert.Len(t, conformance.ReadRows(t, opened, source.PageRequest{}), 1)
	require.ErrorContains(t, searchKeyword(), "503")

	for _, isAvailable := range []bool{true, false} { // The second search uses the cached state.
		isStateAvailable.Store(isAvailable)
		require.NoError(t, searchKeyword())
		assert.False(t, readsUnindexed.Load())
	}

	isStateAvailable.Store(true)
	isMappingChanged.Store(true)
	concrete, _ := source.As[*connector](opened)
	_, err := concrete.reloadMapping(t.Context())
	require.NoError(t, err)
	require.NoError(t, searchKeyword())
	assert.True(t, readsUnindexed.Load(), "the cached state must not apply to a changed mapping")
}
