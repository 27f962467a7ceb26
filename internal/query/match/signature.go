package match

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/simd"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	// maxKeyLength bytes of a run fit in one load.
	maxKeyLength = simd.Margin

	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
	// hashMultiplier is 2^64 divided by the golden ratio.
	hashMultiplier = 0x9E3779B97F4A7C15

	// fullSignature proves nothing absent.
	fullSignature = math.MaxUint64
)

// signer computes the 64-bit signature of a JSON value without unescaping or normalizing it.
//
// A run is a maximal sequence of ASCII letters and digits, and its key is its first bytes in lower case. Each key
// of a needle owns a bit, and a value's signature has the bits of all the keys in it. So if the value contains the
// needle, its signature contains the needle's. That holds as long as normalization leaves the value's runs as they
// are. Where it may not, the signature is fullSignature.
type signer struct {
	// table is a Bloom filter with two hashes for each of the 64 bits: a key's bits are the AND of its two slots.
	table [][2]uint64
	// heads spares the lookup of most runs.
	heads simd.Heads
	// keyMask selects the bytes of the longest key, which is as long as the shortest prefix term.
	keyMask uint64
	// hasKeylessNeedle is true if a needle has no run. Any non-ASCII letter may then start a match.
	hasKeylessNeedle bool
	// ignoresAccents is true if the needles are sought in the value without its accents.
	ignoresAccents bool
}

// addNeedles builds the table and returns the signature of each needle, in order.
func (s *signer) addNeedles(needles []needle) []uint64 {
	const minSlots, maxSlots, slotsPerKey = 32, 2048, 4
	keyLength, keyCount := maxKeyLength, 0
	for _, current := range needles {
		for run, isPrefix := range iterateRuns(current.text) {
			keyCount++
			if isPrefix {
				keyLength = min(keyLength, len(run))
			}
		}
	}
	s.keyMask = 1<<(8*keyLength) - 1
	s.table = make([][2]uint64, min(max(1<<bits.Len(uint(keyCount*slotsPerKey)), minSlots), maxSlots))

	signatures := make([]uint64, len(needles))
	nextBit := uint64(1)
	for index, current := range needles {
		for run := range iterateRuns(current.text) {
			var key [maxKeyLength]byte
			copy(key[:], run)
			s.heads.Add(run[:min(len(run), keyLength)])
			first, second := s.getSlots(s.readKey(key[:]))
			*first, *second = *first|nextBit, *second|nextBit
			signatures[index] |= nextBit
			nextBit = bits.RotateLeft64(nextBit, 1)
		}
		if signatures[index] == 0 {
			signatures[index] = fullSignature
			s.hasKeylessNeedle = true
		}
	}
	return signatures
}

// iterateRuns yields each run of a needle, and whether it ends the needle and so may continue in a value.
func iterateRuns(text string) iter.Seq2[string, bool] {
	return func(yield func(string, bool) bool) {
		for start, end := 0, 0; end <= len(text); end++ {
			if end < len(text) && asciiWordBytes[text[end]] != ' ' {
				continue
			}
			if start < end && !yield(text[start:end], end == len(text)) {
				return
			}
			start = end + 1
		}
	}
}

// readKey returns the key of the run that starts text, which has at least maxKeyLength bytes.
func (s *signer) readKey(text []byte) uint64 {
	// Bit 5 turns a letter into lower case and is already set in a digit.
	chunk := binary.LittleEndian.Uint64(text)
	ascii := chunk &^ highBits
	separators := (^(markRange(ascii|0x20*lowBits, 'a', 'z') | markRange(ascii, '0', '9')) | chunk) & highBits
	return (chunk | 0x20*lowBits) & ((separators&-separators)>>7 - 1) & s.keyMask
}

// markRange sets the high bit of each byte of ascii that lies between low and high, inclusive.
func markRange(ascii, low, high uint64) uint64 {
	return (ascii + (0x80-low)*lowBits) &^ (ascii + (0x7F-high)*lowBits)
}

func (s *signer) getSlots(key uint64) (first, second *uint64) {
	hash, mask := key*hashMultiplier, uint64(len(s.table)-1)
	return &s.table[hash>>53&mask][0], &s.table[hash>>42&mask][1]
}

// signatureBuffers is the working memory of signValue.
type signatureBuffers struct {
	padded []byte
	masks  []uint64
}

// signValue may also sign text that only looks like the start of a run, which can add bits but never remove one.
func (s *signer) signValue(value []byte, buffers *signatureBuffers) (signature uint64) {
	blockCount := (len(value) + simd.BlockSize - 1) / simd.BlockSize
	const tailLength = simd.BlockSize + simd.Margin
	if blockCount >= len(buffers.masks) {
		capacity := blockCount + blockCount/4 + 1
		buffers.masks = make([]uint64, capacity)
		buffers.padded = make([]byte, simd.Margin+capacity*simd.BlockSize+tailLength)
	}
	// Nothing writes to the margin before the value, so it stays zero.
	padded, masks := buffers.padded, buffers.masks[:blockCount]
	*(*[tailLength]byte)(padded[simd.Margin+copy(padded[simd.Margin:], value):]) = [tailLength]byte{}
	if !simd.MarkCandidates(masks, padded, &s.heads) {
		return 0
	}
	for blockIndex, mask := range masks {
		for ; mask != 0; mask &= mask - 1 {
			index := simd.Margin + blockIndex*simd.BlockSize + bits.TrailingZeros64(mask)
			if padded[index] >= utf8.RuneSelf || padded[index] == '\\' {
				// MarkCandidates cannot tell that a run starts after an escape such as \u002f.
				index = s.skipCharacter(padded, index)
				if index < 0 {
					return fullSignature
				}
			}
			first, second := s.getSlots(s.readKey(padded[index:]))
			signature |= *first & *second
		}
	}
	return signature
}

// skipCharacter returns the index after the escape or non-ASCII character at index, or -1 if the signature must be
// fullSignature.
func (s *signer) skipCharacter(padded []byte, index int) int {
	codePoint, length := utf8.DecodeRune(padded[index:])
	if codePoint == '\\' {
		if padded[index+1] != 'u' || isEscaped(padded, index) {
			return index + 1
		}
		codePoint, length = record.DecodeEscape(padded[index:])
	}
	properties := getCharacter(codePoint)
	altersRun := isASCIIWordCharacter(rune(padded[index-1])) && (properties.combines || properties.class == classIgnored || properties.isInvisible)
	if altersRun || properties.foldsToASCII || properties.isTurkishI || (s.hasKeylessNeedle && properties.class != classSeparator) ||
		(s.ignoresAccents && properties.unaccented != properties.folded) {
		return -1
	}
	return index + length
}

// isEscaped reports whether an odd number of backslashes precedes padded[index].
func isEscaped(padded []byte, index int) bool {
	start := index
	for padded[start-1] == '\\' {
		start--
	}
	return (index-start)%2 == 1
}
