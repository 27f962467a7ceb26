// Package gateway serves sources of any type to the nodes, from a process that runs beside them. It runs their iterators
// and applies the whole filter on site, and keeps nothing between requests.
package gateway

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Gateway is an http.Handler for the configured sources.
type Gateway struct {
	settings       *config.Gateway
	access         *access
	upstreamByName map[string]*upstream
	limiter        *limiter.Limiter
	bodyBudget     *bodyBudget
	routes         *http.ServeMux
	isDraining     atomic.Bool

	logger *slog.Logger
	// failureLog keeps an outage from flooding the log. The metrics count every failure.
	failureLog rate.Sometimes
	registry   *prometheus.Registry
	metrics    *metrics
}

// Opener returns the connector of a source entry.
type Opener = func(*config.Source, source.Environment) (source.Connector, error)

// New reads the credentials and opens the connectors, without any I/O with a source. logOutput receives JSON Lines.
func New(settings *config.Gateway, open Opener, version string, logOutput io.Writer) (*Gateway, error) {
	var logLevel slog.Level
	_ = logLevel.UnmarshalText([]byte(settings.LogLevel)) // The configuration is validated.
	g := &Gateway{
		settings: settings, upstreamByName: map[string]*upstream{}, registry: daemon.NewRegistry(version),
		logger:     daemon.NewLogger(logOutput, logLevel),
		bodyBudget: newBodyBudget(int64(settings.MemoryLimit)),
		failureLog: rate.Sometimes{Interval: time.Second},
	}
	var err error
	g.access, err = loadAccess(settings)
	if err != nil {
		return nil, err
	}
	g.limiter, g.metrics, g.routes = limiter.New(int64(settings.MemoryLimit), g.registry), newMetrics(g.registry), g.buildRoutes()
	environment, policyMetrics := source.Environment{FleetSize: 1, Timeout: settings.SourceTimeout}, scheduler.NewMetrics(g.registry)
	environment.MaxFileMemoryBytes = source.ComputeMaxFileMemory(int64(settings.MemoryLimit), false)
	for index := range settings.Sources {
		entry := &settings.Sources[index]
		connector, err := open(entry, environment)
		if err != nil {
			g.Close()
			return nil, err
		}
		g.upstreamByName[entry.Name] = &upstream{
			name: entry.Name, connector: connector, capabilities: connector.Capabilities(), policy: scheduler.New(entry, environment, policyMetrics),
			metrics: g.metrics.bindSource(entry.Name),
		}
		g.upstreamByName[entry.Name].policy.AdoptConnectionLimit(connector)
	}
	return g, nil
}

// Close releases the connections to the sources.
func (g *Gateway) Close() {
	for _, target := range g.upstreamByName {
		_ = target.connector.Close() // Connectors only read, so a failed close loses nothing.
	}
}

// Run serves on the configured address until ctx is done, then drains. It changes settings of the whole process:
// the garbage collector's, the handling of SIGPIPE and SIGHUP, and the core dump limit.
func (g *Gateway) Run(ctx context.Context) error {
	if err := daemon.DisableCoreDumps(); err != nil {
		return fmt.Errorf("disable core dumps: %w", err)
	}
	daemon.HandleBrokenPipes()
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer close(hangups)
	defer signal.Stop(hangups)
	go func() {
		for range hangups {
			g.logger.Warn("SIGHUP has no effect; restart the gateway to load changed files")
		}
	}()
	if warning := g.settings.MemoryLimitWarning; warning != "" {
		g.logger.Warn(warning)
	}
	daemon.TuneGarbageCollector(int64(g.settings.MemoryLimit))
	listener, err := net.Listen("tcp", g.settings.Listen)
	if err != nil {
		return err
	}
	return g.Serve(ctx, listener)
}

// Serve serves on listener until ctx is done, then drains and closes it.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	warmingContext, stopWarming := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWarming()
	for _, target := range g.upstreamByName {
		if warmer, ok := source.As[source.Warmer](target.connector); ok {
			go warmer.KeepWarm(warmingContext)
		}
	}
	g.logger.Info("listening", "address", listener.Addr().String(), "tls", g.access.tlsConfig != nil, "source_count", len(g.upstreamByName))
	server := daemon.NewHTTPServer(g, g.access.tlsConfig, g.logger)
	if err := server.Serve(ctx, listener); err != nil {
		return err
	}
	g.isDraining.Store(true)
	return server.Drain(listener, g.settings.DrainDelay, g.getMaxReplyDuration())
}

func (g *Gateway) getMaxReplyDuration() time.Duration {
	return max(MaxReplyDuration, g.settings.SourceTimeout)
}
