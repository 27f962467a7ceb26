package limiter

import (
	"context"
	"runtime"
	runtimemetrics "runtime/metrics"

	"github.com/fedsearch/fedsearch/internal/base/heapgate"
)

const (
	// livePercent is the share of memory_limit that live memory may reach. Above about two thirds the garbage
	// collector runs without pause, pages slow down, more of them pile up, and the node never recovers.
	livePercent = 56
	// runtimeLivePercent is that share of the runtime's limit. It is the lower one where the executable takes much of memory_limit.
	runtimeLivePercent = 70
	// minCapacityPercent keeps a node serving whatever else holds its memory.
	minCapacityPercent = 10
	// criticalLivePercent is the share of live memory above which the capacity falls without smoothing.
	criticalLivePercent = 62
	// bytesPerGoroutine estimates a stack and its part of the buffers of a connection.
	bytesPerGoroutine = 24 << 10
)

// WaitForCollector is heapgate.WaitForCollector.
func WaitForCollector(byteCount int) { heapgate.WaitForCollector(byteCount) }

// processSample is the state after the last garbage collection.
type processSample struct {
	goroutineCount int
	// spareBytes may be taken without a lease before the capacity must fall.
	capacity, spareBytes int64
}

// TrackProcess starts to lower the capacity by the memory that no lease covers, until ctx is done. That is the
// connections of clients and to sources, which number thousands exactly when the node is short of memory.
// It is measured after each garbage collection, so it also corrects the estimates of the leases.
func (l *Limiter) TrackProcess(ctx context.Context) {
	_, runtimeLimit := heapgate.ReadRuntimeMemory()
	l.setRuntimeLimit(runtimeLimit)
	// The cleanup of an unreachable object runs after the next collection. Polling would wake an idle node.
	runtime.AddCleanup(new(*byte), func(ctx context.Context) {
		samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
		runtimemetrics.Read(samples)
		l.adjustCapacity(int64(samples[0].Value.Uint64() + samples[1].Value.Uint64()))
		if ctx.Err() == nil {
			l.TrackProcess(ctx)
		}
	}, ctx)
}

// setRuntimeLimit sets shortfallBytes.
func (l *Limiter) setRuntimeLimit(runtimeLimit int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	shortfallBytes := max(l.getShare(livePercent)-runtimeLimit/100*runtimeLivePercent, 0)
	if l.shortfallBytes = shortfallBytes; l.capacity > l.getMaxCapacity() {
		l.setCapacity(l.getMaxCapacity())
		l.sample.capacity = l.capacity
	}
}

func (l *Limiter) getMaxCapacity() int64 {
	return max(l.getShare(capacityPercent)-l.shortfallBytes, l.getShare(minCapacityPercent))
}

func (l *Limiter) adjustCapacity(liveBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	available := l.getShare(livePercent) - l.shortfallBytes - (liveBytes - l.getUsed())
	if liveBytes > l.getShare(criticalLivePercent)-l.shortfallBytes {
		l.sample.capacity = min(l.sample.capacity, available)
	}
	// Memory that pages freed during the collection still counted as live, so one sample moves only halfway.
	l.setCapacity(min(max((l.sample.capacity+available)/2, l.getShare(minCapacityPercent)), l.getMaxCapacity()))
	l.sample = processSample{goroutineCount: runtime.NumGoroutine(), capacity: l.capacity, spareBytes: max(available-l.capacity, 0)}
	l.admitWaiters()
}

// deductNewGoroutines lowers the capacity for the connections that a burst has opened since the last garbage collection. By the next
// one, pages would already hold the whole capacity. The caller holds the mutex.
func (l *Limiter) deductNewGoroutines() {
	if l.sample.goroutineCount > 0 {
		excessBytes := int64(runtime.NumGoroutine()-l.sample.goroutineCount)*bytesPerGoroutine - l.sample.spareBytes
		l.setCapacity(max(l.sample.capacity-max(excessBytes, 0), l.getShare(minCapacityPercent)))
	}
}
