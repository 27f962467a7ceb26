package opensearch

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// The replies of a shard copy that has one document, and of one that has two. Each serves for a search and for a count.
const (
	staleCopyReply   = `{` + completeShards + `, "hits": {"total": {"value": 1}, "hits": [{"sort": [1], "_source": {}}]}}`
	currentCopyReply = `{` + completeShards + `, "hits": {"total": {"value": 2}, "hits": [{"sort": [1], "_source": {}}, {"sort": [2], "_source": {}}]}}`
)

func TestAllRequestsReadTheSameCopyOfAShard(t *testing.T) {
	var searchCount atomic.Uint64
	handler := func(writer http.ResponseWriter, request *http.Request) {
		reply := keyMapping
		if request.Method == http.MethodPost {
			copyIndex := searchCount.Add(1)
			if preference := request.URL.Query().Get("preference"); preference != "" {
				copyIndex = xxh3.HashString(preference)
			}
			reply = []string{staleCopyReply, currentCopyReply}[copyIndex%2]
		}
		_, _ = io.WriteString(writer, reply)
	}
	expected := conformance.ListIDs(conformance.ReadRows(t, openWithHandler(t, handler), source.PageRequest{}))
	for range 4 {
		opened := openWithHandler(t, handler)
		require.Equal(t, expected, conformance.ListIDs(conformance.ReadRows(t, opened, source.PageRequest{})))
		concrete, _ := source.As[*connector](opened)
		hits, err := concrete.CountRows(t.Context(), query.Filter{})
		require.NoError(t, err)
		require.EqualValues(t, len(expected), hits.Count)
	}
}

func TestNodeThatLeftItsClusterOmitsNoDocument(t *testing.T) {
	knownbug.Run(t, "should have 2 item", func(t *testing.T) {
		var isRemoved atomic.Bool
		opened := openWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case strings.HasSuffix(request.URL.Path, "/_search"):
				_, _ = io.WriteString(writer, staleCopyReply)
			case isRemoved.Load() && !request.URL.Query().Has("local"):
				writer.WriteHeader(http.StatusServiceUnavailable)
			default:
				_, _ = io.WriteString(writer, keyMapping)
			}
		})
		require.Len(t, conformance.ReadRows(t, opened, source.PageRequest{}), 1)
		isRemoved.Store(true) // The other nodes then index the second document.
		if rows, _, err := conformance.FetchRows(t.Context(), opened, source.PageRequest{}); err == nil {
			require.Len(t, rows, 2)
		}
	})
}
