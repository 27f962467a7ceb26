package opensearch

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// BenchmarkSmallPage measures the request that a time order sends to each source, with a server that does no work.
func BenchmarkSmallPage(b *testing.B) {
	const mapping = `{"cases": {"mappings": {"properties": {"id": {"type": "long"}, "time": {"type": "date"}}}}}`
	hits := make([]string, 5)
	for index := range hits {
		hits[index] = fmt.Sprintf(`{"_index":"cases","_id":"IyCJ9aIB4648YInIYFQ%d","_score":null,"_source":{"id":%[1]d,"time":"2024-03-01T00:00:00Z",`+
			`"custodian":"alice","amount":5,"text":%q},"fields":{"time":["2024-03-01T00:00:00.000Z"]},"sort":[1709251200000,%[1]d]}`,
			index, strings.Repeat("wire transfer ", 32))
	}
	var reply bytes.Buffer
	compressor := gzip.NewWriter(&reply)
	fmt.Fprintf(compressor, `{%s,"hits":{"hits":[%s]}}`, completeShards, strings.Join(hits, ","))
	require.NoError(b, compressor.Close())
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			_, _ = io.WriteString(writer, mapping)
			return
		}
		writer.Header().Set("Content-Encoding", "gzip")
		_, _ = writer.Write(reply.Bytes())
	}))
	b.Cleanup(server.Close)
	connector := conformance.NewSubject(b, Open, "name: test\ntype: opensearch\nindex: cases\nid_field: id\nurl: "+server.URL+"\n"+conformance.FieldsYAML).OpenConnector(b)
	request := source.PageRequest{Order: source.OrderOldest, Limit: len(hits) - 1}
	b.ReportAllocs()
	for b.Loop() {
		_, err := connector.FetchPage(b.Context(), request, func(*source.Row) error { return nil })
		require.NoError(b, err)
	}
}
