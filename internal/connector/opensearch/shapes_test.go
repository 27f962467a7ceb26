//go:build connectors

package opensearch

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// testDateFormats has more shards than a node searches at once, so that the later ones receive the worst sort value so far,
// which the cluster writes in the first format of the field.
func (f fixture) testDateFormats(t *testing.T) {
	const indexCount, documentsPerIndex = 3, 60
	for formatIndex, format := range []string{"strict_date_optional_time", "yyyy-MM-dd HH:mm:ss", "MM/dd/yy", "basic_date", "basic_week_date"} {
		random, name := rand.New(rand.NewPCG(1, 2)), fmt.Sprint("format", formatIndex)
		var undatedIDs, datedIDs []string
		for index := range indexCount {
			f.Send(t, http.MethodPut, fmt.Sprint("/", name, "-", index), `{"settings": {"number_of_shards": 4, "number_of_replicas": 0},
				"mappings": {"properties": {"id": {"type": "long"}, "time": {"type": "date", "format": "`+format+`||epoch_millis"}}}}`)
			var documents []string
			for offset := range documentsPerIndex {
				id := offset*indexCount + index
				// No document of the last index has a time.
				if index == indexCount-1 || random.IntN(3) == 0 {
					documents, undatedIDs = append(documents, fmt.Sprintf(`{"id": %d}`, id)), append(undatedIDs, strconv.Itoa(id))
					continue
				}
				milliseconds := time.Date(1990, time.January, 1+60*id, 0, 0, 0, 0, time.UTC).UnixMilli()
				documents, datedIDs = append(documents, fmt.Sprintf(`{"id": %d, "time": %d}`, id, milliseconds)), append(datedIDs, strconv.Itoa(id))
			}
			f.IndexDocuments(t, fmt.Sprint(name, "-", index), documents)
		}
		compareNumbers := func(left, right string) int {
			return strings.Compare(fmt.Sprintf("%9s", left), fmt.Sprintf("%9s", right))
		}
		expected := slices.Concat(slices.SortedFunc(slices.Values(undatedIDs), compareNumbers), slices.SortedFunc(slices.Values(datedIDs), compareNumbers))
		subject := f.newSubject(t, "index: "+name+"-*\nid_field: id\nordered_by: id\nfields: {time: {type: time}}")
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			connector := subject.OpenConnector(t)
			rows := conformance.ReadRows(t, connector, source.PageRequest{Order: source.OrderOldest, Limit: 4})
			assert.Equal(t, expected, conformance.ListIDs(rows))
			assert.True(t, strings.HasPrefix(rows[0].Cursor, "\x80\x00\x00\x00\x00\x00\x00\x00"), "stored cursors have this key for a missing time")
			slices.Reverse(expected)
			assert.Equal(t, expected, conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{Order: source.OrderNewest, Limit: 4})))
			if format == "basic_date" {
				conformance.RunOnAnyRows(t, subject)
			}
		})
	}
}

func (f fixture) testDefaultPipeline(t *testing.T) {
	const shortening = `"response_processors": [{"truncate_hits": {"target_size": 2}}]`
	f.Send(t, http.MethodPut, "/_search/pipeline/shortening", `{`+shortening+`}`)
	f.Send(t, http.MethodPut, "/_search/pipeline/filtering", `{`+shortening+`,
		"request_processors": [{"filter_query": {"query": {"range": {"id": {"gte": 3}}}}}]}`)
	var documents []string
	for id := range 10 {
		documents = append(documents, fmt.Sprintf(`{"id": %d, "body": "zebra"}`, id))
	}
	f.createIndex(t, "piped", `"id": {"type": "long"}`, documents...)
	f.createIndex(t, "piped-not", `"id": {"type": "long"}`, `{"id": -1, "body": "zebra"}`)
	checkRowCount := func(connector source.Connector, expected int) {
		for _, text := range []string{"*", "zebra", "zebra"} {
			assert.Len(t, conformance.SearchIDs(t, connector, text), expected, text)
		}
		count, err := connector.(source.Counter).CountRows(t.Context(), query.Filter{})
		require.NoError(t, err)
		assert.EqualValues(t, expected, count.Count)
	}
	const keys = "\nid_field: id\nfields: {body: {type: text}}"
	subject := f.newSubject(t, "index: piped"+keys)
	earlier := subject.OpenConnector(t)
	checkRowCount(earlier, 10)
	// This proxy refuses the definitions of pipelines, as a cluster does for a user who may only read indexes.
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.Address()})
	restricted := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/_search/pipeline/") {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(restricted.Close)
	unprivileged := conformance.NewSubject(t, Open, "name: test\ntype: opensearch\nindex: piped\nurl: "+restricted.URL+keys)

	f.Send(t, http.MethodPut, "/piped/_settings", `{"index.search.default_pipeline": "shortening"}`)
	for _, connector := range []source.Connector{earlier, subject.OpenConnector(t), unprivileged.OpenConnector(t)} {
		checkRowCount(connector, 10)
	}
	f.Send(t, http.MethodPut, "/piped/_settings", `{"index.search.default_pipeline": "filtering"}`)
	checkRowCount(subject.OpenConnector(t), 7)
	checkRowCount(f.newSubject(t, "index: piped*"+keys).OpenConnector(t), 8)
	// The cluster runs no pipeline for indexes whose defaults differ.
	f.Send(t, http.MethodPut, "/piped-not/_settings", `{"index.search.default_pipeline": "shortening"}`)
	checkRowCount(f.newSubject(t, "index: piped*"+keys).OpenConnector(t), 11)
	conformance.RequireFailure(t, unprivileged.OpenConnector(t), source.PageRequest{}, api.SourceInvalidResponse, "cluster:admin/search/pipeline/get")
}

func (f fixture) testLateMultiFields(t *testing.T) {
	for index, test := range []struct{ parent, changedParent, multiFieldType, fieldType string }{
		{`"type": "keyword", "ignore_above": 3`, "", "text", "text"},
		{`"type": "keyword", "ignore_above": 3`, `"type": "keyword", "ignore_above": 2147483647`, "text", "text"},
		{`"type": "keyword", "index": false, "doc_values": false`, "", "text", "text"},
		{`"type": "text", "index": false`, "", "text", "text"},
		{`"type": "text", "index": false`, "", "keyword", "keyword"},
		{`"type": "long", "ignore_malformed": true`, "", "keyword", "keyword"},
		{`"type": "text"`, "", "keyword", "keyword"},
	} {
		name := fmt.Sprint("multi-field", index)
		f.createIndex(t, name, `"id": {"type": "long"}, "body": {`+test.parent+`}`, `{"id": 1, "body": "zebra"}`, `{"id": 2, "body": "okapi"}`)
		if test.changedParent != "" {
			test.parent = test.changedParent
		}
		f.Send(t, http.MethodPut, "/"+name+"/_mapping", fmt.Sprintf(`{"properties": {"body": {%s, "fields": {"search": {"type": %q}}}}}`, test.parent, test.multiFieldType))
		f.IndexDocuments(t, name, []string{`{"id": 3, "body": "zebra"}`, `{"id": 4, "body": "okapi"}`})
		connector := f.newSubject(t, "index: "+name+"\nid_field: id\nfields: {body: {type: "+test.fieldType+"}}").OpenConnector(t)
		assert.Equal(t, []string{"1", "3"}, conformance.SearchIDs(t, connector, "body:zebra"), test)
		assert.NotContains(t, conformance.ListIDs(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "body:zebra"))), "4", test)
		for _, finding := range connector.(source.Diagnoser).Diagnose(t.Context(), nil) {
			assert.False(t, finding.IsFault, finding.Message)
		}
	}
}
