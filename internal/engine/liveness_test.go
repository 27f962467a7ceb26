package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// newIrregularKeyedSource returns a source with a key whose rows may be large, or hide their times.
func newIrregularKeyedSource(random *rand.Rand) *modelSource {
	created := newModelSource(random, 80, true)
	isUndeclared, padding := random.IntN(2) == 0, pick(random, 0, 0, 10<<10, 35<<10, 70<<10)
	hiddenShare := pick(random, 0, 0.05, 0.3)
	if isUndeclared {
		created.capabilities.NullKeys, created.omitsHiddenTimes = source.NullKeysUndeclared, random.IntN(2) == 0
		if created.capabilities.Schema[1].Pushdown == query.PushdownExact {
			created.capabilities.Schema[1].Pushdown = query.PushdownInexact
		}
	}
	for index := range created.rows {
		row := &created.rows[index]
		row.padding, row.hidesTime = padding, isUndeclared && random.Float64() < hiddenShare
		created.rowsByID[strconv.Itoa(row.id)] = *row
	}
	created.maxPadding, created.changesLeft = padding, pick(random, 1, 3, 30)
	return created
}

// TestKeyedSourceAtRestReachesItsEnd changes a source and expires its cursors, only between pages. No page may then be
// refused, every unchanged row comes, and the data bounds the number of pages.
func TestKeyedSourceAtRestReachesItsEnd(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) {
		changed := newIrregularKeyedSource(random)
		federation, delivered := newModelFederation(t, []*modelSource{changed}), make([]deliveries, 1)
		request := api.SearchRequest{Query: matchQuery, Order: pick(random, allOrders[1:]...)}
		for pageCount := 0; request.Query+request.PageToken != ""; pageCount++ {
			require.Less(t, pageCount, 100*len(changed.rowsByID), "walk did not end")
			request.PageSize = new(pick(random, 1, 2, 7, 10))
			page := requirePage(t, federation.node, request)
			addPageBySource(delivered, page)
			synctest.Wait()
			federation.applyRandomChanges(random, page)
			request = api.SearchRequest{PageToken: page.NextPageToken}
		}
		for _, id := range changed.listUnchangedMatchIDs() {
			require.True(t, delivered[0].counts[strconv.Itoa(id)] > 0 || changed.canReorderUnnoticed(&delivered[0]), "row %d was lost", id)
		}
	}, 204646, 205053)
}

func TestDeepBookmarkContinuesAfterItsCursorsStopExpiring(t *testing.T) {
	runOnFakeClock(t, "expiry", func(t *testing.T) {
		expiring := newTestSource("a", 3100, matchAll)
		expiring.setOrderedByID(true)
		expiring.capabilities.MaxPageSize = 10
		node := newTestEngine(t, []*testSource{expiring})
		var rows []api.Row
		request := api.SearchRequest{Query: "*", PageSize: new(1000)}
		for len(rows) < 3000 {
			page := requirePage(t, node, request)
			rows, request = append(rows, page.Rows...), api.SearchRequest{PageToken: page.NextPageToken}
		}
		expiring.update(func() {
			expiring.generation++
			expiring.beforeRequest = func() {
				if expiring.requestCount%100 == 0 {
					expiring.generation++
				}
			}
		})
		request, err := readUntilRefused(t, node, request, 300)
		requireSourceFailure(t, err, "a", api.SourceCursorExpired)
		expiring.update(func() { expiring.beforeRequest = nil })
		require.Equal(t, expiring.listRowNames()[3000:], requireWalk(t, node, request))
	})
}

func TestRestartedLastRunOfTiesIsNoResultCap(t *testing.T) {
	t.Parallel()
	const consumedCount = 50
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact}).declare(source.NullKeysUndeclared)
	listed.capabilities.CursorType, listed.capabilities.MaxPageSize, listed.capabilities.OrdersTiesByID = source.CursorOffset, 25, true
	var expected []string
	for id := range 150 {
		listed.rows, expected = append(listed.rows, formatTimedRow(id, min(id, 20))), append(expected, fmt.Sprint("a/", id))
	}
	listed.rows[consumedCount-3] = fmt.Sprintf(`{"id":"%d"}`, consumedCount-3)
	node := newListEngine(t, listed)
	_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(consumedCount)}, 1)
	listed.update(func() { listed.rows = slices.Delete(listed.rows, consumedCount-3, consumedCount) })
	request.PageSize = new(10)
	requireEachRowOnce(t, expected[consumedCount:], requireRows(t, node, request), expected[:consumedCount]...)
}

func TestSixtyOrderedSourcesKeepTheirKeys(t *testing.T) {
	t.Parallel()
	sources := newTestSources(60, 30, func(_ int, created *testSource) { created.setOrderedByID(true) })
	node := newTestEngine(t, sources)
	first := requirePage(t, node, api.SearchRequest{Query: "zebra", Order: api.OrderOldest, PageSize: new(600)})
	require.Empty(t, first.UnverifiedSources)
	for _, each := range sources {
		each.update(func() { each.rows = slices.Delete(each.rows, 8, 10) })
	}
	requireUnmarkedRowsOnce(t, slices.Concat(first.Rows, requireRows(t, node, api.SearchRequest{PageToken: first.NextPageToken})), 60*30)
}

func TestSixtyOrderedSourcesKeepTheirCursorsBesideALongQuery(t *testing.T) {
	t.Parallel()
	for order, queryBytes := range map[api.Order]int{api.OrderInterleave: 560, api.OrderNewest: 280} {
		sources := newNamedSources(60, 400, func(created *testSource) {
			created.setOrderedByID(true)
			created.capabilities.MaxPageSize = 20
		})
		node := newTestEngine(t, sources)
		_, request := readPages(t, node, api.SearchRequest{Query: "zebra OR " + buildAddressQuery()[:queryBytes] + "x)", Order: order, PageSize: new(1000)}, 12)
		opened := requireOpened(t, node, request)
		require.Empty(t, opened.listUnverified())
		for _, state := range opened.token.State.Sources {
			require.NotEmpty(t, state.Continuation.Hint, order)
		}
	}
}
