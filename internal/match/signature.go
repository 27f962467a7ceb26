package match

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	// blockSize bytes are classified at once, one bit for each.
	blockSize = 64
	// maxKeyLength bytes of a run fit in one load.
	maxKeyLength = 8
	// blockStride leaves room for the key of a run that starts at the end of the stride.
	blockStride = blockSize - maxKeyLength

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
	// keyLimit has the bit whose index is the length of the longest key: that of the shortest prefix term.
	keyLimit uint64
	// hasKeylessNeedle is true if a needle has no run. Any non-ASCII letter may then start a match.
	hasKeylessNeedle bool
}

// addNeedles builds the table and returns the signature of each needle, in order.
func (s *signer) addNeedles(needles []needle) []uint64 {
	const minSlots, maxSlots, slotsPerKey = 128, 2048, 4
	keyLength, keyCount := maxKeyLength, 0
	for _, current := range needles {
		for run, isPrefix := range iterateRuns(current.text) {
			if keyCount++; isPrefix {
				keyLength = min(keyLength, len(run))
			}
		}
	}
	s.keyLimit = 1 << keyLength
	s.table = make([][2]uint64, min(max(1<<bits.Len(uint(keyCount*slotsPerKey)), minSlots), maxSlots))

	signatures := make([]uint64, len(needles))
	nextBit := uint64(1)
	for index, current := range needles {
		for run := range iterateRuns(current.text) {
			var key [maxKeyLength]byte
			first, second := getSlots(s.table, key[:], copy(key[:keyLength], run))
			*first, *second = *first|nextBit, *second|nextBit
			signatures[index] |= nextBit
			nextBit = bits.RotateLeft64(nextBit, 1)
		}
		if signatures[index] == 0 {
			signatures[index], s.hasKeylessNeedle = fullSignature, true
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

// getSlots returns the slots of the key in the first keyLength bytes of text, which has at least maxKeyLength.
func getSlots(table [][2]uint64, text []byte, keyLength int) (first, second *uint64) {
	// Bit 5 turns a letter into lower case and is already set in a digit.
	key := (binary.LittleEndian.Uint64(text) | 0x20*lowBits) << (uint(-8*keyLength) % 64)
	high, low := bits.Mul64(key, hashMultiplier)
	hash, mask := (high^low)*hashMultiplier, uint64(len(table)-1)
	return &table[hash>>53&mask][0], &table[hash>>42&mask][1]
}

func (s *signer) signValue(value []byte) (signature uint64) {
	var padded [blockSize]byte
	// carry is 1 if the byte before the block belongs to a run.
	var carry uint64
	for len(value) > 0 {
		block := &padded
		if len(value) >= blockSize {
			block = (*[blockSize]byte)(value)
		} else {
			clear(padded[copy(padded[:], value):])
		}
		runs, specials := classifyBlock(block)
		length := blockStride
		if specials &= 1<<blockStride - 1; specials != 0 {
			var ok bool
			if runs, length, ok = s.skipSpecials(value, runs, specials, carry); !ok {
				return fullSignature
			}
		}
		signature |= s.signRuns(block, runs, carry)
		carry = runs >> (length - 1) & 1
		value = value[min(length, len(value)):]
	}
	return signature
}

// signRuns returns the signature of the runs that start in the first blockStride bytes of block.
func (s *signer) signRuns(block *[blockSize]byte, runs, carry uint64) (signature uint64) {
	table, keyLimit := s.table, s.keyLimit
	for starts := runs &^ (runs<<1 | carry) & (1<<blockStride - 1); starts != 0; starts &= starts - 1 {
		start := bits.TrailingZeros64(starts)
		first, second := getSlots(table, block[start:start+maxKeyLength], bits.TrailingZeros64(^runs>>start|keyLimit))
		signature |= *first & *second
	}
	return signature
}

// skipSpecials decodes the escape or non-ASCII character at each bit of specials, and removes an escape's letters
// and digits from runs. length counts the bytes of value that the block consumes, since the last character may
// end after the stride. ok is false if the signature must be fullSignature.
func (s *signer) skipSpecials(value []byte, runs, specials, carry uint64) (remainingRuns uint64, length int, ok bool) {
	for specials != 0 {
		start := bits.TrailingZeros64(specials)
		codePoint, size := utf8.DecodeRune(value[start:])
		if codePoint == '\\' {
			codePoint, size = record.DecodeEscape(value[start:])
		}
		properties := getCharacter(codePoint)
		followsRun := (runs<<1|carry)>>start&1 != 0
		if properties.foldsToASCII || (s.hasKeylessNeedle && properties.class != classSeparator) ||
			(followsRun && (properties.combines || properties.class == classIgnored)) {
			return 0, 0, false
		}
		characterBits := uint64(1<<size-1) << start
		runs, specials, length = runs&^characterBits, specials&^characterBits, start+size
	}
	return runs, max(length, blockStride), true
}
