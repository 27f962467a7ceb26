package engine

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// Each source is refused and then restarted, for which the size bound reserves no space.
func TestWalkOfTheMostSourcesContinuesAfterAllLoseTheirAnchors(t *testing.T) {
	const consumedCount, keptCount, rowCount = 11, 2, 40
	synctest.Test(t, func(t *testing.T) {
		configure := func(*testSource) {}
		sources := newNamedSources(500, rowCount, configure)[:measureMaxSourceCounts(t, api.OrderInterleave, configure).accepted]
		node := newTestEngine(t, sources)
		request := bookmarkAfter(t, node, consumedCount*len(sources))
		var unread, consumed []string
		for _, changed := range sources {
			names := changed.listRowNames()
			unread, consumed = append(unread, names[consumedCount:]...), append(consumed, names[:keptCount]...)
			changed.update(func() { changed.rows = slices.Delete(changed.rows, keptCount, consumedCount) })
		}
		request.PageSize = new(500)
		var rows []api.Row
		for request.PageToken != "" {
			page, err := search(t, node, request)
			if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
				for _, failure := range problem.Sources {
					require.Equal(t, api.SourceChanged, failure.Code)
					require.NotContains(t, request.RestartSources, failure.Source)
					request.RestartSources = append(request.RestartSources, failure.Source)
				}
				require.NotEmpty(t, problem.Sources)
				continue
			}
			require.NoError(t, err)
			rows, request = append(rows, page.Rows...), api.SearchRequest{PageToken: page.NextPageToken}
		}
		require.Len(t, rows, len(unread)+len(consumed))
		requireEachRowOnce(t, unread, rows, consumed...)
	})
}
