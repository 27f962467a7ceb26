package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// readRowsAroundAMove returns the rows of the first page of an ordered source, and those that follow once the row at oldIndex has
// the key and the time that put it directly after the row at previousIndex.
func readRowsAroundAMove(t *testing.T, oldIndex, previousIndex int) (movedName string, firstRows, laterRows []api.Row) {
	sources := newTestSources(1, 60, func(_ int, created *testSource) {
		created.capabilities.CursorType, created.capabilities.NullKeys = source.CursorKeyset, source.NullKeysFirst
		created.setTimePushdown(query.PushdownExact)
	})
	changed, node := sources[0], newTestEngine(t, sources)
	movedName = changed.listRowNames()[oldIndex]
	firstRows, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(20)}, 1)
	changed.update(func() {
		moved, previous := changed.rows[oldIndex], changed.rows[previousIndex]
		moved.id, moved.key, moved.time = moved.key, previous.key+1, previous.time.Add(1000)
		changed.rows[oldIndex] = moved
		slices.SortFunc(changed.rows, func(left, right testRow) int { return left.key - right.key })
	})
	return movedName, firstRows, requireRows(t, node, request)
}

func TestUnreadRowThatIsBackdatedBehindThePositionIsDelivered(t *testing.T) {
	knownbug.Run(t, "the backdated row is missing", func(t *testing.T) {
		movedName, _, laterRows := readRowsAroundAMove(t, 50, 5)
		require.Contains(t, listRowNames(laterRows), movedName, "the backdated row is missing")
	})
}

func TestDeliveredRowThatIsEditedToLieAheadIsMarked(t *testing.T) {
	knownbug.Run(t, "repeats without may_repeat", func(t *testing.T) {
		movedName, firstRows, laterRows := readRowsAroundAMove(t, 5, 50)
		require.Contains(t, listRowNames(firstRows), movedName)
		unmarkedNames := selectRows(laterRows, func(row api.Row) bool { return !row.MayRepeat })
		require.NotContains(t, unmarkedNames, movedName, "the edited row repeats without may_repeat")
	})
}
