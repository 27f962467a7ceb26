package apiclient

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

// transport is an HTTP/1.1 client that does all its work on the caller's goroutine, and keeps every connection.
// http.Transport runs two more goroutines for each connection; with 5,000 connections, scanning their stacks made
// each garbage collection long enough to show in the p99. See journal/decisions/load-generator.md.
type transport struct {
	mutex      sync.Mutex
	idleByHost map[string][]*connection
}

type connection struct {
	net.Conn
	reader *bufio.Reader
}

// writerPool's buffers hold a request with the longest token, so that it takes one system call.
var writerPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 8<<10) }}

// NewTransport returns a transport for idempotent requests. It asks for no compression and uses no proxy.
func NewTransport() http.RoundTripper { return &transport{idleByHost: map[string][]*connection{}} }

func (t *transport) RoundTrip(request *http.Request) (*http.Response, error) {
	if idle := t.takeIdleConnection(request.URL.Host); idle != nil {
		response, err := t.exchange(idle, request)
		if err == nil || request.Context().Err() != nil || request.GetBody == nil {
			return response, err
		}
		// The server may have closed the connection while it was idle.
		request = request.Clone(request.Context())
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	opened, err := dial(request.Context(), request.URL)
	if err != nil {
		return nil, err
	}
	opened = rawconn.Wrap(opened)
	return t.exchange(&connection{Conn: opened, reader: bufio.NewReader(opened)}, request)
}

// CloseIdleConnections is called by http.Client.
func (t *transport) CloseIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, connections := range t.idleByHost {
		for _, idle := range connections {
			_ = idle.Close()
		}
	}
	clear(t.idleByHost)
}

func dial(ctx context.Context, target *url.URL) (net.Conn, error) {
	address := net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), target.Scheme))
	if target.Scheme == "https" {
		return new(tls.Dialer).DialContext(ctx, "tcp", address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func (t *transport) takeIdleConnection(host string) *connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	idle := t.idleByHost[host]
	if len(idle) == 0 {
		return nil
	}
	t.idleByHost[host] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (t *transport) exchange(c *connection, request *http.Request) (*http.Response, error) {
	stopCancellation := context.AfterFunc(request.Context(), func() { _ = c.Close() })
	release := func(isReusable bool) {
		if !stopCancellation() || !isReusable {
			_ = c.Close()
			return
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.idleByHost[request.URL.Host] = append(t.idleByHost[request.URL.Host], c)
	}
	response, err := c.send(request)
	if err != nil {
		release(false)
		return nil, cmp.Or(request.Context().Err(), err)
	}
	response.Body = &responseBody{source: response.Body, keepsAlive: !response.Close, release: release}
	return response, nil
}

func (c *connection) send(request *http.Request) (*http.Response, error) {
	writer, _ := writerPool.Get().(*bufio.Writer)
	writer.Reset(c.Conn)
	err := cmp.Or(request.Write(writer), writer.Flush())
	writerPool.Put(writer)
	if err != nil {
		return nil, err
	}
	return http.ReadResponse(c.reader, request)
}

// responseBody returns its connection to the pool if it was read to the end.
type responseBody struct {
	source              io.Reader
	keepsAlive, isAtEnd bool
	release             func(isReusable bool)
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	b.isAtEnd = errors.Is(err, io.EOF)
	return count, err
}

func (b *responseBody) Close() error {
	if b.release != nil {
		b.release(b.keepsAlive && b.isAtEnd)
		b.release = nil
	}
	return nil
}
