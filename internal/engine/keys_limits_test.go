package engine

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// emptyReplySource sends empty replies before the first reply and after the last reply of each range. Its cursors are opaque.
type emptyReplySource struct {
	*modelSource
	leadingCount, trailingCount int
}

func (s *emptyReplySource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	const leadingMark, trailingMark = "<", ">"
	value := request.Cursor.Value
	switch trailingCount := strings.Count(value, trailingMark); {
	case trailingCount > 0 && trailingCount == s.trailingCount:
		return source.Cursor{}, nil
	case trailingCount > 0:
		return source.NewCursor(value + trailingMark), nil
	case strings.Trim(value, leadingMark) != "":
	case len(value) < s.leadingCount:
		return source.NewCursor(value + leadingMark), nil
	default:
		request.Cursor = source.Cursor{}
	}
	next, err := s.modelSource.FetchPage(ctx, request, yield)
	if !next.Valid && s.trailingCount > 0 {
		next = source.NewCursor(trailingMark)
	}
	return next, err
}

// A row with an unreadable time can start a parallel range. Empty replies must not move the position to the origin of that range.
func TestUnreadableTimesAfterEmptyReplies(t *testing.T) {
	runRandomCases(t, 20, func(t *testing.T, random *rand.Rand) {
		model := newUnreadableTimeSource(1+random.IntN(100), func(int) bool { return random.IntN(5) == 0 })
		model.capabilities.MaxPageSize = pick(random, 3, 10)
		connector := &emptyReplySource{modelSource: model, leadingCount: pick(random, 0, 0, 1, random.IntN(40)), trailingCount: pick(random, 0, random.IntN(40))}
		t.Logf("%d leading and %d trailing empty replies", connector.leadingCount, connector.trailingCount)
		node := newEngineOf(t, []*Source{newEngineSource("a", connector, false)}, 512<<20)
		request := api.SearchRequest{Query: "*", Order: pick(random, api.OrderNewest, api.OrderOldest), PageSize: new(pick(random, 7, 50))}
		var delivered deliveries
		request = delivered.readPages(t, node, request, maxTestPages/100)
		require.Empty(t, request.PageToken, "walk did not end")
		delivered.requireAll(t, model.listUnchangedMatchIDs())
	})
}

// newUnreadableTimeSource returns a seekable source whose rows have the ids and the seconds from 1 to rowCount.
func newUnreadableTimeSource(rowCount int, isUnreadable func(id int) bool) *modelSource {
	model := &modelSource{capabilities: newListSource(pushedTimeField).capabilities, isUnchanged: map[string]bool{}}
	model.capabilities.OrdersTiesByID = true
	model.capabilities.MaxCursorBytes, model.capabilities.MaxTimeCursorBytes = 40, 40
	for id := 1; id <= rowCount; id++ {
		model.rows = append(model.rows, modelRow{second: id, rank: id, id: id, isMatch: true, hidesTime: isUnreadable(id)})
		model.isUnchanged[fmt.Sprint(id)] = true
	}
	return model
}

func formatSecond(second int) string {
	return baseTime.Add(time.Duration(second) * time.Second).Format(time.RFC3339)
}

// A row with an unreadable time ties with the row before it, which is a different row in each direction.
func TestWalkDoesNotTurnAfterAnUnreadableTime(t *testing.T) {
	node := newModelFederation(t, []*modelSource{newUnreadableTimeSource(5, func(id int) bool { return id == 3 })}).node
	first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(3)})
	require.Equal(t, []string{"000/1", "000/2", "000/3"}, listRowNames(first.Rows))
	second := requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken})
	require.Equal(t, []string{"000/4", "000/5"}, listRowNames(second.Rows))
	require.Empty(t, second.PreviousPageToken)
	require.Equal(t, api.NoPreviousUnorderedTies, second.NoPreviousReason)
}

func TestUnreadableTimeAtAStartTimeIsUnverified(t *testing.T) {
	node := newModelFederation(t, []*modelSource{newUnreadableTimeSource(5, func(id int) bool { return id == 3 })}).node
	for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
		for second := 1; second <= 5; second++ {
			page := requirePage(t, node, api.SearchRequest{Query: "*", Order: order, StartTime: formatSecond(second)})
			isAhead := second != 3 && second < 3 == (order == api.OrderOldest)
			require.Equal(t, second == 3 || isAhead, len(page.UnverifiedSources) > 0, "%s from second %d", order, second)
			require.Equal(t, isAhead, slices.Contains(listRowNames(page.Rows), "000/3"), "%s from second %d", order, second)
		}
	}
}

// TestChangesAroundUnreadableTimes requires that a walk from any time loses an unchanged row only if it lists the source.
func TestChangesAroundUnreadableTimes(t *testing.T) {
	runRandomCases(t, 5, func(t *testing.T, random *rand.Rand) {
		model := newModelSource(random, 40, true)
		for range pick(random, 1, 1, 2, 5) {
			model.rows[random.IntN(len(model.rows))].hidesTime = true
		}
		model.changesLeft = pick(random, 0, 3, 30)
		request := api.SearchRequest{Query: matchQuery, Order: pick(random, api.OrderNewest, api.OrderOldest)}
		if start := 1 + random.IntN(model.secondCount); model.capabilities.Schema[1].Pushdown != query.PushdownNone && start%2 == 0 {
			request.StartTime = formatSecond(start)
			maps.DeleteFunc(model.isUnchanged, func(id string, _ bool) bool {
				second := model.rowsByID[id].second
				return second != start && second < start == (request.Order == api.OrderOldest)
			})
		}
		federation := newModelFederation(t, []*modelSource{model})
		var delivered deliveries
		for pageCount := 0; request.Query+request.PageToken != ""; pageCount++ {
			require.Less(t, pageCount, maxTestPages/10, "walk did not end")
			request.PageSize = new(pick(random, 1, 2, 7, 10))
			page := federation.readPage(t, request)
			delivered.addPage(page)
			federation.applyRandomChanges(random, page)
			request = api.SearchRequest{PageToken: page.NextPageToken}
		}
		if len(federation.unverifiedNames) == 0 {
			delivered.requireAll(t, model.listUnchangedMatchIDs())
		}
	}, 71000529, 71000637, 72009003)
}

// Rows without a time count as the oldest in a source that has no other row, unless the token has recorded that they end it. It does
// so once the merge has needed the head of that source, which here takes a page of 2 rows. A change of direction discards that record.
func TestRowsWithoutATimeOfAnUnreadSourceThatLosesAllOthers(t *testing.T) {
	for name, testCase := range map[string]struct {
		pageSize  int
		hasTurned bool
		expected  []string
	}{
		"recorded":     {pageSize: 2, expected: []string{"a/4", "b/9"}},
		"not recorded": {pageSize: 1, expected: []string{"a/3", "a/4"}},
		"discarded":    {pageSize: 2, hasTurned: true, expected: []string{"a/2", "a/3", "a/4"}},
	} {
		runOnFakeClock(t, name, func(t *testing.T) {
			dense, unread := newListSource(pushedTimeField), newListSource(pushedTimeField)
			dense.capabilities.OrdersTiesByID, unread.capabilities.OrdersTiesByID = true, true
			dense.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2), formatTimedRow(3, 3), formatTimedRow(4, 4)}
			unread.rows = []string{formatTimedRow(8, 8), `{"id":"9"}`}
			node := newListEngine(t, dense, unread)
			page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(2), PageSize: &testCase.pageSize})
			if testCase.hasTurned {
				page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
			}
			unread.update(func() { unread.rows = unread.rows[1:] })
			page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(10)})
			require.Equal(t, testCase.expected, listRowNames(page.Rows))
			require.Empty(t, page.NextPageToken)
			require.NotEqual(t, slices.Contains(testCase.expected, "b/9"), slices.Contains(page.UnverifiedSources, "b"))
		})
	}
}

// Row 3 has an unreadable time, so its key changes with the row before it.
func TestUnreadableTimeWhosePredecessorChangesIsUnverified(t *testing.T) {
	resumeAfter := func(consumedCount int, change func([]modelRow) []modelRow, lastSecond int) []api.Row {
		model := newUnreadableTimeSource(4, func(id int) bool { return id == 3 })
		model.rows[2].second, model.rows[3].second = min(3, lastSecond), lastSecond
		node := newModelFederation(t, []*modelSource{model}).node
		first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &consumedCount})
		model.update(func() { model.rows = change(model.rows) })
		page := requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken, PageSize: new(10)})
		require.Empty(t, page.NextPageToken)
		require.Equal(t, []string{"000"}, page.UnverifiedSources)
		return page.Rows
	}
	deleteRow := func(rows []modelRow) []modelRow { return slices.Delete(rows, 1, 2) }
	require.Equal(t, []string{"000/4"}, listRowNames(resumeAfter(2, deleteRow, 2)))
	insertRow := func(rows []modelRow) []modelRow { return slices.Insert(rows, 2, modelRow{second: 3}) }
	require.Equal(t, []string{"000/0", "000/3", "000/4"}, listRowNames(resumeAfter(3, insertRow, 4)))
}

// The unread tie 0 moves before the consumed ones. Every reply keeps the declared order, so that looks like an insertion.
func TestFalselyDeclaredOrderOfTiesHidesARow(t *testing.T) {
	tied := newListSource(pushedTimeField)
	tied.capabilities.OrdersTiesByID = true
	ids := slices.Sorted(slices.Values(newRandom(0).Perm(200)))
	tied.setTies(slices.Concat(ids[1:], ids[:1]))
	node := newListEngine(t, tied)
	var delivered deliveries
	request := delivered.readPages(t, node, api.SearchRequest{Query: "*", PageSize: new(position.MinOrderedTies)}, 1)
	tied.setTies(ids)
	delivered.readPages(t, node, request, maxTestPages)
	delivered.requireAll(t, ids[1:])
	require.Zero(t, delivered.counts["0"])
	require.False(t, delivered.isUnverified)
}
