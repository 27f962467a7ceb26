package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// bookmarkedWalk is a walk whose user leaves each page, and returns to its bookmark after the sources have changed.
type bookmarkedWalk struct {
	random  *rand.Rand
	node    *Engine
	sources []*liveSource
	opened  *openedWalk
	// remainingChangeCount lets the walk end.
	remainingChangeCount int
}

func newBookmarkedWalk(t *testing.T, seed uint64) *bookmarkedWalk {
	t.Helper()
	random := newRandom(seed)
	sourceCount := pick(random, 1, 1, 2, 3, 5, 12, 40+random.IntN(21))
	walk := &bookmarkedWalk{random: random, remainingChangeCount: 8 * sourceCount}
	var bound []*Source
	for index := range sourceCount {
		live := newLiveSource(random, fmt.Sprintf("s%02d", index), 60+1500/sourceCount)
		_, hasTimeField := live.capabilities.Schema.Find(source.TimeField)
		if hasTimeField && live.canMoveRows && random.IntN(2) == 0 {
			live.capabilities.OrderedBy.Field = source.TimeField
		}
		live.capabilities.OrdersTiesByID = !live.scramblesIDs
		var connector source.Connector = live.testSource
		if random.IntN(3) == 0 {
			connector = locatorSource{live.testSource}
		}
		walk.sources = append(walk.sources, live)
		bound = append(bound, newEngineSource(live.name, connector, live.isHedged))
	}
	walk.node = newEngineOf(t, bound, 512<<20)
	walk.opened = requireOpened(t, walk.node, api.SearchRequest{Query: matchQuery, Order: pick(random, allOrders...)})
	for index, live := range walk.sources {
		live.permutesTies = live.scramblesIDs && walk.opened.getClass(index) != iterator.ClassUnordered && live.capabilities.CursorType != source.CursorKeyset
	}
	return walk
}

// TestBookmarksOfLiveSources continues each walk only from reopened bookmarks.
func TestBookmarksOfLiveSources(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/10; seed++ {
		runOnFakeClock(t, fmt.Sprintf("seed %d", seed), func(t *testing.T) { newBookmarkedWalk(t, seed).checkWalk(t) })
	}
}

func (w *bookmarkedWalk) checkWalk(t *testing.T) {
	unmarkedCounts, counts := map[string]int{}, map[string]int{}
	request := api.SearchRequest{PageToken: w.opened.text}
	for pageCount := 0; request.PageToken != ""; pageCount++ {
		require.Less(t, pageCount, maxTestPages/10, "walk did not end")
		request.PageSize = new(pick(w.random, 3, 10, 50, 50, 200, 1000))
		page, err := search(t, w.node, request)
		if err == nil {
			page, err = w.reopenAfterChange(t, page)
		}
		if problem := (*api.Problem)(nil); err != nil {
			require.ErrorAs(t, err, &problem)
			require.Equal(t, api.CodeSourceFailed, problem.Code, problem.Detail)
			require.Equal(t, iterator.ClassUnordered, w.opened.getClass(w.findSource(problem.Sources[0].Source)), problem.Detail)
			request.RestartSources = append(request.RestartSources, problem.Sources[0].Source)
			continue
		}
		for _, name := range page.UnverifiedSources {
			w.sources[w.findSource(name)].isUnverified = true
		}
		for index, name := range listRowNames(page.Rows) {
			counts[name]++
			if counts[name] > 1 && !page.Rows[index].MayRepeat {
				unmarkedCounts[name]++
			}
		}
		if page.PreviousPageToken != "" && w.random.IntN(3) == 0 {
			_, err := w.reopenAfterChange(t, requirePage(t, w.node, api.SearchRequest{PageToken: page.PreviousPageToken}))
			require.NoError(t, err)
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	for index, live := range w.sources {
		live.requireUnchangedRows(t, w.opened.getClass(index), counts, unmarkedCounts)
	}
}

func (w *bookmarkedWalk) findSource(name string) int {
	return slices.IndexFunc(w.sources, func(live *liveSource) bool { return live.name == name })
}

// reopenAfterChange returns the reply to the bookmark of page. It is page itself, with rows that still exist, or else the merge.
func (w *bookmarkedWalk) reopenAfterChange(t *testing.T, page *Page) (*Page, error) {
	t.Helper()
	require.LessOrEqual(t, len(page.PageToken), api.MaxTokenLength)
	request := api.SearchRequest{PageToken: page.PageToken}
	requireSameReply(t, page, requirePage(t, w.node, request))

	hasArrival := w.changeSource(t, page)
	reopened, err := search(t, w.node, request)
	if err != nil {
		return nil, err
	}
	if reopened.RowListResult == RowListReopened {
		requireSameReply(t, page, reopened)
	}
	if reopened.RowListResult == RowListMismatched || hasArrival {
		merged := requirePage(t, w.node, api.SearchRequest{PageToken: requireOpened(t, w.node, request).text})
		require.Equal(t, listRowNames(merged.Rows), listRowNames(reopened.Rows), "%s, list %s", page.Order, reopened.RowListResult)
		require.Equal(t, merged.StopReason, reopened.StopReason)
	}
	for _, row := range reopened.Rows {
		live := w.sources[w.findSource(row.Source)]
		index := slices.IndexFunc(live.rows, func(stored testRow) bool { return stored.isMatch && live.formatID(stored) == row.ID })
		require.GreaterOrEqual(t, index, 0, "%s/%s does not exist or does not match", row.Source, row.ID)
	}
	return reopened, nil
}

// changeSource changes one source, and reports whether it has appended a match to a source that ended on page.
func (w *bookmarkedWalk) changeSource(t *testing.T, page *Page) (hasArrival bool) {
	t.Helper()
	if w.remainingChangeCount == 0 {
		return false
	}
	w.remainingChangeCount--
	index := w.random.IntN(len(w.sources))
	if len(page.Rows) > 0 && w.random.IntN(2) == 0 {
		index = w.findSource(pick(w.random, page.Rows...).Source)
	}
	live := w.sources[index]
	start := requireOpened(t, w.node, api.SearchRequest{PageToken: page.PageToken}).token.State
	hasArrival = page.StopReason == api.StopEnd && start.Sources[index].HasRemainingRows() && w.opened.defineSource(index).Order != source.OrderNewest
	// Under ordered_by, the rows without a time may be read last. An arrival is then inserted before them.
	if live.capabilities.OrderedBy.Field == source.TimeField && len(live.rows) > 0 && live.rows[0].time.IsZero() {
		hasArrival = false
	}
	live.update(func() {
		switch {
		case hasArrival:
			live.appendMatch()
		case len(live.rows) > 0 && w.random.IntN(3) == 0:
			live.invertMatches()
		default:
			live.change()
		}
	})
	return hasArrival
}

func (s *liveSource) appendMatch() {
	last := testRow{key: 1_000_000}
	if len(s.rows) > 0 {
		last = s.rows[len(s.rows)-1]
	}
	latest := slices.MaxFunc([]time.Time{baseTime, last.time}, time.Time.Compare)
	s.rows = append(s.rows, testRow{key: last.key + 10, isMatch: true, time: latest.Add(time.Second)})
}

// invertMatches edits some consecutive rows, so that those that matched do not, and the others do.
func (s *liveSource) invertMatches() {
	start := s.random.IntN(len(s.rows))
	for index := start; index < min(start+pick(s.random, 1, 30), len(s.rows)); index++ {
		s.rows[index].isMatch = !s.rows[index].isMatch
		delete(s.unchanged, getRowName(s.testSource, s.rows[index]))
	}
}

func TestRowListOmitsRowsThatArrivedBehindThePosition(t *testing.T) {
	var bound []*Source
	sources := newTestSources(2, 100, func(index int, created *testSource) {
		created.setTimePushdown(query.PushdownExact)
		created.capabilities.CursorType = source.CursorKeyset
		for row := range created.rows {
			created.rows[row].time = created.rows[row].time.AddDate(index, 0, 0)
		}
		bound = append(bound, newEngineSource(created.name, locatorSource{created}, false))
	})
	node := newEngineOf(t, bound, 512<<20)
	page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(70)})
	sources[0].update(func() {
		sources[0].rows = append(sources[0].rows, testRow{key: 999_999, isMatch: true, time: baseTime.AddDate(2, 0, 0)})
	})
	page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
	reopened := requirePage(t, node, api.SearchRequest{PageToken: page.PageToken})
	require.Equal(t, RowListReopened, reopened.RowListResult)
	requireSameReply(t, page, reopened)
}

func TestPassingFailureDoesNotChangeTheRowsOfABookmark(t *testing.T) {
	served := newTestSource("a", 100, matchAll)
	served.setTimePushdown(query.PushdownExact)
	served.capabilities.CursorType = source.CursorKeyset
	node := newEngineOf(t, []*Source{newEngineSource(served.name, locatorSource{served}, false)}, 512<<20)
	page := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest})
	served.update(func() {
		served.rows = slices.Insert(served.rows, 1, testRow{key: 15, isMatch: true, time: baseTime})
	})
	failing := &onceFailingConnector{Connector: locatorSource{served}}
	node = newEngineOf(t, []*Source{newEngineSource(served.name, failing, false)}, 512<<20)
	requireSameReply(t, page, requirePage(t, node, api.SearchRequest{PageToken: page.PageToken}))
	require.True(t, failing.hasFailed.Load())
}

func TestTransientFailureDoesNotChangeTheTokensOfABookmark(t *testing.T) {
	served := newTestSource("a", 100, matchAll)
	served.setTimePushdown(query.PushdownExact)
	served.capabilities.CursorType = source.CursorKeyset
	listed := locatorSource{served}
	searchThrough := func(connector source.Connector, request api.SearchRequest) *Page {
		return requirePage(t, newEngineOf(t, []*Source{newEngineSource(served.name, connector, false)}, 512<<20), request)
	}
	page := searchThrough(listed, api.SearchRequest{Query: "*", Order: api.OrderOldest})
	request := api.SearchRequest{PageToken: page.PageToken}
	// The deletion leaves the rows of the page, and changes the bound that a merge stores in next_page_token.
	served.update(func() { served.rows = slices.Delete(served.rows, len(page.Rows), 90) })
	requireSameReply(t, page, searchThrough(listed, request))

	failing := &onceFailingConnector{Connector: listed}
	requireSameReply(t, page, searchThrough(failing, request))
	require.True(t, failing.hasFailed.Load())

	// A row list that always fails must not refuse a page whose rows the merge has found.
	merged := searchThrough(locatorFailingConnector{listed, source.Errorf(api.SourceTimeout, "injected")}, request)
	require.Equal(t, page.Rows, merged.Rows)
	require.NotEqual(t, page.NextPageToken, merged.NextPageToken)
}

type onceFailingConnector struct {
	source.Connector
	hasFailed atomic.Bool
}

func (c *onceFailingConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	hadFailed := c.hasFailed.Swap(true)
	if !hadFailed {
		return source.Cursor{}, source.Errorf(api.SourceInvalidResponse, "injected")
	}
	return c.Connector.FetchPage(ctx, request, yield)
}

func TestRowListFollowsPermissionsAndFailures(t *testing.T) {
	sources, page := openSparseBookmark(t, 60, func(*testSource) {})
	node, request := newTestEngine(t, sources), api.SearchRequest{PageToken: page.PageToken}
	hasRows := func(rows []api.Row, each *testSource) bool {
		return slices.ContainsFunc(rows, func(row api.Row) bool { return row.Source == each.name })
	}
	listed := sources[slices.IndexFunc(sources, func(each *testSource) bool { return hasRows(page.Rows, each) })]
	unlisted := sources[slices.IndexFunc(sources, func(each *testSource) bool { return !hasRows(page.Rows, each) })]
	failRequests := func(each *testSource) {
		each.update(func() {
			each.intercept = func(*testReply) error { return source.Errorf(api.SourceInvalidResponse, "injected") }
		})
	}

	_, err := node.Search(t.Context(), Caller{CanRead: func(name string) bool { return name != listed.name }}, &request)
	require.ErrorContains(t, err, string(api.CodeForbidden))
	require.False(t, hasRows(requirePage(t, node, api.SearchRequest{PageToken: page.PageToken, DropSources: []string{listed.name}}).Rows, listed))

	failRequests(unlisted)
	requireSameReply(t, page, requirePage(t, node, request))

	failRequests(listed)
	_, err = search(t, node, request)
	requireSourceFailure(t, err, listed.name, api.SourceInvalidResponse)
	request.AllowIncomplete = true
	incomplete := requirePage(t, node, request)
	require.False(t, incomplete.Complete)
	repaired := newTestEngine(t, newSparseSources(60, func(*testSource) {}))
	remaining := requireWalk(t, repaired, api.SearchRequest{PageToken: incomplete.NextPageToken})
	require.ElementsMatch(t, requireWalk(t, repaired, request), append(listRowNames(incomplete.Rows), remaining...))
}
