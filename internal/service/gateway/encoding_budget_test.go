package gateway

import (
	"bytes"
	"net/http/httptest"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/site"
)

// newFrameOfRows returns a frame with rowCount matches of rowBytes each.
func newFrameOfRows(rowCount, rowBytes int) *site.Frame {
	frame := &site.Frame{Batch: &iterator.Batch{RowCount: rowCount}}
	for index := range rowCount {
		frame.Batch.Matches = append(frame.Batch.Matches, iterator.Match{Index: index, Fields: bytes.Repeat([]byte("x"), rowBytes)})
	}
	return frame
}

func newFrameSender(budget *encodingBudget, frame *site.Frame) *frameSender {
	return &frameSender{
		writer: httptest.NewRecorder(), mayCompress: true, budget: budget, pending: []*site.Frame{frame}, streamBytes: []int{0},
		withholder: site.NewWithholder(&site.Request{}),
	}
}

func TestLargeBlockWaitsForTheEncodingBudget(t *testing.T) {
	site.Compress(nil, []byte("x")) // The encoder's channel must not belong to the bubble.
	synctest.Test(t, func(t *testing.T) {
		budget := newEncodingBudget(64 << 20)
		release := budget.reserveBlock(64 << 20)
		small, large := newFrameSender(budget, newFrameOfRows(1, 1000)), newFrameSender(budget, newFrameOfRows(1, fullBlockBytes))
		go small.flush()
		go large.flush()
		synctest.Wait()
		assert.Positive(t, small.streamBytes[0])
		assert.NotEmpty(t, large.pending)
		release()
		synctest.Wait()
		assert.Empty(t, large.pending)
	})
}

func TestLargeBlockAllocatesNoMoreThanItReserves(t *testing.T) {
	const rowCount, rowBytes = 80, 200 << 10
	budget := newEncodingBudget(64 << 20)
	for range runtime.GOMAXPROCS(0) { // Each processor has an encoder, which allocates its window at the first use.
		site.Compress(nil, make([]byte, 1<<20))
	}
	sender := newFrameSender(budget, newFrameOfRows(rowCount, rowBytes))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	sender.flush()
	runtime.ReadMemStats(&after)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(encodingFactor*rowCount*rowBytes))
}
