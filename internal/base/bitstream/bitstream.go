// Package bitstream reads and writes unsigned integers at bit granularity, most significant bit first.
package bitstream

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed reports a read past the end of the input, or an integer wider than 64 bits.
var ErrMalformed = errors.New("bit stream is truncated or malformed")

// Writer accumulates bits. The zero value is ready for use.
type Writer struct {
	data         []byte
	pending      uint64
	pendingCount int
}

// NewWriter returns a Writer that appends to buffer.
func NewWriter(buffer []byte) *Writer { return &Writer{data: buffer} }

// WriteBits writes the low width bits of value. width is at most 64.
func (w *Writer) WriteBits(value uint64, width int) {
	if width > 32 {
		w.WriteBits(value>>32, width-32)
		width = 32
	}
	w.pending = w.pending<<width | value&(1<<width-1)
	w.pendingCount += width
	if w.pendingCount >= 32 {
		w.pendingCount -= 32
		w.data = binary.BigEndian.AppendUint32(w.data, uint32(w.pending>>w.pendingCount))
	}
}

// WriteBool writes one bit.
func (w *Writer) WriteBool(value bool) {
	var bit uint64
	if value {
		bit = 1
	}
	w.WriteBits(bit, 1)
}

// WriteCount writes a non-negative value as an exponential Golomb code: 1 bit for zero, 2 more for each doubling.
func (w *Writer) WriteCount(value int64) {
	width := bits.Len64(uint64(value) + 1)
	w.WriteBits(0, width-1)
	w.WriteBits(uint64(value)+1, width)
}

// GetCountWidth returns the number of bits that WriteCount writes for value.
func GetCountWidth(value int64) int { return 2*bits.Len64(uint64(value)+1) - 1 }

// GetWidth returns the number of bits in the stream, including those of the buffer that it appends to.
func (w *Writer) GetWidth() int { return 8*len(w.data) + w.pendingCount }

// Finish pads the stream with zero bits to a whole byte and returns it.
func (w *Writer) Finish() []byte {
	w.WriteBits(0, -w.pendingCount&7)
	for w.pendingCount > 0 {
		w.pendingCount -= 8
		w.data = append(w.data, byte(w.pending>>w.pendingCount))
	}
	return w.data
}

// Reader consumes bits. After a failure every read returns zero, so a caller checks Err once at the end.
type Reader struct {
	data         []byte
	pending      uint64
	pendingCount int
	err          error
}

// NewReader returns a Reader of data.
func NewReader(data []byte) *Reader { return &Reader{data: data} }

// ReadBits reads an integer of width bits. width is at most 64.
func (r *Reader) ReadBits(width int) uint64 {
	if width > 32 {
		high := r.ReadBits(width - 32)
		return high<<32 | r.ReadBits(32)
	}
	if r.pendingCount < width && len(r.data) >= 4 {
		r.pending = r.pending<<32 | uint64(binary.BigEndian.Uint32(r.data))
		r.pendingCount += 32
		r.data = r.data[4:]
	}
	for r.pendingCount < width {
		if len(r.data) == 0 {
			r.Fail()
			return 0
		}
		r.pending = r.pending<<8 | uint64(r.data[0])
		r.pendingCount += 8
		r.data = r.data[1:]
	}
	r.pendingCount -= width
	return r.pending >> r.pendingCount & (1<<width - 1)
}

// ReadBool reads one bit.
func (r *Reader) ReadBool() bool { return r.ReadBits(1) == 1 }

// ReadCount reads a value that WriteCount wrote, and fails if it exceeds maximum.
func (r *Reader) ReadCount(maximum int64) int64 {
	width := 0
	for !r.ReadBool() {
		width++
		if width > 62 {
			r.Fail()
			return 0
		}
	}
	value := int64(1<<width|r.ReadBits(width)) - 1
	if value > maximum {
		r.Fail()
		return 0
	}
	return value
}

// IsAtEnd reports whether nothing but the padding of Finish can remain.
func (r *Reader) IsAtEnd() bool { return 8*len(r.data)+r.pendingCount < 8 }

// Fail marks the stream as malformed.
func (r *Reader) Fail() { *r = Reader{err: ErrMalformed} }

// Err returns ErrMalformed if any read failed.
func (r *Reader) Err() error { return r.err }
