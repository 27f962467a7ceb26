package engine

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/memsource"
	"github.com/fedsearch/fedsearch/internal/source"
)

var writesCatalogSample = flag.Bool("catalog.write", false, "replace "+catalogSamplePath+"; never after its format was released")

const (
	catalogSamplePath = "testdata/catalog_v6.json.gz"
	// catalogSampleFederation may not change. Its time orders have a frontier, and its interleave a window.
	catalogSampleFederation = `
source_count: 620
seed: 6
defaults: {row_count: 40, max_page_size: 30, mean_row_bytes: 300}
overrides:
  - {indexes: [3, 300], set: {row_count: 3000, tie_rows: 70, tie_interval: 100}}
  - {indexes: [5, 400], set: {field_pushdown: {time: none}}}
  - {indexes: [7, 500], set: {field_pushdown: {time: none}, cursor_style: offset}}
  - {indexes: [9, 600], set: {row_count: 2000, field_pushdown: {text: none}}}
`
	sampledPageCount = 4
)

// catalogSample holds a catalog file, and tokens of format 6 that refer to it.
type catalogSample struct {
	Catalog string
	// RowHashByToken holds a hash of the rows of sampledPageCount pages from each token on.
	RowHashByToken map[string]string
}

// openSampledFederation returns a node over catalogSampleFederation, and earlier updated to its sources.
func openSampledFederation(t *testing.T, earlier *catalog.Catalog) (*Engine, *catalog.Catalog) {
	t.Helper()
	path := t.TempDir() + "/federation.yaml"
	require.NoError(t, os.WriteFile(path, []byte(catalogSampleFederation), 0o600))
	resolved, err := federation.Load(path)
	require.NoError(t, err)
	options, profileByName := Options{Limiter: limiter.New(2<<30, nil)}, map[string]*plan.Profile{}
	for index := range resolved.Sources {
		connector, err := memsource.Open(&resolved.Sources[index])
		require.NoError(t, err)
		connector.Latency, profileByName[connector.Name] = 0, plan.NewProfile(connector)
		options.Sources = append(options.Sources, newEngineSource(connector.Name, connector, false))
	}
	options.Keys, err = token.ParseKeyRing([]byte(testKey))
	require.NoError(t, err)
	options.Catalog, err = earlier.Update(profileByName)
	require.NoError(t, err)
	node, err := New(options)
	require.NoError(t, err)
	return node, options.Catalog
}

func hashSampledRows(t *testing.T, node *Engine, pageToken string) string {
	t.Helper()
	rows, _ := readPages(t, node, api.SearchRequest{PageToken: pageToken}, sampledPageCount)
	require.NotEmpty(t, rows)
	require.Empty(t, selectRows(rows, isMarked))
	return fmt.Sprintf("%d %016x", len(rows), xxh3.HashString(strings.Join(listRowNames(rows), "\n")))
}

func writeCatalogSample(t *testing.T) {
	t.Helper()
	node, created := openSampledFederation(t, nil)
	sample := catalogSample{Catalog: string(created.Format()), RowHashByToken: map[string]string{}}
	var seekableNames []string // Only a search of these has previous pages.
	for _, bound := range node.sources {
		if bound.canSeekTime() {
			seekableNames = append(seekableNames, bound.Name)
		}
	}
	for query, names := range map[string][]string{"*": nil, "text:heron": seekableNames} {
		for _, order := range allOrders {
			request := api.SearchRequest{Query: query, Order: order, Sources: names}
			for _, pageCount := range []int{0, 2, 30} {
				_, request = readPages(t, node, request, pageCount)
				page := requirePage(t, node, request)
				for _, sampled := range []string{page.PageToken, page.NextPageToken, page.PreviousPageToken} {
					if sampled != "" {
						sample.RowHashByToken[sampled] = hashSampledRows(t, node, sampled)
					}
				}
			}
		}
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	require.NoError(t, json.NewEncoder(writer).Encode(sample))
	require.NoError(t, writer.Close())
	require.NoError(t, os.WriteFile(catalogSamplePath, compressed.Bytes(), 0o600))
}

func TestStoredCatalogAndItsTokensGiveTheSameRows(t *testing.T) {
	t.Parallel()
	skipLongWalks(t)
	if *writesCatalogSample {
		writeCatalogSample(t)
	}
	compressed, err := os.ReadFile(catalogSamplePath)
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	encoded, err := io.ReadAll(reader)
	require.NoError(t, err)
	var sample catalogSample
	require.NoError(t, json.Unmarshal(encoded, &sample))
	stored, err := catalog.Parse([]byte(sample.Catalog))
	require.NoError(t, err)
	node, _ := openSampledFederation(t, stored)
	require.NotEmpty(t, sample.RowHashByToken)
	for pageToken, expected := range sample.RowHashByToken {
		require.Equal(t, expected, hashSampledRows(t, node, pageToken))
		require.Equal(t, source.RuleRevisionFormat6, requireOpened(t, node, api.SearchRequest{PageToken: pageToken}).token.Plan.RuleRevision)
	}
}
