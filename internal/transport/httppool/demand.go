package httppool

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

// spareDialsPerProcessor, in each second, take about a tenth of a processor with TLS. When a process is short of CPU, its requests last
// longer and so its pools grow, and unbounded handshakes would take the remaining CPU.
const spareDialsPerProcessor = 100

var processSpareDials = rate.NewLimiter(rate.Limit(spareDialsPerProcessor*runtime.GOMAXPROCS(0)), spareDialsPerProcessor*runtime.GOMAXPROCS(0))

// NewHTTP1Client returns a further client for the origin of c, in which each request has a connection of its own. It keeps only the
// connections that its demand needs. All such clients share a budget for the dials ahead of demand.
//
// Each spare connection first sends a HEAD request to primingURL, because servers soon close one that has had no request.
func (c *Client) NewHTTP1Client(primingURL *url.URL) *Client {
	options := c.http1.options
	options.primingURL = primingURL
	options.UnencryptedHTTP2, options.WarmConnections, options.spareDials = false, 0, processSpareDials
	created := New(options)
	created.http1.options.requiresHTTP1.Store(true)
	return created
}

// primeSpare sends the request for primingURL on a new connection, unless a request waits for one. It closes socket if it fails.
func (p *http1Pool) primeSpare(socket net.Conn) (isPrimed bool, err error) {
	if p.options.primingURL == nil {
		return false, nil
	}
	p.mutex.Lock()
	isAwaited := p.waiters.Len() > 0
	p.mutex.Unlock()
	if isAwaited {
		return false, nil
	}
	_ = socket.SetDeadline(time.Now().Add(cmp.Or(p.options.DialTimeout, defaultDialTimeout))) // The next write fails too.
	if err = cmp.Or(exchangeHead(socket, &p.options), socket.SetDeadline(time.Time{})); err != nil {
		_ = socket.Close()
	}
	return err == nil, err
}

var errNotKeptAlive = errors.New("httppool: the server closes a connection after one response")

func exchangeHead(socket net.Conn, options *Options) error {
	if _, err := socket.Write(appendRequest(nil, &Request{Method: http.MethodHead, URL: options.primingURL}, options)); err != nil {
		return err
	}
	//nolint:bodyclose // The response to HEAD has no body.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(socket, maxResponseHeaderBytes)), &http.Request{Method: http.MethodHead})
	if err == nil && response.Close {
		return errNotKeptAlive
	}
	return err
}

// ExpectDemand makes an HTTP/1.1 pool that is kept warm grow as if requestCount requests were in flight, and returns the number of
// its open connections. HTTP/2 needs no connection for each request.
func (c *Client) ExpectDemand(requestCount int) (openCount int) {
	if c.isHTTP2.Load() {
		return 0
	}
	p := c.http1
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peakDemand = max(p.peakDemand, min(requestCount, p.sizeLimit))
	p.startDials()
	return p.openCount
}

// traceConnection calls the httptrace.ClientTrace.GotConn of ctx, which is the only hook that this package supports.
func traceConnection(ctx context.Context, socket net.Conn, isReused bool) {
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{Conn: socket, Reused: isReused})
	}
}
