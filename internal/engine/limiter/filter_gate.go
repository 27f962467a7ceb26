package limiter

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// filterPercent bounds the encoded filters that one request has in flight.
const filterPercent = 4

// FilterGate makes the reads of one request take turns if each encodes a long filter. Without it, a search of many sources would need
// more memory than any lease has. It is safe for concurrent use.
type FilterGate struct {
	usage    *Usage
	capacity int64
	inFlight *semaphore.Weighted

	mutex         sync.Mutex
	reservedBytes int64
}

// GetMaxFilterBytes returns the most that a FilterGate reserves, unless one filter is larger.
func (l *Limiter) GetMaxFilterBytes() int64 { return l.getShare(filterPercent) }

// NewFilterGate returns a gate that reserves its memory in usage.
func NewFilterGate(usage *Usage) *FilterGate {
	capacity := usage.lease.limiter.GetMaxFilterBytes()
	return &FilterGate{usage: usage, capacity: capacity, inFlight: semaphore.NewWeighted(capacity)}
}

// AddStream reserves the memory of a stream whose reads take filterBytes each, until the end of the request.
func (g *FilterGate) AddStream(filterBytes int64) error {
	if filterBytes == 0 {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	addedBytes := max(min(filterBytes, max(g.capacity, filterBytes)-g.reservedBytes), 0)
	err := g.usage.Reserve(addedBytes)
	if err == nil {
		g.reservedBytes += addedBytes
	}
	return err
}

// Acquire waits until a read with filterBytes may be sent. The caller calls Release after it.
func (g *FilterGate) Acquire(ctx context.Context, filterBytes int64) error {
	err := g.inFlight.Acquire(ctx, min(filterBytes, g.capacity))
	if err == nil {
		WaitForCollector(int(filterBytes))
	}
	return err
}

// Release ends a read that Acquire has admitted.
func (g *FilterGate) Release(filterBytes int64) { g.inFlight.Release(min(filterBytes, g.capacity)) }
