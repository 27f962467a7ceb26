package iterator

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/source"
)

// keyedPosition identifies the consumed rows of a stream with a key.
//
// Invariant: an unchanged row with a key below key was consumed, one with a greater key was not, and of those with key,
// the ties, tieCount were consumed whose hashes sum to tieDigest.
type keyedPosition struct {
	key      Key
	tieCount int64
	// tieDigest is unknownDigest if a token had no space for it, or if the walk has turned around among these ties.
	tieDigest uint32
	// anchor holds the low anchorBytes bytes of the hash of the last tie. lastID is its id, or empty.
	anchor      uint32
	anchorBytes int
	lastID      string
	// prefersID keeps lastID down to DetailGuarded, since it spares a seekable stream the cursor.
	prefersID bool
	// isRunChecked is true if a search has read the ties from the first one since the last was consumed.
	isRunChecked bool
	// maxRank is the greatest rank of a tie in the current epoch of addRank, or zero.
	maxRank uint32
	repeats tieRepeats

	streamState
}

// streamState is the part of a keyedPosition that a new key does not reset.
type streamState struct {
	// brokenOrders holds tieOrderByValue and tieOrderBytewise, if some ties of the stream have not kept that order.
	brokenOrders tieOrders
	tail         tailState
	// marksNullRows marks the rows of the trailing segment.
	marksNullRows bool
	// owesNullRows is true if the ranges of an earlier release have passed over the rows without a key, wherever they
	// stand. Only the filter for those rows still reaches them, so the stream keeps it whatever the source declares.
	owesNullRows bool
	// isRangeLoose is true if a range returns too many rows before its start to be opened for each request.
	isRangeLoose bool
	// splitDebt is the number of requests that parallel ranges have cost beyond what their rows have earned.
	splitDebt int64
}

// tieRepeats says which of the following ties may have been consumed before the position was moved back.
type tieRepeats struct {
	// marksTies marks all of them, or those up to the earlier anchor if endsAtAnchor.
	marksTies, endsAtAnchor bool
	// anchorDigest, if not zero, is the digest of an earlier anchor, which is marked wherever it comes.
	anchorDigest uint32
	// restartCount counts the times that the position was moved back among these ties.
	restartCount int64
}

// tieOrders is a set of the two ways to compare the ids of ties, in the direction of the stream.
type tieOrders uint8

const (
	tieOrderByValue tieOrders = 1 << iota
	tieOrderBytewise

	allTieOrders = tieOrderByValue | tieOrderBytewise
)

// tailState says whether rows without a key end the stream. A range does not return them.
type tailState uint8

const (
	tailUnknown tailState = iota
	tailAbsent
	tailPresent
	// tailIsNext means that the ranges have ended, and that only the cursors of the whole stream lead to those rows.
	tailIsNext
)

const (
	unknownDigest = 0
	digestBytes   = 3
	digestWidth   = 8 * digestBytes
	// An anchor has fewer than minAnchorBytes only in a converted position.
	minAnchorBytes, maxAnchorBytes = 3, 4
	// maxRestartCount bounds tieRepeats.restartCount, so that every walk ends.
	maxRestartCount = 255
	maxSplitDebt    = 255
	maxTieCount     = 1<<40 - 1
	// maxPreferredIDBytes bounds the id of a position that prefersID.
	maxPreferredIDBytes = 20

	// The first byte of a Position holds, above its Kind, the tail, the broken orders and hasExtension. The count of
	// the ties follows as a varint. Without hasExtension the rest is the anchor and, if it has 6 or 7 bytes, the
	// digest.
	tailShift, brokenOrdersShift = 3, 5
	hasExtension                 = 0x80

	// The bounds on a Position with less than 2^28 ties. Only a position with marks has a longer minimal form.
	maxMinimalKeyedBytes = 1 + 4 + minAnchorBytes
	maxHintedKeyedBytes  = 1 + 4 + maxAnchorBytes + digestBytes
)

func addToDigest(digest uint32, hash uint64) uint32 {
	return (digest + uint32(hash)) & (1<<digestWidth - 1)
}

func addRowsToDigest(digest uint32, rows []ScannedRow) uint32 {
	for index := range rows {
		digest = addToDigest(digest, rows[index].Hash)
	}
	return digest
}

func (p *keyedPosition) setAnchor(row *ScannedRow) {
	p.anchor, p.anchorBytes, p.lastID = uint32(row.Hash), maxAnchorBytes, row.ID
}

// isAnchor reports whether row may be the last consumed tie.
func (p *keyedPosition) isAnchor(row *ScannedRow) bool {
	return p.tieCount > 0 && (uint32(row.Hash)^p.anchor)<<(32-8*p.anchorBytes) == 0
}

// getAnchorDigest returns the digest of the anchor alone, or unknownDigest.
func (p *keyedPosition) getAnchorDigest() uint32 {
	if p.anchorBytes < digestBytes {
		return unknownDigest
	}
	return addToDigest(0, uint64(p.anchor))
}

// moveTo returns the position before the rows with key.
func (p *keyedPosition) moveTo(key Key) keyedPosition {
	return keyedPosition{key: key, streamState: p.streamState}
}

// addRank records the tie with hash, which follows tieCount others, and reports whether it repeats the tie with the
// greatest rank of its epoch. An epoch ends when the count reaches a power of two. A cycle repeats its greatest rank,
// so it is found in the first epoch that holds it twice. See journal/decisions/loop-guards.md.
func (p *keyedPosition) addRank(tieCount int64, hash uint64) (isRepeat bool) {
	if tieCount >= firstTieEpochLength && tieCount&(tieCount-1) == 0 {
		p.maxRank = 0
	}
	// The rank is a floating-point code: 5 bits count the leading zeros, and 27 follow the first one.
	zeroCount := min(bits.LeadingZeros64(hash), 31)
	rank := uint32(zeroCount)<<27 | uint32(^(hash<<(zeroCount+1))>>37)
	isRepeat = p.maxRank != 0 && rank == p.maxRank
	p.maxRank = max(p.maxRank, rank)
	return isRepeat
}

const firstTieEpochLength = 32

// shorten drops what detail has no space for.
func (p *keyedPosition) shorten(detail Detail) {
	if detail > DetailFull && !p.prefersID {
		p.lastID = ""
	}
	if detail < DetailMinimal {
		return
	}
	p.lastID, p.prefersID, p.isRunChecked, p.maxRank, p.isRangeLoose, p.splitDebt = "", false, false, 0, false, 0
	p.anchorBytes = min(p.anchorBytes, minAnchorBytes)
	if p.tieCount > 1 {
		p.tieDigest = unknownDigest
	}
	if p.repeats != (tieRepeats{}) { // Without the earlier anchor, all remaining ties are marked.
		p.repeats = tieRepeats{marksTies: true, restartCount: min(p.repeats.restartCount, 1)}
	}
}

func (p *keyedPosition) encode() string {
	stored := *p
	stored.isRunChecked = p.isRunChecked && p.tieCount > 1
	if p.tieCount == 0 {
		stored.lastID = ""
	}
	if p.tieCount <= firstTieEpochLength {
		stored.maxRank = 0
	}
	var buffer [32]byte
	encoded := append(buffer[:0], byte(KindKeyed)|byte(p.tail)<<tailShift|byte(p.brokenOrders)<<brokenOrdersShift)
	encoded = binary.AppendUvarint(encoded, uint64(p.tieCount))
	switch {
	case stored.needsExtension():
		encoded[0] |= hasExtension
		codec := bitstream.Codec{Writer: bitstream.NewWriter(nil)}
		stored.codeExtension(&codec)
		encoded = append(encoded, codec.Writer.Finish()...)
	case p.tieCount > 0:
		encoded = binary.LittleEndian.AppendUint32(encoded, p.anchor)[:len(encoded)+p.anchorBytes]
		if p.tieCount > 1 && p.tieDigest != unknownDigest {
			encoded = binary.LittleEndian.AppendUint32(encoded, p.tieDigest)[:len(encoded)+digestBytes]
		}
	}
	return string(encoded)
}

func (p *keyedPosition) needsExtension() bool {
	return p.lastID != "" || p.isRunChecked || p.maxRank != 0 || p.repeats != (tieRepeats{}) ||
		p.marksNullRows || p.owesNullRows || p.isRangeLoose || p.splitDebt > 0
}

// codeExtension writes or reads all that follows the count of the ties.
func (p *keyedPosition) codeExtension(codec *bitstream.Codec) {
	if codec.CodeFlag(p.marksNullRows || p.owesNullRows) {
		codec.CodeBool(&p.marksNullRows)
		codec.CodeBool(&p.owesNullRows)
	}
	codec.CodeBool(&p.isRangeLoose)
	codec.CodeCount(&p.splitDebt, maxSplitDebt)
	if repeats := &p.repeats; codec.CodeFlag(*repeats != tieRepeats{}) {
		codec.CodeBool(&repeats.marksTies)
		codec.CodeCount(&repeats.restartCount, maxRestartCount)
		if codec.CodeFlag(repeats.anchorDigest != 0) {
			bitstream.CodeBits(codec, &repeats.anchorDigest, digestWidth)
			codec.CodeBool(&repeats.endsAtAnchor)
		}
	}
	if p.tieCount == 0 {
		return
	}
	if codec.CodeFlag(p.lastID != "") {
		codec.CodeBool(&p.prefersID)
		cursorpack.Code(codec, &p.lastID)
		p.anchor, p.anchorBytes = uint32(xxh3.HashString(p.lastID)), maxAnchorBytes
	} else {
		missingBytes := maxAnchorBytes - p.anchorBytes
		bitstream.CodeBits(codec, &missingBytes, 2)
		p.anchorBytes = maxAnchorBytes - missingBytes
		bitstream.CodeBits(codec, &p.anchor, 8*p.anchorBytes)
	}
	if p.tieCount > 1 && codec.CodeFlag(p.tieDigest != unknownDigest) {
		bitstream.CodeBits(codec, &p.tieDigest, digestWidth)
		codec.CodeBool(&p.isRunChecked)
	}
	if p.tieCount > firstTieEpochLength && codec.CodeFlag(p.maxRank != 0) {
		bitstream.CodeBits(codec, &p.maxRank, 32)
	}
}

// decodeKeyedPosition returns the position of stored, which has KindKeyed or only a key.
func decodeKeyedPosition(stored *Continuation) (keyedPosition, error) {
	decoded := keyedPosition{key: stored.Key}
	if stored.Position == "" {
		return decoded, nil
	}
	header := stored.Position[0]
	tieCount, rest, isValid := cutVarint(stored.Position[1:])
	decoded.tieCount, decoded.tail = tieCount, tailState(header>>tailShift&3)
	decoded.brokenOrders = tieOrders(header>>brokenOrdersShift) & allTieOrders
	switch {
	case !isValid:
	case header&hasExtension != 0:
		codec := bitstream.Codec{Reader: bitstream.NewReader([]byte(rest))}
		decoded.codeExtension(&codec)
		isValid = codec.Reader.Err() == nil
	default:
		isValid = decoded.decodeHashes(rest)
	}
	if !isValid || stored.GetKind() != KindKeyed {
		return decoded, newPositionError(stored, "a key")
	}
	if tieCount == 1 {
		decoded.tieDigest = decoded.getAnchorDigest()
	}
	return decoded, nil
}

// decodeHashes reads the rest of a Position without an extension, and reports whether that is valid.
func (p *keyedPosition) decodeHashes(rest string) bool {
	if len(rest) > maxAnchorBytes && p.tieCount > 1 {
		p.tieDigest, rest = decodeLittleEndian(rest[len(rest)-digestBytes:]), rest[:len(rest)-digestBytes]
	}
	p.anchor, p.anchorBytes = decodeLittleEndian(rest), len(rest)
	return len(rest) <= maxAnchorBytes && (p.tieCount == 0) == (rest == "")
}

func decodeLittleEndian(text string) uint32 {
	var buffer [4]byte
	copy(buffer[:], text)
	return binary.LittleEndian.Uint32(buffer[:])
}

// cutVarint returns the count that starts text, and the bytes after it.
func cutVarint(text string) (count int64, rest string, isValid bool) {
	value, length := binary.Uvarint([]byte(text[:min(len(text), binary.MaxVarintLen64)]))
	if length <= 0 || value > maxTieCount {
		return 0, "", false
	}
	return int64(value), text[length:], true
}

func newPositionError(stored *Continuation, paging string) error {
	return source.Errorf(api.SourceReconfigured, "its position of kind %d is not valid for a source that pages by %s",
		stored.GetKind(), paging)
}

// shortenKeyedPosition returns the Position of stored, which has KindKeyed, with at most detail.
func shortenKeyedPosition(stored *Continuation, detail Detail) string {
	if detail == DetailFull || detail < DetailMinimal && stored.Position[0]&hasExtension == 0 {
		return stored.Position
	}
	decoded, err := decodeKeyedPosition(stored)
	if err != nil {
		return stored.Position
	}
	decoded.shorten(detail)
	return decoded.encode()
}

// KeyedState describes a position in a stream with a key, for the conversion of other formats.
type KeyedState struct {
	// Key is FirstKey or LastKey for a position among the rows without a key that lead or end the stream.
	Key Key
	// TieCount rows with Key were consumed. TieDigest is the sum of the low 24 bits of their hashes, or zero if
	// unknown.
	TieCount  int64
	TieDigest uint32
	// AnchorHash holds the low AnchorWidth bits, at least 8, of the hash of the last of them. LastID is its id, or
	// empty.
	AnchorHash  uint64
	AnchorWidth int
	LastID      string
	// BreaksOrderByValue and BreaksBytewiseOrder name the declared orders of ids that some ties have not kept.
	BreaksOrderByValue, BreaksBytewiseOrder bool
	// MarksTies marks the remaining ties, or with MarksEndAtAnchor those up to the row with EarlierAnchorDigest, which
	// is marked in any case unless it is zero. RestartCount counts the times that the ties were delivered again.
	MarksTies, MarksEndAtAnchor bool
	EarlierAnchorDigest         uint32
	RestartCount                int64
	// MarksNullRows marks the rows without a key that end the stream. HasNoTail is true if there are known to be none.
	MarksNullRows, HasNoTail bool
	IsRangeLoose             bool
}

// NullRowState says what a converted position knows about its rows without a key. Continuations store these values.
type NullRowState uint8

// The states.
const (
	NullRowsAsDeclared NullRowState = iota
	// NullRowsPassed means that none of them ends the stream, and NullRowsOwed that none of them was in a range so far.
	NullRowsPassed
	NullRowsOwed
)

// WithNullRows returns c with state, if c has KindKeyed or only a key.
func (c Continuation) WithNullRows(state NullRowState) Continuation {
	decoded, err := decodeKeyedPosition(&c)
	if err != nil || state == NullRowsAsDeclared {
		return c
	}
	if decoded.tail, decoded.owesNullRows = tailAbsent, state == NullRowsOwed; decoded.owesNullRows {
		decoded.tail = tailPresent
	}
	c.Position = decoded.encode()
	return c
}

// NewContinuation returns the continuation of s, which has no Hint.
func (s *KeyedState) NewContinuation() Continuation {
	converted := s.getPosition()
	return Continuation{Key: s.Key, Position: converted.encode()}
}

func (s *KeyedState) getPosition() keyedPosition {
	converted := keyedPosition{
		key:         s.Key,
		tieCount:    s.TieCount,
		tieDigest:   s.TieDigest,
		lastID:      s.LastID,
		prefersID:   len(s.LastID) <= maxPreferredIDBytes,
		anchor:      uint32(s.AnchorHash),
		anchorBytes: min(max(s.AnchorWidth/8, 1), maxAnchorBytes),
		repeats: tieRepeats{
			marksTies: s.MarksTies, endsAtAnchor: s.MarksEndAtAnchor, anchorDigest: s.EarlierAnchorDigest,
			restartCount: min(s.RestartCount, maxRestartCount),
		},
		streamState: streamState{marksNullRows: s.MarksNullRows, isRangeLoose: s.IsRangeLoose},
	}
	if s.LastID != "" {
		converted.setAnchor(&ScannedRow{ID: s.LastID, Hash: xxh3.HashString(s.LastID)})
	}
	if converted.anchorBytes < 2 { // The length of a Position tells a digest from an anchor.
		converted.tieDigest = unknownDigest
	}
	if s.BreaksOrderByValue {
		converted.brokenOrders |= tieOrderByValue
	}
	if s.BreaksBytewiseOrder {
		converted.brokenOrders |= tieOrderBytewise
	}
	if s.HasNoTail {
		converted.tail = tailAbsent
	}
	return converted
}
