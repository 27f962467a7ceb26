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
	// maxProbeWait bounds the wait for one of those slots.
	maxProbeWait = 10 * time.Second
)

var largeProbeSlots = make(chan struct{}, maxLargeProbeCount)

// ProbeAccount is the source.MemoryAccount of a read that belongs to no request. A node probes all its sources at once, and the
// first row of each may be large. The zero value is ready, and the caller closes it after the read.
type ProbeAccount struct {
	mutex                        sync.Mutex
	byteCount                    int
	hasSlot, isRefused, isClosed bool
}

// Reserve implements source.MemoryAccount. It never waits for another probe, because its caller may hold a connection that this probe needs.
func (a *ProbeAccount) Reserve(byteCount int) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byteCount += byteCount; a.byteCount > smallProbeBytes && !a.hasSlot && !a.isClosed {
		select {
		case largeProbeSlots <- struct{}{}:
			a.hasSlot = true
		default:
			a.isRefused = true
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

// Prober runs the successive probes of one source. It is not safe for concurrent use.
type Prober struct {
	// needsSlot is true if the last read has exceeded smallProbeBytes. The next one then waits beforehand, so that its reply is not abandoned.
	needsSlot bool
}

// RunProbe returns the result of read, which it repeats once if other probes hold the memory. It returns ErrOverloaded if they keep it.
func (p *Prober) RunProbe(ctx context.Context, read func(source.MemoryAccount) error) error {
	hasWaited := p.needsSlot
	isRefused, err := p.runRead(ctx, read)
	if isRefused && !hasWaited {
		isRefused, err = p.runRead(ctx, read)
	}
	if isRefused {
		return ErrOverloaded
	}
	return err
}

func (p *Prober) runRead(ctx context.Context, read func(source.MemoryAccount) error) (isRefused bool, err error) {
	account := &ProbeAccount{}
	defer account.Close()
	if p.needsSlot {
		select {
		case largeProbeSlots <- struct{}{}:
			account.hasSlot = true
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(maxProbeWait): // A failure of the source shows without a slot too.
		}
	}
	err = read(account)
	account.mutex.Lock()
	defer account.mutex.Unlock()
	p.needsSlot = account.byteCount > smallProbeBytes
	return account.isRefused && err != nil, err
}
