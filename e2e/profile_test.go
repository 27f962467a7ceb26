package e2e

import (
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/link"
)

// startSlowHandshakeSource returns the settings that replace a source by an empty one whose TLS handshake takes 5 s.
func startSlowHandshakeSource(t *testing.T) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"rows": [], "next_cursor": null}`) // The engine reports a reply that it did not get.
	}))
	server.Listener = link.NewListener(server.Listener, link.Settings{RoundTrip: 10 * time.Millisecond, HandshakeRoundTrips: 500})
	server.Config.SetKeepAlivesEnabled(false)
	server.StartTLS()
	t.Cleanup(server.Close)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	return fmt.Sprintf(`{engine: {url: %q, warm_connections: 0, tls: {ca_file: %q}}}`, server.URL, writeFile(t, "ca.pem", string(certificate)))
}

// TestOperatorCanNameTheCauseOfASlowPage makes one source of three slow, and reads the cause from the command line and the log.
func TestOperatorCanNameTheCauseOfASlowPage(t *testing.T) {
	const specFormat = `
source_count: 3
max_round_trip: 10ms
engine: {slow_page_threshold: 500ms, source_timeout: 30s}
overrides: [{indexes: [1], set: %s}]`
	for cause, settings := range map[api.Cause]string{
		api.CauseQueue:   `{max_page_size: 20, field_pushdown: {time: none}, engine: {limits: {requests_per_second: 1}}}`,
		api.CauseConnect: startSlowHandshakeSource(t),
		api.CauseScan:    `{field_pushdown: {text: none, time: none}, max_page_size: 200, service_time: 300ms}`,
		api.CauseSource:  `{service_time: 2s}`,
	} {
		t.Run(string(cause), func(t *testing.T) {
			t.Parallel()
			var spec federation.Spec
			require.NoError(t, yaml.Unmarshal(fmt.Appendf(nil, specFormat, settings), &spec))
			sources, err := spec.Resolve()
			require.NoError(t, err)
			c, err := cluster.Start(t.Context(), cluster.Options{Federation: sources, Binary: binaryPath, EngineCount: 2, Directory: t.TempDir()})
			require.NoError(t, err)
			defer func() { require.NoError(t, c.Close()) }()
			slowName := sources.Sources[1].Name

			output, err := runCommand(t, "search", "--server", c.Engines[0].GetURL(), "--profile", "--page-size", "100", "zebra")
			require.NoError(t, err, output)
			waterfall := regexp.MustCompile(`(?s)The page took.*`).FindString(output)
			t.Log(waterfall)
			assert.Regexp(t, fmt.Sprintf(`Cause: %s .* Slowest source: %s\.`, cause, slowName), waterfall)
			assert.Regexp(t, `TIMELINE\n`+slowName+` `, waterfall)

			log, err := os.ReadFile(c.Engines[0].LogPath)
			require.NoError(t, err)
			assert.Regexp(t, fmt.Sprintf(`"level":"INFO","msg":"slow page".*"cause":%q,"slowest_source":%q`, cause, slowName), string(log))
			assert.NotContains(t, string(log), "zebra")
		})
	}
}

func TestProfileChangesNothingElseInAPage(t *testing.T) {
	c := startCluster(t, `{source_count: 3}`)
	plain := c.search(t, 0, api.SearchRequest{Query: "otter"}).decodePage(t)
	profiled := c.search(t, 1, api.SearchRequest{Query: "otter", Profile: true}).decodePage(t)
	require.Len(t, profiled.Profile.Sources, 3)
	for _, source := range profiled.Profile.Sources {
		assert.Positive(t, min(source.Requests, source.RoundTrips, source.Rows, source.Bytes), "%+v", source)
	}
	profiled.Profile = nil
	assert.Equal(t, plain, profiled)
}
