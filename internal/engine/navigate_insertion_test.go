package engine

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// TestRowInsertedAtATurnRepeatsOnlyWithAMark goes back by some pages and then forward by one, and inserts rows between all pages.
func TestRowInsertedAtATurnRepeatsOnlyWithAMark(t *testing.T) {
	t.Parallel()
	type timedID struct{ time, id int }
	for seed := range uint64(300) {
		random := newRandom(seed)
		sources, keys := []*listSource{newListSource(pushedTimeField), newListSource(pushedTimeField)}, make([][]timedID, 2)
		ids, timeCount := random.Perm(900), pick(random, 5, 50)
		insertRows := func(rowCount int) {
			for index, listed := range sources {
				for range rowCount {
					keys[index], ids = append(keys[index], timedID{random.IntN(timeCount), 100 + ids[0]}), ids[1:]
				}
				slices.SortFunc(keys[index], func(left, right timedID) int { return cmp.Or(left.time-right.time, left.id-right.id) })
				listed.update(func() {
					listed.rows = nil
					for _, key := range keys[index] {
						listed.rows = append(listed.rows, formatTimedRow(key.id, key.time))
					}
				})
			}
		}
		for _, listed := range sources {
			listed.capabilities.OrdersTiesByID = true
		}
		insertRows(15)
		node := newListEngine(t, sources...)
		page := requirePage(t, node, api.SearchRequest{Query: "*", Order: pick(random, api.OrderOldest, api.OrderNewest), PageSize: new(22)})
		page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(4)})
		for moveCount := 1 + random.IntN(3); moveCount > 0 && page.PreviousPageToken != ""; moveCount-- {
			insertRows(3)
			page = requireRecoveredPage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
		}
		insertRows(3)
		following := requireRecoveredPage(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(100)})
		names := selectRows(slices.Concat(page.Rows, following.Rows), func(row api.Row) bool { return !row.MayRepeat })
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(names))), len(names), "seed %d repeats a row without may_repeat", seed)
	}
}
