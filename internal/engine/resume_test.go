package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/source"
)

// bookmarkAfter returns the request for the page that follows the first rowCount rows of the query "*".
func bookmarkAfter(t *testing.T, node *Engine, rowCount int) api.SearchRequest {
	t.Helper()
	request := api.SearchRequest{Query: "*"}
	for rowCount > 0 {
		request.PageSize = new(min(rowCount, api.MaxPageSize))
		page := requirePage(t, node, request)
		request, rowCount = api.SearchRequest{PageToken: page.NextPageToken}, rowCount-len(page.Rows)
	}
	request.PageSize = new(api.DefaultPageSize)
	return request
}

func expireCursors(sources []*testSource) {
	for _, each := range sources {
		each.update(func() { each.generation++ })
	}
}

func TestExpiredCursorIsRecovered(t *testing.T) {
	runOnFakeClock(t, "near the start, within the page", func(t *testing.T) {
		sources := newTestSources(4, 1000, func(int, *testSource) {})
		node := newTestEngine(t, sources)
		bookmark := bookmarkAfter(t, node, 2000)
		expected := requirePage(t, node, bookmark)
		expireCursors(sources)
		require.Equal(t, expected.Rows, requirePage(t, node, bookmark).Rows)
	})
	runOnFakeClock(t, "far from it, in all sources side by side", func(t *testing.T) {
		sources := newTestSources(12, 3500, func(_ int, created *testSource) { created.latency = func() time.Duration { return roundTrip } })
		node := newTestEngine(t, sources)
		bookmark := bookmarkAfter(t, node, 36_000)
		expected := requireWalk(t, node, bookmark)
		expireCursors(sources)
		start, page := time.Now(), requirePage(t, node, bookmark)
		require.Equal(t, api.StopRecovering, page.StopReason)
		for page.StopReason == api.StopRecovering {
			require.Empty(t, page.Rows)
			require.Equal(t, int64(36_000), page.RowOffset)
			page = requirePage(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		}
		require.Len(t, page.Rows, api.DefaultPageSize)
		require.Less(t, time.Since(start), 45*roundTrip, "one source's replay takes 30 round trips")
		start = time.Now()
		require.Equal(t, expected, append(listRowNames(page.Rows), requireWalk(t, node, api.SearchRequest{PageToken: page.NextPageToken})...))
		require.Less(t, time.Since(start), time.Duration(len(expected)/api.DefaultPageSize+2*merge.MaxSearchReplies)*roundTrip)
	})
	runOnFakeClock(t, "after rows were deleted", func(t *testing.T) {
		sources := newTestSources(1, 1000, func(int, *testSource) {})
		node := newTestEngine(t, sources)
		bookmark := bookmarkAfter(t, node, 505)
		expected := requireWalk(t, node, bookmark)
		sources[0].update(func() { sources[0].rows = sources[0].rows[30:] })
		expireCursors(sources)
		require.Equal(t, expected, requireWalk(t, node, bookmark))
	})
	runOnFakeClock(t, "unless every cursor expires at once", func(t *testing.T) {
		sources := newTestSources(2, 1000, func(int, *testSource) {})
		node := newTestEngine(t, sources)
		bookmark := bookmarkAfter(t, node, 1000)
		sources[1].update(func() {
			sources[1].intercept = func(reply *testReply) error {
				if reply.request.Cursor.Valid {
					return source.Errorf(api.SourceCursorExpired, "status 410")
				}
				return nil
			}
		})
		_, err := search(t, node, bookmark)
		requireSourceFailure(t, err, faultyName, api.SourceCursorExpired)
	})
}

func TestSourceThatIsDown(t *testing.T) {
	newFederation := func() []*testSource {
		return newTestSources(12, 300, func(_ int, created *testSource) { created.latency = func() time.Duration { return roundTrip } })
	}
	setLatency := func(slow *testSource, latency time.Duration) {
		slow.update(func() { slow.latency = func() time.Duration { return latency } })
	}
	runOnFakeClock(t, "delays only the pages that need it", func(t *testing.T) {
		sources := newFederation()
		node := newTestEngine(t, sources)
		bookmark := bookmarkAfter(t, node, 12+20)
		setLatency(sources[1], time.Hour)
		start := time.Now()
		page := requirePage(t, node, bookmark)
		require.Equal(t, roundTrip, time.Since(start))
		_, _, err := walkUntilError(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		requireSourceFailure(t, err, faultyName, api.SourceTimeout)
	})
	runOnFakeClock(t, "costs one timeout for each walk, on any node, and is never the end", func(t *testing.T) {
		sources := newFederation()
		expected := requireWalk(t, newTestEngine(t, sources), api.SearchRequest{Query: "*"})
		setLatency(sources[1], time.Hour)
		var names []string
		request, slowCount := api.SearchRequest{Query: "*", AllowIncomplete: true}, 0
		for stopReason := api.StopPageFull; stopReason != api.StopUnavailable; {
			start := time.Now()
			page := requirePage(t, newTestEngine(t, sources), request)
			if time.Since(start) >= testTimeout/2 {
				slowCount++
			}
			require.NotEmpty(t, page.NextPageToken)
			names, stopReason = append(names, listRowNames(page.Rows)...), page.StopReason
			request = api.SearchRequest{PageToken: page.NextPageToken, AllowIncomplete: true}
		}
		require.Equal(t, 1, slowCount)
		setLatency(sources[1], roundTrip)
		require.ElementsMatch(t, expected, append(names, requireWalk(t, newTestEngine(t, sources), request)...))
	})
	runOnFakeClock(t, "fails an export after the rows of the others", func(t *testing.T) {
		sources := newFederation()
		setLatency(sources[1], time.Hour)
		rowCount := 0
		err := newTestEngine(t, sources).Export(t.Context(), Caller{}, &api.SearchRequest{Query: "*", AllowIncomplete: true}, func(page *Page) error {
			rowCount += len(page.Rows)
			return nil
		})
		requireSourceFailure(t, err, faultyName, api.SourceTimeout)
		require.Equal(t, 11*300, rowCount)
	})
}

func TestRecoveringPageDoesNotDependOnAFailedSource(t *testing.T) {
	runOnFakeClock(t, "expired cursors", func(t *testing.T) {
		sources := newTestSources(2, 3500, func(int, *testSource) {})
		node, failing := newTestEngine(t, sources), sources[0]
		bookmark := bookmarkAfter(t, node, 6000)
		expireCursors(sources)
		failing.update(func() {
			failing.intercept = func(*testReply) error { return source.Errorf(api.SourceInvalidResponse, "injected fault") }
		})
		page, err := search(t, node, bookmark)
		if err != nil {
			requireSourceFailure(t, err, failing.name, api.SourceInvalidResponse)
			return
		}
		require.Equal(t, api.StopRecovering, page.StopReason)
		failing.update(func() { failing.intercept = nil })
		require.Equal(t, page.NextPageToken, requirePage(t, newTestEngine(t, sources), bookmark).NextPageToken, "the reopened page differs")
	})
}

func TestIncompleteRecoveringPageNamesItsFailedSource(t *testing.T) {
	runOnFakeClock(t, "expired cursors", func(t *testing.T) {
		for failingIndex := range 2 {
			sources := newTestSources(2, 3500, func(int, *testSource) {})
			node, failing := newTestEngine(t, sources), sources[failingIndex]
			bookmark := bookmarkAfter(t, node, 6000)
			expected := requireWalk(t, node, bookmark)
			expireCursors(sources)
			failing.update(func() {
				failing.intercept = func(*testReply) error { return source.Errorf(api.SourceInvalidResponse, "injected fault") }
			})
			bookmark.AllowIncomplete = true
			page := requirePage(t, node, bookmark)
			require.Equal(t, api.StopRecovering, page.StopReason)
			require.False(t, page.Complete)
			require.Len(t, page.UnavailableSources, 1)
			require.Equal(t, failing.name, page.UnavailableSources[0].Source)
			failing.update(func() { failing.intercept = nil })
			require.Equal(t, expected, requireWalk(t, node, api.SearchRequest{PageToken: page.NextPageToken}))
		}
	})
}
