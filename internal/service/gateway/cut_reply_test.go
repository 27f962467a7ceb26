package gateway_test

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// cutNextReply makes the next reply of remote end after the first half of its frames. If remote serves stripes, whole replies pass.
func cutNextReply(t *testing.T, remote *testSite) (isCut *atomic.Bool) {
	isCut = &atomic.Bool{}
	remote.intercept.Store(new(func(_ int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if remote.lacksStripes(request) || isCut.Swap(true) {
			next.ServeHTTP(writer, request)
			return
		}
		body := peekBody(request)
		frames := readFrames(t, string(body), bytes.NewReader(serveSiteRequest(request.Context(), next, body)))
		var block site.BlockWriter
		for _, frame := range frames[:(len(frames)+1)/2] {
			block.AddFrame(frame)
		}
		writer.Header().Set("Content-Type", "application/vnd.fedsearch.site")
		_, _ = writer.Write(block.TakeBlock(false))
	}))
	return isCut
}

func TestCutReplyChangesNoToken(t *testing.T) {
	runWithAndWithoutStripes(t, checkCutReplyChangesNoToken)
}

func checkCutReplyChangesNoToken(t *testing.T, startNode nodeStarter) {
	var entries []string
	for seed, settings := range []federation.Settings{
		{"max_page_size": 20}, {"cursor_style": "offset", "tie_rows": 30, "max_page_size": 30}, {"pushdown": "none", "ordered_by_id": true},
	} {
		settings["seed"] = seed
		_, entry := serveSimulator(t, settings)
		entries = append(entries, entry)
	}
	remote := startSite(t, 2, entries...)
	node := startNode(remote)
	for _, order := range allOrders {
		request := api.SearchRequest{Query: "heron", Order: order, PageSize: new(20)}
		for pageIndex := range 3 {
			expected := fetchPage(t, node, request)
			isCut := cutNextReply(t, remote)
			actual := fetchPage(t, node, request)
			for deadline := time.Now().Add(time.Minute); !isCut.Load() && remote.stripes.Load() != nil && time.Now().Before(deadline); {
				actual = fetchPage(t, node, request) // A request has no stripes while their connections are opened or busy.
			}
			require.True(t, isCut.Load())
			assert.Equal(t, listIDs(expected), listIDs(actual), "%s, page %d", order, pageIndex)
			expectedInfo, _ := json.Marshal(expected.PageInfo)
			actualInfo, _ := json.Marshal(actual.PageInfo)
			assert.True(t, bytes.Equal(expectedInfo, actualInfo), "%s, page %d: the tokens or the counts differ", order, pageIndex)
			request = api.SearchRequest{PageToken: expected.NextPageToken}
		}
	}
}

// Every reply is cut after two new batches, and only its new batches may have matches.
func TestReplyThatIsCutAgainAndAgainChangesNoPage(t *testing.T) {
	t.Parallel()
	remote := startSite(t, 1, serveCorpus(t).merge(entrySettings{"max_page_size": 3}).formatYAML(t))
	node := newEngine(t, remote.entries...)
	request := api.SearchRequest{Query: "kickback", PageSize: new(30)}
	expected := fetchPage(t, node, request)
	var cutCount atomic.Int64
	remote.intercept.Store(new(func(_ int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		body := peekBody(request)
		asked, err := site.DecodeRequest(body)
		require.NoError(t, err)
		receivedCount := asked.Streams[0].ReceivedBatchCount
		var block site.BlockWriter
		for index, frame := range readFrames(t, string(body), bytes.NewReader(serveSiteRequest(request.Context(), next, body))) {
			if index == receivedCount+2 {
				cutCount.Add(1)
				break
			}
			assert.True(t, index >= receivedCount || frame.Batch == nil || len(frame.Batch.Matches) == 0)
			block.AddFrame(frame)
		}
		writer.Header().Set("Content-Type", "application/vnd.fedsearch.site")
		_, _ = writer.Write(block.TakeBlock(false))
	}))
	assert.Equal(t, string(expected.AppendJSON(nil)), string(fetchPage(t, node, request).AppendJSON(nil)))
	assert.Greater(t, cutCount.Load(), int64(4))
}

func TestCutReplyOfASourceThatChangesLosesAndRepeatsNoRow(t *testing.T) {
	t.Parallel()
	const deletedCount = ticketsPerTime
	before := buildTickets(0)
	var expected []string
	for _, kept := range before[deletedCount:] {
		expected = append(expected, "a/"+kept.ID)
	}
	for requestCount := range int64(12) {
		remote := startSite(t, 2, serveTickets(t, before, before[deletedCount:], requestCount)+"\nnull_keys: none")
		node := newEngine(t, remote.entries...)
		cutNextReply(t, remote)
		actual := newWalk(node, "*", api.OrderOldest, ticketCount).readRows(t, math.MaxInt)
		assert.Equal(t, expected, actual[slices.Index(actual, expected[0]):], "changed after %d requests", requestCount)
	}
}

func TestStripeThatIsCutBeforeTheOthersBeginFailsNoPage(t *testing.T) {
	_, entry := serveSimulator(t, federation.Settings{"row_count": 300, "mean_row_bytes": 1000})
	expected := newWalk(newEngine(t, entry), "*", api.OrderNewest, 100).readRows(t, math.MaxInt)
	opened, err := loadGateway(t, "source_timeout: 1m", entry, io.Discard)
	require.NoError(t, err)
	var cutID atomic.Pointer[string]
	listener := listen(t, link.Settings{RoundTrip: 60 * time.Millisecond, LossPercent: 1})
	serveSource(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		parameters := request.URL.Query()
		if dataCount, _ := strconv.Atoi(parameters.Get("k")); dataCount > 1 {
			cutID.CompareAndSwap(nil, new(parameters.Get("id")))
		}
		if id := cutID.Load(); id == nil || *id != parameters.Get("id") {
			opened.ServeHTTP(writer, request)
			return
		}
		if parameters.Get("i") == "0" {
			writer.Header().Set("Fedsearch-Execution", "cut")
			_ = http.NewResponseController(writer).Flush()
		} else {
			time.Sleep(50 * time.Millisecond)
		}
		panic(http.ErrAbortHandler)
	}), listener, "")
	node := newEngine(t, printEntry(t, opened, "http://"+listener.Addr().String()))
	var walkers sync.WaitGroup
	deadline := time.Now().Add(time.Minute)
	for range 8 {
		walkers.Go(func() {
			for cutID.Load() == nil && assert.True(t, time.Now().Before(deadline)) && !t.Failed() {
				assert.Equal(t, expected, walkToEnd(t, newWalk(node, "*", api.OrderNewest, 100)))
			}
		})
	}
	walkers.Wait()
}

func TestReplyThatAGatewayEndsForLackOfMemoryChangesNoPage(t *testing.T) {
	knownbug.Run(t, "the page differs", func(t *testing.T) {
		_, entry := serveSimulator(t, federation.Settings{"row_count": 10_000, "max_page_size": 10, "pushdown": "none", "ordered_by_id": true})
		remote := startSite(t, 1, entry)
		node := newEngine(t, remote.entries...)
		request := api.SearchRequest{Query: "unicorn"}
		expected := fetchPage(t, node, request)
		for _, batchCount := range []int{5, 100} {
			var isCut atomic.Bool
			remote.intercept.Store(new(func(_ int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
				body := peekBody(request)
				frames := readFrames(t, string(body), bytes.NewReader(serveSiteRequest(request.Context(), next, body)))
				if batchCount < len(frames) && !isCut.Swap(true) {
					failure := &site.Failure{Code: api.SourceRateLimited, Detail: source.GatewayOverloadDetail}
					frames = append(frames[:batchCount], &site.Frame{End: &site.StreamEnd{Failure: failure}})
				}
				var block site.BlockWriter
				for _, frame := range frames {
					block.AddFrame(frame)
				}
				writer.Header().Set("Content-Type", "application/vnd.fedsearch.site")
				_, _ = writer.Write(block.TakeBlock(false))
			}))
			require.Equal(t, string(expected.AppendJSON(nil)), string(fetchPage(t, node, request).AppendJSON(nil)), "the page differs")
		}
	})
}
