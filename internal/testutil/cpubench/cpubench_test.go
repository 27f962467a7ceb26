package cpubench

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/workload"
)

var (
	nodeBinaries     = flag.String("binaries", "", "comma-separated executables of the nodes, which run at the same time (default this tree's)")
	measuredDuration = flag.Duration("duration", 8*time.Second, "length of the measurement of each kind of page")
	loadFactor       = flag.Float64("load", 1, "factor for the number of clients")
	profileDirectory = flag.String("profiles", "", "directory for CPU and heap profiles of each node")
)

const (
	warmUpDuration = 4 * time.Second
	// floorLoadFactor keeps the core of the floor about as busy as that of a node. An idle process spends more on each page.
	floorLoadFactor = 2
)

// pageKind describes the load of one kind of page.
type pageKind struct {
	name string
	// searches holds the bodies of first pages. The load draws from their pages firstPage to lastPage.
	searches            []string
	firstPage, lastPage int
	clientCount         int
}

func formatSearches(format string, values ...string) (searches []string) {
	for _, value := range values {
		searches = append(searches, fmt.Sprintf(format, value))
	}
	return searches
}

var (
	custodians = []string{"alice", "bob", "carol", "david"}
	pageKinds  = []pageKind{
		{"pushed", formatSearches(`{"query":"custodian:%s"}`, custodians...), 10, 33, 200},
		{"newest", formatSearches(`{"query":"custodian:%s","order":"newest"}`, custodians...), 10, 33, 40},
		{"first", formatSearches(`{"query":"custodian:%s"}`, custodians...), 1, 1, 30},
		{"scan", formatSearches(`{"query":"text:zebra time>=%s-03-01"}`, "2021", "2022", "2023"), 6, 13, 6},
	}
)

// BenchmarkPageCPU runs this tree's node and the floor on one core each, at the same time and over the same 60 simulated sources.
// docs/performance.md explains the figures. Run it with -benchtime 1x.
func BenchmarkPageCPU(b *testing.B) {
	nodeBinary, floorBinary := buildProgram(b, "../../../cmd/fedsearch", "node"), buildProgram(b, "./floor", "floor")
	started := startSources(b, nodeBinary, "")

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "page\tprogram\tpages/s\tbusy %\trefused\tCPU µs\tfloors\trequests\tallocations\tallocated KB\tin flight KB\t")
	for _, kind := range pageKinds {
		b.Run(kind.name, func(b *testing.B) {
			programs := []*program{startFloor(b, started, floorBinary, kind)}
			for binary := range strings.SplitSeq(cmp.Or(*nodeBinaries, nodeBinary), ",") {
				programs = append(programs, startNode(b, started, binary, kind))
			}
			require.NoError(b, started.ListAdminClients().SetLinksEnabled(b.Context(), false))
			runEach(b, programs, (*program).collectRequests)
			require.NoError(b, started.ListAdminClients().SetLinksEnabled(b.Context(), true))
			runEach(b, programs, (*program).measure)
			for _, measured := range programs {
				require.NoError(b, measured.process.Kill())
				fmt.Fprintln(table, measured.formatRow(programs[0]))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(programs[1].getMicrosecondsPerPage()/programs[0].getMicrosecondsPerPage(), "floors")
		})
	}
	require.NoError(b, table.Flush())
}

// startSources starts 60 equal sources, which push every field but text. settings is added to their entries in a node's configuration.
func startSources(t testing.TB, binary, settings string) *cluster.Cluster {
	spec, err := workload.ParseSpec([]byte(
		"{federation: {defaults: {field_pushdown: {text: none}, engine: {" + settings + "}}}, groups: [{walks: 1, queries: {x: 1}}]}"))
	require.NoError(t, err)
	sources, err := spec.Federation.Resolve()
	require.NoError(t, err)
	started, err := cluster.Start(t.Context(), cluster.Options{Federation: sources, Binary: binary, EngineCount: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, started.Close()) })
	require.NoError(t, started.Engines[0].Kill()) // It was started for its configuration and its key.
	return started
}

func runEach(t testing.TB, programs []*program, run func(*program) error) {
	var tasks errgroup.Group
	for _, each := range programs {
		tasks.Go(func() error { return run(each) })
	}
	require.NoError(t, tasks.Wait())
}

func buildProgram(t testing.TB, directory, name string) string {
	path := filepath.Join(t.TempDir(), name)
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", path, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

func startFloor(t testing.TB, started *cluster.Cluster, binary string, kind pageKind) *program {
	var addresses []string
	for _, source := range started.Sources {
		addresses = append(addresses, source.Address)
	}
	kind.clientCount *= floorLoadFactor
	return startProgram(t, started, kind, binary, "--kind", kind.name, "--sources", strings.Join(addresses, ","))
}

var nullKeysLine = regexp.MustCompile(`(?m)^ +null_keys: .*\n`)

func startNode(t testing.TB, started *cluster.Cluster, binary string, kind pageKind) *program {
	configPath := started.ConfigPath
	if exec.CommandContext(t.Context(), binary, "catalog", "--help").Run() != nil { // The command came with the setting null_keys.
		config, err := os.ReadFile(configPath)
		require.NoError(t, err)
		configPath = filepath.Join(started.Directory, "without-null-keys.yaml")
		require.NoError(t, os.WriteFile(configPath, nullKeysLine.ReplaceAll(config, nil), 0o600))
	}
	debugAddress, err := started.ReserveAddress(t.Context())
	require.NoError(t, err)
	node := startProgram(t, started, kind, binary, "serve", "--config", configPath, "--debug-listen", debugAddress)
	node.debugURL = "http://" + debugAddress + "/debug/pprof/"
	return node
}

func startProgram(t testing.TB, started *cluster.Cluster, kind pageKind, commandLine ...string) *program {
	process, err := started.StartProcess(t.Context(), filepath.Base(commandLine[0]), []string{"GOMAXPROCS=1"}, commandLine...)
	require.NoError(t, err)
	kind.clientCount = max(int(float64(kind.clientCount)**loadFactor), 1)
	return newProgram(process, kind)
}
