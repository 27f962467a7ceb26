// Package node runs one engine process: it builds the engine from the configuration, serves it, reloads it and
// drains it.
package node

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/admission"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
	"github.com/fedsearch/fedsearch/internal/service/fleet"
	"github.com/fedsearch/fedsearch/internal/service/health"
	"github.com/fedsearch/fedsearch/internal/service/server"
)

// Options holds the settings of a node that are not in the configuration file.
type Options struct {
	ConfigPath string
	// Listen and DebugListen override the configuration unless they are empty.
	Listen, DebugListen string
	// AllowUnauthenticatedNetwork permits auth.mode none on an address that is not loopback.
	AllowUnauthenticatedNetwork bool
	Version                     string
	// LogOutput receives the log as JSON Lines.
	LogOutput io.Writer
	// Reload requests a reload even if no file has changed.
	Reload <-chan os.Signal
}

// node holds what lasts for the life of the process.
type node struct {
	options  Options
	logger   *slog.Logger
	logLevel slog.LevelVar
	// initialConfig holds the settings that a reload cannot change.
	initialConfig *config.Config
	listenAddress *net.TCPAddr

	limiter       *limiter.Limiter
	gate          *admission.Gate
	fleet         *fleet.Fleet
	policyMetrics *scheduler.Metrics
	reloadStatus  prometheus.Gauge
	keyInfo       *prometheus.GaugeVec
	server        *server.Server
	current       atomic.Pointer[generation]
	// drainEndTime bounds the wait for the requests of other nodes. It is zero before the drain.
	drainEndTime time.Time
}

// Run serves until ctx is done, then drains. It changes settings of the whole process: the garbage collector's,
// the handling of SIGPIPE and the core dump limit.
func Run(ctx context.Context, options Options) error {
	if err := daemon.DisableCoreDumps(); err != nil {
		return fmt.Errorf("disable core dumps: %w", err)
	}
	daemon.HandleBrokenPipes()
	n := &node{options: options}
	n.logger = daemon.NewLogger(options.LogOutput, &n.logLevel)
	files := daemon.FileSet{}
	if err := n.initialize(files); err != nil {
		return err
	}
	defer func() {
		n.fleet.Close(time.Until(n.drainEndTime))
		n.current.Load().close(nil)
	}()
	n.limiter.TrackProcess(ctx)

	listener, err := net.ListenTCP("tcp", n.listenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	stopDebugServer, err := daemon.StartDebugServer(n.initialConfig.DebugListen, n.logger)
	if err != nil {
		return err
	}
	defer stopDebugServer()

	n.logger.Info("listening", "address", listener.Addr().String(), "tls", n.initialConfig.TLS.CertFile != "",
		"auth_mode", n.initialConfig.Auth.Mode, "source_count", len(n.initialConfig.Sources), "version", options.Version)
	return n.serve(ctx, listener, files)
}

// initialize builds the first generation and the server, and records in files what it has read.
func (n *node) initialize(files daemon.FileSet) (err error) {
	n.initialConfig, err = n.loadConfig(files, nil)
	if err != nil {
		return err
	}
	n.listenAddress, err = net.ResolveTCPAddr("tcp", n.initialConfig.Listen)
	if err != nil {
		return fmt.Errorf("listen: %w", err)
	}
	if warning := n.initialConfig.MemoryLimitWarning; warning != "" {
		n.logger.Warn(warning)
	}
	daemon.TuneGarbageCollector(n.initialConfig.MemoryLimit)
	registry := n.buildRegistry()
	n.limiter = limiter.New(n.initialConfig.MemoryLimit, registry)
	n.gate, err = admission.New(registry)
	if err != nil {
		return err
	}
	n.policyMetrics = scheduler.NewMetrics(registry)
	n.fleet = fleet.New(fleet.Options{
		MemoryLimit: n.initialConfig.MemoryLimit, Version: n.options.Version, Logger: n.logger, Registerer: registry,
		LookUpHost: net.DefaultResolver.LookupHost,
	})

	first, err := n.buildGeneration(n.initialConfig, &generation{}, files)
	if err != nil {
		return err
	}
	n.server = server.New(first.backend, n.logger, registry)
	n.activate(first)
	return nil
}

func (n *node) loadConfig(files daemon.FileSet, previous *config.Config) (*config.Config, error) {
	loaded, err := config.Reload(files.Add(n.options.ConfigPath), previous)
	if err != nil {
		return nil, err
	}
	loaded.Listen = cmp.Or(n.options.Listen, loaded.Listen)
	loaded.DebugListen = cmp.Or(n.options.DebugListen, loaded.DebugListen)
	return loaded, nil
}

func (n *node) buildRegistry() *prometheus.Registry {
	registry := daemon.NewRegistry(n.options.Version)
	registry.MustRegister(health.Collector(n.listWatchers))
	factory := promauto.With(registry)
	n.reloadStatus = factory.NewGauge(prometheus.GaugeOpts{
		Name: "fedsearch_config_last_reload_successful", Help: "0 while the node serves an old configuration because the files are invalid.",
	})
	n.keyInfo = factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "fedsearch_token_key_info", Help: "1 for each loaded token key. The role is seal for the first key and open for the others.",
	}, []string{"fingerprint", "role"})
	return registry
}

// serve returns after the drain, or when the listener fails.
func (n *node) serve(ctx context.Context, listener net.Listener, files daemon.FileSet) error {
	ctx, cancel := context.WithCancel(ctx)
	watcherDone := make(chan struct{})
	defer func() {
		cancel()
		<-watcherDone
	}()
	go func() {
		defer close(watcherDone)
		n.current.Load().startPollers()
		n.current.Load().warm(ctx)
		debug.FreeOSMemory() // An idle node would otherwise keep the garbage of its start.
		n.server.AdvancePhase(server.PhaseReady)
		n.watchFiles(ctx, files)
	}()

	go n.fleet.FollowDNS(ctx)

	httpServer := daemon.NewHTTPServer(n.fleet.WrapHandler(n.server), n.gate.PaceHandshakes(n.buildTLSConfig()), n.logger)
	httpServer.ShedConnection = n.gate.ShedConnection
	if err := httpServer.Serve(ctx, listener); err != nil {
		return err
	}
	n.server.AdvancePhase(server.PhaseDraining)
	n.fleet.StartDrain()
	settings := &n.current.Load().config
	n.drainEndTime = time.Now().Add(settings.DrainDelay + settings.SourceTimeout + daemon.DrainTimeout)
	return httpServer.Drain(listener, settings.DrainDelay, settings.SourceTimeout)
}
