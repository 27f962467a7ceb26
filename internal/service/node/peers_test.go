package node_test

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

// startPeers starts nodes with one key that list each other as peers. settings holds the other keys.
func startPeers(t *testing.T, nodeCount int, settings string) []*process {
	t.Helper()
	return startPeersWithFiles(t, nodeCount, settings, nil)
}

// startPeersWithFiles also gives each node its own copy of the files in contentByName.
func startPeersWithFiles(t *testing.T, nodeCount int, settings string, contentByName map[string]string) []*process {
	t.Helper()
	addresses := make([]string, nodeCount)
	for index := range addresses {
		addresses[index] = loopback.ReserveAddress(t)
	}
	nodes := make([]*process, nodeCount)
	for index := range nodes {
		nodes[index] = newProcess(t, fmt.Sprintf("peers: [%s]\n%s", strings.Join(addresses, ", "), settings))
		nodes[index].writeFile("token.keys", nodes[0].readFile("token.keys"))
		for name, content := range contentByName {
			nodes[index].writeFile(name, content)
		}
		nodes[index].launch("--listen", addresses[index])
	}
	for _, n := range nodes {
		n.waitUntilReady()
	}
	return nodes
}

// findOwner returns the index of the node that owns source "a".
func findOwner(t *testing.T, nodes []*process) int {
	t.Helper()
	var ownerIndexes []int
	waitUntil(t, "one node owns the source", func() bool {
		ownerIndexes = nil
		for index, n := range nodes {
			if strings.Contains(string(n.mustSend("/metrics", nil).body), `fedsearch_fleet_source_owned{source="a"} 1`) {
				ownerIndexes = append(ownerIndexes, index)
			}
		}
		return len(ownerIndexes) == 1
	})
	return ownerIndexes[0]
}

// formatLimitedEntry returns an item of the list `sources` that is read through its owner.
func (s *mockSource) formatLimitedEntry(name string) string {
	return strings.Replace(s.formatEntry(name), "type: native", "type: native, limits: {max_concurrency: 64}", 1)
}

func TestNoPageFailsDuringARollingRestart(t *testing.T) {
	t.Parallel()
	mock := startMockSource(t, 1_000_000)
	for _, entry := range []string{mock.formatEntry("a"), mock.formatLimitedEntry("a")} {
		nodes := startPeers(t, 4, authNone+"sources:\n"+entry)
		for index, n := range nodes {
			load := startTraffic(t, slices.Concat(nodes[:index], nodes[index+1:])...)
			load.waitForPages()
			n.stop(syscall.SIGTERM)
			n.restart()
			load.waitForPages()
			load.stop()
		}
	}
}

func TestPageHasTheSameBytesWithAndWithoutPeers(t *testing.T) {
	t.Parallel()
	mock := startMockSource(t, 700)
	guarded := strings.Replace(mock.formatEntry("guarded"), "type: native", "type: native, loop_guard: run_ahead", 1)
	settings := authNone + "sources:\n" + mock.formatEntry("a") + mock.formatLimitedEntry("b") + guarded
	nodes, alone := startPeers(t, 3, settings), newProcess(t, settings)
	alone.writeFile("token.keys", nodes[0].readFile("token.keys"))
	alone.start()
	for _, text := range []string{"*", "otter", "NOT otter"} {
		for request := (api.SearchRequest{Query: text, PageSize: new(90)}); request.Query != "" || request.PageToken != ""; {
			expected := alone.mustSend("/v1/search", request)
			require.Equal(t, http.StatusOK, expected.status, string(expected.body))
			for _, n := range nodes {
				require.Equal(t, string(expected.body), string(n.mustSend("/v1/search", request).body))
			}
			request = api.SearchRequest{PageToken: alone.mustFetchPage(request).NextPageToken}
		}
	}
}

func TestNoPageFailsWhileOwnersArePausedDrainedAndKilled(t *testing.T) {
	t.Parallel()
	nodes := startPeers(t, 4, authNone+"sources:\n"+startMockSource(t, 1_000_000).formatLimitedEntry("a"))
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGTERM, syscall.SIGKILL} {
		ownerIndex := findOwner(t, nodes)
		owner := nodes[ownerIndex]
		nodes = slices.Delete(nodes, ownerIndex, ownerIndex+1)
		load := startTraffic(t, nodes...)
		load.waitForPages()
		owner.signal(signal)
		load.waitForPages()
		load.stop()
	}
}

func TestPausedNodeDoesNotBlameTheSource(t *testing.T) {
	t.Parallel()
	const sourceTimeout = 2 * time.Second
	mock := startMockSource(t, 10)
	n := newProcess(t, fmt.Sprintf("%ssource_timeout: %v\nsources:\n%s", authNone, sourceTimeout, mock.formatEntry("a"))).start()
	n.waitForHealth("a", api.HealthOK)
	probeCount := mock.requestCount.Load()
	mock.gate.Lock()
	result := make(chan error)
	go func() {
		_, err := n.fetchPage(api.SearchRequest{Query: "*"})
		result <- err
	}()
	waitUntil(t, "the source has the request", func() bool { return mock.requestCount.Load() > probeCount })
	n.signal(syscall.SIGSTOP)
	time.Sleep(sourceTimeout + time.Second)
	n.signal(syscall.SIGCONT)
	// The reply follows the expiry of the deadline, as when the node's timers run before its sockets are read.
	time.Sleep(100 * time.Millisecond)
	mock.gate.Unlock()
	assert.NoError(t, <-result)
}

// startAccountSource returns the entry of a source "a" whose only row has the request's bearer token as its id.
func startAccountSource(t *testing.T) string {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprintf(writer, `{"rows":[{"id":%q}],"next_cursor":null}`, strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
	}))
	t.Cleanup(server.Close)
	return fmt.Sprintf("- {name: a, type: native, url: %q, credentials: {bearer: {token_file: source.token}}, limits: {max_concurrency: 8}}\n", server.URL)
}

func TestOwnerWithAnotherCopyOfASourceFileIsPassedOver(t *testing.T) {
	t.Parallel()
	nodes := startPeersWithFiles(t, 2, authNone+"sources:\n"+startAccountSource(t), map[string]string{"source.token": "old-account"})
	client := nodes[1-findOwner(t, nodes)]
	client.reloadAfter(func() { client.writeFile("source.token", "new-account") })
	assert.Equal(t, "new-account", client.mustFetchPage(api.SearchRequest{Query: "*"}).Rows[0].ID)
}

func TestOwnerWithOtherNodeSettingsIsPassedOver(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{"memory_limit: 512MiB", "memory_limit: 256MiB\nsource_timeout: 9s"} {
		nodes := startPeers(t, 2, authNone+"sources:\n"+startMockSource(t, 10).formatLimitedEntry("a"))
		client := nodes[1-findOwner(t, nodes)]
		client.stop(syscall.SIGKILL)
		client.writeFile("fedsearch.yaml", strings.Replace(client.readFile("fedsearch.yaml"), "memory_limit: 256MiB", setting, 1))
		client.restart()
		assert.Len(t, client.mustFetchPage(api.SearchRequest{Query: "*"}).Rows, 10)
		assert.Contains(t, strings.Split(string(client.mustSend("/metrics", nil).body), "\n"), "fedsearch_fleet_requests_total 0", setting)
	}
}

func TestNodeThatIsPausedDuringADialDoesNotBlameTheSource(t *testing.T) {
	t.Parallel()
	const sourceTimeout = 3 * time.Second
	var handshakes sync.RWMutex
	server := httptest.NewUnstartedServer(&mockSource{rowCount: 10})
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		handshakes.RLock()
		defer handshakes.RUnlock()
		return nil, nil
	}}
	server.StartTLS()
	t.Cleanup(server.Close)
	n := newProcess(t, fmt.Sprintf("%ssource_timeout: %v\nsources: [{name: a, type: native, url: %q, tls: {ca_file: ca.pem}}]", authNone, sourceTimeout, server.URL))
	n.writeFile("ca.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	n.start().waitForHealth("a", api.HealthOK)
	handshakes.Lock()
	server.CloseClientConnections()
	result := make(chan error)
	go func() {
		_, err := n.fetchPage(api.SearchRequest{Query: "*"})
		result <- err
	}()
	time.Sleep(300 * time.Millisecond)
	n.signal(syscall.SIGSTOP)
	time.Sleep(sourceTimeout + time.Second)
	n.signal(syscall.SIGCONT)
	time.Sleep(100 * time.Millisecond)
	handshakes.Unlock()
	assert.NoError(t, <-result)
}

func TestNodesWithDifferentMemoryLimitsGiveOnePageForOneToken(t *testing.T) {
	bucket := s3mock.Start(t)
	bucket.Put("a.txt", []byte("invoice"))
	bucket.Put("b.txt", []byte("invoice"))
	settings := fmt.Sprintf("%ssource_timeout: 1m\nsources: [{name: a, type: s3, url: %q}]", authNone, bucket.URL)
	large, small := newProcess(t, settings).start(), newProcess(t, settings)
	small.writeFile("token.keys", large.readFile("token.keys"))
	small.writeFile("fedsearch.yaml", strings.Replace(small.readFile("fedsearch.yaml"), "256MiB", "64MiB", 1))
	small.start()
	firstRequest := api.SearchRequest{Query: "invoice", PageSize: new(1)}
	largeRequest := api.SearchRequest{PageToken: large.mustFetchPage(firstRequest).NextPageToken, PageSize: new(50)}
	smallRequest := api.SearchRequest{PageToken: small.mustFetchPage(firstRequest).NextPageToken, PageSize: new(50)}
	assert.Equal(t, large.mustFetchPage(largeRequest), small.mustFetchPage(largeRequest), "without a file between the two bounds")

	bucket.Put("c-large.txt", []byte(strings.Repeat("lorem ipsum\n", 1<<20)+"invoice"))
	assert.Equal(t, small.mustFetchPage(smallRequest), large.mustFetchPage(smallRequest))
	assert.Equal(t, "c-large.txt", large.mustFetchPage(largeRequest).Rows[1].ID)
	_, err := small.fetchPage(largeRequest)
	require.ErrorContains(t, err, "memory_limit")

	largeRequest.RestartSources = []string{"a"}
	restarted := small.mustFetchPage(largeRequest)
	assert.Len(t, restarted.Rows, 2)
	assert.Empty(t, restarted.NextPageToken)
}
