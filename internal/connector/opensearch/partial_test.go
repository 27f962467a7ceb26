//go:build connectors

package opensearch

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// It has a server of its own, because the timeout applies to the whole cluster.
func TestCountThatTheClusterCutsShortIsRefused(t *testing.T) {
	const documentCount = 30_000
	f := fixture{testserver.StartOpenSearch(t)}
	documents := make([]string, documentCount)
	for id := range documents {
		documents[id] = fmt.Sprintf(`{"id": %d}`, id)
	}
	f.IndexDocuments(t, "cases", documents)
	f.Send(t, http.MethodPost, "/_aliases", `{"actions": [{"add": {"index": "cases", "alias": "slow", "filter": {"script": {"script":
		"double sum = 0; for (int i = 0; i < 1000; i++) { sum += Math.sin(i + doc['id'].value) } return sum < 1e9"}}}}]}`)
	f.Send(t, http.MethodPut, "/_cluster/settings", `{"transient": {"search.default_search_timeout": "1ms"}}`)
	opened := f.newSubject(t, "index: slow\nid_field: id").OpenConnector(t).(*connector)
	m, err := opened.getMapping(t.Context())
	require.NoError(t, err)
	m.mayHavePipeline = false // As on Elasticsearch, and before OpenSearch 2.9.
	count, err := opened.CountRows(t.Context(), query.Filter{})
	if err == nil {
		assert.EqualValues(t, documentCount, count.Count)
	}
}

func (f fixture) testAliasWithAReadBlock(t *testing.T) {
	f.createYearIndexes(t, "held")
	f.Send(t, http.MethodPut, "/held-2/_block/read", "")
	connector := f.newSubject(t, unreadableKeys+"held").OpenConnector(t)
	assert.Equal(t, map[string][]string{unreadableRowID: {"index held-2: blocked for reading"}}, conformance.ListUnsearchableParts(t, connector))
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "zebra"}, strings.Fields("(unread) 11 13 31 33"))

	f.IndexDocuments(t, "held-4", []string{`{"id": 41, "body": "zebra", "time": "2024-01-01"}`})
	f.Send(t, http.MethodPut, "/held-4/_alias/held", "")
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "zebra"}, strings.Fields("(unread) 11 13 31 33 41"))

	// The indexes by their names would have the documents that the alias hides.
	filtered := f.newSubject(t, unreadableKeys+"filtered_held").OpenConnector(t)
	conformance.CheckWalks(t, filtered, api.SearchRequest{Query: "*"}, strings.Fields("(unread) 11 13 31 33"))
	f.Send(t, http.MethodPut, "/held-1/_alias/filtered_held", `{"filter": {"term": {"body": "horse"}}}`)
	conformance.CheckWalks(t, filtered, api.SearchRequest{Query: "*"}, strings.Fields("(unread) 12 14 31 33"))
}

func (f fixture) testEarlierQueryOfALateMultiField(t *testing.T) {
	const parent = `"type": "keyword", "ignore_above": 3`
	const withMultiField = `"body": {` + parent + `, "fields": {"search": {"type": "text"}}}`
	f.createIndex(t, "late", `"id": {"type": "long"}, "body": {`+parent+`}`, `{"id": 1, "body": "zebra"}`)
	f.Send(t, http.MethodPut, "/late/_mapping", `{"properties": {`+withMultiField+`}}`)
	f.createIndex(t, "initial", `"id": {"type": "long"}, `+withMultiField, `{"id": 1, "body": "zebra"}`)
	for _, index := range []string{"late", "initial"} {
		connector := f.newSubject(t, "index: "+index+"\nid_field: id\nfields: {body: {type: text}}").OpenConnector(t)
		for _, revision := range []source.RuleRevision{source.RuleRevisionCurrent, source.RuleRevisionFormat6} {
			request := conformance.NewRequest(t, connector, "body:zebra")
			request.RuleRevision, request.IsUnverified = revision, new(bool)
			rows, _, err := conformance.FetchRows(t.Context(), connector, request)
			require.NoError(t, err)
			assert.Equal(t, len(rows) == 0, *request.IsUnverified, "%s, revision %v", index, revision)
		}
	}
}

// No setting of a cluster is known to shorten a reply any more, so a proxy does it.
func TestShortenedLaterReplyEndsNoWalk(t *testing.T) {
	f := fixture{testserver.StartOpenSearch(t)}
	f.createYearIndexes(t, "cases")
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.Address()})
	shortening := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		if bytes.Contains(body, []byte("search_after")) {
			body = bytes.Replace(body, []byte(`"size":5`), []byte(`"size":2`), 1)
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(shortening.Close)
	connector := conformance.NewSubject(t, Open, "{name: test, type: opensearch, index: cases, id_field: id, url: '"+shortening.URL+"'}").OpenConnector(t)
	_, next, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Limit: 4})
	require.NoError(t, err)
	_, next, err = conformance.FetchRows(t.Context(), connector, source.PageRequest{Limit: 4, Cursor: next})
	require.True(t, err != nil || next.Valid, "the walk has ended early")
	assert.Len(t, conformance.ReadRows(t, connector, source.PageRequest{Limit: 4}), 12)
}
