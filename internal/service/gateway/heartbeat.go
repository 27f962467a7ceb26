package gateway

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// heartbeatBytes for each interval is twice the rate below which an engine takes a reply for silence.
	heartbeatBytes = 1 << 10
	// MaxReplyDuration bounds a reply that has a heartbeat, unless source_timeout is longer.
	MaxReplyDuration = time.Minute
)

// heartbeat sends whitespace ahead of a slow reply for as long as the source keeps delivering, or the request waits
// for the source's limits. The client's timeout then measures the silence of the source, as it does without a gateway,
// and not the duration of a scan.
type heartbeat struct {
	hasProgress atomic.Bool
	// callCount counts the calls of the connector in flight, and queuedCount their waits for the request rate.
	callCount, queuedCount atomic.Int64

	mutex  sync.Mutex
	writer http.ResponseWriter
	timer  *time.Timer
	// intervalCount counts the intervals since the last whitespace.
	intervalCount int
	// isSent is true once the status of the reply has been sent.
	isSent, isStopped bool
}

func (h *heartbeat) start(writer http.ResponseWriter) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.writer = writer
	h.timer = time.AfterFunc(heartbeatInterval, h.sendWhitespace)
}

func (h *heartbeat) sendWhitespace() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isStopped {
		return
	}
	defer h.timer.Reset(heartbeatInterval)
	h.intervalCount++
	hadProgress := h.hasProgress.Swap(false)
	if !hadProgress && h.callCount.Load() > 0 && h.queuedCount.Load() == 0 {
		return
	}
	if !h.isSent { // Compression would remove the whitespace.
		h.writer.Header().Set(gzhttp.HeaderNoCompression, "true")
	}
	_, _ = timedWriter{h.writer}.Write(bytes.Repeat([]byte(" "), h.intervalCount*heartbeatBytes)) // The client has gone.
	_ = http.NewResponseController(h.writer).Flush()
	h.isSent = true
	h.intervalCount = 0
}

// stop returns the writer to the caller, who may then read isSent.
func (h *heartbeat) stop() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.timer != nil {
		h.timer.Stop()
	}
	h.isStopped = true
}

// monitorProgress returns the context for a call of a connector, whose received bytes then count as progress. ctx is that
// of the scheduler's attempt, and ends with it.
func (h *heartbeat) monitorProgress(ctx context.Context) context.Context {
	h.callCount.Add(1)
	context.AfterFunc(ctx, func() { h.callCount.Add(-1) })
	return source.WithMonitor(ctx, progressMonitor{Monitor: source.GetMonitor(ctx), heartbeat: h})
}

type progressMonitor struct {
	source.Monitor
	heartbeat *heartbeat
}

func (m progressMonitor) RecordBytes(byteCount int) {
	m.heartbeat.hasProgress.Store(true)
	m.Monitor.RecordBytes(byteCount)
}

func (m progressMonitor) RecordProgress() {
	m.heartbeat.hasProgress.Store(true)
	m.Monitor.RecordProgress()
}

func (m progressMonitor) AdmitRequest(ctx context.Context) error {
	m.heartbeat.queuedCount.Add(1)
	defer m.heartbeat.queuedCount.Add(-1)
	return m.Monitor.AdmitRequest(ctx)
}
