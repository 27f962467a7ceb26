//go:build !race

package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
)

const (
	maxSourceCount     = 1000
	defaultMemoryLimit = 512 << 20
	// limitSettings gives a source so long that a busy machine names none.
	limitSettings = "source_timeout: 60s\n"
)

// limitSource serves one row for every source of a federation.
type limitSource struct {
	*httptest.Server
	row atomic.Pointer[string]
	// gate, while locked, holds every request.
	gate      sync.RWMutex
	heldCount atomic.Int64
}

func startLimitSource(t *testing.T, row string) *limitSource {
	t.Helper()
	s := &limitSource{}
	s.row.Store(&row)
	s.Server = httptest.NewServer(s)
	t.Cleanup(s.Close)
	return s
}

func (s *limitSource) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if _, _ = io.Copy(io.Discard, request.Body); request.Method != http.MethodPost {
		return
	}
	s.heldCount.Add(1)
	s.gate.RLock()
	s.heldCount.Add(-1)
	row := *s.row.Load()
	s.gate.RUnlock()
	_, _ = io.WriteString(writer, `{"rows":[`)
	_, _ = io.WriteString(writer, row)
	_, _ = io.WriteString(writer, `],"next_cursor":null}`)
}

// formatSources returns sourceCount entries. %d in settings is replaced by the index of the source.
func (s *limitSource) formatSources(sourceCount int, settings string) string {
	entries := []string{"sources:\n"}
	for index := range sourceCount {
		entries = append(entries, fmt.Sprintf("  - {name: s%03d, type: native, url: %q, max_page_size: 10000, %s}\n",
			index, s.URL, strings.ReplaceAll(settings, "%d", fmt.Sprint(index))))
	}
	return strings.Join(entries, "")
}

// limitFederation is a node with the default memory_limit, and the processes through which it reads its sources.
type limitFederation struct {
	node      *process
	processes []*process
	debugURLs []string
}

func (f *limitFederation) addProcess(t *testing.T, settings string) *process {
	t.Helper()
	added, debugAddress := newProcess(t, ""), loopback.ReserveAddress(t)
	added.writeFile("fedsearch.yaml", "debug_listen: "+debugAddress+"\n"+limitSettings+settings)
	f.processes, f.debugURLs = append(f.processes, added), append(f.debugURLs, "http://"+debugAddress)
	return added
}

func (f *limitFederation) addNode(t *testing.T, settings string) *process {
	t.Helper()
	added := f.addProcess(t, "token_key_file: token.keys\npeople_file: people.yaml\n"+authNone+settings)
	added.writeFile("people.yaml", formatPerson(100, 256))
	added.writeFile("gateway.token", limitGatewayToken)
	added.requireCatalogOutput("")
	return added
}

const limitGatewayToken = "0123456789abcdef0123456789abcdef0123456789abcdef"

func formatPerson(identifierCount, identifierBytes int) string {
	identifiers := listNumbered(identifierCount, "%03d@"+strings.Repeat("x", identifierBytes-len("000@.example"))+".example")
	return "- name: dana\n  identifiers: [" + strings.Join(identifiers, ", ") + "]\n"
}

func listNumbered(count int, format string) (texts []string) {
	for index := range count {
		texts = append(texts, fmt.Sprintf(format, index))
	}
	return texts
}

func isRouteSelected(route string) bool { return route == "direct" || !testing.Short() }

// limitRoutes start a federation over the entries in sources.
var limitRoutes = map[string]func(t *testing.T, sources string) *limitFederation{
	"direct": func(t *testing.T, sources string) *limitFederation {
		f := &limitFederation{}
		f.node = f.addNode(t, sources).start()
		return f
	},
	"peers": func(t *testing.T, sources string) *limitFederation {
		f, addresses := &limitFederation{}, []string{loopback.ReserveAddress(t), loopback.ReserveAddress(t)}
		settings := "peers: [" + strings.Join(addresses, ", ") + "]\n" + sources
		f.node = f.addNode(t, settings)
		peer := f.addNode(t, settings)
		peer.writeFile("token.keys", f.node.readFile("token.keys"))
		f.node.launch("--listen", addresses[0])
		peer.start("--listen", addresses[1])
		f.node.waitUntilReady()
		return f
	},
	"gateway": func(t *testing.T, sources string) *limitFederation {
		f := &limitFederation{}
		gateway := f.addProcess(t, "auth: {token_file: gateway.token}\n"+sources)
		gateway.writeFile("gateway.token", limitGatewayToken)
		gateway.subcommand = "gateway"
		gateway.start()
		command := exec.CommandContext(t.Context(), os.Args[0], "gateway", "--config", filepath.Join(gateway.directory, "fedsearch.yaml"), "--print-sources", gateway.url)
		command.Env = append(os.Environ(), commandVariable+"=1")
		entries, err := command.Output()
		require.NoError(t, err)
		gateway.bearerToken = limitGatewayToken
		f.node = f.addNode(t, string(entries)).start()
		return f
	},
}

// sendUntil posts body, and closes the connection once condition holds.
func (f *limitFederation) sendUntil(t *testing.T, path string, body any, description string, condition func() bool) {
	t.Helper()
	content, _ := json.Marshal(body)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, f.node.url+path, strings.NewReader(string(content)))
	require.NoError(t, err)
	var earlyReply atomic.Pointer[[]byte]
	go func() {
		if response, err := f.node.client.Do(request); err == nil {
			defer response.Body.Close()
			received, _ := io.ReadAll(response.Body)
			earlyReply.Store(&received)
		}
	}()
	waitUntil(t, description, func() bool {
		if received := earlyReply.Load(); received != nil {
			require.Failf(t, "the request ended before its cancellation", "%.500s", *received)
		}
		return condition()
	})
}

var leasedBytesPattern = regexp.MustCompile(`(?m)^fedsearch_limiter_used_bytes\S* [1-9]`)

func (f *limitFederation) hasLease() bool {
	return slices.ContainsFunc(f.processes, func(each *process) bool { return leasedBytesPattern.Match(each.mustSend("/metrics", nil).body) })
}

// isRunning reports whether a goroutine of any process is in the package at packagePath.
func (f *limitFederation) isRunning(t *testing.T, packagePath string) bool {
	t.Helper()
	for _, debugURL := range f.debugURLs {
		profiler := process{t: t, url: debugURL, client: f.node.client}
		if strings.Contains(string(profiler.mustSend("/debug/pprof/goroutine?debug=1", nil).body), "/internal/"+packagePath+".") {
			return true
		}
	}
	return false
}

// requireRest waits until no process works or holds a lease, and checks the peak memory of each.
func (f *limitFederation) requireRest(t *testing.T) {
	t.Helper()
	waitUntil(t, "no process matches rows", func() bool { return !f.isRunning(t, "query/match") })
	waitUntil(t, "all leases are released", func() bool { return !f.hasLease() })
	for index, each := range f.processes {
		peakBytes := readPeakMemory(t, each)
		t.Logf("process %d has had %d MiB", index, peakBytes>>20)
		require.LessOrEqual(t, peakBytes, uint64(defaultMemoryLimit), "the peak memory of process %d", index)
	}
}
