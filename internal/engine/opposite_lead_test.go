package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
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
				if pushdown == query.PushdownExact {
					requireRowsOrRefusal(t, implyNullKeys(t, node, 1), request, 60)
				}
			}
		}
	}
}

func TestLeadingRowDoesNotRepeatAfterATurnAndTheDeletionOfAllTimes(t *testing.T) {
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
	listed.capabilities.MaySortNullsLast, listed.capabilities.OrdersTiesByID, listed.capabilities.CursorType = true, true, source.CursorOffset
	listed.rows = []string{`{"id":"1"}`, formatTimedRow(2, 2), formatTimedRow(3, 2), formatTimedRow(4, 2)}
	node := newListEngine(t, listed)
	page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(2), PageSize: new(1)})
	page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
	require.Equal(t, []string{"a/1"}, listRowNames(page.Rows))
	page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
	listed.update(func() { listed.rows = listed.rows[:1] })
	require.Empty(t, requireRows(t, node, api.SearchRequest{PageToken: page.NextPageToken}))
}

// prefixedCursorSource starts each of its cursors with prefix.
type prefixedCursorSource struct {
	*listSource
	prefix string
}

func (s prefixedCursorSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	request.Cursor.Value = strings.TrimPrefix(request.Cursor.Value, s.prefix)
	next, err := s.listSource.FetchPage(ctx, request, yield)
	if next.Valid {
		next.Value = s.prefix + next.Value
	}
	return next, err
}

func TestRowsWithoutATimeAtBothEndsAreDeliveredWithoutStoredCursors(t *testing.T) {
	random, prefix := newRandom(3), make([]byte, 900)
	for index := range prefix {
		prefix[index] = byte('!' + random.IntN(90))
	}
	for _, order := range allOrders {
		for _, pushdown := range []query.Pushdown{query.PushdownExact, query.PushdownInexact} {
			var sources []*Source
			for index := range 8 {
				listed := newOmittingSource(pushdown, 0, 1, 2, 58, 59)
				listed.capabilities.MaxPageSize, listed.capabilities.MaxCursorBytes, listed.capabilities.MaxTimeCursorBytes = 7, 1000, 1000
				sources = append(sources, newEngineSource(fmt.Sprint("s", index), prefixedCursorSource{listed, string(prefix)}, false))
			}
			node, request := newEngineOf(t, sources, 512<<20), api.SearchRequest{Query: "*", Order: order, PageSize: new(20)}
			if order != api.OrderInterleave { // The token has no space for their cursors.
				_, err := search(t, node, request)
				require.ErrorContains(t, err, "null_keys")
				continue
			}
			names := requireWalk(t, node, request)
			require.Len(t, names, 8*60, "rows in %s", order)
			slices.Sort(names)
			require.Len(t, slices.Compact(names), 8*60, "distinct rows in %s", order)
		}
	}
}

func TestRowsThatExactRangesOmitKeepTheirOrderAtEveryPageSize(t *testing.T) {
	node := newListEngine(t, newOmittingSource(query.PushdownExact, 2, 40, 59))
	var walks [][]string
	for _, pageSize := range []int{1, 100} {
		request := api.SearchRequest{Query: "*", PageSize: &pageSize}
		var delivered deliveries
		delivered.readPages(t, node, request, maxTestPages)
		delivered.requireAll(t, newRandom(0).Perm(60))
		walks = append(walks, listRowNames(requireRows(t, node, request)))
	}
	require.Equal(t, walks[0], walks[1], "rows at page sizes 1 and 100")
}

func TestRowsWithoutATimeAtBothEndsRefuseAStartTime(t *testing.T) {
	node := newListEngine(t, newOmittingSource(query.PushdownInexact, 0, 1, 2, 58, 59))
	requireForwardWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(56), PageSize: new(1)}, 60)
}
