package gateway

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/engine/limiter"
)

const (
	// encodingBudgetPercent is the share of memory_limit for the blocks that are being encoded, in addition to the limiter's shares.
	encodingBudgetPercent = 6
	// encodingFactor is the memory for each byte of a block: its encoding, and at most as much for the compressed copy.
	encodingFactor = 2
)

// encodingBudget bounds the buffers in which large blocks are encoded and compressed. A holder waits only for a processor, so a request
// that holds a lease may wait for it. A block above the capacity is encoded alone.
type encodingBudget struct {
	capacity  int64
	semaphore *semaphore.Weighted
}

func newEncodingBudget(memoryLimit int64) *encodingBudget {
	capacity := memoryLimit * encodingBudgetPercent / 100
	return &encodingBudget{capacity: capacity, semaphore: semaphore.NewWeighted(capacity)}
}

// reserveBlock waits for the memory to encode frames of frameBytes. A block below fullBlockBytes passes the large ones.
func (b *encodingBudget) reserveBlock(frameBytes int) (release func()) {
	if frameBytes < fullBlockBytes {
		return func() {}
	}
	byteCount := min(encodingFactor*int64(frameBytes), b.capacity)
	_ = b.semaphore.Acquire(context.Background(), byteCount) // It fails only when its context ends.
	limiter.WaitForCollector(encodingFactor * frameBytes)
	return func() { b.semaphore.Release(byteCount) }
}
