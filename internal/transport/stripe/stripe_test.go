package stripe

import (
	"bytes"
	"context"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

const pollInterval = 5 * time.Millisecond

func startLocalServer(t *testing.T, hasTLS bool) (*testServer, *testClient) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := startServer(t, listener, hasTLS)
	return server, newTestClient(t, server.Server)
}

// fetchStripes is fetchReply in stripes of shape, whatever the link has seen.
func (c *testClient) fetchStripes(ctx context.Context, shape Shape, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	first := reference{id: generateID() + generateID() + generateID(), shape: shape, flushDelay: time.Millisecond}
	first.spacing = time.Duration(shape.ParityCount%2) * time.Millisecond
	response, err := c.sendStripes(ctx, &Request{Header: http.Header{}, Body: body, MaxBytes: 1}, first)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func (t *Table) countLiveReplies() (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, reply := range t.replyByKey {
		if reply != nil {
			count++
		}
	}
	return count
}

// hasDataStripes reports whether enough requests have joined the reply of request.
func (t *Table) hasDataStripes(request *http.Request) bool {
	asked, _ := parseReference(request.URL.RawQuery)
	reply := t.findReply(request, asked)
	if reply == nil {
		return true
	}
	reply.mutex.Lock()
	defer reply.mutex.Unlock()
	return reply.joinedCount >= asked.shape.DataCount
}

func waitUntilRepliesEnd(t *testing.T, table *Table) {
	require.Eventually(t, func() bool { return table.countLiveReplies() == 0 }, testTimeout, pollInterval)
}

// faultyWriter calls fault before the write that would exceed remainingBytes.
type faultyWriter struct {
	http.ResponseWriter
	remainingBytes int
	fault          func() error
}

func (w *faultyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *faultyWriter) Write(data []byte) (int, error) {
	if w.remainingBytes -= len(data); w.remainingBytes < 0 {
		if err := w.fault(); err != nil {
			return 0, err
		}
	}
	return w.ResponseWriter.Write(data)
}

func getStripeIndex(request *http.Request) int {
	asked, _ := parseReference(request.URL.RawQuery)
	return asked.index
}

func TestReplyNeedsNoMoreThanItsDataStripes(t *testing.T) {
	t.Parallel()
	server, client := startLocalServer(t, true)
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 40 {
		shape := Shape{DataCount: 1 + random.IntN(maxDataCount), ParityCount: random.IntN(maxParityCount + 1)}
		asked := testRequest{seed: random.Uint64(), byteCount: random.IntN(1 << random.IntN(22)), writeCount: 1 + random.IntN(5)}
		// A stripe that joins before the sound ones, or gets maxLagBytes ahead of them, can become one that the reply needs.
		faultyIndexes := random.Perm(shape.countStripes())[:shape.ParityCount]
		faultBytes := random.IntN(min(1+asked.byteCount/shape.DataCount, maxLagBytes/2))
		resume := make(chan struct{})
		var requests sync.WaitGroup
		requests.Add(shape.countStripes())
		server.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, next http.HandlerFunc) {
			defer requests.Done()
			rank := slices.Index(faultyIndexes, getStripeIndex(request))
			for rank >= 0 && !server.table.Load().hasDataStripes(request) {
				time.Sleep(time.Millisecond)
			}
			switch {
			case rank < 0:
			case (rank+trial)%3 == 0: // The request is late.
				<-resume
			case (rank+trial)%3 == 1:
				writer = &faultyWriter{writer, faultBytes, func() error { <-resume; return nil }}
			default:
				writer = &faultyWriter{writer, faultBytes, func() error { return io.ErrClosedPipe }}
			}
			next(writer, request)
		}))
		reply, err := client.fetchStripes(t.Context(), shape, asked.encode())
		close(resume)
		require.NoError(t, err, "trial %d, %+v, %+v", trial, shape, asked)
		require.True(t, bytes.Equal(asked.generateReply(), reply), "trial %d, %+v, %+v", trial, shape, asked)
		requests.Wait()
		require.EqualValues(t, trial+1, server.executionCount.Load())
	}
	waitUntilRepliesEnd(t, server.table.Load())
}

func TestReplyWithTooFewStripesIsAnError(t *testing.T) {
	t.Parallel()
	server, client := startLocalServer(t, false)
	for _, faultBytes := range []int{0, 100_000} {
		server.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, next http.HandlerFunc) {
			if getStripeIndex(request) >= 2 {
				writer = &faultyWriter{writer, faultBytes, func() error { return io.ErrClosedPipe }}
			}
			next(writer, request)
		}))
		_, err := client.fetchStripes(t.Context(), Shape{3, 1}, testRequest{byteCount: 1 << 20, writeCount: 2}.encode())
		require.Error(t, err)
		waitUntilRepliesEnd(t, server.table.Load())
	}
}

func TestReplyWhoseStripeMissesTheJoinTimeoutIsSentWhole(t *testing.T) {
	t.Parallel()
	server, client := startLocalServer(t, false)
	server.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, next http.HandlerFunc) {
		if asked, _ := parseReference(request.URL.RawQuery); asked.index == 2 {
			if reply := server.table.Load().findReply(request, asked); reply != nil {
				<-reply.ctx.Done()
			}
		}
		next(writer, request)
	}))
	_, err := client.fetchStripes(t.Context(), Shape{3, 0}, testRequest{byteCount: 1 << 20, writeCount: 2}.encode())
	require.ErrorIs(t, err, errNotJoined)
}

func TestRefusalIsNotDivided(t *testing.T) {
	t.Parallel()
	server, client := startLocalServer(t, false)
	_, err := client.fetchStripes(t.Context(), Shape{3, 2}, []byte("?"))
	require.EqualError(t, err, "HTTP status 400: malformed\n")
	assert.EqualValues(t, 1, server.executionCount.Load())
}

func TestStripeGoesOnlyToTheCallerOfItsReply(t *testing.T) {
	t.Parallel()
	table, started, resume := NewTable(4096), make(chan struct{}), make(chan struct{})
	var executionCount atomic.Int64
	serve := func(ctx context.Context, index int, token, body string) string {
		asked := reference{id: "0123456789abcdef", shape: Shape{1, 2}, index: index}
		request, recorder := httptest.NewRequestWithContext(ctx, http.MethodPost, "/?"+asked.formatQuery(), bytes.NewBufferString(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", token)
		err := table.Serve(recorder, request, func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, "rows of "+token)
			if executionCount.Add(1) == 1 {
				close(started)
				<-resume
			}
		})
		if err != nil {
			return err.Error()
		}
		return recorder.Body.String()
	}
	first := make(chan string)
	go func() { first <- serve(t.Context(), 0, "dana", "query") }()
	<-started
	assert.Empty(t, serve(t.Context(), 1, "dana", "another query"))
	assert.Empty(t, serve(t.Context(), 0, "dana", "query"), "a repeated request")
	assert.Contains(t, serve(t.Context(), 0, "erik", "query"), "rows of erik")
	close(resume)
	assert.Contains(t, <-first, "rows of dana")
	assert.Empty(t, serve(t.Context(), 2, "dana", "query"), "a request after the end of the first")
	assert.EqualValues(t, 2, executionCount.Load())
	waitUntilRepliesEnd(t, table)
}

func TestExecutionEndsWithItsRequests(t *testing.T) {
	t.Parallel()
	table := NewTable(4096)
	ctx, cancel := context.WithCancel(t.Context())
	query := reference{id: "0123456789abcdef", shape: Shape{2, 2}}.formatQuery()
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/?"+query, bytes.NewBufferString("query"))
	require.NoError(t, table.Serve(httptest.NewRecorder(), request, func(writer http.ResponseWriter, executed *http.Request) {
		cancel()
		<-executed.Context().Done()
		_, err := writer.Write([]byte("row"))
		assert.ErrorIs(t, err, context.Canceled)
	}))
	waitUntilRepliesEnd(t, table)
}

// startLosing makes the link of c act as after a loss.
func (c *testClient) startLosing() {
	c.link.mutex.Lock()
	defer c.link.mutex.Unlock()
	c.link.path.recordLoad(0)
	c.link.path.parityReplyCount, c.link.path.suspensionEndTime = maxReplyCount, time.Time{}
}

func TestCleanLinkOpensNoConnectionForStripes(t *testing.T) {
	t.Parallel()
	server, client := startLocalServer(t, false)
	server.intercept.Store(new(func(http.ResponseWriter, *http.Request, http.HandlerFunc) { t.Error("a stripe was requested") }))
	client.link.path.addRoundTrip(time.Millisecond, time.Now()) // On a busy machine, the first reply could suggest a distant server.
	client.link.inspectPath = func(net.Conn) rawconn.Path { return rawconn.Path{MinRoundTrip: minRoundTrip - 1} }
	for range 50 {
		require.NoError(t, client.fetchReply(t, testRequest{byteCount: 50_000, writeCount: 2}))
	}
	client.link.ExpectPeakBytes(50_000)
	size, _ := client.pool.Reserve(0, 0)
	assert.Zero(t, size)
}

func TestDistantServerGetsStripesWithoutALateReply(t *testing.T) {
	t.Parallel()
	server, client := startLocalServer(t, false)
	client.link.inspectPath = func(net.Conn) rawconn.Path { return rawconn.Path{MinRoundTrip: minRoundTrip} }
	client.link.path.addRoundTrip(time.Millisecond, time.Now()) // On a busy machine, the first reply could suggest a loss.
	var hasStripes atomic.Bool
	server.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, next http.HandlerFunc) {
		if asked, _ := parseReference(request.URL.RawQuery); !asked.isProbe {
			assert.Equal(t, Shape{DataCount: 2}, asked.shape)
			hasStripes.Store(true)
		}
		next(writer, request)
	}))
	for deadline := time.Now().Add(testTimeout); !hasStripes.Load(); {
		require.True(t, time.Now().Before(deadline))
		require.NoError(t, client.fetchReply(t, testRequest{byteCount: client.maxBytes, writeCount: 2}))
	}
}

func TestSpareConnectionsHaveHadARequest(t *testing.T) {
	t.Parallel()
	server, client := startLocalServer(t, true)
	require.Eventually(t, func() bool {
		size, _ := client.pool.Reserve(2*warmConnectionCount, math.MaxInt)
		return size.OpenCount == 2*warmConnectionCount
	}, testTimeout, pollInterval)
	assert.GreaterOrEqual(t, server.primingCount.Load(), int64(2*warmConnectionCount))
}

func TestWarmConnectionsHaveHadARequest(t *testing.T) {
	t.Parallel()
	server, _ := startLocalServer(t, false)
	require.Eventually(t, func() bool { return server.primingCount.Load() >= warmConnectionCount }, testTimeout, pollInterval)
}

func TestDialsHaveABudget(t *testing.T) {
	t.Parallel()
	_, client := startLocalServer(t, false)
	client.link.mutex.Lock()
	defer client.link.mutex.Unlock()
	client.maxStripeCount, client.peakCount = 1000, 1000
	for range 2 * loadSampleCount {
		client.link.path.recordLoad(time.Minute)
	}
	client.resizePool()
	require.Zero(t, client.spentDials, "the server is slow")
	for range 2 * loadSampleCount {
		client.link.path.recordLoad(0)
	}
	for client.spentDials < dialBurst { // Other tests share the budget of the process.
		client.resizePool()
	}
	require.Eventually(t, func() bool { return client.resizePool() >= dialBurst }, testTimeout, pollInterval)
	assert.InDelta(t, dialBurst, client.spentDials, 0)
	assert.Equal(t, dialBurst, client.resizePool())
}

func TestBalancerThatSeparatesStripesFailsNoReply(t *testing.T) {
	t.Parallel()
	server, client := startLocalServer(t, false)
	var isBalanced atomic.Bool
	var requestCount, stripeCount, probeRequestCount atomic.Int64
	other := NewTable(4096)
	server.intercept.Store(new(func(writer http.ResponseWriter, request *http.Request, next http.HandlerFunc) {
		if request.URL.Query().Has("probe") {
			probeRequestCount.Add(1)
		} else {
			stripeCount.Add(1)
		}
		if isBalanced.Load() && requestCount.Add(1)%2 == 0 {
			assert.NoError(t, other.Serve(writer, request, server.execute))
		} else {
			next(writer, request)
		}
	}))
	fetchUntil := func(condition func() bool) {
		for deadline := time.Now().Add(testTimeout); !condition(); {
			require.True(t, time.Now().Before(deadline))
			client.startLosing()
			require.NoError(t, client.fetchReply(t, testRequest{byteCount: 20_000, writeCount: 2}))
		}
	}
	fetchUntil(func() bool { return stripeCount.Load() > 20 })
	isBalanced.Store(true)
	fetchUntil(func() bool { return probeRequestCount.Load() >= 2*probeCount })
	earlierCount := server.executionCount.Load()
	fetchCount := int64(0)
	fetchUntil(func() bool { fetchCount++; return fetchCount > 20 })
	assert.Equal(t, earlierCount+20, server.executionCount.Load())
}

func TestShapeStaysWithinItsCost(t *testing.T) {
	for _, test := range []struct {
		requestBytes int
		meanBytes    float64
		needsParity  bool
		expected     Shape
	}{
		{700, 3000, false, Shape{1, 0}}, {700, 0, true, Shape{1, 1}}, {700, 3000, true, Shape{2, 1}}, {700, 8000, true, Shape{3, 2}},
		{700, 20_000, false, Shape{3, 0}}, {700, 20_000, true, Shape{3, 2}}, {3000, 80_000, true, Shape{12, 4}}, {700, 1e7, false, Shape{16, 0}},
	} {
		size := replySize{meanBytes: test.meanBytes, highBytes: 1.5 * test.meanBytes, blockCount: 1}
		assert.Equal(t, test.expected, selectShape(test.requestBytes, size, test.needsParity), "%+v", test)
	}
}

func FuzzParseReference(f *testing.F) {
	f.Add(reference{id: "0123456789abcdef", shape: Shape{5, 2}, index: 6, flushDelay: maxFlushDelay}.formatQuery())
	f.Add("id=0123456789abcdef&k=1&m=0&i=1&d=0&s=0")
	f.Fuzz(func(t *testing.T, query string) {
		if parsed, err := parseReference(query); err == nil && !parsed.isProbe {
			require.Len(t, parsed.shape.encodeBlock([]byte(query)), parsed.shape.countStripes())
			require.True(t, parsed.index >= 0 && parsed.index < parsed.shape.countStripes())
		}
	})
}

func FuzzAssembler(f *testing.F) {
	f.Add([]byte{7, 'a', 'b'}, []byte{7, 'c', 0})
	f.Add([]byte{2, 'a', 1}, []byte{4, 'b', 0xff})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		a := newAssembler(Shape{2, 1}, func(error) {})
		var stripes sync.WaitGroup
		for index, stripe := range [][]byte{first, second} {
			stripes.Go(func() {
				if _, err := a.readStripe(2*index, bytes.NewReader(stripe)); err != nil {
					a.abort(err)
				} else {
					time.AfterFunc(pollInterval, func() { a.abort(io.ErrUnexpectedEOF) })
				}
			})
		}
		reply, err := io.ReadAll(a)
		require.NoError(t, a.Close())
		stripes.Wait()
		require.LessOrEqual(t, len(reply), 2*min(len(first), len(second)))
		require.NotErrorIs(t, err, io.EOF)
	})
}
