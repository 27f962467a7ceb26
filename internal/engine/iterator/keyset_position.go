package iterator

import (
	"encoding/binary"
	"slices"
)

// keysetPosition says which rows of a keyset were consumed, for the case that a token drops the cursor.
type keysetPosition struct {
	rowCount int64
	// anchor holds the low bits of the hash of the last consumed row. digest is that of all, or unknownDigest.
	anchor uint16
	digest uint32
	// marksRows is true once the stream has started again. Its rows are then marked up to the one with the digest
	// marksEnd, or to the end if that is unknownDigest. Without marksRows, only that row is marked.
	marksRows bool
	marksEnd  uint32
}

// A Position is the Kind with these flags, the row count as a varint, the anchor, and the digests that the flags name.
const (
	keysetMarksRows = 1 << (3 + iota)
	keysetHasDigest
	keysetHasMarksEnd

	// maxKeysetPositionBytes bounds a Position without those digests.
	maxKeysetPositionBytes = 1 + 4 + 2
)

// countMarkedRows returns the number of the first of rows, which follow p, that may have been consumed before.
func (p *keysetPosition) countMarkedRows(rows []ScannedRow) (count int) {
	for endsMarks := false; count < len(rows) && p.marksRows && !endsMarks; count++ {
		endsMarks = p.isFormerAnchor(rows[count])
	}
	return count
}

func (p *keysetPosition) isFormerAnchor(row ScannedRow) bool {
	return p.marksEnd != unknownDigest && addToDigest(0, row.Hash) == p.marksEnd
}

// markAnchor marks the anchor, which has digest and no longer precedes the position, wherever it comes. If following
// holds it, so are the rows before it, because a full token keeps marksRows and drops the digest.
func (p *keysetPosition) markAnchor(digest uint32, following []ScannedRow) {
	if !p.marksRows {
		p.marksEnd = digest
		p.marksRows = slices.ContainsFunc(following, p.isFormerAnchor)
	}
}

func (p keysetPosition) advance(rows []ScannedRow) keysetPosition {
	if len(rows) == 0 {
		return p
	}
	if p.marksEnd != unknownDigest && slices.ContainsFunc(rows, p.isFormerAnchor) {
		p.marksRows, p.marksEnd = false, unknownDigest
	}
	hasDigest := p.rowCount == 0 || p.digest != unknownDigest
	p.rowCount, p.anchor = p.rowCount+int64(len(rows)), uint16(rows[len(rows)-1].Hash)
	if hasDigest {
		p.digest = addRowsToDigest(p.digest, rows)
	}
	return p
}

func (p keysetPosition) encodePosition() string {
	var buffer [24]byte
	encoded := binary.AppendUvarint(append(buffer[:0], byte(KindKeyset)), uint64(p.rowCount))
	encoded = binary.LittleEndian.AppendUint16(encoded, p.anchor)
	if p.marksRows {
		encoded[0] |= keysetMarksRows
	}
	for index, digest := range [...]uint32{p.digest, p.marksEnd} {
		if digest != unknownDigest {
			encoded = binary.LittleEndian.AppendUint32(encoded, digest)[:len(encoded)+digestBytes]
			encoded[0] |= keysetHasDigest << index
		}
	}
	return string(encoded)
}

// encode returns the continuation of p, which lies missingCount rows after cursor. An empty cursor gives no Hint.
func (p keysetPosition) encode(contract *Contract, cursor string, missingCount int64) Continuation {
	encoded, optionalPart := Continuation{Position: p.encodePosition()}, ""
	if contract != nil && contract.isTimeOrder() {
		_, optionalPart = contract.Capabilities.SplitCursor(cursor)
	}
	if cursor != "" {
		encoded.Hint = encodeKeysetHint(cursor, missingCount, len(optionalPart))
	}
	return encoded
}

func decodeKeysetPosition(position string) (decoded keysetPosition, isValid bool) {
	rowCount, rest, isValid := cutVarint(position[1:])
	if !isValid || len(rest) < 2 || Kind(position[0]&kindMask) != KindKeyset {
		return decoded, false
	}
	decoded.rowCount, decoded.anchor, rest = rowCount, uint16(decodeLittleEndian(rest[:2])), rest[2:]
	decoded.marksRows = position[0]&keysetMarksRows != 0
	for index, digest := range [...]*uint32{&decoded.digest, &decoded.marksEnd} {
		if position[0]&(keysetHasDigest<<index) != 0 && len(rest) >= digestBytes {
			*digest, rest = decodeLittleEndian(rest[:digestBytes]), rest[digestBytes:]
		}
	}
	return decoded, rest == ""
}

// shortenKeysetPosition drops the digests, unless detail is DetailGuarded, at which they replace the cursor.
func shortenKeysetPosition(position string, detail Detail) string {
	if detail == DetailGuarded || position[0]&(keysetHasDigest|keysetHasMarksEnd) == 0 {
		return position
	}
	decoded, isValid := decodeKeysetPosition(position)
	if !isValid {
		return position
	}
	decoded.digest, decoded.marksEnd = unknownDigest, unknownDigest
	return decoded.encodePosition()
}

// encodeKeysetHint returns a varint with optionalBytes and a flag for missingCount, that count if it is positive, and
// cursor. The last optionalBytes of cursor are the hint of source.Capabilities.SplitCursor.
func encodeKeysetHint(cursor string, missingCount int64, optionalBytes int) string {
	var buffer [2 * binary.MaxVarintLen64]byte
	header := binary.AppendUvarint(buffer[:0], uint64(optionalBytes)<<1|uint64(min(missingCount, 1)))
	if missingCount > 0 {
		header = binary.AppendUvarint(header, uint64(missingCount))
	}
	return string(header) + cursor
}

func decodeKeysetHint(hint string) (cursor string, missingCount int64, optionalBytes int, isValid bool) {
	header, cursor, isValid := cutVarint(hint)
	if isValid && header&1 != 0 {
		missingCount, cursor, isValid = cutVarint(cursor)
	}
	return cursor, missingCount, int(header >> 1), isValid && header>>1 < int64(len(cursor))
}

func shortenKeysetHint(hint string, detail Detail) string {
	if detail >= DetailGuarded {
		return ""
	}
	if cursor, missingCount, optionalBytes, isValid := decodeKeysetHint(hint); isValid && optionalBytes > 0 {
		return encodeKeysetHint(cursor[:len(cursor)-optionalBytes], missingCount, 0)
	}
	return hint
}

// NewKeysetContinuation returns the continuation of a stream of ClassKeyset after rowCount rows, the last of which has
// a hash with the low 16 bits of anchorHash. cursor follows that row, or is empty. marksRows marks all later rows.
func NewKeysetContinuation(rowCount int64, anchorHash uint64, cursor string, marksRows bool) Continuation {
	return keysetPosition{rowCount: rowCount, anchor: uint16(anchorHash), marksRows: marksRows}.encode(nil, cursor, 0)
}
