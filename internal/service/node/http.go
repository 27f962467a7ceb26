package node

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/fedsearch/fedsearch/internal/service/daemon"
)

// buildTLSConfig returns nil for plain HTTP.
func (n *node) buildTLSConfig() *tls.Config {
	if n.initialConfig.TLS.CertFile == "" {
		return nil
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return n.current.Load().certificate, nil
	}}
}

// startDebugServer serves pprof profiles if debug_listen is set. Profiles hold stack traces and no row data.
func (n *node) startDebugServer() (stop func(), err error) {
	address, err := n.initialConfig.ResolveDebugAddress()
	if address == nil {
		return func() {}, err
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("debug_listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	debugServer := &http.Server{Handler: mux, ReadHeaderTimeout: daemon.ReadHeaderTimeout}
	go func() { _ = debugServer.Serve(listener) }()
	n.logger.Info("serving profiles", "debug_address", listener.Addr().String())
	return func() { _ = debugServer.Close() }, nil
}
