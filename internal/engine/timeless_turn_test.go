package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const timelessRow = `{"id":"99"}`

// newRESTLikeSource returns a source with rows and the capabilities of a REST entry without a preset, whose rows without a
// time sort last.
func newRESTLikeSource(rows ...string) *listSource {
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
	listed.capabilities.MaySortNullsLast, listed.capabilities.OrdersTiesByID, listed.capabilities.ConjunctionsOnly = true, true, true
	listed.capabilities.CursorType, listed.rows = source.CursorOffset, rows
	return listed.declare(source.NullKeysLast)
}

// newEngineBesideTimedRows returns a node with first as the source "a", and a source "b" with rows at the seconds 2, 4, 6 and 8.
func newEngineBesideTimedRows(t *testing.T, first *listSource) *Engine {
	t.Helper()
	return newListEngine(t, first, newRESTLikeSource(formatTimedRow(2, 2), formatTimedRow(4, 4), formatTimedRow(6, 6), formatTimedRow(8, 8)))
}

func TestUnchangedSourceWithoutTimesIsUnmarkedAfterAStartTime(t *testing.T) {
	node := newEngineBesideTimedRows(t, newRESTLikeSource(timelessRow).declare(source.NullKeysFirst))
	for _, pageSize := range []int{1, 2, 50} {
		rows := requireRows(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, StartTime: formatSecond(5), PageSize: &pageSize})
		require.Equal(t, []string{"b/4", "b/2", "a/99"}, listRowNames(rows))
		require.Empty(t, selectRows(rows, isMarked), "rows with may_repeat at page size %d", pageSize)
	}
}

// turnAtSecondPage reads two pages of one row in "newest" from startTime, and the previous page. It returns the request that follows.
func turnAtSecondPage(t *testing.T, node *Engine, startTime string) api.SearchRequest {
	t.Helper()
	page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, StartTime: startTime, PageSize: new(1)})
	page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
	page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
	return api.SearchRequest{PageToken: page.NextPageToken}
}

func TestUnchangedSourceWithoutTimesIsUnmarkedAfterATurn(t *testing.T) {
	node := newEngineBesideTimedRows(t, newRESTLikeSource(timelessRow).declare(source.NullKeysFirst))
	rows := requireRows(t, node, turnAtSecondPage(t, node, ""))
	require.Equal(t, []string{"b/6", "b/4", "b/2", "a/99"}, listRowNames(rows))
	require.Empty(t, selectRows(rows, isMarked), "rows with may_repeat")
}

// walkAfterFirstTime turns in a source of three rows without a time, gives it a row that they precede in "newest", and
// returns the rows on both sides of the turn.
func walkAfterFirstTime(t *testing.T, cursorType source.CursorType) []api.Row {
	t.Helper()
	listed := newRESTLikeSource(`{"id":"97"}`, `{"id":"98"}`, timelessRow)
	listed.capabilities.CursorType, listed.capabilities.MaxPageSize = cursorType, 2
	node := newEngineBesideTimedRows(t, listed)
	request := turnAtSecondPage(t, node, "")
	listed.update(func() { listed.rows = slices.Insert(listed.rows, 0, formatTimedRow(1, 9)) })
	return readAround(t, node, request)
}

func TestTurnKeepsTheRowsOfASourceThatGainsItsFirstTime(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOffset, source.CursorOpaque} {
		expected := []string{"a/99", "a/98", "a/97", "a/1", "b/8", "b/6", "b/4", "b/2"}
		require.Equal(t, expected, listRowNames(walkAfterFirstTime(t, cursorType)))
	}
}

// turnAndDeleteAllTimes reads previousCount previous pages of "newest" from startSecond, of which the last holds a leading row without
// a time. It then deletes the other row of that source, and returns the rows of it that follow.
func turnAndDeleteAllTimes(t *testing.T, startSecond, previousCount int) []api.Row {
	t.Helper()
	listed := newRESTLikeSource(formatTimedRow(1, 1), timelessRow)
	node := newEngineBesideTimedRows(t, listed)
	page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, StartTime: formatSecond(startSecond), PageSize: new(1)})
	for range previousCount {
		page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
	}
	require.Equal(t, []string{"a/99"}, listRowNames(page.Rows))
	listed.update(func() { listed.rows = listed.rows[1:] })
	return slices.DeleteFunc(requireRows(t, node, api.SearchRequest{PageToken: page.NextPageToken}), func(row api.Row) bool { return row.Source != "a" })
}

func TestLeadingRowOfNewestDoesNotRepeatAfterATurnAndTheDeletionOfAllTimes(t *testing.T) {
	require.Empty(t, turnAndDeleteAllTimes(t, 7, 2))
}

func TestTurnKeepsTheTailOfASourceThatHasLostAllTimes(t *testing.T) {
	for _, isREST := range []bool{true, false} {
		listed := newRESTLikeSource(formatTimedRow(3, 3), formatTimedRow(7, 7), timelessRow)
		listed.capabilities.MaySortNullsLast, listed.capabilities.ConjunctionsOnly = isREST, isREST
		node := newEngineBesideTimedRows(t, listed)
		page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1)})
		listed.update(func() { listed.rows = listed.rows[2:] })
		for range 2 {
			page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		}
		page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
		require.Equal(t, []string{"b/6", "b/8", "a/99"}, requireWalk(t, node, api.SearchRequest{PageToken: page.NextPageToken}), "isREST=%v", isREST)
	}
}

func TestTurnAmongRowsWithoutATimeKeepsTheOthers(t *testing.T) {
	listed := newRESTLikeSource(`{"id":"97"}`, `{"id":"98"}`, timelessRow)
	node := newEngineBesideTimedRows(t, listed)
	page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(1)})
	listed.update(func() { listed.rows = slices.Insert(listed.rows, 0, formatTimedRow(1, 9)) })
	page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
	require.Equal(t, []string{"a/98"}, listRowNames(page.Rows))
	page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
	names := requireWalk(t, node, api.SearchRequest{PageToken: page.NextPageToken})
	require.Equal(t, []string{"a/98", "a/97", "a/1", "b/8", "b/6", "b/4", "b/2"}, names)
}

// turnBetweenTwoChanges reads two pages of order, replaces the rows of listed by interimRows, and goes back to its row without a
// time. It then restores the rows, and returns each later delivery of that row.
func turnBetweenTwoChanges(t *testing.T, order api.Order, listed *listSource, interimRows ...string) []api.Row {
	t.Helper()
	node, originalRows := newEngineBesideTimedRows(t, listed), listed.rows
	page := requirePage(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(1)})
	page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
	listed.update(func() { listed.rows = interimRows })
	page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
	require.Equal(t, []string{"a/99"}, listRowNames(page.Rows))
	listed.update(func() { listed.rows = originalRows })
	return slices.DeleteFunc(requireRows(t, node, api.SearchRequest{PageToken: page.NextPageToken}), func(row api.Row) bool { return row.ID != "99" })
}

func TestRowWithoutATimeDoesNotRepeatAfterItsSourceGainsAndLosesATime(t *testing.T) {
	rows := turnBetweenTwoChanges(t, api.OrderNewest, newRESTLikeSource(timelessRow), formatTimedRow(1, 3), timelessRow)
	require.Empty(t, rows)
}
