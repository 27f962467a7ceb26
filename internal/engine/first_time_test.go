package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestFirstTimeOfASourceHidesNoRowThatTheWalkHasReached(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOffset, source.CursorOpaque} {
		for _, pageSize := range []int{1, 2, 3} {
			listed := newRESTLikeSource()
			listed.capabilities.CursorType = cursorType
			for id := range 10 {
				listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d"}`, id))
			}
			node := newListEngine(t, listed)
			var delivered deliveries
			request := delivered.readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: &pageSize}, 1)
			listed.update(func() { listed.rows = slices.Insert(listed.rows, 0, formatTimedRow(10, 3)) })
			delivered.readPages(t, node, request, maxTestPages)
			delivered.requireAll(t, newRandom(0).Perm(10))
		}
	}
}

// The row with a time starts a reply for some of these sizes, so only the reply before it shows the rows without a time.
func TestFirstTimeAndADeletedAnchorHideNoRow(t *testing.T) {
	const rowCount = 12
	for _, ordersTiesByID := range []bool{true, false} {
		for _, maxPageSize := range []int{1, 2, 100} {
			for consumedCount := 1; consumedCount < rowCount; consumedCount++ {
				listed := newRESTLikeSource()
				listed.capabilities.MaxPageSize, listed.capabilities.OrdersTiesByID = maxPageSize, ordersTiesByID
				var names []string
				for id := 10; id < 10+rowCount; id++ {
					listed.rows, names = append(listed.rows, fmt.Sprintf(`{"id":"%d"}`, id)), append(names, fmt.Sprint("a/", id))
				}
				node, anchorIndex := newListEngine(t, listed), rowCount-consumedCount
				page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: &consumedCount})
				listed.update(func() {
					listed.rows = slices.Insert(slices.Delete(listed.rows, anchorIndex, anchorIndex+1), 0, formatTimedRow(1, 7))
				})
				rows := requireRows(t, node, api.SearchRequest{PageToken: page.NextPageToken})
				label := fmt.Sprintf("ordersTiesByID=%v maxPageSize=%d consumedCount=%d", ordersTiesByID, maxPageSize, consumedCount)
				require.Subset(t, listRowNames(rows), names[:anchorIndex], label)
				for _, name := range listRowNames(slices.DeleteFunc(rows, isMarked)) {
					require.NotContains(t, names[anchorIndex:], name, "repeated row without may_repeat, %s", label)
				}
			}
		}
	}
}
