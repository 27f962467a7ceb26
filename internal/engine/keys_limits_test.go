package engine

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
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
	}, 7740136)
}

// newUnreadableTimeSource returns a source with ranges whose rows have the ids and the seconds from 1 to rowCount. If a time
// is unreadable, no null_keys describes it, and it has none.
func newUnreadableTimeSource(rowCount int, isUnreadable func(id int) bool) *modelSource {
	model := &modelSource{capabilities: newListSource(pushedTimeField).capabilities, isUnchanged: map[string]bool{}}
	model.capabilities.OrdersTiesByID = true
	model.capabilities.MaxCursorBytes, model.capabilities.MaxTimeCursorBytes = 40, 40
	for id := 1; id <= rowCount; id++ {
		model.rows = append(model.rows, modelRow{second: id, rank: id, id: id, isMatch: true, hidesTime: isUnreadable(id)})
		model.isUnchanged[fmt.Sprint(id)] = true
		if model.rows[id-1].hidesTime {
			model.capabilities.NullKeys = source.NullKeysUndeclared
		}
	}
	return model
}

func formatSecond(second int) string {
	return baseTime.Add(time.Duration(second) * time.Second).Format(time.RFC3339)
}

func TestWalkDoesNotTurnAfterAnUnreadableTime(t *testing.T) {
	node := newModelFederation(t, []*modelSource{newUnreadableTimeSource(5, func(id int) bool { return id == 3 })}).node
	first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(3)})
	require.Equal(t, []string{"000/1", "000/2", "000/3"}, listRowNames(first.Rows))
	second := requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken})
	require.Equal(t, []string{"000/4", "000/5"}, listRowNames(second.Rows))
	require.Empty(t, second.PreviousPageToken)
	require.Equal(t, api.NoPreviousNullKeys, second.NoPreviousReason)
}

func TestUnreadableTimeAfterAStartTimeIsRefused(t *testing.T) {
	node := newModelFederation(t, []*modelSource{newUnreadableTimeSource(5, func(id int) bool { return id == 3 })}).node
	for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
		for second := 1; second <= 5; second++ {
			request := api.SearchRequest{Query: "*", Order: order, StartTime: formatSecond(second)}
			requireForwardWalk(t, node, request, 5)
			if isAhead := second == 3 || second < 3 == (order == api.OrderOldest); isAhead {
				_, err := search(t, implyNullKeys(t, node, 1), request)
				require.ErrorContains(t, err, "read_mode: sequential", "%s from second %d", order, second)
			}
		}
	}
}

func TestOmittedTimeAtTheStartOfAParallelRange(t *testing.T) {
	for _, pushdown := range []query.Pushdown{query.PushdownExact, query.PushdownInexact} {
		for hiddenID := 1; hiddenID <= 60; hiddenID++ {
			model := newUnreadableTimeSource(60, func(id int) bool { return id == hiddenID })
			model.omitsHiddenTimes, model.capabilities.MaxPageSize, model.capabilities.Schema[0].Pushdown = true, 10, pushdown
			requireModelOrder(t, model, api.OrderOldest, 100)
		}
	}
}

func TestLongRunOfOmittedTimesEndsNoWalk(t *testing.T) {
	for _, runLength := range []int{150, 1300} {
		for _, pushdown := range []query.Pushdown{query.PushdownExact, query.PushdownInexact, query.PushdownNone} {
			for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorPageNumber} {
				runOnFakeClock(t, fmt.Sprintf("%d rows, pushdown %s, cursor type %d", runLength, pushdown, cursorType), func(t *testing.T) {
					model := newUnreadableTimeSource(runLength+400, func(id int) bool { return id > 200 && id <= 200+runLength })
					for index := range model.rows {
						model.rows[index].second = 1 + index/2
					}
					model.omitsHiddenTimes, model.capabilities.Schema[0].Pushdown = true, pushdown
					model.capabilities.CursorType, model.capabilities.FixedPageSize = cursorType, cursorType == source.CursorPageNumber
					requireModelOrder(t, model, api.OrderOldest, 50)
					requireModelOrder(t, model, api.OrderNewest, 500)
				})
			}
		}
	}
}

// requireModelOrder requires that a walk gives the rows of model once, unmarked and in order.
func requireModelOrder(t *testing.T, model *modelSource, order api.Order, pageSize int) {
	t.Helper()
	var expected []string
	for _, row := range model.rows {
		expected = append(expected, fmt.Sprint("000/", row.id))
	}
	if order == api.OrderNewest {
		slices.Reverse(expected)
	}
	rows := requireRows(t, newModelFederation(t, []*modelSource{model}).node, api.SearchRequest{Query: "*", Order: order, PageSize: &pageSize})
	require.Equal(t, expected, listRowNames(rows))
	require.Empty(t, selectRows(rows, isMarked))
}

// TestChangesAroundUnreadableTimes requires that a walk gives every unchanged row, and marks every repeat.
func TestChangesAroundUnreadableTimes(t *testing.T) {
	runRandomCases(t, 5, checkUnreadableTimes, 71000529, 71000637, 72009003, 74007896, 8810305)
}

// These sources reorder a run of more than 10 replies.
func TestRandomMoveInAVeryLongRunIsMarked(t *testing.T) {
	for seed, check := range map[uint64]func(*testing.T, *rand.Rand){
		91004762: checkUnreadableTimes, 97001267: checkRunsOfHiddenTimes, 130000642: checkUnreadableTimes, 6200116: checkRunsOfHiddenTimes,
		9011060: checkRunsOfHiddenTimes, 9018785: checkRunsOfHiddenTimes,
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runFailingSeed(t, "repeats without a mark", check, seed)
		})
	}
}

func checkUnreadableTimes(t *testing.T, random *rand.Rand) {
	model := newModelSource(random, 40, true)
	for range pick(random, 1, 1, 2, 5) {
		model.rows[random.IntN(len(model.rows))].hidesTime = true
	}
	checkHiddenTimes(t, random, model)
}

// TestChangesAroundRunsOfHiddenTimes is the same for runs of any length, whose times the source may also leave out.
func TestChangesAroundRunsOfHiddenTimes(t *testing.T) {
	runRandomCases(t, 5, checkRunsOfHiddenTimes, 473, 731, 890, 1610, 1913, 2012, 2386, 2913, 3350, 100679, 101690, 81000713, 82001127,
		91001396, 91006903, 91007199, 91008280, 91008506, 91008721, 92004364, 92008812, 92010992, 92013081, 92019797, 92031615, 94001366, 94018377, 130000858,
		7001828, 7730213, 7730288, 5100798, 9001061, 9006022)
}

// These sources send no time at all when the walk starts, and sort by times that they leave out.
func TestSourceThatOmitsEveryTimeLosesNoRow(t *testing.T) {
	for _, seed := range []uint64{82001148, 83000150, 91002721, 91008913} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkRunsOfHiddenTimes(t, newRandom(seed)) })
		})
	}
}

func checkRunsOfHiddenTimes(t *testing.T, random *rand.Rand) {
	model := newModelSource(random, pick(random, 40, 40, 400), true)
	model.omitsHiddenTimes = random.IntN(3) > 0
	model.capabilities.MaySortNullsLast = model.omitsHiddenTimes && model.timelessShare > 0 || random.IntN(3) == 0
	for range pick(random, 1, 1, 2, 5) {
		run := model.rows[random.IntN(len(model.rows)):]
		for index := range min(pick(random, 1, 1, 3, len(model.rows)/2), len(run)) {
			run[index].hidesTime = true
		}
	}
	checkHiddenTimes(t, random, model)
}

func checkHiddenTimes(t *testing.T, random *rand.Rand, model *modelSource) {
	model.changesLeft = pick(random, 0, 3, 30)
	request := api.SearchRequest{Query: matchQuery, Order: pick(random, api.OrderNewest, api.OrderOldest)}
	if start := 1 + random.IntN(model.secondCount); model.capabilities.Schema[1].Pushdown != query.PushdownNone && start%2 == 0 {
		request.StartTime = formatSecond(start)
	}
	model.capabilities.NullKeys = source.NullKeysUndeclared
	t.Logf("%s from %q, %+v", request.Order, request.StartTime, model.capabilities)
	federation := newModelFederation(t, []*modelSource{model})
	request = removeStartTime(t, federation.node, request)
	var delivered deliveries
	for pageCount := 0; request.Query+request.PageToken != ""; pageCount++ {
		require.Less(t, pageCount, maxTestPages/10, "walk did not end")
		request.PageSize = new(pick(random, 1, 2, 7, 10))
		page := federation.readPage(t, request)
		delivered.addPage(page)
		federation.applyRandomChanges(random, page)
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	delivered.requireAll(t, model.listUnchangedMatchIDs())
	if len(model.hasChangedTies) == 0 {
		require.Empty(t, delivered.markedIDs, "marks without a change")
	}
}

func TestRowsWithoutATimeOfAnUnreadSourceThatLosesAllOthers(t *testing.T) {
	require.Equal(t, []string{"a/3", "a/4", "b/9"}, listRowNames(resumeAfterDeletingAllTimes(t, 1, false).Rows))
	require.Equal(t, []string{"a/4", "b/9"}, listRowNames(resumeAfterDeletingAllTimes(t, 2, false).Rows))
	page := resumeAfterDeletingAllTimes(t, 2, true)
	require.Equal(t, []string{"a/2", "a/3", "a/4", "b/9"}, listRowNames(page.Rows))
	require.Empty(t, selectRows(page.Rows, isMarked))
}

// Each source ends with a row without a time. One loses all its other rows after some pages in either direction.
func TestRandomSourceThatLosesAllTimesKeepsItsTail(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) {
		const lastSecond = 1000
		sources := make([]*listSource, pick(random, 1, 2, 5))
		for index := range sources {
			created := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: pick(random, query.PushdownExact, query.PushdownInexact)})
			created.capabilities.OrdersTiesByID, created.capabilities.MaySortNullsLast = true, random.IntN(2) == 0
			created.capabilities.CursorType, created.capabilities.MaxPageSize = pick(random, source.CursorOpaque, source.CursorOffset), pick(random, 5, 100)
			firstSecond, runLength := pick(random, 0, 0, 50)*min(index, 1), pick(random, 1, 10)
			for id := range pick(random, 0, 100, 100) {
				created.rows = append(created.rows, formatTimedRow(id, firstSecond+id/runLength))
			}
			for id := range 30 {
				created.rows = append(created.rows, formatTimedRow(100+id, lastSecond+id))
			}
			created.rows = append(created.rows, `{"id":"999"}`)
			sources[index] = created.declare(source.NullKeysLast)
		}
		node, changedIndex := newListEngine(t, sources...), random.IntN(len(sources))
		page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: pick(random, "", formatSecond(2)), PageSize: new(pick(random, 1, 2, 5))})
		for range random.IntN(5) {
			page = requirePage(t, node, api.SearchRequest{PageToken: cmp.Or(pick(random, "", page.PreviousPageToken), page.NextPageToken)})
		}
		changed := sources[changedIndex]
		changed.update(func() { changed.rows = changed.rows[len(changed.rows)-1:] })
		names := requireWalk(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(200)})
		require.True(t, slices.Contains(names, fmt.Sprintf("%c/999", 'a'+changedIndex)), "the row without a time was lost")
	})
}

func resumeAfterDeletingAllTimes(t *testing.T, pageSize int, hasTurned bool) *Page {
	t.Helper()
	dense, unread := newListSource(pushedTimeField), newListSource(pushedTimeField)
	dense.capabilities.OrdersTiesByID, unread.capabilities.OrdersTiesByID = true, true
	dense.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2), formatTimedRow(3, 3), formatTimedRow(4, 4)}
	unread.rows = []string{formatTimedRow(8, 8), `{"id":"9"}`}
	node := newListEngine(t, dense, unread.declare(source.NullKeysLast))
	page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(2), PageSize: &pageSize})
	if hasTurned {
		page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
	}
	unread.update(func() { unread.rows = unread.rows[1:] })
	page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(10)})
	require.Empty(t, page.NextPageToken)
	require.NotEqual(t, slices.Contains(listRowNames(page.Rows), "b/9"), slices.Contains(page.UnverifiedSources, "b"))
	return page
}

// Row 3 has an unreadable time, so its key changes with the row before it.
func TestUnreadableTimeWhosePredecessorChanges(t *testing.T) {
	resumeAfter := func(consumedCount int, change func([]modelRow) []modelRow, lastSecond int) []api.Row {
		model := newUnreadableTimeSource(4, func(id int) bool { return id == 3 })
		model.rows[2].second, model.rows[3].second = min(3, lastSecond), lastSecond
		node := newModelFederation(t, []*modelSource{model}).node
		first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &consumedCount})
		model.update(func() { model.rows = change(model.rows) })
		page := requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken, PageSize: new(10)})
		require.Empty(t, page.NextPageToken)
		return page.Rows
	}
	deleteRow := func(rows []modelRow) []modelRow { return slices.Delete(rows, 1, 2) }
	require.Equal(t, []string{"000/3", "000/4"}, listRowNames(resumeAfter(2, deleteRow, 2)))
	insertRow := func(rows []modelRow) []modelRow { return slices.Insert(rows, 2, modelRow{second: 3}) }
	rows := resumeAfter(3, insertRow, 4)
	require.Equal(t, []string{"000/0", "000/3", "000/4"}, listRowNames(rows))
	requireEachRowOnce(t, []string{"000/4"}, rows, "000/1", "000/2", "000/3")
}

// Row 3 ties with row 2 in the source, which declares no order of ties. Once it precedes that row, it seems to follow row 1.
func TestUnreadableTimeAmongReorderedTies(t *testing.T) {
	for _, startTime := range []string{"", formatSecond(1)} {
		swapUnreadableTie(t, startTime, 3)
	}
}

func TestSecondUnreadableTimeAmongReorderedTies(t *testing.T) {
	for _, startTime := range []string{"", formatSecond(1)} {
		swapUnreadableTie(t, startTime, 5, 2)
	}
}

// Row 4 passes the consumed rows 2 and 3, so the row that directly precedes the ties stays the same.
func TestUnreadableTieThatPassesAnotherOneIsDelivered(t *testing.T) {
	model := newUnreadableTimeSource(5, func(id int) bool { return id == 2 || id == 4 })
	ties := model.rows[1:4]
	model.capabilities.OrdersTiesByID, ties[1].second, ties[2].second = false, 2, 2
	node := newModelFederation(t, []*modelSource{model}).node
	var delivered deliveries
	request := delivered.readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(3)}, 1)
	model.update(func() { ties[0], ties[1], ties[2] = ties[2], ties[0], ties[1]; ties[0].rank = 0 })
	delivered.readPages(t, node, request, maxTestPages)
	delivered.requireAll(t, model.listUnchangedMatchIDs())
}

// A tie whose time is left out moves to the first row of its source, and passes for a leading row.
func TestOmittedTimeAmongReorderedFirstTies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkRunsOfHiddenTimes(t, newRandom(94019030)) })
}

// Rows with a time are repeatedly inserted into a long run of omitted times that ends the source.
func TestInsertionsAmongOmittedTimesLoseNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { checkRunsOfHiddenTimes(t, newRandom(97009995)) })
}

// Row 1 has the only time that is sent, and a row that ties with it arrives among the others, at each distance from the position.
func TestTieThatArrivesAmongOmittedTimesHidesNone(t *testing.T) {
	t.Run("kept anchor", func(t *testing.T) { checkArrivalAmongOmittedTimes(t, false) })
	t.Run("deleted anchor", func(t *testing.T) { checkArrivalAmongOmittedTimes(t, true) })
}

func checkArrivalAmongOmittedTimes(t *testing.T, deletesAnchor bool) {
	for _, pushdown := range []query.Pushdown{query.PushdownExact, query.PushdownInexact, query.PushdownNone} {
		for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
			for _, consumedCount := range []int{2, 3, 25} {
				for _, distance := range []int{1, 4, 15, 30} {
					runOnFakeClock(t, fmt.Sprint(pushdown, "_", cursorType, consumedCount, distance), func(t *testing.T) {
						model := newUnreadableTimeSource(60, func(id int) bool { return id > 1 })
						for index := range model.rows {
							model.rows[index].second = 1
						}
						model.omitsHiddenTimes, model.capabilities.Schema[0].Pushdown = true, pushdown
						model.capabilities.CursorType, model.capabilities.MaxPageSize = cursorType, 10
						index := consumedCount + distance
						inserted := model.rows[index]
						inserted.hidesTime = false
						model.rows = slices.Delete(model.rows, index, index+1)
						expected := model.listUnchangedMatchIDs()
						node := newModelFederation(t, []*modelSource{model}).node
						var delivered deliveries
						request := delivered.readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: &consumedCount}, 1)
						model.update(func() { model.rows = slices.Insert(model.rows, index, inserted) })
						if deletesAnchor {
							model.update(func() { model.rows = slices.Delete(model.rows, consumedCount-1, consumedCount) })
						}
						delivered.readPages(t, node, request, maxTestPages)
						delivered.requireAll(t, expected)
					})
				}
			}
		}
	}
}

// runFailingSeed runs check for seed, which is expected to fail with output that matches failurePattern.
func runFailingSeed(t *testing.T, failurePattern string, check func(*testing.T, *rand.Rand), seed uint64) {
	t.Helper()
	knownbug.Run(t, failurePattern, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { check(t, newRandom(seed)) })
	})
}

// swapUnreadableTie consumes the rows before the one with tiedID, and swaps that row with the last of them. Its time is unreadable,
// as are those of earlierIDs.
func swapUnreadableTie(t *testing.T, startTime string, tiedID int, earlierIDs ...int) {
	t.Helper()
	model := newUnreadableTimeSource(tiedID+1, func(id int) bool { return id == tiedID || slices.Contains(earlierIDs, id) })
	ties := model.rows[tiedID-2:]
	model.capabilities.OrdersTiesByID, ties[1].second = false, ties[0].second
	node := newModelFederation(t, []*modelSource{model}).node
	var delivered deliveries
	request := api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: startTime, PageSize: new(tiedID - 1)}
	request = delivered.readPages(t, node, removeStartTime(t, node, request), 1)
	model.update(func() { ties[0], ties[1] = ties[1], ties[0]; ties[0].rank = 0 })
	delivered.readPages(t, node, request, maxTestPages)
	delivered.requireAll(t, model.listUnchangedMatchIDs())
}

// A row whose content the source withholds has no time, and passes any condition on it.
func TestPossibleMatchWithoutATimeFollowsABoundedQuery(t *testing.T) {
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact})
	listed.rows = []string{formatTimedRow(1, 1), formatTimedRow(2, 2)}
	node := newEngineOf(t, []*Source{newEngineSource("a", withholdingSource{listed}, false)}, 512<<20)
	request := api.SearchRequest{Query: "time>=2024-01-01", Order: api.OrderNewest, StartTime: formatSecond(9)}
	require.Equal(t, []string{"a/2", "a/1", "a/withheld"}, requireWalk(t, node, request))
}

// withholdingSource adds a row without a time, as the oldest, to every reply of a source that has one reply.
type withholdingSource struct{ *listSource }

func (s withholdingSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	withheld := source.Row{IsMatch: true}
	_, err := withheld.Parse([]byte(`{"id":"withheld"}`))
	if request.Order == source.OrderNewest && err == nil {
		_, err = s.listSource.FetchPage(ctx, request, yield)
	}
	return source.Cursor{}, cmp.Or(err, yield(&withheld))
}

// newOmittingSource returns a source of 60 rows, of which those with timelessIDs have no time, so that ranges omit them.
// It then has no null_keys.
func newOmittingSource(pushdown query.Pushdown, timelessIDs ...int) *listSource {
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time, Pushdown: pushdown})
	for id := range 60 {
		listed.rows = append(listed.rows, formatTimedRow(id, id))
		if slices.Contains(timelessIDs, id) {
			listed.rows[id] = fmt.Sprintf(`{"id":"%d","time":null}`, id)
			listed.declare(source.NullKeysUndeclared)
		}
	}
	return listed
}

func walkPastRowsThatRangesOmit(t *testing.T, listed *listSource, order api.Order) {
	t.Helper()
	var delivered deliveries
	delivered.readPages(t, newListEngine(t, listed), api.SearchRequest{Query: "*", Order: order, PageSize: new(5)}, maxTestPages)
	delivered.requireAll(t, newRandom(0).Perm(60))
}

func TestRowsThatExactRangesOmitAreDeliveredOrRefused(t *testing.T) {
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
		walkPastRowsThatRangesOmit(t, newOmittingSource(query.PushdownExact, 2, 40), order)
		node := newListEngine(t, newOmittingSource(query.PushdownExact, 2, 40).declare(source.NullKeysImplied))
		requireRowsOrRefusal(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(5)}, 60)
	}
}

func TestRowsThatInexactRangesOmitAreDelivered(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset} {
		for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
			listed := newOmittingSource(query.PushdownInexact, 2, 40, 57)
			listed.capabilities.CursorType, listed.capabilities.MaxPageSize = cursorType, 7
			walkPastRowsThatRangesOmit(t, listed, order)
		}
	}
}

// The trailing segment is read without a range, and opaque cursors lead there through every row.
func TestRowThatARangeHasOmittedIsReported(t *testing.T) {
	request := api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(5)}
	requireForwardWalk(t, newListEngine(t, newOmittingSource(query.PushdownInexact, 40)), request, 60)
	_, _, err := readUntilRefusal(t, newListEngine(t, newOmittingSource(query.PushdownInexact, 40, 59).declare(source.NullKeysLast)), request)
	requireSourceFailure(t, err, "a", api.SourceInvalidResponse)
}

// requireOmittedRowIsReported requires that a walk over listed delivers the row with omittedID, or is refused because ranges omit it.
func requireOmittedRowIsReported(t *testing.T, listed *listSource, order api.Order, omittedID int) {
	t.Helper()
	node := newListEngine(t, listed)
	page, err := search(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(5)})
	for ; err == nil; page, err = search(t, node, api.SearchRequest{PageToken: page.NextPageToken}) {
		if slices.Contains(listRowNames(page.Rows), fmt.Sprint("a/", omittedID)) {
			return
		}
		require.NotEmpty(t, page.NextPageToken, "row %d was lost in the order %s", omittedID, order)
	}
	requireSourceFailure(t, err, "a", api.SourceInvalidResponse)
}

func TestRowThatInexactRangesOmitIsDeliveredOrReported(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorPageNumber} {
		for _, order := range allOrders {
			for id := range 60 {
				listed := newOmittingSource(query.PushdownInexact, id)
				listed.capabilities.CursorType, listed.capabilities.FixedPageSize = cursorType, cursorType == source.CursorPageNumber
				listed.capabilities.MaxPageSize, listed.capabilities.MaySortNullsLast = 7, id%2 == 0
				requireOmittedRowIsReported(t, listed, order, id)
			}
		}
	}
}

func TestRowThatInexactRangesOmitAfterTenRepliesIsDelivered(t *testing.T) {
	listed := newOmittingSource(query.PushdownInexact, 40)
	listed.capabilities.MaxPageSize = 3
	requireForwardWalk(t, newListEngine(t, listed), api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(5)}, 60)
}

func TestOmittedTimeOfASourceWithRangesOutlivesAllEarlierTimes(t *testing.T) {
	model := newUnreadableTimeSource(4, func(id int) bool { return id == 3 })
	model.omitsHiddenTimes, model.capabilities.Schema[0].Pushdown = true, query.PushdownInexact
	node := newModelFederation(t, []*modelSource{model}).node
	var delivered deliveries
	request := api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: formatSecond(1), PageSize: new(2)}
	request = delivered.readPages(t, node, removeStartTime(t, node, request), 1)
	model.update(func() { model.rows = model.rows[2:] })
	delivered.readPages(t, node, request, maxTestPages)
	delivered.requireAll(t, []int{3, 4})
}

func TestOrderByAKeywordThatIsSometimesAnArrayIsNoLoop(t *testing.T) {
	walkSource := func(t *testing.T, value string) {
		t.Helper()
		listed := newListSource(query.Field{Name: "owner", Type: query.Keyword})
		listed.capabilities.Sortable, listed.capabilities.OrderedBy = false, source.Ordering{Field: "owner"}
		listed.rows = []string{`{"id":"1","owner":"a"}`, `{"id":"2","owner":` + value + `}`, `{"id":"3","owner":"c"}`}
		require.Equal(t, []string{"a/1", "a/2", "a/3"}, requireWalk(t, newListEngine(t, listed), api.SearchRequest{Query: "*", Order: api.OrderInterleave}))
	}
	walkSource(t, `"b"`)
	walkSource(t, `["b"]`)
}

func TestBookmarkKeepsAPreviousTokenThatRecordsTails(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorKeyset, source.CursorOpaque} {
		sources := newSeekableSources(2, 200)
		for _, each := range sources {
			each.capabilities.CursorType, each.capabilities.MaxPageSize = cursorType, 5
			each.capabilities.MaySortNullsLast, each.capabilities.OrdersTiesByID = true, true
		}
		node := newTestEngine(t, sources)
		first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest})
		second := requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken})
		reopened := requirePage(t, node, api.SearchRequest{PageToken: second.PageToken})
		require.Equal(t, RowListReopened, reopened.RowListResult)
		require.NotEmpty(t, second.PreviousPageToken)
		require.Equal(t, second.PreviousPageToken, reopened.PreviousPageToken)
	}
}

// offsetDelaySource delays each reply by a millisecond for each row before it, which orders concurrent requests.
type offsetDelaySource struct{ *listSource }

func (s offsetDelaySource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	offset, _ := strconv.Atoi(request.Cursor.Value)
	select {
	case <-time.After(time.Duration(offset) * time.Millisecond):
		return s.listSource.FetchPage(ctx, request, yield)
	case <-ctx.Done():
		return source.Cursor{}, ctx.Err()
	}
}

// The ties are reordered after the first reply of the second page. The anchor keeps its offset, and row 5 starts the next reply too.
func TestTiesThatMoveDuringTheirSecondReadAreMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tied, ids := newListSource(query.Field{Name: source.TimeField, Type: query.Time}), []int{5, 2, 4, 1, 3}
		tied.capabilities.CursorType, tied.capabilities.MaxPageSize = source.CursorOffset, 1
		tied.setTies(ids)
		node := newEngineOf(t, []*Source{newEngineSource("a", offsetDelaySource{tied}, false)}, 512<<20)
		var delivered deliveries
		request := delivered.readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(3)}, 1)
		time.AfterFunc(time.Millisecond/2, func() { tied.setTies([]int{1, 5, 4, 2, 3}) })
		delivered.readPages(t, node, request, maxTestPages)
		delivered.requireAll(t, ids)
	})
}

// Short runs of ties, no two of whose unreadable times can be adjacent, are shuffled between pages.
func TestRandomUnreadableTimesAmongReorderedTiesLoseNoRow(t *testing.T) {
	runRandomCases(t, 5, func(t *testing.T, random *rand.Rand) {
		const runLength = 4
		model := newUnreadableTimeSource(10*runLength, func(id int) bool { return id%(2*runLength) == runLength+2 })
		for index := range model.rows {
			model.rows[index].second = 1 + index/runLength
		}
		capabilities := &model.capabilities
		capabilities.OrdersTiesByID, capabilities.MaxPageSize = false, pick(random, 1, 3, 10, 100)
		capabilities.CursorType = pick(random, source.CursorOpaque, source.CursorOffset)
		capabilities.Schema[0].Pushdown = pick(random, query.PushdownExact, query.PushdownInexact, query.PushdownNone)
		model.omitsHiddenTimes, model.hidesOffsets = random.IntN(2) == 0, random.IntN(2) == 0
		shuffleTies := func() {
			for run := range slices.Chunk(model.rows, runLength) {
				random.Shuffle(runLength, func(left, right int) { run[left].rank, run[right].rank = run[right].rank, run[left].rank })
				slices.SortFunc(run, modelRow.compare)
			}
		}
		shuffleTies()
		node, isChanging := newModelFederation(t, []*modelSource{model}).node, random.IntN(4) > 0
		request := api.SearchRequest{Query: "*", Order: pick(random, api.OrderOldest, api.OrderNewest), PageSize: new(pick(random, 1, 3, 7))}
		t.Logf("%s, omitted times %t, %+v", request.Order, model.omitsHiddenTimes, capabilities)
		var delivered deliveries
		for request.Query+request.PageToken != "" {
			request = delivered.readPages(t, node, request, 1)
			if synctest.Wait(); isChanging && random.IntN(2) == 0 {
				model.update(shuffleTies)
			}
		}
		delivered.requireAll(t, model.listUnchangedMatchIDs())
		require.True(t, isChanging || len(delivered.markedIDs) == 0, "marks without a change")
	}, 312000889, 7740529)
}
