package promises

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/link"
)

// siteLinks lead to the sites. A node asks for its replies in stripes over those that lose packets.
var siteLinks = [...]link.Settings{{Off: true}, {RoundTrip: 30 * time.Millisecond, LossPercent: 0.3}, {RoundTrip: 60 * time.Millisecond, LossPercent: 1}}

// The fault of one replica is no outage, so a page that names a source because of it is a violation.
func TestPromisesHoldWhileGatewayReplicasFail(t *testing.T) {
	checkScenario(t, scenario{
		start: (*deployment).startReplicatedSites, drawSearches: drawSearches, listFaults: (*deployment).listReplicaFaults,
		requiredEvidence: []string{
			"source limits: requests", "3 kept position: tokens used after a replica fault",
			"2 exactly once: pages resumed among changed unordered ties without null_keys",
		},
	})
}

// startReplicatedSites starts sources of every kind, all of them behind gateways.
func (d *deployment) startReplicatedSites(t *testing.T, random *rand.Rand) {
	const siteCount = len(siteLinks)
	for index := range siteCount {
		added := &site{proxies: []*peerProxy{listenForPeers(t), listenForPeers(t)}, hasPeers: index == 0}
		for _, proxy := range added.proxies {
			proxy.listener = link.NewListener(proxy.listener, siteLinks[index])
		}
		d.sites = append(d.sites, added)
	}
	for index := range sourceCount {
		settings := drawSettings(random, index)
		settings.isBehindGateway = true
		added := newSource(random, settings)
		d.sources = append(d.sources, added)
		d.sites[index%siteCount].addSource(added, added.startServer(t))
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
			start := time.Now()
			err := failProcesses(ctx, fault, replicas)
			d.replicaFaults = append(d.replicaFaults, interval{start, time.Now()})
			return err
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
