package promises

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/cluster"
)

// The fault of one replica is no outage, so a page that names a source because of it is a violation.
func TestPromisesHoldWhileGatewayReplicasFail(t *testing.T) {
	checkScenario(t, scenario{start: (*deployment).startReplicatedSites, drawSearches: drawSearches, listFaults: (*deployment).listReplicaFaults})
}

// startReplicatedSites starts sources of every kind, all of them behind gateways.
func (d *deployment) startReplicatedSites(t *testing.T, random *rand.Rand) {
	const siteCount = 3
	for range siteCount {
		d.sites = append(d.sites, &site{proxies: []*peerProxy{listenForPeers(t), listenForPeers(t)}})
	}
	for index := range sourceCount {
		settings := drawSettings(random, index)
		settings.isBehindGateway, settings.limits = true, limits{}
		added := newSource(random, settings)
		d.sources = append(d.sources, added)
		d.sites[random.IntN(siteCount)].addSource(added, added.startServer(t))
	}
	d.startNodes(t, d.startSites(t, 2))
}

func (d *deployment) listReplicaFaults(ctx context.Context, random *rand.Rand) (faults []func() error) {
	for _, fault := range []processFault{killProcess, pauseProcess, restartProcess, d.cutOffReplica} {
		faults = append(faults, func() error {
			var replicas []*cluster.Process
			for _, failing := range d.sites {
				replicas = append(replicas, drawOne(random, failing.replicas...))
			}
			return failProcesses(ctx, fault, replicas)
		}, func() error {
			return drawOne(random, d.sites...).injectOutage(ctx, fault)
		})
	}
	return faults
}

// cutOffReplica silences the links from the nodes to replica, for longer than they wait for a source.
func (d *deployment) cutOffReplica(ctx context.Context, replica *cluster.Process) error {
	for _, candidate := range d.sites {
		if index := slices.Index(candidate.replicas, replica); index >= 0 {
			candidate.proxies[index].forwarding.Lock()
			time.AfterFunc(hangDuration, candidate.proxies[index].forwarding.Unlock)
		}
	}
	return sleep.For(ctx, hangDuration+redialInterval)
}
