package engine

import (
	"context"
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

type describedConnector struct {
	source.Connector
	source.RecordReader
}

func (describedConnector) DescribeScope() string { return "every folder" }

type wrappedConnector struct {
	source.Connector
	source.RecordReader
}

func (w wrappedConnector) Unwrap() source.Connector { return w.Connector }

func TestSourceIsDescribedThroughItsWrappers(t *testing.T) {
	var info api.SourceInfo
	(&boundSource{Source: &Source{Connector: wrappedConnector{Connector: describedConnector{}}}}).describe(&info)
	assert.Equal(t, api.SourceInfo{Scope: "every folder"}, info, "fetching by id implies no originals")
}

// largeFileSource serves an original of 100 MiB for any id.
type largeFileSource struct {
	*testSource
	source.RecordReader
}

func (largeFileSource) OpenContent(context.Context, string) (*source.Content, error) {
	return &source.Content{Body: http.NoBody, ByteCount: 100 << 20}, nil
}

func TestSlowDownloadsLeaveMemoryForSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := largeFileSource{testSource: newTestSource("files", 100, matchAll)}
		node := newEngineOf(t, []*Source{newEngineSource(files.name, files, false)}, 512<<20)
		var downloadCount atomic.Int64
		for range 200 {
			go func() {
				_ = node.StreamContent(t.Context(), Caller{}, api.RecordReference{Source: files.name, ID: "10"}, func(*source.Content) error {
					downloadCount.Add(1)
					<-t.Context().Done()
					return nil
				})
			}()
			synctest.Wait()
		}
		assert.Greater(t, downloadCount.Load(), int64(40))
		assert.Len(t, requirePage(t, node, api.SearchRequest{Query: "*"}).Rows, api.DefaultPageSize)
	})
}

func TestEveryIDOfASearchOpensItsRecord(t *testing.T) {
	ids := []string{
		"a\x01b", "a\x02b", "A\x01B", "a b", "\x00", "\x1b", "\x7f17", "\u009b東京", "e\u0301\x01e\u0301", "OR\x01AND", "5\x013", "a\x01*?\\\"",
		strings.Repeat("ab\x1f", 300), strings.Repeat("a", 600) + "\x01", "a\u200b\u00adb\x01ß", "a\tb", "a\r\nb", "\n", " ", " a ", "\u0085", "\u200b", "\ufeffa",
		"a@x.example\nb@x.example", "Dana <a@x.example>; b@x.example", "e\u0301", "\u00e9", "“a”", "a*", "\ufffd",
	}
	listed := newListSource(query.Field{Name: "text", Type: query.Text})
	for _, id := range ids {
		row, err := json.Marshal(map[string]string{"id": id})
		require.NoError(t, err)
		listed.rows = append(listed.rows, string(row))
	}
	node := newEngineOf(t, []*Source{newEngineSource("a", listed, false)}, 512<<20)
	require.Len(t, requirePage(t, node, api.SearchRequest{Query: "*"}).Rows, len(ids))
	for _, id := range ids {
		var foundID string
		require.NoError(t, node.FetchRecord(t.Context(), Caller{}, api.RecordReference{Source: "a", ID: id}, func(row *api.Row) error {
			foundID = strings.Clone(row.ID)
			return nil
		}))
		assert.Equal(t, id, foundID)
	}
	assert.ErrorContains(t, node.FetchRecord(t.Context(), Caller{}, api.RecordReference{Source: "a", ID: "a\x03b"}, nil), "no row with this id")
}
