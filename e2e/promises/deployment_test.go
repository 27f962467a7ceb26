package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

const (
	nodeCount    = 4
	gatewayCount = 2
)

// deployment is the system under test.
type deployment struct {
	binaryPath string
	// temporaryDirectory is the HOME and TMPDIR of the nodes and gateways.
	temporaryDirectory string
	sources            []*source
	gateways           []*gateway
	nodes              *cluster.Cluster
	peerProxies        []*peerProxy
	partitions         []interval
	// ownerChanges holds the periods in which a node was failing, starting or reloading.
	ownerChanges []interval
	// keyRotations holds the periods in which the nodes sealed tokens with different keys.
	keyRotations []interval
}

type gateway struct {
	*cluster.Process
	sources []*source
	entries []map[string]any
}

func startDeployment(t *testing.T, random *rand.Rand) *deployment {
	d := &deployment{binaryPath: filepath.Join(t.TempDir(), "fedsearch"), temporaryDirectory: t.TempDir()}
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", d.binaryPath, "../../cmd/fedsearch").CombinedOutput()
	require.NoError(t, err, "%s", output)

	for range gatewayCount {
		d.gateways = append(d.gateways, &gateway{})
	}
	var entries []map[string]any
	for index := range sourceCount {
		added := drawSource(random, index)
		d.sources = append(d.sources, added)
		if !added.isBehindGateway {
			entries = append(entries, added.startServer(t))
			continue
		}
		site := d.gateways[index%gatewayCount]
		site.sources = append(site.sources, added)
		site.entries = append(site.entries, added.startServer(t))
	}
	sites := d.startCluster(t, 0, nil)
	for index, site := range d.gateways {
		entries = append(entries, d.startGateway(t, sites, site, fmt.Sprint("gateway-", index))...)
	}
	for _, entry := range entries {
		if random.IntN(2) == 0 {
			entry["max_row_bytes"] = reloadedValues[0]
		}
	}
	d.startNodes(t, entries)
	return d
}

func (d *deployment) startNodes(t *testing.T, entries []map[string]any) {
	var peers []string
	for range nodeCount {
		proxy := listenForPeers(t)
		d.peerProxies = append(d.peerProxies, proxy)
		peers = append(peers, proxy.listener.Addr().String())
	}
	d.nodes = d.startCluster(t, nodeCount, map[string]any{
		"sources": entries, "peers": peers, "log_level": "debug", "slow_page_threshold": "1ms", "audit_log": "stdout",
	})
	for index, node := range d.nodes.Engines {
		go d.peerProxies[index].acceptConnections(t.Context(), node.Address)
	}
	// The proxies forwarded nothing while the nodes started.
	time.Sleep(redialInterval)
}

func (d *deployment) startCluster(t *testing.T, engineCount int, config map[string]any) *cluster.Cluster {
	started, err := cluster.Start(t.Context(), cluster.Options{
		Federation: &federation.Federation{Engine: config}, Binary: d.binaryPath, EngineCount: engineCount,
		Directory:         filepath.Join(t.ArtifactDir(), fmt.Sprint("cluster-", engineCount)),
		EngineEnvironment: []string{"GOMAXPROCS=2", "HOME=" + d.temporaryDirectory, "TMPDIR=" + d.temporaryDirectory},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Close()) })
	return started
}

// startGateway returns the entries that the gateway prints for the nodes.
func (d *deployment) startGateway(t *testing.T, sites *cluster.Cluster, site *gateway, name string) []map[string]any {
	config, err := yaml.Marshal(map[string]any{"sources": site.entries, "log_level": "debug"})
	require.NoError(t, err)
	configPath := filepath.Join(sites.Directory, name+".yaml")
	require.NoError(t, os.WriteFile(configPath, config, 0o600))
	site.Process, err = sites.StartGateway(t.Context(), name, configPath)
	require.NoError(t, err)

	output, err := exec.CommandContext(t.Context(), d.binaryPath, "gateway", "--config", configPath, "--print-sources", site.GetURL()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	var printed struct{ Sources []map[string]any }
	require.NoError(t, yaml.Unmarshal(output, &printed))
	return printed.Sources
}

func (d *deployment) listProcesses() (processes []*cluster.Process) {
	for _, site := range d.gateways {
		processes = append(processes, site.Process)
	}
	return append(processes, d.nodes.Engines...)
}
