//go:build connectors

package testserver_test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const (
	roundTrip = 100 * time.Millisecond

	redmineEntry = `
name: redmine
type: rest
preset: redmine
url: http://%s
variables: {project: records}
credentials: {api_key: {header: X-Redmine-API-Key, key: %s}}`
)

var markerPattern = regexp.MustCompile(`doc\d{4}`)

// federation is some servers, each behind a link.
type federation struct {
	configuration          string
	binaryPath, configPath string
	proxyBySource          map[string]*testserver.Proxy
}

func newFederation() *federation {
	return &federation{
		configuration: "token_key_file: token.keys\nauth: {mode: none}\nsource_timeout: 30s\nsources:\n",
		proxyBySource: map[string]*testserver.Proxy{},
	}
}

func (f *federation) useDefaultTimeout() {
	f.configuration = strings.Replace(f.configuration, "source_timeout: 30s\n", "", 1)
}

// addSource replaces the name in entry.
func (f *federation) addSource(t testing.TB, name string, server *testserver.Instance, entry string) {
	proxy := testserver.StartProxy(t, server.Address(), link.Settings{RoundTrip: roundTrip, HandshakeRoundTrips: 1})
	f.proxyBySource[name] = proxy
	f.configuration += proxy.FormatListEntry(name, server, entry)
}

// buildFiles writes the configuration and the binary.
func (f *federation) buildFiles(t testing.TB) {
	files := testserver.NewInstance(t, "files")
	files.WriteFile("token.keys", token.GenerateKey())
	f.configPath = files.WriteFile("fedsearch.yaml", f.configuration)
	f.binaryPath = testserver.BuildBinary(t)
}

// startFederation starts five servers with the conformance data.
func startFederation(t testing.TB) *federation {
	f := newFederation()
	dovecot, postgres, openSearch := testserver.StartDovecot(t), testserver.StartPostgres(t), testserver.StartOpenSearch(t)
	f.addSource(t, "imap", dovecot.Instance, dovecot.LoadDocuments(t)+"sortable: true")
	f.addSource(t, "postgres", postgres.Instance, postgres.LoadDocuments(t))
	f.addSource(t, "opensearch", openSearch.Instance, openSearch.LoadDocuments(t, "documents", `"amount": {"type": "double"}`))
	redmine, gitea := testserver.StartRedmine(t, conformance.ListDocuments()), testserver.StartGitea(t, conformance.ListDocuments())
	f.addSource(t, "redmine", redmine, fmt.Sprintf(redmineEntry, redmine.Address(), testserver.RedmineAPIKey))
	f.addSource(t, "gitea", gitea.Instance, gitea.FormatEntry())
	f.buildFiles(t)
	return f
}

// startNode starts an engine process for the duration of the test.
func (f *federation) startNode(t testing.TB) *client.Client {
	node := testserver.NewInstance(t, "engine")
	node.StartServer(node.NewHTTPProbe("/readyz"), f.binaryPath, "serve", "--config", f.configPath, "--listen", node.Address())
	nodeClient, err := client.New("http://"+node.Address(), client.Options{})
	require.NoError(t, err)
	return nodeClient
}

// readPages walks to the end, and sends the pages to the nodes in turn.
func readPages(t testing.TB, request api.SearchRequest, nodes ...*client.Client) []*api.Page {
	var pages []*api.Page
	for {
		page, err := nodes[len(pages)%len(nodes)].Search(t.Context(), request)
		require.NoError(t, err)
		require.True(t, page.Complete)
		if pages = append(pages, page); page.NextPageToken == "" {
			return pages
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
}

func TestOneQueryPagesThroughEveryServer(t *testing.T) {
	t.Parallel()
	f := startFederation(t)
	// No body repeats a marker, and every connector maps the title to a text field.
	const queryText = "doc00* NOT doc005* OR doc012*"
	var expectedMarkers []string
	for _, document := range conformance.ListDocuments() {
		if number := document.Number; (number < 100 && number/10 != 5) || number/10 == 12 {
			expectedMarkers = append(expectedMarkers, strings.Fields(document.Title)[0])
		}
	}

	var pages []*api.Page
	require.True(t, t.Run("walk on two nodes", func(t *testing.T) {
		pages = readPages(t, api.SearchRequest{Query: queryText, PageSize: new(37)}, f.startNode(t), f.startNode(t))
		markersBySource := map[string][]string{}
		for _, page := range pages {
			for _, row := range page.Rows {
				markersBySource[row.Source] = append(markersBySource[row.Source], markerPattern.FindString(string(row.Fields)))
			}
		}
		for name := range f.proxyBySource {
			assert.ElementsMatch(t, expectedMarkers, markersBySource[name], name)
		}
	}))
	t.Run("resume on a new node after both have exited", func(t *testing.T) {
		remainder := pages[len(pages)/2:]
		assert.Equal(t, remainder, readPages(t, api.SearchRequest{PageToken: remainder[0].PageToken}, f.startNode(t)))
	})
}

// BenchmarkResume asks a node for pages of 10 rows from tokens that another node issued, one source at a time.
func BenchmarkResume(b *testing.B) {
	f := startFederation(b)
	issuer, node := f.startNode(b), f.startNode(b)
	for _, name := range slices.Sorted(maps.Keys(f.proxyBySource)) {
		for _, request := range []api.SearchRequest{
			{Query: "*"}, {Query: "time>=2024-03-01"}, {Query: "wire OR cafe OR zebra*"}, {Query: "*", Order: api.OrderNewest},
		} {
			request.Sources, request.PageSize = []string{name}, new(10)
			b.Run(fmt.Sprint(name, "/", request.Query, " ", request.Order), func(b *testing.B) {
				if _, err := node.Search(b.Context(), request); err != nil {
					b.Skip(err)
				}
				measurePages(b, node, f.proxyBySource[name], readPages(b, request, issuer)[1:])
			})
		}
	}
}

func measurePages(b *testing.B, node *client.Client, proxy *testserver.Proxy, pages []*api.Page) {
	proxy.RoundTripCount.Store(0)
	proxy.WrittenBytes.Store(0)
	for index := 0; b.Loop(); index++ {
		expected := pages[index%len(pages)]
		page, err := node.Search(b.Context(), api.SearchRequest{PageToken: expected.PageToken})
		require.NoError(b, err)
		require.Equal(b, expected, page)
	}
	b.ReportMetric(float64(b.Elapsed().Milliseconds())/float64(b.N), "ms/page")
	b.ReportMetric(float64(proxy.RoundTripCount.Load())/float64(b.N), "roundtrips/page")
	b.ReportMetric(float64(proxy.WrittenBytes.Load())/float64(b.N), "B/page")
}
