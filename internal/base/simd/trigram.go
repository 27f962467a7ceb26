package simd

import "unicode/utf8"

// Trigrams holds the ASCII bytes that may stand at each of three consecutive offsets. A byte outside ASCII may stand at any.
type Trigrams [3]Set

// Add allows value, which is ASCII, at offset.
func (t *Trigrams) Add(offset int, value byte) { t[offset][value%16] |= 1 << (value / 16) }

func (t *Trigrams) allows(offset int, value byte) bool {
	return value >= utf8.RuneSelf || t[offset][value%16]>>(value/16)&1 != 0
}

// FindTrigram returns the first index, from index on, at which data has one of trigrams, is followed by a byte outside ASCII, or has
// fewer than three bytes left.
func FindTrigram(data []byte, index int, trigrams *Trigrams) int {
	if hasAVX2 {
		if index = findTrigramAVX2(data, index, trigrams); len(data)-index > vectorSize+1 {
			return index
		}
	}
	return findTrigramPortable(data, index, trigrams)
}

func findTrigramPortable(data []byte, index int, trigrams *Trigrams) int {
	for ; index+2 < len(data); index++ {
		if middle := data[index+1]; trigrams.allows(1, middle) &&
			(middle >= utf8.RuneSelf || trigrams.allows(0, data[index]) && trigrams.allows(2, data[index+2])) {
			break
		}
	}
	return index
}
