package opensearch

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestFaultyReplyWithAFractionIsNotResumed(t *testing.T) {
	const complete = `"_shards": {"total": 2, "successful": 2}`
	for _, test := range []struct {
		header string
		limit  int
		code   api.SourceCode
	}{
		{`"_shards": {"total": 2, "successful": 1}`, 9, api.SourceUnreachable},
		{`"timed_out": true, ` + complete, 9, api.SourceTimeout},
		{complete, 1, api.SourceOverlongPage},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch body, _ := io.ReadAll(request.Body); {
			case request.Method == http.MethodGet:
				_, _ = io.WriteString(writer, `{"cases": {"mappings": {"properties": {"id": {"type": "long"}}}}}`)
			case strings.Contains(string(body), "search_after"):
				_, _ = fmt.Fprintf(writer, `{%s, "hits": {"hits": []}}`, complete)
			default:
				_, _ = fmt.Fprintf(writer, `{%s, "hits": {"hits": [{"sort": [1], "_source": {}}, {"sort": [2], "_source": {}}, {"sort": [3], "_source": {"total": 1.5}}]}}`, test.header)
			}
		}))
		t.Cleanup(server.Close)
		subject := conformance.NewSubject(t, Open, "name: test\ntype: opensearch\nindex: cases\nid_field: id\nsource_filtering: true\n"+
			"fields: {total: {type: number}}\nurl: "+server.URL)
		conformance.RequireFailure(t, subject.OpenConnector(t), source.PageRequest{Limit: test.limit}, test.code, "")
	}
}
