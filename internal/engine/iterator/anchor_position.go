package iterator

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/source"
)

// anchorPosition is the point after the last consumed row, the anchor, of a stream without a key. Every other field is
// zero if it is unknown, or if a token had no space for it.
type anchorPosition struct {
	// rowCount is the number of rows up to the anchor.
	rowCount int64
	anchor   rowHash
	// lastID is the id of the anchor, and content its ContentHash, or the low byte of that.
	lastID  string
	content uint16
	// successor and predecessor are the rows beside the anchor, and firstRow starts the stream.
	successor, predecessor, firstRow rowHash
	// keptTrends holds the orders that all consumed rows have kept.
	keptTrends trends
	// maxRank is the greatest rank of a row in the current epoch of addRank.
	maxRank uint32
	history history

	// marksRows marks all later rows, and formerAnchor is marked wherever it comes.
	marksRows    bool
	formerAnchor rowHash

	// candidate is the row after the position, if that may be a consumed one. A search sets verdict.
	candidate rowHash
	verdict   candidateVerdict
	// wasReached is true if the cursor that the next search replaces has led to the position, and may hold a key. Any
	// number of rows can then have arrived before it.
	wasReached bool
}

type candidateVerdict uint8

const (
	candidateUnchecked candidateVerdict = iota
	candidateIsNew
	candidateRepeats
)

// rowHash holds the low width bits of the hash of a row, at most 32.
type rowHash struct {
	bits  uint32
	width uint8
}

const coarseHashWidth, shortHashWidth, fullHashWidth = 12, 16, 32

func newRowHash(hash uint64, width int) rowHash {
	width = min(width, fullHashWidth)
	return rowHash{bits: uint32(hash & (1<<width - 1)), width: uint8(width)}
}

func (h rowHash) isKnown() bool { return h.width > 0 }

// matches reports whether h is known and may belong to row.
func (h rowHash) matches(row *ScannedRow) bool {
	return h.width > 0 && uint32(row.Hash&(1<<h.width-1)) == h.bits
}

// find returns the index of the first of rows that h matches, or -1.
func (h rowHash) find(rows []ScannedRow) int {
	for index := 0; index < len(rows) && h.width > 0; index++ {
		if h.matches(&rows[index]) {
			return index
		}
	}
	return -1
}

func (h rowHash) shorten() rowHash {
	return newRowHash(uint64(h.bits), min(int(h.width), shortHashWidth))
}

// code writes or reads the bits of h from knownWidth on, in nibbles.
func (h *rowHash) code(codec *bitstream.Codec, knownWidth uint8) {
	if !codec.CodeFlag(h.width > knownWidth) {
		return
	}
	nibbleCount, high := h.width/4-1, h.bits>>knownWidth
	bitstream.CodeBits(codec, &nibbleCount, 3)
	h.width = max(4*nibbleCount+4, knownWidth)
	bitstream.CodeBits(codec, &high, int(h.width-knownWidth))
	h.bits |= high << knownWidth
}

// A Position starts with its Kind and these flags, and with rowCount as a varint. The low 16 bits of the anchor follow,
// then the fields that the flags name, and then, if any other field is set, those of codeExtension.
const (
	anchorMarksRows = 1 << (3 + iota)
	anchorHasContent
	anchorHasTrends
	anchorHasSuccessor
	anchorHasRank

	// shortRankShift is the number of low bits of maxRank that only the extension holds.
	shortRankShift = 8
	// The bounds on a Position with less than 2^28 rows, without its lastID, and unless a search is in progress.
	maxMinimalAnchorBytes = 1 + 4 + 2
	maxHintedAnchorBytes  = maxMinimalAnchorBytes + 4
)

func (p *anchorPosition) encode() string {
	if *p == (anchorPosition{}) {
		return ""
	}
	var buffer [64]byte
	encoded := binary.AppendUvarint(append(buffer[:0], byte(KindKeyless)), uint64(p.rowCount))
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(p.anchor.bits))
	if p.anchor.width == coarseHashWidth {
		encoded[0] = byte(kindCoarseKeyless)
	}
	addField := func(flag byte, isSet bool, value uint32, byteCount int) {
		if isSet {
			encoded[0] |= flag
			encoded = binary.LittleEndian.AppendUint32(encoded, value)[:len(encoded)+byteCount]
		}
	}
	addField(anchorMarksRows, p.marksRows, 0, 0)
	addField(anchorHasContent, p.content != 0, uint32(p.content), 1)
	addField(anchorHasTrends, p.keptTrends != 0, uint32(p.keptTrends), 1)
	addField(anchorHasSuccessor, p.successor.isKnown(), p.successor.bits, 2)
	addField(anchorHasRank, p.maxRank != 0, p.maxRank>>shortRankShift, 3)
	if *p == p.getFixedFields() {
		return string(encoded)
	}
	writer := bitstream.NewWriter(encoded)
	new(*p).codeExtension(&bitstream.Codec{Writer: writer})
	return string(writer.Finish())
}

// getFixedFields returns the part of p that needs no extension.
func (p *anchorPosition) getFixedFields() anchorPosition {
	return anchorPosition{
		rowCount: p.rowCount, anchor: p.anchor.shorten(), content: p.content & 0xff, successor: p.successor.shorten(),
		keptTrends: p.keptTrends, maxRank: p.maxRank >> shortRankShift << shortRankShift, marksRows: p.marksRows,
	}
}

// decodeAnchorPosition returns the position of stored, which has KindKeyless or no Position.
func decodeAnchorPosition(stored *Continuation) (decoded anchorPosition, _ error) {
	if stored.Position == "" {
		return decoded, nil
	}
	rowCount, rest, isValid := cutVarint(stored.Position[1:])
	cutField := func(isSet bool, byteCount int) (value uint32) {
		if isValid = isValid && (!isSet || len(rest) >= byteCount); isSet && isValid {
			value, rest = decodeLittleEndian(rest[:byteCount]), rest[byteCount:]
		}
		return value
	}
	flags, anchor := stored.Position[0], cutField(true, 2)
	if decoded.rowCount, decoded.marksRows = rowCount, flags&anchorMarksRows != 0; rowCount > 0 {
		decoded.anchor = rowHash{bits: anchor, width: shortHashWidth}
		if Kind(flags&kindMask) == kindCoarseKeyless {
			decoded.anchor = newRowHash(uint64(anchor), coarseHashWidth)
		}
	}
	decoded.content = uint16(cutField(flags&anchorHasContent != 0, 1))
	decoded.keptTrends = trends(cutField(flags&anchorHasTrends != 0, 1)) & allTrends
	if flags&anchorHasSuccessor != 0 {
		decoded.successor = rowHash{bits: cutField(true, 2), width: shortHashWidth}
	}
	decoded.maxRank = cutField(flags&anchorHasRank != 0, 3) << shortRankShift
	if isValid && rest != "" {
		reader := bitstream.NewReader([]byte(rest))
		decoded.codeExtension(&bitstream.Codec{Reader: reader})
		isValid = reader.Err() == nil
	}
	if !isValid || stored.GetKind() != KindKeyless {
		return decoded, newPositionError(stored, "cursors without a key")
	}
	return decoded, nil
}

func (p *anchorPosition) codeExtension(codec *bitstream.Codec) {
	if codec.CodeFlag(p.lastID != "") {
		cursorpack.Code(codec, &p.lastID)
		p.anchor = newRowHash(xxh3.HashString(p.lastID), fullHashWidth)
	} else if p.rowCount > 0 {
		p.anchor.code(codec, shortHashWidth)
	}
	if high := uint8(p.content >> 8); p.content != 0 && codec.CodeFlag(high != 0) {
		bitstream.CodeBits(codec, &high, 8)
		p.content |= uint16(high) << 8
	}
	if p.successor.isKnown() {
		p.successor.code(codec, shortHashWidth)
	}
	if p.maxRank != 0 {
		low := uint8(p.maxRank)
		bitstream.CodeBits(codec, &low, shortRankShift)
		p.maxRank |= uint32(low)
	}
	p.predecessor.code(codec, 0)
	p.firstRow.code(codec, 0)
	if codec.CodeFlag(p.formerAnchor.isKnown() || p.candidate.isKnown() || p.wasReached) {
		p.formerAnchor.code(codec, 0)
		p.candidate.code(codec, 0)
		bitstream.CodeBits(codec, &p.verdict, 2)
		codec.CodeBool(&p.wasReached)
	}
	p.history.code(codec)
}

func (h *history) code(codec *bitstream.Codec) {
	const fingerprintsPerWord = 32 / fingerprintWidth
	length := int64(len(*h))
	codec.CodeCount(&length, MaxHistoryLength)
	fingerprints := make([]byte, length)
	copy(fingerprints, *h)
	for rest := fingerprints; len(rest) > 0; {
		word, count := uint32(0), min(len(rest), fingerprintsPerWord)
		for _, fingerprint := range rest[:count] {
			word = word<<fingerprintWidth | uint32(fingerprint)
		}
		bitstream.CodeBits(codec, &word, count*fingerprintWidth)
		for index := count - 1; index >= 0; index, word = index-1, word>>fingerprintWidth {
			rest[index] = byte(word) & (1<<fingerprintWidth - 1)
		}
		rest = rest[count:]
	}
	if codec.Reader != nil {
		*h = history(fingerprints)
	}
}

// shortenAnchorPosition returns the Position of stored, which has KindKeyless, with at most detail.
func shortenAnchorPosition(stored *Continuation, detail Detail) string {
	full, err := decodeAnchorPosition(stored)
	if err != nil {
		return stored.Position
	}
	short := full.getFixedFields()
	switch {
	case detail == DetailMinimal:
		short = anchorPosition{rowCount: full.rowCount, anchor: short.anchor, marksRows: full.marksRows}
	case short.maxRank != 0: // The rank ends every walk, so it takes the space of the successor.
		short.successor, short.keptTrends = rowHash{}, 0
	}
	// formerAnchor may be ahead of the position, so a position without space for it marks every row.
	if full.formerAnchor.isKnown() && !full.marksRows {
		if short.marksRows = detail == DetailMinimal; !short.marksRows {
			short.formerAnchor = full.formerAnchor
		}
	}
	// Only a stream that ids order lacks the hash of the content.
	if detail == DetailHinted && full.content == 0 && full.lastID != "" {
		short.lastID, short.anchor = full.lastID, full.anchor
	}
	if detail == DetailHinted {
		short.candidate, short.verdict, short.wasReached = full.candidate, full.verdict, full.wasReached
	}
	return short.encode()
}

// LimitHistory returns c with the fingerprints of at most maxLength recent rows, which take 4 bits each. Only a stream
// without any order has them, at DetailFull. Fewer of them show fewer loops before a row repeats.
func (c Continuation) LimitHistory(maxLength int) Continuation {
	if c.GetKind() != KindKeyless || 2*len(c.Position) <= maxLength {
		return c
	}
	if decoded, err := decodeAnchorPosition(&c); err == nil && len(decoded.history) > maxLength {
		decoded.history = decoded.history.truncate(maxLength)
		c.Position = decoded.encode()
	}
	return c
}

// KeylessState describes a position in a stream without a key, for the conversion of other formats. A field that is
// unknown is zero.
type KeylessState struct {
	// RowCount is the number of rows up to the anchor, and AnchorHash holds the low AnchorWidth bits of its hash: a
	// multiple of 4, and at least 12. LastID is its id.
	RowCount    int64
	AnchorHash  uint64
	AnchorWidth int
	LastID      string
	// ContentHash is ScannedRow.ContentHash of the anchor, of which the low 8 bits must be valid.
	ContentHash uint16
	// Successor, Predecessor and FirstRow hold the low 16 bits of the hashes of those rows.
	Successor, Predecessor, FirstRow uint16
	// KeptTrends has a bit for each order that the rows have kept. From the lowest: ids rise by value and bytewise,
	// they fall in both ways, times rise, and times fall.
	KeptTrends uint8
	// MaxRank is the greatest rank of the epoch, and History has bits 32 to 35 of the hash of each recent row in a
	// byte.
	MaxRank uint32
	History string
	// MarksRows marks all later rows. FormerAnchorHash, with FormerAnchorWidth bits, is marked wherever it comes.
	MarksRows         bool
	FormerAnchorHash  uint64
	FormerAnchorWidth int
}

// NewContinuation returns the continuation of s, which has no Hint.
func (s *KeylessState) NewContinuation() Continuation {
	convertShort := func(bits uint16) rowHash { return newRowHash(uint64(bits), shortHashWidth*int(min(bits, 1))) }
	converted := anchorPosition{
		marksRows:    s.MarksRows,
		formerAnchor: newRowHash(s.FormerAnchorHash, s.FormerAnchorWidth/4*4),
	}
	if s.RowCount > 0 {
		converted.rowCount, converted.lastID, converted.content = s.RowCount, s.LastID, s.ContentHash&0xff
		converted.anchor = newRowHash(s.AnchorHash, max(s.AnchorWidth/4*4, coarseHashWidth))
		converted.keptTrends = trends(s.KeptTrends) & allTrends
		converted.successor, converted.predecessor = convertShort(s.Successor), convertShort(s.Predecessor)
		converted.firstRow, converted.maxRank = convertShort(s.FirstRow), s.MaxRank
		converted.history = history(s.History).truncate(MaxHistoryLength)
	}
	return Continuation{Position: converted.encode()}
}

// CursorState describes a way to a position, for the conversion of other formats.
type CursorState struct {
	// StartKey, EndKey and SelectsNullKeys are those of the Read that Cursor belongs to.
	StartKey, EndKey Key
	SelectsNullKeys  bool
	// Cursor lies Skip rows before the position. In an addressable stream it is not Valid, and Skip counts all those
	// rows.
	Cursor source.Cursor
	Skip   int64
}

// WithCursor returns c, which has KindKeyed or KindKeyless, with the Hint that state describes.
func (c Continuation) WithCursor(state CursorState) Continuation {
	from := selection{startKey: state.StartKey, endKey: state.EndKey, selectsNullKeys: state.SelectsNullKeys}
	c.Hint = (&storedHint{cursorHint: cursorHint{from: from, cursor: state.Cursor, skip: state.Skip}}).encode(c.Key)
	return c
}

// GetCursor is the inverse of WithCursor. It returns the zero value if c has no such Hint.
func (c Continuation) GetCursor() CursorState {
	stored := decodeStoredHint(c.Hint, c.Key)
	if stored == nil {
		return CursorState{}
	}
	return CursorState{
		StartKey: stored.from.startKey, EndKey: stored.from.endKey, SelectsNullKeys: stored.from.selectsNullKeys,
		Cursor: stored.cursor, Skip: stored.skip,
	}
}
