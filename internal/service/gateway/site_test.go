package gateway_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/transport/stripe"
)

// testSite is a gateway in front of several sources, with one or more replicas.
type testSite struct {
	// directEntries are those of the sources, and entries those that the gateway has printed.
	directEntries, entries []string
	// requestCount counts the site requests, and summaryCount all others.
	requestCount, summaryCount atomic.Int64
	// countByCaller maps a site.Request.CallerHash to an *atomic.Int64. A request that a page does not wait for can arrive after it.
	countByCaller sync.Map
	// stripes, if set, joins the stripes of each reply before the counters and intercept. Otherwise the site refuses stripes.
	stripes atomic.Pointer[stripe.Table]
	// intercept, if set, serves the site requests of each replica in place of next.
	intercept atomic.Pointer[func(replicaIndex int, writer http.ResponseWriter, request *http.Request, next http.Handler)]
}

// peekBody returns the decompressed body of request, which can still be read.
func peekBody(request *http.Request) []byte {
	body, _ := io.ReadAll(request.Body)
	request.Body = io.NopCloser(bytes.NewReader(body))
	if request.Header.Get("Content-Encoding") == "zstd" {
		body, _ = zstd.DecodeTo(nil, body)
	}
	return body
}

// serveSiteRequest returns the reply of handler to body.
func serveSiteRequest(ctx context.Context, handler http.Handler, body []byte) []byte {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/_site", bytes.NewReader(body)))
	return recorder.Body.Bytes()
}

func (s *testSite) countRequest(request *http.Request) {
	s.requestCount.Add(1)
	if decoded, err := site.DecodeRequest(peekBody(request)); err == nil {
		s.getCallerCount(decoded.CallerHash).Add(1)
	}
}

func (s *testSite) getCallerCount(callerHash uint64) *atomic.Int64 {
	count, _ := s.countByCaller.LoadOrStore(callerHash, new(atomic.Int64))
	return count.(*atomic.Int64)
}

// searchSites returns a page, and the most requests that it has sent to one of sites.
func searchSites(t testing.TB, node *engine.Engine, sites []*testSite, request api.SearchRequest) (_ *engine.Page, requestCount int64) {
	caller := engine.Caller{ID: rand.Text()}
	page, err := node.Search(t.Context(), caller, &request)
	require.NoError(t, err)
	for _, current := range sites {
		requestCount = max(requestCount, current.getCallerCount(xxh3.HashString(caller.ID)).Load())
	}
	return page, requestCount
}

func startSite(t testing.TB, replicaCount int, directEntries ...string) *testSite {
	started := &testSite{directEntries: directEntries}
	var named []string
	for index, entry := range directEntries {
		named = append(named, nameLinePattern.ReplaceAllString(strings.TrimSpace(entry), "name: "+formatSourceName(index)))
	}
	opened, err := loadGatewayOfSources(t, "source_timeout: 1m", named, io.Discard)
	require.NoError(t, err)
	var urls []string
	for replicaIndex := range replicaCount {
		server := httptest.NewServer(started.joinStripes(func(writer http.ResponseWriter, request *http.Request) {
			isSiteRequest := request.URL.Path == "/_site"
			if isSiteRequest {
				started.countRequest(request)
			} else {
				started.summaryCount.Add(1)
				time.Sleep(100 * time.Millisecond) // It stands for the round trip, during which the sources share a request.
			}
			if intercept := started.intercept.Load(); intercept != nil && isSiteRequest {
				(*intercept)(replicaIndex, writer, request, opened)
			} else {
				opened.ServeHTTP(writer, request)
			}
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	var printed strings.Builder
	require.NoError(t, opened.WriteEngineSources(&printed, urls...))
	var document struct{ Sources []yaml.Node }
	require.NoError(t, yaml.Unmarshal([]byte(printed.String()), &document))
	for index := range document.Sources {
		encoded, err := yaml.Marshal(&document.Sources[index])
		require.NoError(t, err)
		started.entries = append(started.entries, string(encoded))
	}
	return started
}

// serveUnevenSources returns the entries of sources that differ in their class, size, paging and density.
func serveUnevenSources(t testing.TB, seed int) (entries []string) {
	for index, settings := range []federation.Settings{
		{"row_count": 40_000, "max_page_size": 1000},
		{"row_count": 3000, "cursor_style": "offset", "tie_rows": 30},
		{"row_count": 20_000, "short_page_fraction": 0.3, "empty_page_fraction": 0.1},
		{"row_count": 20_000, "pushdown": "none", "ordered_by_id": true},
		{"row_count": 9000, "fixed_page_size": true, "pushdown": "none", "max_page_size": 50},
		{"row_count": 25},
	} {
		settings = maps.Clone(settings)
		settings["seed"] = 10*seed + index
		_, entry := serveSimulator(t, settings)
		entries = append(entries, entry)
	}
	return entries
}

func TestPageTakesOneRequestToEachSite(t *testing.T) {
	skipIfShort(t)
	sites := []*testSite{startSite(t, 1, serveUnevenSources(t, 1)...), startSite(t, 1, serveUnevenSources(t, 2)...)}
	node := newEngine(t, slices.Concat(sites[0].entries, sites[1].entries)...)
	for _, order := range allOrders {
		for _, text := range []string{"*", "custodian:bob", "otter", "zebra"} {
			request := api.SearchRequest{Query: text, Order: order}
			for pageNumber := 1; pageNumber <= 4 && (request.Query != "" || request.PageToken != ""); pageNumber++ {
				page, requestCount := searchSites(t, node, sites, request)
				assert.EqualValues(t, 1, requestCount, "page %d of %s in %s", pageNumber, text, order)
				reopened, requestCount := searchSites(t, node, sites, api.SearchRequest{PageToken: page.PageToken})
				assert.EqualValues(t, 1, requestCount, "bookmark %d of %s in %s", pageNumber, text, order)
				assert.Equal(t, page.AppendJSON(nil), reopened.AppendJSON(nil))
				request = api.SearchRequest{PageToken: page.NextPageToken}
				page.Release()
				reopened.Release()
			}
		}
	}
}

func TestSourcesOfASiteShareTheRequestsOfExportsAndCounts(t *testing.T) {
	_, entry := serveSimulator(t, federation.Settings{"row_count": 40})
	remote := startSite(t, 1, slices.Repeat([]string{entry}, 16)...)
	node := newEngine(t, remote.entries...)
	assert.Len(t, exportSources(t, node, api.SearchRequest{Query: "otter"}), 16)
	// These flush after a short delay, which a busy machine can exceed between two sources.
	assert.LessOrEqual(t, remote.requestCount.Swap(0), int64(4), "export")
	require.NoError(t, node.Count(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "otter"}, func(*engine.CountReport) error {
		return nil
	}))
	assert.LessOrEqual(t, remote.requestCount.Load(), int64(4), "count")
}

func TestSourcesOfASiteShareTheRequestsForTheirOwnCountsAndProbes(t *testing.T) {
	const sourceCount = 32
	simulator, entry := serveSimulator(t, federation.Settings{"row_count": 2000, "max_page_size": 20, "day_count": 40})
	remote := startSite(t, 1, slices.Repeat([]string{entry + "count: true\n"}, sourceCount)...)
	node := newEngine(t, remote.entries...)
	// These flush after a short delay, which a busy machine can exceed between two sources.
	requireSharedRequests := func(name string, roundCount int64) {
		assert.LessOrEqual(t, remote.requestCount.Swap(0), roundCount*sourceCount/4, name)
		assert.Zero(t, remote.summaryCount.Load(), name)
	}
	explained, err := node.Explain(t.Context(), engine.Caller{}, &api.ExplainRequest{SearchRequest: api.SearchRequest{Query: "*"}, Count: true})
	require.NoError(t, err)
	explained.Release()
	for _, described := range explained.Sources {
		assert.Equal(t, &api.HitCount{Count: 2000, Exact: true}, described.Hits, described.Source)
	}
	requireSharedRequests("explanation", 1)

	var last *engine.CountReport
	require.NoError(t, node.Count(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "*"}, func(report *engine.CountReport) error {
		last = report
		return nil
	}))
	assert.EqualValues(t, sourceCount*2000, last.Count)
	assert.Less(t, simulator.GetCounters().Rows, int64(sourceCount*100), "the sources count their months")
	requireSharedRequests("count", 6) // The first rows, the total, decades, years, months and the rows without a time.

	var probes sync.WaitGroup
	var connectors []source.Connector
	for _, printed := range remote.entries {
		connectors = append(connectors, openConnector(t, printed))
	}
	for _, connector := range connectors {
		probes.Go(func() {
			rows, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Limit: 1, IsProbe: true})
			assert.Len(t, rows, 1, "%v", err)
		})
	}
	probes.Wait()
	requireSharedRequests("probes", 1)
}

func TestSourcesOfASiteShareTheRequestsForValuesAndScopes(t *testing.T) {
	_, entry := serveSimulator(t, federation.Settings{"row_count": 30})
	var entries []string
	for index := range 8 {
		entries = append(entries, entry+fmt.Sprintf("constants: {office: city%d}\n", index))
	}
	remote := startSite(t, 1, entries...)
	node := newEngine(t, remote.entries...)
	page := fetchPage(t, node, api.SearchRequest{Query: "office:rome"})
	assert.Equal(t, fetchPage(t, newEngine(t, entries...), api.SearchRequest{Query: "office:rome"}).Notices, page.Notices)
	assert.NotEmpty(t, page.Notices)
	assert.LessOrEqual(t, remote.summaryCount.Swap(0), int64(2))
	for _, listed := range node.FetchSources(t.Context(), engine.Caller{}).Sources {
		assert.False(t, listed.IsScopeStale)
	}
	assert.LessOrEqual(t, remote.summaryCount.Load(), int64(2))
}

func TestOrderDoesNotDependOnWhichSourcesHaveAGateway(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	remote := startSite(t, 1, serveUnevenSources(t, 3)...)
	direct := newEngine(t, remote.directEntries...)
	mixed := newEngine(t, slices.Concat(remote.entries[:2], remote.directEntries[2:4], remote.entries[4:])...)
	for _, order := range allOrders {
		for _, text := range []string{"*", "custodian:bob", "otter", "zebra", "custodian:bob heron"} {
			expected := newWalk(direct, text, order, 300).readRows(t, 300)
			expected = expected[:min(len(expected), 300)]
			for pageSize, node := range map[int]*engine.Engine{7: newEngine(t, remote.entries...), 50: mixed} {
				rows := newWalk(node, text, order, pageSize).readRows(t, 300)
				assert.Equal(t, expected, rows[:min(len(rows), 300)], "%s in %s, pages of %d", text, order, pageSize)
			}
		}
	}
}

func TestFieldsOfTheNodesEntryApplyBehindAGateway(t *testing.T) {
	_, entry := serveSimulator(t, federation.Settings{"row_count": 300})
	const added = "constants: {office: paris}\naliases: {owner: custodian}\n"
	direct, remote := newEngine(t, entry+added), newEngine(t, startGateway(t, "", entry).entry+added)
	for _, text := range []string{"owner:bob office:paris", "office:rome", "-owner:bob otter"} {
		request := api.SearchRequest{Query: text}
		assert.Equal(t, fetchPage(t, direct, request).Rows, fetchPage(t, remote, request).Rows, text)
	}
}

func TestFailureAtASiteNamesOnlyItsSource(t *testing.T) {
	_, healthy := serveSimulator(t, federation.Settings{"row_count": 30})
	failing := serveLocalSource(t, http.NotFoundHandler(), mailFields)
	node := newEngine(t, startSite(t, 1, healthy, failing, healthy).entries...)
	page := fetchPage(t, node, api.SearchRequest{Query: "*", AllowIncomplete: true, PageSize: new(100)})
	assert.Len(t, page.Rows, 60)
	require.Len(t, page.UnavailableSources, 1)
	assert.Equal(t, "b", page.UnavailableSources[0].Source)
}

// cutWriter aborts a reply once it has passed remainingBytes.
type cutWriter struct {
	http.ResponseWriter
	remainingBytes int
	// block, if set, is called at the cut.
	block func()
}

func (w *cutWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *cutWriter) Write(data []byte) (int, error) {
	if w.remainingBytes >= len(data) {
		w.remainingBytes -= len(data)
		return w.ResponseWriter.Write(data)
	}
	if w.remainingBytes < 0 {
		return 0, io.ErrClosedPipe
	}
	_, _ = w.ResponseWriter.Write(data[:w.remainingBytes])
	w.remainingBytes = -1
	controller := http.NewResponseController(w.ResponseWriter)
	_ = controller.Flush()
	if w.block != nil {
		w.block()
	}
	if connection, _, err := controller.Hijack(); err == nil {
		_ = connection.Close()
	}
	return 0, io.ErrClosedPipe
}

func TestReplicaThatFailsDuringAReplyChangesNoRow(t *testing.T) {
	t.Parallel()
	_, entry := serveSimulator(t, federation.Settings{"row_count": 1500})
	for name, test := range map[string]struct {
		cutBytes int
		freezes  bool
	}{"cut at once": {0, false}, "cut after some batches": {9000, false}, "frozen after some batches": {9000, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			remote := startSite(t, 2, entry, entry, entry)
			expected := newWalk(newEngine(t, entry, entry, entry), "heron", api.OrderNewest, 1000).readRows(t, math.MaxInt)
			var faultyIndex atomic.Int64 // It is that of the first replica that is asked, plus 1.
			remote.intercept.Store(new(func(replicaIndex int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if faultyIndex.CompareAndSwap(0, int64(replicaIndex+1)); faultyIndex.Load() == int64(replicaIndex+1) {
					cut := &cutWriter{ResponseWriter: writer, remainingBytes: test.cutBytes}
					if test.freezes {
						cut.block = func() { <-request.Context().Done() }
					}
					writer = cut
				}
				next.ServeHTTP(writer, request)
			}))
			assert.Equal(t, expected, newWalk(newEngine(t, remote.entries...), "heron", api.OrderNewest, 1000).readRows(t, math.MaxInt))
			assert.Greater(t, remote.requestCount.Load(), int64(1))
		})
	}
}

func TestFrozenReplicaIsAvoidedWithoutHedges(t *testing.T) {
	t.Parallel()
	_, entry := serveSimulator(t, federation.Settings{"row_count": 500})
	remote := startSite(t, 2, entry)
	node := newEngine(t, remote.entries...) // Its entries have hedging: off.
	expected := newWalk(node, "*", api.OrderNewest, 20).readRows(t, math.MaxInt)
	remote.intercept.Store(new(func(replicaIndex int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if replicaIndex == 0 {
			<-request.Context().Done()
		} else {
			next.ServeHTTP(writer, request)
		}
	}))
	assert.Equal(t, expected, newWalk(node, "*", api.OrderNewest, 20).readRows(t, math.MaxInt))
}

func TestProfileHoldsTheWorkAtASite(t *testing.T) {
	simulator, entry := serveSimulator(t, federation.Settings{"row_count": 3000, "service_time": "20ms"})
	node := newEngine(t, startSite(t, 1, entry).entries...)
	request := api.SearchRequest{Query: "zebra"}
	for _, name := range []string{"first page", "bookmark"} {
		earlierCount := simulator.GetCounters().Requests
		ctx, recorder := profile.StartPage(t.Context())
		page, err := node.Search(ctx, engine.Caller{}, &request)
		require.NoError(t, err)
		request = api.SearchRequest{PageToken: page.PageToken}
		page.Release()
		described := recorder.BuildProfile()
		require.Len(t, described.Sources, 1, name)
		work := described.Sources[0]
		assert.Equal(t, simulator.GetCounters().Requests-earlierCount, work.Requests, name)
		assert.EqualValues(t, 1, work.RoundTrips, name)
		assert.Positive(t, work.Bytes, name)
		assert.GreaterOrEqual(t, work.WaitMS, 20.0, name)
		assert.GreaterOrEqual(t, work.EndMS, work.WaitMS, name)
	}
}
