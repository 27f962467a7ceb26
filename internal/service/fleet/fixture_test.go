package fleet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	testTimeout   = 20 * time.Second
	sourceName    = "mail"
	oneSlot       = "limits: {max_concurrency: 1}"
	panicOnOpenID = "panic on open"
	panicOnReadID = "panic on read"
	// streamingID names an original whose download holds a slot.
	streamingID = "streaming"
)

var testContent = bytes.Repeat([]byte("0123456789"), chunkBytes/2)

// fakeConnector serves request.Limit rows, of which every tenth holds the word zebra.
type fakeConnector struct {
	requestCount, downloadCount atomic.Int64
	// isWarm is true while a whole pool is kept, and isMinimallyWarm while a minimal one is.
	isWarm, isMinimallyWarm atomic.Bool
	// beforeRow, if set, can delay or fail a request.
	beforeRow atomic.Pointer[func(ctx context.Context, index int) error]
}

func (c *fakeConnector) Capabilities() source.Capabilities {
	return source.Capabilities{OrderedBy: source.Ordering{Field: "serial"}}
}

func (c *fakeConnector) Close() error { return nil }

func (c *fakeConnector) KeepWarm(ctx context.Context) {
	isWarm := &c.isWarm
	if network.IsMinimal(ctx) {
		isWarm = &c.isMinimallyWarm
	}
	isWarm.Store(true)
	<-ctx.Done()
	isWarm.Store(false)
}

func formatRow(index int) string {
	word := "heron"
	if index%10 == 0 {
		word = "zebra"
	}
	return fmt.Sprintf(`{"id":"%d", "serial":%d, "time":"2024-03-01T08:00:00Z", "text":"%s %s"}`, index, index, word, strings.Repeat("x", 200))
}

func (c *fakeConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	c.requestCount.Add(1)
	if err := request.ReportStreamFormat(fakeStreamFormat); err != nil {
		return source.Cursor{}, err
	}
	var row source.Row
	for index := range request.Limit {
		if hook := c.beforeRow.Load(); hook != nil {
			if err := (*hook)(ctx, index); err != nil {
				return source.Cursor{}, err
			}
		}
		_, _ = row.Parse([]byte(formatRow(index)))
		row.Cursor = []byte(strconv.Itoa(index))
		row.Locator = []byte(strings.Join(request.Locators, "") + strconv.Itoa(index))
		if err := yield(&row); err != nil {
			return source.Cursor{}, err
		}
	}
	if request.Limit == 0 {
		*request.IsUnverified = true
	}
	return source.NewCursor(request.Cursor.Value + "\xff"), nil
}

func (c *fakeConnector) CountRows(_ context.Context, filter query.Filter) (api.HitCount, error) {
	return api.HitCount{Count: int64(len(filter.Children)), Exact: true}, nil
}

func (c *fakeConnector) FetchRecord(_ context.Context, id string, yield func(*source.Row) error) error {
	index, err := strconv.Atoi(id)
	if err != nil {
		return source.ErrRecordNotFound
	}
	var row source.Row
	_, _ = row.Parse([]byte(formatRow(index)))
	return yield(&row)
}

func (c *fakeConnector) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	switch id {
	case panicOnOpenID:
		panic("parser fault")
	case streamingID:
		c.downloadCount.Add(1)
		return &source.Content{Body: countedBody{bytes.NewReader(testContent), &c.downloadCount}, ByteCount: -1, IsRequestInFlight: true}, nil
	case panicOnReadID:
		return &source.Content{Body: io.NopCloser(nil)}, nil
	}
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := writer.Write(testContent)
		writer.CloseWithError(err)
	}()
	return &source.Content{Body: reader, FileName: id + ".eml", ByteCount: -1}, nil
}

// countedBody decrements openCount when it is closed.
type countedBody struct {
	io.Reader
	openCount *atomic.Int64
}

func (b countedBody) Close() error {
	b.openCount.Add(-1)
	return nil
}

// pausableListener records what its connections write, and holds their reads while gate is locked.
type pausableListener struct {
	net.Listener
	gate     sync.RWMutex
	mutex    sync.Mutex
	written  bytes.Buffer
	sockets  []net.Conn
	isKilled bool
}

type pausableConn struct {
	net.Conn
	listener *pausableListener
}

func (l *pausableListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sockets = append(l.sockets, socket)
	if l.isKilled {
		_ = socket.Close()
	}
	return &pausableConn{socket, l}, nil
}

func (c *pausableConn) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	c.listener.gate.RLock()
	defer c.listener.gate.RUnlock()
	return length, err
}

func (c *pausableConn) Write(data []byte) (int, error) {
	c.listener.mutex.Lock()
	c.listener.written.Write(data)
	c.listener.mutex.Unlock()
	return c.Conn.Write(data)
}

type testNode struct {
	*Fleet
	t         *testing.T
	listener  *pausableListener
	connector fakeConnector
	source    *Source
	settings  Settings
	// sourceTimeout applies from the next setSource.
	sourceTimeout time.Duration
}

// startFleet returns nodes in the order of their candidacy for the one source, which has extraKeys.
func startFleet(t *testing.T, nodeCount int, extraKeys string) []*testNode {
	t.Helper()
	var addresses []string
	var servers []*httptest.Server
	nodeByAddress := map[string]*testNode{}
	for range nodeCount {
		n := &testNode{t: t, sourceTimeout: testTimeout, Fleet: New(Options{MemoryLimit: 256 << 20, Logger: slog.New(slog.DiscardHandler)})}
		server := httptest.NewUnstartedServer(n.WrapHandler(http.NotFoundHandler()))
		n.listener = &pausableListener{Listener: server.Listener}
		server.Listener = n.listener
		t.Cleanup(func() {
			n.kill()
			_ = n.listener.Close()
		})
		addresses, servers = append(addresses, n.listener.Addr().String()), append(servers, server)
		nodeByAddress[n.listener.Addr().String()] = n
	}
	slices.Sort(addresses)
	key := token.GenerateKey()
	var nodes []*testNode
	for _, n := range nodeByAddress {
		n.settings.Peers.Addresses = addresses
		n.setKeys(key)
		n.setSource(extraKeys)
	}
	for _, address := range rankAddresses(sourceName, addresses) {
		nodes = append(nodes, nodeByAddress[address])
	}
	for _, server := range servers {
		server.Start()
	}
	return nodes
}

func (n *testNode) setKeys(lines ...string) {
	path := filepath.Join(n.t.TempDir(), "token.keys")
	require.NoError(n.t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	keys, err := token.LoadKeyRing(path)
	require.NoError(n.t, err)
	n.settings.Credentials, err = DeriveCredentials(keys, false)
	require.NoError(n.t, err)
	n.Configure(n.settings)
}

func (n *testNode) setSource(extraKeys string) {
	if !strings.Contains(extraKeys, "hedging") {
		extraKeys = "hedging: off, " + extraKeys
	}
	settings, err := config.ParseSource("{name: " + sourceName + ", type: fake, " + extraKeys + "}")
	require.NoError(n.t, err)
	sourcePolicy := scheduler.New(settings, source.Environment{Timeout: n.sourceTimeout}, scheduler.NewMetrics(nil))
	if n.source != nil {
		sourcePolicy.InheritQueue(n.source.policy)
	}
	sourcePolicy.ApplyLimits()
	n.source, err = n.NewSource(settings, "", &n.connector, sourcePolicy)
	require.NoError(n.t, err)
	n.settings.Sources = []*Source{n.source}
	n.Configure(n.settings)
}

// kill closes the node's sockets at once, and each later one. The port stays bound, or another test's server could answer on it.
func (n *testNode) kill() {
	n.listener.mutex.Lock()
	defer n.listener.mutex.Unlock()
	n.listener.isKilled = true
	for _, socket := range n.listener.sockets {
		_ = socket.Close()
	}
}

func (n *testNode) setHook(hook func(ctx context.Context, index int) error) {
	n.connector.beforeRow.Store(&hook)
}

// fetchRows returns the JSON of the rows of a scan.
func (n *testNode) fetchRows(ctx context.Context, request source.PageRequest) ([]string, error) {
	return readRows(ctx, n.source, scheduler.Call{Class: scheduler.ClassScan, ExpectedBytes: scheduler.LargeReplyBytes}, request)
}

func (n *testNode) fetchSmallPage() error {
	_, err := readRows(n.t.Context(), n.source, scheduler.Call{ExpectedBytes: network.MinBulkBytes - 1}, source.PageRequest{Limit: 1})
	return err
}

// execute runs attempt under the policy of client, as the engine does.
func execute(ctx context.Context, client *Source, attempt func(context.Context) error) error {
	_, err := scheduler.Execute(ctx, client.policy, scheduler.Call{}, func(ctx context.Context) (struct{}, error) { return struct{}{}, attempt(ctx) })
	return err
}

func readRows(ctx context.Context, client *Source, call scheduler.Call, request source.PageRequest) ([]string, error) {
	return scheduler.Execute(ctx, client.policy, call, func(ctx context.Context) (rows []string, err error) {
		_, err = client.FetchPage(ctx, request, func(row *source.Row) error {
			rows = append(rows, string(row.JSON))
			return nil
		})
		return rows, err
	})
}

func (n *testNode) assertPage(rowCount int) {
	n.t.Helper()
	rows, err := n.fetchRows(n.t.Context(), source.PageRequest{Limit: rowCount})
	require.NoError(n.t, err)
	require.Len(n.t, rows, rowCount)
	for index, row := range rows {
		require.Equal(n.t, formatRow(index), row)
	}
}

func listRequestCounts(nodes []*testNode) (counts []int64) {
	for _, n := range nodes {
		counts = append(counts, n.connector.requestCount.Load())
	}
	return counts
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "timeout waiting for a condition")
	}
}

// waitUntilServedBy repeats a request until only owner receives it. A loaded machine can cause a needless hedge.
func waitUntilServedBy(client, owner *testNode, nodes []*testNode) {
	client.t.Helper()
	waitUntil(client.t, func() bool {
		expected := listRequestCounts(nodes)
		expected[slices.Index(nodes, owner)]++
		client.assertPage(10)
		return slices.Equal(expected, listRequestCounts(nodes))
	})
}
