package engine

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const fixedSourceCount, fixedSourceRowCount = 30, 4000

func newSmallNodeOfFixedPages(t *testing.T) *Engine {
	var sources []*Source
	for index := range fixedSourceCount {
		served := newExportedSource(fmt.Sprint("s", index), fixedSourceRowCount, 1000)
		served.capabilities.CursorType, served.capabilities.FixedPageSize = source.CursorPageNumber, true
		sources = append(sources, newEngineSource(served.name, served, false))
	}
	return newEngineOf(t, sources, 128<<20)
}

func TestConcurrentExportsOfFixedPagesAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newSmallNodeOfFixedPages(t)
		exportRowNames := func(callerID string) (names []string) {
			assert.NoError(t, node.Export(t.Context(), Caller{ID: callerID}, &api.SearchRequest{Query: "*"}, func(page *Page) error {
				names = append(names, listRowNames(page.Rows)...)
				return nil
			}))
			return names
		}
		expected := exportRowNames("")
		require.Len(t, expected, fixedSourceCount*fixedSourceRowCount)
		var exports sync.WaitGroup
		for index := range 3 {
			exports.Go(func() { assert.Equal(t, expected, exportRowNames(fmt.Sprint(index))) })
		}
		exports.Wait()
		time.Sleep(time.Minute)
	})
}

func TestExportThatWaitsTooLongForMemoryIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newSmallNodeOfFixedPages(t)
		results := make(chan error)
		for index := range 2 {
			go func() {
				results <- node.Export(t.Context(), Caller{ID: fmt.Sprint(index)}, &api.SearchRequest{Query: "*"}, func(page *Page) error {
					time.Sleep(time.Duration(len(page.Rows)) * time.Second)
					return nil
				})
			}()
		}
		require.ErrorContains(t, <-results, string(api.CodeOverloaded))
		require.NoError(t, <-results)
		time.Sleep(time.Minute)
	})
}
