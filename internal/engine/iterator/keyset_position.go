package iterator

import "encoding/binary"

// keysetPosition says which rows of a keyset were consumed, for the case that a token drops the cursor.
type keysetPosition struct {
	rowCount int64
	// anchor holds the low bits of the hash of the last consumed row.
	anchor uint16
	// marksRows is true once the stream has started again. All its rows are then marked.
	marksRows bool
}

const (
	// A Position is the Kind with keysetMarksFlag, the row count as a varint, and the anchor.
	keysetMarksFlag        = 0x08
	maxKeysetPositionBytes = 1 + 4 + 2
)

func (p keysetPosition) advance(rows []ScannedRow) keysetPosition {
	if len(rows) > 0 {
		p.rowCount, p.anchor = p.rowCount+int64(len(rows)), uint16(rows[len(rows)-1].Hash)
	}
	return p
}

// encode returns the continuation of p, which lies missingCount rows after cursor. An empty cursor gives no Hint.
func (p keysetPosition) encode(contract *Contract, cursor string, missingCount int64) Continuation {
	var buffer [16]byte
	position := append(buffer[:0], byte(KindKeyset))
	if p.marksRows {
		position[0] |= keysetMarksFlag
	}
	position = binary.LittleEndian.AppendUint16(binary.AppendUvarint(position, uint64(p.rowCount)), p.anchor)
	encoded, optionalPart := Continuation{Position: string(position)}, ""
	if contract != nil && contract.isTimeOrder() {
		_, optionalPart = contract.Capabilities.SplitCursor(cursor)
	}
	if cursor != "" {
		encoded.Hint = encodeKeysetHint(cursor, missingCount, len(optionalPart))
	}
	return encoded
}

func decodeKeysetPosition(position string) (_ keysetPosition, isValid bool) {
	rowCount, rest, isValid := cutVarint(position[1:])
	decoded := keysetPosition{rowCount: rowCount, anchor: uint16(decodeLittleEndian(rest)), marksRows: position[0]&keysetMarksFlag != 0}
	return decoded, isValid && len(rest) == 2 && Kind(position[0]&kindMask) == KindKeyset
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
