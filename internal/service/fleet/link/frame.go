// Package link carries requests between the nodes of a fleet: many at once over one authenticated, encrypted
// connection to a node's listen port. It knows nothing of their content.
//
// A request is answered by any number of chunks, of which the last is marked. Pings are answered by the goroutine
// that reads the connection, so a request that waits for a source's quota does not make its node look paused.
package link

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/batchwriter"
)

type frameKind uint8

// The frames of a client, and then those of a server. Either end may send framePing, and answers it with framePong.
const (
	frameRequest frameKind = iota
	frameCancel
	frameSignal
	framePing
	frameChunk
	frameLastChunk
	framePong
	// frameRetired asks the client to send its next requests over a new connection. frameRefused answers one that it had sent already.
	frameRetired
	frameRefused
)

const (
	// A header holds the payload's length, the request's id and the kind.
	headerBytes = 4 + 8 + 1
	// maxFrameBytes exceeds a chunk that ends with a row of the greatest max_row_bytes.
	maxFrameBytes = 512 << 20
	// A pooled buffer holds a typical reply from the start, and that of a large row is not pooled.
	minPooledBytes = 16 << 10
	maxPooledBytes = 256 << 10
	// writeStallTimeout ends the connection to a node that has stopped reading, and so frees its backlog.
	writeStallTimeout = time.Second
)

var errFrameTooLarge = errors.New("link: frame exceeds maxFrameBytes")

// Buffer holds the payload of a frame.
type Buffer struct{ Bytes []byte }

var bufferPool = sync.Pool{New: func() any { return &Buffer{Bytes: make([]byte, 0, minPooledBytes)} }}

// NewBuffer returns an empty buffer from a pool.
func NewBuffer() *Buffer { return bufferPool.Get().(*Buffer) }

// Release returns b to the pool. No slice of it may be used afterwards.
func (b *Buffer) Release() {
	b.Bytes = b.Bytes[:0]
	if cap(b.Bytes) >= minPooledBytes && cap(b.Bytes) <= maxPooledBytes {
		bufferPool.Put(b)
	}
}

type frame struct {
	kind frameKind
	id   uint64
	// payload belongs to the receiver.
	payload *Buffer
}

// allocatePayload takes only the buffer of a reply from the pool. A request is small, and lives for a round trip.
func allocatePayload(kind frameKind, length int) *Buffer {
	if kind != frameChunk && kind != frameLastChunk {
		return &Buffer{Bytes: make([]byte, length)}
	}
	payload := NewBuffer()
	payload.Bytes = slices.Grow(payload.Bytes, length)[:length]
	return payload
}

// sendFunc sends one frame. It copies payload.
type sendFunc func(kind frameKind, id uint64, payload []byte)

// newSocketSender returns a sender that queues frames in writer. Only a reply waits for room.
func newSocketSender(writer *batchwriter.Writer) sendFunc {
	return func(kind frameKind, id uint64, payload []byte) {
		if kind == frameChunk || kind == frameLastChunk {
			writer.WaitForRoom()
		}
		var header [headerBytes]byte
		binary.BigEndian.PutUint32(header[:], uint32(len(payload)))
		binary.BigEndian.PutUint64(header[4:], id)
		header[headerBytes-1] = byte(kind)
		writer.Append(header[:], payload)
	}
}

// readFrames calls receive for each frame until a read fails. socket is a TLS connection, which has its own buffer.
func readFrames(socket net.Conn, receive func(frame)) error {
	var header [headerBytes]byte
	for {
		if _, err := io.ReadFull(socket, header[:]); err != nil {
			return err
		}
		length := int(binary.BigEndian.Uint32(header[:]))
		if length > maxFrameBytes {
			return errFrameTooLarge
		}
		kind := frameKind(header[headerBytes-1])
		payload := allocatePayload(kind, length)
		if _, err := io.ReadFull(socket, payload.Bytes); err != nil {
			return err
		}
		receive(frame{kind, binary.BigEndian.Uint64(header[4:]), payload})
	}
}
