// Package gateway serves sources of any type to the nodes, from a process that runs beside them. It runs their iterators
// and applies the whole filter on site, and keeps nothing between requests.
package gateway

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/admission"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
	"github.com/fedsearch/fedsearch/internal/service/fleet"
	"github.com/fedsearch/fedsearch/internal/service/health"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/stripe"
)

// Gateway is an http.Handler for the configured sources.
type Gateway struct {
	open    Opener
	current atomic.Pointer[generation]
	// replacementMutex orders the changes of current, and guards retired, which is closed once the previous generation is.
	replacementMutex sync.Mutex
	retired          chan struct{}
	pollsHealth      bool
	fleet            *fleet.Fleet
	replicas         statedReplicas
	// initialFiles holds the files that the first generation has read.
	initialFiles daemon.FileSet
	limiter      *limiter.Limiter
	// gate is nil unless the gateway has the process to itself.
	gate           *admission.Gate
	bodyBudget     *bodyBudget
	encodingBudget *encodingBudget
	routes         *http.ServeMux
	stripes        *stripe.Table
	replySizes     site.SizeTracker
	isDraining     atomic.Bool

	logger   *slog.Logger
	logLevel slog.LevelVar
	// failureLog keeps an outage from flooding the log. The metrics count every failure.
	failureLog    rate.Sometimes
	registry      *prometheus.Registry
	metrics       *metrics
	policyMetrics *scheduler.Metrics
}

// Opener returns the connector of a source entry.
type Opener = func(*config.Source, source.Environment) (source.Connector, error)

// New reads the credentials and opens the connectors, without any I/O with a source. logOutput receives JSON Lines.
func New(settings *config.Gateway, open Opener, version string, logOutput io.Writer) (*Gateway, error) {
	g := &Gateway{
		open: open, initialFiles: daemon.FileSet{}, stripes: newStripeTable(settings),
		registry:   daemon.NewRegistry(version),
		bodyBudget: newBodyBudget(int64(settings.MemoryLimit)), failureLog: rate.Sometimes{Interval: time.Second},
		encodingBudget: newEncodingBudget(int64(settings.MemoryLimit)),
	}
	g.logger, g.limiter = daemon.NewLogger(logOutput, &g.logLevel), limiter.New(int64(settings.MemoryLimit), g.registry)
	g.metrics, g.policyMetrics, g.routes = newMetrics(g.registry), scheduler.NewMetrics(g.registry), g.buildRoutes()
	g.fleet = fleet.New(fleet.Options{
		MemoryLimit: int64(settings.MemoryLimit), Version: version, Logger: g.logger, Registerer: g.registry,
		LookUpHost: net.DefaultResolver.LookupHost,
	})
	g.replicas.count.Store(1)
	first, err := g.buildGeneration(settings, &generation{}, 1, g.initialFiles)
	if err != nil {
		return nil, err
	}
	g.activate(first)
	g.metrics.reloadStatus.Set(1)
	g.registry.MustRegister(health.Collector(g.listWatchers))
	return g, nil
}

func (g *Gateway) listWatchers() (watchers []*health.Watcher) {
	for _, target := range g.current.Load().upstreamByName {
		watchers = append(watchers, target.watcher)
	}
	return watchers
}

// Close releases the connections to the sources.
func (g *Gateway) Close() { g.current.Load().close(nil) }

// Run serves on the configured address until ctx is done, then drains. It reloads the file at configPath, whose content before
// New is in files. It changes settings of the whole process: the garbage collector's, the handling of SIGPIPE and SIGHUP, and
// the core dump limit.
// listen is net.Listen, or in the simulator its equivalent with an emulated link.
func (g *Gateway) Run(ctx context.Context, configPath string, files daemon.FileSet, listen func(network, address string) (net.Listener, error)) (err error) {
	if err := daemon.DisableCoreDumps(); err != nil {
		return fmt.Errorf("disable core dumps: %w", err)
	}
	daemon.HandleBrokenPipes()
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	first := g.current.Load()
	if warning := first.settings.MemoryLimitWarning; warning != "" {
		g.logger.Warn(warning)
	}
	daemon.TuneGarbageCollector(int64(first.settings.MemoryLimit))
	if g.gate, err = admission.NewForGateway(g.registry); err != nil {
		return err
	}
	stopDebugServer, err := daemon.StartDebugServer(first.settings.DebugListen, g.logger)
	if err != nil {
		return err
	}
	defer stopDebugServer()
	listener, err := listen("tcp", first.settings.Listen)
	if err != nil {
		return err
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.limiter.TrackProcess(ctx)
	g.pollsHealth = true
	first.start(true)
	files.Merge(g.initialFiles)
	watcher.Go(func() { g.watchFiles(ctx, configPath, files, hangups) })
	return g.serveListener(ctx, listener)
}

// Serve is Run for a gateway that shares its process, and so neither reloads, sheds load nor probes. It closes listener.
func (g *Gateway) Serve(ctx context.Context, listener net.Listener) error {
	g.current.Load().start(false)
	defer func() {
		g.replacementMutex.Lock()
		defer g.replacementMutex.Unlock()
		for _, target := range g.current.Load().upstreamByName {
			target.stop()
		}
	}()
	return g.serveListener(ctx, listener)
}

func (g *Gateway) serveListener(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	first := g.current.Load()
	var tlsConfig *tls.Config
	if first.access.tlsConfig != nil {
		tlsConfig = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			return g.current.Load().access.tlsConfig, nil
		}}
	}
	if g.gate != nil {
		tlsConfig = g.gate.PaceHandshakes(tlsConfig)
	}
	g.logger.Info("listening", "address", listener.Addr().String(), "tls", tlsConfig != nil, "source_count", len(first.upstreamByName))
	server := daemon.NewHTTPServer(g.followPeers(ctx), tlsConfig, g.logger)
	server.SetConnectionContext(stripe.AttachSocket)
	if err := server.Serve(ctx, listener); err != nil {
		g.fleet.Close(0)
		return err
	}
	g.isDraining.Store(true)
	g.fleet.StartDrain()
	last := g.current.Load()
	defer g.fleet.Close(last.settings.SourceTimeout)
	return server.Drain(listener, last.settings.DrainDelay, last.getMaxReplyDuration())
}
