package engine

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// newRandomOmittingSource returns a source whose exact ranges omit some rows. Its first and last two rows have a time.
func newRandomOmittingSource(random *rand.Rand) *listSource {
	var timelessIDs []int
	for range pick(random, 1, 2, 5, 30) {
		timelessIDs = append(timelessIDs, 2+random.IntN(56))
	}
	listed := newTaggedOmittingSource(pick(random, source.CursorOpaque, source.CursorOffset, source.CursorPageNumber), timelessIDs...)
	listed.capabilities.Schema[0].Pushdown, listed.capabilities.MaxPageSize = query.PushdownExact, pick(random, 3, 7, 100)
	listed.capabilities.OrdersTiesByID = random.IntN(2) == 0
	return listed
}

// unreadableTimeSource sends the time "n/a" in place of each null.
type unreadableTimeSource struct{ *listSource }

func (s unreadableTimeSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	return s.listSource.FetchPage(ctx, request, func(row *source.Row) error {
		var replaced source.Row
		if _, err := replaced.Parse(bytes.Replace(row.JSON, []byte("null"), []byte(`"n/a"`), 1)); err != nil {
			return err
		}
		return yield(&replaced)
	})
}

func newOmittingEngine(t *testing.T, sendsUnreadableTimes bool, sources ...*listSource) *Engine {
	t.Helper()
	if !sendsUnreadableTimes {
		return newListEngine(t, sources...)
	}
	var bound []*Source
	for index, each := range sources {
		bound = append(bound, newEngineSource(fmt.Sprint("s", index), unreadableTimeSource{each}, false))
	}
	return newEngineOf(t, bound, 512<<20)
}

func TestRandomRowsThatExactRangesOmitComeOnceInOneOrder(t *testing.T) {
	runRandomCases(t, 20, func(t *testing.T, random *rand.Rand) {
		node := newOmittingEngine(t, random.IntN(2) == 0, newRandomOmittingSource(random), newRandomOmittingSource(random))
		request := api.SearchRequest{Query: pick(random, "*", "tag:odd"), Order: pick(random, allOrders...), PageSize: new(1)}
		expected := requireWalk(t, node, request)
		require.Len(t, expected, map[string]int{"*": 120, "tag:odd": 60}[request.Query])
		requireRowsOrRefusal(t, implyNullKeys(t, node, 2), request, len(expected))
		var rows []api.Row
		for request.Query+request.PageToken != "" {
			request.PageSize = new(pick(random, 2, 7, 200))
			page := requirePage(t, node, request)
			if random.IntN(2) == 0 {
				page = requirePage(t, node, api.SearchRequest{PageToken: page.PageToken})
			}
			rows, request = append(rows, page.Rows...), api.SearchRequest{PageToken: page.NextPageToken}
		}
		require.Equal(t, expected, listRowNames(rows))
		require.Empty(t, selectRows(rows, isMarked))
	})
}

func TestRandomDeletionsLoseNoRowThatExactRangesOmit(t *testing.T) {
	runRandomCases(t, 20, func(t *testing.T, random *rand.Rand) {
		listed := newRandomOmittingSource(random)
		listed.capabilities.OrdersTiesByID = true
		ids, deletionsLeft, chance := slices.Sorted(slices.Values(random.Perm(60))), pick(random, 1, 3, 10), pick(random, 0.1, 0.5)
		changes := newRandom(random.Uint64())
		listed.beforeRequest = func() {
			index := pick(changes, 0, len(ids)-1, changes.IntN(len(ids)))
			remaining := slices.Delete(slices.Clone(listed.rows), index, index+1)
			hasTimedEnds := !strings.Contains(remaining[0]+remaining[len(remaining)-1], "null")
			if deletionsLeft > 0 && changes.Float64() < chance && hasTimedEnds {
				deletionsLeft--
				ids, listed.rows = slices.Delete(ids, index, index+1), remaining
			}
		}
		var delivered deliveries
		request := api.SearchRequest{Query: "*", Order: pick(random, allOrders...), PageSize: new(pick(random, 2, 7, 200))}
		delivered.readPages(t, newOmittingEngine(t, random.IntN(2) == 0, listed), request, maxTestPages)
		listed.update(func() { delivered.requireAll(t, ids) })
	})
}

func TestRowArrivesBeforeAnUnreadSourceWhoseRangesOmitRows(t *testing.T) {
	later := newListSource(pushedTimeField).declare(source.NullKeysUndeclared)
	later.rows = []string{formatTimedRow(101, 101), `{"id":"102"}`, formatTimedRow(103, 103)}
	node := newListEngine(t, newOmittingSource(query.PushdownExact), later)
	page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(50)})
	later.update(func() { later.rows = slices.Insert(later.rows, 0, formatTimedRow(100, 100)) })
	names := requireWalk(t, node, api.SearchRequest{PageToken: page.NextPageToken})
	require.Equal(t, "[b/100 b/101 b/102 b/103]", fmt.Sprint(names[10:]))
}
