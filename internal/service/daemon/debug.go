package daemon

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/fedsearch/fedsearch/internal/config"
)

// StartDebugServer serves pprof profiles unless debugListen is empty. Profiles hold stack traces and no row data.
func StartDebugServer(debugListen string, logger *slog.Logger) (stop func(), err error) {
	address, err := config.ResolveDebugAddress(debugListen)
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
	debugServer := &http.Server{Handler: mux, ReadHeaderTimeout: ReadHeaderTimeout}
	go func() { _ = debugServer.Serve(listener) }()
	logger.Info("serving profiles", "debug_address", listener.Addr().String())
	return func() { _ = debugServer.Close() }, nil
}
