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
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

// spareDialsPerProcessor, in each second, take about a tenth of a processor with TLS. When a process is short of CPU, its requests last
// longer and so its pools grow, and unbounded handshakes would take the remaining CPU.
const spareDialsPerProcessor = 100

var processSpareDials = rate.NewLimiter(rate.Limit(spareDialsPerProcessor*runtime.GOMAXPROCS(0)), spareDialsPerProcessor*runtime.GOMAXPROCS(0))

// NewHTTP1Client returns a further client for the origin of c, in which each request has a connection of its own. It keeps only the
// connections that Reserve asks for.
func (c *Client) NewHTTP1Client() *Client {
	options := c.http1.options
	options.UnencryptedHTTP2, options.WarmConnections, options.hasReservedSize = false, 0, true
	created := New(options)
	created.http1.options.requiresHTTP1.Store(true)
	return created
}

// PoolSize counts the connections of an HTTP/1.1 pool.
type PoolSize struct{ OpenCount, IdleCount int }

// Reserve makes a client of NewHTTP1Client keep up to size connections. It starts at most maxDialCount dials for those that are missing,
// within a budget that all such clients share.
func (c *Client) Reserve(size, maxDialCount int) (_ PoolSize, dialCount int) {
	p := c.http1
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reservedCount = min(size, p.options.MaxConnections)
	for ; dialCount < maxDialCount && !p.isClosed && p.openCount+p.dialCount < p.reservedCount && p.canDialSpare() && processSpareDials.Allow(); dialCount++ {
		p.startDial()
		c.startMaintenance()
	}
	return PoolSize{OpenCount: p.openCount, IdleCount: len(p.idle) + len(p.fastIdle)}, dialCount
}

// primeSpare sends the request for PrimingURL on a new connection that the pool will keep idle. It closes socket if it fails.
func (p *http1Pool) primeSpare(socket net.Conn) (isPrimed bool, err error) {
	if p.options.PrimingURL == nil {
		return false, nil
	}
	p.mutex.Lock()
	isSpare := p.waiters.Len() == 0 && (p.isWarm || p.options.hasReservedSize)
	p.mutex.Unlock()
	if !isSpare {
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
	if _, err := socket.Write(appendRequest(nil, &Request{Method: http.MethodHead, URL: options.PrimingURL}, options)); err != nil {
		return err
	}
	//nolint:bodyclose // The response to HEAD has no body.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(socket, maxResponseHeaderBytes)), &http.Request{Method: http.MethodHead})
	if err == nil && response.Close {
		return errNotKeptAlive
	}
	return err
}

// ExpectDemand makes an HTTP/1.1 pool that is kept warm grow as if requestCount requests were in flight.
// HTTP/2 needs no connection for each request.
func (c *Client) ExpectDemand(requestCount int) {
	if c.isHTTP2.Load() {
		return
	}
	p := c.http1
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.peakDemand = max(p.peakDemand, min(requestCount, p.sizeLimit))
	p.startDials()
}

// traceConnection calls the httptrace.ClientTrace.GotConn of ctx, which is the only hook that this package supports.
func traceConnection(ctx context.Context, socket net.Conn, isReused bool) {
	if trace := httptrace.ContextClientTrace(ctx); trace != nil && trace.GotConn != nil {
		trace.GotConn(httptrace.GotConnInfo{Conn: socket, Reused: isReused})
	}
}
