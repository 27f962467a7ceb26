package gateway

import (
	"context"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/source"
)

// progress tells a source that is silent from one that delivers, or whose requests wait for its limits.
type progress struct {
	hasAdvanced atomic.Bool
	// callCount counts the calls of the connector in flight, and queuedCount their waits in this process.
	callCount, queuedCount atomic.Int64
}

// checkSilence reports whether the source has been silent since the last call.
func (p *progress) checkSilence() bool {
	return !p.hasAdvanced.Swap(false) && p.callCount.Load() > 0 && p.queuedCount.Load() == 0
}

type progressMonitor struct {
	source.Monitor
	progress *progress
}

func (m progressMonitor) RecordBytes(byteCount int) {
	m.progress.hasAdvanced.Store(true)
	m.Monitor.RecordBytes(byteCount)
}

func (m progressMonitor) RecordProgress() {
	m.progress.hasAdvanced.Store(true)
	m.Monitor.RecordProgress()
}

func (m progressMonitor) AdmitRequest(ctx context.Context) error {
	m.progress.queuedCount.Add(1)
	defer m.progress.queuedCount.Add(-1)
	return m.Monitor.AdmitRequest(ctx)
}

func (m progressMonitor) SuspendTimeout() (resume func()) {
	m.progress.queuedCount.Add(1)
	resumeTimeout := m.Monitor.SuspendTimeout()
	return func() {
		resumeTimeout()
		m.progress.queuedCount.Add(-1)
	}
}
