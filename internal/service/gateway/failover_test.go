package gateway_test

import (
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/source"
)

// checkFirstPages reads pageCount first pages at once.
func checkFirstPages(t *testing.T, node *engine.Engine, pageCount int, expected []string) {
	var pages sync.WaitGroup
	for range pageCount {
		pages.Go(func() {
			current := newWalk(node, "*", api.OrderNewest, len(expected))
			if assert.NoError(t, current.readPage(t.Context())) {
				assert.Equal(t, expected, current.rows)
			}
		})
	}
	pages.Wait()
}

func TestFaultyReplicaFailsNoPageAndIsAvoidedUntilItRecovers(t *testing.T) {
	_, entry := serveSimulator(t, federation.Settings{"row_count": 100})
	expected := newWalk(newEngine(t, entry), "*", api.OrderNewest, 10).readRows(t, 10)
	closed := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(closed.Close)
	unreachableEntry := regexp.MustCompile(`(?m)^url: .*$`).ReplaceAllString(nameLinePattern.ReplaceAllString(entry, "name: a"), "url: "+closed.URL)
	isolated, err := loadGateway(t, "", unreachableEntry, io.Discard)
	require.NoError(t, err)
	for name, fault := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"closes connections": func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
		"is behind a failing proxy": func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			writer.WriteHeader(http.StatusBadGateway)
		},
		"rejects the token": func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			writer.WriteHeader(http.StatusUnauthorized)
		},
		"does not reach the source": func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			isolated.ServeHTTP(writer, request)
		},
		"is slow": func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
			recorder := httptest.NewRecorder()
			next.ServeHTTP(recorder, request)
			writer.Header().Set("Content-Type", recorder.Header().Get("Content-Type"))
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(250 * time.Millisecond)
			_, _ = recorder.Body.WriteTo(writer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			remote := startSite(t, 2, entry)
			node := newEngine(t, remote.entries...)
			var isFaulty atomic.Bool
			var countByReplica [2]atomic.Int64
			isFaulty.Store(true)
			remote.intercept.Store(new(func(replicaIndex int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if countByReplica[replicaIndex].Add(1); replicaIndex == 0 && isFaulty.Load() {
					fault(writer, request, next)
				} else {
					next.ServeHTTP(writer, request)
				}
			}))
			// readUntil reads pages until replica 0 gets that many of 40 requests.
			readUntil := func(minCount, maxCount int64) {
				for deadline := time.Now().Add(time.Minute); !t.Failed(); {
					require.True(t, time.Now().Before(deadline), "replica 0 never got %d to %d requests", minCount, maxCount)
					countByReplica[0].Store(0)
					checkFirstPages(t, node, 40, expected)
					if count := countByReplica[0].Load(); count >= minCount && count <= maxCount {
						return
					}
					time.Sleep(50 * time.Millisecond)
				}
			}
			checkFirstPages(t, node, 100, expected) // They exceed the budget of retries.
			readUntil(0, 2)
			isFaulty.Store(false)
			readUntil(10, 40)
		})
	}
}

func TestReplicaThatIsDownHidesNoScopeAndIsDiagnosed(t *testing.T) {
	t.Parallel()
	_, entry := serveSimulator(t, federation.Settings{"row_count": 10})
	running := startGateway(t, "", entry)
	down := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) }))
	t.Cleanup(down.Close)
	connector := openConnector(t, printEntry(t, running.Gateway, running.url, down.URL))
	diagnoser, _ := source.As[source.Diagnoser](connector)
	findings := diagnoser.Diagnose(t.Context(), nil)
	require.Len(t, findings, 1)
	assert.Contains(t, findings[0].Message, "replica "+down.Listener.Addr().String())
	fetcher, canFetch := source.As[source.ScopeFetcher](connector)
	require.True(t, canFetch)
	for range 20 {
		_, isCurrent := fetcher.FetchScope(t.Context())
		require.True(t, isCurrent)
	}
}

func TestLossyLinkGetsStripesAndChangesNoRow(t *testing.T) {
	_, entry := serveSimulator(t, federation.Settings{"row_count": 300})
	expected := newWalk(newEngine(t, entry), "*", api.OrderNewest, 100).readRows(t, math.MaxInt)
	opened, err := loadGateway(t, "source_timeout: 1m", entry, io.Discard)
	require.NoError(t, err)
	var stripeCount atomic.Int64
	listener := listen(t, link.Settings{RoundTrip: 60 * time.Millisecond, LossPercent: 1})
	serveSource(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.RawQuery, "&k=") {
			stripeCount.Add(1)
		}
		opened.ServeHTTP(writer, request)
	}), listener, "")
	node := newEngine(t, printEntry(t, opened, "http://"+listener.Addr().String()))
	var walkers sync.WaitGroup
	deadline := time.Now().Add(time.Minute)
	for range 8 {
		walkers.Go(func() {
			for stripeCount.Load() < 200 && assert.True(t, time.Now().Before(deadline)) && !t.Failed() {
				assert.Equal(t, expected, walkToEnd(t, newWalk(node, "*", api.OrderNewest, 100)))
			}
		})
	}
	walkers.Wait()
}

func TestStreamThatAReplicaWithAnEarlierFileRefusesIsReadFromAnother(t *testing.T) {
	t.Parallel()
	entry := serveCorpus(t).formatYAML(t)
	remote := startSite(t, 3, entry, entry)
	earlier, err := loadGateway(t, "", nameLinePattern.ReplaceAllString(entry, "name: a"), io.Discard)
	require.NoError(t, err)
	var currentCount atomic.Int64
	remote.intercept.Store(new(func(replicaIndex int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if int64(replicaIndex) >= currentCount.Load() {
			next = earlier
		}
		next.ServeHTTP(writer, request)
	}))
	node := newEngine(t, remote.entries...)
	for _, order := range allOrders {
		currentCount.Store(1)
		expected := newWalk(newEngine(t, entry, entry), "kickback", order, 1000).readRows(t, math.MaxInt)
		assert.Equal(t, expected, newWalk(node, "kickback", order, 5).readRows(t, math.MaxInt), order)
		currentCount.Store(0)
		err := newWalk(node, "kickback", order, 5).readPage(t.Context())
		assert.True(t, isReconfigured(err), "%v", err)
	}
}

func TestRefusedStreamIsReadFromAReplicaThatHasJustFailed(t *testing.T) {
	t.Parallel()
	entry := serveCorpus(t).formatYAML(t)
	earlier, err := loadGateway(t, "", nameLinePattern.ReplaceAllString(entry, "name: a"), io.Discard)
	require.NoError(t, err)
	expected := newWalk(newEngine(t, entry, entry), "kickback", api.OrderNewest, 5).readRows(t, 5)
	for name, fault := range map[string]http.HandlerFunc{
		"closes its connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"cuts its reply": func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/vnd.fedsearch.site")
			_ = http.NewResponseController(writer).Flush()
			panic(http.ErrAbortHandler)
		},
	} {
		t.Run(name, func(t *testing.T) {
			remote := startSite(t, 2, entry, entry)
			var isFaulty atomic.Bool
			isFaulty.Store(true)
			remote.intercept.Store(new(func(replicaIndex int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if replicaIndex > 0 {
					next = earlier
				} else if isFaulty.Load() {
					next = fault
				}
				next.ServeHTTP(writer, request)
			}))
			node := newEngine(t, remote.entries...)
			err := newWalk(node, "kickback", api.OrderNewest, 5).readPage(t.Context())
			require.Error(t, err)
			assert.Equal(t, name == "closes its connection", isReconfigured(err), "%v", err)
			isFaulty.Store(false)
			actual := newWalk(node, "kickback", api.OrderNewest, 5).readRows(t, 5)
			assert.Equal(t, expected, actual)
		})
	}
}
