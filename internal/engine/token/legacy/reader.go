package legacy

import (
	"math"
	"math/bits"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxCount bounds every count of rows.
const maxCount = 1<<40 - 1

// precision says how many bits of the hashes a token holds.
type precision struct {
	// anchorNibbles selects the nibbles of the anchor of a stream without a key.
	anchorNibbles uint16
	isRankShort   bool
}

// bitReader reads the state of one token, or one cursor of a gateway.
type bitReader struct {
	*bitstream.Reader
	precision
	version byte
	// previousValue and previousNibbles are those of the last key and anchor, from which the next ones differ.
	previousValue   int64
	previousNibbles uint16
}

func (r *bitReader) readInt(width int) int { return int(r.ReadBits(width)) }

// readOptional reads a flag, and then width bits if it is set.
func (r *bitReader) readOptional(width int) uint32 {
	if !r.ReadBool() {
		return 0
	}
	return uint32(r.ReadBits(width))
}

func (r *bitReader) readSized() int64 { return int64(r.ReadBits(r.readInt(bitstream.SizeWidth) + 1)) }

// readRowCount is readSized for a value up to maxCount.
func (r *bitReader) readRowCount() int64 {
	count := r.readSized()
	if count < 0 || count > maxCount {
		r.Fail()
		return 0
	}
	return count
}

func decodeZigzag(value int64) int64 { return int64(uint64(value)>>1) ^ -(value & 1) }

func (r *bitReader) readSigned() int64 { return decodeZigzag(r.ReadCount(math.MaxInt64)) }

func (r *bitReader) readCursor() source.Cursor {
	if !r.ReadBool() {
		return source.Cursor{}
	}
	return source.NewCursor(cursorpack.Read(r.Reader))
}

// readKey reads a key as its difference from the previous one, in seconds, milliseconds or microseconds.
func (r *bitReader) readKey() iterator.Key {
	const formWidth, minorWidth, formMinor, formLast = 3, 10, 3, 5
	form := r.readInt(formWidth)
	switch {
	case form == formLast:
		return iterator.LastKey
	case form > formMinor:
		return iterator.FirstKey
	}
	unit := [...]int64{1_000_000, 1000, 1, 1}[form]
	r.previousValue = (r.previousValue/unit + decodeZigzag(r.readSized())) * unit
	key := iterator.NewKey(r.previousValue)
	if form == formMinor {
		key.Minor = uint16(r.ReadBits(minorWidth))
	}
	return key
}

// signature holds some bits of the hashes of a row: 48 of its id's, and above them 16 of its content's.
type signature struct {
	bits uint64
	// nibbles has a bit for each nibble of bits that is valid.
	nibbles uint16
}

const idNibbles = 0x0fff

func newSignature(idHash uint64) signature {
	return signature{bits: idHash << 16 >> 16, nibbles: idNibbles}
}

func expandNibbles(nibbles uint16) (mask uint64) {
	for nibble := range 16 {
		mask |= uint64(nibbles>>nibble&1) * 15 << (4 * nibble)
	}
	return mask
}

// getIDWidth returns the number of low bits of the id's hash that are valid.
func (s signature) getIDWidth() int { return 4 * bits.TrailingZeros16(^(s.nibbles & idNibbles)) }

// matchesID reports whether s may belong to the row whose id has hash.
func (s signature) matchesID(hash uint64) bool {
	return (hash^s.bits)&expandNibbles(s.nibbles&idNibbles) == 0
}

func (r *bitReader) readNibbles(nibbles uint16) signature {
	decoded := signature{nibbles: nibbles}
	(&bitstream.Codec{Reader: r.Reader}).CodeMasked(&decoded.bits, expandNibbles(nibbles))
	return decoded
}

// readSignature reads a signature that has usualNibbles, those of the previous one that lacked them, or its own.
func (r *bitReader) readSignature(usualNibbles uint16) signature {
	if r.ReadBool() {
		return r.readNibbles(usualNibbles)
	}
	if !r.ReadBool() {
		r.previousNibbles = uint16(r.ReadBits(16))
	}
	return r.readNibbles(r.previousNibbles)
}

const fingerprintWidth, maxHistoryLength = 4, 2000

// readFingerprints returns one byte for each of length rows.
func (r *bitReader) readFingerprints(length int64) []byte {
	fingerprints := make([]byte, length)
	for index := range fingerprints {
		fingerprints[index] = byte(r.ReadBits(fingerprintWidth))
	}
	return fingerprints
}

// readHistory reads a length and that many fingerprints.
func (r *bitReader) readHistory() []byte { return r.readFingerprints(r.ReadCount(maxHistoryLength)) }
