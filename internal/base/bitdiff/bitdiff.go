// Package bitdiff encodes one bit stream as its difference from another. A byte-level diff finds nothing in such streams,
// because a field that changes its width shifts all later bits.
//
// A difference is the length of the target, and then alternating runs of literal bits and of bits copied from the base.
package bitdiff

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
)

const (
	// MaxSize bounds the bytes of a base and of a target.
	MaxSize = 1<<sizeWidth - 1

	sizeWidth = 12
	// minCopyWidth is about the number of bits that describe a copy. The index hashes as many, at each byte of the base.
	minCopyWidth = 24
	prefixMask   = 1<<minCopyWidth - 1
	hashWidth    = 12
	// maxCandidateCount bounds the offsets of the base that are compared with one offset of the target.
	maxCandidateCount = 4
	// wordWidth is the number of bits of a load that are valid at any offset.
	wordWidth = 56
	// lowWidth is the number of bits of a length that are stored as they are, which suits lengths around 2^lowWidth.
	lowWidth = 4
)

// bitString is data with enough padding for a load at any of its bits.
type bitString struct {
	data  []byte
	width int
}

func newBitString(data []byte) bitString {
	return bitString{data: slices.Concat(data, make([]byte, 8)), width: 8 * len(data)}
}

// load returns the width bits at offset. width is at most wordWidth.
func (s bitString) load(offset, width int) uint64 {
	return binary.BigEndian.Uint64(s.data[offset>>3:]) << (offset & 7) >> (64 - width)
}

func (s bitString) copyTo(writer *bitstream.Writer, start, end int) {
	for offset := start; offset < end; offset += wordWidth {
		width := min(end-offset, wordWidth)
		writer.WriteBits(s.load(offset, width), width)
	}
}

// matcher finds the bits of target in base.
type matcher struct {
	base, target bitString
	// heads and links chain the bytes of base by the hash of the bits that start there. They hold an index plus one.
	heads [1 << hashWidth]uint16
	links [MaxSize + 1]uint16
	// tags holds, for each chain, the union of getTag of its members.
	tags [1 << hashWidth]uint16
}

func hashBits(value uint64) uint32 { return uint32(value) * 0x9e3779b1 >> (32 - hashWidth) }

func getTag(prefix uint64) uint16 { return 1 << (prefix & 15) }

func (m *matcher) buildIndex() {
	for index := (m.base.width - minCopyWidth) / 8; index >= 0; index-- {
		prefix := m.base.load(8*index, minCopyWidth)
		hash := hashBits(prefix)
		m.tags[hash] |= getTag(prefix)
		m.links[index+1] = m.heads[hash]
		m.heads[hash] = uint16(index + 1)
	}
}

// measureMatch returns the number of equal bits from the two offsets on.
func (m *matcher) measureMatch(baseOffset, targetOffset int) int {
	maxWidth := max(min(m.base.width-baseOffset, m.target.width-targetOffset), 0)
	for width := 0; width < maxWidth; width += wordWidth {
		if difference := m.base.load(baseOffset+width, wordWidth) ^ m.target.load(targetOffset+width, wordWidth); difference != 0 {
			return min(width+wordWidth-bits.Len64(difference), maxWidth)
		}
	}
	return maxWidth
}

// skipLiterals returns the first offset of target from offset on at which findMatch can succeed, or the end of target. It is the
// inner loop, so it only compares hashes.
func (m *matcher) skipLiterals(offset, distance int) int {
	const stepWidth = wordWidth - minCopyWidth
	for ; offset < m.target.width; offset += stepWidth {
		word := m.target.load(offset, wordWidth)
		difference := word ^ m.base.load(min(offset+distance, m.base.width), wordWidth)
		for shift := stepWidth; shift > 0; shift-- {
			prefix := word >> shift & prefixMask
			if difference>>shift&prefixMask == 0 || m.tags[hashBits(prefix)]&getTag(prefix) != 0 {
				return min(offset+stepWidth-shift, m.target.width)
			}
		}
	}
	return m.target.width
}

// findMatch returns the longest match for targetOffset. It prefers expectedOffset, which takes the fewest bits to describe.
func (m *matcher) findMatch(expectedOffset, targetOffset int) (baseOffset, width int) {
	baseOffset = expectedOffset
	prefix := m.target.load(targetOffset, minCopyWidth)
	if expectedOffset < m.base.width && m.base.load(expectedOffset, minCopyWidth) == prefix {
		width = m.measureMatch(expectedOffset, targetOffset)
	}
	link := m.heads[hashBits(prefix)]
	for count := 0; link != 0 && count < maxCandidateCount; count++ {
		candidate := 8 * int(link-1)
		if candidateWidth := m.measureMatch(candidate, targetOffset); candidateWidth-measureShift(candidate-expectedOffset) > max(width, minCopyWidth/2) {
			baseOffset = candidate
			width = candidateWidth
		}
		link = m.links[link]
	}
	return baseOffset, width
}

func encodeShift(shift int) int { return shift<<1 ^ shift>>(bits.UintSize-1) }

func measureShift(shift int) int {
	return bitstream.GetCountWidth(int64(encodeShift(shift)>>lowWidth)) + lowWidth
}

func writeLength(writer *bitstream.Writer, length int) {
	writer.WriteCount(int64(length >> lowWidth))
	writer.WriteBits(uint64(length), lowWidth)
}

func readLength(reader *bitstream.Reader) int {
	high := int(reader.ReadCount(2 * MaxSize))
	return high<<lowWidth | int(reader.ReadBits(lowWidth))
}

// Write writes the difference from base to target. Each has at most MaxSize bytes.
func Write(writer *bitstream.Writer, base, target []byte) {
	m := &matcher{base: newBitString(base), target: newBitString(target)}
	m.buildIndex()
	writer.WriteBits(uint64(len(target)), sizeWidth)
	// literalStart is the end of the last copy in target, and distance is that copy's offset in base minus its offset in target.
	var literalStart, distance int
	for offset := 0; offset+minCopyWidth <= m.target.width; {
		baseOffset, width := m.findMatch(offset+distance, offset)
		if width < minCopyWidth {
			offset = m.skipLiterals(offset+1, distance)
			continue
		}
		end := offset + width
		for offset > literalStart && baseOffset > 0 && m.base.load(baseOffset-1, 1) == m.target.load(offset-1, 1) {
			offset--
			baseOffset--
		}
		writeLength(writer, offset-literalStart)
		m.target.copyTo(writer, literalStart, offset)
		writeLength(writer, encodeShift(baseOffset-offset-distance))
		writeLength(writer, end-offset-minCopyWidth)
		distance = baseOffset - offset
		literalStart = end
		offset = end
	}
	writeLength(writer, m.target.width-literalStart)
	m.target.copyTo(writer, literalStart, m.target.width)
}

// Read returns the target of a difference that Write wrote with base. It fails reader if the difference is malformed.
func Read(reader *bitstream.Reader, base []byte) []byte {
	source := newBitString(base)
	targetWidth := 8 * int(reader.ReadBits(sizeWidth))
	target := bitstream.NewWriter(make([]byte, 0, targetWidth/8))
	for distance := 0; reader.Err() == nil; {
		for width := readLength(reader); width > 0; width -= wordWidth {
			target.WriteBits(reader.ReadBits(min(width, wordWidth)), min(width, wordWidth))
		}
		if target.GetWidth() == targetWidth {
			return target.Finish()
		}
		shift := readLength(reader)
		distance += shift>>1 ^ -(shift & 1)
		start := target.GetWidth() + distance
		width := readLength(reader) + minCopyWidth
		if start < 0 || start+width > source.width || target.GetWidth()+width > targetWidth {
			reader.Fail()
			break
		}
		source.copyTo(target, start, start+width)
	}
	return nil
}
