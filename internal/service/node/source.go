package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"maps"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
	"github.com/fedsearch/fedsearch/internal/service/fleet"
	"github.com/fedsearch/fedsearch/internal/service/health"
	"github.com/fedsearch/fedsearch/internal/source"
)

// openSource is a connector with its policy. Generations share it while its inputs are unchanged, which keeps
// its connections, its latency estimate and its circuit breaker.
type openSource struct {
	engine.Source
	settingsDigest [sha256.Size]byte
	environment    source.Environment
	// fleetSource is nil on a node without peers.
	fleetSource *fleet.Source
	// files holds the credentials and certificates that the connector has read.
	files       daemon.FileSet
	stopWarming context.CancelFunc

	watcher     *health.Watcher
	poller      *health.Poller
	stopPolling context.CancelFunc
}

// newOpenSource records the connector's files in files even if it fails, so that repairing one causes a reload.
// previous is the source of that name that it replaces, or nil.
func (n *node) newOpenSource(settings *config.Source, environment source.Environment, previous *openSource, files daemon.FileSet) (*openSource, error) {
	opened := &openSource{settingsDigest: settings.ComputeDigest(), environment: environment, files: daemon.FileSet{}}
	// A file is hashed before the connector reads it, so that one that is replaced meanwhile differs at the next poll.
	settings.BeforeFileRead = func(path string) { opened.files.Add(path) }
	connector, err := registry.Open(settings, environment)
	settings.BeforeFileRead = nil
	files.Merge(opened.files)
	if err != nil {
		return nil, err
	}
	opened.Source = engine.Source{Name: settings.Name, Type: settings.Type, Connector: connector, Policy: scheduler.New(settings, environment, n.policyMetrics)}
	opened.MaxEmptyReplies = settings.MaxEmptyReplies
	opened.Policy.AdoptConnectionLimit(connector)
	if previous != nil {
		opened.Policy.InheritQueue(previous.Policy)
	}
	n.attachWatcher(opened, settings)
	if environment.HasPeers {
		inputs := daemon.DescribeSourceInputs(settings, environment, opened.files, opened.Connector)
		opened.fleetSource, err = n.fleet.NewSource(settings, inputs, opened.Connector, opened.Policy)
		if err != nil {
			return nil, errors.Join(err, connector.Close())
		}
		opened.Connector = opened.fleetSource
		opened.fleetSource.ServeHealth = opened.watcher.Check
		opened.poller = opened.watcher.NewPoller(opened.fleetSource.FetchHealth)
		opened.poller.CountFleetPollers = n.fleet.CountNodeSourcePairs
	}
	return opened, nil
}

func (s *openSource) isCurrent(settings *config.Source, environment source.Environment) bool {
	return s.settingsDigest == settings.ComputeDigest() && s.environment == environment && maps.Equal(s.files, s.files.Reread())
}

// startWarming returns false if the connector has no pool to warm, or if it is warm already.
func (s *openSource) startWarming() bool {
	warmer, ok := source.As[source.Warmer](s.Connector)
	if !ok || s.stopWarming != nil {
		return false
	}
	var ctx context.Context
	ctx, s.stopWarming = context.WithCancel(context.Background())
	go warmer.KeepWarm(ctx)
	return true
}

func (s *openSource) close() {
	if s.stopPolling != nil {
		s.stopPolling()
	}
	if s.stopWarming != nil {
		s.stopWarming()
	}
	_ = s.Connector.Close() // Connectors only read, so a failed close loses nothing.
}
