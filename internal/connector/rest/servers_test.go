//go:build connectors

package rest

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const redmineEntry = "preset: redmine\nvariables: {project: records}\n" +
	"credentials: {api_key: {header: X-Redmine-API-Key, key: " + testserver.RedmineAPIKey + "}}\n"

func formatGiteaEntry(server *testserver.Gitea) string {
	return presetEntries["gitea"] + "credentials: {bearer: {token: " + server.Token + "}}\n"
}

// startCachingProxy sends each distinct GET to the server at address once. The conformance suite repeats most of its
// requests, and these servers spend up to 300 ms on one.
func startCachingProxy(t *testing.T, address string) string {
	target, err := url.Parse(address)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	replyByURI := map[string]*httptest.ResponseRecorder{}
	return startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		reply := replyByURI[request.RequestURI]
		if reply == nil {
			reply = httptest.NewRecorder()
			proxy.ServeHTTP(reply, request.WithContext(t.Context()))
			replyByURI[request.RequestURI] = reply
		}
		maps.Copy(writer.Header(), reply.Header())
		writer.WriteHeader(reply.Code)
		return reply.Body.String()
	}).url
}

// requireWholeSource checks that a walk and a count both cover the documents, closed issues included.
func requireWholeSource(t *testing.T, opened source.Connector) {
	t.Helper()
	documents := conformance.ListDocuments()
	rows, err := walkRows(t, opened, source.PageRequest{})
	require.NoError(t, err)
	require.ElementsMatch(t, listNumbers(documents), listIDs(rows))
	hits, err := opened.(source.Counter).CountRows(t.Context(), query.Filter{})
	require.NoError(t, err)
	require.Equal(t, api.HitCount{Count: int64(len(documents)), Exact: true}, hits)
}

func TestRedmine(t *testing.T) {
	t.Parallel()
	address := "http://" + testserver.StartRedmine(t, conformance.ListDocuments()).Address()
	t.Run("conformance", func(t *testing.T) {
		conformance.Run(t, conformance.Subject{Settings: parseSettings(t, startCachingProxy(t, address), redmineEntry), Open: Open, IsSlow: true})
	})
	t.Run("clamped limit", func(t *testing.T) {
		requireWholeSource(t, openConnector(t, address, redmineEntry+"max_page_size: 500"))
	})
	t.Run("time bounds reach the server", func(t *testing.T) {
		opened := openConnector(t, address, redmineEntry)
		for _, queryText := range []string{"time<2000-06-01", "updated:2000-01-01", "closed>2030-01-01"} {
			rows, err := walkRows(t, opened, source.PageRequest{Filter: buildPushedFilter(t, opened, queryText)})
			require.NoError(t, err)
			assert.NotEmpty(t, rows, queryText)
			assert.Less(t, len(rows), 20, queryText)
		}
	})
	t.Run("wrong key", func(t *testing.T) {
		entry := "preset: redmine\ncredentials: {api_key: {header: X-Redmine-API-Key, key: marker}}"
		_, err := walkRows(t, openConnector(t, address, entry), source.PageRequest{})
		requireFailure(t, err, api.SourceInvalidResponse, "check the source's credentials")
	})
}

func TestGitea(t *testing.T) {
	t.Parallel()
	server := testserver.StartGitea(t, conformance.ListDocuments())
	address, entry := "http://"+server.Address(), formatGiteaEntry(server)
	t.Run("conformance", func(t *testing.T) { runConformance(t, startCachingProxy(t, address), entry) })
	t.Run("closed issues", func(t *testing.T) { requireWholeSource(t, openConnector(t, address, entry)) })
	t.Run("clamped limit", func(t *testing.T) {
		_, err := walkRows(t, openConnector(t, address, entry+"max_page_size: 100"), source.PageRequest{})
		requireFailure(t, err, api.SourceInvalidResponse, "has 50 rows instead of 100")
	})
	t.Run("time bounds reach the server", func(t *testing.T) {
		opened := openConnector(t, address, entry)
		for _, queryText := range []string{"updated<2000-01-01", "updated>3000-01-01"} {
			rows, err := walkRows(t, opened, source.PageRequest{Filter: buildPushedFilter(t, opened, queryText)})
			require.NoError(t, err)
			assert.Empty(t, rows, queryText)
		}
	})
}
