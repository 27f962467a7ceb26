package engine

import (
	"fmt"
	"slices"
	"testing"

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
