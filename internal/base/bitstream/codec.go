package bitstream

import (
	"math"
	"math/bits"
)

// SizeWidth is the number of bits that CodeSized adds to a value.
const SizeWidth = 6

// Codec either writes or reads, so that one function describes a layout in both directions. Each method takes the address
// of a value, which a reader sets. Exactly one field is not nil.
type Codec struct {
	Writer *Writer
	Reader *Reader
}

// CodeBits writes or reads the low width bits of value.
func CodeBits[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](c *Codec, value *T, width int) {
	if c.Reader != nil {
		*value = T(c.Reader.ReadBits(width))
	} else {
		c.Writer.WriteBits(uint64(*value), width)
	}
}

// CodeBool writes or reads one bit.
func (c *Codec) CodeBool(value *bool) { *value = c.CodeFlag(*value) }

// CodeFlag writes and returns condition, or returns the bit that it reads. The flag selects what follows.
func (c *Codec) CodeFlag(condition bool) bool {
	if c.Reader != nil {
		return c.Reader.ReadBool()
	}
	c.Writer.WriteBool(condition)
	return condition
}

// CodeCount writes or reads a value from 0 to maximum as Writer.WriteCount does.
func (c *Codec) CodeCount(value *int64, maximum int64) {
	if c.Reader != nil {
		*value = c.Reader.ReadCount(maximum)
	} else {
		c.Writer.WriteCount(*value)
	}
}

// CodeSigned is CodeCount for a value of either sign, below 2^60 in magnitude.
func (c *Codec) CodeSigned(value *int64) {
	zigzag := *value<<1 ^ *value>>63
	c.CodeCount(&zigzag, math.MaxInt64)
	*value = zigzag>>1 ^ -(zigzag & 1)
}

// CodeSized writes or reads the width of value and then its bits, which is shorter than a count for a large value.
func (c *Codec) CodeSized(value *int64) {
	width := max(bits.Len64(uint64(*value)), 1) - 1
	CodeBits(c, &width, SizeWidth)
	CodeBits(c, value, width+1)
}

// CodeMasked writes or reads the bits of value that are set in mask. A reader clears the others.
func (c *Codec) CodeMasked(value *uint64, mask uint64) {
	var result uint64
	for mask != 0 {
		shift := bits.TrailingZeros64(mask)
		width := bits.TrailingZeros64(^(mask >> shift))
		field := *value >> shift & (1<<width - 1)
		CodeBits(c, &field, width)
		result |= field << shift
		mask &^= ((1<<width - 1) << shift)
	}
	*value = result
}
