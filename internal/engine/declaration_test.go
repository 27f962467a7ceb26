package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// declare sets the null_keys of s, and returns s.
func (s *listSource) declare(nullKeys source.NullKeys) *listSource {
	s.capabilities.NullKeys = nullKeys
	return s
}

// removeStartTime requires that node refuses the start_time of request for a lack of null_keys, and returns request without it.
func removeStartTime(t *testing.T, node *Engine, request api.SearchRequest) api.SearchRequest {
	t.Helper()
	if request.StartTime != "" {
		_, err := search(t, node, request)
		require.ErrorContains(t, err, "null_keys")
	}
	request.StartTime = ""
	return request
}

// requireForwardWalk requires that a walk over a source without null_keys gives rowCount rows once, and offers no previous page.
func requireForwardWalk(t *testing.T, node *Engine, request api.SearchRequest, rowCount int) (names []string) {
	t.Helper()
	var rows []api.Row
	isTimeOrder := request.Order == api.OrderOldest || request.Order == api.OrderNewest
	for request = removeStartTime(t, node, request); request.Query+request.PageToken != ""; {
		page := requirePage(t, node, request)
		require.Empty(t, page.PreviousPageToken)
		if isTimeOrder && len(rows) > 0 {
			require.Equal(t, api.NoPreviousNullKeys, page.NoPreviousReason)
		}
		rows, request = append(rows, page.Rows...), api.SearchRequest{PageToken: page.NextPageToken}
	}
	requireUnmarkedRowsOnce(t, rows, rowCount)
	return listRowNames(rows)
}

// requireRowsOrRefusal requires that a walk over a source that may contradict its null_keys gives rowCount rows once, or is
// refused before any row repeats. The setting that the refusal names must then give them all.
func requireRowsOrRefusal(t *testing.T, node *Engine, request api.SearchRequest, rowCount int) {
	t.Helper()
	rows, _, err := readUntilRefusal(t, node, request)
	if err != nil {
		require.ErrorContains(t, err, string(api.SourceInvalidResponse))
		require.ErrorContains(t, err, "read_mode: sequential")
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(listRowNames(rows)))), len(rows), "distinct rows")
		request.ReadMode = api.ReadModeSequential
		rows = requireRows(t, node, request)
	}
	requireUnmarkedRowsOnce(t, rows, rowCount)
}

// implyNullKeys returns a node over the first sourceCount sources of node as native entries without null_keys.
func implyNullKeys(t *testing.T, node *Engine, sourceCount int) *Engine {
	t.Helper()
	for index := range sourceCount {
		node = redeclare(t, node, index, source.NullKeysImplied, false)
	}
	return node
}
