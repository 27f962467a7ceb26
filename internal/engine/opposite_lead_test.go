package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestRowsWithoutATimeAtBothEndsAreDelivered(t *testing.T) {
	for _, order := range allOrders {
		t.Run(string(order), func(t *testing.T) { checkRowsWithoutATimeAtBothEnds(t, order) })
	}
}

func checkRowsWithoutATimeAtBothEnds(t *testing.T, order api.Order) {
	for _, pushdown := range []query.Pushdown{query.PushdownExact, query.PushdownInexact} {
		for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
			for _, pageSize := range []int{1, 5, 100} {
				listed := newOmittingSource(pushdown, 0, 1, 2, 58, 59)
				listed.capabilities.CursorType, listed.capabilities.MaxPageSize = cursorType, 7
				var delivered deliveries
				node, request := newListEngine(t, listed), api.SearchRequest{Query: "*", Order: order, PageSize: &pageSize}
				require.Len(t, requireWalk(t, node, request), 60, "delivered rows")
				delivered.readPages(t, node, request, maxTestPages)
				delivered.requireAll(t, newRandom(0).Perm(60))
			}
		}
	}
}

func TestLeadingRowIsMarkedAfterATurnAndTheDeletionOfAllTimes(t *testing.T) {
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
	listed.capabilities.MaySortNullsLast, listed.capabilities.OrdersTiesByID, listed.capabilities.CursorType = true, true, source.CursorOffset
	listed.rows = []string{`{"id":"1"}`, formatTimedRow(2, 2), formatTimedRow(3, 2), formatTimedRow(4, 2)}
	node := newListEngine(t, listed)
	page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(2), PageSize: new(1)})
	page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
	require.Equal(t, []string{"a/1"}, listRowNames(page.Rows))
	page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
	listed.update(func() { listed.rows = listed.rows[:1] })
	rows := requireRows(t, node, api.SearchRequest{PageToken: page.NextPageToken})
	knownbug.Run(t, "rows with may_repeat", func(t *testing.T) {
		require.Len(t, selectRows(rows, isMarked), len(rows), "rows with may_repeat")
	})
}
