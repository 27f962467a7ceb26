package objectstore

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minQueuedBytes is the size of the downloads from which a reply waits in the scanQueue.
	minQueuedBytes = 2 << 20
	// The memory of a reply, in percent of its downloads: the first estimate, and the greatest.
	initialMemoryPercent, maxMemoryPercent = 400, 3200
)

// scanQueue delays replies with large downloads until their estimated memory fits into capacityBytes. If they all started at once,
// their downloads would fill the node's budget, and none would get the memory to extract its files.
type scanQueue struct {
	// capacityBytes is 0 for no bound.
	capacityBytes int64
	// head is held by the first waiter, so that the others compute their estimates as late as possible.
	head, memory *semaphore.Weighted
	// memoryPercent is a moving average that follows a rise at once. It may lose an update to a concurrent one.
	memoryPercent atomic.Int64
}

func newScanQueue(capacityBytes int) *scanQueue {
	q := &scanQueue{capacityBytes: int64(capacityBytes), head: semaphore.NewWeighted(1), memory: semaphore.NewWeighted(int64(capacityBytes))}
	q.memoryPercent.Store(initialMemoryPercent)
	return q
}

// acquireMemory waits until a reply may download downloadBytes. It fails only if ctx is done.
func (q *scanQueue) acquireMemory(ctx context.Context, downloadBytes int64) (release func(), _ error) {
	if q.capacityBytes == 0 || downloadBytes < minQueuedBytes {
		return func() {}, nil
	}
	defer source.GetMonitor(ctx).SuspendTimeout()()
	if q.head.Acquire(ctx, 1) != nil {
		return nil, newTimeoutError()
	}
	defer q.head.Release(1)
	estimatedBytes := min(downloadBytes*q.memoryPercent.Load()/100, q.capacityBytes)
	if q.memory.Acquire(ctx, estimatedBytes) != nil {
		return nil, newTimeoutError()
	}
	return func() { q.memory.Release(estimatedBytes) }, nil
}

// recordUsage updates the estimate by a reply that took peakBytes. If isRefused, it was refused more.
func (q *scanQueue) recordUsage(downloadBytes int64, peakBytes int, isRefused bool) {
	if downloadBytes < minQueuedBytes {
		return
	}
	percent := 100 * int64(peakBytes) / downloadBytes
	if isRefused {
		percent = max(2*percent, q.memoryPercent.Load())
	}
	q.memoryPercent.Store(min(max(percent, (7*q.memoryPercent.Load()+percent)/8), maxMemoryPercent))
}
