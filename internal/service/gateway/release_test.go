package gateway_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/sim/balancer"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
)

// markerWindowSeed gives a source with cursors, ranges and ordered_by, whose progress markers depend on the method of its gateway.
const markerWindowSeed = 1630

var (
	nameLinePattern = regexp.MustCompile(`(?m)^name: .*`)
	// laterSettingPattern matches the settings that the first release lacks.
	laterSettingPattern = regexp.MustCompile(`(?m)^(aliases|loop_guard|orders_ties_by_id|ordered_by).*\n`)
)

// release is an earlier executable, which scripts/test-upgrade provides.
type release struct {
	path    string
	isFirst bool
	// hasCurrentFormat is true if the release writes token format 4, as this build does without a lenient filter at a source.
	hasCurrentFormat bool
	readsFormat5     bool
}

func getRelease(t *testing.T) release {
	path := os.Getenv("FEDSEARCH_RELEASED_BINARY")
	if path == "" {
		t.Skip("FEDSEARCH_RELEASED_BINARY is not set")
	}
	readsFormat5 := strings.Contains(path, "7bad3e9")
	return release{path: path, isFirst: strings.Contains(path, "474762e"), hasCurrentFormat: strings.Contains(path, "dfc307c") || readsFormat5, readsFormat5: readsFormat5}
}

// adaptEntry returns entry without the settings that r lacks.
func (r release) adaptEntry(entry string) string {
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

// upgradeCase holds the node's entries with the earlier release, after the upgrade, and after the gateways' entries are replaced.
type upgradeCase struct{ earlier, kept, reprinted []string }

func (c *upgradeCase) addSource(earlier, kept, reprinted string) {
	c.earlier, c.kept, c.reprinted = append(c.earlier, earlier), append(c.kept, kept), append(c.reprinted, reprinted)
}

// startGateways puts entry behind a gateway of each release, and returns the arguments of upgradeCase.addSource.
func (r release) startGateways(t *testing.T, entry string) (earlier, kept, reprinted string) {
	entry = r.adaptEntry(entry)
	url, printed := r.startGateway(t, entry)
	upgraded := startGateway(t, "source_timeout: 1m", nameLinePattern.ReplaceAllString(entry, "name: a"))
	return printed[0], strings.Replace(printed[0], url, upgraded.url, 1), upgraded.entry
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

// requireRowsOfPages requires that the bookmark of the first of pages leads through the rows of all of them.
func requireRowsOfPages(t *testing.T, node *engine.Engine, pages []api.Page, pageSize int) {
	var expected, actual []string
	for _, page := range pages {
		expected = append(expected, formatRows(page.Rows)...)
	}
	for token := pages[0].PageToken; token != ""; {
		page, err := node.Search(t.Context(), engine.Caller{}, &api.SearchRequest{PageToken: token, PageSize: &pageSize})
		require.NoError(t, err)
		page.Release()
		actual, token = append(actual, formatRows(page.Rows)...), page.NextPageToken
	}
	if pages[len(pages)-1].NextPageToken != "" {
		actual = actual[:min(len(actual), len(expected))]
	}
	require.Equal(t, strings.Join(expected, " "), strings.Join(actual, " "), "from row %d", pages[0].RowOffset)
}

func TestRESTBookmarksOfAnEarlierReleaseKeepTheirRows(t *testing.T) {
	r := getRelease(t)
	runRESTSeeds(t, []uint64{markerWindowSeed}, func(t *testing.T, random *rand.Rand) {
		resumedPageSize := pickValue(random, 2, 40)
		var c upgradeCase
		for range 1 + random.IntN(3) {
			model := newRESTModel(random, drawRESTTraits(random))
			entry, hasGateway := r.adaptEntry(model.serve(t)), random.IntN(3) == 0
			t.Logf("gateway %t, %+v", hasGateway, model.restTraits)
			if hasGateway {
				c.addSource(r.startGateways(t, entry))
			} else {
				c.addSource(entry, entry, entry)
			}
		}
		pages := r.readPages(t, c.earlier, api.SearchRequest{
			Query:    pickValue(random, "tag:true", "*"),
			Order:    pickValue(random, api.OrderInterleave, api.OrderInterleave, api.OrderNewest, api.OrderOldest),
			PageSize: new(pickValue(random, 3, 7, 20)),
		})
		for _, node := range []*engine.Engine{newEngine(t, c.kept...), newEngine(t, c.reprinted...)} {
			for _, index := range random.Perm(len(pages))[:min(len(pages), 6)] {
				requireRowsOfPages(t, node, pages[index:], resumedPageSize)
			}
		}
	})
}

// The token of 60 such sources has no space for every cursor.
func TestFullTokensOfAnEarlierReleaseKeepTheirRows(t *testing.T) {
	r := getRelease(t)
	entry := addTimePushdown.Replace(serveCases(t))
	t.Run("opaque", func(t *testing.T) { r.checkFullTokens(t, entry) })
	useKeysets := strings.NewReplacer("type: cursor, next: next}", "type: keyset, key_type: string}\nmax_cursor_bytes: 40", `cursor: "{cursor}"`, `after: "{key}"`,
		", oldest: created, newest: -created", "")
	t.Run("keyset", func(t *testing.T) { r.checkFullTokens(t, useKeysets.Replace(entry)) })
}

func (r release) checkFullTokens(t *testing.T, entry string) {
	earlier, kept, reprinted := r.startGateways(t, entry)
	var c upgradeCase
	for range 60 {
		c.addSource(earlier, kept, reprinted)
	}
	pages := r.readPages(t, c.earlier, api.SearchRequest{Query: "*"})
	require.NotEmpty(t, pages)
	last := pages[len(pages)-1]
	require.Equal(t, 60*caseCount, int(last.RowOffset)+len(last.Rows))
	for _, node := range []*engine.Engine{newEngine(t, c.kept...), newEngine(t, c.reprinted...)} {
		for _, index := range []int{0, 4, 40} {
			requireRowsOfPages(t, node, pages[index:], api.MaxPageSize)
		}
	}
}

func TestRollbackOfAGatewayToAnEarlierReleaseIsRefused(t *testing.T) {
	r := getRelease(t)
	earlier, kept, _ := r.startGateways(t, addTimePushdown.Replace(serveCases(t)))
	for _, hasCursor := range []bool{true, false} {
		w := newWalk(newEngine(t, kept), "*", api.OrderInterleave, 30)
		w.readRows(t, 30)
		if !hasCursor {
			w.dropCursor(t, nil)
		}
		w.node = newEngine(t, earlier)
		if !r.hasCurrentFormat {
			require.ErrorContains(t, w.readPage(t.Context()), string(api.SourceReconfigured))
			w.node = newEngine(t, kept)
		}
		require.Len(t, w.readRows(t, math.MaxInt), caseCount)
	}
}

func TestNewTokenIsTooNewForAnEarlierRelease(t *testing.T) {
	r := getRelease(t)
	checkCode := func(t *testing.T) {
		entry := r.adaptEntry(serveCases(t))
		w := newWalk(newEngine(t, entry), "*", api.OrderInterleave, 30)
		w.readRows(t, 30)
		if r.hasCurrentFormat {
			pages := r.readPages(t, []string{entry}, w.request)
			require.NotEmpty(t, pages)
			require.Equal(t, fetchPage(t, w.node, w.request).Rows, pages[0].Rows)

			// A word is a lenient filter on the names of a bucket, which needs token format 5.
			bucket, remote := startBucket(t)
			bucket.Put("c.txt", []byte("invoice"))
			w = newWalk(newEngine(t, remote.entry), "invoice", api.OrderInterleave, 1)
			w.readRows(t, 1)
			if r.readsFormat5 {
				r.checkTokensInBothDirections(t, w.node, remote.entry, w.request)
				return
			}
		}
		response, err := apiclient.PostJSON(t.Context(), http.DefaultClient, r.startNode(t, []string{entry})+"/v1/search", w.request)
		require.NoError(t, err)
		defer response.Body.Close()
		var problem api.Problem
		require.NoError(t, json.NewDecoder(response.Body).Decode(&problem))
		require.Equal(t, api.CodeTokenTooNew, problem.Code)
	}
	if r.isFirst {
		knownbug.Run(t, `actual +: "invalid_token"`, checkCode)
	} else {
		checkCode(t)
	}
}

// checkTokensInBothDirections requires that r continues request to its end with the rows of node, and that node continues the tokens of r.
func (r release) checkTokensInBothDirections(t *testing.T, node *engine.Engine, entry string, request api.SearchRequest) {
	for _, current := range []api.SearchRequest{request, {Query: "invoice", PageSize: new(1)}} {
		pages := r.readPages(t, []string{entry}, current)
		require.NotEmpty(t, pages)
		require.NotEmpty(t, pages[0].Rows)
		require.Empty(t, pages[len(pages)-1].NextPageToken)
		require.Equal(t, formatRows(fetchPage(t, node, current).Rows), formatRows(pages[0].Rows))
		for index := range pages {
			requireRowsOfPages(t, node, pages[index:], 2)
		}
	}
}
