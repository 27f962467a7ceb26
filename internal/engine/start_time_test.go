package engine

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestStartTimeHoldsOrIsRefusedInAFullToken(t *testing.T) {
	sources := newSeekableSources(60, 7100)
	for _, each := range sources {
		each.capabilities.CursorType = source.CursorOffset
		each.capabilities.MaxPageSize = 1000
		each.setCursorBytes(4)
	}
	node := newTestEngine(t, sources)
	request := api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, StartTime: baseTime.Add(7000 * time.Second).Format(time.RFC3339)}
	for wordIndex := 0; ; wordIndex++ {
		request.Query += " -tag:" + generateWord(wordIndex)
		if wordIndex%10 != 0 {
			continue
		}
		names, _, err := walkUntilError(t, node, request)
		if err != nil {
			requireProblem(t, err, api.CodeTokenBudgetExceeded, "shorten the query")
			require.Greater(t, wordIndex, 50)
			return
		}
		require.Len(t, names, 60*100, "%d words", wordIndex)
	}
}

func TestRestartedSourceStartsAtTheStartTime(t *testing.T) {
	for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
		sources := newSeekableSources(1, 401)
		node := newTestEngine(t, sources)
		expected := requireWalk(t, node, api.SearchRequest{Query: matchQuery, Order: order})
		first := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: order, StartTime: baseTime.Add(200 * time.Second).Format(time.RFC3339)})
		request := api.SearchRequest{PageToken: first.NextPageToken, RestartSources: []string{sources[0].name}}
		require.Equal(t, expected[200:], requireWalk(t, node, request))

		// Before the start time, the restart must not pass the unread rows.
		previous := requirePage(t, node, api.SearchRequest{PageToken: first.PreviousPageToken})
		request.PageToken = requirePage(t, node, api.SearchRequest{PageToken: previous.PreviousPageToken}).NextPageToken
		names := requireWalk(t, node, request)
		require.Equal(t, expected[150:], names[max(len(names)-251, 0):])
		require.LessOrEqual(t, len(names), 252)
	}
}

func TestSourceThatCannotServeTheOrderIsNotRestarted(t *testing.T) {
	sources := newSeekableSources(3, 200)
	sources[1].capabilities.Schema = sources[1].capabilities.Schema[:2]
	sources[2].capabilities.Sortable = false
	node := newTestEngine(t, sources)
	first := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, StartTime: baseTime.Add(time.Minute).Format(time.RFC3339), AllowIncomplete: true})
	for _, each := range sources[1:] {
		_, err := search(t, node, api.SearchRequest{PageToken: first.NextPageToken, RestartSources: []string{each.name}})
		requireProblem(t, err, api.CodeInvalidRequest, each.name+`": unsupported_order`)
	}
}

func TestPreviousPageWithADroppedSourceLeadsBack(t *testing.T) {
	sources := newSeekableSources(2, 3020)
	archive := sources[0]
	archive.setPushdown(query.PushdownNone)
	for index := range archive.rows[:3010] {
		archive.rows[index].time = baseTime
		archive.rows[index].isMatch = index < 10 || index >= 3000
	}
	sources[1].rows = sources[1].rows[3019:]
	node := newTestEngine(t, sources)
	left := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, PageSize: new(5)})
	for !slices.Contains(listRowNames(left.Rows), "source-000/30010") {
		left = requirePage(t, node, api.SearchRequest{PageToken: left.NextPageToken})
	}
	previous := requirePage(t, node, api.SearchRequest{PageToken: left.PreviousPageToken, DropSources: []string{sources[1].name}})
	for previous.StopReason == api.StopRecovering {
		previous = requirePage(t, node, api.SearchRequest{PageToken: previous.NextPageToken})
	}
	require.Equal(t, archive.listRowNames()[3000:], requireWalk(t, node, api.SearchRequest{PageToken: previous.NextPageToken}))
}

func TestPreviousPageThatIsRecoveringLeadsBack(t *testing.T) {
	sources := newSeekableSources(1, 3100)
	archive := sources[0]
	archive.capabilities.MaxPageSize = 20
	for index := range archive.rows[:3000] {
		archive.rows[index].time = baseTime
	}
	node := newTestEngine(t, sources)
	startTime := baseTime.Add(3000 * time.Second).Format(time.RFC3339)
	page := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, StartTime: startTime, PageSize: new(200)})
	rowCount, recoveringCount := 0, 0
	for pageIndex := 0; page.PreviousPageToken != ""; pageIndex++ {
		if pageIndex == 8 {
			expireCursors(sources)
		}
		page = requirePage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
		if rowCount += len(page.Rows); page.StopReason == api.StopRecovering {
			recoveringCount++
		}
	}
	require.Positive(t, recoveringCount)
	require.Equal(t, 3000, rowCount)
}
