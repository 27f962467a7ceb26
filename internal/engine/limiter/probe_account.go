package limiter

import (
	"context"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxLargeProbeCount probes of a process may hold more than smallProbeBytes at once.
	maxLargeProbeCount, smallProbeBytes = 4, 64 << 10
	// maxProbeWait is shorter than the suspension that the default source_timeout allows, so the wait names no source.
	maxProbeWait = 10 * time.Second
)

var largeProbeSlots = make(chan struct{}, maxLargeProbeCount)

// ProbeAccount is the source.MemoryAccount of a read that belongs to no request. A node probes all its sources at once, and the
// first row of each may be large.
type ProbeAccount struct {
	ctx context.Context //nolint:containedctx // It lives for one read, and source.MemoryAccount has no context.

	mutex             sync.Mutex
	byteCount         int
	hasSlot, isClosed bool
}

// NewProbeAccount returns the account of the read of ctx. The caller closes it after that read.
func NewProbeAccount(ctx context.Context) *ProbeAccount { return &ProbeAccount{ctx: ctx} }

// Reserve implements source.MemoryAccount. It may wait for other probes.
func (a *ProbeAccount) Reserve(byteCount int) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byteCount += byteCount; a.byteCount > smallProbeBytes && !a.hasSlot && !a.isClosed {
		defer source.GetMonitor(a.ctx).SuspendTimeout()()
		select {
		case largeProbeSlots <- struct{}{}:
			a.hasSlot = true
		case <-a.ctx.Done():
			return a.ctx.Err()
		case <-time.After(maxProbeWait):
			return ErrOverloaded
		}
	}
	WaitForCollector(byteCount)
	return nil
}

// Close returns the memory.
func (a *ProbeAccount) Close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.hasSlot {
		<-largeProbeSlots
	}
	a.hasSlot, a.isClosed = false, true
}
