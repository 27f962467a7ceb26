package node_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestKubernetesManifestHoldsAValidConfiguration(t *testing.T) {
	manifest, err := os.ReadFile("../../../deploy/kubernetes.yaml")
	require.NoError(t, err)
	var configMap struct{ Data map[string]string }
	require.NoError(t, yaml.Unmarshal(manifest, &configMap))
	path := filepath.Join(t.TempDir(), "fedsearch.yaml")
	require.NoError(t, os.WriteFile(path, []byte(configMap.Data["fedsearch.yaml"]), 0o600))

	t.Setenv("OIDC_CLIENT_SECRET", "secret")
	loaded, err := config.Load(path)
	require.NoError(t, err)
	require.Contains(t, string(manifest), "name: "+loaded.Peers.DNSName+"\nspec:\n  clusterIP: None")
	connector, err := registry.Open(&loaded.Sources[0], source.Environment{FleetSize: loaded.FleetSize, Timeout: loaded.SourceTimeout})
	require.NoError(t, err)
	require.NoError(t, connector.Close())
}

func TestAlertRulesUseMetricsThatANodeServes(t *testing.T) {
	t.Parallel()
	rules, err := os.ReadFile("../../../deploy/alerts.yaml")
	require.NoError(t, err)
	down := startMockSource(t, 1)
	down.isDown.Store(true)
	node := newProcess(t, authNone+"sources:\n"+down.formatEntry("a")).start()
	node.waitForHealth("a", api.HealthFailing)
	node.assertRefusal(firstPage, api.CodeSourceFailed)
	metrics := string(node.mustSend("/metrics", nil).body)
	for _, name := range regexp.MustCompile(`fedsearch_\w+`).FindAllString(string(rules), -1) {
		assert.True(t, regexp.MustCompile(`(?m)^`+name+`\b`).MatchString(metrics), name)
	}
}
