package node

import (
	"context"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/service/health"
)

// attachWatcher makes the requests of s, which must not go through the fleet yet, evidence of its health.
func (n *node) attachWatcher(s *openSource, settings *config.Source) {
	options := health.Options{
		Name: settings.Name, Connector: s.Connector, Policy: s.Policy, RequestsPerSecond: settings.Limits.RequestsPerSecond, Logger: n.logger,
	}
	if !s.environment.HasPeers {
		options.WatcherCount = s.environment.FleetSize
	}
	s.watcher = health.NewWatcher(options)
	s.Connector = s.watcher.WrapConnector()
	s.poller = s.watcher.NewPoller(nil)
}

// startPollers starts to poll the health of the sources that are new in g.
func (g *generation) startPollers() {
	for _, opened := range g.sourceByName {
		if opened.stopPolling != nil {
			continue
		}
		ctx, cancel := context.WithCancel(context.Background())
		opened.stopPolling = cancel
		go opened.poller.Run(ctx)
	}
}

func (g *generation) getSourceHealth(name string) api.SourceHealth {
	return g.sourceByName[name].poller.GetHealth()
}

func (n *node) listWatchers() (watchers []*health.Watcher) {
	for _, opened := range n.current.Load().sourceByName {
		watchers = append(watchers, opened.watcher)
	}
	return watchers
}
