package server

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
)

const (
	// A client must accept writeChunkBytes within writeTimeout. A deadline for each chunk ends a stalled
	// connection and puts no limit on the duration of an export.
	writeChunkBytes = 256 << 10
	writeTimeout    = 30 * time.Second

	// maxPooledBufferBytes keeps a rare large page from pinning its buffer in the pool.
	maxPooledBufferBytes = 1 << 20
)

// Header values that all responses share, to save their allocation. net/http does not modify them.
var (
	cacheControlNoStore       = []string{"no-store"}
	contentTypeOptionsNoSniff = []string{"nosniff"}
	contentTypeJSON           = []string{"application/json"}
	contentTypeNDJSON         = []string{"application/x-ndjson"}
	contentTypeProblem        = []string{"application/problem+json"}
	contentTypeText           = []string{"text/plain; charset=utf-8"}
)

var errClientGone = errors.New("the client closed the connection or stopped reading")

type buffer struct{ bytes []byte }

var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

func getBuffer() *buffer { return bufferPool.Get().(*buffer) }

func (b *buffer) release() {
	if cap(b.bytes) <= maxPooledBufferBytes {
		b.bytes = b.bytes[:0]
		bufferPool.Put(b)
	}
}

func (b *buffer) Write(data []byte) (int, error) {
	b.bytes = append(b.bytes, data...)
	return len(data), nil
}

func (x *exchange) Header() http.Header { return x.writer.Header() }

func (x *exchange) WriteHeader(status int) {
	x.status = status
	header := x.writer.Header()
	header["Server-Timing"] = []string{x.formatServerTiming()}
	if x.server.getPhase() == PhaseDraining {
		// On HTTP/2, net/http turns this header into a graceful GOAWAY.
		header.Set("Connection", "close")
	}
	x.writer.WriteHeader(status)
}

func (x *exchange) formatServerTiming() string {
	text := append(make([]byte, 0, 192), "total;dur="...)
	text = strconv.AppendFloat(text, float64(time.Since(x.startTime).Microseconds())/1000, 'f', -1, 64)
	if x.sourceRequestCount > 0 {
		text = strconv.AppendInt(append(text, ", source_requests;desc="...), int64(x.sourceRequestCount), 10)
	}
	if x.profile != nil {
		text = append(append(text, ", cause;desc="...), x.profile.Cause...)
	}
	if x.profile != nil && x.profile.SlowestSource != "" {
		text = strconv.AppendQuoteToASCII(append(text, ", slowest_source;desc="...), x.profile.SlowestSource)
		text = appendWaitTiming(text, x.profile)
	}
	return string(text)
}

// appendWaitTiming appends how long the page could not continue, and the parts of that wait at its slowest source.
func appendWaitTiming(text []byte, profile *api.Profile) []byte {
	blockedMS, slowest := profile.QueueMS, &api.SourceProfile{}
	for index := range profile.Sources {
		source := &profile.Sources[index]
		blockedMS += source.BlockedMS
		if source.Source == profile.SlowestSource {
			slowest = source
		}
	}
	text = strconv.AppendInt(append(text, ", round_trips;desc="...), slowest.RoundTrips, 10)
	text = strconv.AppendFloat(append(text, ", blocked;dur="...), blockedMS, 'f', 1, 64)
	text = strconv.AppendFloat(append(text, ", queue;dur="...), profile.QueueMS+slowest.QueueMS, 'f', 1, 64)
	return strconv.AppendFloat(append(text, ", connect;dur="...), slowest.ConnectMS, 'f', 1, 64)
}

func (x *exchange) Write(data []byte) (int, error) {
	if x.status == 0 {
		x.WriteHeader(http.StatusOK)
	}
	writtenCount := 0
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		x.setWriteDeadline(time.Now().Add(writeTimeout))
		count, err := x.writer.Write(chunk)
		writtenCount += count
		if err != nil {
			return writtenCount, errClientGone
		}
	}
	return writtenCount, nil
}

// flush sends the buffered part of a stream. It then clears the deadline, which on HTTP/2 would reset the stream
// even while no write is pending.
func (x *exchange) flush() error {
	if http.NewResponseController(x.writer).Flush() != nil {
		return errClientGone
	}
	x.setWriteDeadline(time.Time{})
	return nil
}

// disableProxyBuffering makes nginx pass on each write, instead of holding a heartbeat until a buffer is full.
func (x *exchange) disableProxyBuffering() { x.Header().Set("X-Accel-Buffering", "no") }

func (x *exchange) setWriteDeadline(deadline time.Time) {
	_ = http.NewResponseController(x.writer).SetWriteDeadline(deadline) // On a closed connection the write fails too.
}

// writeBody writes a whole response.
func (x *exchange) writeBody(status int, contentType []string, body []byte) error {
	header := x.Header()
	if len(body) >= minCompressedBytes && x.negotiateCompression() {
		compressed := getBuffer()
		defer compressed.release()
		compress(compressed, body)
		body = compressed.bytes
	}
	header["Content-Type"] = contentType
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	x.WriteHeader(status)
	_, err := x.Write(body)
	return err
}

func (x *exchange) writeJSON(status int, contentType []string, value any) error {
	body := getBuffer()
	defer body.release()
	if err := encodeLine(body, value); err != nil {
		return err
	}
	return x.writeBody(status, contentType, body.bytes)
}

// encodeLine leaves < and > unescaped, because details and explanations quote queries such as amount>5.
func encodeLine(target *buffer, value any) error {
	encoder := json.NewEncoder(target)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func (x *exchange) writeProblem() {
	if x.problem.Status == http.StatusUnauthorized {
		x.Header().Set("WWW-Authenticate", `Bearer realm="fedsearch"`)
	}
	if x.problem.Status == http.StatusServiceUnavailable || x.problem.RetryAfterSeconds > 0 {
		x.Header().Set("Retry-After", strconv.Itoa(max(1, x.problem.RetryAfterSeconds)))
	}
	_ = x.writeJSON(x.problem.Status, contentTypeProblem, x.problem) // There is no other way to reach the client.
}
