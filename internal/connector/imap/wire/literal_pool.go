package wire

import "sync"

const (
	// A literal of up to maxPooledBytes has a capacity that is a multiple of poolStepBytes. A shorter one than minPooledBytes is not pooled.
	minPooledBytes, poolStepBytes, maxPooledBytes = 1 << 10, 2 << 10, 64 << 10
)

// literalPools holds *[]byte by capacity. A scan would otherwise allocate and clear as many bytes as it reads.
var literalPools [maxPooledBytes/poolStepBytes + 1]sync.Pool

// allocateLiteral returns length bytes with any content.
func allocateLiteral(length int) []byte {
	if length < minPooledBytes || length > maxPooledBytes {
		return make([]byte, length)
	}
	stepCount := (length + poolStepBytes - 1) / poolStepBytes
	if recycled, _ := literalPools[stepCount].Get().(*[]byte); recycled != nil {
		return (*recycled)[:length]
	}
	return make([]byte, length, stepCount*poolStepBytes)
}

// Recycle lets a later response overwrite the Bytes of a Value, to which the caller must hold no reference.
func Recycle(literal []byte) {
	// The capacity of an atom or a quoted string is its length, and such a slice is just as free.
	if capacity := cap(literal); capacity > 0 && capacity <= maxPooledBytes && capacity%poolStepBytes == 0 {
		literalPools[capacity/poolStepBytes].Put(&literal)
	}
}
