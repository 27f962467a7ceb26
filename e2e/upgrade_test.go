package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

// releasedBinaryVariable names the executable of an earlier release.
const releasedBinaryVariable = "FEDSEARCH_RELEASED_BINARY"

// releasedCluster runs the engines of an earlier release until upgradeEngines is called.
type releasedCluster struct {
	*testCluster
	releasedPath, enginePath string
}

func getReleasedBinary(t *testing.T) (path string) {
	t.Helper()
	path = os.Getenv(releasedBinaryVariable)
	if path == "" {
		t.Skip(releasedBinaryVariable + " is not set")
	}
	return path
}

func startReleasedCluster(t *testing.T, specText string) *releasedCluster {
	t.Helper()
	c := &releasedCluster{releasedPath: getReleasedBinary(t), enginePath: filepath.Join(t.TempDir(), "fedsearch")}
	require.NoError(t, os.Symlink(c.releasedPath, c.enginePath))
	c.testCluster = startClusterWithEngine(t, specText, c.enginePath)
	return c
}

func (c *releasedCluster) upgradeEngines(t *testing.T) {
	t.Helper()
	require.NoError(t, os.Remove(c.enginePath))
	require.NoError(t, os.Symlink(binaryPath, c.enginePath))
	c.restartEngines(t)
}

func TestBookmarksOfAnEarlierReleaseKeepTheirRowsAndOrder(t *testing.T) {
	c := startReleasedCluster(t, mixedFederation+`  - {indexes: [0, 5, 6], set: {missing_time_fraction: 0.1}}
  - {indexes: [3, 8], set: {tie_rows: 70}}
  - {indexes: [10, 12], set: {descending: true}}
`)

	bookmarks, expected := map[string]*walker{}, map[string]oracle.State{}
	for _, query := range []string{"*", "otter", "custodian:bob -heron"} {
		for _, order := range allOrders {
			walk := c.startWalk(t, oracle.Definition{Query: query, Order: order}, 7)
			var names []string
			for _, pageCount := range []int{1, 2, 20, 300} {
				if walk.fetchPages(pageCount); !walk.isAtEnd {
					names = append(names, fmt.Sprint(query, " ", order, " ", walk.state.RowOffset))
					bookmarks[names[len(names)-1]] = new(*walk)
				}
			}
			walk.pageSize = 200
			walk.fetchRemainingPages()
			for _, name := range names {
				expected[name] = walk.state
			}
		}
	}

	c.upgradeEngines(t)
	for name, walk := range bookmarks {
		t.Run(name, func(t *testing.T) {
			walk.t, walk.pageSize = t, 33
			walk.fetchRemainingPages()
			assert.Equal(t, expected[name], walk.state)
		})
	}
}

func TestExportOfAnEarlierReleaseResumesToTheSameFile(t *testing.T) {
	c := startReleasedCluster(t, `{preset: mixed, source_count: 8, defaults: {row_count: 12000, mean_row_bytes: 250, service_time: 30ms, max_page_size: 200}}`)
	directory := t.TempDir()
	buildCommand := func(executable, name, order string) *exec.Cmd {
		return exec.CommandContext(t.Context(), executable, "export", "--server", c.Engines[0].GetURL(), "--order", order, "--output", filepath.Join(directory, name), "heron")
	}
	ordersByName := map[string]string{"rows.jsonl": "interleave", "rows.csv": "newest"}
	for name, order := range ordersByName {
		output, err := buildCommand(c.releasedPath, "expected-"+name, order).CombinedOutput()
		require.NoError(t, err, "%s", output)

		interrupted := buildCommand(c.releasedPath, name, order)
		require.NoError(t, interrupted.Start())
		require.Eventually(t, func() bool {
			checkpoint, _ := os.ReadFile(filepath.Join(directory, name+".checkpoint"))
			return pageTokenPattern.Match(checkpoint)
		}, progressTimeout, time.Millisecond)
		require.NoError(t, interrupted.Process.Kill())
		require.Error(t, interrupted.Wait())
		require.NoFileExists(t, filepath.Join(directory, name+".manifest.json"))
	}

	c.upgradeEngines(t)
	for name, order := range ordersByName {
		// The second export is finished, so the command only verifies it.
		var contents [2][]byte
		for index, outputName := range []string{name, "expected-" + name} {
			output, err := buildCommand(binaryPath, outputName, order).CombinedOutput()
			require.NoError(t, err, "%s", output)
			contents[index], err = os.ReadFile(filepath.Join(directory, outputName))
			require.NoError(t, err)
		}
		assert.True(t, bytes.Equal(contents[0], contents[1]), "%s has %d bytes, expected %d", name, len(contents[0]), len(contents[1]))
	}
}

// The owners of a gateway and of the engine upgrade at different times.
func TestEngineAndGatewayWorkWithThoseOfAnEarlierRelease(t *testing.T) {
	releasedPath := getReleasedBinary(t)
	samples := loadSampleFile(t, filepath.Join(releasesDirectory, "4153d1c", "kinds-gateway.yaml"))
	config := startSampledSources(t, "kinds").Replace(samples.Config)
	for name, executables := range map[string]struct{ engine, gateway string }{
		"earlier engine": {releasedPath, binaryPath}, "earlier gateway": {binaryPath, releasedPath},
	} {
		_, gatewayURL := startGatewayOf(t, executables.gateway, []byte(config))
		t.Run(name, func(t *testing.T) {
			samples.checkSamples(t, executables.engine, strings.ReplaceAll(samples.GatewayConfig, gatewayPlaceholder, gatewayURL))
		})
	}
}

var pageTokenPattern = regexp.MustCompile(`"page_token": ?"[^"]`)
