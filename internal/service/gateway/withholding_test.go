package gateway_test

import (
	"bytes"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// editSiteRequests passes each request to remote through edit, and each frame of its reply to observe. If remote serves stripes, it
// observes no whole reply.
func editSiteRequests(t *testing.T, remote *testSite, edit func(*site.Request), observe func(*site.Frame)) {
	remote.intercept.Store(new(func(_ int, writer http.ResponseWriter, sent *http.Request, next http.Handler) {
		request, err := site.DecodeRequest(peekBody(sent))
		require.NoError(t, err)
		edit(request)
		body := site.AppendRequest(nil, request)
		reply := serveSiteRequest(t.Context(), next, body)
		for _, frame := range readFrames(t, string(body), bytes.NewReader(reply)) {
			if !remote.lacksStripes(sent) {
				observe(frame)
			}
		}
		writer.Header().Set("Content-Type", native.SiteMediaType)
		_, _ = writer.Write(reply)
	}))
}

func TestWithheldContentChangesNoPage(t *testing.T) {
	runWithAndWithoutStripes(t, checkWithheldContentChangesNoPage)
}

func checkWithheldContentChangesNoPage(t *testing.T, startNode nodeStarter) {
	var entries []string
	for index := range 12 {
		_, entry := serveSimulator(t, federation.Settings{"seed": index + 1, "row_count": 20 + 30*index, "tie_rows": 1 + index%3*5})
		entries = append(entries, entry)
	}
	remote := startSite(t, 1, entries...)
	node := startNode(remote)
	var withheldCount atomic.Int64
	readPages := func(order api.Order, editLimit func(*site.Stream)) (pages []string, maxRequestCount int64) {
		editSiteRequests(t, remote, func(request *site.Request) {
			for index := range request.Streams {
				editLimit(&request.Streams[index])
			}
		}, func(frame *site.Frame) {
			for index := 0; frame.Batch != nil && index < len(frame.Batch.Matches); index++ {
				if frame.Batch.Matches[index].IsWithheld {
					withheldCount.Add(1)
				}
			}
		})
		for request := (api.SearchRequest{Query: "*", Order: order, PageSize: new(15)}); len(pages) < 8; {
			page, requestCount := searchSites(t, node, []*testSite{remote}, request)
			pages, maxRequestCount = append(pages, string(page.AppendJSON(nil))), max(maxRequestCount, requestCount)
			request = api.SearchRequest{PageToken: page.NextPageToken}
			page.Release()
		}
		return pages, maxRequestCount
	}
	for _, order := range allOrders {
		expected, expectedRequestCount := readPages(order, func(asked *site.Stream) { asked.Demand.PageLimit.MatchCount = 0 })
		require.Zero(t, withheldCount.Load())

		pages, requestCount := readPages(order, func(*site.Stream) {})
		assert.True(t, slices.Equal(expected, pages), order)
		assert.Equal(t, expectedRequestCount, requestCount, order)
		assert.Positive(t, withheldCount.Swap(0), order)

		pages, requestCount = readPages(order, func(asked *site.Stream) { // As if most rows before the limit had been deleted.
			asked.Demand.PageLimit.MatchCount = min(asked.Demand.PageLimit.MatchCount, 1)
		})
		assert.True(t, slices.Equal(expected, pages), order)
		assert.Greater(t, requestCount, expectedRequestCount, order)
		withheldCount.Store(0)
	}
}

func TestFailureThatMovesThePageEndIsAwaitedOnce(t *testing.T) {
	var sites []*testSite
	var entries []string
	for index := range 2 {
		_, entry := serveSimulator(t, federation.Settings{"seed": index + 1, "row_count": 300, "max_page_size": 100, "fixed_page_size": true})
		sites = append(sites, startSite(t, 1, entry))
		entries = append(entries, sites[index].entries...)
	}
	node := newEngine(t, entries...)
	nextToken := fetchPage(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(20)}).NextPageToken
	sites[1].intercept.Store(new(func(_ int, writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
		writer.WriteHeader(http.StatusForbidden)
	}))
	sites[0].requestCount.Store(0)
	sites[1].requestCount.Store(0)
	page := fetchPage(t, node, api.SearchRequest{PageToken: nextToken, AllowIncomplete: true})
	require.Len(t, page.Rows, 20)
	for _, row := range page.Rows {
		assert.NotEmpty(t, row.Fields)
	}
	require.Len(t, page.UnavailableSources, 1)
	assert.EqualValues(t, 2, sites[0].requestCount.Load(), "the page is merged again")
	assert.EqualValues(t, 1, sites[1].requestCount.Load())
}
