package engine

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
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
