package engine

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
)

func TestPagesThatWaitForTheFirstReplyFitInMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryLimit, pageCount = 16 << 20, 1000
		var sources []*Source
		for index := range 10 {
			served := newExportedSource(fmt.Sprint("s", index), 100, 100)
			sources = append(sources, newEngineSource(served.name, served, false))
		}
		node := newEngineOf(t, sources, memoryLimit)
		var finishedCount, servedCount atomic.Int64
		var pages sync.WaitGroup
		for range pageCount {
			pages.Go(func() {
				defer finishedCount.Add(1)
				if _, err := search(t, node, api.SearchRequest{Query: "*"}); err != nil {
					assert.ErrorContains(t, err, string(api.CodeOverloaded))
				} else {
					servedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		assert.Less(t, (pageCount-finishedCount.Load())*limiter.PageOverheadBytes, int64(memoryLimit))
		pages.Wait()
		assert.Positive(t, servedCount.Load())
		time.Sleep(time.Minute)
	})
}
