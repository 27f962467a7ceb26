package httppool

import (
	"sync"
	"sync/atomic"
)

const chunkBytes = 16 << 10

var chunkPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// processBufferBytes is the memory of the chunks of all queues.
var processBufferBytes atomic.Int64

// chunkQueue is a FIFO buffer of pooled chunks, so a large body causes no reallocation and no garbage. An empty queue holds no chunk.
type chunkQueue struct {
	chunks []*[chunkBytes]byte
	// The byteCount unread bytes begin at startOffset in the first chunk.
	startOffset, byteCount int
}

func (q *chunkQueue) write(data []byte) {
	for len(data) > 0 {
		endOffset := q.startOffset + q.byteCount
		if endOffset == len(q.chunks)*chunkBytes {
			q.chunks = append(q.chunks, chunkPool.Get().(*[chunkBytes]byte))
			processBufferBytes.Add(chunkBytes)
		}
		length := copy(q.chunks[len(q.chunks)-1][endOffset%chunkBytes:], data)
		data, q.byteCount = data[length:], q.byteCount+length
	}
}

// read moves as many bytes as fit into buffer, and returns their number.
func (q *chunkQueue) read(buffer []byte) (totalLength int) {
	for totalLength < len(buffer) && q.byteCount > 0 {
		length := copy(buffer[totalLength:], q.chunks[0][q.startOffset:min(q.startOffset+q.byteCount, chunkBytes)])
		totalLength, q.startOffset, q.byteCount = totalLength+length, q.startOffset+length, q.byteCount-length
		if q.startOffset == chunkBytes || q.byteCount == 0 {
			q.releaseFirstChunk()
		}
	}
	return totalLength
}

func (q *chunkQueue) releaseFirstChunk() {
	chunkPool.Put(q.chunks[0])
	processBufferBytes.Add(-chunkBytes)
	q.chunks[0], q.chunks, q.startOffset = nil, q.chunks[1:], 0
}

// reset discards the unread bytes.
func (q *chunkQueue) reset() {
	for len(q.chunks) > 0 {
		q.releaseFirstChunk()
	}
	q.byteCount = 0
}
