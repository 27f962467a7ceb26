package engine

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestConcurrentExportsOfFixedPagesAreNotRefused(t *testing.T) {
	knownbug.Run(t, "overloaded: this node has no memory", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const sourceCount, rowCount = 30, 4000
			var sources []*Source
			for index := range sourceCount {
				served := newExportedSource(fmt.Sprint("s", index), rowCount, 1000)
				served.capabilities.CursorType, served.capabilities.FixedPageSize = source.CursorPageNumber, true
				sources = append(sources, newEngineSource(served.name, served, false))
			}
			node := newEngineOf(t, sources, 128<<20)
			var exports sync.WaitGroup
			for index := range 3 {
				exports.Go(func() { checkExport(t, node, fmt.Sprint(index), "*", sourceCount*rowCount) })
			}
			exports.Wait()
			time.Sleep(time.Minute)
		})
	})
}
