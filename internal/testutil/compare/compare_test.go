//go:build connectors

// Package compare measures fedsearch beside other federation products, on the same servers, rows and links.
// scripts/compare runs it.
package compare

import (
	"cmp"
	"context"
	"flag"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const (
	pageSize                   = 50
	minRoundTrip, maxRoundTrip = 80 * time.Millisecond, 300 * time.Millisecond
	// The clients start at startCount positions that are up to maxStartInterval rows apart, so that no two share a page.
	startCount, maxStartInterval = 400, 500
	initialWarmUpCount           = 3
)

var (
	rowsPerSource  = flag.Int("rows", 10_000, "rows of each of 60 equal sources, at least 5000; every case has the same total")
	loadDuration   = flag.Duration("duration", 8*time.Second, "duration of a measurement with many clients")
	roundCount     = flag.Int("rounds", 1, "number of times that the products are measured in turn")
	productPattern = flag.String("products", "", "regular expression that selects the products by name")
	casePattern    = flag.String("cases", "", "regular expression that selects the cases by name")
	clientCounts   = flag.String("clients", "10,100,300", "numbers of clients to measure with")
	binaryPath     = flag.String("binary", "", "absolute path of a fedsearch binary to measure, in place of a build of this tree")
)

// links gives each source its own port and round trip. They start without delay, for the setup of a product.
type links []*testserver.Proxy

func (e *environment) startLinks(b *testing.B, target string) links {
	proxies := make(links, e.sourceCount)
	for index := range proxies {
		roundTrip := minRoundTrip + (maxRoundTrip-minRoundTrip)*time.Duration(index)/time.Duration(e.sourceCount-1)
		proxies[index] = testserver.StartProxy(b, target, link.Settings{Off: true, RoundTrip: roundTrip, HandshakeRoundTrips: 1})
	}
	return proxies
}

func (l links) enableDelay() {
	for _, proxy := range l {
		settings := proxy.GetSettings()
		settings.Off = false
		proxy.SetSettings(settings)
	}
}

func (l links) countBytes() (byteCount int64) {
	for _, proxy := range l {
		byteCount += proxy.WrittenBytes.Load()
	}
	return byteCount
}

// position is where a client resumes.
type position struct {
	// offset counts the rows before it, of which last is the last.
	offset int
	last   testserver.CorpusRow
	// token is set by a product that resumes from one.
	token string
}

// product is a running federation engine.
type product struct {
	links links
	// sources serves all sources, and coordinator merges their rows.
	sources, coordinator *testserver.Instance
	// fetchPage returns the rows after a position, and the token that follows them.
	fetchPage func(context.Context, position) ([]testserver.CorpusRow, string, error)
	// startTokens holds the token of each start position, if the product has tokens.
	startTokens []string
}

// candidate is a product and the loads that it is measured with.
type candidate struct {
	name  string
	start func(*environment, *testing.B) product
	// warmUp precedes the loads of every round, to open connections.
	warmUp load
	loads  []load
	// Without runsAllCases, only the first case is measured.
	runsAllCases bool
}

func BenchmarkCompare(b *testing.B) {
	require.GreaterOrEqual(b, *rowsPerSource, 5000, "-rows")
	products, err := regexp.Compile(*productPattern)
	require.NoError(b, err, "-products")
	cases, err := regexp.Compile(*casePattern)
	require.NoError(b, err, "-cases")
	onePage := load{clientCount: 1, pageCount: 1}
	warmUp := load{clientCount: 300, duration: *loadDuration / 2}
	var loads []load
	for text := range strings.SplitSeq(*clientCounts, ",") {
		clientCount, err := strconv.Atoi(text)
		require.NoError(b, err, "-clients")
		loads = append(loads, load{clientCount: clientCount, duration: *loadDuration})
	}
	candidatesByServer := map[string][]candidate{
		"opensearch": {
			{"cross_cluster_search", (*environment).startCrossClusterSearch, warmUp, loads, true},
			{"cross_cluster_phases", (*environment).startCrossClusterPhases, warmUp, loads, true},
			{"fedsearch_opensearch", (*environment).startFedsearchOnOpenSearch, warmUp, loads, true},
		},
		"postgres": {
			{"fedsearch_postgres", (*environment).startFedsearchOnPostgres, warmUp, loads, false},
			{"trino", (*environment).startTrino, onePage, []load{{clientCount: 1, pageCount: 5}, {clientCount: 10, pageCount: 1}}, false},
			{"postgres_fdw", (*environment).startForeignTables, load{}, []load{onePage}, false},
		},
	}
	var results []result
	// The links of two servers, or of two cases, would need over 20,000 file descriptors at once.
	for _, server := range slices.Sorted(maps.Keys(candidatesByServer)) {
		b.Run(server, func(b *testing.B) {
			startServers := sync.OnceValue(func() environment { return startServers(b, server) })
			for index, current := range searchCases {
				candidates := slices.DeleteFunc(slices.Clone(candidatesByServer[server]), func(each candidate) bool {
					return !products.MatchString(each.name) || index > 0 && !each.runsAllCases
				})
				if len(candidates) > 0 && cases.MatchString(current.name) {
					servers := startServers()
					b.Run(current.name, func(b *testing.B) {
						results = append(results, loadCase(b, servers, current).measureRounds(b, candidates)...)
					})
				}
			}
		})
	}
	require.NotEmpty(b, results, "-products and -cases select no measurement")
	require.NoError(b, writeReport(os.Stdout, results))
	for _, measured := range results {
		require.NoError(b, cmp.Or(measured.failures...), "%s, case %s, with %d clients", measured.name, measured.caseName, measured.clientCount)
	}
}

func startServers(b *testing.B, server string) environment {
	if server == "postgres" {
		return environment{postgres: testserver.StartPostgres(b, "--max_connections=2500", "--shared_buffers=2GB", "--jit=off", "--autovacuum=off")}
	}
	const javaOptions = "-Xms8g -Xmx8g"
	return environment{openSearch: testserver.StartSizedOpenSearch(b, javaOptions), coordinator: testserver.StartSizedOpenSearch(b, javaOptions)}
}

// measureRounds starts candidates and measures them alternately.
func (e *environment) measureRounds(b *testing.B, candidates []candidate) []result {
	// All products are warmed up before any is measured, so that the first does not pay for the JIT compilation of the sources.
	products := make([]product, len(candidates))
	for index, each := range candidates {
		products[index] = each.start(e, b)
		e.measure(b.Context(), each.name, products[index], load{clientCount: 1, pageCount: 1})
		products[index].links.enableDelay()
		for range initialWarmUpCount {
			e.measure(b.Context(), each.name, products[index], each.warmUp)
		}
	}
	var results []result
	for range *roundCount {
		for index, each := range candidates {
			e.measure(b.Context(), each.name, products[index], each.warmUp)
			for _, current := range each.loads {
				results = append(results, e.measure(b.Context(), each.name, products[index], current))
			}
		}
	}
	return results
}
