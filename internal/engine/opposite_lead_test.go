package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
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
