package limiter

import (
	"context"
	"runtime"
	runtimemetrics "runtime/metrics"
)

const (
	// livePercent is the share of memory_limit that live memory may reach. Above about two thirds the garbage
	// collector runs without pause, pages slow down, more of them pile up, and the node never recovers.
	livePercent = 56
	// minCapacityPercent keeps a node serving whatever else holds its memory.
	minCapacityPercent = 10
)

// TrackProcess starts to lower the capacity by the memory that no lease covers, until ctx is done. That is the
// connections of clients and to sources, which number thousands exactly when the node is short of memory.
// It is measured after each garbage collection, so it also corrects the estimates of the leases.
func (l *Limiter) TrackProcess(ctx context.Context) {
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

func (l *Limiter) adjustCapacity(liveBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	available := l.getShare(livePercent) - (liveBytes - l.getUsed())
	// Memory that pages freed during the collection still counted as live, so one sample moves only halfway.
	l.setCapacity(min(max((l.capacity+available)/2, l.getShare(minCapacityPercent)), l.getShare(capacityPercent)))
	l.admitWaiters()
}
