package httppool

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/outlier"
	"github.com/fedsearch/fedsearch/internal/base/rawconn"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// An abandoned response is read to its end within these bounds, which is cheaper than a new connection:
	// that would take five more round trips of slow start for the next reply of a scan.
	maxDrainBytes = 2 << 20
	drainTimeout  = 2 * time.Second
	// interruptGrace lets a cancelled request read the bytes that have already arrived. A read that fails inside
	// a response loses the connection, and the replies to a request and to its duplicate often arrive together.
	interruptGrace = 5 * time.Millisecond
	// maxDrainCount bounds the connections of a pool that wait for such a response, so that clients that abort
	// their requests cannot make a node hold thousands at a slow source.
	maxDrainCount = 128
	// readBufferSize holds a typical response in one read. Larger reads of a body bypass the buffer.
	readBufferSize = 8 << 10
)

var errHeaderTooLarge = errors.New("httppool: response header is too large")

var readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferSize) }}

// connection is one HTTP/1.1 connection. Between acquire and release it belongs to one goroutine.
type connection struct {
	pool     *http1Pool
	socket   net.Conn
	dialTime time.Time
	// mayBeStale is true once the server has had the opportunity to close the connection as idle.
	mayBeStale bool

	// prefix receives the first bytes of a response, so that no buffer is held while waiting for them.
	prefix       [64]byte
	unreadPrefix []byte
	// readLimit bounds the bytes of the response header.
	readLimit int64
	// hasRepeatedResponse is true once the server has sent a successful response to no request.
	hasRepeatedResponse bool

	score     outlier.Score
	isEjected bool

	throughput
	// isBusyFast is true while the connection counts in the pool's busyFastCount.
	isBusyFast bool
	// receivedBytes counts the bytes since the start of the response, at prefixTime.
	receivedBytes int64
	prefixTime    time.Time

	// isReceiving is true from the first byte of a response to the next request.
	isReceiving   atomic.Bool
	stopInterrupt func() bool
	interrupted   chan struct{}
}

func newConnection(pool *http1Pool, socket net.Conn) *connection {
	return &connection{
		pool:        pool,
		socket:      socket,
		dialTime:    time.Now(),
		interrupted: make(chan struct{}, 1),
	}
}

func (c *connection) close() {
	_ = c.socket.Close()
	processConnectionCount.Add(-1)
}

func (p *http1Pool) send(ctx context.Context, request *Request) (*http.Response, error) {
	for retryCount := 0; ctx.Err() == nil; {
		c, err := p.acquire(ctx, network.IsBulk(ctx))
		if err != nil {
			return nil, err
		}
		if c.mayBeStale && !c.isQuiet() {
			p.discard(c)
			continue
		}
		mayRetry := c.mayBeStale && retryCount < maxStaleRetryCount
		retryCount++
		isUnanswered := false
		response, err := meterRequest(ctx, func() (*http.Response, error) {
			sendTime := time.Now()
			if err := c.send(ctx, request, sendTime); err != nil {
				isUnanswered = true
				return nil, err
			}
			response, err := c.readResponse()
			if err == nil {
				c.isEjected = p.ejector.recordOutcome(ctx, &c.score, sendTime, response)
			}
			return response, err
		})
		switch {
		case mayRetry && err == nil && isIdleTimeout(response):
			_ = response.Body.Close()
		case !isUnanswered || !mayRetry && ctx.Err() == nil:
			return response, err
		}
	}
	return nil, ctx.Err()
}

// isIdleTimeout reports whether response only announces the end of an idle connection, which the request has crossed. That is 408, or
// from Go's server a 400 without the Date that the response of any handler has.
func isIdleTimeout(response *http.Response) bool {
	if response.StatusCode == http.StatusBadRequest {
		return response.Close && response.Header.Get("Date") == ""
	}
	return response.StatusCode == http.StatusRequestTimeout
}

// isQuiet reports whether an idle connection can take a request: it is open, and the server has sent nothing since
// the last response. It costs one system call that does not wait.
func (c *connection) isQuiet() bool {
	transport := c.socket
	secured, hasTLS := transport.(*tls.Conn)
	if hasTLS {
		transport = secured.NetConn()
	}
	hasInput, isKnown := rawconn.PeekInput(transport)
	if isKnown && !hasInput && !hasTLS {
		return true
	}
	deadline := time.Now()
	if hasInput || !isKnown {
		// The input may be a session ticket, which a read consumes without a result.
		deadline = deadline.Add(time.Millisecond)
	}
	// With a deadline that has passed, TLS still returns the records that it has buffered.
	_ = c.socket.SetReadDeadline(deadline)
	length, err := c.socket.Read(c.prefix[:])
	_ = c.socket.SetReadDeadline(time.Time{})
	c.inspectSurplus(c.prefix[:length])
	// The deadline can pass before the read is tried, which leaves the input where it was.
	hasInput, _ = rawconn.PeekInput(transport)
	return length == 0 && errors.Is(err, os.ErrDeadlineExceeded) && !hasInput
}

// inspectSurplus is called with bytes that answer no request.
func (c *connection) inspectSurplus(surplus []byte) {
	const statusIndex = len("HTTP/1.1 ")
	if len(surplus) > statusIndex && bytes.HasPrefix(surplus, []byte("HTTP/")) && surplus[statusIndex] == '2' {
		c.hasRepeatedResponse = true
	}
}

// send writes request and waits for the first bytes of the response. On failure it disposes of the connection.
func (c *connection) send(ctx context.Context, request *Request, sendTime time.Time) error {
	c.pool.awaitTime.CompareAndSwap(0, sendTime.UnixNano())
	c.isReceiving.Store(false)
	c.stopInterrupt = context.AfterFunc(ctx, c.interrupt)
	err := c.writeRequest(request)
	isIntact := err == nil
	if isIntact {
		err = c.readPrefix()
		c.isReceiving.Store(err == nil)
		if err == nil && ctx.Err() == nil {
			c.pool.roundTrip.add(c.prefixTime.Sub(sendTime))
			return nil
		}
		isIntact = err == nil || errors.Is(err, os.ErrDeadlineExceeded)
	}
	c.detachContext()
	c.isEjected = isIntact && c.pool.ejector.recordOutcome(ctx, &c.score, sendTime, nil)
	switch {
	case !isIntact || !errors.Is(ctx.Err(), context.Canceled) || c.pool.drainCount.Load() >= maxDrainCount:
		c.pool.discard(c)
	case c.pool.options.WaitsForCancelled:
		c.pool.drainCount.Add(1)
		c.drainResponse()
	default:
		c.pool.drainCount.Add(1)
		go c.drainResponse()
	}
	return cmp.Or(err, ctx.Err())
}

// interrupt fails the pending read or write without closing the socket.
func (c *connection) interrupt() {
	deadline := time.Now()
	if c.isReceiving.Load() {
		deadline = deadline.Add(interruptGrace)
	}
	_ = c.socket.SetDeadline(deadline)
	c.interrupted <- struct{}{}
}

// detachContext ensures that the request's context no longer affects the socket.
func (c *connection) detachContext() {
	if c.stopInterrupt != nil && !c.stopInterrupt() {
		<-c.interrupted
		_ = c.socket.SetDeadline(time.Time{})
	}
	c.stopInterrupt = nil
}

func (c *connection) readPrefix() error {
	length, err := io.ReadAtLeast(c.socket, c.prefix[:], 1)
	c.unreadPrefix = c.prefix[:length]
	c.receivedBytes = int64(length)
	c.prefixTime = time.Now()
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		c.pool.awaitTime.Store(0)
	}
	return err
}

// Read returns the prefix and then the bytes of the socket.
func (c *connection) Read(buffer []byte) (int, error) {
	if len(c.unreadPrefix) > 0 {
		length := copy(buffer, c.unreadPrefix)
		c.unreadPrefix = c.unreadPrefix[length:]
		return length, nil
	}
	if c.readLimit <= 0 {
		return 0, errHeaderTooLarge
	}
	length, err := c.socket.Read(buffer)
	c.readLimit -= int64(length)
	c.receivedBytes += int64(length)
	return length, err
}

// readResponse parses the header that starts with the prefix. On failure it discards the connection.
func (c *connection) readResponse() (*http.Response, error) {
	body := &responseBody{connection: c, reader: readerPool.Get().(*bufio.Reader)}
	body.reader.Reset(c)
	c.readLimit = maxResponseHeaderBytes
	for {
		response, err := http.ReadResponse(body.reader, nil)
		if err != nil {
			body.finish()
			return nil, err
		}
		if response.StatusCode >= http.StatusOK {
			c.readLimit = math.MaxInt64
			body.content = response.Body
			body.isKeepAlive = !response.Close && response.StatusCode != http.StatusRequestTimeout
			response.Body = body
			return response, nil
		}
	}
}

// drainResponse reads the response to a cancelled request.
func (c *connection) drainResponse() {
	defer c.pool.drainCount.Add(-1)
	_ = c.socket.SetDeadline(time.Now().Add(drainTimeout))
	if !c.isReceiving.Load() && c.readPrefix() != nil {
		c.pool.discard(c)
	} else if response, err := c.readResponse(); err == nil { //nolint:bodyclose // drain ends the exchange.
		response.Body.(*responseBody).drain()
	}
}
