package gateway

import (
	"context"
	"errors"
	"os"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
)

// watchFiles reloads the file at configPath on a signal, and when a file differs from its record in files, until ctx is done.
func (g *Gateway) watchFiles(ctx context.Context, configPath string, files daemon.FileSet, hangups <-chan os.Signal) {
	for files.WaitForChange(ctx, hangups) {
		files = daemon.FileSet{}
		g.reloadFiles(configPath, files)
	}
}

func (g *Gateway) reloadFiles(configPath string, files daemon.FileSet) {
	g.replacementMutex.Lock()
	defer g.replacementMutex.Unlock()
	next, err := g.rebuildGeneration(configPath, g.current.Load(), files)
	if err != nil {
		g.metrics.reloadStatus.Set(0)
		g.logger.Error("reload failed; the previous configuration stays in effect", "error", err)
		return
	}
	g.replaceGeneration(next)
	g.metrics.reloadStatus.Set(1)
	g.logger.Info("reloaded", "source_count", len(next.upstreamByName))
}

// replaceGeneration activates next, and closes the current generation after its requests. It requires replacementMutex.
func (g *Gateway) replaceGeneration(next *generation) {
	previous := g.current.Load()
	g.activate(next)
	next.start(g.pollsHealth)
	olderRetired, previousRetired := g.retired, make(chan struct{})
	g.retired = previousRetired
	go func() {
		defer close(previousRetired)
		previous.usage.Lock()
		if olderRetired != nil {
			<-olderRetired // A request of an older generation may use a connector of previous.
		}
		previous.close(next)
	}()
}

func (g *Gateway) rebuildGeneration(configPath string, previous *generation, files daemon.FileSet) (*generation, error) {
	settings, err := config.LoadGateway(files.Add(configPath))
	if err != nil {
		return nil, err
	}
	if (settings.TLS == config.TLS{}) != (previous.settings.TLS == config.TLS{}) {
		return nil, errors.New("adding or removing tls requires a restart")
	}
	if settings.MemoryLimit != previous.settings.MemoryLimit || settings.DebugListen != previous.settings.DebugListen {
		g.logger.Warn("a change of listen, debug_listen or memory_limit takes effect at the next restart")
	}
	// The access rules are checked against the address that is being served.
	settings.Listen, settings.MemoryLimit = previous.settings.Listen, previous.settings.MemoryLimit
	return g.buildGeneration(settings, previous, int(g.replicas.count.Load()), files)
}

// activate makes next serve new requests.
func (g *Gateway) activate(next *generation) {
	_ = g.logLevel.UnmarshalText([]byte(next.settings.LogLevel)) // The configuration is validated.
	for _, target := range next.upstreamByName {
		target.policy.ApplyLimits()
	}
	g.fleet.Configure(next.fleet)
	g.current.Store(next)
}

// acquireGeneration returns the current generation, whose usage the caller unlocks.
func (g *Gateway) acquireGeneration() *generation {
	for {
		if current := g.current.Load(); current.usage.TryRLock() {
			return current
		}
	}
}
