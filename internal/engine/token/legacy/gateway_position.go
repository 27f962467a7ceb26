package legacy

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A gateway used to send a stream of its own: the matches, and as progress markers some of the other rows. A token
// holds a position in that stream, and may hold the gateway's cursor. Only the gateway can relate either to the rows of
// its source, so the node passes them on as a continuation of iterator.KindGatewayCursor.

// gatewayPosition is the content of such a continuation.
type gatewayPosition struct {
	// tieCount matches and markers were consumed, with hasKey those with key. A count of zero restarts them with marks.
	hasKey   bool
	key      iterator.Key
	tieCount int64
	anchor   signature
	// hasOrderedTies is true if the ties have kept an order of their ids.
	hasOrderedTies bool
	// hasStreamFormat is true if the token's stream format is that of the earlier gateway. A token that had none gets
	// one as soon as a page reads the source, even if the page consumes no row.
	hasStreamFormat bool
	// contradictsNullKeys stands for the iterator.NullRowState that is possible in the order of the stream.
	contradictsNullKeys bool

	// The other fields are the Hint. Each may be zero.
	markerPageSize int
	tieDigest      uint32
	cursor         []byte
}

// A Position is the kind with these flags, the count as a varint, and the low bytes of the anchor.
const (
	hasKeyFlag = 0x08
	// shortAnchorFlag says that only three nibbles of the anchor are valid.
	shortAnchorFlag  = 0x10
	orderedTiesFlag  = 0x20
	streamFormatFlag = 0x40
	nullKeysFlag     = 0x80
	maxAnchorBytes   = 4
	digestBytes      = digestWidth / 8
)

// convertForGateway is convert for a position in the stream of a gateway.
func (p *position) convertForGateway(
	method *iterator.Method, markerPageSize int, format source.StreamFormat,
) iterator.Continuation {
	p.normalizeKey(method)
	// Marks count rows of that stream too, so all ties come again. Without a restart, an earlier anchor is only a
	// precaution.
	isMarked := p.repeats.rowCount > 0 || p.repeats.anchorDigest != 0 && (p.repeats.restartCount > 0 || !method.HasKey)
	if isMarked {
		p.tieCount, p.hint = 0, nil
	}
	converted := gatewayPosition{
		hasKey: method.HasKey, key: p.key, tieCount: p.tieCount, anchor: p.anchor, markerPageSize: markerPageSize,
		hasOrderedTies: method.HasKey && p.brokenTrends&idTrends != idTrends, hasStreamFormat: format != 0,
		contradictsNullKeys: p.nullRows != iterator.NullRowsAsDeclared,
	}
	converted.cursor, _ = base64.RawURLEncoding.DecodeString(p.getDirectCursor())
	switch {
	case p.tieCount == 0 && !isMarked: // A cursor would only have passed rows that do not match.
		return iterator.Continuation{Key: p.key}.WithNullRows(p.nullRows)
	case p.tieCount > 1 && len(converted.cursor) == 0:
		converted.tieDigest = p.tieDigest
	}
	return converted.encode()
}

func (g *gatewayPosition) encode() iterator.Continuation {
	header, anchorWidth := byte(iterator.KindGatewayCursor), g.anchor.getIDWidth()
	anchorBytes := min(anchorWidth/8, maxAnchorBytes)
	if g.hasKey {
		header |= hasKeyFlag
	}
	if g.hasOrderedTies {
		header |= orderedTiesFlag
	}
	if g.hasStreamFormat {
		header |= streamFormatFlag
	}
	if g.contradictsNullKeys {
		header |= nullKeysFlag
	}
	if anchorWidth == 12 {
		header, anchorBytes = header|shortAnchorFlag, 2
	}
	encoded := binary.AppendUvarint([]byte{header}, uint64(g.tieCount))
	encoded = binary.LittleEndian.AppendUint64(encoded, g.anchor.bits)[:len(encoded)+anchorBytes]
	var hint []byte
	if g.markerPageSize > 0 || g.tieDigest != 0 || len(g.cursor) > 0 {
		hint = binary.AppendUvarint(nil, uint64(g.markerPageSize)<<1|uint64(min(g.tieDigest, 1)))
		if g.tieDigest != 0 {
			hint = binary.LittleEndian.AppendUint32(hint, g.tieDigest)[:len(hint)+digestBytes]
		}
	}
	return iterator.Continuation{Key: g.key, Position: string(encoded), Hint: string(hint) + string(g.cursor)}
}

func decodeLittleEndian(data []byte) uint64 {
	var buffer [8]byte
	copy(buffer[:], data)
	return binary.LittleEndian.Uint64(buffer[:])
}

// decodeGatewayPosition reports false unless stored is a result of gatewayPosition.encode, or shortened from one.
func decodeGatewayPosition(stored iterator.Continuation) (decoded gatewayPosition, isValid bool) {
	if stored.GetKind() != iterator.KindGatewayCursor {
		return decoded, false
	}
	header, rest := stored.Position[0], []byte(stored.Position[1:])
	tieCount, width := binary.Uvarint(rest)
	if width <= 0 || tieCount > maxCount || len(rest)-width > maxAnchorBytes {
		return decoded, false
	}
	decoded = gatewayPosition{hasKey: header&hasKeyFlag != 0, key: stored.Key, tieCount: int64(tieCount)}
	decoded.hasOrderedTies, decoded.hasStreamFormat = header&orderedTiesFlag != 0, header&streamFormatFlag != 0
	decoded.contradictsNullKeys = header&nullKeysFlag != 0
	decoded.anchor = signature{bits: decodeLittleEndian(rest[width:]), nibbles: 1<<(2*len(rest[width:])) - 1}
	if header&shortAnchorFlag != 0 {
		decoded.anchor.nibbles &= 0x7
	}
	hint := []byte(stored.Hint)
	packed, width := binary.Uvarint(hint)
	if width <= 0 {
		return decoded, len(hint) == 0
	}
	decoded.markerPageSize, decoded.cursor = int(min(packed>>1, maxSetting)), hint[width:]
	if packed&1 != 0 {
		length := min(len(decoded.cursor), digestBytes)
		decoded.tieDigest, decoded.cursor = uint32(decodeLittleEndian(decoded.cursor[:length])), decoded.cursor[length:]
	}
	return decoded, true
}
