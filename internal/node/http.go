package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/server"
)

const (
	readHeaderTimeout = 10 * time.Second
	// readTimeout bounds the arrival of a request. It does not bound the response.
	readTimeout = 30 * time.Second
	// idleTimeout exceeds the idle timeouts of common balancers and of Go's client, so that the client closes an
	// idle connection first and never sends a request into one that the node is closing.
	idleTimeout    = 11 * time.Minute
	maxHeaderBytes = 64 << 10
	// maxConcurrentStreams lets one HTTP/2 connection of a balancer carry many walks.
	maxConcurrentStreams = 1000

	// idleGracePeriod is how long a draining node keeps idle connections, on which a request may be in transit.
	idleGracePeriod   = 500 * time.Millisecond
	drainPollInterval = 5 * time.Millisecond
	// drainTimeout is added to source_timeout to bound the wait for requests in flight.
	drainTimeout = 30 * time.Second
)

type httpServer struct {
	http.Server
	connectionCount atomic.Int64
}

func (n *node) newHTTPServer() *httpServer {
	s := &httpServer{Server: http.Server{
		Handler:           n.server,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
		Protocols:         new(http.Protocols),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentStreams, WriteByteTimeout: readTimeout},
		ErrorLog:          slog.NewLogLogger(n.logger.Handler(), slog.LevelInfo),
	}}
	s.ConnState = s.countConnection
	s.Protocols.SetHTTP1(true)
	s.Protocols.SetHTTP2(true)
	s.Protocols.SetUnencryptedHTTP2(true)
	if n.initialConfig.TLS.CertFile != "" {
		s.TLSConfig = &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return n.current.Load().certificate, nil
		}}
	}
	return s
}

func (s *httpServer) countConnection(_ net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		s.connectionCount.Add(1)
	case http.StateClosed, http.StateHijacked:
		s.connectionCount.Add(-1)
	}
}

func (s *httpServer) serve(listener net.Listener) error {
	if s.TLSConfig != nil {
		return s.ServeTLS(listener, "", "")
	}
	return s.Serve(listener)
}

// drain answers every request that reaches the node. http.Server.Shutdown alone would not: it closes an idle
// connection even if a request is on its way. So responses first tell clients to close their connections, and
// Shutdown runs only when those still open have had time to do so.
func (n *node) drain(s *httpServer, listener net.Listener) error {
	settings := &n.current.Load().config
	n.logger.Info("draining", "drain_delay", settings.DrainDelay.String())
	n.server.AdvancePhase(server.PhaseDraining)
	time.Sleep(settings.DrainDelay)

	_ = listener.Close() // It fails only if the listener is closed already.
	for deadline := time.Now().Add(idleGracePeriod); s.connectionCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(drainPollInterval)
	}
	timeout := drainTimeout + settings.SourceTimeout
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if s.Shutdown(ctx) != nil && ctx.Err() != nil {
		connectionCount := s.connectionCount.Load()
		_ = s.Close() // The timeout is the error to report.
		return fmt.Errorf("closed %d connections that were still busy %v after the start of the drain", connectionCount, timeout)
	}
	n.logger.Info("drained")
	return nil
}

// startDebugServer serves pprof profiles if debug_listen is set. Profiles hold stack traces and no row data.
func (n *node) startDebugServer() (stop func(), err error) {
	if n.initialConfig.DebugListen == "" {
		return func() {}, nil
	}
	address, err := net.ResolveTCPAddr("tcp", n.initialConfig.DebugListen)
	if err != nil || !address.IP.IsLoopback() {
		return nil, fmt.Errorf("debug_listen is %q; expected a loopback address such as 127.0.0.1:6060", n.initialConfig.DebugListen)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("debug_listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	debugServer := &http.Server{Handler: mux, ReadHeaderTimeout: readHeaderTimeout}
	go func() { _ = debugServer.Serve(listener) }()
	n.logger.Info("serving profiles", "debug_address", listener.Addr().String())
	return func() { _ = debugServer.Close() }, nil
}
