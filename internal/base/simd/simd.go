// Package simd holds the loops that read every byte of a scan. Each has a portable definition here and an
// AVX2 implementation with the same results. journal/decisions/row-parsing.md has the gain of each.
package simd

import (
	"encoding/binary"
	"math/bits"
)

const (
	// BlockSize bytes of text give one mask of MarkCandidates.
	BlockSize = 64
	// HeadLength is the number of leading bytes of a word that Heads tests.
	HeadLength = 4
	// Margin is the number of bytes that MarkCandidates may read before its first block and after its last.
	Margin = 8

	vectorSize = 32
)

// Heads is a set of word beginnings that admits false positives. It keeps eight buckets, one for each bit, and only
// the low four bits of each byte, so that it ignores ASCII case and a lookup is one shuffle instruction.
type Heads [HeadLength][16]uint8

// Add adds every word that starts with prefix, which is not empty.
func (h *Heads) Add(prefix string) {
	bucket := uint8(1) << (prefix[0] % 8)
	for index := range h {
		if index < len(prefix) {
			h[index][prefix[index]%16] |= bucket
			continue
		}
		for nibble := range h[index] {
			h[index][nibble] |= bucket
		}
	}
}

// findSpecial returns the index of the first quote, backslash or control character from index on, or len(data).
func findSpecial(data []byte, index int) int {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	for ; index+8 <= len(data); index += 8 {
		// A subtraction sets the high bit of each byte that is below the subtrahend. XOR with 2 maps the quote
		// to 0x20 and keeps control characters below it. A borrow only disturbs bytes after the first hit.
		chunk := binary.LittleEndian.Uint64(data[index : index+8])
		hits := (((chunk ^ 2*lowBits) - 0x21*lowBits) | ((chunk ^ '\\'*lowBits) - lowBits)) &^ chunk & highBits
		if hits != 0 {
			return index + bits.TrailingZeros64(hits)/8
		}
	}
	for index < len(data) && data[index] >= ' ' && data[index] != '"' && data[index] != '\\' {
		index++
	}
	return index
}

// SkipText returns the index of the first quote, control character or escape other than \n, \r and \t from index on,
// or len(data).
func SkipText(data []byte, index int) int {
	if hasAVX2 {
		index = skipTextAVX2(data, index)
		if index+vectorSize < len(data) {
			return index
		}
	}
	return skipTextPortable(data, index)
}

func skipTextPortable(data []byte, index int) int {
	for ; ; index += 2 {
		index = findSpecial(data, index)
		if index+1 >= len(data) || data[index] != '\\' {
			return index
		}
		if next := data[index+1]; next != 'n' && next != 'r' && next != 't' {
			return index
		}
	}
}

// MarkCandidates fills masks with one bit for each byte of JSON text, starting at padded[Margin], and reports
// whether it set any. A bit is set for the first byte of a multi-byte character, for a backslash before a u, and
// for an ASCII byte from '0' up that heads accepts and that follows either a two-byte escape or no ASCII letter.
func MarkCandidates(masks []uint64, padded []byte, heads *Heads) bool {
	padded = padded[:len(masks)*BlockSize+2*Margin]
	if hasAVX2 && len(masks) > 0 {
		return markCandidatesAVX2(masks, &padded[Margin], heads)
	}
	return markCandidatesPortable(masks, padded, heads)
}

func markCandidatesPortable(masks []uint64, padded []byte, heads *Heads) (isAnySet bool) {
	for blockIndex := range masks {
		block := (*[BlockSize + 2*Margin]byte)(padded[blockIndex*BlockSize:])
		var mask uint64
		for index := Margin; index < Margin+BlockSize; index++ {
			current, next := block[index], block[index+1]
			isHead := heads[0][current%16]&heads[1][next%16]&heads[2][block[index+2]%16]&heads[3][block[index+3]%16] != 0 &&
				int8(current) >= '0' && ((block[index-1]|0x20)-'a' > 'z'-'a' || block[index-2] == '\\')
			if isHead || current >= 0xC0 || (current == '\\' && next == 'u') {
				mask |= 1 << (index - Margin)
			}
		}
		masks[blockIndex] = mask
		isAnySet = isAnySet || mask != 0
	}
	return isAnySet
}
