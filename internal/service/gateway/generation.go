package gateway

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
	"github.com/fedsearch/fedsearch/internal/service/fleet"
	"github.com/fedsearch/fedsearch/internal/service/health"
	"github.com/fedsearch/fedsearch/internal/source"
)

// generation is everything that is built from one version of the files. It is immutable once built.
type generation struct {
	settings       *config.Gateway
	access         *access
	upstreamByName map[string]*upstream
	fleet          fleet.Settings
	// usage is read-locked by each request, and locked for good once the generation is replaced.
	usage sync.RWMutex
}

// buildGeneration reuses the upstreams of previous whose inputs are unchanged. It records in files what it has read, also if it fails.
func (g *Gateway) buildGeneration(settings *config.Gateway, previous *generation, replicaCount int, files daemon.FileSet) (_ *generation, err error) {
	for _, path := range []string{settings.Auth.TokenFile, settings.Auth.ClientCAFile, settings.TLS.CertFile, settings.TLS.KeyFile, settings.PeerKeyFile} {
		if path != "" {
			files.Add(path)
		}
	}
	next := &generation{settings: settings, upstreamByName: map[string]*upstream{}}
	if next.access, err = loadAccess(settings); err != nil {
		return nil, err
	}
	if next.fleet, err = loadFleetSettings(settings); err != nil {
		return nil, err
	}
	environment := buildEnvironment(settings, replicaCount)
	for index := range settings.Sources {
		entry := &settings.Sources[index]
		target := previous.upstreamByName[entry.Name]
		if target == nil || !target.isCurrent(entry, environment) {
			if target, err = g.openUpstream(entry, environment, target, files); err != nil {
				next.close(previous)
				return nil, err
			}
		}
		files.Merge(target.files)
		next.upstreamByName[entry.Name] = target
		if target.fleetSource != nil {
			next.fleet.Sources = append(next.fleet.Sources, target.fleetSource)
		}
	}
	return next, nil
}

// openUpstream returns the source of entry, which replaces previous unless that is nil.
func (g *Gateway) openUpstream(
	entry *config.Source, environment source.Environment, previous *upstream, files daemon.FileSet,
) (*upstream, error) {
	opened := &upstream{name: entry.Name, settingsDigest: entry.ComputeDigest(), environment: environment, files: daemon.FileSet{}}
	entry.BeforeFileRead = func(path string) { opened.files.Add(path) }
	connector, err := g.open(entry, environment)
	entry.BeforeFileRead = nil
	files.Merge(opened.files)
	if err != nil {
		return nil, err
	}
	opened.capabilities, opened.metrics = connector.Capabilities(), g.metrics.bindSource(entry.Name)
	opened.plainTextFields = listPlainTextFields(entry, connector)
	opened.settings = opened.listSettings()
	opened.policy = scheduler.New(entry, environment, g.policyMetrics)
	opened.policy.AdoptConnectionLimit(connector)
	opened.pageLoad.SourceName, opened.bulkLoad.SourceName = entry.Name, entry.Name
	opened.pageLoad.CountBacklog = opened.countBacklog
	if previous != nil {
		opened.policy.InheritQueue(previous.policy)
	}
	opened.watcher = health.NewWatcher(health.Options{
		Name: entry.Name, Connector: connector, Policy: opened.policy, RequestsPerSecond: entry.Limits.RequestsPerSecond, Logger: g.logger,
		WatcherCount: environment.FleetSize,
	})
	opened.connector, opened.poller = opened.watcher.WrapConnector(), opened.watcher.NewPoller(nil)
	if opened.hasSharedLimits = hasSharedLimits(entry, connector); opened.hasSharedLimits && environment.HasPeers {
		if err := g.joinFleet(opened, entry); err != nil {
			return nil, errors.Join(err, connector.Close())
		}
	}
	return opened, nil
}

func (u *upstream) isCurrent(entry *config.Source, environment source.Environment) bool {
	if !u.hasSharedLimits {
		environment.FleetSize = u.environment.FleetSize
	}
	return u.settingsDigest == entry.ComputeDigest() && u.environment == environment && maps.Equal(u.files, u.files.Reread())
}

// start keeps the connections of the new upstreams warm, and with pollsHealth probes their sources, until they are closed.
func (n *generation) start(pollsHealth bool) {
	for _, target := range n.upstreamByName {
		if target.stop != nil {
			continue
		}
		var ctx context.Context
		ctx, target.stop = context.WithCancel(context.Background())
		if warmer, canWarm := source.As[source.Warmer](target.connector); canWarm {
			go warmer.KeepWarm(ctx)
		}
		if pollsHealth {
			go target.poller.Run(ctx)
		}
	}
}

// close releases what n does not share with kept, which may be nil.
func (n *generation) close(kept *generation) {
	for name, target := range n.upstreamByName {
		if kept != nil && kept.upstreamByName[name] == target {
			continue
		}
		if target.stop != nil {
			target.stop()
		}
		_ = target.connector.Close() // Connectors only read, so a failed close loses nothing.
	}
}

func (n *generation) getMaxReplyDuration() time.Duration {
	return max(maxReplyDuration, n.settings.SourceTimeout)
}
