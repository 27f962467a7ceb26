package gateway

import (
	"bytes"
	"net/http"
	"sync"
	"time"

	"github.com/klauspost/compress/gzhttp"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// heartbeatBytes for each interval is twice the rate below which an engine takes a reply for silence.
	heartbeatBytes = 1 << 10
)

// heartbeat sends whitespace ahead of a slow record for as long as the source keeps delivering, or the request waits
// for the source's limits. The client's timeout then measures the silence of the source, as it does without a gateway,
// and not the duration of a scan.
type heartbeat struct {
	progress progress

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
	if h.progress.checkSilence() {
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
