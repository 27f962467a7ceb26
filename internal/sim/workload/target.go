package workload

import (
	"context"
	"fmt"

	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// Target is a running cluster.
type Target struct {
	Federation *federation.Federation
	EngineURLs []string
	// BalancerURLs, if not empty, receive the requests in place of EngineURLs.
	BalancerURLs []string
	// SourceAddresses and SourceAdmins are in the order of the federation. Only a probe needs the addresses. Without
	// the admin clients there are no source counters and no source faults.
	SourceAddresses []string
	SourceAdmins    admin.Clients
	// SiteLinkAdmins control the emulated links in front of the gateways of Cluster.
	SiteLinkAdmins admin.Clients
	// Cluster is nil unless StartTarget started the processes. Engine faults need it.
	Cluster *cluster.Cluster
}

// StartTarget starts options.Federation and engines. The caller must close Target.Cluster.
func StartTarget(ctx context.Context, options cluster.Options, engines EngineSpec) (*Target, error) {
	options.EngineCount, options.EngineMaxProcs, options.HasPeers = engines.Count, engines.Cores, engines.HasPeers
	if engines.Balancer {
		options.BalancerAddress = "127.0.0.1:0"
	}
	started, err := cluster.Start(ctx, options)
	if err != nil {
		return nil, err
	}
	target := &Target{
		Federation: options.Federation, Cluster: started,
		EngineURLs: started.ListEngineURLs(), SourceAdmins: started.ListAdminClients(), SiteLinkAdmins: started.ListSiteLinkClients(),
	}
	if engines.Balancer {
		target.BalancerURLs = []string{started.Balancer.GetURL()}
	}
	for _, source := range started.Sources {
		target.SourceAddresses = append(target.SourceAddresses, source.Address)
	}
	return target, nil
}

func (t *Target) validate() error {
	for _, count := range []int{len(t.SourceAddresses), len(t.SourceAdmins)} {
		if count != 0 && count != len(t.Federation.Sources) {
			return fmt.Errorf("%d source addresses are given for a federation of %d sources", count, len(t.Federation.Sources))
		}
	}
	return nil
}

func (t *Target) listEntryURLs() []string {
	if len(t.BalancerURLs) > 0 {
		return t.BalancerURLs
	}
	return t.EngineURLs
}
