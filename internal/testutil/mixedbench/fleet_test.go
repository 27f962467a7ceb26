//go:build connectors

package mixedbench

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const peerCount = 3

// fleet is the peers of one configuration. Requests go to them in turn.
type fleet struct {
	configPath   string
	nodes        []*testserver.Instance
	clients      []*client.Client
	requestCount int
}

func startFleet(b *testing.B, sources []linkedSource) *fleet {
	f := &fleet{}
	var addresses []string
	for range peerCount {
		node := testserver.NewInstance(b, "engine")
		nodeClient, err := client.New("http://"+node.Address(), client.Options{MaxAttempts: 1})
		require.NoError(b, err)
		f.nodes = append(f.nodes, node)
		f.clients = append(f.clients, nodeClient)
		addresses = append(addresses, node.Address())
	}
	var configuration strings.Builder
	fmt.Fprintf(&configuration, "token_key_file: token.keys\nauth: {mode: none}\npeers: [%s]\nsources:\n", strings.Join(addresses, ", "))
	for _, linked := range sources {
		configuration.WriteString(linked.entry)
	}
	f.nodes[0].WriteFile("token.keys", token.GenerateKey())
	f.configPath = f.nodes[0].WriteFile("fedsearch.yaml", configuration.String())
	f.startNodes()
	return f
}

// startNodes starts all peers at once, and returns when each reports that it is ready.
func (f *fleet) startNodes() {
	var starts sync.WaitGroup
	for _, node := range f.nodes {
		starts.Go(func() {
			node.StartServer(node.NewHTTPProbe("/readyz"), *binaryPath, "serve", "--config", f.configPath, "--listen", node.Address())
		})
	}
	starts.Wait()
}

func (f *fleet) restartNodes() {
	for _, node := range f.nodes {
		node.StopServer()
	}
	f.startNodes()
}

// timedPage is the reply to one request.
type timedPage struct {
	*api.Page
	duration time.Duration
	profile  *api.Profile
}

// readPage fails the benchmark if the page is refused.
func (f *fleet) readPage(b *testing.B, request api.SearchRequest) timedPage {
	request.Profile = requestsProfiles
	f.requestCount++
	start := time.Now()
	page, err := f.clients[f.requestCount%peerCount].Search(b.Context(), request)
	require.NoError(b, err, "%#v", err)
	timed := timedPage{Page: page, duration: time.Since(start), profile: page.Profile}
	page.Profile = nil
	return timed
}
