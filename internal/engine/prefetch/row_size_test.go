package prefetch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/engine/position"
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

		answering.addBatch(&position.Batch{Matches: []position.Match{{Fields: make([]byte, 1<<20)}}})
		synctest.Wait()
		assert.EqualValues(t, 1<<20, answering.GetBytes())
		assert.EqualValues(t, 2*maxProbeCount+5, startedCount.Load())

		time.Sleep(maxProbeDuration)
		synctest.Wait()
		assert.EqualValues(t, 2*maxProbeCount+6, startedCount.Load())
	})
}
