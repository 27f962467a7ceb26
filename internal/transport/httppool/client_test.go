package httppool

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
)

type protocol struct {
	name           string
	isTLS, isHTTP2 bool
	// serveHTTP2, if set, replaces the HTTP/2 server, and the server offers HTTP/1.1 too.
	serveHTTP2 func(*http.Server, *tls.Conn, http.Handler)
}

var (
	http1Protocols = []protocol{{name: "http"}, {name: "https", isTLS: true}}
	allProtocols   = append([]protocol{{name: "h2c", isHTTP2: true}, {name: "h2", isTLS: true, isHTTP2: true}}, http1Protocols...)
)

// fixture is a client and its server. The server echoes the body of a request, and first waits for a value
// from resume if the body is "block".
type fixture struct {
	*Client
	server                               *httptest.Server
	url                                  *url.URL
	acceptCount, openCount, requestCount atomic.Int64
	blocked                              chan string
	resume                               chan struct{}
	// intercept, if set, reports whether it has served a request.
	intercept atomic.Pointer[func(http.ResponseWriter, *http.Request) bool]
}

func newFixture(t *testing.T, p protocol, warmConnections, maxConnections int) *fixture {
	f := &fixture{blocked: make(chan string, 1000), resume: make(chan struct{})}
	f.server = &httptest.Server{Listener: loopback.Listen(t), Config: &http.Server{Handler: f}}
	f.server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			f.acceptCount.Add(1)
			f.openCount.Add(1)
		case http.StateClosed:
			f.openCount.Add(-1)
		}
	}
	f.server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 100}
	options := Options{UnencryptedHTTP2: p.isHTTP2, WarmConnections: warmConnections, MaxConnections: maxConnections, DialTimeout: time.Minute}
	if p.serveHTTP2 != nil {
		f.server.TLS = &tls.Config{NextProtos: []string{protocolHTTP2, protocolHTTP1}}
		f.server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){protocolHTTP2: p.serveHTTP2}
	}
	if p.isTLS {
		f.server.EnableHTTP2 = p.isHTTP2
		f.server.StartTLS()
		options.TLSConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		options.TLSConfig.RootCAs.AddCert(f.server.Certificate())
	} else {
		f.server.Config.Protocols = new(http.Protocols)
		f.server.Config.Protocols.SetHTTP1(!p.isHTTP2)
		f.server.Config.Protocols.SetUnencryptedHTTP2(p.isHTTP2)
		f.server.Start()
	}
	f.url = &url.URL{Scheme: strings.Split(f.server.URL, ":")[0], Host: f.server.Listener.Addr().String(), Path: "/"}
	options.URL = f.url
	f.Client = New(options)
	t.Cleanup(f.server.Close)
	t.Cleanup(f.Close)
	return f
}

func (f *fixture) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	f.requestCount.Add(1)
	if intercept := f.intercept.Load(); intercept != nil && (*intercept)(writer, request) {
		return
	}
	body, _ := io.ReadAll(request.Body)
	if string(body) == "block" {
		f.blocked <- request.RemoteAddr
		select {
		case <-f.resume:
		case <-request.Context().Done():
		}
	}
	writer.Header().Set("Protocol", request.Proto)
	_, _ = writer.Write(body)
}

func post(ctx context.Context, client *Client, address *url.URL, body string) (string, error) {
	response, err := client.Send(ctx, &Request{Method: http.MethodPost, URL: address, Header: http.Header{}, Body: []byte(body)})
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	return string(reply), err
}

func (f *fixture) assertEcho(t *testing.T, body string) {
	t.Helper()
	reply, err := post(t.Context(), f.Client, f.url, body)
	if assert.NoError(t, err) {
		assert.Equal(t, body, reply)
	}
}

func (f *fixture) getIdleCount() int {
	f.http1.mutex.Lock()
	defer f.http1.mutex.Unlock()
	f.http2.mutex.Lock()
	defer f.http2.mutex.Unlock()
	return len(f.http1.idle) + len(f.http1.fastIdle) + f.http2.countUsable()
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 20*time.Second, time.Millisecond)
}

func runProtocols(t *testing.T, protocols []protocol, test func(*testing.T, protocol)) {
	for _, p := range protocols {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			test(t, p)
		})
	}
}

func TestPostReusesOneConnectionOfTheNegotiatedProtocol(t *testing.T) {
	runProtocols(t, allProtocols, func(t *testing.T, p protocol) {
		f := newFixture(t, p, 0, 10)
		response, err := f.Send(t.Context(), &Request{Method: http.MethodPost, URL: f.url, Header: http.Header{}})
		require.NoError(t, err)
		assert.Equal(t, p.isHTTP2, response.Header.Get("Protocol") == "HTTP/2.0")
		require.NoError(t, response.Body.Close())
		waitUntil(t, func() bool { return f.getIdleCount() == 1 })

		acceptCount := f.acceptCount.Load()
		for _, length := range []int{0, 1, 5000, 300_000, 1} {
			f.assertEcho(t, strings.Repeat("x", length))
		}
		assert.Equal(t, acceptCount, f.acceptCount.Load())
	})
}

func TestKeepWarmOpensAndReplacesConnectionsWithoutRequests(t *testing.T) {
	runProtocols(t, allProtocols, func(t *testing.T, p protocol) {
		f := newFixture(t, p, 3, 10)
		go f.KeepWarm(t.Context())
		waitUntil(t, func() bool { return f.getIdleCount() == 3 && f.openCount.Load() == 3 })
		acceptCount := f.acceptCount.Load()
		f.server.CloseClientConnections()
		waitUntil(t, func() bool { return f.acceptCount.Load() >= acceptCount+3 && f.getIdleCount() == 3 })
		assert.Zero(t, f.requestCount.Load())
		f.assertEcho(t, "warm")
	})
}

func TestProfileCountsRequestsBytesAndTheDial(t *testing.T) {
	runProtocols(t, allProtocols, func(t *testing.T, p protocol) {
		f := newFixture(t, p, 0, 10)
		var recorder profile.Source
		for range 3 {
			_, err := post(profile.NewContext(t.Context(), &recorder), f.Client, f.url, "hello")
			require.NoError(t, err)
		}
		totals := recorder.GetTotals()
		assert.Equal(t, []int64{3, 3, 15}, []int64{totals.RequestCount, totals.RoundTripCount, totals.ByteCount})
		assert.Positive(t, totals.ConnectTime)
	})
}

func TestStaleConnectionIsRetried(t *testing.T) {
	runProtocols(t, allProtocols, func(t *testing.T, p protocol) {
		f := newFixture(t, p, 0, 10)
		for range 5 {
			f.assertEcho(t, "hello")
			f.server.CloseClientConnections()
		}
		assert.EqualValues(t, 5, f.requestCount.Load())
	})
}

func TestCancelledRequestKeepsItsConnection(t *testing.T) {
	runProtocols(t, http1Protocols, func(t *testing.T, p protocol) {
		f := newFixture(t, p, 0, 1)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			<-f.blocked
			cancel()
		}()
		_, err := post(ctx, f.Client, f.url, "block")
		require.ErrorIs(t, err, context.Canceled)
		close(f.resume)
		f.assertEcho(t, "the reply of this request, not of the cancelled one")
		assert.EqualValues(t, 1, f.acceptCount.Load())
	})
}

func TestCancelledRequestCanWaitForItsResponse(t *testing.T) {
	f := newFixture(t, protocol{}, 0, 1)
	f.http1.options.WaitsForCancelled = true
	ctx, cancel := context.WithCancel(t.Context())
	var isAnswered atomic.Bool
	go func() {
		<-f.blocked
		cancel()
		time.Sleep(20 * time.Millisecond)
		isAnswered.Store(true)
		close(f.resume)
	}()
	_, err := post(ctx, f.Client, f.url, "block")
	require.ErrorIs(t, err, context.Canceled)
	assert.True(t, isAnswered.Load())
}

func TestAbandonedBodyIsDrainedOnlyIfSmall(t *testing.T) {
	for length, expectedAcceptCount := range map[int]int64{maxDrainBytes / 2: 1, maxDrainBytes * 2: 2} {
		f := newFixture(t, protocol{}, 0, 1)
		response, err := f.Send(t.Context(), &Request{Method: http.MethodPost, URL: f.url, Body: make([]byte, length)})
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		f.assertEcho(t, "next")
		assert.Equal(t, expectedAcceptCount, f.acceptCount.Load())
	}
}

func TestRandomCancellationNeverMixesReplies(t *testing.T) {
	runProtocols(t, allProtocols, func(t *testing.T, p protocol) {
		f := newFixture(t, p, 2, 4)
		go f.KeepWarm(t.Context())
		var workers sync.WaitGroup
		for worker := range 16 {
			workers.Go(func() {
				for index := range 50 {
					body := strings.Repeat(string(rune('a'+worker)), 1+index*100)
					ctx, cancel := context.WithCancel(t.Context())
					time.AfterFunc(time.Duration(index)*20*time.Microsecond, cancel)
					if reply, err := post(ctx, f.Client, f.url, body); err == nil {
						assert.Equal(t, body, reply)
					}
					f.assertEcho(t, body+"!")
				}
			})
		}
		workers.Wait()
		f.Close()
		waitUntil(t, func() bool { return f.openCount.Load() == 0 })
	})
}

// blockRequests starts count requests, waits until the server has them all, and returns their client addresses.
func (f *fixture) blockRequests(t *testing.T, requests *sync.WaitGroup, count int) map[string]bool {
	for range count {
		requests.Go(func() { f.assertEcho(t, "block") })
	}
	addresses := make(map[string]bool)
	for range count {
		addresses[<-f.blocked] = true
	}
	return addresses
}

func TestPoolGrowsAheadOfDemandAndShrinks(t *testing.T) {
	f := newFixture(t, protocol{}, 2, 100)
	go f.KeepWarm(t.Context())
	var requests sync.WaitGroup
	f.blockRequests(t, &requests, 16)
	waitUntil(t, func() bool { return f.getIdleCount() >= 6 })
	close(f.resume)
	requests.Wait()

	for range 2 {
		f.http1.mutex.Lock()
		f.http1.windowEndTime = time.Time{}
		f.http1.mutex.Unlock()
		f.http1.maintain(true, 2)
	}
	waitUntil(t, func() bool { return f.openCount.Load() == 2 })
}

func TestWaitersShareMaxConnections(t *testing.T) {
	f := newFixture(t, protocol{}, 0, 2)
	var requests sync.WaitGroup
	f.blockRequests(t, &requests, 2)
	for range 10 {
		requests.Go(func() { f.assertEcho(t, "queued") })
	}
	close(f.resume)
	requests.Wait()
	assert.EqualValues(t, 2, f.acceptCount.Load())
}

func TestHTTP2UsesAnotherConnectionAndExceedsTheStreamLimit(t *testing.T) {
	f := newFixture(t, protocol{isHTTP2: true}, 2, 10)
	go f.KeepWarm(t.Context())
	waitUntil(t, func() bool { return f.getIdleCount() == 2 })
	var requests sync.WaitGroup
	first := f.blockRequests(t, &requests, 1)
	time.Sleep(batchDuration)
	assert.NotEqual(t, first, f.blockRequests(t, &requests, 1))
	assert.Greater(t, len(f.blockRequests(t, &requests, 300)), 2)
	close(f.resume)
	requests.Wait()
}

func TestRefusedConnectionFailsAtOnce(t *testing.T) {
	runProtocols(t, allProtocols, func(t *testing.T, p protocol) {
		f := newFixture(t, p, 0, 10)
		f.server.Close()
		_, err := post(t.Context(), f.Client, f.url, "")
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}

func TestHeaderWithLineBreakIsRefused(t *testing.T) {
	f := newFixture(t, protocol{}, 0, 1)
	_, err := f.Send(t.Context(), &Request{Method: http.MethodPost, URL: f.url, Header: http.Header{"Authorization": {"a\r\nInjected: b"}}}) //nolint:bodyclose // There is no response.
	require.ErrorIs(t, err, errInvalidHeader)
}

func TestUnusualResponses(t *testing.T) {
	const header = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n"
	for name, test := range map[string]struct {
		response    string
		expectedErr error
	}{
		"body ended by close":  {response: "HTTP/1.0 200 OK\r\n\r\nok"},
		"interim response":     {response: "HTTP/1.1 103 Early Hints\r\n\r\n" + header + "\r\nok"},
		"unsolicited response": {response: header + "\r\nok" + header + "\r\nno"},
		"cut body":             {response: header + "\r\no", expectedErr: io.ErrUnexpectedEOF},
		"endless header":       {response: header + strings.Repeat("A: b\r\n", maxResponseHeaderBytes), expectedErr: errHeaderTooLarge},
		"no response":          {expectedErr: io.EOF},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			if socket, _, err := http.NewResponseController(writer).Hijack(); assert.NoError(t, err) {
				_, _ = io.WriteString(socket, test.response)
				_ = socket.Close()
			}
		}))
		address := &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
		client := New(Options{URL: address, MaxConnections: 1, DialTimeout: time.Minute})
		for range 2 {
			reply, err := post(t.Context(), client, address, "")
			if test.expectedErr == nil {
				require.NoError(t, err, name)
				assert.Equal(t, "ok", reply, name)
			} else {
				require.ErrorIs(t, err, test.expectedErr, name)
			}
		}
		client.Close()
		server.Close()
	}
}

func TestKeepWarmDialsBeforeTheNextPeriodicPass(t *testing.T) {
	f := newFixture(t, protocol{}, 4, 100)
	f.isMaintaining.Store(true)
	go f.KeepWarm(t.Context())
	waitUntil(t, func() bool { return f.getIdleCount() == 4 })
}
