package engine

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// fixedNullsSource has its rows without a time at the same end of both orders.
type fixedNullsSource struct {
	*listSource
	newest *listSource
}

func (s fixedNullsSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if request.Order == source.OrderNewest {
		return s.newest.FetchPage(ctx, request, yield)
	}
	return s.listSource.FetchPage(ctx, request, yield)
}

// runWithFixedNulls runs check for sources without null_keys that have 12 rows without a time and 18 with one.
func runWithFixedNulls(t *testing.T, areNullsFirst bool, check func(t *testing.T, node *Engine, request api.SearchRequest)) {
	t.Helper()
	var timeless, timed []string
	for id := 1; id <= 30; id++ {
		if id <= 12 {
			timeless = append(timeless, fmt.Sprintf(`{"id":"%d"}`, id))
		} else {
			timed = append(timed, formatTimedRow(id, id))
		}
	}
	for _, pushdown := range []query.Pushdown{query.PushdownExact, query.PushdownInexact} {
		for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
			for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
				runOnFakeClock(t, fmt.Sprintf("pushdown %s, cursor type %d, %s", pushdown, cursorType, order), func(t *testing.T) {
					field := query.Field{Name: source.TimeField, Type: query.Time, Pushdown: pushdown}
					fixed := fixedNullsSource{listSource: newListSource(field).declare(source.NullKeysUndeclared), newest: newListSource(field)}
					fixed.rows, fixed.newest.rows = slices.Concat(timed, timeless), slices.Concat(timeless, timed)
					if areNullsFirst {
						fixed.rows, fixed.newest.rows = fixed.newest.rows, fixed.rows
					}
					capabilities := &fixed.capabilities
					capabilities.MaySortNullsLast, capabilities.OrdersTiesByID, capabilities.CursorType, capabilities.MaxPageSize = true, true, cursorType, 7
					check(t, newEngineOf(t, []*Source{newEngineSource("a", fixed, false)}, 512<<20), api.SearchRequest{Query: "*", Order: order, PageSize: new(5)})
				})
			}
		}
	}
}

// listRowsBefore returns the rows of the previous pages of page, each of which must lead back to the page after it.
func listRowsBefore(t *testing.T, node *Engine, page *Page) []string {
	t.Helper()
	names := []string{}
	for page.PreviousPageToken != "" {
		previous := requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
		again := requirePage(t, node, api.SearchRequest{PageToken: previous.NextPageToken})
		require.Equal(t, listRowNames(page.Rows), listRowNames(again.Rows))
		names, page = append(listRowNames(previous.Rows), names...), previous
	}
	require.Empty(t, page.NoPreviousReason)
	return names
}

// requireFixedNullsAreDelivered walks the source of node without null_keys, and as a native entry if that implies them.
func requireFixedNullsAreDelivered(t *testing.T, node *Engine, request api.SearchRequest) {
	t.Helper()
	requireForwardWalk(t, node, request, 30)
	if request.StartTime = ""; node.sources[0].capabilities.Schema[0].Pushdown == query.PushdownExact {
		requireRowsOrRefusal(t, implyNullKeys(t, node, 1), request, 30)
	}
}

func TestRowsWithoutATimeThatLeadBothOrdersAreDelivered(t *testing.T) {
	runWithFixedNulls(t, true, func(t *testing.T, node *Engine, request api.SearchRequest) {
		request.StartTime = formatSecond(20)
		requireFixedNullsAreDelivered(t, node, request)
		request.PageSize = new(2)
		requireFixedNullsAreDelivered(t, node, request)
	})
}

// In "oldest", such rows keep the null_keys that a native entry implies.
func TestImpliedLeadPrecedesAStartTimeAndEveryLaterPage(t *testing.T) {
	runWithFixedNulls(t, true, func(t *testing.T, node *Engine, request api.SearchRequest) {
		if request.Order != api.OrderOldest || node.sources[0].capabilities.Schema[0].Pushdown != query.PushdownExact {
			return
		}
		node = implyNullKeys(t, node, 1)
		expected, started := requireWalk(t, node, request), request
		require.Len(t, expected, 30)
		started.StartTime = formatSecond(20)
		earlier := listRowsBefore(t, node, requirePage(t, node, started))
		require.Equal(t, expected, append(earlier, requireWalk(t, node, started)...))

		request.PageSize = new(2)
		for names := []string{}; request.Query+request.PageToken != ""; {
			page := requirePage(t, node, request)
			require.Equal(t, names, listRowsBefore(t, node, page))
			names, request = append(names, listRowNames(page.Rows)...), api.SearchRequest{PageToken: page.NextPageToken}
		}
	})
}

func TestRowsWithoutATimeThatEndBothOrdersAreDelivered(t *testing.T) {
	runWithFixedNulls(t, false, requireFixedNullsAreDelivered)
}

func TestWalkTurnsAtTheLeastAndTheGreatestTime(t *testing.T) {
	for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
		sources := []*listSource{newListSource(pushedTimeField), newListSource(pushedTimeField)}
		for _, listed := range sources {
			listed.capabilities.OrdersTiesByID = true
			for id := range 9 {
				value := []string{"null", `"0000-01-01T00:00:00Z"`, `"9999-12-31T23:59:59.999999999Z"`}[id/3]
				listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d","time":%s}`, id, value))
			}
		}
		node, names := newListEngine(t, sources...), []string{}
		for request := (api.SearchRequest{Query: "*", Order: order, PageSize: new(2)}); request.Query+request.PageToken != ""; {
			page := requirePage(t, node, request)
			require.Equal(t, names, listRowsBefore(t, node, page))
			names, request = append(names, listRowNames(page.Rows)...), api.SearchRequest{PageToken: page.NextPageToken}
		}
	}
}

func TestBookmarkShowsARowWithoutATimeThatArrivesAtTheEnd(t *testing.T) {
	ended := newTestSource("a", 1000, func(index int) bool { return index%100 == 99 })
	ended.setPushdown(query.PushdownNone)
	ended.setTimePushdown(query.PushdownExact)
	ended.capabilities.MaxPageSize = 1000
	node := newTestEngine(t, []*testSource{ended})
	page := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderNewest})
	ended.update(func() { ended.rows = slices.Insert(ended.rows, 0, testRow{key: 1, isMatch: true}) })
	require.Equal(t, append(listRowNames(page.Rows), "a/1"), requireWalk(t, node, api.SearchRequest{PageToken: page.PageToken}))
}

// rangeIgnoringSource returns all its rows for any range.
type rangeIgnoringSource struct{ source.Connector }

func (s rangeIgnoringSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	request.Filter = query.Filter{Kind: query.KindTrue}
	return s.Connector.FetchPage(ctx, request, yield)
}

func TestRowsThatEndBothOrdersOfIgnoredRangesComeOnce(t *testing.T) {
	field := query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact}
	fixed := fixedNullsSource{listSource: newListSource(field).declare(source.NullKeysUndeclared), newest: newListSource(field)}
	fixed.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2), `{"id":"3"}`}
	fixed.newest.rows = slices.Concat(fixed.rows[2:], fixed.rows[:2])
	fixed.capabilities.MaySortNullsLast, fixed.capabilities.OrdersTiesByID = true, true
	node := newEngineOf(t, []*Source{newEngineSource("a", rangeIgnoringSource{fixed}, false)}, 512<<20)
	requireForwardWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1)}, 3)
}

func TestFixedNullsBesideAnotherSourcesRowsWithoutATime(t *testing.T) {
	for _, areNullsFirst := range []bool{false, true} {
		fixed, other := fixedNullsSource{listSource: newListSource(pushedTimeField), newest: newListSource(pushedTimeField)}, newListSource(pushedTimeField)
		fixed.rows, fixed.newest.rows = []string{formatTimedRow(1, 1), `{"id":"2"}`}, []string{`{"id":"2"}`, formatTimedRow(1, 1)}
		if areNullsFirst {
			fixed.rows, fixed.newest.rows = fixed.newest.rows, fixed.rows
		}
		other.rows = []string{`{"id":"3"}`, `{"id":"4"}`, `{"id":"5"}`, formatTimedRow(6, 6)}
		fixed.capabilities.MaySortNullsLast, fixed.capabilities.OrdersTiesByID, other.capabilities.OrdersTiesByID = true, true, true
		node := newEngineOf(t, []*Source{newEngineSource("a", fixed, false), newEngineSource("b", other, false)}, 512<<20)
		request := api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(1)}
		requireForwardWalk(t, redeclare(t, node, 0, source.NullKeysUndeclared, false), request, 6)
		requireRowsOrRefusal(t, implyNullKeys(t, node, 2), request, 6)
	}
}

func TestRangeThatHoldsOnlyRowsWithoutATimeRepeatsNone(t *testing.T) {
	model := newUnreadableTimeSource(5, func(id int) bool { return id > 3 })
	model.omitsHiddenTimes, model.capabilities.Schema[0].Pushdown = true, query.PushdownInexact
	model.capabilities.NullKeys = source.NullKeysLast
	request := api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(4)}
	require.Equal(t, []string{"000/4", "000/5"}, requireWalk(t, newModelFederation(t, []*modelSource{model}).node, request))
}

// Row 1 has an unreadable time, and follows its neighbor against the order of ids.
func TestUnreadableTimeAfterALongLeadComesOnce(t *testing.T) {
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
	listed.capabilities.OrdersTiesByID, listed.capabilities.MaxPageSize = true, 10
	for id := 100; id < 200; id++ {
		listed.rows = append(listed.rows, fmt.Sprintf(`{"id":"%d"}`, id))
	}
	listed.rows = append(listed.rows, formatTimedRow(2, 1), `{"id":"1","time":"n/a"}`, formatTimedRow(0, 2))
	node := newListEngine(t, listed.declare(source.NullKeysUndeclared))
	requireForwardWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(15)}, 103)
}

func TestOverAThousandRowsThatLeadBothOrdersAreDelivered(t *testing.T) {
	field := query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact}
	fixed := fixedNullsSource{listSource: newListSource(field), newest: newListSource(field)}
	var timeless []string
	for id := range 1200 {
		timeless = append(timeless, fmt.Sprintf(`{"id":"%d"}`, id))
	}
	timed := []string{formatTimedRow(2000, 1), formatTimedRow(2001, 2)}
	fixed.rows, fixed.newest.rows = slices.Concat(timeless, timed), slices.Concat(timed, timeless)
	fixed.capabilities.MaySortNullsLast, fixed.capabilities.OrdersTiesByID = true, true
	node := newEngineOf(t, []*Source{newEngineSource("a", fixed, false)}, 512<<20)
	for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
		requireForwardWalk(t, redeclare(t, node, 0, source.NullKeysUndeclared, false), api.SearchRequest{Query: "*", Order: order}, 1202)
		requireRowsOrRefusal(t, implyNullKeys(t, node, 1), api.SearchRequest{Query: "*", Order: order}, 1202)
	}
}
