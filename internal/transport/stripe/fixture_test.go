package stripe

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/transport/httppool"
)

const (
	testRequestBytes    = 700
	warmConnectionCount = 12
	testTimeout         = 20 * time.Second
	testToken           = "Bearer 0123456789012345678901234567890123456789012345678"
)

// testRequest asks for byteCount pseudo-random bytes, in writeCount writes.
type testRequest struct {
	seed                  uint64
	byteCount, writeCount int
}

func (r testRequest) encode() []byte {
	body := fmt.Appendf(nil, "%d %d %d ", r.seed, r.byteCount, r.writeCount)
	return append(body, make([]byte, testRequestBytes-len(body))...)
}

func (r testRequest) generateReply() []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], r.seed)
	reply := make([]byte, r.byteCount)
	_, _ = rand.NewChaCha8(seed).Read(reply)
	return reply
}

type testServer struct {
	*httptest.Server
	table                                   atomic.Pointer[Table]
	executionCount, dialCount, primingCount atomic.Int64
	// isBehindProxy hides the sockets from Table.StatePath.
	isBehindProxy atomic.Bool
	// intercept, if set, serves the requests for stripes in place of next.
	intercept atomic.Pointer[func(writer http.ResponseWriter, request *http.Request, next http.HandlerFunc)]
}

func (s *testServer) execute(writer http.ResponseWriter, request *http.Request) {
	s.executionCount.Add(1)
	var asked testRequest
	body, _ := io.ReadAll(request.Body)
	if _, err := fmt.Sscan(string(body), &asked.seed, &asked.byteCount, &asked.writeCount); err != nil {
		http.Error(writer, "malformed", http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "application/vnd.fedsearch.site")
	parts := slices.Collect(slices.Chunk(asked.generateReply(), asked.byteCount/asked.writeCount+1))
	for index, part := range parts {
		time.Sleep(time.Millisecond)
		if _, err := writer.Write(part); err != nil || index+1 < len(parts) && http.NewResponseController(writer).Flush() != nil {
			return
		}
	}
}

func (s *testServer) serveStripe(writer http.ResponseWriter, request *http.Request) {
	if err := s.table.Load().Serve(writer, request, s.execute); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	}
}

func (s *testServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch intercept := s.intercept.Load(); {
	case request.Method == http.MethodHead:
		s.primingCount.Add(1)
	case request.URL.Path != "/stripe":
		s.execute(writer, request)
	case intercept != nil:
		(*intercept)(writer, request, s.serveStripe)
	default:
		s.serveStripe(writer, request)
	}
}

func startServer(t testing.TB, listener net.Listener, hasTLS bool) *testServer {
	s := &testServer{}
	s.table.Store(NewTable(4096))
	countDial := func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			s.dialCount.Add(1)
		}
	}
	attachSocket := func(ctx context.Context, socket net.Conn) context.Context {
		if s.isBehindProxy.Load() {
			return ctx
		}
		return AttachSocket(ctx, socket)
	}
	s.Server = &httptest.Server{Listener: listener, Config: &http.Server{Handler: s.table.Load().StatePath(s), ConnContext: attachSocket, ConnState: countDial, ErrorLog: log.New(io.Discard, "", 0)}}
	if hasTLS {
		s.EnableHTTP2, s.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
		s.StartTLS()
	} else {
		s.Start()
	}
	t.Cleanup(func() { _ = s.Config.Close() })
	return s
}

type testClient struct {
	*Server
	wholePool *httppool.Client
	address   *url.URL
	// maxBytes is that of each Request.
	maxBytes int
}

func newTestClient(t testing.TB, server *httptest.Server) *testClient {
	address, err := url.Parse(server.URL + "/")
	require.NoError(t, err)
	options := httppool.Options{URL: address, WarmConnections: warmConnectionCount, MaxConnections: 8192, PrimingURL: address.JoinPath("healthz")}
	if server.TLS != nil {
		options.TLSConfig = server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		options.TLSConfig.ServerName, options.TLSConfig.ClientSessionCache = "example.com", tls.NewLRUClientSessionCache(0)
	}
	c := &testClient{wholePool: httppool.New(options), address: address, maxBytes: 20_000}
	go c.wholePool.KeepWarm(t.Context())
	link, pool := NewLink(200*time.Millisecond), c.wholePool.NewHTTP1Client()
	link.path.load, link.path.sharedLoss = &loadMeter{}, &sharedLossMeter{}
	c.Server = link.AddServer(pool, func(ctx context.Context, query string, header http.Header, body []byte) (*http.Response, error) {
		return c.postBody(ctx, pool, "/stripe", query, header, body)
	})
	t.Cleanup(link.Close)
	t.Cleanup(c.wholePool.Close)
	return c
}

func (c *testClient) postBody(ctx context.Context, pool *httppool.Client, path, query string, header http.Header, body []byte) (*http.Response, error) {
	target := *c.address
	target.Path, target.RawQuery = path, query
	header = header.Clone()
	header.Set("Authorization", testToken)
	response, err := pool.Send(ctx, &httppool.Request{Method: http.MethodPost, URL: &target, Header: header, Body: body})
	if err != nil || response.StatusCode == http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	detail, _ := io.ReadAll(response.Body)
	return nil, fmt.Errorf("HTTP status %d: %s", response.StatusCode, detail)
}

func (c *testClient) sendBody(ctx context.Context, body []byte) (*http.Response, error) {
	header := http.Header{"Content-Type": {"application/vnd.fedsearch.site"}, "Accept-Encoding": {"identity"}, "User-Agent": {"fedsearch"}}
	return c.Send(ctx, &Request{Header: header, Body: body, MaxBytes: c.maxBytes, IsInsideWrite: func() bool { return true }, PostWhole: func(ctx context.Context) (*http.Response, error) {
		return c.postBody(ctx, c.wholePool, "/whole", "", header, body)
	}})
}

// fetchReply fails the test if the reply ends without an error and is not the expected one.
func (c *testClient) fetchReply(t testing.TB, asked testRequest) error {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	response, err := c.sendBody(ctx, asked.encode())
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	assert.True(t, err != nil || bytes.Equal(asked.generateReply(), reply), "the reply to %+v has %d other bytes", asked, len(reply))
	return err
}
