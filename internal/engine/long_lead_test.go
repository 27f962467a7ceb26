package engine

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestLeadingRowsWithoutATimeDoNotEndAWalkFromAStartTime(t *testing.T) {
	for _, leadLength := range []int{250, 1300} {
		for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
			runOnFakeClock(t, fmt.Sprintf("%d rows, cursor type %d", leadLength, cursorType), func(t *testing.T) {
				model := newUnreadableTimeSource(leadLength+2, func(id int) bool { return id <= leadLength })
				for index := range model.rows {
					model.rows[index].second = 1 + index/2 // modelCursorFormat has three digits for it.
				}
				model.omitsHiddenTimes, model.capabilities.Schema[0].Pushdown = true, query.PushdownInexact
				model.capabilities.CursorType, model.capabilities.NullKeys = cursorType, source.NullKeysFirst
				node := newModelFederation(t, []*modelSource{model}).node
				rows := requireRows(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(0)})
				require.Equal(t, []string{fmt.Sprint("000/", leadLength+1), fmt.Sprint("000/", leadLength+2)}, listRowNames(rows))
			})
		}
	}
}

func TestLeadingRowsThatRangesOmitDoNotEndAWalkFromAStartTime(t *testing.T) {
	field := query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact}
	var timeless []string
	for id := range 1300 {
		timeless = append(timeless, fmt.Sprintf(`{"id":"%d"}`, id))
	}
	timed := []string{formatTimedRow(2000, 1), formatTimedRow(2001, 2)}
	for name, reversedRows := range map[string][]string{"nulls oldest": slices.Concat(timeless, timed), "nulls first": slices.Concat(timed, timeless)} {
		runOnFakeClock(t, name, func(t *testing.T) {
			fixed := fixedNullsSource{listSource: newListSource(field), newest: newListSource(field)}
			fixed.rows, fixed.newest.rows = slices.Concat(timeless, timed), reversedRows
			fixed.capabilities.MaySortNullsLast, fixed.capabilities.OrdersTiesByID = true, true
			node := newEngineOf(t, []*Source{newEngineSource("a", fixed, false)}, 512<<20)
			require.Equal(t, []string{"a/2001"}, requireWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(2)}))
			require.Empty(t, requireWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(3)}))
		})
	}
}

func TestReplayThroughALongLeadTakesLinearRequests(t *testing.T) {
	const leadLength = 20_000
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
	listed.capabilities.MaySortNullsLast, listed.capabilities.OrdersTiesByID = true, true
	for id := range leadLength {
		listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d"}`, id))
	}
	listed.rows = append(listed.rows, formatTimedRow(leadLength, 1), formatTimedRow(leadLength+1, 2))
	requestCount := 0
	listed.beforeRequest = func() { requestCount++ }
	require.Len(t, requireWalk(t, newListEngine(t, listed), api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1000)}), leadLength+2)
	listed.update(func() { require.Less(t, requestCount, 8*leadLength/listed.capabilities.MaxPageSize) })
}

func TestFormat3PreviousTokenInsideRowsThatEndBothOrdersSkipsNoRow(t *testing.T) {
	// The previous_page_token of the page with the rows 8 to 12 in the order "oldest".
	const storedToken = "A3ql6qwI3p3zr83lWS7zZt4LAI7uoAzOcz1lk2zwueL_2EIaXRoozV5rBAfKr_i4yhHEaL4CkK2bqjy-Ca14uroQ3RYsiRj8QNt0R8FPR0Doso-BGmYEipatFew96A"
	runWithFixedNulls(t, false, func(t *testing.T, node *Engine, request api.SearchRequest) {
		if strings.HasSuffix(t.Name(), "pushdown_inexact,_cursor_type_0,_oldest") {
			// The position moves back to the last row with a time, so the next page has the rows that this one should have had.
			page := requireRecoveredPage(t, node, api.SearchRequest{PageToken: storedToken})
			require.Equal(t, api.NoPreviousNullKeys, page.NoPreviousReason)
			names := slices.Concat(listRowNames(page.Rows), listRowNames(requireRows(t, node, api.SearchRequest{PageToken: page.NextPageToken})))
			require.Equal(t, requireWalk(t, node, request)[13:], names)
		}
	})
}

func TestPreviousPageOfUnchangedFixedPagesWithALeadIsNotRefused(t *testing.T) {
	for _, timelessCount := range []int{3, 5, 6, 10, 12, 15, 16, 20, 21} {
		for _, otherCount := range []int{0, 4} {
			runOnFakeClock(t, fmt.Sprint(timelessCount, "_", otherCount), func(t *testing.T) {
				var timeless, timed []string
				for id := range timelessCount {
					timeless = append(timeless, fmt.Sprintf(`{"id":"%d"}`, id))
				}
				for id := range 40 {
					timed = append(timed, formatTimedRow(100+id, id/14))
				}
				field := query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact}
				fixed := fixedNullsSource{listSource: newListSource(field), newest: newListSource(field)}
				fixed.rows, fixed.newest.rows = slices.Concat(timeless, timed), slices.Concat(timed, timeless)
				capabilities := &fixed.capabilities
				capabilities.MaySortNullsLast, capabilities.OrdersTiesByID = true, true
				capabilities.CursorType, capabilities.FixedPageSize, capabilities.MaxPageSize = source.CursorPageNumber, true, 5
				fixed.newest.capabilities = *capabilities
				other := newListSource(pushedTimeField)
				other.capabilities.OrdersTiesByID, other.rows = true, slices.Concat(timeless[:min(otherCount, timelessCount)], timed[:otherCount])
				node := newEngineOf(t, []*Source{newEngineSource("a", other, false), newEngineSource("b", emptyLastPageSource{fixed}, false)}, 512<<20)
				requireForwardWalk(t, redeclare(t, node, 1, source.NullKeysUndeclared, false), api.SearchRequest{Query: "*", Order: api.OrderOldest}, len(other.rows)+len(fixed.rows))
				fixed.newest.update(func() { fixed.newest.rows = fixed.rows }) // Previous requires that one order is the reverse of the other.
				for _, pageSize := range []int{1, 3, 18, 51} {
					page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &pageSize})
					for page.NextPageToken != "" {
						expected := listRowNames(page.Rows)
						page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
						if len(page.Rows) == 0 && page.PreviousPageToken == "" {
							continue
						}
						previous := requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
						require.Equal(t, expected, listRowNames(previous.Rows))
					}
				}
			})
		}
	}
}

// emptyLastPageSource returns a cursor after every full page, so its last page can be empty.
type emptyLastPageSource struct{ fixedNullsSource }

func (s emptyLastPageSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	rowCount := 0
	next, err := s.fixedNullsSource.FetchPage(ctx, request, func(row *source.Row) error {
		rowCount++
		return yield(row)
	})
	if rowCount == request.Limit {
		pageIndex, _ := strconv.Atoi(request.Cursor.Value)
		next = source.NewCursor(strconv.Itoa(pageIndex + 1))
	}
	return next, err
}
