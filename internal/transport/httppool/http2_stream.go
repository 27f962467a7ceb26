package httppool

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	// While the streams of the process buffer more than getMaxBufferBytes, the readers of the bodies are short of
	// CPU time. A connection is then read only as fast as its streams are, and the backlog stays with the servers.
	maxProcessBufferBytes = 16 << 20
	minBacklogBytes       = 32 << 10
	// maxBacklogWait keeps a stream that nobody reads from stopping the others of its connection.
	maxBacklogWait = 100 * time.Millisecond
)

// getMaxBufferBytes returns maxProcessBufferBytes, or a sixteenth of the runtime's memory limit if that is less.
var getMaxBufferBytes = sync.OnceValue(func() int64 { return min(maxProcessBufferBytes, debug.SetMemoryLimit(-1)/16) })

// http2Stream is one request, and the body of its response. The connection's mutex guards it.
type http2Stream struct {
	connection *http2Connection
	ctx        context.Context //nolint:containedctx // It bounds the reads of the body, and Read has no context.
	id         uint32
	isBulk     bool
	// updated signals a change of the fields below.
	updated chan struct{}

	unsent     []byte
	sendWindow int64
	response   *http.Response
	unread     chunkQueue
	// drained, unless nil, is closed when unread becomes empty.
	drained chan struct{}
	// hasSlowReader is true once that has taken longer than maxBacklogWait, as for a download to a slow client.
	hasSlowReader bool
	// windowBytes is the part of the stream's window that the server has used.
	bodyBytes, expectedBytes, windowBytes int64
	// err is set once the stream has ended, and is io.EOF after a whole body.
	err error

	sendTime, headerTime time.Time
	expectsOpenWindow    bool
	// startBytes is the connection's receivedBytes at headerTime.
	startBytes int64
}

func (s *http2Stream) signalUpdate() {
	select {
	case s.updated <- struct{}{}:
	default:
	}
}

// waitForUpdate releases the mutex while it waits. It ends the stream if the context ends first.
func (s *http2Stream) waitForUpdate() {
	c := s.connection
	c.mutex.Unlock()
	select {
	case <-s.updated:
		c.mutex.Lock()
	case <-s.ctx.Done():
		c.mutex.Lock()
		s.cancel(s.ctx.Err())
	}
}

func (s *http2Stream) cancel(err error) {
	if s.err == nil {
		s.connection.resetStream(s, http2.ErrCodeCancel, err)
	}
}

// send uses the slot that the pool has reserved, and waits for the response header.
func (s *http2Stream) send(request *Request) (*http.Response, error) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isRetired {
		c.endStream(s, errStreamRefused)
		return nil, cmp.Or(c.err, errStreamRefused)
	}
	traceConnection(s.ctx, c.socket, c.hasAnswered)
	s.id = c.nextID
	s.sendWindow = c.streamSendWindow
	s.sendTime = time.Now()
	s.expectsOpenWindow = s.isBulk && c.getSlowness(s.sendTime, c.pool.roundTrip.get()) < maxOpenSlowness
	c.streamByID[s.id] = s
	c.nextID += 2
	if c.nextID > math.MaxInt32 {
		c.retire()
	}
	c.awaitFrame(s.sendTime)
	c.writeHeaders(s.id, request)
	s.writeBody(request.Body)
	for s.response == nil && s.err == nil {
		s.waitForUpdate()
	}
	if s.response == nil {
		return nil, s.err
	}
	return s.response, nil
}

// writeBody stops if the server answers before it has read the body, and ends the stream.
func (s *http2Stream) writeBody(body []byte) {
	c := s.connection
	for s.unsent = body; len(s.unsent) > 0 && s.err == nil; {
		length := min(int64(len(s.unsent)), initialFrameBytes, c.sendWindow, s.sendWindow)
		if length <= 0 {
			s.waitForUpdate()
			continue
		}
		_ = c.writer.WriteData(s.id, length == int64(len(s.unsent)), s.unsent[:length])
		s.unsent = s.unsent[length:]
		s.sendWindow -= length
		c.sendWindow -= length
	}
}

// isStale reports whether the request that failed with err can be sent again outside the retry budget: it was not sent, the server
// refused it, or a connection that had worked ended without a frame since.
func (s *http2Stream) isStale(err error) bool {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasDied := c.err != nil && c.hasAnswered && c.receiveTime.Before(s.sendTime)
	return s.id == 0 || hasDied || errors.Is(err, errStreamRefused) || errors.Is(err, errConnectionDead)
}

// appendData returns false if the server has exceeded the stream's window.
func (s *http2Stream) appendData(data []byte, frameBytes int64) bool {
	s.windowBytes += frameBytes
	if s.windowBytes > streamWindowBytes {
		return false
	}
	s.unread.write(data)
	s.bodyBytes += int64(len(data))
	s.signalUpdate()
	return true
}

func (s *http2Stream) Read(buffer []byte) (int, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for s.unread.byteCount == 0 {
		if s.err != nil {
			return 0, s.err
		}
		s.creditWindow()
		s.waitForUpdate()
	}
	length := s.unread.read(buffer)
	s.creditWindow()
	if s.unread.byteCount == 0 {
		s.signalDrained()
	}
	return length, nil
}

// waitForReader is called by the connection's reader, with the mutex held, after it has appended data.
func (s *http2Stream) waitForReader() {
	if s.err != nil || s.hasSlowReader || s.unread.byteCount < minBacklogBytes || processBufferBytes.Load() < getMaxBufferBytes() {
		return
	}
	drained := make(chan struct{})
	s.drained = drained
	s.connection.mutex.Unlock()
	select {
	case <-drained:
		s.connection.mutex.Lock()
	case <-time.After(maxBacklogWait):
		s.connection.mutex.Lock()
		s.hasSlowReader = true
	}
}

func (s *http2Stream) signalDrained() {
	if s.drained != nil {
		close(s.drained)
		s.drained = nil
	}
}

// creditWindow gives the server the part of the window that has been consumed, once that is a quarter.
func (s *http2Stream) creditWindow() {
	if s.err != nil {
		return
	}
	if consumedBytes := s.windowBytes - int64(s.unread.byteCount); consumedBytes >= streamWindowBytes/4 {
		_ = s.connection.writer.WriteWindowUpdate(s.id, uint32(consumedBytes))
		s.windowBytes -= consumedBytes
	}
}

func (s *http2Stream) Close() error {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.cancel(http.ErrBodyReadAfterClose)
	s.unread.reset()
	s.signalDrained()
	s.err = http.ErrBodyReadAfterClose
	return nil
}
