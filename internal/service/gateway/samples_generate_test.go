package gateway_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/balancer"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
)

// markerWindowSeed gives a source with cursors, ranges and ordered_by, whose progress markers depend on the method of its gateway.
const markerWindowSeed = 1630

var (
	sampledBinary  = flag.String("samples.binary", "", "the executable of a release, whose samples to write")
	sampledRelease = flag.String("samples.release", "", "the name of that release, which must have no samples yet")

	// earlyReleases names the releases before token format 6.
	earlyReleases = []string{"474762e", "4153d1c", "311a144", "dfc307c", "7bad3e9", "d9fd47e2"}

	nameLinePattern = regexp.MustCompile(`(?m)^name: .*`)
	// laterSettingPattern matches the settings that the first release lacks.
	laterSettingPattern = regexp.MustCompile(`(?m)^(aliases|loop_guard|orders_ties_by_id|ordered_by|null_keys).*\n`)
)

// release is the executable that is sampled.
type release struct {
	path    string
	isFirst bool
	// pinsAddress is true if its tokens depend on the whole url, whose port differs in each run.
	pinsAddress bool
}

// adaptEntry returns entry without the settings that r lacks, and with a scope_id if r needs one.
func (r release) adaptEntry(entry string) string {
	if r.pinsAddress {
		return strings.TrimRight(entry, "\n") + "\nscope_id: sample\n"
	}
	if r.isFirst {
		return laterSettingPattern.ReplaceAllString(entry, "")
	}
	return entry
}

// formatSources returns the setting `sources` with entries, under the names that newEngine gives them.
func formatSources(entries []string) string {
	lines := []string{"sources:"}
	for index, entry := range entries {
		entry = nameLinePattern.ReplaceAllString(strings.TrimSpace(entry), "name: "+formatSourceName(index))
		lines = append(lines, strings.ReplaceAll(entry, "\n", "\n    "))
	}
	return strings.Join(lines, "\n  - ")
}

func (r release) startServer(t *testing.T, command, configPath string) (url string) {
	address := loopback.ReserveAddress(t)
	server := exec.CommandContext(t.Context(), r.path, command, "--config", configPath, "--listen", address)
	server.Stderr = t.Output()
	server.Env = append(os.Environ(), "GOMAXPROCS=2")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test's context kills it.
	url = "http://" + address
	require.Eventually(t, func() bool { return balancer.IsReady(t.Context(), http.DefaultTransport, url+"/readyz") }, time.Minute, 10*time.Millisecond)
	return url
}

// startGateway returns the URL of a gateway over entries, and the entries that it prints.
func (r release) startGateway(t *testing.T, entries ...string) (url string, printed []string) {
	path := writeFile(t, "gateway.yaml", "source_timeout: 1m\n"+formatSources(entries))
	url = r.startServer(t, "gateway", path)
	output, err := exec.CommandContext(t.Context(), r.path, "gateway", "--config", path, "--print-sources", url).Output()
	require.NoError(t, err)
	var document struct{ Sources []yaml.Node }
	require.NoError(t, yaml.Unmarshal(output, &document))
	for index := range document.Sources {
		encoded, err := yaml.Marshal(&document.Sources[index])
		require.NoError(t, err)
		printed = append(printed, string(encoded)+"warm_connections: 0\n")
	}
	return url, printed
}

func (r release) startNode(t *testing.T, entries []string) (url string) {
	settings := fmt.Sprintf("token_key_file: %s\nauth: {mode: none}\nsource_timeout: 1m\n", writeFile(t, "token.keys", tokenKey))
	return r.startServer(t, "serve", writeFile(t, "node.yaml", settings+formatSources(entries)))
}

// readPages returns the pages of request from a node of r, up to the end or to the first one that this node refuses.
func (r release) readPages(t *testing.T, entries []string, request api.SearchRequest) (pages []api.Page) {
	url := r.startNode(t, entries)
	for request.Query != "" || request.PageToken != "" {
		response, err := apiclient.PostJSON(t.Context(), http.DefaultClient, url+"/v1/search", request)
		require.NoError(t, err)
		var page api.Page
		err = json.NewDecoder(response.Body).Decode(&page)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusOK {
			t.Logf("the earlier release answers page %d with status %d", len(pages)+1, response.StatusCode)
			break
		}
		require.NoError(t, err)
		pages, request = append(pages, page), api.SearchRequest{PageToken: page.NextPageToken}
	}
	return pages
}

// addSource adds the API of entry to sample, and returns the node's entry.
func (r release) addSource(t *testing.T, sample *restSample, added sampledSource, entry string, hasGateway bool) string {
	entry = r.adaptEntry(entry)
	added.Entry = strings.ReplaceAll(entry, getEntryURL(t, entry), urlPlaceholder)
	if hasGateway {
		url, printed := r.startGateway(t, entry)
		entry, added.GatewayEntry = printed[0], strings.ReplaceAll(printed[0], url, urlPlaceholder)
	}
	sample.Sources = append(sample.Sources, added)
	return entry
}

func (s *restSample) setPages(pages []api.Page, bookmarkedIndexes []int) {
	var rows []string
	for _, page := range pages {
		rows, s.IsCut = append(rows, formatRows(page.Rows)...), page.NextPageToken != ""
	}
	s.Rows = strings.Join(rows, " ")
	for _, index := range bookmarkedIndexes {
		s.Bookmarks = append(s.Bookmarks, sampledBookmark{RowIndex: int(pages[index].RowOffset), Token: pages[index].PageToken})
	}
}

func sampleModel(model *restModel) *sampledModel {
	var rows []string
	for _, row := range model.rows {
		rows = append(rows, fmt.Sprintf("%d,%d,%d,%t", row.id, row.second, row.rank, row.isMatch))
	}
	return &sampledModel{
		Paging: model.paging, HidesOffset: model.hidesOffset, SendsShortReplies: model.sendsShortReplies,
		Rows: strings.Join(rows, " "),
	}
}

func (r release) sampleRandomSources(t *testing.T, seed uint64) restSample {
	random := rand.New(rand.NewPCG(seed, 0))
	sample := restSample{Name: fmt.Sprint("seed ", seed), ResumedPageSize: pickValue(random, 2, 40)}
	var entries []string
	for range 1 + random.IntN(3) {
		model := newRESTModel(random, drawRESTTraits(random))
		added := sampledSource{Model: sampleModel(model)}
		entries = append(entries, r.addSource(t, &sample, added, model.serve(t), random.IntN(3) == 0))
	}
	pages := r.readPages(t, entries, api.SearchRequest{
		Query:    pickValue(random, "tag:true", "*"),
		Order:    pickValue(random, api.OrderInterleave, api.OrderInterleave, api.OrderNewest, api.OrderOldest),
		PageSize: new(pickValue(random, 3, 7, 20)),
	})
	sample.setPages(pages, random.Perm(len(pages))[:min(len(pages), 6)])
	return sample
}

// sampleFullTokens samples 60 gateway sources, whose token has no space for every cursor.
func (r release) sampleFullTokens(t *testing.T, name, entry string) restSample {
	const sourceCount = 60
	sample := restSample{Name: name, ResumedPageSize: api.MaxPageSize}
	entry = r.addSource(t, &sample, sampledSource{CopyCount: sourceCount}, entry, true)
	pages := r.readPages(t, slices.Repeat([]string{entry}, sourceCount), api.SearchRequest{Query: "*"})
	sample.setPages(pages, []int{0, 4, 40})
	require.Len(t, strings.Fields(sample.Rows), sourceCount*caseCount)
	return sample
}

func TestGenerateRESTSamples(t *testing.T) {
	if *sampledBinary == "" || *sampledRelease == "" {
		t.Skip("-samples.binary and -samples.release are not set")
	}
	path := filepath.Join(samplesDirectory, *sampledRelease+".yaml")
	require.NoFileExists(t, path, "stored samples never change")
	r := release{path: *sampledBinary, isFirst: *sampledRelease == "474762e"}
	r.pinsAddress = !slices.Contains(earlyReleases, *sampledRelease)
	entry := addTimePushdown.Replace(serveCases(t))
	useKeysets := strings.NewReplacer("type: cursor, next: next}", "type: keyset, key_type: string}\nmax_cursor_bytes: 40",
		`cursor: "{cursor}"`, `after: "{key}"`, ", oldest: created, newest: -created", "")
	samples := []restSample{
		r.sampleFullTokens(t, "full opaque", entry), r.sampleFullTokens(t, "full keyset", useKeysets.Replace(entry)),
		r.sampleRandomSources(t, markerWindowSeed),
	}
	if !r.pinsAddress {
		samples = append(samples, r.sampleScopes(t)...)
	}
	for index := range *restSeedCount {
		samples = append(samples, r.sampleRandomSources(t, *firstRESTSeed+index))
	}
	text, err := yaml.Marshal(samples)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(samplesDirectory, 0o750))
	require.NoError(t, os.WriteFile(path, text, 0o600))
}
