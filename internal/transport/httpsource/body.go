package httpsource

import (
	"errors"
	"io"
	"net/http"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// UnreservedBytes is the part of a body that a page's lease covers.
	UnreservedBytes    = 32 << 10
	initialBufferBytes = 2 << 10
)

// BufferBody buffers the body of response, and reserves each larger buffer before it allocates it. memory may be nil.
// More than maxBytes is an over-long page.
func BufferBody(response *http.Response, maxBytes int64, memory source.MemoryAccount) ([]byte, error) {
	var buffer []byte
	for max(response.ContentLength, int64(len(buffer))) <= maxBytes {
		if len(buffer) == cap(buffer) {
			// The byte beyond the length lets Read report the end.
			capacity := int(min(max(2*int64(cap(buffer)), response.ContentLength+1, initialBufferBytes), maxBytes+1))
			if byteCount := capacity - max(cap(buffer), UnreservedBytes); memory != nil && byteCount > 0 {
				if err := memory.Reserve(byteCount); err != nil {
					return nil, err
				}
			}
			buffer = append(make([]byte, 0, capacity), buffer...)
		}
		length, err := response.Body.Read(buffer[len(buffer):cap(buffer)])
		buffer = buffer[:len(buffer)+length]
		switch {
		case err == nil, int64(len(buffer)) > maxBytes:
		case errors.Is(err, io.EOF):
			return buffer, nil
		default:
			return nil, ClassifyReadError(err)
		}
	}
	return nil, source.Errorf(api.SourceOverlongPage, "the reply exceeds %d bytes", maxBytes)
}
