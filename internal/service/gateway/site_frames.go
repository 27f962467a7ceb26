package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/site"
)

const (
	// firstHeartbeatDelay bounds the time to the header of a reply. The node hedges a request whose header is late, which then
	// says something about the link or this process, and nothing about a source.
	firstHeartbeatDelay = 25 * time.Millisecond
	// A frame waits up to blockLinger for those of the other streams, so that most replies take one write. A block is sent at
	// once from fullBlockBytes on.
	blockLinger    = 10 * time.Millisecond
	fullBlockBytes = 128 << 10
)

var errNodeGone = errors.New("the node does not read the reply")

var blockWriterPool = sync.Pool{New: func() any { return &site.BlockWriter{} }}

// frameSender writes the frames and the heartbeats of one site reply. It is safe for concurrent use.
type frameSender struct {
	writer      http.ResponseWriter
	mayCompress bool
	// cancel is called once a write has failed.
	cancel context.CancelFunc

	// mutex guards writer and the remaining fields.
	mutex sync.Mutex
	// block is nil unless a frame waits.
	block             *site.BlockWriter
	heartbeat, linger *time.Timer
	// hasFlushed is true if a block has been sent since the last heartbeat.
	hasFlushed, hasFailed, isClosed bool
}

// start begins the heartbeats, each of which calls onHeartbeat with their interval.
func (s *frameSender) start(onHeartbeat func(time.Duration)) {
	const interval = site.HeartbeatInterval / 2
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.heartbeat = time.AfterFunc(firstHeartbeatDelay, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.isClosed {
			return
		}
		if !s.hasFlushed {
			s.addFrame(&site.Frame{})
			s.writeBlock(true)
		}
		s.hasFlushed = false
		onHeartbeat(interval)
		s.heartbeat.Reset(interval)
	})
}

// sendFrame encodes frame, which leaves within blockLinger.
func (s *frameSender) sendFrame(frame *site.Frame) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFirst := s.block == nil
	switch s.addFrame(frame); {
	case s.block.GetByteCount() >= fullBlockBytes:
		s.writeBlock(true)
	case s.linger == nil:
		s.linger = time.AfterFunc(blockLinger, s.flush)
	case isFirst:
		s.linger.Reset(blockLinger)
	}
	if s.hasFailed {
		return errNodeGone
	}
	return nil
}

// flush sends the frames that wait.
func (s *frameSender) flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writeBlock(true)
}

// close returns the writer to net/http, which flushes the last block together with the end of the body.
func (s *frameSender) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.heartbeat.Stop()
	s.writeBlock(false)
}

// addFrame requires the mutex.
func (s *frameSender) addFrame(frame *site.Frame) {
	if s.block == nil {
		s.block = blockWriterPool.Get().(*site.BlockWriter)
	}
	s.block.AddFrame(frame)
}

// writeBlock requires the mutex.
func (s *frameSender) writeBlock(shouldFlush bool) {
	if s.block == nil {
		return
	}
	if s.linger != nil {
		s.linger.Stop()
	}
	_, err := timedWriter{s.writer}.Write(s.block.TakeBlock(s.mayCompress))
	if s.block.GetCapacity() <= site.MaxPooledBlockBytes {
		blockWriterPool.Put(s.block)
	}
	s.block = nil
	if err == nil && shouldFlush {
		err, s.hasFlushed = http.NewResponseController(s.writer).Flush(), true
	}
	if err != nil {
		s.hasFailed = true
		s.cancel()
	}
}
