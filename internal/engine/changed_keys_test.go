package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// deleteTimesOfUnreadSource reads a first page that consumes only a row of another source. Row 3 is sent without its time, and rows 1
// and 2 are then deleted. If hasOneTime, all rows of that source tie.
func deleteTimesOfUnreadSource(t *testing.T, hasOneTime bool) {
	t.Helper()
	other, unread := newUnreadableTimeSource(4, func(int) bool { return false }), newUnreadableTimeSource(4, func(id int) bool { return id == 3 })
	unread.omitsHiddenTimes, unread.capabilities.Schema[0].Pushdown = true, query.PushdownInexact
	for index := 0; hasOneTime && index < len(unread.rows); index++ {
		unread.rows[index].second = 1
	}
	node := newModelFederation(t, []*modelSource{other, unread}).node
	request := api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(1), PageSize: new(1)}
	first := requirePage(t, node, removeStartTime(t, node, request))
	request = api.SearchRequest{PageToken: first.NextPageToken}
	require.Len(t, requireWalk(t, node, request), 7)
	unread.update(func() { unread.rows = unread.rows[2:] })
	require.Contains(t, requireWalk(t, node, request), "001/3")
}

func TestOmittedTimeOfAnUnreadSourceOutlivesAllEarlierTimes(t *testing.T) {
	deleteTimesOfUnreadSource(t, false)
}

// The second source is sent without some times, and stays unread for some pages. It then loses its first rows, or none.
func TestRandomOmittedTimesOfAnUnreadSource(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) {
		const rowCount = 12
		other := newUnreadableTimeSource(rowCount, func(int) bool { return false })
		unread := newUnreadableTimeSource(rowCount, func(id int) bool { return id < rowCount && random.IntN(2) == 0 })
		unread.omitsHiddenTimes, unread.capabilities.Schema[0].Pushdown = true, query.PushdownInexact
		unread.capabilities.CursorType, unread.capabilities.MaxPageSize = pick(random, source.CursorOpaque, source.CursorOffset), pick(random, 2, 5, 100)
		unread.hidesOffsets = true // The other opaque cursors of the model cannot hold such times.
		step := pick(random, 1, 1+random.IntN(1_000_000))
		for index := range rowCount {
			other.rows[index].second, unread.rows[index].second = 1+index*step, (rowCount+index)*step
		}
		node := newModelFederation(t, []*modelSource{other, unread}).node
		request := api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(1)}
		if unread.capabilities.NullKeys == source.NullKeysUndeclared {
			request = removeStartTime(t, node, request)
		}
		expected := requireWalk(t, node, request)
		request.PageSize = new(1)
		var names []string
		for range 1 + random.IntN(rowCount) {
			page := requirePage(t, node, request)
			names, request = append(names, listRowNames(page.Rows)...), api.SearchRequest{PageToken: page.NextPageToken}
		}
		request.PageSize = new(pick(random, 1, 3, 50))
		require.Equal(t, expected, slices.Concat(names, requireWalk(t, node, request)))
		deleted := unread.rows[:random.IntN(rowCount)]
		unread.update(func() { unread.rows = unread.rows[len(deleted):] })
		for _, row := range deleted {
			names = append(names, fmt.Sprint("001/", row.id))
		}
		require.Subset(t, slices.Concat(names, requireWalk(t, node, request)), expected)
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
	t.Run("over 100,000 rows deep", func(t *testing.T) { checkSwapInADeepRun(t, 101_000) })
}
