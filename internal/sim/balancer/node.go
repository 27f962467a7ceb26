package balancer

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	probeInterval = 250 * time.Millisecond
	// probeTimeout is how long a paused node holds its requests before they move to another node.
	probeTimeout = 2 * time.Second
)

// node is one engine. A node that is not ready still gets the requests that every ready node has failed.
type node struct {
	address string
	isReady atomic.Bool
	// session is replaced, and the old one canceled, when a probe times out.
	session atomic.Pointer[session]
}

type session struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func startNode(ctx context.Context, address string, transport http.RoundTripper) *node {
	n := &node{address: address}
	n.isReady.Store(true)
	n.restartSession()
	go func() {
		for ticks := time.Tick(probeInterval); ctx.Err() == nil; <-ticks {
			n.probeReadiness(ctx, transport)
		}
	}()
	return n
}

// restartSession cancels the requests in flight to the node.
func (n *node) restartSession() {
	ctx, cancel := context.WithCancel(context.Background())
	if previous := n.session.Swap(&session{ctx, cancel}); previous != nil {
		previous.cancel()
	}
}

// bindContext returns a context that is also canceled when the node stops answering probes.
func (n *node) bindContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	stop := context.AfterFunc(n.session.Load().ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// probeReadiness leaves the requests of a draining node alone: it answers the probe, and will answer them.
func (n *node) probeReadiness(ctx context.Context, transport http.RoundTripper) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	n.isReady.Store(IsReady(ctx, transport, "http://"+n.address+"/readyz"))
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		n.restartSession()
	}
}

// IsReady reports whether a GET of url answers 200.
func IsReady(ctx context.Context, transport http.RoundTripper, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body) // Reading to the end keeps the connection.
	return response.StatusCode == http.StatusOK
}
