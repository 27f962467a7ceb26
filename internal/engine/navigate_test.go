package engine

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// newTimedSources returns seekable sources whose rows lie at random times, each rounded down to grid.
func newTimedSources(sourceCount, rowCount int, cursorType source.CursorType, grid time.Duration) []*testSource {
	return newTestSources(sourceCount, rowCount, func(index int, created *testSource) {
		scatterTimes(cursorType, func(int) time.Duration { return time.Minute })(index, created)
		for row := range created.rows {
			created.rows[row].time = created.rows[row].time.Truncate(grid)
		}
		created.setTimePushdown(query.PushdownExact)
		created.latency = func() time.Duration { return roundTrip }
		if capabilities := &created.capabilities; cursorType == source.CursorKeyset {
			created.setCursorBytes(8)
			created.scramblesIDs, capabilities.OrdersTiesByID, capabilities.ReversesTies, capabilities.ReversesCursors = true, false, true, true
		}
	})
}

// TestNavigationRoundTrips goes to a date, and then back from each page as from a bookmark, back again, and forward.
func TestNavigationRoundTrips(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		sources []*testSource
		start   time.Duration
		// maxSlowShare bounds the share of the moves that take more than one round trip.
		maxSlowShare float64
	}{
		"60 sources":                   {newTimedSources(60, 1000, source.CursorOpaque, 0), -5 * time.Hour, 0.02},
		"60 keyset sources":            {newTimedSources(60, 1000, source.CursorKeyset, time.Second), -5 * time.Hour, 0.02},
		"60 sources, ties of 15":       {newTimedSources(60, 1000, source.CursorOpaque, 15*time.Minute), -5 * time.Hour, 0.02},
		"3 sources, ties of 60":        {newTimedSources(3, 10_000, source.CursorOffset, time.Hour), -2 * day, 0},
		"1 source, ties of 720":        {newTimedSources(1, 20_000, source.CursorOpaque, day/2), -3 * day, 0},
		"keyset source, ties of 10000": {newTimedSources(1, 40_000, source.CursorKeyset, 7*day), -12 * day, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node := newTestEngine(t, test.sources)
				var moveCount, slowCount, requestCount float64
				move := func(request api.SearchRequest) *Page {
					start := time.Now()
					page := requirePage(t, node, request)
					if moveCount, requestCount = moveCount+1, requestCount+float64(page.SourceRequestCount); time.Since(start) > roundTrip {
						slowCount++
					}
					return page
				}
				page := move(api.SearchRequest{Query: matchQuery, Order: api.OrderNewest, StartTime: baseTime.Add(test.start).Format(time.RFC3339)})
				for range 30 {
					previous := move(api.SearchRequest{PageToken: page.PreviousPageToken})
					require.Equal(t, previous.Rows, move(api.SearchRequest{PageToken: move(api.SearchRequest{PageToken: previous.PreviousPageToken}).NextPageToken}).Rows)
					require.Equal(t, page.Rows, move(api.SearchRequest{PageToken: previous.NextPageToken}).Rows)
					page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
				}
				t.Logf("%v of %v moves took more than one round trip; %.1f requests a move", slowCount, moveCount, requestCount/moveCount)
				require.LessOrEqual(t, slowCount, test.maxSlowShare*moveCount)
				time.Sleep(testTimeout)
			})
		})
	}
}

func newSeekableSources(sourceCount, rowCount int) []*testSource {
	return newTestSources(sourceCount, rowCount, func(_ int, created *testSource) { created.setTimePushdown(query.PushdownExact) })
}

func requireProblem(t *testing.T, err error, code api.ErrorCode, detail string) {
	t.Helper()
	var problem *api.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, code, problem.Code)
	require.Contains(t, problem.Detail, detail)
}

func TestPreviousTokenIsLeftOutWhereItCouldBeWrong(t *testing.T) {
	fail := func(*testReply) error { return source.Errorf(api.SourceInvalidResponse, "injected") }
	for name, test := range map[string]struct {
		before, between func(*testSource)
		request         api.SearchRequest
		expected        api.NoPreviousReason
	}{
		"no range":        {before: func(each *testSource) { each.capabilities.Schema = each.capabilities.Schema[:2] }, expected: api.NoPreviousUnseekable},
		"undeclared ties": {before: func(each *testSource) { each.capabilities.OrdersTiesByID = false }, expected: api.NoPreviousUnorderedTies},
		"observed ties": {expected: api.NoPreviousUnorderedTies, before: func(each *testSource) {
			for index := range each.rows[:8] {
				each.rows[index].time, each.scramblesIDs = baseTime, true
			}
		}},
		"outage":  {between: func(each *testSource) { each.intercept = fail }, request: api.SearchRequest{AllowIncomplete: true}, expected: api.NoPreviousIncomplete},
		"drop":    {request: api.SearchRequest{DropSources: []string{"source-001"}}, expected: api.NoPreviousIncomplete},
		"restart": {request: api.SearchRequest{RestartSources: []string{"source-001"}}, expected: api.NoPreviousIncomplete},
	} {
		t.Run(name, func(t *testing.T) {
			sources := newSeekableSources(2, 200)
			if test.before != nil {
				test.before(sources[1])
			}
			page := requirePage(t, newTestEngine(t, sources), api.SearchRequest{Query: matchQuery, Order: api.OrderOldest})
			require.Empty(t, page.PreviousPageToken+string(page.NoPreviousReason))
			if test.between != nil {
				sources[1].update(func() { test.between(sources[1]) })
			}
			for request := test.request; page.NextPageToken != ""; request = (api.SearchRequest{}) {
				request.PageToken = page.NextPageToken
				page = requirePage(t, newTestEngine(t, sources), request)
				require.Empty(t, page.PreviousPageToken)
				require.Equal(t, test.expected, page.NoPreviousReason)
				sources[1].update(func() { sources[1].intercept = nil })
			}
		})
	}
}

func TestPreviousPageEndsAtTiesThatBreakTheirDeclaredOrder(t *testing.T) {
	sources := newSeekableSources(1, 200)
	for index := range sources[0].rows[:20] {
		sources[0].rows[index].time, sources[0].scramblesIDs = baseTime, true
	}
	node := newTestEngine(t, sources)
	page := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, StartTime: "2024-03-01T00:00:30Z"})
	previous := requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken, PageSize: new(25)})
	require.Equal(t, sources[0].listRowNames()[5:30], listRowNames(previous.Rows))
	require.Empty(t, previous.PreviousPageToken)
	require.Equal(t, api.NoPreviousUnorderedTies, previous.NoPreviousReason)
}

func TestPreviousPageFollowsDeletionsInsideARunOfTies(t *testing.T) {
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorKeyset} {
		sources := newTimedSources(1, 300, cursorType, 1000*time.Hour)
		only := sources[0]
		only.latency = func() time.Duration { return 0 }
		node, names := newTestEngine(t, sources), only.listRowNames()
		page := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, PageSize: new(100)})
		page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(10)})
		only.update(func() { only.rows = slices.Delete(only.rows, 98, 103) })
		require.Equal(t, names[88:98], listRowNames(requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken}).Rows), cursorType)
	}
}

// An inserted tie makes a page start again at the first row of its run.
func TestNextPageReturnsFromThePageBeforeARestartedRun(t *testing.T) {
	for name, formatTie := range map[string]func(id int) string{
		"with a time":    func(id int) string { return formatTimedRow(id, 0) },
		"without a time": func(id int) string { return fmt.Sprintf(`{"id":"%d"}`, id) },
	} {
		listed := newListSource(pushedTimeField)
		listed.capabilities.OrdersTiesByID = true
		listed.rows = []string{formatTie(2), formatTie(3), formatTie(4), formatTie(5), formatTimedRow(6, 1)}
		node := newListEngine(t, listed)
		page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1)})
		listed.update(func() { listed.rows = slices.Insert(listed.rows, 0, formatTie(1)) })
		page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
		actual := requireWalk(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		require.Equal(t, []string{"a/1", "a/2", "a/3", "a/4", "a/5", "a/6"}, actual, name)
	}
}

func TestStartTime(t *testing.T) {
	sources := newSeekableSources(2, 100)
	for _, each := range sources {
		for index := range each.rows {
			each.rows[index].time = baseTime.Add(time.Duration(index) * 12 * time.Hour)
		}
	}
	node := newTestEngine(t, sources)
	for _, test := range []struct {
		order           api.Order
		start, expected string
	}{
		{api.OrderOldest, "2024-03-02", "source-000/30"},
		{api.OrderNewest, " 2024-03-02 ", "source-001/40"},
		{api.OrderNewest, "2024-03-02t01:00:00+01:00", "source-001/30"},
		{api.OrderOldest, "0000-01-01", "source-000/10"},
		{api.OrderNewest, "9999-12-31", "source-001/1000"},
	} {
		page := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: test.order, StartTime: test.start})
		require.Equal(t, test.expected, listRowNames(page.Rows)[0], test.start)
		require.Zero(t, page.RowOffset)
	}

	request := api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, StartTime: "2024-04-01"}
	page := requirePage(t, node, request)
	require.Equal(t, "2024-04-01T00:00:00Z", requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken}).StartTime)
	var exported []string
	require.NoError(t, node.Export(t.Context(), Caller{}, &api.SearchRequest{PageToken: page.PreviousPageToken}, func(page *Page) error {
		exported = append(exported, listRowNames(page.Rows)...)
		return nil
	}))
	require.Equal(t, requireWalk(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest})[2*62-50:], exported)
	explanation, err := node.Explain(t.Context(), Caller{}, &api.ExplainRequest{SearchRequest: api.SearchRequest{PageToken: page.PreviousPageToken}})
	require.NoError(t, err)
	require.Equal(t, api.OrderOldest, explanation.Order)
	_, err = node.Search(t.Context(), Caller{CanRead: func(name string) bool { return name == "source-000" }}, &api.SearchRequest{PageToken: page.PreviousPageToken})
	requireProblem(t, err, api.CodeForbidden, "source-001")

	for detail, invalid := range map[string]api.SearchRequest{
		"requires the order":  {Query: matchQuery, StartTime: "2024-03-02"},
		"expected a date":     {Query: matchQuery, Order: api.OrderOldest, StartTime: "03/02/2024"},
		"requires query":      {PageToken: page.PageToken, StartTime: "2024-03-02"},
		"previous_page_token": {PageToken: page.PreviousPageToken, RestartSources: []string{"source-000"}},
	} {
		_, err := search(t, node, invalid)
		requireProblem(t, err, api.CodeInvalidRequest, detail)
	}

	sources[1].capabilities.Schema = sources[1].capabilities.Schema[:2]
	node = newTestEngine(t, sources)
	_, err = search(t, node, request)
	requireProblem(t, err, api.CodeInvalidRequest, `"source-001": unsupported_order`)
	request.AllowIncomplete = true
	page = requirePage(t, node, api.SearchRequest{PageToken: requirePage(t, node, request).PreviousPageToken})
	require.Equal(t, sources[0].listRowNames()[12:62], listRowNames(page.Rows))
	require.Equal(t, api.SourceUnsupportedOrder, page.UnavailableSources[0].Code)
}

func TestSixtySourcesAndAHundredAddressesCanBeNavigated(t *testing.T) {
	random, text := newRandom(1), matchQuery
	for range 100 {
		text += fmt.Sprintf(" -tag:%s.%s@%s.example.com", pick(random, "anna", "boris", "chloe", "dmitri", "elena"), strconv.FormatInt(random.Int64N(1<<30), 36), pick(random, "de", "fr", "us"))
	}
	for _, cursorType := range []source.CursorType{source.CursorOpaque, source.CursorKeyset} {
		sources := newTimedSources(60, 100, cursorType, 0)
		for _, each := range sources {
			each.latency = func() time.Duration { return 0 }
		}
		node := newTestEngine(t, sources)
		first := requirePage(t, node, api.SearchRequest{Query: text, Order: api.OrderNewest, StartTime: baseTime.Add(-time.Hour).Format(time.RFC3339)})
		second := requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken})
		require.Equal(t, first.Rows, requirePage(t, node, api.SearchRequest{PageToken: second.PreviousPageToken}).Rows)
	}
}

// BenchmarkTimeOrderPage measures what previous_page_token adds to a forward page over 60 sources.
func BenchmarkTimeOrderPage(b *testing.B) {
	for _, hasPrevious := range []bool{false, true} {
		b.Run(fmt.Sprintf("previous=%t", hasPrevious), func(b *testing.B) {
			sources := newTimedSources(60, 1000, source.CursorOpaque, time.Second)
			for _, each := range sources {
				each.latency, each.capabilities.OrdersTiesByID = func() time.Duration { return 0 }, hasPrevious
			}
			node := newTestEngine(b, sources)
			page := requirePage(b, node, api.SearchRequest{Query: matchQuery, Order: api.OrderNewest})
			for range 20 {
				page = requirePage(b, node, api.SearchRequest{PageToken: page.NextPageToken})
			}
			b.ReportAllocs()
			for b.Loop() {
				requirePage(b, node, api.SearchRequest{PageToken: page.PageToken})
			}
			b.ReportMetric(float64(len(page.PreviousPageToken)), "previous-chars")
			b.ReportMetric(float64(len(page.NextPageToken)), "next-chars")
			b.ReportMetric(float64(page.SourceRequestCount), "requests")
		})
	}
}

func TestPreviousPageMarksTheLaterCopyOfARepeatedRow(t *testing.T) {
	const rowCount, runLength = 41, 5
	repeatCount := 0
	for replyLength := 10; replyLength < 10+runLength; replyLength++ {
		listed := newListSource(pushedTimeField)
		listed.capabilities.OrdersTiesByID = true
		listed.capabilities.MaxPageSize = replyLength
		var changedRows []string
		for index := range rowCount {
			listed.rows = append(listed.rows, formatTimedRow(100+2*index, index/runLength))
			changedRows = append(changedRows, listed.rows[index], formatTimedRow(101+2*index, index/runLength))
		}
		node := newListEngine(t, listed)
		page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(rowCount - 1)})
		page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		listed.update(func() {
			// The ties are inserted after the first request of the previous page.
			listed.beforeRequest = func() { listed.beforeRequest = func() { listed.rows = changedRows } }
		})
		isDelivered := map[string]bool{}
		for _, row := range requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken}).Rows {
			if isDelivered[row.ID] {
				repeatCount++
				require.True(t, row.MayRepeat, "row %s, with replies of %d rows", row.ID, replyLength)
			}
			isDelivered[row.ID] = true
		}
	}
	require.Positive(t, repeatCount)
}
