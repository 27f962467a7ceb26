package e2e

import (
	"encoding/json"
	"flag"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

var (
	sampledBinary  = flag.String("samples.binary", "", "the executable of a release, whose samples TestGenerateSamples writes")
	sampledRelease = flag.String("samples.release", "", "the name of that release, which must have no samples yet")
	earlierRelease = flag.String("samples.after", "", "an earlier release whose walks the executable also continues")
	ordersByIDOnly = flag.Bool("samples.ordered-by-id-only", false, "the release accepts no other ordered_by than id")
)

const (
	// catalogFederation names the federation whose searches need a catalog.
	catalogFederation = "large"
	sampledPageSize   = 4
	sampledStartTime  = "2021-01-25T12:00:00Z"
)

var pageTokenPattern = regexp.MustCompile(`"page_token": ?"[^"]`)

// The queries that a source applies itself, that keep 1 row in 20 of a scan, and that keep 1 in 500.
var sampledQueries = []string{"custodian:carol", "otter", "zebra"}

// searchesByFederation lists the searches that are sampled, for each file in testdata/federations.
var searchesByFederation = map[string]func([]federation.Source) []api.SearchRequest{
	"kinds":           listSmallSearches,
	"sixty":           listLargeSearches,
	catalogFederation: listLargeSearches,
	"sparse": func(sources []federation.Source) []api.SearchRequest {
		searches := []api.SearchRequest{{Query: "zebra", Order: api.OrderInterleave}, {Query: "otter heron custodian:bob", Order: api.OrderInterleave}}
		for _, current := range sources {
			searches = append(searches, api.SearchRequest{Query: "otter heron custodian:bob", Sources: []string{current.Name}, Order: api.OrderInterleave})
		}
		return searches
	},
	"deferred": func([]federation.Source) []api.SearchRequest {
		return []api.SearchRequest{{Query: "custodian:carol", Order: api.OrderInterleave}, {Query: "otter", Order: api.OrderInterleave}}
	},
}

func listInEveryOrder(query string, sourceNames ...string) (searches []api.SearchRequest) {
	for _, order := range allOrders {
		searches = append(searches, api.SearchRequest{Query: query, Sources: sourceNames, Order: order})
	}
	return searches
}

// listSmallSearches returns one search of each source alone, and every query and order for each group of three.
func listSmallSearches(sources []federation.Source) (searches []api.SearchRequest) {
	for index, current := range sources {
		query, group := sampledQueries[index%3], sources[index-index%3:]
		searches = append(searches, listInEveryOrder(query, current.Name)[(index+index/3)%3])
		searches = append(searches, listInEveryOrder(query, group[0].Name, group[1].Name, group[2].Name)...)
	}
	return slices.Concat(searches,
		listInEveryOrder("zebra", "seekable", "ordered", "unordered"),
		listInEveryOrder("otter", "seekable-ties", "seekable-untimed", "seekable-keyset"),
		listInEveryOrder("custodian:carol", "seekable-ties", "seekable-untimed", "seekable-projection"),
		listInEveryOrder("*", "unordered-fixed"))
}

// listLargeSearches returns every query and order over all sources, and over the seekable ones.
func listLargeSearches(sources []federation.Source) (searches []api.SearchRequest) {
	var seekableNames []string
	for _, current := range sources {
		if current.GetClass() == federation.ClassSeekable {
			seekableNames = append(seekableNames, current.Name)
		}
	}
	for _, query := range sampledQueries {
		searches = append(searches, listInEveryOrder(query)...)
	}
	return append(searches, listInEveryOrder("otter", seekableNames...)...)
}

// sampler draws samples from a node of the release.
type sampler struct {
	t   *testing.T
	url string
}

// addToken stores token, if there is one and the release itself continues it as the walk did.
func (s sampler) addToken(walk *sampledWalk, kind, token string) {
	if token == "" {
		return
	}
	sample := tokenSample{Kind: kind, Token: token}
	first, following, err := readRows(s.t, s.url, api.SearchRequest{PageToken: token}, math.MaxInt)
	if err == nil {
		sample.RowIndex = max(len(walk.Rows)-len(following), 0) / fingerprintLength
		sample.HasPrevious = first.PreviousPageToken != ""
		err = walk.checkToken(s.t, sampledNode{url: s.url}, sample, math.MaxInt)
	}
	if err != nil {
		s.t.Logf("%s: the release fails its own %s token: %v", walk.formatName(), kind, err)
		return
	}
	walk.Tokens = append(walk.Tokens, sample)
}

func (s sampler) fetchPage(request api.SearchRequest, pageSize int) *api.Page {
	request.PageSize = &pageSize
	page, err := fetchSampledPage(s.t, s.url, request)
	require.NoError(s.t, err)
	return page
}

// fetchPageAt returns a small page of search that starts at rowIndex.
func (s sampler) fetchPageAt(search api.SearchRequest, rowIndex int) *api.Page {
	for rowIndex > 0 {
		page := s.fetchPage(search, min(rowIndex, 50))
		search = api.SearchRequest{PageToken: page.NextPageToken}
		rowIndex -= len(page.Rows)
	}
	return s.fetchPage(search, sampledPageSize)
}

// sampleWalk returns tokens from the start, the middle and the end of search, unless the release refuses it.
func (s sampler) sampleWalk(search api.SearchRequest) (*sampledWalk, error) {
	_, rows, err := readRows(s.t, s.url, search, math.MaxInt)
	if err != nil {
		return nil, err
	}
	walk := &sampledWalk{Query: search.Query, Order: search.Order, Sources: search.Sources, Rows: rows}
	rowCount := len(rows) / fingerprintLength
	s.addToken(walk, "next", s.fetchPageAt(search, 0).NextPageToken)
	middle := s.fetchPageAt(search, rowCount*2/5)
	s.addToken(walk, "bookmark", middle.PageToken)
	s.addToken(walk, "previous", middle.PreviousPageToken)
	s.addToken(walk, "next", s.fetchPageAt(search, rowCount*5/6-sampledPageSize).NextPageToken)

	search.StartTime = sampledStartTime
	search.PageSize = new(sampledPageSize)
	if started, err := fetchSampledPage(s.t, s.url, search); err == nil { // Only a time order over seekable sources has one.
		s.addToken(walk, "start_time bookmark", started.PageToken)
		s.addToken(walk, "start_time previous", started.PreviousPageToken)
	}
	return walk, nil
}

// startInterruptingProxy returns the URL of a proxy that ends each export after a checkpoint that follows a few rows.
func (s sampler) startInterruptingProxy() string {
	target, err := url.Parse(s.url)
	require.NoError(s.t, err)
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(target))
	routes.HandleFunc("/v1/export", func(writer http.ResponseWriter, request *http.Request) {
		var search api.SearchRequest
		assert.NoError(s.t, json.NewDecoder(request.Body).Decode(&search))
		if search.PageToken != "" {
			return
		}
		page, encoder := s.fetchPage(search, sampledPageSize), json.NewEncoder(writer)
		encoder.SetEscapeHTML(false)
		writer.Header().Set("Content-Type", "application/x-ndjson")
		for _, row := range page.Rows {
			assert.NoError(s.t, encoder.Encode(api.ExportLine{Row: &row}))
		}
		assert.NoError(s.t, encoder.Encode(api.ExportLine{PageToken: page.NextPageToken}))
	})
	proxy := httptest.NewServer(routes)
	s.t.Cleanup(proxy.Close)
	return proxy.URL
}

func (s sampler) sampleExport(fileName string, order api.Order) exportSample {
	sample := exportSample{FileName: fileName, Arguments: []string{"--order", string(order), "--sources", "seekable-ties,ordered-offset,unordered-short", "otter"}}
	var err error
	sample.SHA256, err = sample.runExport(s.t, *sampledBinary, s.url, s.t.TempDir())
	require.NoError(s.t, err)
	directory := s.t.TempDir()
	_, err = sample.runExport(s.t, *sampledBinary, s.startInterruptingProxy(), directory)
	require.Error(s.t, err)
	sample.Output = readText(s.t, filepath.Join(directory, fileName))
	sample.Checkpoint = readText(s.t, filepath.Join(directory, fileName+".checkpoint"))
	require.Regexp(s.t, pageTokenPattern, sample.Checkpoint)
	return sample
}

// formatCompactConfig returns a YAML configuration as one line of JSON, without what the release does not accept.
func formatCompactConfig(t *testing.T, text []byte) string {
	var config map[string]any
	require.NoError(t, yaml.Unmarshal(text, &config))
	for _, element := range config["sources"].([]any) {
		if entry := element.(map[string]any); *ordersByIDOnly && entry["ordered_by"] != "id" {
			delete(entry, "ordered_by")
		}
	}
	compact, err := json.Marshal(config)
	require.NoError(t, err)
	return string(compact)
}

func (f *sampleFile) save(t *testing.T, release, name string) {
	path := filepath.Join(releasesDirectory, release, name+".yaml")
	require.NoFileExists(t, path, "stored samples never change")
	text, err := yaml.Marshal(f)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o750))
	require.NoError(t, os.WriteFile(path, text, 0o600))
}

func generateSamples(t *testing.T, name string, addresses *strings.Replacer, usesGateway bool) *sampleFile {
	sources := loadFederation(t, name)
	var placeholders []string
	for index := range sources.Sources {
		placeholders = append(placeholders, formatSourcePlaceholder(index))
	}
	config, err := sources.BuildEngineConfig(placeholders)
	require.NoError(t, err)
	key, err := exec.CommandContext(t.Context(), *sampledBinary, "keygen").Output()
	require.NoError(t, err)
	samples := &sampleFile{TokenKey: strings.TrimSpace(string(key)), Config: formatCompactConfig(t, config)}
	config = []byte(addresses.Replace(samples.Config))
	if usesGateway {
		var gatewayURL string
		config, gatewayURL = startGatewayOf(t, *sampledBinary, config)
		samples.GatewayConfig = strings.ReplaceAll(formatCompactConfig(t, config), gatewayURL, gatewayPlaceholder)
	}
	if name == catalogFederation {
		path := writeFile(t, "fedsearch.yaml", string(config))
		output, err := exec.CommandContext(t.Context(), *sampledBinary, "catalog", "--config", path).CombinedOutput()
		require.NoError(t, err, "%s", output)
		samples.Catalog = readText(t, filepath.Join(filepath.Dir(path), catalogFileName))
	}
	node := sampler{t: t, url: samples.startEngine(t, *sampledBinary, string(config))}
	for _, search := range searchesByFederation[name](sources.Sources) {
		walk, err := node.sampleWalk(search)
		if err != nil {
			t.Logf("the release refuses %q in order %s: %.200v", search.Query, search.Order, err)
			continue
		}
		samples.Walks = append(samples.Walks, *walk)
	}
	if name == "kinds" {
		samples.Exports = []exportSample{node.sampleExport("rows.jsonl", api.OrderInterleave), node.sampleExport("rows.csv", api.OrderNewest)}
	}
	return samples
}

// continueSamples returns the walks of the earlier release with tokens that this release issued for them.
func continueSamples(t *testing.T, fileName string, addresses *strings.Replacer) *sampleFile {
	samples := loadSampleFile(t, filepath.Join(releasesDirectory, *earlierRelease, fileName+".yaml"))
	samples.Exports = nil
	config := addresses.Replace(samples.Config)
	if samples.GatewayConfig != "" {
		_, gatewayURL := startGatewayOf(t, *sampledBinary, []byte(config))
		config = strings.ReplaceAll(samples.GatewayConfig, gatewayPlaceholder, gatewayURL)
	}
	node := sampler{t: t, url: samples.startEngine(t, *sampledBinary, config)}
	for index, earlier := range samples.Walks {
		walk := &samples.Walks[index]
		walk.Tokens = nil
		for _, sample := range earlier.Tokens {
			if sample.Kind != "bookmark" {
				continue
			}
			if page, err := fetchSampledPage(t, node.url, api.SearchRequest{PageToken: sample.Token}); err == nil {
				node.addToken(walk, "next", page.NextPageToken)
			}
		}
	}
	samples.Walks = slices.DeleteFunc(samples.Walks, func(walk sampledWalk) bool { return walk.Tokens == nil })
	return samples
}

func TestGenerateSamples(t *testing.T) {
	if *sampledBinary == "" || *sampledRelease == "" {
		t.Skip("-samples.binary and -samples.release are not set")
	}
	for name := range searchesByFederation {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addresses := startSampledSources(t, name)
			generateSamples(t, name, addresses, false).save(t, *sampledRelease, name)
			generateSamples(t, name, addresses, true).save(t, *sampledRelease, name+"-gateway")
			if *earlierRelease != "" {
				for _, fileName := range []string{name, name + "-gateway"} {
					continueSamples(t, fileName, addresses).save(t, *earlierRelease+"-"+*sampledRelease, fileName)
				}
			}
		})
	}
}
