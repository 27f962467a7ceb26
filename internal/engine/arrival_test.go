package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestRowThatArrivesBeforeThePositionLeavesTheStartReachable(t *testing.T) {
	listed := newListSource(pushedTimeField)
	listed.capabilities.OrdersTiesByID = true
	listed.rows = []string{formatTimedRow(1, 10), formatTimedRow(2, 20), formatTimedRow(3, 30), formatTimedRow(4, 40)}
	node := newListEngine(t, listed)
	first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(2)})
	second := requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken})
	listed.update(func() { listed.rows = slices.Insert(listed.rows, 1, formatTimedRow(9, 15)) })

	previous := requirePage(t, node, api.SearchRequest{PageToken: second.PreviousPageToken})
	require.Equal(t, []string{"a/9", "a/2"}, listRowNames(previous.Rows))
	require.Zero(t, previous.RowOffset)
	start := requirePage(t, node, api.SearchRequest{PageToken: previous.PreviousPageToken})
	require.Equal(t, []string{"a/1"}, listRowNames(start.Rows))
	require.Equal(t, int64(-1), start.RowOffset)
	require.Empty(t, start.PreviousPageToken)

	again := requirePage(t, node, api.SearchRequest{PageToken: start.NextPageToken})
	require.Equal(t, previous.Rows, again.Rows)
	require.NotEmpty(t, again.PreviousPageToken)
}

func TestPreviousPageOverTiesInNoOrderGivesAReason(t *testing.T) {
	listed := newListSource(pushedTimeField)
	listed.capabilities.OrdersTiesByID = true
	listed.setTies([]int{5, 2, 8, 1, 9, 3})
	node := newListEngine(t, listed)
	last := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: "2024-03-01T00:00:01Z", PageSize: new(3)})
	previous := requirePage(t, node, api.SearchRequest{PageToken: last.PreviousPageToken})
	require.Equal(t, []string{"a/1", "a/9", "a/3"}, listRowNames(previous.Rows))
	require.Equal(t, api.NoPreviousUnorderedTies, previous.NoPreviousReason)
}

func TestRowThatArrivesInASourceWithoutDeliveriesIsBehindThePosition(t *testing.T) {
	for _, pushdown := range []query.Pushdown{query.PushdownExact, query.PushdownNone} {
		field := pushedTimeField
		field.Pushdown = pushdown
		busy, idle := newListSource(field), newListSource(field)
		busy.rows, idle.rows = []string{formatTimedRow(1, 10), formatTimedRow(2, 20), formatTimedRow(3, 30)}, []string{formatTimedRow(1, 5)}
		node := newListEngine(t, busy, idle)
		first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(2)})
		idle.update(func() { idle.rows = append(idle.rows, formatTimedRow(2, 25), formatTimedRow(3, 99)) })
		require.Equal(t, []string{"a/1", "b/1"}, requireWalk(t, node, api.SearchRequest{PageToken: first.NextPageToken}))
	}
}

func TestInsertionAmongTheFixedPagesOfAnUnorderedSourceKeepsThePosition(t *testing.T) {
	const consumedCount = 100
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorPageNumber} {
		for index := 50; index < consumedCount; index++ {
			runOnFakeClock(t, fmt.Sprintf("cursor type %d, index %d", cursorType, index), func(t *testing.T) {
				changed := newOrderlessSources(1, 300, cursorType)[0]
				changed.hidesOffsets, changed.capabilities.MaxPageSize, changed.capabilities.FixedPageSize = true, 50, true
				node, names := newTestEngine(t, []*testSource{changed}), changed.listRowNames()
				bookmark := bookmarkAfter(t, node, consumedCount)
				changed.update(func() { changed.rows = slices.Insert(changed.rows, index, testRow{key: changed.rows[index].key - 1}) })
				requireEachRowOnce(t, names[consumedCount:], requireRows(t, node, bookmark), names[:consumedCount]...)
			})
		}
	}
}

// TestArrivalsOfWholePagesDuringAReplayAreNoCycle shifts a hidden offset back by two pages before every sixth request.
func TestArrivalsOfWholePagesDuringAReplayAreNoCycle(t *testing.T) {
	const rowCount, pageSize = 400, 5
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
	listed.capabilities.MaxPageSize, listed.capabilities.FixedPageSize, listed.capabilities.OrdersTiesByID = pageSize, true, true
	addRows := func(count int) {
		for range count {
			listed.rows = append(listed.rows, formatTimedRow(len(listed.rows), len(listed.rows)))
		}
	}
	addRows(rowCount)
	node := newListEngine(t, listed)
	var delivered deliveries
	request := delivered.readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(52)}, 1)
	listed.update(func() {
		addRows(100)
		requestCount := 0
		listed.beforeRequest = func() {
			requestCount++
			if requestCount%6 == 0 && requestCount < 100 {
				addRows(2 * pageSize)
			}
		}
	})
	delivered.readPages(t, node, request, maxTestPages)
	delivered.requireAll(t, newRandom(0).Perm(rowCount))
}

func TestInsertionThreeRowsBeforeAnUnorderedPositionRepeatsNone(t *testing.T) {
	const rowCount = 120
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorPageNumber} {
		for _, ids := range [][]int{newRandom(0).Perm(rowCount), slices.Sorted(slices.Values(newRandom(0).Perm(rowCount)))} {
			for consumedCount := 3; consumedCount < rowCount; consumedCount += 2 {
				listed := newListSource(query.Field{Name: "tag", Type: query.Keyword})
				listed.capabilities.CursorType, listed.capabilities.MaxPageSize = cursorType, 50
				listed.capabilities.FixedPageSize = cursorType == source.CursorPageNumber
				listed.setTies(ids)
				node := newListEngine(t, listed)
				var delivered deliveries
				request := delivered.readPages(t, node, api.SearchRequest{Query: "*", PageSize: &consumedCount}, 1)
				listed.setTies(slices.Insert(slices.Clone(ids), consumedCount-3, 500))
				request.PageSize = new(rowCount)
				delivered.readPages(t, node, request, maxTestPages)
				delivered.requireAll(t, ids)
				require.Empty(t, delivered.markedIDs, "cursor type %d, after %d rows", cursorType, consumedCount)
			}
		}
	}
}

func TestUnorderedSourceWhoseTimesRiseResumesWithOneRequest(t *testing.T) {
	listed := newListSource(query.Field{Name: "tag", Type: query.Keyword})
	listed.capabilities.CursorType = source.CursorOffset
	for second, id := range newRandom(0).Perm(300) {
		listed.rows = append(listed.rows, formatTimedRow(id, second))
	}
	node := newListEngine(t, listed)
	first := requirePage(t, node, api.SearchRequest{Query: "*", PageSize: new(200)})
	require.Equal(t, 1, requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken, PageSize: new(10)}).SourceRequestCount)
}
