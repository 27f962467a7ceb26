package gateway_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

func TestScopeIsThatOfTheGatewayAndNotOfItsEntry(t *testing.T) {
	entry := "name: files\ntype: s3\nurl: " + s3mock.Start(t).URL + "\nprefix: "
	earlier, current := startGateway(t, "", entry+"alpha/"), startGateway(t, "", entry+"beta/")
	node := newEngine(t, strings.Replace(earlier.entry, earlier.url, current.url, 1))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	assert.Contains(t, node.FetchSources(cancelled, engine.Caller{}).Sources[0].Scope, "alpha/", "before any reply")

	var exported []api.ExportedSource
	require.NoError(t, node.Export(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "*"}, func(page *engine.Page) error {
		exported = page.ExportedSources
		return nil
	}))
	require.Len(t, exported, 1)
	assert.Contains(t, exported[0].Scope, "beta/")
	for _, ctx := range []context.Context{t.Context(), cancelled} {
		assert.Equal(t, exported[0].Scope, node.FetchSources(ctx, engine.Caller{}).Sources[0].Scope)
	}
}

func TestFirstCheckpointStatesTheScopesOfTheSourcesWithRemainingRows(t *testing.T) {
	bucket := s3mock.Start(t)
	bucket.Put("beta/1.txt", []byte("invoice"))
	entry := "name: files\ntype: s3\nurl: " + bucket.URL + "\nprefix: "
	earlier, current := startGateway(t, "", entry+"alpha/"), startGateway(t, "", entry+"beta/")
	long := serveLocalSource(t, newSimulator(t, federation.Settings{"row_count": 11_000, "mean_row_bytes": 250}), "")
	node := newEngine(t, strings.Replace(earlier.entry, earlier.url, current.url, 1), entry+"dropped/", long)
	var checkpoint api.ExportLine
	require.NoError(t, node.Export(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "*", DropSources: []string{"b"}}, func(page *engine.Page) error {
		if checkpoint.PageToken != "" || page.IsHeartbeat {
			return nil
		}
		lines := strings.Split(strings.TrimSpace(string(page.AppendExportLines(nil))), "\n")
		return json.Unmarshal([]byte(lines[len(lines)-1]), &checkpoint)
	}))
	assert.Len(t, checkpoint.ScopeBySource, 1)
	assert.Contains(t, checkpoint.ScopeBySource["a"], "beta/")
}

func TestIMAPScopeInTheWordsOfAnEarlierReleaseIsNoFault(t *testing.T) {
	remote := startGateway(t, "", "name: mail\ntype: imap\nurl: imaps://mail.invalid/*\nusername: u\npassword: p\n"+
		"mailboxes: [dana, erin]\nexclude_folders: [Trash, Junk]")
	printedScope := regexp.MustCompile(`scope: .*`)
	earlierEntry := regexp.MustCompile(` +(marker_page_size|max_file_memory_bytes|file_limit|max_text_bytes|text_fields|setting|max_bytes):.*\n| +fields: \[.*\n`).ReplaceAllString(convertToProtocol2(t, remote.entry), "")
	earlierEntry = regexp.MustCompile(`traits: .*`).ReplaceAllStringFunc(earlierEntry, func(line string) string {
		return regexp.MustCompile(`\d+`).ReplaceAllStringFunc(line, func(digits string) string {
			traits, err := strconv.Atoi(digits)
			require.NoError(t, err)
			return strconv.Itoa(traits &^ int(query.TraitLenientFilter))
		})
	})
	earlierEntry = regexp.MustCompile(`\w+: 0, |, \w+: 0\b`).ReplaceAllString(earlierEntry, "")
	for scope, isFault := range map[string]bool{
		"all folders, except Trash, Junk, of 2 listed mailboxes on mail.invalid":                 false,
		"all folders, except Trash, of 2 listed mailboxes on mail.invalid":                       true,
		"all folders, except Trash, Junk, of 3 listed mailboxes on mail.invalid":                 true,
		"all folders, except Junk, Trash, of 2 listed mailboxes (list 00000000) on mail.invalid": true,
	} {
		diagnoser, _ := source.As[source.Diagnoser](openConnector(t, printedScope.ReplaceAllString(earlierEntry, "scope: "+scope)))
		findings := diagnoser.Diagnose(t.Context(), nil)
		require.Len(t, findings, 1)
		assert.Equal(t, isFault, findings[0].IsFault, scope)
	}
}

func TestGatewayAsksTheGatewayBehindItForItsScope(t *testing.T) {
	entry := "name: files\ntype: s3\nurl: " + s3mock.Start(t).URL + "\nprefix: "
	earlier, current := startGateway(t, "", entry+"alpha/"), startGateway(t, "", entry+"beta/")
	inner := httptest.NewServer(current)
	defer inner.Close()
	outer := startGateway(t, "", strings.Replace(earlier.entry, earlier.url, inner.URL, 1))
	node := newEngine(t, outer.entry)
	assert.Contains(t, exportSources(t, node, api.SearchRequest{Query: "*"})[0].Scope, "beta/")
	diagnoser, _ := source.As[source.Diagnoser](openConnector(t, outer.entry))
	assert.Empty(t, diagnoser.Diagnose(t.Context(), nil), "the entry is the one that the outer gateway prints")

	inner.Close()
	info := node.FetchSources(t.Context(), engine.Caller{}).Sources[0]
	assert.Contains(t, info.Scope, "beta/")
	assert.True(t, info.IsScopeStale)
}

func exportSources(t *testing.T, node *engine.Engine, request api.SearchRequest) (exported []api.ExportedSource) {
	t.Helper()
	require.NoError(t, node.Export(t.Context(), engine.Caller{}, &request, func(page *engine.Page) error {
		exported = page.ExportedSources
		return nil
	}))
	return exported
}

// startSplitGateway returns the URL of a server that passes /_scopes to describer, and each other request to searcher.
func startSplitGateway(t *testing.T, describer, searcher http.Handler) string {
	routes := http.NewServeMux()
	routes.Handle("POST /_scopes", describer)
	routes.Handle("POST /", searcher)
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return server.URL
}

func TestExportMarksTheScopeOfAnEntryAsStaleUnlessItReadTheSource(t *testing.T) {
	bucket := s3mock.Start(t)
	bucket.Put("alpha/1.txt", []byte("invoice"))
	remote := startGateway(t, "", "name: files\ntype: s3\nprefix: alpha/\nurl: "+bucket.URL)
	long := serveLocalSource(t, newSimulator(t, federation.Settings{"row_count": 100}), "")
	node := newEngine(t, strings.Replace(remote.entry, remote.url, startSplitGateway(t, http.NotFoundHandler(), remote), 1), long)
	assert.True(t, node.FetchSources(t.Context(), engine.Caller{}).Sources[0].IsScopeStale)
	assert.False(t, exportSources(t, node, api.SearchRequest{Query: "*"})[0].IsScopeStale)

	reader := newWalk(node, "*", api.OrderInterleave, 10)
	reader.readRows(t, 20)
	exported := exportSources(t, node, reader.request)
	assert.Contains(t, exported[0].Scope, "alpha/")
	assert.True(t, exported[0].IsScopeStale)
	assert.False(t, exported[1].IsScopeStale)
}

func TestExportStatesAScopeThatAGatewayHadOnlyBetweenTwoPolls(t *testing.T) {
	bucket := s3mock.Start(t)
	bucket.Put("alpha/1.txt", []byte("invoice"))
	entry := "name: files\ntype: s3\nurl: " + bucket.URL + "\nprefix: "
	usual, transient := startGateway(t, "", entry+"alpha/"), startGateway(t, "", entry+"beta/")
	node := newEngine(t, strings.Replace(usual.entry, usual.url, startSplitGateway(t, usual, transient), 1))
	assert.Contains(t, exportSources(t, node, api.SearchRequest{Query: "*"})[0].Scope, "beta/", "the scope that was searched")
}

func TestExportStatesTheScopeOfEachReply(t *testing.T) {
	bucket := s3mock.Start(t)
	for index := range native.GatewayPageSize + 1 {
		bucket.Put("alpha/1/"+strconv.Itoa(index)+".txt", []byte("invoice"))
	}
	entry := "name: files\ntype: s3\nurl: " + bucket.URL + "\nprefix: "
	usual := startGateway(t, "", entry+"alpha/")
	for _, isChained := range []bool{false, true} {
		var requestCount atomic.Int64
		balancer := startSplitGateway(t, usual, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			reply := sendRequest(usual, http.MethodPost, "http://localhost/_site", string(body), "")
			writer.Header().Set("Content-Type", native.SiteMediaType)
			isFirst := requestCount.Add(1) == 1
			for _, frame := range readFrames(t, string(body), reply.Body) {
				if isFirst && len(frame.Scopes) > 0 {
					frame.Scopes[0] = "a part of " + frame.Scopes[0]
				}
				_, _ = writer.Write(site.AppendFrame(nil, frame, false))
			}
		}))
		nodeEntry := strings.Replace(usual.entry, usual.url, balancer, 1)
		if isChained {
			nodeEntry = startGateway(t, "", nodeEntry).entry
		}
		var scopes []string
		require.NoError(t, newEngine(t, nodeEntry).Export(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "*"}, func(page *engine.Page) error {
			for _, scope := range page.ScopeBySource {
				assert.Contains(t, string(page.AppendExportLines(nil)), `"scopes":`)
				scopes = append(scopes, scope)
			}
			for _, exported := range page.ExportedSources {
				scopes = append(scopes, exported.Scope)
			}
			return nil
		}))
		slices.Sort(scopes)
		assert.Len(t, slices.Compact(scopes), 2, "isChained: %t", isChained)
	}
}
