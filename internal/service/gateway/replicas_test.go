package gateway_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/service/gateway"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/link"
)

// concurrencyMeter records the greatest number of requests that a source has in flight.
type concurrencyMeter struct {
	next http.Handler

	mutex                  sync.Mutex
	activeCount, peakCount int
}

func (m *concurrencyMeter) addRequests(count int) (peakCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.activeCount += count
	m.peakCount = max(m.peakCount, m.activeCount)
	return m.peakCount
}

func (m *concurrencyMeter) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.addRequests(1)
	time.Sleep(10 * time.Millisecond)
	m.addRequests(-1) // The reply can reach the gateway before the handler returns.
	m.next.ServeHTTP(writer, request)
}

// startReplicas serves a gateway on each of listeners. It returns the entry that lists them all, and a function that drains each.
func startReplicas(t *testing.T, keys, entry string, listeners ...net.Listener) (printedEntry string, stops []func()) {
	var urls []string
	var opened *gateway.Gateway
	for _, listener := range listeners {
		replica, err := loadGateway(t, keys, entry, io.Discard)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error)
		go func() { done <- replica.Serve(ctx, listener) }()
		stop := sync.OnceFunc(func() {
			cancel()
			assert.NoError(t, <-done)
		})
		t.Cleanup(stop)
		opened, urls, stops = replica, append(urls, "http://"+listener.Addr().String()), append(stops, stop)
	}
	return printEntry(t, opened, urls...), stops
}

// printEntry returns the entry of the first source of opened.
func printEntry(t *testing.T, opened *gateway.Gateway, urls ...string) string {
	var printed strings.Builder
	require.NoError(t, opened.WriteEngineSources(&printed, urls...))
	var document struct{ Sources []yaml.Node }
	require.NoError(t, yaml.Unmarshal([]byte(printed.String()), &document))
	encoded, err := yaml.Marshal(&document.Sources[0])
	require.NoError(t, err)
	return string(encoded) + "warm_connections: 0\n"
}

// walkToEnd is readRows for a goroutine other than the test's.
func walkToEnd(t *testing.T, current *walk) []string {
	for !current.isAtEnd {
		if !assert.NoError(t, current.readPage(t.Context())) {
			break
		}
	}
	return current.rows
}

func TestReplicasShareTheLimitsOfASource(t *testing.T) {
	for name, test := range map[string]struct {
		maxConcurrency int
		hasPeers       bool
	}{"divided by the stated count": {4, false}, "owned by a peer": {3, true}, "one slot and peers": {1, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			meter := &concurrencyMeter{next: newSimulator(t, federation.Settings{"row_count": 60})}
			entry := serveLocalSource(t, meter, mailFields)
			expected := newWalk(newEngine(t, entry), "*", api.OrderInterleave, 20).readRows(t, math.MaxInt)
			meter.peakCount = 0

			listeners := []net.Listener{listen(t, link.Settings{Off: true}), listen(t, link.Settings{Off: true})}
			keys := "source_timeout: 1m\n"
			if test.hasPeers {
				keys += fmt.Sprintf("peers: [%q, %q]\npeer_key_file: %s", listeners[0].Addr(), listeners[1].Addr(), writeFile(t, "peer.key", tokenKey))
			}
			entry += fmt.Sprintf("hedging: off\nlimits: {max_concurrency: %d}\n", test.maxConcurrency)
			printedEntry, stops := startReplicas(t, keys, entry, listeners...)
			node := newEngine(t, printedEntry)
			walkConcurrently := func() {
				var walkers sync.WaitGroup
				for range 16 {
					walkers.Go(func() { assert.Equal(t, expected, walkToEnd(t, newWalk(node, "*", api.OrderInterleave, 20))) })
				}
				walkers.Wait()
			}
			walkConcurrently()
			assert.LessOrEqual(t, meter.addRequests(0), test.maxConcurrency)
			stops[0]()
			walkConcurrently()
			assert.LessOrEqual(t, meter.addRequests(0), test.maxConcurrency)
		})
	}
}

func TestPeersRequireAKey(t *testing.T) {
	t.Parallel()
	const entry = "name: mail\ntype: native\nurl: http://127.0.0.1:1\n" + mailFields
	for keys, expected := range map[string]string{
		"": "requires peer_key_file",
		"peer_key_file: " + writeFile(t, "peer.key", "secret"): "peer_key_file",
	} {
		_, err := loadGateway(t, "peers: [a.example:8443]\n"+keys, entry, io.Discard)
		assert.ErrorContains(t, err, expected)
	}
}
