package bounds

import (
	"bytes"
	"math/bits"
)

// bitModel counts the values of one binary decision. Its estimate adapts at once, so an encoding needs no table.
type bitModel struct{ counts [2]uint32 }

// getZeroShare returns the part of width that stands for a 0. It is between 1 and width-1.
func (m *bitModel) getZeroShare(width uint32) uint32 {
	zeros, total := uint64(2*m.counts[0]+1), uint64(2*(m.counts[0]+m.counts[1])+2)
	return 1 + uint32(uint64(width-2)*zeros/total)
}

// minCoderWidth is the width of the interval below which the coder moves on by a byte.
const minCoderWidth = 1 << 24

// rangeCoder is a binary arithmetic coder. It either writes or reads, so one function describes a layout in both
// directions: each method takes the value to write, and returns the value that was written or read.
type rangeCoder struct {
	isReading bool
	// data is the output, or the unread input. Zeros follow the end of an input.
	data []byte
	// offset is the start of the interval in a writer, and the distance of the input from that start in a reader.
	offset, width uint32
}

func newWriter(prefix []byte) *rangeCoder { return &rangeCoder{data: prefix, width: 1<<32 - 1} }

func newReader(data []byte) *rangeCoder {
	c := &rangeCoder{isReading: true, data: data, width: 1<<32 - 1}
	for range 4 {
		c.shiftByte()
	}
	return c
}

func (c *rangeCoder) shiftByte() {
	if !c.isReading {
		c.data = append(c.data, byte(c.offset>>24))
	}
	c.offset <<= 8
	if c.isReading && len(c.data) > 0 {
		c.offset |= uint32(c.data[0])
		c.data = c.data[1:]
	}
}

// advanceStart adds distance to the start of a writer's interval, with the carry into the bytes that it has written.
func (c *rangeCoder) advanceStart(distance uint32) {
	var carry uint32
	c.offset, carry = bits.Add32(c.offset, distance, 0)
	for index := len(c.data) - 1; carry != 0; index-- {
		if c.data[index]++; c.data[index] != 0 {
			return
		}
	}
}

func (c *rangeCoder) codeSplit(zeroShare uint32, isSet bool) bool {
	if c.isReading {
		isSet = c.offset >= zeroShare
	}
	switch {
	case !isSet:
		c.width = zeroShare
	case c.isReading:
		c.offset, c.width = c.offset-zeroShare, c.width-zeroShare
	default:
		c.advanceStart(zeroShare)
		c.width -= zeroShare
	}
	for ; c.width < minCoderWidth; c.width <<= 8 {
		c.shiftByte()
	}
	return isSet
}

func (c *rangeCoder) codeBit(model *bitModel, isSet bool) bool {
	if c.codeSplit(model.getZeroShare(c.width), isSet) {
		model.counts[1]++
		return true
	}
	model.counts[0]++
	return false
}

// codeUniform codes the low bitCount bits of value, which are equally likely.
func (c *rangeCoder) codeUniform(value uint64, bitCount int) (result uint64) {
	for index := bitCount - 1; index >= 0; index-- {
		if c.codeSplit(c.width/2, value>>index&1 != 0) {
			result |= 1 << index
		}
	}
	return result
}

// codeSymbol codes a value below len(tree), which is a power of two.
func (c *rangeCoder) codeSymbol(tree []bitModel, value int) int {
	node := 1
	for mask := len(tree) / 2; mask > 0; mask /= 2 {
		if c.codeBit(&tree[node], value&mask != 0) {
			node = 2*node + 1
		} else {
			node = 2 * node
		}
	}
	return node - len(tree)
}

// finish returns the output. It adds at most one byte.
func (c *rangeCoder) finish() []byte {
	c.advanceStart(minCoderWidth - 1)
	c.shiftByte()
	return bytes.TrimRight(c.data, "\x00")
}
