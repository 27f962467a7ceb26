package httppool

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/outlier"
	"github.com/fedsearch/fedsearch/internal/base/rawconn"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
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

var (
	errHeaderTooLarge = errors.New("httppool: response header is too large")
	errNotQuiet       = errors.New("httppool: the server has closed an idle connection, or sent bytes on it")
)

var readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferSize) }}

// connection is one HTTP/1.1 connection. Between acquire and release it belongs to one goroutine.
type connection struct {
	pool     *http1Pool
	socket   net.Conn
	dialTime time.Time
	// mayBeStale is true once the server has had the opportunity to close the connection as idle.
	mayBeStale bool

	// exchanger writes request, and waits for its response without a buffer.
	exchanger *rawconn.Exchanger
	request   *Request
	isBulk    bool
	// recorder receives span, which covers the request from its write.
	recorder *profile.Source
	span     profile.Span
	// reader is nil except from the first byte of a response to its end.
	reader *bufio.Reader
	// readLimit bounds the bytes of the response header.
	readLimit int64
	// surplus receives the first bytes that arrive while the connection is idle.
	surplus [16]byte
	// hasRepeatedResponse is true once the server has sent a successful response to no request.
	hasRepeatedResponse bool

	score     outlier.Score
	isEjected bool

	throughput
	window   sendWindow
	transfer transfer
	// bodyDuration is the time in reads of the socket since prefixTime, which leaves out the caller's waits for a processor.
	// hasUnmeasuredReply is true until window reflects the last response.
	bodyDuration       time.Duration
	hasUnmeasuredReply bool
	// receivedBytes counts the bytes since the start of the response, at prefixTime.
	receivedBytes int64
	prefixTime    time.Time

	// isReceiving is true from the first byte of a response to the next request.
	isReceiving atomic.Bool
	// drainGrace, unless 0, is the time.Duration for which a cancellation lets a pending read of the response go on, so that the rest can be drained.
	drainGrace atomic.Int64
	// isCancelled is true from such a cancellation to detachContext.
	isCancelled atomic.Bool
	// boundInterrupt is the method interrupt.
	boundInterrupt func()
	stopInterrupt  func() bool
	interrupted    chan struct{}
}

func newConnection(pool *http1Pool, socket net.Conn) *connection {
	c := &connection{pool: pool, socket: socket, dialTime: time.Now(), interrupted: make(chan struct{}, 1)}
	transport, _ := getTransport(c.socket)
	c.exchanger, c.boundInterrupt = rawconn.NewExchanger(transport, c.writeRequest), c.interrupt
	return c
}

// getTransport returns the socket below TLS.
func getTransport(socket net.Conn) (_ net.Conn, hasTLS bool) {
	if secured, hasTLS := socket.(*tls.Conn); hasTLS {
		return secured.NetConn(), true
	}
	return socket, false
}

func (c *connection) close() {
	_ = c.socket.Close()
	processConnectionCount.Add(-1)
}

func (p *http1Pool) send(ctx context.Context, request *Request) (*http.Response, error) {
	isBulk := network.IsBulk(ctx)
	for retryCount := 0; ctx.Err() == nil; {
		c, err := p.acquire(ctx, isBulk)
		if err != nil {
			return nil, err
		}
		c.isBulk = isBulk
		traceConnection(ctx, c.socket, !c.prefixTime.IsZero())
		mayRetry, sendTime := c.mayBeStale && retryCount < maxStaleRetryCount, time.Now()
		if isBulk {
			p.startTransfer(ctx, c, sendTime)
		}
		err = c.send(ctx, request, sendTime)
		if errors.Is(err, errNotQuiet) {
			continue
		}
		retryCount++
		if err != nil && (mayRetry || ctx.Err() != nil) {
			continue
		}
		if err != nil {
			return nil, err
		}
		response, err := c.receive(ctx, sendTime)
		if !mayRetry || err != nil || !isIdleTimeout(response) {
			return response, err
		}
		_ = response.Body.Close()
	}
	return nil, ctx.Err()
}

// receive follows a successful send. On failure it discards the connection.
func (c *connection) receive(ctx context.Context, sendTime time.Time) (*http.Response, error) {
	span := c.takeSpan()
	response, err := c.readResponse()
	if err == nil {
		c.isEjected = c.pool.ejector.recordOutcome(c.isBulk, &c.score, sendTime, response)
	}
	return meterResponse(ctx, span, response, err)
}

func (c *connection) takeSpan() (span profile.Span) {
	span, c.span, c.recorder, c.request = c.span, profile.Span{}, nil, nil
	return span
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
	transport, hasTLS := getTransport(c.socket)
	hasInput, isKnown := rawconn.PeekInput(transport)
	if isKnown && !hasInput && !hasTLS {
		return true
	}
	deadline := time.Now()
	if hasInput || !isKnown {
		// The input may be a session ticket, which a read consumes without a result.
		deadline = deadline.Add(time.Millisecond)
	}
	if !c.readsNothing(deadline) {
		return false
	}
	// The deadline can pass before the read is tried, which leaves the input where it was.
	hasInput, _ = rawconn.PeekInput(transport)
	return !hasInput
}

// readsNothing reports whether a read times out at deadline. After that has passed, TLS still returns the records that it has buffered.
func (c *connection) readsNothing(deadline time.Time) bool {
	_ = c.socket.SetReadDeadline(deadline)
	length, err := c.socket.Read(c.surplus[:])
	_ = c.socket.SetReadDeadline(time.Time{})
	c.inspectSurplus(c.surplus[:length])
	return length == 0 && errors.Is(err, os.ErrDeadlineExceeded)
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
	c.request, c.recorder = request, profile.FromContext(ctx)
	c.isReceiving.Store(false)
	isIntact, err := c.writeAndWait(ctx, sendTime)
	if isIntact {
		if err == nil {
			err = c.readPrefix()
		}
		c.isReceiving.Store(err == nil)
		if err == nil && ctx.Err() == nil {
			c.pool.roundTrip.add(c.prefixTime.Sub(sendTime))
			return nil
		}
		isIntact = err == nil || errors.Is(err, os.ErrDeadlineExceeded)
	}
	c.abortRequest(ctx, sendTime, isIntact)
	return cmp.Or(err, ctx.Err())
}

// abortRequest disposes of a connection whose request has failed, or was cancelled and isIntact.
func (c *connection) abortRequest(ctx context.Context, sendTime time.Time, isIntact bool) {
	c.detachContext()
	defer c.takeSpan().End()
	c.isEjected = isIntact && c.pool.ejector.recordOutcome(c.isBulk, &c.score, sendTime, nil)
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
}

// writeAndWait sends the request unless a connection that may be stale is not quiet.
func (c *connection) writeAndWait(ctx context.Context, sendTime time.Time) (isSent bool, err error) {
	if _, hasTLS := getTransport(c.socket); hasTLS && c.mayBeStale && !c.readsNothing(sendTime) {
		return false, errNotQuiet
	}
	c.stopInterrupt = context.AfterFunc(ctx, c.boundInterrupt)
	if isSent, err = c.exchanger.SendAndWait(); isSent || err != nil {
		return isSent, err
	}
	c.detachContext()
	if c.mayBeStale && !c.isQuiet() {
		return false, errNotQuiet
	}
	c.stopInterrupt = context.AfterFunc(ctx, c.boundInterrupt)
	err = c.writeRequest()
	return err == nil, err
}

// interrupt fails the pending read or write without closing the socket.
func (c *connection) interrupt() {
	deadline := time.Now()
	if c.isReceiving.Load() {
		grace := time.Duration(c.drainGrace.Load())
		c.isCancelled.Store(grace > 0)
		deadline = deadline.Add(max(grace, interruptGrace))
	}
	_ = c.socket.SetDeadline(deadline)
	c.interrupted <- struct{}{}
}

// detachContext ensures that the request's context no longer affects the socket.
func (c *connection) detachContext() {
	if c.stopInterrupt != nil && !c.stopInterrupt() {
		<-c.interrupted
		c.isCancelled.Store(false)
		_ = c.socket.SetDeadline(time.Time{})
	}
	c.stopInterrupt = nil
}

// readPrefix fills the reader with the first bytes of a response.
func (c *connection) readPrefix() error {
	c.reader = readerPool.Get().(*bufio.Reader)
	c.reader.Reset(c)
	c.readLimit, c.receivedBytes = maxResponseHeaderBytes, 0
	_, err := c.reader.Peek(1)
	c.prefixTime, c.bodyDuration = time.Now(), 0
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		c.pool.awaitTime.Store(0)
	}
	if err != nil {
		c.releaseReader()
	}
	return err
}

func (c *connection) releaseReader() {
	c.reader.Reset(nil)
	readerPool.Put(c.reader)
	c.reader = nil
}

// Read counts the bytes of the socket.
func (c *connection) Read(buffer []byte) (int, error) {
	if c.readLimit <= 0 {
		return 0, errHeaderTooLarge
	}
	startTime := time.Now()
	length, err := c.socket.Read(buffer)
	c.bodyDuration += time.Since(startTime)
	c.readLimit -= int64(length)
	c.receivedBytes += int64(length)
	return length, err
}

// readResponse parses the header that starts with the prefix. On failure it discards the connection.
func (c *connection) readResponse() (*http.Response, error) {
	body := &responseBody{connection: c}
	for {
		response, err := http.ReadResponse(c.reader, nil)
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
