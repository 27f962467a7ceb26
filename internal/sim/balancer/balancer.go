// Package balancer is an HTTP load balancer with no affinity. Engine requests are idempotent, so it repeats a
// request on another node when a node fails before its reply is complete.
package balancer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
	"github.com/fedsearch/fedsearch/internal/sim/httpserve"
)

const (
	// maxReplayBytes exceeds the engine's limit on a request body. A larger body goes to one node, which refuses it.
	maxReplayBytes = 2 << 20
	// maxIdleConnections keeps a connection for each of thousands of requests in flight to one node.
	maxIdleConnections = 10_000
	copyBufferBytes    = 32 << 10
	streamContentType  = "application/x-ndjson"
)

type balancer struct {
	nodes     []*node
	transport *http.Transport
}

// New returns a handler that forwards each request to a random ready node. addresses holds at least one HOST:PORT.
// The nodes are probed until ctx is done.
func New(ctx context.Context, addresses []string) http.Handler {
	b := &balancer{transport: &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true}}
	context.AfterFunc(ctx, b.transport.CloseIdleConnections)
	for _, address := range addresses {
		b.nodes = append(b.nodes, startNode(ctx, address, b.transport))
	}
	return &httputil.ReverseProxy{
		// The Host header stays as the client sent it. RoundTrip sets the address.
		Rewrite:    func(request *httputil.ProxyRequest) { request.SetXForwarded() },
		Transport:  b,
		BufferPool: &bufferPool{},
		ErrorLog:   log.New(io.Discard, "", 0),
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, err error) {
			writer.Header().Set("Retry-After", "1")
			http.Error(writer, fmt.Sprintf("no engine node answered: %v", err), http.StatusServiceUnavailable)
		},
	}
}

// Serve serves New(ctx, addresses) on listener until ctx is done.
func Serve(ctx context.Context, listener net.Listener, addresses []string) error {
	return httpserve.ServeUntilDone(ctx, &http.Server{Handler: New(ctx, addresses)}, rawconn.WrapListener(listener))
}

// RoundTrip tries each node at most once, the ready ones first.
func (b *balancer) RoundTrip(request *http.Request) (response *http.Response, err error) {
	var body []byte
	if request.Body != nil {
		body, err = io.ReadAll(io.LimitReader(request.Body, maxReplayBytes))
		if err != nil {
			return nil, err
		}
	}
	for _, target := range b.shuffleNodes() {
		response, err = b.forwardRequest(target, request, body)
		if err == nil || request.Context().Err() != nil || len(body) == maxReplayBytes {
			break
		}
		target.isReady.Store(false)
	}
	return response, err
}

func (b *balancer) shuffleNodes() []*node {
	ordered := make([]*node, len(b.nodes))
	front, back := 0, len(ordered)-1
	for _, index := range rand.Perm(len(b.nodes)) {
		if b.nodes[index].isReady.Load() {
			ordered[front] = b.nodes[index]
			front++
		} else {
			ordered[back] = b.nodes[index]
			back--
		}
	}
	return ordered
}

// forwardRequest reads the whole reply before it returns, unless the reply is a stream.
func (b *balancer) forwardRequest(target *node, request *http.Request, body []byte) (*http.Response, error) {
	ctx, cancel := target.bindContext(request.Context())
	attempt := request.WithContext(ctx)
	url := *request.URL
	url.Scheme = "http"
	url.Host = target.address
	attempt.URL = &url
	if len(body) == maxReplayBytes {
		attempt.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), request.Body))
	} else if request.Body != nil {
		attempt.Body = io.NopCloser(bytes.NewReader(body))
	}
	response, err := b.transport.RoundTrip(attempt)
	if err != nil {
		cancel()
		return nil, err
	}
	if strings.HasPrefix(response.Header.Get("Content-Type"), streamContentType) {
		context.AfterFunc(request.Context(), cancel)
		return response, nil
	}
	defer cancel()
	if err := bufferBody(response); err != nil {
		return nil, err
	}
	return response, nil
}

var replyBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// pooledBody returns its buffer to replyBuffers when it is closed.
type pooledBody struct{ *bytes.Buffer }

func (p *pooledBody) Close() error {
	if p.Buffer != nil {
		p.Reset()
		replyBuffers.Put(p.Buffer)
		p.Buffer = nil
	}
	return nil
}

func bufferBody(response *http.Response) error {
	body := &pooledBody{replyBuffers.Get().(*bytes.Buffer)}
	_, err := body.ReadFrom(response.Body)
	err = errors.Join(err, response.Body.Close())
	if err != nil {
		return err
	}
	response.Body, response.ContentLength = body, int64(body.Len())
	return nil
}

// bufferPool implements httputil.BufferPool.
type bufferPool struct{ pool sync.Pool }

func (p *bufferPool) Get() []byte {
	if buffer, ok := p.pool.Get().(*[copyBufferBytes]byte); ok {
		return buffer[:]
	}
	return make([]byte, copyBufferBytes)
}

func (p *bufferPool) Put(buffer []byte) { p.pool.Put((*[copyBufferBytes]byte)(buffer)) }
