package engine

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestRowsWithoutATimeOfAnUndeclaredSourceAreMergedAtAnEnd(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		// seconds lists the times of source a in the order oldest, with 0 for a row without one. Source b has 1 and 9.
		seconds        []int
		order          api.Order
		expected, late string
	}{
		{[]int{0, 0, 5}, api.OrderOldest, "a/0 a/1 b/1 a/2 b/9", ""},
		{[]int{0, 0, 5}, api.OrderNewest, "b/9 a/2 b/1 a/1 a/0", ""},
		{[]int{5, 0, 0, 0}, api.OrderOldest, "b/1 a/0 b/9 a/1 a/2 a/3", ""},
		{[]int{5, 0, 0, 0}, api.OrderNewest, "a/3 a/2 a/1 b/9 a/0 b/1", ""},
		{[]int{0, 0, 0}, api.OrderOldest, "a/0 a/1 a/2 b/1 b/9", ""},
		{[]int{0, 0, 0}, api.OrderNewest, "b/9 b/1 a/2 a/1 a/0", ""},
		{[]int{4, 0, 5, 6}, api.OrderOldest, "b/1 a/0 a/1 a/2 a/3 b/9", "a/1"},
		{[]int{4, 0, 0, 0, 0, 0, 6, 0}, api.OrderOldest, "b/1 a/0 a/1 a/2 a/3 a/4 a/5 a/6 b/9 a/7", "a/1 a/2 a/3 a/4 a/5"},
		{[]int{0, 4, 0, 0, 0, 6}, api.OrderNewest, "b/9 a/5 a/4 a/3 a/2 a/1 b/1 a/0", "a/4 a/3 a/2"},
		{[]int{0, 5, 0, 0, 0}, api.OrderNewest, "a/4 a/3 a/2 b/9 a/1 b/1 a/0", ""},
	} {
		for _, pageSize := range []int{1, 2, 50} {
			t.Run(fmt.Sprint(testCase.seconds, testCase.order, pageSize), func(t *testing.T) {
				undeclared, other := newListSource(pushedTimeField), newListSource(pushedTimeField)
				undeclared.capabilities.NullKeys, undeclared.capabilities.MaxPageSize = source.NullKeysUndeclared, 2
				for id, second := range testCase.seconds {
					undeclared.rows = append(undeclared.rows, fmt.Sprintf(`{"id":"%d"}`, id))
					if second > 0 {
						undeclared.rows[id] = formatTimedRow(id, second)
					}
				}
				other.rows = []string{formatTimedRow(1, 1), formatTimedRow(9, 9)}
				request := api.SearchRequest{Query: "*", Order: testCase.order, PageSize: &pageSize}
				rows := requireRows(t, newListEngine(t, undeclared, other), request)
				require.Equal(t, testCase.expected, strings.Join(listRowNames(rows), " "))
				late := slices.DeleteFunc(rows, func(row api.Row) bool { return !row.Late })
				require.Equal(t, testCase.late, strings.Join(listRowNames(late), " "))
			})
		}
	}
}

func TestRowsWithoutATimeHaveOneOrderAtEveryPageSize(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) {
		undeclared, other := newListSource(pushedTimeField), newListSource(pushedTimeField)
		undeclared.capabilities.NullKeys, undeclared.capabilities.MaxPageSize = source.NullKeysUndeclared, pick(random, 2, 3, 100)
		undeclared.capabilities.CursorType, undeclared.capabilities.OrdersTiesByID = pick(random, source.CursorOpaque, source.CursorOffset), true
		hasLongRun := false
		for second := range 1 + random.IntN(8) {
			runLength := pick(random, 0, 0, 1, 3, 10, 11, 25)
			hasLongRun = hasLongRun || runLength > 10
			undeclared.rows = append(undeclared.rows, formatTimedRow(len(undeclared.rows), 2*second))
			for range runLength {
				undeclared.rows = append(undeclared.rows, fmt.Sprintf(`{"id":"%d"}`, len(undeclared.rows)))
			}
			other.rows = append(other.rows, formatTimedRow(second, 2*second+1))
		}
		node, request := newListEngine(t, undeclared, other), api.SearchRequest{Query: "*", Order: pick(random, allOrders[1:]...), PageSize: new(1000)}
		expected := requireRows(t, node, request)
		requireUnmarkedRowsOnce(t, expected, len(undeclared.rows)+len(other.rows))
		if !hasLongRun || undeclared.capabilities.MaxPageSize == 100 {
			require.Empty(t, selectRows(expected, func(row api.Row) bool { return row.Late && string(row.Fields) != "{}" }))
		}
		request.PageSize = new(pick(random, 1, 2, 7))
		require.Equal(t, expected, requireRows(t, node, request))
	})
}

func TestInsertedLeadingRowDoesNotDelayAKeysetSource(t *testing.T) {
	t.Parallel()
	sources := newTestSources(2, 6, func(_ int, created *testSource) {
		created.capabilities.CursorType, created.capabilities.NullKeys = source.CursorKeyset, source.NullKeysFirst
		created.setTimePushdown(query.PushdownExact)
	})
	changed := sources[1]
	changed.rows[0].time = time.Time{}
	node := newTestEngine(t, sources)
	_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(2)}, 1)
	changed.update(func() { changed.rows = slices.Insert(changed.rows, 1, testRow{key: 15, isMatch: true}) })
	require.Equal(t, []string{"source-001/15"}, selectRows(requireRows(t, node, request), func(row api.Row) bool { return row.Late }))
}

func TestPositionDoesNotFollowAnAnchorThatGainsOrLosesItsTime(t *testing.T) {
	t.Parallel()
	for _, order := range allOrders[1:] {
		for pageSize := 1; pageSize < 12; pageSize++ {
			for _, timeStep := range []int{0, 1} {
				listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
				listed.capabilities.OrdersTiesByID, listed.capabilities.MaxPageSize = true, 5
				secondByID := map[int]int{}
				for id := range 6 {
					secondByID[2*id], secondByID[2*id+1] = 0, 1+(id+3)%6*timeStep
				}
				listed.rows = formatSortedRows(secondByID)
				node := newListEngine(t, listed)
				rows, request := readPages(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: &pageSize}, 1)
				editedID := parseSourceIndex(rows[pageSize-1].ID)
				secondByID[editedID] = 1 - min(secondByID[editedID], 1)
				listed.update(func() { listed.rows = formatSortedRows(secondByID) })
				later := slices.DeleteFunc(requireRows(t, node, request), func(row api.Row) bool { return row.ID == rows[pageSize-1].ID })
				requireEachRowOnce(t, nil, later, listRowNames(rows)...)
				names := slices.Sorted(slices.Values(listRowNames(slices.Concat(rows, later))))
				require.Len(t, slices.Compact(names), len(secondByID), "%s, page size %d, step %d", order, pageSize, timeStep)
			}
		}
	}
}

// formatSortedRows returns rows in the order oldest. One with the second 0 has no time.
func formatSortedRows(secondByID map[int]int) (rows []string) {
	ids := slices.Sorted(maps.Keys(secondByID))
	slices.SortStableFunc(ids, func(left, right int) int { return secondByID[left] - secondByID[right] })
	for _, id := range ids {
		if rows = append(rows, formatTimedRow(id, secondByID[id])); secondByID[id] == 0 {
			rows[len(rows)-1] = fmt.Sprintf(`{"id":"%d"}`, id)
		}
	}
	return rows
}

func TestSourceThatGainsNullKeysContinuesInParallelRanges(t *testing.T) {
	t.Parallel()
	listed := newListSource(pushedTimeField).declare(source.NullKeysUndeclared)
	listed.capabilities.MaxPageSize, listed.capabilities.OrdersTiesByID, listed.rows = 10, true, []string{timelessRow}
	for id := range 1500 {
		listed.rows = append(listed.rows, formatTimedRow(100+id, id))
	}
	node := newListEngine(t, listed)
	rows, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(2)}, 1)
	request.PageSize = new(1000)
	rows = append(rows, requireRows(t, redeclare(t, node, 0, source.NullKeysFirst, false), request)...)
	requireUnmarkedRowsOnce(t, rows, len(listed.rows))
}

func TestSearchForATimedRowReadsNoPageAhead(t *testing.T) {
	runOnFakeClock(t, "page numbers", func(t *testing.T) {
		listed, requestCount := newListSource(query.Field{Name: source.TimeField, Type: query.Time}), 0
		capabilities := &listed.capabilities
		capabilities.CursorType, capabilities.FixedPageSize, capabilities.MaxPageSize, capabilities.OrdersTiesByID = source.CursorPageNumber, true, 10, true
		for id := range 1000 {
			if listed.rows = append(listed.rows, formatTimedRow(id, id)); id >= 597 && id < 615 {
				listed.rows[id] = fmt.Sprintf(`{"id":"%d"}`, id)
			}
		}
		node := newListEngine(t, listed)
		_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(595)}, 1)
		time.Sleep(time.Minute)
		listed.update(func() { listed.beforeRequest = func() { requestCount++ } })
		request.PageSize = new(2)
		require.Len(t, requirePage(t, node, request).Rows, 2)
		time.Sleep(time.Minute)
		listed.update(func() { require.LessOrEqual(t, requestCount, 8, "the rows without a time span three pages") })
	})
}
