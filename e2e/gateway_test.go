package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/internal/sim/balancer"
	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
)

// startServer runs a command of executable on a free port until the test ends, and returns its URL once it is ready.
func startServer(t *testing.T, executable string, arguments ...string) (url string) {
	t.Helper()
	address := loopback.ReserveAddress(t)
	log, err := os.Create(filepath.Join(t.TempDir(), "server.log"))
	require.NoError(t, err)
	defer log.Close()

	server := exec.CommandContext(t.Context(), executable, append(arguments, "--listen", address)...)
	server.Stderr = log
	server.Env = append(os.Environ(), "GOMAXPROCS=2")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test's context kills it.
	url = "http://" + address
	isReady := func() bool { return balancer.IsReady(t.Context(), httpClient.Transport, url+"/readyz") }
	if !assert.Eventually(t, isReady, progressTimeout, retryDelay) {
		output, _ := os.ReadFile(log.Name())
		t.Fatalf("%s did not become ready: %s", arguments[0], output)
	}
	return url
}

// startGateway puts the sources of engineConfig behind one gateway process, and returns the engine's new configuration.
func startGateway(t *testing.T, engineConfig []byte) []byte {
	t.Helper()
	config, _ := startGatewayOf(t, binaryPath, engineConfig)
	return config
}

// startGatewayOf is startGateway with the gateway of executable. It also returns the gateway's URL.
func startGatewayOf(t *testing.T, executable string, engineConfig []byte) (_ []byte, url string) {
	t.Helper()
	var config map[string]any
	require.NoError(t, yaml.Unmarshal(engineConfig, &config))
	text, err := yaml.Marshal(map[string]any{"sources": config["sources"]})
	require.NoError(t, err)
	path := writeFile(t, "gateway.yaml", string(text))
	url = startServer(t, executable, "gateway", "--config", path)

	entries, err := exec.CommandContext(t.Context(), executable, "gateway", "--config", path, "--print-sources", url).CombinedOutput()
	require.NoError(t, err, "%s", entries)
	require.NoError(t, yaml.Unmarshal(entries, &config))
	for _, entry := range config["sources"].([]any) {
		entry.(map[string]any)["warm_connections"] = 0
		entry.(map[string]any)["max_connections"] = 3
	}
	text, err = yaml.Marshal(config)
	require.NoError(t, err)
	return text, url
}
