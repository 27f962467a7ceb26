//go:build connectors

// Package compare measures fedsearch beside other federation products, on the same servers, rows and links.
// scripts/compare runs it.
package compare

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const (
	sourceCount                = 60
	pageSize                   = 50
	minRoundTrip, maxRoundTrip = 80 * time.Millisecond, 300 * time.Millisecond
	// The clients start at startCount positions that are startInterval rows apart, so that no two share a page.
	startCount, startInterval = 400, 500
	initialWarmUpCount        = 3
)

var (
	rowsPerSource  = flag.Int("rows", 10_000, "rows of each source, at least 5000")
	loadDuration   = flag.Duration("duration", 8*time.Second, "duration of a measurement with many clients")
	roundCount     = flag.Int("rounds", 1, "number of times that the products are measured in turn")
	productPattern = flag.String("products", "", "regular expression that selects the products by name")
	binaryPath     = flag.String("binary", "", "absolute path of a fedsearch binary to measure, in place of a build of this tree")
)

// environment holds the sources. Each has the same rows as a table in one server and as an index in the other.
type environment struct {
	postgres   *testserver.Postgres
	openSearch *testserver.OpenSearch
	// rows holds the rows of all sources, oldest first.
	rows []testserver.CorpusRow
}

func formatSourceName(index int) string { return fmt.Sprintf("source_%02d", index) }

func startEnvironment(b *testing.B) *environment {
	require.GreaterOrEqual(b, *rowsPerSource, 5000, "-rows")
	e := &environment{
		postgres:   testserver.StartPostgres(b, "--max_connections=2500", "--shared_buffers=2GB", "--jit=off", "--autovacuum=off"),
		openSearch: testserver.StartSizedOpenSearch(b, "-Xms8g -Xmx8g"),
	}
	rowsBySource := make([][]testserver.CorpusRow, sourceCount)
	var group sync.WaitGroup
	const workerCount = 12
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; index < sourceCount; index += workerCount {
				rowsBySource[index] = testserver.GenerateCorpus(index, *rowsPerSource)
				e.postgres.LoadCorpus(b, formatSourceName(index), rowsBySource[index])
				e.openSearch.LoadCorpus(b, formatSourceName(index), rowsBySource[index])
			}
		})
	}
	group.Wait()
	require.False(b, b.Failed(), "loading the sources failed")
	e.rows = slices.Concat(rowsBySource...)
	slices.SortFunc(e.rows, func(left, right testserver.CorpusRow) int { return left.Time.Compare(right.Time) })
	return e
}

// links gives each source its own port and round trip. They start without delay, for the setup of a product.
type links []*testserver.Proxy

func startLinks(b *testing.B, target string) links {
	proxies := make(links, sourceCount)
	for index := range proxies {
		roundTrip := minRoundTrip + (maxRoundTrip-minRoundTrip)*time.Duration(index)/(sourceCount-1)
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
	start func(*testing.B) product
	// warmUp precedes the loads of every round, to open connections.
	warmUp load
	loads  []load
}

func BenchmarkCompare(b *testing.B) {
	pattern, err := regexp.Compile(*productPattern)
	require.NoError(b, err, "-products")
	e := startEnvironment(b)
	onePage := load{clientCount: 1, pageCount: 1}
	warmUp := load{clientCount: 300, duration: *loadDuration / 2}
	loads := []load{{clientCount: 10, pageCount: 10}, {clientCount: 100, duration: *loadDuration}, {clientCount: 300, duration: *loadDuration}}
	candidatesByServer := map[string][]candidate{
		"opensearch": {
			{"cross_cluster_search", e.startCrossClusterSearch, warmUp, loads},
			{"fedsearch_opensearch", e.startFedsearchOnOpenSearch, warmUp, loads},
		},
		"postgres": {
			{"fedsearch_postgres", e.startFedsearchOnPostgres, warmUp, loads},
			{"trino", e.startTrino, onePage, []load{{clientCount: 1, pageCount: 5}, {clientCount: 10, pageCount: 1}}},
			{"postgres_fdw", e.startForeignTables, load{}, []load{onePage}},
		},
	}
	var results []result
	// The links to both servers at once would need over 20,000 file descriptors.
	for _, server := range slices.Sorted(maps.Keys(candidatesByServer)) {
		candidates := slices.DeleteFunc(candidatesByServer[server], func(each candidate) bool { return !pattern.MatchString(each.name) })
		b.Run(server, func(b *testing.B) { results = append(results, e.measureRounds(b, candidates)...) })
	}
	require.NotEmpty(b, results, "-products matches no product")
	require.NoError(b, writeReport(os.Stdout, results))
	for _, measured := range results {
		require.NoError(b, cmp.Or(measured.failures...), "%s with %d clients", measured.name, measured.clientCount)
	}
}

// measureRounds starts candidates and measures them alternately.
func (e *environment) measureRounds(b *testing.B, candidates []candidate) []result {
	// All products are warmed up before any is measured, so that the first does not pay for the JIT compilation of the sources.
	products := make([]product, len(candidates))
	for index, each := range candidates {
		products[index] = each.start(b)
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
