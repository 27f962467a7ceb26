// Package daemon holds what the long-running commands share: the HTTP server with its drain, the metrics of the
// process, and its memory and core dump settings.
package daemon

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
)

const (
	// ReadHeaderTimeout bounds the arrival of a request's header.
	ReadHeaderTimeout = 10 * time.Second
	// readTimeout bounds the arrival of a request. It does not bound the response.
	readTimeout = 30 * time.Second
	// idleTimeout exceeds the idle timeouts of common balancers and of Go's client, so that the client closes an
	// idle connection first and never sends a request into one that the server is closing.
	idleTimeout    = 11 * time.Minute
	maxHeaderBytes = 64 << 10
	// maxConcurrentStreams lets one HTTP/2 connection of a balancer carry many walks.
	maxConcurrentStreams = 1000

	// The runtime polls the sockets only when no goroutine can run, so the listener sleeps after it has shed this many in a row.
	shedBatchCount = 8

	// idleGracePeriod is how long a draining server keeps idle connections, on which a request may be in transit.
	idleGracePeriod   = 500 * time.Millisecond
	drainPollInterval = 5 * time.Millisecond
	// DrainTimeout is added to source_timeout to bound the wait for requests in flight.
	DrainTimeout = 30 * time.Second
)

// HTTPServer serves HTTP/1.1 and HTTP/2, with or without TLS.
type HTTPServer struct {
	// ShedConnection, if set before Serve, reports whether it takes a new connection, which the server then never sees.
	// It may keep spareDescriptorCount such connections open.
	ShedConnection func(connection net.Conn, spareDescriptorCount int) bool

	server      http.Server
	logger      *slog.Logger
	connections *connectionTable
}

// NewHTTPServer returns a server of handler. tlsConfig is nil for plain HTTP.
func NewHTTPServer(handler http.Handler, tlsConfig *tls.Config, logger *slog.Logger) *HTTPServer {
	s := &HTTPServer{logger: logger, connections: newConnectionTable(), server: http.Server{
		Handler:           handler,
		TLSConfig:         tlsConfig,
		ReadHeaderTimeout: ReadHeaderTimeout,
		ReadTimeout:       readTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		Protocols:         new(http.Protocols),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams, WriteByteTimeout: readTimeout},
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelInfo),
	}}
	s.server.ConnState = func(connection net.Conn, state http.ConnState) {
		updateHeaderBudget(connection, state)
		s.connections.updateState(connection, state)
		if state == http.StateNew || state == http.StateActive {
			limiter.WaitForCollector(memoryPerBusyConnection)
		}
	}
	s.server.Protocols.SetHTTP1(true)
	s.server.Protocols.SetHTTP2(true)
	s.server.Protocols.SetUnencryptedHTTP2(true)
	return s
}

// SetConnectionContext sets http.Server.ConnContext. It precedes Serve.
func (s *HTTPServer) SetConnectionContext(derive func(context.Context, net.Conn) context.Context) {
	s.server.ConnContext = derive
}

// Serve returns the failure of listener, or nil once ctx is done. It then goes on serving until Drain.
func (s *HTTPServer) Serve(ctx context.Context, listener net.Listener) error {
	limitUnsentBytes(listener)
	if s.ShedConnection != nil {
		listener = sheddingListener{Listener: listener, shedConnection: func(connection net.Conn) bool {
			return s.ShedConnection(connection, s.connections.descriptorCount-s.connections.countConnections())
		}}
	}
	failure, listener := make(chan error, 1), newHeaderBudgetListener(rawconn.WrapListener(listener))
	go func() {
		if s.server.TLSConfig != nil {
			failure <- s.server.ServeTLS(listener, "", "")
		} else {
			failure <- s.server.Serve(listener)
		}
	}()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
		return nil
	}
}

// sheddingListener offers each connection to shedConnection before it has a goroutine or a buffer.
type sheddingListener struct {
	net.Listener
	shedConnection func(net.Conn) bool
}

func (l sheddingListener) Accept() (net.Conn, error) {
	for shedCount := 1; ; shedCount++ {
		connection, err := l.Listener.Accept()
		if err != nil || !l.shedConnection(connection) {
			return connection, err
		}
		if shedCount%shedBatchCount == 0 {
			time.Sleep(time.Microsecond)
		}
	}
}

// Drain answers every request that reaches the server within drainDelay. http.Server.Shutdown alone would not: it
// closes an idle connection even if a request is on its way. So the handler must by now tell clients to close
// their connections, and Shutdown runs only when those still open have had time to do so.
func (s *HTTPServer) Drain(listener net.Listener, drainDelay, sourceTimeout time.Duration) error {
	s.logger.Info("draining", "drain_delay", drainDelay.String())
	time.Sleep(drainDelay)

	_ = listener.Close() // It fails only if the listener is closed already.
	for deadline := time.Now().Add(idleGracePeriod); s.connections.countConnections() > 0 && time.Now().Before(deadline); {
		time.Sleep(drainPollInterval)
	}
	// Shutdown would keep these for up to 5 s, and close each without a reply when its first request arrives.
	closeConnections(s.connections.listNewConnections())
	timeout := DrainTimeout + sourceTimeout
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if s.server.Shutdown(ctx) != nil && ctx.Err() != nil {
		connectionCount := s.connections.countConnections()
		_ = s.server.Close() // The timeout is the error to report.
		return fmt.Errorf("closed %d connections that were still busy %v after the start of the drain", connectionCount, timeout)
	}
	s.logger.Info("drained")
	return nil
}
