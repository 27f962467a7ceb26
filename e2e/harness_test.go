package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	_ "github.com/fedsearch/fedsearch/internal/cli" // A change to the binary must invalidate cached test results.
	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/live"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

var binaryPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "fedsearch-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "fedsearch")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../cmd/fedsearch").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build fedsearch: %v\n%s", err, output))
	}
	m.Run()
}

// testCluster is a cluster of two engine nodes whose links are off.
type testCluster struct {
	*cluster.Cluster
	federation *federation.Federation
	oracle     *oracle.Oracle
}

// startCluster starts the federation that specText describes. The engines' home and temporary directories are the
// cluster's directory.
func startCluster(t *testing.T, specText string) *testCluster {
	t.Helper()
	return startClusterWithOptions(t, specText, binaryPath, false)
}

// resolveFederation returns the federation that specText describes, with its links off.
func resolveFederation(t *testing.T, specText string) *federation.Federation {
	t.Helper()
	var spec federation.Spec
	require.NoError(t, yaml.Unmarshal([]byte(specText), &spec))
	spec.Overrides = append(spec.Overrides, federation.Override{Every: 1, Set: federation.Settings{"link": map[string]bool{"off": true}}})
	sources, err := spec.Resolve()
	require.NoError(t, err)
	return sources
}

func startClusterWithOptions(t *testing.T, specText, enginePath string, hasPeers bool) *testCluster {
	t.Helper()
	sources := resolveFederation(t, specText)
	expected, err := oracle.New(sources.Sources)
	require.NoError(t, err)
	c := &testCluster{federation: sources, oracle: expected}

	directory := t.TempDir()
	c.Cluster, err = cluster.Start(t.Context(), cluster.Options{
		Federation: sources, Binary: binaryPath, EngineBinary: enginePath, EngineCount: 2, EngineMaxProcs: 2, Directory: directory,
		EngineEnvironment: []string{"HOME=" + directory, "TMPDIR=" + directory}, HasPeers: hasPeers,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	return c
}

// applyChanges changes one source, and tells the oracle.
func (c *testCluster) applyChanges(t *testing.T, sourceIndex int, changes ...live.Change) {
	t.Helper()
	for _, change := range changes {
		require.NoError(t, c.oracle.ApplyChange(sourceIndex, change))
	}
	require.NoError(t, c.Sources[sourceIndex].Admin.ApplyChanges(t.Context(), changes...))
}

// restartEngines kills every node before it starts any of them again.
func (c *testCluster) restartEngines(t *testing.T) {
	t.Helper()
	for _, engine := range c.Engines {
		require.NoError(t, engine.Kill())
	}
	for _, engine := range c.Engines {
		require.NoError(t, engine.Restart(t.Context()))
	}
}

// reconfigure restarts the engines with only the sources at indexes, in that order, and their current settings.
func (c *testCluster) reconfigure(t *testing.T, indexes ...int) {
	t.Helper()
	selected := federation.Federation{Engine: c.federation.Engine}
	var addresses []string
	for _, index := range indexes {
		selected.Sources = append(selected.Sources, c.federation.Sources[index])
		addresses = append(addresses, c.Sources[index].Address)
	}
	config, err := selected.BuildEngineConfig(addresses)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.ConfigPath, config, 0o600))
	c.restartEngines(t)
}

// response is a complete HTTP response.
type response struct {
	status int
	header http.Header
	body   []byte
}

// httpClient keeps no connection, since the tests restart nodes.
var httpClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

func postJSON(t *testing.T, url string, request any) response {
	t.Helper()
	reply, err := apiclient.PostJSON(t.Context(), httpClient, url, request)
	require.NoError(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	require.NoError(t, err)
	return response{status: reply.StatusCode, header: reply.Header, body: body}
}

func (c *testCluster) search(t *testing.T, nodeIndex int, request api.SearchRequest) response {
	t.Helper()
	return postJSON(t, c.Engines[nodeIndex].GetURL()+"/v1/search", request)
}

func (r response) decodePage(t *testing.T) (page api.Page) {
	t.Helper()
	require.Equal(t, http.StatusOK, r.status, "%s", r.body)
	require.NoError(t, json.Unmarshal(r.body, &page))
	return page
}

func (r response) decodeProblem(t *testing.T, expectedStatus int, expectedCode api.ErrorCode) (problem api.Problem) {
	t.Helper()
	require.Equal(t, expectedStatus, r.status, "%.500s", r.body)
	require.Equal(t, "application/problem+json", r.header.Get("Content-Type"))
	require.NoError(t, json.Unmarshal(r.body, &problem))
	require.Equal(t, expectedCode, problem.Code)
	return problem
}

// requireOnlyFailure requires that failures names one source, with one of expectedCodes.
func requireOnlyFailure(t *testing.T, failures []api.SourceFailure, expectedSource string, expectedCodes ...api.SourceCode) {
	t.Helper()
	require.Len(t, failures, 1)
	require.Equal(t, expectedSource, failures[0].Source)
	require.Contains(t, expectedCodes, failures[0].Code, failures[0].Detail)
}

// runCommand returns the standard output and standard error of the binary.
func runCommand(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), binaryPath, arguments...).CombinedOutput()
	return string(output), err
}

func writeFile(t *testing.T, name, content string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}
