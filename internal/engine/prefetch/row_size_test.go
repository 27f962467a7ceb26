package prefetch

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestBurstWaitsForTheFirstReplyOfEachSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answering, hanging RowSize
		assert.False(t, answering.isMeasured() || hanging.isMeasured())
		var startedCount atomic.Int64
		startPages := func(pageCount int, unmeasured ...*RowSize) {
			for range pageCount {
				go func() {
					waitUntilMeasured(t.Context(), unmeasured)
					startedCount.Add(1)
				}()
			}
			synctest.Wait()
		}
		startPages(maxProbeCount+5, &answering)
		startPages(maxProbeCount+1, &answering, &hanging)
		assert.EqualValues(t, 2*maxProbeCount, startedCount.Load())

		answering.addBatch(&iterator.Batch{Matches: []iterator.Match{{Fields: make([]byte, 1<<20)}}})
		synctest.Wait()
		assert.EqualValues(t, 1<<20, answering.GetBytes())
		assert.EqualValues(t, 2*maxProbeCount+5, startedCount.Load())

		time.Sleep(maxProbeDuration)
		synctest.Wait()
		assert.EqualValues(t, 2*maxProbeCount+6, startedCount.Load())
	})
}

func TestScanWithoutAMatchLearnsThatRowsAreLarge(t *testing.T) {
	for paddingBytes, expectedBytes := range map[int]int{0: initialRowBytes, 16_000: 16_000} {
		synctest.Test(t, func(t *testing.T) {
			prefetcher := newFixture(t.Context(), t, testMemoryLimit, &testConnector{padding: strings.Repeat("x", paddingBytes)})
			opened, _ := prefetcher.options.OpenSource(0)
			opened.Definition.Connector = excludingConnector{opened.Definition.Connector}
			prefetcher.options.OpenSource = func(int) (Source, *source.Error) { return opened, nil }
			prefetcher.AddDemand(0, iterator.Demand{MinRowCount: 10})
			prefetcher.requireRows(t, 0, 1, 0)
			assert.InEpsilon(t, expectedBytes, opened.RowSize.GetBytes(), 0.01)
		})
	}
}

// excludingConnector marks every row as one that does not match.
type excludingConnector struct{ source.Connector }

func (c excludingConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	return c.Connector.FetchPage(ctx, request, func(row *source.Row) error {
		row.Excluded = true
		return yield(row)
	})
}
