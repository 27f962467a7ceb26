package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestConsumedRowWhoseTimeIsEditedToFollowThePositionIsMarked(t *testing.T) {
	knownbug.Run(t, "repeats without a mark", func(t *testing.T) {
		listed := newListSource(pushedTimeField)
		listed.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2), formatTimedRow(3, 3)}
		node := newListEngine(t, listed)
		var delivered deliveries
		request := delivered.readPages(t, node, api.SearchRequest{Query: "*", PageSize: new(2)}, 1)
		listed.update(func() { listed.rows = []string{formatTimedRow(2, 2), formatTimedRow(3, 3), formatTimedRow(1, 4)} })
		delivered.readPages(t, node, request, maxTestPages)
		delivered.requireAll(t, []int{1, 2, 3})
	})
}

// The first page consumes only a row of the other source. Row 3 is sent without its time, and rows 1 and 2 are then deleted.
func TestOmittedTimeOfAnUnreadSourceOutlivesAllEarlierTimes(t *testing.T) {
	knownbug.Run(t, `does not contain "001/3"`, func(t *testing.T) {
		other, unread := newUnreadableTimeSource(4, func(int) bool { return false }), newUnreadableTimeSource(4, func(id int) bool { return id == 3 })
		unread.omitsHiddenTimes, unread.capabilities.Schema[0].Pushdown = true, query.PushdownInexact
		node := newModelFederation(t, []*modelSource{other, unread}).node
		first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(1), PageSize: new(1)})
		request := api.SearchRequest{PageToken: first.NextPageToken}
		require.Len(t, requireWalk(t, node, request), 7)
		unread.update(func() { unread.rows = unread.rows[2:] })
		require.Contains(t, requireWalk(t, node, request), "001/3")
	})
}

// checkSwapInADeepRun swaps a consumed and an unread tie of a long run without an order. The run follows precedingCount rows
// of a source that has opaque cursors and no ranges.
func checkSwapInADeepRun(t *testing.T, precedingCount int) {
	t.Helper()
	const tieCount = 4000
	listed, tieIDs := newListSource(query.Field{Name: source.TimeField, Type: query.Time}), newRandom(0).Perm(tieCount)
	listed.capabilities.MaxPageSize = 1000
	for index := range precedingCount {
		listed.rows = append(listed.rows, formatTimedRow(tieCount+index, index))
	}
	for _, id := range tieIDs {
		listed.rows = append(listed.rows, formatTimedRow(id, precedingCount))
	}
	node := newListEngine(t, listed)
	var delivered deliveries
	request := api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1000)}
	for len(delivered.counts) < precedingCount+tieCount/2 {
		request = delivered.readPages(t, node, request, 1)
		require.NotEmpty(t, request.PageToken)
	}
	listed.update(func() {
		ties := listed.rows[precedingCount:]
		ties[3], ties[tieCount-3] = ties[tieCount-3], ties[3]
	})
	delivered.readPages(t, node, request, maxTestPages)
	require.True(t, delivered.isUnverified)
	require.Zero(t, precedingCount+tieCount-len(delivered.counts), "lost rows")
}

func TestSwapInADeepRunOfUnorderedTiesLosesNoRow(t *testing.T) {
	checkSwapInADeepRun(t, 10_000)
	t.Run("over 100,000 rows deep", func(t *testing.T) {
		knownbug.Run(t, "lost rows", func(t *testing.T) { checkSwapInADeepRun(t, 101_000) })
	})
}
