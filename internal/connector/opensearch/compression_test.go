package opensearch

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestOnlyRepliesThatAreKnownToBeSmallAreUncompressed(t *testing.T) {
	textLengths, encodings := make(chan int, 1), make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			_, _ = io.WriteString(writer, `{"cases": {"mappings": {"properties": {"id": {"type": "long"}}}}}`)
			return
		}
		encodings <- request.Header.Get("Accept-Encoding")
		fmt.Fprintf(writer, `{%s,"hits":{"hits":[{"_source":{"id":1,"unused":%q},"sort":[1]}]}}`, completeShards, strings.Repeat("x", <-textLengths))
	}))
	t.Cleanup(server.Close)
	connector := conformance.NewSubject(t, Open, "name: test\ntype: opensearch\nindex: cases\nid_field: id\nurl: "+server.URL).OpenConnector(t)
	for index, step := range []struct {
		limit, textLength int
		expectedEncoding  string
	}{{3, 500, "gzip"}, {3, 500, "identity"}, {50, 500, "gzip"}, {3, 50_000, "identity"}, {3, 500, "gzip"}, {3, 500, "gzip"}} {
		textLengths <- step.textLength
		_, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Limit: step.limit})
		require.NoError(t, err)
		assert.Equal(t, step.expectedEncoding, <-encodings, index)
	}
}
