package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// idComparisons holds the two orders in which a source may sort decimal ids.
var idComparisons = map[string]func(left, right int) int{
	"by value": cmp.Compare[int],
	"bytewise": func(left, right int) int { return cmp.Compare(strconv.Itoa(left), strconv.Itoa(right)) },
}

// newDecimalTieSource returns a seekable source whose rows have one time, and the ids from firstID on in the order of compare.
func newDecimalTieSource(firstID, rowCount int, compare func(left, right int) int) *testSource {
	created, ids := newTestSource("ties", rowCount, matchAll), make([]int, rowCount)
	created.setTimePushdown(query.PushdownExact)
	for index := range ids {
		ids[index] = firstID + index
	}
	slices.SortFunc(ids, compare)
	for index := range created.rows {
		created.rows[index].id, created.rows[index].time = ids[index], baseTime
	}
	return created
}

func TestDeletionOfAllConsumedTiesLosesNoTieWithAnIDOfAnotherLength(t *testing.T) {
	for name, compare := range idComparisons {
		for _, order := range allOrders {
			for _, firstID := range []int{9950, 9955, 9985, 9990} {
				runOnFakeClock(t, fmt.Sprintf("%s, %s, from %d", name, order, firstID), func(t *testing.T) {
					ties := newDecimalTieSource(firstID, 60, compare)
					node := newEngineOf(t, []*Source{newEngineSource(ties.name, ties, false)}, 512<<20)
					first := requirePage(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(10)})
					ties.update(func() { // The delivered rows go, with all others whose ids have the same length.
						ties.rows = slices.DeleteFunc(ties.rows, func(row testRow) bool { return len(ties.formatID(row)) == len(first.Rows[9].ID) })
					})
					require.ElementsMatch(t, ties.listRowNames(), requireWalk(t, node, api.SearchRequest{PageToken: first.NextPageToken}))
				})
			}
		}
	}
}

func TestPreviousPageInARunOfTiesWithIDsOfTwoLengths(t *testing.T) {
	for name, compare := range idComparisons {
		for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
			runOnFakeClock(t, fmt.Sprintf("%s, %s", name, order), func(t *testing.T) {
				ties := newDecimalTieSource(9800, 500, compare)
				node := newEngineOf(t, []*Source{newEngineSource(ties.name, ties, false)}, 512<<20)
				page := requirePage(t, node, api.SearchRequest{Query: "zebra", Order: order})
				for page.NextPageToken != "" {
					expected := listRowNames(page.Rows)
					page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
					previous := requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
					for previous.StopReason == api.StopRecovering {
						previous = requirePage(t, node, api.SearchRequest{PageToken: previous.PreviousPageToken})
					}
					require.Equal(t, expected, listRowNames(previous.Rows))
				}
			})
		}
	}
}

func TestDeletionOfAllConsumedRowsLosesNoOrderedIDOfAnotherLength(t *testing.T) {
	for name, compare := range idComparisons {
		for _, rowCount := range []int{70, 400} {
			runOnFakeClock(t, fmt.Sprintf("%s, %d rows", name, rowCount), func(t *testing.T) {
				listed := newDecimalTieSource(10020-rowCount, rowCount, compare)
				listed.setTimePushdown(query.PushdownNone)
				listed.capabilities.Sortable, listed.capabilities.OrderedBy = false, source.Ordering{Field: source.IDField}
				listed.capabilities.CursorType = source.CursorOffset
				node := newEngineOf(t, []*Source{newEngineSource(listed.name, listed, false)}, 512<<20)
				first := requirePage(t, node, api.SearchRequest{Query: "*", PageSize: new(10)})
				listed.update(func() { listed.rows = listed.rows[20:] })
				require.ElementsMatch(t, listed.listRowNames(), requireWalk(t, node, api.SearchRequest{PageToken: first.NextPageToken}))
			})
		}
	}
}
