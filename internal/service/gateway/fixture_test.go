package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/gateway"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/sim/simsource"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const mailFields = "fields: {custodian: {type: keyword}, text: {type: text}, time: {type: time}}\n"

// tokenKey has sealed the stored samples.
const tokenKey = "fsk1.1JtPwvWuu6Pz1UuuYN13dhXbxFoVQzqWE7BYCzQ8XwA"

// skipIfShort skips a long walk, which scripts/test runs without the race detector.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("the test reads many rows")
	}
}

func writeFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func resolveSource(t testing.TB, settings federation.Settings) *federation.Source {
	t.Helper()
	resolved, err := (&federation.Spec{SourceCount: 1, Defaults: settings}).Resolve()
	require.NoError(t, err)
	return &resolved.Sources[0]
}

func newSimulator(t testing.TB, settings federation.Settings) *simsource.Server {
	t.Helper()
	simulator, err := simsource.New(resolveSource(t, settings))
	require.NoError(t, err)
	return simulator
}

func listen(t testing.TB, wan link.Settings) *link.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return link.NewListener(listener, wan)
}

// serveSource serves handler on listener, and returns its entry with further keys.
func serveSource(t testing.TB, handler http.Handler, listener net.Listener, keys string) string {
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	t.Cleanup(server.Close)
	return fmt.Sprintf("name: mail\ntype: native\nurl: %s\n%s", server.URL, keys)
}

func serveLocalSource(t testing.TB, handler http.Handler, keys string) string {
	return serveSource(t, handler, listen(t, link.Settings{Off: true}), keys)
}

// loadGateway opens a gateway with top-level keys and one source entry.
func loadGateway(t testing.TB, keys, entry string, logOutput io.Writer) (*gateway.Gateway, error) {
	t.Helper()
	return loadGatewayOfSources(t, keys, []string{entry}, logOutput)
}

func loadGatewayOfSources(t testing.TB, keys string, entries []string, logOutput io.Writer) (*gateway.Gateway, error) {
	t.Helper()
	text := keys + "\nsources:"
	for _, entry := range entries {
		text += "\n  - " + strings.ReplaceAll(strings.TrimSpace(entry), "\n", "\n    ")
	}
	settings, err := config.LoadGateway(writeFile(t, "gateway.yaml", text))
	if err != nil {
		return nil, err
	}
	opened, err := gateway.New(settings, registry.Open, "test", logOutput)
	if err == nil {
		t.Cleanup(opened.Close)
	}
	return opened, err
}

// runningGateway is a gateway behind an emulated link.
type runningGateway struct {
	*gateway.Gateway
	link *link.Listener
	url  string
	// entry is the engine's entry that the gateway printed.
	entry string
	stop  func()
}

func startGateway(t testing.TB, keys, entry string) *runningGateway {
	t.Helper()
	opened, err := loadGateway(t, keys, entry, io.Discard)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	running, done := &runningGateway{Gateway: opened, link: listen(t, link.Settings{Off: true}), stop: cancel}, make(chan error)
	go func() { done <- opened.Serve(ctx, running.link) }()
	t.Cleanup(func() {
		cancel()
		assert.NoError(t, <-done)
	})

	running.url = "http://" + running.link.Addr().String()
	var printed strings.Builder
	require.NoError(t, opened.WriteEngineSources(&printed, running.url))
	var document struct{ Sources []yaml.Node }
	require.NoError(t, yaml.Unmarshal([]byte(printed.String()), &document))
	encoded, err := yaml.Marshal(&document.Sources[0])
	require.NoError(t, err)
	// No idle connection is left for the drain to wait for.
	running.entry = string(encoded) + "warm_connections: 0\n"
	return running
}

// encodeSiteRequest returns the body of a request for the first rowCount rows of a source, after edit has changed it.
func encodeSiteRequest(sourceName string, rowCount int64, edit func(*site.Request)) string {
	request := &site.Request{Filters: []site.Filter{{}}, Streams: []site.Stream{{
		SourceName: sourceName, Method: iterator.Method{Order: source.OrderSource}, Demand: iterator.Demand{MinRowCount: rowCount},
	}}}
	if edit != nil {
		edit(request)
	}
	return string(site.AppendRequest(nil, request))
}

// readFrames returns the frames of the reply to requestBody, without the heartbeats.
func readFrames(t testing.TB, requestBody string, reply io.Reader) (frames []*site.Frame) {
	t.Helper()
	request, err := site.DecodeRequest([]byte(requestBody))
	require.NoError(t, err)
	for reader := (site.FrameReader{Request: request, Body: reply}); ; {
		frame, err := reader.ReadFrame()
		if errors.Is(err, io.EOF) {
			return frames
		}
		require.NoError(t, err)
		if frame.Batch != nil || frame.End != nil {
			frames = append(frames, frame)
		}
	}
}

func openConnector(t testing.TB, entry string) source.Connector {
	return conformance.NewSubject(t, registry.Open, entry).OpenConnector(t)
}

// formatSourceName returns a, b and so on, and after z then za, zb and so on.
func formatSourceName(index int) string {
	return strings.Repeat("z", index/26) + string(rune('a'+index%26))
}

// newEngine returns an engine over the entries, whose sources it names a, b and so on.
func newEngine(t testing.TB, entries ...string) *engine.Engine {
	t.Helper()
	node, err := engine.New(newEngineOptions(t, entries...))
	require.NoError(t, err)
	return node
}

func newEngineOptions(t testing.TB, entries ...string) engine.Options {
	t.Helper()
	keys, err := token.ParseKeyRing([]byte(tokenKey))
	require.NoError(t, err)
	metrics := prometheus.NewRegistry()
	options, policyMetrics := engine.Options{Keys: keys, Limiter: limiter.New(512<<20, metrics)}, scheduler.NewMetrics(metrics)
	for index, entry := range entries {
		subject := conformance.NewSubject(t, registry.Open, entry+"\nhedging: off")
		options.Sources = append(options.Sources, &engine.Source{
			Name: formatSourceName(index), Connector: subject.OpenConnector(t),
			Policy: scheduler.New(subject.Settings, source.Environment{FleetSize: 1, Timeout: time.Minute}, policyMetrics),
		})
	}
	return options
}

// walk is a client's position in a search.
type walk struct {
	node       *engine.Engine
	request    api.SearchRequest
	isAtEnd    bool
	stopReason api.StopReason
	// rows holds the source and the id of each row so far.
	rows                    []string
	pageCount, requestCount int
}

func newWalk(node *engine.Engine, text string, order api.Order, pageSize int) *walk {
	return &walk{node: node, request: api.SearchRequest{Query: text, Order: order, PageSize: &pageSize}}
}

func (w *walk) readPage(ctx context.Context) error {
	page, err := w.node.Search(ctx, engine.Caller{}, &w.request)
	if err != nil {
		return err
	}
	defer page.Release()
	for _, row := range page.Rows {
		w.rows = append(w.rows, row.Source+"/"+row.ID)
	}
	w.request, w.isAtEnd = api.SearchRequest{PageToken: page.NextPageToken}, page.NextPageToken == ""
	w.stopReason = page.StopReason
	w.pageCount, w.requestCount = w.pageCount+1, w.requestCount+page.SourceRequestCount
	return nil
}

// readRows reads pages until the walk has rowCount rows or ends, and returns all its rows.
func (w *walk) readRows(t testing.TB, rowCount int) []string {
	t.Helper()
	for !w.isAtEnd && len(w.rows) < rowCount {
		require.NoError(t, w.readPage(t.Context()))
	}
	return w.rows
}
