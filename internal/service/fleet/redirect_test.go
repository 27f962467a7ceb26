package fleet

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/source"
)

const redirectedReadCount = 12

// setSourceLatency makes the source answer the nodes from firstIndex on after latency, and never the others. It returns the greatest
// number of requests in flight.
func (f *virtualFleet) setSourceLatency(firstIndex int, latency time.Duration) *atomic.Int64 {
	var mutex sync.Mutex
	var activeCount, peakCount atomic.Int64
	for index, n := range f.nodes {
		n.setHook(func(ctx context.Context, _ int) error {
			mutex.Lock()
			peakCount.Store(max(peakCount.Load(), activeCount.Add(1)))
			mutex.Unlock()
			defer activeCount.Add(-1)
			if index < firstIndex {
				return dropPackets(ctx, 0)
			}
			return sleep.For(ctx, latency)
		})
	}
	return &peakCount
}

// fetchConcurrentPages starts a read in each interval, on the nodes in turn, and returns their errors.
func (f *virtualFleet) fetchConcurrentPages(interval time.Duration) []error {
	errs := make([]error, redirectedReadCount)
	var reads sync.WaitGroup
	for index := range errs {
		reads.Go(func() { errs[index] = f.nodes[index%len(f.nodes)].fetchSmallPage() })
		time.Sleep(interval)
	}
	reads.Wait()
	return errs
}

func TestSilentPathOfAnOwnerWithAllSlotsInUseNamesNoSource(t *testing.T) {
	for extraKeys, maxActiveCount := range map[string]int64{
		"hedging: late, " + fourSlots: 4, fourSlots: 4, oneSlot: 1, "limits: {max_concurrency: 2, requests_per_second: 4}": 2, "": redirectedReadCount,
	} {
		for _, interval := range []time.Duration{0, 70 * time.Millisecond, 900 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				const latency = 200 * time.Millisecond
				f := startVirtualFleet(t, 3, extraKeys, 5*time.Second)
				f.setSourceLatency(0, latency)
				for range redirectedReadCount {
					require.NoError(t, f.nodes[0].fetchSmallPage())
				}
				peakCount := f.setSourceLatency(1, latency)
				assert.Equal(t, make([]error, redirectedReadCount), f.fetchConcurrentPages(interval), "%q, interval %v", extraKeys, interval)
				assert.LessOrEqual(t, peakCount.Load(), maxActiveCount, "%q, interval %v", extraKeys, interval)
			})
		}
	}
}

func TestSilentSourceGetsOneTimeoutAndOneShortAttemptOfAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startVirtualFleet(t, 3, "", testTimeout)
		client := f.nodes[2]
		require.NoError(t, client.fetchSmallPage())
		f.setSourceLatency(len(f.nodes), 0)
		startTime := time.Now()
		require.ErrorContains(t, client.fetchSmallPage(), string(api.SourceTimeout))
		assert.Equal(t, testTimeout+time.Second, time.Since(startTime))
		assert.Equal(t, []int64{1, 0, 2}, listRequestCounts(f.nodes))

		time.Sleep(testTimeout)
		for range 3 {
			startTime = time.Now()
			require.ErrorContains(t, client.fetchSmallPage(), string(api.SourceTimeout))
			assert.LessOrEqual(t, time.Since(startTime), testTimeout, "a later read is not redirected")
		}
	})
}

func TestWaitersForASourceThatHangsFailSoonAfterTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 5 * time.Second
		f := startVirtualFleet(t, 3, fourSlots, timeout)
		require.NoError(t, f.nodes[0].fetchSmallPage())
		f.setSourceLatency(len(f.nodes), 0)
		startTime := time.Now()
		assert.NotContains(t, f.fetchConcurrentPages(0), nil)
		assert.Less(t, time.Since(startTime), 2*timeout)
	})
}

// silenceLongReplies makes the replies to the first nodeCount nodes fall silent after their first chunk. It returns the rows of such a reply.
func (f *virtualFleet) silenceLongReplies(nodeCount int) (rowCount int) {
	silentIndex := 2 * chunkBytes / len(formatRow(0))
	for _, n := range f.nodes[:nodeCount] {
		n.setHook(func(ctx context.Context, index int) error {
			if index == silentIndex {
				return dropPackets(ctx, index)
			}
			return nil
		})
	}
	return silentIndex + 10
}

func TestForwardedReplyThatFallsSilentIsRepeatedThroughAnotherNode(t *testing.T) {
	for _, extraKeys := range []string{fourSlots, ""} {
		synctest.Test(t, func(t *testing.T) {
			f := startVirtualFleet(t, 3, extraKeys, 5*time.Second)
			f.nodes[2].assertPage(1)
			f.nodes[2].assertPage(f.silenceLongReplies(1))
		})
	}
}

func TestForwardedReplyThatFallsSilentOnTwoPathsNamesTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 5 * time.Second
		f := startVirtualFleet(t, 3, fourSlots, timeout)
		f.nodes[2].assertPage(1)
		startTime := time.Now()
		_, err := f.nodes[2].fetchRows(t.Context(), source.PageRequest{Limit: f.silenceLongReplies(len(f.nodes))})
		require.ErrorContains(t, err, string(api.SourceTimeout))
		assert.Less(t, time.Since(startTime), timeout*5/2)
		assert.Equal(t, []int64{2, 1, 0}, listRequestCounts(f.nodes))
	})
}
