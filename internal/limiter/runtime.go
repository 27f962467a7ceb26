package limiter

import (
	"context"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	// livePercent is the share of memory_limit that live memory may reach. Above about two thirds the garbage
	// collector runs without pause, pages slow down, more of them pile up, and the node never recovers.
	livePercent = 56
	// minCapacityPercent keeps a node serving whatever else holds its memory.
	minCapacityPercent = 10

	samplingInterval = 20 * time.Millisecond
)

// TrackProcess lowers the capacity by the memory that no lease covers, until ctx is done. That is mostly the
// connections of clients and to sources, which number thousands exactly when the node is short of memory.
// It is measured after each garbage collection, so it also corrects the estimates of the leases.
func (l *Limiter) TrackProcess(ctx context.Context) {
	samples := []runtimemetrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	ticker := time.NewTicker(samplingInterval)
	defer ticker.Stop()
	for cycleCount := uint64(0); ctx.Err() == nil; <-ticker.C {
		if runtimemetrics.Read(samples[:1]); samples[0].Value.Uint64() != cycleCount {
			runtimemetrics.Read(samples)
			cycleCount = samples[0].Value.Uint64()
			l.adjustCapacity(int64(samples[1].Value.Uint64() + samples[2].Value.Uint64()))
		}
	}
}

func (l *Limiter) adjustCapacity(liveBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	available := l.getShare(livePercent) - (liveBytes - l.getUsed())
	// Memory that pages freed during the collection still counted as live, so one sample moves only halfway.
	l.setCapacity(min(max((l.capacity+available)/2, l.getShare(minCapacityPercent)), l.getShare(capacityPercent)))
	l.admitWaiters()
}
