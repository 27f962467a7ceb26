// Package batchwriter joins the writes of many goroutines to one socket into few system calls.
package batchwriter

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	initialBatchBytes = 16 << 10
	// maxPendingBytes is the backlog from which WaitForRoom blocks.
	maxPendingBytes = 1 << 20
	// writeStepBytes must be accepted by the socket within the stall timeout.
	writeStepBytes = 128 << 10
)

var bufferPool = sync.Pool{New: func() any { return new(make([]byte, 0, initialBatchBytes)) }}

// Writer queues bytes for Run. It is safe for concurrent use, and holds no buffer while it is idle.
type Writer struct {
	mutex sync.Mutex
	// hasData wakes Run, and hasSpace the callers of WaitForRoom.
	hasData, hasSpace sync.Cond
	pending           *[]byte
	isClosed          bool
}

// New returns a Writer that accepts bytes before Run has started.
func New() *Writer {
	w := &Writer{}
	w.hasData.L, w.hasSpace.L = &w.mutex, &w.mutex
	return w
}

// Append copies parts to the queue as one unit, without blocking. It returns false after Close.
func (w *Writer) Append(parts ...[]byte) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return false
	}
	if w.pending == nil {
		w.pending = bufferPool.Get().(*[]byte)
		w.hasData.Signal()
	}
	for _, part := range parts {
		*w.pending = append(*w.pending, part...)
	}
	return true
}

// WaitForRoom blocks while the queue is long and the Writer is open.
func (w *Writer) WaitForRoom() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for !w.isClosed && w.pending != nil && len(*w.pending) >= maxPendingBytes {
		w.hasSpace.Wait()
	}
}

// Close refuses further bytes. Run returns once it has written those that are queued.
func (w *Writer) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.hasData.Signal()
	w.hasSpace.Broadcast()
}

// Run writes the queue to socket until the Writer is closed, or a write fails or stalls for stallTimeout.
// It then closes both.
func (w *Writer) Run(socket net.Conn, stallTimeout time.Duration) {
	defer socket.Close()
	defer w.Close()
	var deadline time.Time
	for batch := w.takeBatch(); batch != nil; batch = w.takeBatch() {
		for step := range slices.Chunk(*batch, writeStepBytes) {
			// Moving the deadline costs a timer update, so it is done only when half of it has passed.
			if time.Until(deadline) < stallTimeout {
				deadline = time.Now().Add(2 * stallTimeout)
				_ = socket.SetWriteDeadline(deadline) // The write fails too.
			}
			if _, err := socket.Write(step); err != nil {
				return
			}
		}
		*batch = (*batch)[:0]
		if cap(*batch) <= maxPendingBytes {
			bufferPool.Put(batch)
		}
	}
}

// takeBatch returns nil once the Writer is closed and empty.
func (w *Writer) takeBatch() *[]byte {
	w.mutex.Lock()
	for w.pending == nil && !w.isClosed {
		w.hasData.Wait()
	}
	w.mutex.Unlock()
	// The goroutines that are runnable add to the batch first, so its size grows with the load.
	runtime.Gosched()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	batch := w.pending
	w.pending = nil
	w.hasSpace.Broadcast()
	return batch
}
