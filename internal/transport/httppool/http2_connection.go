package httppool

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/fedsearch/fedsearch/internal/base/batchwriter"
	"github.com/fedsearch/fedsearch/internal/base/outlier"
)

const (
	// streamWindowBytes lets a typical scan reply arrive in one round trip, and bounds what a stream buffers.
	streamWindowBytes = 2 << 20
	// connectionWindowBytes never limits: it is replenished on receipt, and the streams' windows bound the memory.
	connectionWindowBytes = 1 << 30

	// The values that RFC 9113 sets or recommends until the server's SETTINGS arrive.
	initialWindowBytes    = 65535
	initialFrameBytes     = 16 << 10
	initialTableBytes     = 4096
	initialMaxStreamCount = 100

	writeStallTimeout = 30 * time.Second
)

// errStreamRefused means that the request can be sent again at once: the server did not process it.
var errStreamRefused = errors.New("httppool: the server refused the HTTP/2 stream")

// http2Connection is the client's end of one HTTP/2 connection, on the framing and HPACK of x/net/http2.
//
// Unlike http.ClientConn it starts no goroutine for a request, joins the frames of concurrent requests into one
// write, and can send a PING.
type http2Connection struct {
	pool   *http2Pool
	socket net.Conn
	queue  *batchwriter.Writer
	// streamCount and bulkCount include the streams that are reserved. maxStreamCount is 0 once the connection takes
	// no new stream.
	streamCount, bulkCount, maxStreamCount atomic.Int64
	score                                  outlier.Score

	// mutex guards the remaining fields and the state of the streams, and orders the frames.
	mutex      sync.Mutex
	writer     *http2.Framer
	encoder    *hpack.Encoder
	block      bytes.Buffer
	streamByID map[uint32]*http2Stream
	nextID     uint32
	// sendWindow is that of the connection, and streamSendWindow the initial one of a stream.
	sendWindow, streamSendWindow int64
	isRetired                    bool
	err                          error

	throughput
	receivedBytes, creditedBytes       int64
	dialTime, prefaceTime, receiveTime time.Time
	// awaitTime is when the first request or PING was sent that no frame has followed, and pingTime when the first such
	// PING was. Each is zero if there is none.
	awaitTime, pingTime time.Time
	// hasAnswered is true once the server has acknowledged the preface, and isCheckDue while checkLiveness is scheduled.
	hasAnswered, isCheckDue bool
}

type queueWriter struct{ *batchwriter.Writer }

// Write never fails. A closed queue has closed the socket, and the reader then fails the streams.
func (w queueWriter) Write(data []byte) (int, error) {
	w.Append(data)
	return len(data), nil
}

// The results of the framer's writes are ignored throughout: they fail only for arguments that are out of range.

func newHTTP2Connection(pool *http2Pool, socket net.Conn, dialTime time.Time) *http2Connection {
	c := &http2Connection{
		pool: pool, socket: socket, queue: batchwriter.New(), streamByID: map[uint32]*http2Stream{}, nextID: 1,
		sendWindow: initialWindowBytes, streamSendWindow: initialWindowBytes, dialTime: dialTime, prefaceTime: time.Now(),
	}
	c.writer, c.encoder = http2.NewFramer(queueWriter{c.queue}, nil), hpack.NewEncoder(&c.block)
	c.maxStreamCount.Store(initialMaxStreamCount)
	c.queue.Append([]byte(http2.ClientPreface))
	_ = c.writer.WriteSettings(
		http2.Setting{ID: http2.SettingEnablePush},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxResponseHeaderBytes},
	)
	_ = c.writer.WriteWindowUpdate(0, connectionWindowBytes)
	go c.queue.Run(socket, writeStallTimeout)
	go func() { c.fail(c.readFrames()) }()
	return c
}

func (c *http2Connection) writeHeaders(id uint32, request *Request) {
	c.block.Reset()
	// Writing to a bytes.Buffer does not fail.
	for _, field := range [...]hpack.HeaderField{
		{Name: ":method", Value: request.Method}, {Name: ":scheme", Value: request.URL.Scheme},
		{Name: ":authority", Value: request.URL.Host}, {Name: ":path", Value: request.URL.RequestURI()},
	} {
		_ = c.encoder.WriteField(field)
	}
	for name, values := range request.Header {
		for _, value := range values {
			_ = c.encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(name), Value: value})
		}
	}
	if request.hasContentLength() {
		// Sensitive keeps a value that rarely repeats out of the dynamic table.
		_ = c.encoder.WriteField(hpack.HeaderField{Name: "content-length", Value: strconv.Itoa(len(request.Body)), Sensitive: true})
	}
	writtenBytes := 0
	for fragment := range slices.Chunk(c.block.Bytes(), initialFrameBytes) {
		isLast := writtenBytes+len(fragment) == c.block.Len()
		if writtenBytes == 0 {
			_ = c.writer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: fragment, EndStream: len(request.Body) == 0, EndHeaders: isLast})
		} else {
			_ = c.writer.WriteContinuation(id, isLast, fragment)
		}
		writtenBytes += len(fragment)
	}
}

// The mutex is held in the following methods, but for fail and close.

// endStream frees the stream's slot. Its reader gets err after the bytes that have arrived.
func (c *http2Connection) endStream(s *http2Stream, err error) {
	delete(c.streamByID, s.id)
	s.err = err
	if s.isBulk {
		c.bulkCount.Add(-1)
	}
	s.signalUpdate()
	remainingCount := c.streamCount.Add(-1)
	if remainingCount == 0 && c.isRetired {
		c.queue.Close()
	}
	c.pool.signalChange()
}

// resetStream ends a stream that the server may still be serving.
func (c *http2Connection) resetStream(s *http2Stream, code http2.ErrCode, err error) {
	_ = c.writer.WriteRSTStream(s.id, code)
	c.endStream(s, err)
}

// retire takes no further stream, and closes the connection after the last.
func (c *http2Connection) retire() {
	c.isRetired = true
	c.maxStreamCount.Store(0)
	if c.streamCount.Load() == 0 {
		c.queue.Close()
	}
}

func (c *http2Connection) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.retire()
}

func (c *http2Connection) fail(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err = cmp.Or(c.err, err)
	go c.socket.Close() // Closing a TLS connection writes to it, which can block.
	c.retire()
	for _, s := range c.streamByID {
		c.endStream(s, c.err)
	}
	c.queue.Close()
	c.pool.signalChange()
}
