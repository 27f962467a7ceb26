//go:build connectors

package testserver

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// OpenSearch is a running single-node cluster.
type OpenSearch struct {
	*Instance
	// TransportAddress serves other clusters.
	TransportAddress string
}

// StartOpenSearch starts an empty cluster that is small enough for a test. The JVM's optimizing compiler is off, because
// it costs more than it saves in so short a run.
func StartOpenSearch(t testing.TB) *OpenSearch {
	t.Helper()
	return StartSizedOpenSearch(t, "-Xms512m -Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1")
}

// StartSizedOpenSearch starts an empty cluster whose JVM has javaOptions.
func StartSizedOpenSearch(t testing.TB, javaOptions string) *OpenSearch {
	t.Helper()
	prefix := FindCondaPrefix(t, "opensearch")
	home := filepath.Join(prefix, "libexec", "opensearch")
	transportPort := ReservePort(t)
	server := &OpenSearch{NewInstance(t, "opensearch"), fmt.Sprintf("127.0.0.1:%d", transportPort)}
	for _, name := range []string{"config/jvm.options", "config/log4j2.properties"} {
		content, err := os.ReadFile(filepath.Join(home, name))
		require.NoError(t, err)
		// The packaged options write the JVM's logs into the installation.
		server.WriteFile(name, strings.ReplaceAll(string(content), "logs/", server.MakeDirectory("logs")+"/"))
	}
	// With use_real_memory, the parent circuit breaker counts uncollected garbage, so status 429 depends on the timing of the collector.
	server.WriteFile("config/opensearch.yml", fmt.Sprintf(`
discovery.type: single-node
network.host: 127.0.0.1
http.port: %d
transport.port: %d
path.data: %s
path.logs: %s
cluster.routing.allocation.disk.threshold_enabled: false
indices.breaker.total.use_real_memory: false
thread_pool.search.queue_size: 500000
http.max_initial_line_length: 16kb
`, server.Port, transportPort, server.MakeDirectory("data"), server.MakeDirectory("logs")))
	server.Environment = []string{
		"OPENSEARCH_JAVA_HOME=" + filepath.Join(prefix, "lib", "jvm"),
		"OPENSEARCH_PATH_CONF=" + server.MakeDirectory("config"),
		"OPENSEARCH_TMPDIR=" + server.MakeDirectory("tmp"),
		"OPENSEARCH_JAVA_OPTS=" + javaOptions,
	}
	server.StartServer(server.NewHTTPProbe("/_cluster/health?wait_for_status=yellow"), filepath.Join(home, "bin", "opensearch"))
	return server
}

// Send sends a request with a JSON body, and fails the test unless it succeeds.
func (o *OpenSearch) Send(t testing.TB, method, path, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+o.Address()+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Less(t, response.StatusCode, http.StatusMultipleChoices, "%.1000s", reply)
	require.NotContains(t, fmt.Sprintf("%.1000s", reply), `"errors":true`)
}

// IndexDocuments adds JSON documents to an index and makes them visible.
func (o *OpenSearch) IndexDocuments(t testing.TB, index string, documents []string) {
	t.Helper()
	const action = `{"index":{}}` + "\n"
	o.Send(t, http.MethodPost, "/"+index+"/_bulk?refresh=true", action+strings.Join(documents, "\n"+action)+"\n")
}

// LoadDocuments creates an index of three shards with the conformance data, and returns the source entry for it.
// The mapping is dynamic except for properties, which are JSON members. They must include "amount", for which
// the shards would infer different types.
func (o *OpenSearch) LoadDocuments(t testing.TB, index, properties string) string {
	t.Helper()
	o.Send(t, http.MethodPut, "/"+index,
		`{"settings": {"number_of_shards": 3, "number_of_replicas": 0}, "mappings": {"properties": {`+properties+`}}}`)
	var documents []string
	for _, document := range conformance.ListDocuments() {
		documents = append(documents, document.FormatJSON())
	}
	o.IndexDocuments(t, index, documents)
	return fmt.Sprintf(`
name: opensearch
type: opensearch
url: http://%s
index: %s
id_field: id
%s`, o.Address(), index, conformance.FieldsYAML)
}
