package engine

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// locatorFailingConnector fails only the requests of a row list.
type locatorFailingConnector struct {
	source.Connector
	failure *source.Error
}

func (c locatorFailingConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if len(request.Locators) > 0 {
		return source.Cursor{}, c.failure
	}
	return c.Connector.FetchPage(ctx, request, yield)
}

func TestFailedRowListGivesNoOtherCompletePage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served := newTestSource("a", 100, matchAll)
		served.setTimePushdown(query.PushdownExact)
		served.capabilities.CursorType = source.CursorKeyset
		newNode := func(connector source.Connector) *Engine {
			return newEngineOf(t, []*Source{newEngineSource(served.name, connector, false)}, 512<<20)
		}
		page := requirePage(t, newNode(locatorSource{served}), api.SearchRequest{Query: "*", Order: api.OrderOldest})
		served.update(func() { served.rows = slices.Insert(served.rows, 1, testRow{key: 15, isMatch: true, time: baseTime}) })
		for _, failure := range []*source.Error{
			{Code: api.SourceUnreachable}, {Code: api.SourceTimeout}, {Code: api.SourceInvalidResponse, Transient: true},
		} {
			node := newNode(locatorFailingConnector{locatorSource{served}, failure})
			_, err := search(t, node, api.SearchRequest{PageToken: page.PageToken})
			requireSourceFailure(t, err, served.name, failure.Code)
			incomplete := requirePage(t, node, api.SearchRequest{PageToken: page.PageToken, AllowIncomplete: true})
			require.False(t, incomplete.Complete)
			require.Equal(t, served.listRowNames(), requireWalk(t, newNode(served), api.SearchRequest{PageToken: incomplete.NextPageToken}))
		}
		// A source that always rejects the requests of the list must not void the bookmark.
		node := newNode(locatorFailingConnector{locatorSource{served}, &source.Error{Code: api.SourceInvalidResponse}})
		require.Equal(t, served.listRowNames(), requireWalk(t, node, api.SearchRequest{PageToken: page.PageToken}))
	})
}

func TestFailureBeforeTheFirstRowRefusesThePreviousPage(t *testing.T) {
	sources := newSeekableSources(2, 100)
	archive := sources[0]
	archive.capabilities.MaxPageSize = 10
	archive.setPushdown(query.PushdownNone)
	for index := range archive.rows {
		archive.rows[index].isMatch = false
		archive.rows[index].time = archive.rows[index].time.Add(-time.Hour)
	}
	node := newTestEngine(t, sources)
	first := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, PageSize: new(10)})
	request := api.SearchRequest{PageToken: requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken}).PreviousPageToken}
	healthy := requirePage(t, node, request)
	require.Equal(t, first.Rows, healthy.Rows)
	require.Empty(t, healthy.PreviousPageToken)

	archive.update(func() {
		archive.intercept = func(reply *testReply) error {
			stream := archive.openStream(reply.request)
			if stream.isReversed && reply.end > reply.start && stream.getRow(reply.end-1).key == archive.rows[0].key {
				return source.Errorf(api.SourceInvalidResponse, "injected")
			}
			return nil
		}
	})
	_, err := search(t, node, request)
	requireSourceFailure(t, err, archive.name, api.SourceInvalidResponse)
}

func TestFailedSourceDoesNotBlockDeferredSources(t *testing.T) {
	for _, healthyPageCount := range []int{1, 12} {
		sources := newTestSources(12, 400, func(_ int, created *testSource) { created.setCursorBytes(1000) })
		node := newTestEngine(t, sources)
		var names, expected []string
		request := api.SearchRequest{Query: "*", PageSize: new(110), AllowIncomplete: true}
		readPage := func() *Page {
			page := requirePage(t, node, request)
			names = append(names, listRowNames(page.Rows)...)
			request = api.SearchRequest{PageToken: page.NextPageToken, AllowIncomplete: true}
			return page
		}
		for range healthyPageCount {
			readPage()
		}
		failed := sources[0]
		failed.update(func() {
			failed.intercept = func(*testReply) error { return source.Errorf(api.SourceInvalidResponse, "injected") }
		})
		for readPage().StopReason != api.StopUnavailable {
			require.Less(t, len(names), 12*400)
		}
		for _, each := range sources[1:] {
			expected = append(expected, each.listRowNames()...)
		}
		healthyNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return strings.HasPrefix(name, failed.name) })
		require.Len(t, healthyNames, len(expected))

		failed.update(func() { failed.intercept = nil })
		names = append(names, requireWalk(t, node, request)...)
		require.Equal(t, slices.Sorted(slices.Values(append(expected, failed.listRowNames()...))), slices.Sorted(slices.Values(names)))
	}
}
