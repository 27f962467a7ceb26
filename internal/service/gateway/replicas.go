package gateway

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
	"github.com/fedsearch/fedsearch/internal/service/fleet"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The replicas of a site keep within the limits of a source together, in one of two ways. With the setting peers they form a fleet, in
// which one of them owns the source. Otherwise each takes an equal part, by the number of replicas that the nodes state.

// replicaCountLifetime is how long the greatest stated count applies, since the entries of the nodes can differ.
const replicaCountLifetime = time.Minute

// statedReplicas is what the nodes have stated about the replicas of this site.
type statedReplicas struct {
	// count changes with the replacementMutex of the gateway held.
	count atomic.Int64
	// statementTime is when a request last stated count, in Unix nanoseconds.
	statementTime atomic.Int64
}

// isReplacedBy records a statement of count, and reports whether count must take effect.
func (s *statedReplicas) isReplacedBy(count int64) bool {
	switch current := s.count.Load(); {
	case count == current:
		s.statementTime.Store(time.Now().UnixNano())
		return false
	case count < current:
		return time.Since(time.Unix(0, s.statementTime.Load())) > replicaCountLifetime
	}
	return true
}

// adoptReplicaCount divides the limits by the count that the authenticated request states. It reports whether another generation
// than serving is current afterwards.
func (g *Gateway) adoptReplicaCount(request *http.Request, serving *generation) bool {
	count, err := strconv.ParseUint(request.Header.Get(native.GatewayReplicaCountHeader), 10, 16)
	if err != nil || count == 0 {
		return false // The client is no node.
	}
	if g.replicas.isReplacedBy(int64(count)) {
		g.replaceReplicaCount(int64(count))
	}
	return g.current.Load() != serving
}

func (g *Gateway) replaceReplicaCount(count int64) {
	g.replacementMutex.Lock()
	defer g.replacementMutex.Unlock()
	if !g.replicas.isReplacedBy(count) {
		return
	}
	// Concurrent requests wait for the mutex until count is stored.
	defer g.replicas.count.Store(count)
	g.replicas.statementTime.Store(time.Now().UnixNano())
	previous := g.current.Load()
	next, err := g.buildGeneration(previous.settings, previous, int(count), daemon.FileSet{})
	if err != nil {
		g.logger.Error("the limits are not divided among the replicas until the next reload", "replica_count", count, "error", err)
		return
	}
	g.replaceGeneration(next)
}

// buildEnvironment returns the environment of the sources of a gateway with replicaCount replicas.
func buildEnvironment(settings *config.Gateway, replicaCount int) source.Environment {
	environment := source.Environment{FleetSize: replicaCount, HasPeers: settings.Peers.IsSet(), Timeout: settings.SourceTimeout}
	if environment.HasPeers {
		environment.FleetSize = 1
	}
	environment.MaxFileMemoryBytes = source.ComputeMaxFileMemory(int64(settings.MemoryLimit), environment.HasPeers)
	return environment
}

// hasSharedLimits reports whether the replicas must keep within limits on the requests or the connections of a source together.
func hasSharedLimits(entry *config.Source, connector source.Connector) bool {
	holder, hasAccount := source.As[source.AccountHolder](connector)
	return entry.Limits != config.Limits{} || hasAccount && holder.GetAccountKey() != ""
}

// joinFleet routes the reads of opened through the replica that owns its source.
func (g *Gateway) joinFleet(opened *upstream, entry *config.Source) (err error) {
	inputs := daemon.DescribeSourceInputs(entry, opened.environment, opened.files, opened.connector)
	if opened.fleetSource, err = g.fleet.NewSource(entry, inputs, opened.connector, opened.policy); err != nil {
		return err
	}
	opened.fleetSource.ServeHealth = opened.watcher.Check
	opened.connector, opened.poller = opened.fleetSource, opened.watcher.NewPoller(opened.fleetSource.FetchHealth)
	return nil
}

// loadFleetSettings returns the settings of the fleet, without its sources.
func loadFleetSettings(settings *config.Gateway) (_ fleet.Settings, err error) {
	text := []byte(token.GenerateKey()) // No process can link to a gateway without peers.
	if settings.Peers.IsSet() {
		if text, err = os.ReadFile(settings.PeerKeyFile); err != nil {
			return fleet.Settings{}, fmt.Errorf("peer_key_file: %w", err)
		}
	}
	keys, err := token.ParseKeyRing(text)
	if err != nil {
		return fleet.Settings{}, fmt.Errorf("peer_key_file: %w", err)
	}
	credentials, err := fleet.DeriveCredentials(keys, settings.TLS.CertFile != "")
	return fleet.Settings{Peers: settings.Peers, Credentials: credentials}, err
}

// followPeers returns the handler of the listener, and keeps the list of peers current until ctx is done.
func (g *Gateway) followPeers(ctx context.Context) http.Handler {
	go g.fleet.FollowDNS(ctx)
	return g.fleet.WrapHandler(g)
}
