package fleet

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/engine/limiter"
)

const (
	// exchangeBytes is the memory of a request that waits: a goroutine, its timers and the decoded request.
	exchangeBytes = 8 << 10
	// smallChunkBytes holds a typical reply for the moment until it is sent, which is not charged.
	smallChunkBytes = 16 << 10
	// minAdmittedBytes is the footprint from which a request waits for admission, for up to maxAdmissionWait.
	minAdmittedBytes = 256 << 10
	maxAdmissionWait = 3 * time.Second
)

// memoryBudget bounds what a node holds as an owner.
type memoryBudget struct {
	capacity  int64
	usedBytes atomic.Int64
	// pages and bulk admit the requests with large replies. Each has shareBytes, so that a page never waits for bulk work.
	pages, bulk *semaphore.Weighted
	shareBytes  int64
	// downloads bounds the buffers of originals, which last as long as their clients take, so that reads always find memory.
	downloads *semaphore.Weighted
}

func (b *memoryBudget) setCapacity(capacity int64) {
	b.capacity = capacity
	b.shareBytes = capacity * 3 / 8 // A quarter is left for the requests that need no admission.
	b.pages = semaphore.NewWeighted(b.shareBytes)
	b.bulk = semaphore.NewWeighted(b.shareBytes)
	b.downloads = semaphore.NewWeighted(capacity / 2)
}

// admit waits until the memory that a reply is expected to take is likely to be free when it arrives. A reply that
// found none would fail after the source has done its work.
func (b *memoryBudget) admit(ctx context.Context, isBulk bool, expectedBytes int64) (release func(), err error) {
	if expectedBytes < minAdmittedBytes {
		return func() {}, nil
	}
	expectedBytes = min(expectedBytes, b.shareBytes)
	share := b.pages
	if isBulk {
		share = b.bulk
	}
	isAdmitted := share.TryAcquire(expectedBytes)
	if !isAdmitted {
		ctx, cancel := context.WithTimeout(ctx, maxAdmissionWait)
		defer cancel()
		err = share.Acquire(ctx, expectedBytes)
		if err != nil {
			return nil, limiter.ErrOverloaded
		}
	}
	return func() { share.Release(expectedBytes) }, nil
}

// replyFootprint is a moving average of the memory that one source's replies have taken. It may lose an update to a
// concurrent one.
type replyFootprint struct{ bytes atomic.Int64 }

// add follows a rise at once.
func (f *replyFootprint) add(byteCount int64) {
	f.bytes.Store(max(byteCount, (7*f.bytes.Load()+byteCount)/8))
}

// memoryAccount is a source.MemoryAccount that draws on a budget.
type memoryAccount struct {
	budget        *memoryBudget
	reservedBytes atomic.Int64
}

func (a *memoryAccount) Reserve(byteCount int) error {
	limiter.WaitForCollector(byteCount)
	if a.budget.usedBytes.Add(int64(byteCount)) > a.budget.capacity {
		a.budget.usedBytes.Add(-int64(byteCount))
		return limiter.ErrOverloaded
	}
	a.reservedBytes.Add(int64(byteCount))
	return nil
}

func (a *memoryAccount) releaseAll() { a.budget.usedBytes.Add(-a.reservedBytes.Swap(0)) }
