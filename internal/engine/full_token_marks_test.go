package engine

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// The deletion restarts each source with a count of marks, for which the size bound reserves no space.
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
		rows := requireRows(t, node, request)
		require.Len(t, rows, len(unread)+len(consumed))
		requireEachRowOnce(t, unread, rows, consumed...)
	})
}
