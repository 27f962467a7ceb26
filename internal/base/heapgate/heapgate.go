// Package heapgate holds allocations back while garbage keeps the process above its memory limit.
package heapgate

import (
	"runtime"
	runtimemetrics "runtime/metrics"
	"sync"
	"sync/atomic"
)

// heapCheckBytes is the amount that is allocated between two readings of the runtime's metrics.
const heapCheckBytes = 1 << 20

// processGate is shared because the heap is.
var processGate collectorGate

// WaitForCollector precedes the allocation of byteCount bytes of a reply. If garbage has taken the process above the runtime's memory
// limit, it blocks until that is collected. The runtime's limit is soft: while the collector's threads are short of CPU, the
// others go on allocating.
func WaitForCollector(byteCount int) { processGate.wait(int64(byteCount)) }

type collectorGate struct {
	uncheckedBytes atomic.Int64
	// mutex is held during a check, and uncheckedBytes stays above heapCheckBytes until its end, so every caller waits.
	mutex sync.Mutex
}

func (g *collectorGate) wait(byteCount int64) {
	if g.uncheckedBytes.Add(byteCount) < heapCheckBytes {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// A caller that has waited counts again, or all of them would allocate at once after a collection.
	if g.uncheckedBytes.Add(byteCount) < heapCheckBytes {
		return
	}
	var creditBytes int64
	if usedBytes, limit := ReadRuntimeMemory(); usedBytes > limit {
		runtime.GC()
		// Live memory above the limit, as under a low GOMEMLIMIT, must not force a collection at every check.
		if usedBytes, _ = ReadRuntimeMemory(); usedBytes > limit {
			creditBytes = usedBytes / 8
		}
	}
	g.uncheckedBytes.Store(-creditBytes)
}

// ReadRuntimeMemory returns the memory that the runtime cannot release without a collection, and its limit.
func ReadRuntimeMemory() (usedBytes, limit int64) {
	samples := []runtimemetrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/gomemlimit:bytes"},
	}
	runtimemetrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64() - samples[2].Value.Uint64()), int64(samples[3].Value.Uint64())
}
