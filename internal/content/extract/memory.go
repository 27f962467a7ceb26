package extract

import (
	"runtime"
	"runtime/metrics"
	"sync"

	"github.com/fedsearch/fedsearch/internal/source"
)

// Memory charges a request's account with the peak of what is in use, not with the sum over all its files. It is safe
// for concurrent use.
type Memory struct {
	account source.MemoryAccount

	mutex                sync.Mutex
	usedBytes, peakBytes int
}

// NewMemory returns a Memory that charges account, which may be nil.
func NewMemory(account source.MemoryAccount) *Memory { return &Memory{account: account} }

// Reserve accounts for byteCount more bytes, or returns the account's error.
func (m *Memory) Reserve(byteCount int) error {
	if err := m.chargeAccount(byteCount); err != nil {
		return err
	}
	collectGarbageFor(byteCount)
	return nil
}

func (m *Memory) chargeAccount(byteCount int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if growth := m.usedBytes + byteCount - m.peakBytes; growth > 0 && m.account != nil {
		if err := m.account.Reserve(growth); err != nil {
			return err
		}
		m.peakBytes += growth
	}
	m.usedBytes += byteCount
	return nil
}

// GetPeakBytes returns what has been charged to the account.
func (m *Memory) GetPeakBytes() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.peakBytes
}

// Release makes byteCount reserved bytes available to later calls of Reserve.
func (m *Memory) Release(byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usedBytes -= byteCount
}

// collectGarbageFor runs a collection if an allocation of byteCount bytes would exceed the runtime's memory limit. The
// runtime itself collects only after the allocation, so the process would exceed memory_limit by the size of a file.
func collectGarbageFor(byteCount int) {
	// The margin between the runtime's limit and memory_limit absorbs smaller allocations.
	const minBytes = 4 << 20
	if byteCount < minBytes {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	usedBytes := samples[1].Value.Uint64() - samples[2].Value.Uint64() - samples[3].Value.Uint64()
	if usedBytes+uint64(byteCount) > samples[0].Value.Uint64() {
		runtime.GC()
	}
}
