package e2e

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// These tests assert the compatibility promise without the executable of any release: its tokens, export checkpoints and
// configurations give the same rows in the same order. TestGenerateSamples writes the samples.

const (
	releasesDirectory = "testdata/releases"
	catalogFileName   = "fedsearch.catalog.json"
	// gatewayPlaceholder stands for the gateway's URL in a stored configuration.
	gatewayPlaceholder = "http://gateway.invalid"
	// fingerprintLength is the number of characters, of 6 bits each, that stand for one row.
	fingerprintLength     = 2
	maxSampledSourceCount = 60
)

// earlyGatewayReleases names the releases before token format 6.
var earlyGatewayReleases = []string{"474762e", "4153d1c", "311a144", "dfc307c", "7bad3e9", "d9fd47e2"}

// sampleFile holds what one release issued for one federation.
type sampleFile struct {
	TokenKey string `yaml:"token_key"`
	// Config is the engine's configuration with placeholders for the addresses. If GatewayConfig is set, the sources of Config
	// are behind a gateway, and GatewayConfig holds the entries that the release printed for them.
	Config        string `yaml:"config"`
	GatewayConfig string `yaml:"gateway_config,omitempty"`
	// Catalog is the source catalog that the release wrote, if the searches need one.
	Catalog string         `yaml:"catalog,omitempty"`
	Walks   []sampledWalk  `yaml:"walks"`
	Exports []exportSample `yaml:"exports,omitempty"`
	// hasEarlyGateway is true if the release's gateway counted other rows in a turn than that of this version.
	hasEarlyGateway bool
}

// sampledWalk is one search from its start to its end.
type sampledWalk struct {
	Query   string    `yaml:"query"`
	Order   api.Order `yaml:"order"`
	Sources []string  `yaml:"sources,omitempty,flow"`
	// Rows holds the fingerprints of all the rows.
	Rows   string        `yaml:"rows"`
	Tokens []tokenSample `yaml:"tokens"`
}

func (w *sampledWalk) formatName() string {
	return fmt.Sprintf("%.80s,%s,%s", strings.Join(w.Sources, "+"), w.Order, w.Query)
}

// isUnfiltered reports whether every source of w is known to apply the query itself.
func (w *sampledWalk) isUnfiltered() bool {
	return w.Query == "*" || w.Query == "custodian:carol" && len(w.Sources) > 0 && len(w.Sources) <= 3 &&
		!slices.Contains(w.Sources, "seekable-coarse")
}

// tokenSample is a token whose page starts at the row RowIndex of its walk.
type tokenSample struct {
	Kind     string `yaml:"kind"`
	RowIndex int    `yaml:"row_index"`
	// HasPrevious is true if the page must lead to the one before it.
	HasPrevious bool   `yaml:"has_previous,omitempty"`
	Token       string `yaml:"token"`
}

// exportSample is an interrupted export, and the hash of the file that the release wrote without the interruption.
type exportSample struct {
	FileName   string   `yaml:"file_name"`
	Arguments  []string `yaml:"arguments,flow"`
	Output     string   `yaml:"output"`
	Checkpoint string   `yaml:"checkpoint"`
	SHA256     string   `yaml:"sha256"`
}

func loadSampleFile(t *testing.T, path string) (samples *sampleFile) {
	t.Helper()
	require.NoError(t, yaml.Unmarshal([]byte(readText(t, path)), &samples))
	return samples
}

func readText(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(data)
}

func loadFederation(t *testing.T, name string) *federation.Federation {
	t.Helper()
	return resolveFederation(t, readText(t, filepath.Join("testdata/federations", name+".yaml")))
}

func formatSourcePlaceholder(index int) string { return fmt.Sprintf("source-%d.invalid:80", index) }

// startSampledSources starts a federation, and returns what replaces the placeholders of a configuration by its addresses.
func startSampledSources(t *testing.T, name string) *strings.Replacer {
	t.Helper()
	sources, err := cluster.Start(t.Context(), cluster.Options{Federation: loadFederation(t, name), Binary: binaryPath})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, sources.Close()) })
	var pairs []string
	for index, process := range sources.Sources {
		pairs = append(pairs, formatSourcePlaceholder(index), process.Address)
	}
	return strings.NewReplacer(pairs...)
}

// startEngine runs a node of executable with config and the key of the samples, and returns its URL.
func (f *sampleFile) startEngine(t *testing.T, executable, config string) (url string) {
	t.Helper()
	path := writeFile(t, "fedsearch.yaml", config)
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "token.keys"), []byte(f.TokenKey), 0o600))
	if f.Catalog != "" {
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), catalogFileName), []byte(f.Catalog), 0o600))
	}
	return startServer(t, executable, "serve", "--config", path)
}

func fetchSampledPage(t *testing.T, url string, request api.SearchRequest) (*api.Page, error) {
	t.Helper()
	reply := postJSON(t, url+"/v1/search", request)
	if reply.status != http.StatusOK {
		return nil, fmt.Errorf("status %d: %s", reply.status, reply.body)
	}
	return new(reply.decodePage(t)), nil
}

// formatFingerprints returns the fingerprints of rows, which cover their sources, ids, fields and marks.
func formatFingerprints(rows []api.Row) string {
	var fingerprints strings.Builder
	for _, row := range rows {
		hash := sha256.Sum256(fmt.Appendf(nil, "%q %q %s %t %t", row.Source, row.ID, row.Fields, row.Late, row.MayRepeat))
		fingerprints.WriteString(base64.RawURLEncoding.EncodeToString(hash[:])[:fingerprintLength])
	}
	return fingerprints.String()
}

// readRows returns the page of request, and the fingerprints of the rows from there on: all of them, or at least minRowCount from
// two pages or more. It varies the size of the later pages.
func readRows(t *testing.T, url string, request api.SearchRequest, minRowCount int) (first *api.Page, fingerprints string, err error) {
	t.Helper()
	for pageSize, pageCount := 5, 0; pageCount < maxEmptyPageCount; pageCount++ {
		page, err := fetchSampledPage(t, url, request)
		if err != nil {
			return nil, "", fmt.Errorf("page %d, after %d rows: %w", pageCount, len(fingerprints)/fingerprintLength, err)
		}
		if first == nil && page.StopReason == api.StopRecovering && len(page.Rows) == 0 { // A previous page must keep its size.
			request = api.SearchRequest{PageToken: page.NextPageToken}
			continue
		}
		isFirst := first == nil
		first = cmp.Or(first, page)
		fingerprints += formatFingerprints(page.Rows)
		if page.NextPageToken == "" || !isFirst && len(fingerprints)/fingerprintLength >= minRowCount {
			return first, fingerprints, nil
		}
		request = api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(pageSize)}
		pageSize = api.MaxPageSize
	}
	return nil, "", fmt.Errorf("the walk did not end within %d pages", maxEmptyPageCount)
}

// sampledNode is a node that opens samples.
type sampledNode struct {
	url string
	// hasNewGateway is true if it reads the sources through a gateway of this version, whose turns count other rows.
	hasNewGateway bool
	// getDeclaredURL returns the URL of a node whose sources all have null_keys. It is nil for that node.
	getDeclaredURL func() string
}

// compareRows returns an error unless actual is expected, or its start if isPartial.
func compareRows(expected, actual string, isPartial bool) error {
	if isPartial {
		expected = expected[:min(len(actual), len(expected))]
	}
	if actual == expected {
		return nil
	}
	equalLength := 0
	for equalLength < min(len(actual), len(expected)) && actual[equalLength] == expected[equalLength] {
		equalLength++
	}
	return fmt.Errorf("%d rows follow, expected %d; the first %d are right",
		len(actual)/fingerprintLength, len(expected)/fingerprintLength, equalLength/fingerprintLength)
}

// compareRowSets is compareRows for rows in any order.
func compareRowSets(expected, actual string, isPartial bool) error {
	countByFingerprint := map[string]int{}
	for fingerprint := range slices.Chunk([]byte(expected), fingerprintLength) {
		countByFingerprint[string(fingerprint)]++
	}
	for fingerprint := range slices.Chunk([]byte(actual), fingerprintLength) {
		if countByFingerprint[string(fingerprint)]--; countByFingerprint[string(fingerprint)] < 0 {
			return fmt.Errorf("the row %s comes again, or is marked", fingerprint)
		}
	}
	if !isPartial && len(actual) < len(expected) {
		return fmt.Errorf("%d rows follow, expected %d", len(actual)/fingerprintLength, len(expected)/fingerprintLength)
	}
	return nil
}

// checkReorderedRows returns an error unless actual, the rows after sample, are those of expected, and another page size
// gives them in the same order.
func checkReorderedRows(t *testing.T, url string, sample tokenSample, expected, actual string, minRowCount int) error {
	t.Helper()
	if err := compareRowSets(expected, actual, len(actual)/fingerprintLength >= minRowCount); err != nil {
		return err
	}
	const otherPageSize = 300
	page, err := fetchSampledPage(t, url, api.SearchRequest{PageToken: sample.Token, PageSize: new(otherPageSize)})
	if err != nil {
		return err
	}
	other := formatFingerprints(page.Rows)
	return compareRows(actual, other[:min(len(other), len(actual))], true)
}

// checkToken returns an error unless the rows after sample, and the page before it, are those of the walk.
func (w *sampledWalk) checkToken(t *testing.T, node sampledNode, sample tokenSample, minRowCount int) error {
	t.Helper()
	first, actual, err := readRows(t, node.url, api.SearchRequest{PageToken: sample.Token}, minRowCount)
	if err != nil {
		return err
	}
	preceding, expected := w.Rows[:sample.RowIndex*fingerprintLength], w.Rows[sample.RowIndex*fingerprintLength:]
	if node.hasNewGateway && w.Order == api.OrderInterleave && !w.isUnfiltered() {
		return checkReorderedRows(t, node.url, sample, expected, actual, minRowCount)
	}
	if err := compareRows(expected, actual, len(actual)/fingerprintLength >= minRowCount); err != nil || !sample.HasPrevious {
		return err
	}
	hasShuffledTies := slices.ContainsFunc(w.Sources, func(name string) bool { return strings.HasSuffix(name, "shuffled-ties") })
	switch reason := first.NoPreviousReason; {
	case reason == api.NoPreviousNullKeys && node.getDeclaredURL != nil:
		return w.checkToken(t, sampledNode{url: node.getDeclaredURL()}, sample, minRowCount)
	case reason == api.NoPreviousUnorderedTies && hasShuffledTies && node.hasNewGateway:
		return nil // The source breaks its declared order of ties. An earlier gateway showed that only among the matches.
	}
	previous, err := fetchSampledPage(t, node.url, api.SearchRequest{PageToken: first.PreviousPageToken})
	if err != nil {
		return fmt.Errorf("previous page, with no_previous_reason %q: %w", first.NoPreviousReason, err)
	}
	if !strings.HasSuffix(preceding, formatFingerprints(previous.Rows)) {
		return fmt.Errorf("the %d rows of the previous page are not those before the token", len(previous.Rows))
	}
	return nil
}

// runExport runs the export command of executable into directory, and returns the hash of its file.
func (s *exportSample) runExport(t *testing.T, executable, url, directory string) (hash string, err error) {
	t.Helper()
	path := filepath.Join(directory, s.FileName)
	arguments := append([]string{"export", "--server", url, "--retries", "0", "--output", path}, s.Arguments...)
	output, err := exec.CommandContext(t.Context(), executable, arguments...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return fmt.Sprintf("%x", sha256.Sum256([]byte(readText(t, path)))), nil
}

func (s *exportSample) checkResume(t *testing.T, node sampledNode) {
	t.Helper()
	path := writeFile(t, s.FileName, s.Output)
	require.NoError(t, os.WriteFile(path+".checkpoint", []byte(s.Checkpoint), 0o600))
	hash, err := s.runExport(t, binaryPath, node.url, filepath.Dir(path))
	require.NoError(t, err)
	if node.hasNewGateway && slices.Contains(s.Arguments, string(api.OrderInterleave)) {
		directory := t.TempDir()
		_, err := s.runExport(t, binaryPath, node.url, directory)
		require.NoError(t, err)
		listLines := func(path string) []string { return slices.Sorted(strings.Lines(readText(t, path))) }
		assert.Equal(t, listLines(filepath.Join(directory, s.FileName)), listLines(path))
	} else {
		assert.Equal(t, s.SHA256, hash)
	}
	var manifest struct{ Complete bool }
	require.NoError(t, json.Unmarshal([]byte(readText(t, path+".manifest.json")), &manifest))
	assert.True(t, manifest.Complete)
}

// checkSamples checks every sample on a node with config. With -short, one token of each walk is followed to the
// end, and the others until every source has had two turns.
func (f *sampleFile) checkSamples(t *testing.T, config string, getDeclaredConfig func(*testing.T) string) {
	t.Parallel()
	node := sampledNode{
		url: f.startEngine(t, binaryPath, config), hasNewGateway: f.hasEarlyGateway,
		getDeclaredURL: sync.OnceValue(func() string { return f.startEngine(t, binaryPath, getDeclaredConfig(t)) }),
	}
	for walkIndex, walk := range f.Walks {
		t.Run(walk.formatName(), func(t *testing.T) {
			t.Parallel()
			for index, sample := range walk.Tokens {
				minRowCount := math.MaxInt
				if testing.Short() && index != walkIndex%len(walk.Tokens) {
					minRowCount = 2 * cmp.Or(len(walk.Sources), maxSampledSourceCount)
				}
				if err := walk.checkToken(t, node, sample, minRowCount); err != nil {
					t.Errorf("%s token at row %d: %v", sample.Kind, sample.RowIndex, err)
				}
			}
		})
	}
	for _, export := range f.Exports {
		t.Run(export.FileName, func(t *testing.T) { export.checkResume(t, node) })
	}
}

// selectHalfIfShort returns f, or with -short only its walks whose index has this parity.
func (f *sampleFile) selectHalfIfShort(parity int) *sampleFile {
	selected := *f
	selected.Walks = nil
	for index, walk := range f.Walks {
		if !testing.Short() || index%2 == parity {
			selected.Walks = append(selected.Walks, walk)
		}
	}
	return &selected
}

// declareNullKeys returns config with the null_keys of the simulator in every source.
func declareNullKeys(t *testing.T, config string) []byte {
	t.Helper()
	var parsed map[string]any
	require.NoError(t, yaml.Unmarshal([]byte(config), &parsed))
	for _, entry := range parsed["sources"].([]any) {
		entry.(map[string]any)["null_keys"] = "first"
	}
	declared, err := yaml.Marshal(parsed)
	require.NoError(t, err)
	return declared
}

func TestSamplesOfEveryReleaseKeepTheirRowsAndOrder(t *testing.T) {
	for name := range searchesByFederation {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			paths, err := filepath.Glob(filepath.Join(releasesDirectory, "*", name+"*.yaml"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)
			addresses := startSampledSources(t, name)
			for _, path := range paths {
				samples, release := loadSampleFile(t, path), filepath.Base(filepath.Dir(path))
				config := addresses.Replace(samples.Config)
				if samples.GatewayConfig == "" {
					getDeclared := func(t *testing.T) string { return string(declareNullKeys(t, config)) }
					t.Run(release+",direct", func(t *testing.T) { samples.checkSamples(t, config, getDeclared) })
					continue
				}
				samples.hasEarlyGateway = slices.ContainsFunc(earlyGatewayReleases, func(name string) bool { return strings.HasSuffix(release, name) })
				getDeclared := func(t *testing.T) string { return string(startGateway(t, declareNullKeys(t, config))) }
				// An operator may keep the entries that the release printed, or print them again.
				reprinted, gatewayURL := startGatewayOf(t, binaryPath, []byte(config))
				kept := strings.ReplaceAll(samples.GatewayConfig, gatewayPlaceholder, gatewayURL)
				t.Run(release+",gateway", func(t *testing.T) { samples.selectHalfIfShort(0).checkSamples(t, kept, getDeclared) })
				t.Run(release+",gateway,reprinted", func(t *testing.T) {
					samples.selectHalfIfShort(1).checkSamples(t, string(reprinted), getDeclared)
				})
			}
		})
	}
}
