package fleet

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestLargeFleetBoundsTheQueueOfASourceWithoutLimits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, roundTrip, serviceTime = 200, 100 * time.Millisecond, 10 * time.Millisecond
		f := startVirtualFleet(t, nodeCount, "", 5*time.Second)
		var mutex sync.Mutex
		var queueEndTime time.Time
		for _, n := range f.nodes {
			n.setHook(func(ctx context.Context, _ int) error {
				mutex.Lock()
				queueEndTime = time.Now().Add(max(time.Until(queueEndTime), 0) + serviceTime)
				replyTime := queueEndTime.Add(roundTrip)
				mutex.Unlock()
				return sleep.Until(ctx, replyTime)
			})
			require.NoError(t, n.fetchSmallPage())
		}
		random := rand.New(rand.NewPCG(1, 1))
		var reads sync.WaitGroup
		offerLoad := func(interval, duration time.Duration) {
			for range duration / interval {
				n := f.nodes[random.IntN(nodeCount)]
				reads.Go(func() { _ = n.fetchSmallPage() }) // Half of the overload must fail.
				time.Sleep(interval)
			}
		}
		offerLoad(serviceTime/2, 30*time.Second)
		for _, n := range f.nodes[nodeCount-5:] {
			reads.Go(func() {
				startTime := time.Now()
				_, err := readRows(t.Context(), n.source, scheduler.Call{Caller: "light", ExpectedBytes: 1}, source.PageRequest{Limit: 1})
				assert.Less(t, time.Since(startTime), 2500*time.Millisecond)
				assert.NoError(t, err)
			})
			offerLoad(serviceTime/2, time.Second)
		}

		offerLoad(4*serviceTime, 20*time.Second)
		reads.Wait()
		last := f.nodes[nodeCount-1]
		require.NoError(t, last.fetchSmallPage())
		initialCount := last.connector.requestCount.Load()
		require.NoError(t, last.fetchSmallPage())
		assert.Equal(t, initialCount+1, last.connector.requestCount.Load(), "after the overload, a node reads the source directly")
	})
}
