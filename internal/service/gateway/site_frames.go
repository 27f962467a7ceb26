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
	fullBlockBytes = 256 << 10
)

var errNodeGone = errors.New("the node does not read the reply")

var blockWriterPool = sync.Pool{New: func() any { return &site.BlockWriter{} }}

// frameSender writes the frames and the heartbeats of one site reply. It is safe for concurrent use.
type frameSender struct {
	writer http.ResponseWriter
	// savesCPU is that of site.BlockWriter.
	mayCompress, savesCPU bool
	budget                *encodingBudget
	// cancel is called once a write has failed.
	cancel context.CancelFunc

	// mutex guards writer and the remaining fields.
	mutex sync.Mutex
	// pending holds the frames of the next block, which have about pendingBytes.
	pending      []*site.Frame
	pendingBytes int
	withholder   *site.Withholder
	// streamBytes is the part of each stream in the bytes that were sent.
	streamBytes       []int
	heartbeat, linger *time.Timer
	// hasFlushed is true if a block has been sent since the last heartbeat.
	hasFlushed, isLingering, hasFailed, isClosed bool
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
			s.pending = append(s.pending, &site.Frame{})
			s.writeBlock(true)
		}
		s.hasFlushed = false
		onHeartbeat(interval)
		s.heartbeat.Reset(interval)
	})
}

// sendFrame takes ownership of frame, which leaves within blockLinger. If isFlushNear, the caller is about to call flush or close,
// which saves a timer.
func (s *frameSender) sendFrame(frame *site.Frame, isFlushNear bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pending = append(s.pending, frame)
	s.withholder.AddFrame(frame)
	if s.pendingBytes += frame.MeasureBytes(); s.pendingBytes >= fullBlockBytes {
		s.pendingBytes -= s.withholder.Withhold()
	}
	switch {
	case s.pendingBytes >= fullBlockBytes:
		s.writeBlock(true)
	case isFlushNear || s.isLingering:
	case s.linger == nil:
		s.linger, s.isLingering = time.AfterFunc(blockLinger, s.flush), true
	default:
		s.isLingering = true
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

// writeBlock requires the mutex.
func (s *frameSender) writeBlock(shouldFlush bool) {
	if len(s.pending) == 0 {
		return
	}
	if s.isLingering {
		s.isLingering = false
		s.linger.Stop()
	}
	s.withholder.Withhold()
	s.withholder.Reset()
	encoded, block := s.encodePending()
	_, err := timedWriter{s.writer}.Write(encoded)
	if block != nil {
		blockWriterPool.Put(block)
	}
	if err == nil && shouldFlush {
		err, s.hasFlushed = http.NewResponseController(s.writer).Flush(), true
	}
	if err != nil {
		s.hasFailed = true
		s.cancel()
	}
}

// encodePending replaces the pending frames by their block, which the leases of their rows then cover. It also returns the owner of that
// memory if it is to be pooled.
func (s *frameSender) encodePending() (encoded []byte, block *site.BlockWriter) {
	frameBytes := 1
	for _, frame := range s.pending {
		frameBytes += frame.MeasureBytes()
	}
	defer s.budget.reserveBlock(frameBytes)()
	block = blockWriterPool.Get().(*site.BlockWriter)
	block.SavesCPU = s.savesCPU
	block.Grow(frameBytes)
	for _, frame := range s.pending {
		block.AddFrame(frame)
	}
	encoded = block.TakeBlock(s.mayCompress)
	for _, frame := range s.pending {
		if frame.Batch != nil {
			s.streamBytes[frame.StreamIndex] += frame.MeasureBytes() * len(encoded) / frameBytes
		}
	}
	s.pending, s.pendingBytes = nil, 0
	if block.GetCapacity() > site.MaxPooledBlockBytes {
		return encoded, nil
	}
	return encoded, block
}
