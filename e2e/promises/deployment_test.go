package promises

import (
	"errors"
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
	sites              []*site
	nodes              *cluster.Cluster
	peerProxies        []*peerProxy
	partitions         []interval
	// ownerChanges holds the periods in which a node was failing, starting or reloading.
	ownerChanges []interval
	// keyRotations holds the periods in which the nodes sealed tokens with different keys.
	keyRotations []interval
	// catalogChanges holds the periods in which the nodes had different catalogs, or lacked some of the sources.
	catalogChanges []interval
	// replicaFaults holds the periods in which one replica of each site was failing.
	replicaFaults []interval
}

type site struct {
	replicas []*cluster.Process
	// proxies is parallel to replicas, or empty if the nodes reach those directly.
	proxies []*peerProxy
	// hasPeers makes the replicas share the limits of their sources through proxies. Otherwise each has an equal part.
	hasPeers bool
	sources  []*source
	entries  []map[string]any
}

func newDeployment(t *testing.T) *deployment {
	d := &deployment{binaryPath: filepath.Join(t.TempDir(), "fedsearch"), temporaryDirectory: t.TempDir()}
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", d.binaryPath, "../../cmd/fedsearch").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return d
}

// startMixedFederation starts sources of every kind, a fifth of them behind gateways.
func (d *deployment) startMixedFederation(t *testing.T, random *rand.Rand) {
	for range gatewayCount {
		d.sites = append(d.sites, &site{})
	}
	var entries []map[string]any
	for index := range sourceCount {
		added := drawSource(random, index)
		d.sources = append(d.sources, added)
		if !added.isBehindGateway {
			entries = append(entries, added.startServer(t))
			continue
		}
		d.sites[index%gatewayCount].addSource(added, added.startServer(t))
	}
	entries = append(entries, d.startSites(t, 1)...)
	for _, entry := range entries {
		if random.IntN(2) == 0 {
			entry["max_row_bytes"] = reloadedValues[0]
		}
	}
	d.startNodes(t, entries)
}

func (d *deployment) startNodes(t *testing.T, entries []map[string]any) {
	for range nodeCount {
		d.peerProxies = append(d.peerProxies, listenForPeers(t))
	}
	d.nodes = d.startCluster(t, nodeCount, map[string]any{
		"sources": entries, "peers": listAddresses(d.peerProxies), "log_level": "debug", "slow_page_threshold": "1ms", "audit_log": "stdout",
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

func (s *site) addSource(added *source, entry map[string]any) {
	s.sources, s.entries = append(s.sources, added), append(s.entries, entry)
}

// startSites returns the entries that the gateways print for the nodes.
func (d *deployment) startSites(t *testing.T, replicaCount int) (entries []map[string]any) {
	gateways := d.startCluster(t, 0, nil)
	for index, started := range d.sites {
		settings := map[string]any{"sources": started.entries, "log_level": "debug"}
		if started.hasPeers {
			settings["peers"], settings["peer_key_file"] = listAddresses(started.proxies), filepath.Join(t.TempDir(), "peer.key")
			key, err := exec.CommandContext(t.Context(), d.binaryPath, "keygen").Output()
			require.NoError(t, errors.Join(err, os.WriteFile(settings["peer_key_file"].(string), key, 0o600)))
		}
		config, err := yaml.Marshal(settings)
		require.NoError(t, err)
		configPath := filepath.Join(gateways.Directory, fmt.Sprintf("site-%d.yaml", index))
		require.NoError(t, os.WriteFile(configPath, config, 0o600))
		arguments := []string{"gateway", "--config", configPath}
		for replicaIndex := range replicaCount {
			replica, err := gateways.StartGateway(t.Context(), fmt.Sprintf("gateway-%d-%d", index, replicaIndex), configPath)
			require.NoError(t, err)
			started.replicas = append(started.replicas, replica)
			address := replica.Address
			if len(started.proxies) > 0 {
				go started.proxies[replicaIndex].acceptConnections(t.Context(), address)
				address = started.proxies[replicaIndex].listener.Addr().String()
			}
			arguments = append(arguments, "--print-sources", "http://"+address)
		}
		output, err := exec.CommandContext(t.Context(), d.binaryPath, arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		var printed struct{ Sources []map[string]any }
		require.NoError(t, yaml.Unmarshal(output, &printed))
		entries = append(entries, printed.Sources...)
	}
	return entries
}

func (d *deployment) listProcesses() (processes []*cluster.Process) {
	for _, listed := range d.sites {
		processes = append(processes, listed.replicas...)
	}
	return append(processes, d.nodes.Engines...)
}
