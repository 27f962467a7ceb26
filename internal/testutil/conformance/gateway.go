package conformance

import (
	"bytes"
	"io"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/service/gateway"
	"github.com/fedsearch/fedsearch/internal/source"
)

// StartGateway serves connector through a gateway until the test ends, and returns the subject of the entry that it prints.
func StartGateway(t testing.TB, connector source.Connector) Subject {
	t.Helper()
	settings := &config.Gateway{
		Listen: "127.0.0.1:0", MemoryLimit: memoryLimit, SourceTimeout: environment.Timeout, MaxScanRequests: config.MinScanRequests,
		Sources: []config.Source{*NewSubject(t, nil, "{name: test, type: test, hedging: off}").Settings},
	}
	open := func(*config.Source, source.Environment) (source.Connector, error) { return connector, nil }
	handler, err := gateway.New(settings, open, "test", io.Discard) // The caller closes the connector.
	require.NoError(t, err)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)

	var printed bytes.Buffer
	require.NoError(t, handler.WriteEngineSources(&printed, server.URL))
	var document struct{ Sources yaml.Node }
	require.NoError(t, yaml.Unmarshal(printed.Bytes(), &document))
	entry, err := yaml.Marshal(&document.Sources)
	require.NoError(t, err)
	return NewSubject(t, native.OpenGateway, string(entry))
}

// testGateway runs the suite again through a gateway, and compares what a client gets each way.
func (s *suite) testGateway(t *testing.T) {
	subject := StartGateway(t, s.OpenConnector(t))
	subject.IsSlow = true // A gateway scans the whole source for each query that it cannot push.
	subject.Settings.Name = s.Settings.Name
	remote := newSuite(t, subject)
	require.ElementsMatch(t, listJSON(s.rows), listJSON(remote.rows))
	remote.runTests(t)

	routes := comparison{suite: s, direct: s.newSingleEngine(t), remote: remote.newSingleEngine(t)}
	t.Run("Comparison/Description", routes.compareDescriptions)
	t.Run("Comparison/Searches", routes.compareSearches)
	t.Run("Comparison/Records", routes.compareRecords)
	if s.capabilities.Sortable {
		t.Run("Comparison/Navigation", routes.compareNavigation)
	}
}
