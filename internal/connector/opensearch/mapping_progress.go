package opensearch

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/source"
)

// These are the scheduler's bounds for a reply that keeps arriving.
const minLoadBytesPerSecond, maxLoadTimeoutCount = 1 << 10, 100

// loadMonitor reports the bytes of a shared load of the mapping to each call that waits for it.
type loadMonitor struct {
	source.Monitor
	waiters   *sync.Map
	byteCount atomic.Int64
}

func (m *loadMonitor) RecordBytes(byteCount int) {
	m.byteCount.Add(int64(byteCount))
	for waiter := range m.waiters.Range {
		(*waiter.(*source.Monitor)).RecordBytes(byteCount)
	}
}

// newLoadContext returns a context that outlives parent, and ends after a period of the source's timeout without progress.
func (c *connector) newLoadContext(parent context.Context) (context.Context, context.CancelFunc) {
	monitor := &loadMonitor{Monitor: source.GetMonitor(parent), waiters: &c.mappingWaiters}
	ctx, cancel := context.WithCancel(source.WithMonitor(context.WithoutCancel(parent), monitor))
	go func() {
		defer cancel()
		for range maxLoadTimeoutCount {
			period, release := sleep.WithRunningTimeout(ctx, c.environment.Timeout)
			<-period.Done()
			release()
			if float64(monitor.byteCount.Swap(0)) <= minLoadBytesPerSecond*c.environment.Timeout.Seconds() {
				return
			}
		}
	}()
	return ctx, cancel
}
