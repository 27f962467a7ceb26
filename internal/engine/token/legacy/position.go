package legacy

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// position is what a conversion uses of the point in a stream that a token or a gateway's cursor holds.
type position struct {
	// rowCount counts the rows that the walk has consumed, and tieCount those with key. A stream without keys is one
	// run of ties. tieDigest is the sum of their hashes, or zero.
	rowCount, tieCount int64
	key                iterator.Key
	tieDigest          uint32
	// anchor identifies the last tie. lastID is its id, or empty.
	anchor signature
	lastID string
	// brokenTrends holds the orders that some ties have not kept.
	brokenTrends uint8
	tail         tailState
	// nullRows is what a conversion keeps of tail.
	nullRows iterator.NullRowState
	// marksInferredRows is true once the keys that were inferred for the rows without one may have changed.
	marksInferredRows bool
	repeats           repeats
	// maxRank, history and the hashes of the neighbors are the detectors of a stream without an order. Each may be
	// zero.
	maxRank                          uint32
	history                          []byte
	predecessor, successor, firstRow uint32

	// hint is nil if the position has none, or was being sought again.
	hint         *hint
	isRangeLoose bool
	spacing      float64
}

// repeats says which of the following ties may have been consumed before the position was moved back.
type repeats struct {
	// rowCount is positive if some of them are marked.
	rowCount int64
	// anchorDigest is that of an earlier anchor, which is marked wherever it comes.
	anchorDigest uint32
	endsAtAnchor bool
	restartCount int64
}

// hint is a cursor of the range from origin up to bound, and the number of rows from there to the position.
type hint struct {
	origin, bound iterator.Key
	cursor        source.Cursor
	skipCount     int64
}

// tailState says whether rows without a key end a stream.
type tailState uint8

const (
	tailUnknown tailState = iota
	tailAbsent
	tailPresent
	// tailAmbiguous means that no row of the order "oldest" has a time.
	tailAmbiguous
)

// The details of a position, in ascending order of size.
const (
	detailMinimal = iota
	detailGuarded
	detailHinted
	detailFull
)

// The bits of position.brokenTrends. Two more belong to times.
const (
	idsRise = 1 << iota
	idBytesRise
	idsFall
	idBytesFall

	idTrends, allTrends = 1<<4 - 1, 1<<6 - 1
)

const (
	detailWidth, tailWidth, trendsWidth = 2, 2, 6
	digestWidth, neighborWidth          = 24, 16
	digestMask                          = 1<<digestWidth - 1
	keyedAnchorNibbles                  = 0x007f
	maxRestartCount, maxStallLength     = 255, 1 << 20
)

// readPosition reads a position of format 2 or later into target, which has its rowCount.
func (r *bitReader) readPosition(method *iterator.Method, target *position) {
	detail := r.readInt(detailWidth)
	if r.version == 2 {
		r.readFormat2Position(method, target, detail)
		return
	}
	if method.HasKey {
		r.readKeyedProof(method, target, detail)
	} else {
		r.readKeylessProof(method, target, detail)
	}
	if detail >= detailGuarded && method.Class == iterator.ClassSeekable {
		const maxSplitDebt = 255
		r.readRangeEstimates(target)
		r.ReadCount(maxSplitDebt)
	}
	if detail == detailFull {
		const shortReplyCountdownWidth = 5
		r.readOptional(shortReplyCountdownWidth)
	}
	if detail >= detailHinted && r.ReadBool() {
		r.readHint(method, target, detail)
	}
}

func (r *bitReader) readRangeEstimates(target *position) {
	const width, shift, offset = 12, 46, 1023<<6 - 1
	target.isRangeLoose = r.ReadBool()
	if code := r.ReadBits(width); code > 0 {
		target.spacing = math.Float64frombits((code + offset) << shift)
	}
}

func (r *bitReader) readKeyedProof(method *iterator.Method, target *position, detail int) {
	target.key, target.tail, target.tieCount = r.readKey(), tailState(r.ReadBits(tailWidth)), r.readTieCount()
	switch {
	case detail == detailMinimal || r.version < 4:
	case target.key == iterator.LastKey:
		r.readKey() // The least key of which no row was consumed.
	case target.tail == tailAbsent:
		r.readOptional(neighborWidth) // The last row that leads the stream without a key.
	}
	if r.ReadBool() {
		r.readKeyedRepeats(target, detail)
	}
	r.readTrends(target, detail)
	if target.tieCount > 0 {
		r.readKeyedAnchor(method, target, detail)
	}
}

func (r *bitReader) readTieCount() int64 {
	if r.ReadBool() {
		return 1
	}
	return r.readRowCount()
}

func (r *bitReader) readKeyedRepeats(target *position, detail int) {
	if r.version >= 4 {
		r.ReadBool() // Whether a row with an inferred key was consumed.
		target.marksInferredRows = r.ReadBool()
		r.ReadBool() // Whether such rows lead the ties.
	}
	target.repeats.restartCount = r.ReadCount(maxRestartCount)
	if detail == detailMinimal || r.ReadBool() {
		target.repeats.rowCount = maxCount
	}
	if detail > detailMinimal {
		target.repeats.anchorDigest, target.repeats.endsAtAnchor = r.readOptional(digestWidth), r.ReadBool()
	}
}

func (r *bitReader) readKeyedAnchor(method *iterator.Method, target *position, detail int) {
	const firstEpochLength = 32
	mayHaveID := detail == detailFull || detail > detailMinimal && method.Class == iterator.ClassSeekable
	if !mayHaveID || target.brokenTrends == allTrends || !r.readLastID(target) {
		target.anchor = r.readNibbles(keyedAnchorNibbles)
	}
	switch {
	case target.tieCount == 1:
		target.tieDigest = uint32(target.anchor.bits) & digestMask
	case detail > detailMinimal:
		target.tieDigest = uint32(r.ReadBits(digestWidth))
		if r.version >= 4 {
			r.ReadBool() // Whether a replay has compared the ties with the digest.
		}
		if target.tieCount > firstEpochLength && r.ReadBool() {
			target.maxRank = r.readRank()
		}
	}
}

// readLastID reads the id of the anchor, and reports whether there is one.
func (r *bitReader) readLastID(target *position) bool {
	if !r.ReadBool() {
		return false
	}
	target.setLastID(cursorpack.Read(r.Reader))
	return true
}

func (p *position) setLastID(id string) { p.lastID, p.anchor = id, newSignature(xxh3.HashString(id)) }

func (r *bitReader) readTrends(target *position, detail int) {
	if r.ReadBool() {
		target.brokenTrends = allTrends
	} else if detail > detailMinimal {
		target.brokenTrends = uint8(r.ReadBits(trendsWidth))
	}
}

func (r *bitReader) readRank() uint32 {
	const shortRankShift = 8
	if r.isRankShort {
		return uint32(r.ReadBits(32-shortRankShift)) << shortRankShift
	}
	return uint32(r.ReadBits(32))
}

func (r *bitReader) readKeylessProof(method *iterator.Method, target *position, detail int) {
	const maxRereadTies, minWideSuccessorTies = 1000, 256
	r.readKeylessAnchor(method, target, detail)
	mayHaveDigest := detail == detailGuarded || detail == detailFull && target.tieCount <= maxRereadTies
	if mayHaveDigest && method.Class != iterator.ClassUnordered && target.tieCount > 1 && r.version >= 4 {
		target.tieDigest = r.readOptional(digestWidth)
	}
	if detail == detailMinimal || method.Class == iterator.ClassKeyset {
		target.discardTrends()
		return
	}
	target.repeats.anchorDigest = r.readOptional(digestWidth)
	r.readTrends(target, detail)
	r.readDetectors(method, target)
	if detail == detailFull && method.Class == iterator.ClassUnordered && r.ReadBool() {
		target.successor = uint32(r.ReadBits(neighborWidth))
		if target.tieCount >= minWideSuccessorTies && r.version >= 4 {
			r.ReadBits(neighborWidth)
		}
	}
}

// discardTrends records that nothing is known about the order of the consumed rows.
func (p *position) discardTrends() {
	if p.tieCount > 1 {
		p.brokenTrends = allTrends
	}
}

// readKeylessAnchor reads the counts, the marks and the anchor of a stream without keys.
func (r *bitReader) readKeylessAnchor(method *iterator.Method, target *position, detail int) {
	target.tieCount = target.rowCount
	if r.ReadBool() {
		target.repeats.rowCount, target.tieCount = r.ReadCount(maxCount), r.ReadCount(maxCount)
	}
	if target.tieCount == 0 {
		return
	}
	isUnordered := method.Class == iterator.ClassUnordered
	needsID := method.IsOrderedByID() || isUnordered && method.HasStableCursors() && !r.isRankShort
	hasID := (detail == detailFull || detail == detailHinted && needsID) && r.readLastID(target)
	if !hasID || isUnordered {
		target.anchor = r.readSignature(r.anchorNibbles)
	}
}

func (r *bitReader) readDetectors(method *iterator.Method, target *position) {
	if target.tieCount <= 1 {
		target.firstRow = uint32(uint16(target.anchor.bits))
		return
	}
	hasNeighbors := method.Class == iterator.ClassUnordered && !r.isRankShort
	if hasNeighbors && !method.HasStableCursors() {
		target.predecessor = uint32(r.ReadBits(neighborWidth))
	}
	if target.brokenTrends&idTrends != idTrends {
		return
	}
	target.maxRank = r.readRank()
	if hasNeighbors && r.version >= 4 {
		target.firstRow = uint32(r.ReadBits(neighborWidth))
	}
}

// progress describes the replies since the last consumed row.
type progress struct{ isStalled, skipsEmptyReplies, isReplaying bool }

func (r *bitReader) readHint(method *iterator.Method, target *position, detail int) {
	var decoded hint
	var made progress
	if method.Class == iterator.ClassSeekable {
		decoded.origin, decoded.bound = r.readKey(), r.readKey()
	}
	if r.ReadBool() {
		made = r.readProgress()
	}
	hasIndexOnly := method.IsAddressable() && !made.isStalled && !made.isReplaying
	r.readCursorAndSkip(method, &decoded, target.rowCount, hasIndexOnly)
	if !hasIndexOnly && (made.skipsEmptyReplies || detail == detailFull && !made.isReplaying) {
		if next := r.readCursor(); next.Valid { // It only saves requests.
			r.ReadCount(maxCount)
		}
	}
	target.setHint(decoded, made)
}

// readCursorAndSkip gives a hint of an addressable stream no cursor, and the index of the row as its skipCount.
func (r *bitReader) readCursorAndSkip(method *iterator.Method, target *hint, rowCount int64, hasIndexOnly bool) {
	switch {
	case hasIndexOnly:
		target.skipCount = rowCount
	case method.IsAddressable():
		target.skipCount = r.ReadCount(maxCount)
	default:
		target.cursor = r.readCursor()
	}
	target.skipCount += r.readSigned()
}

// setHint leaves out the hint of a replay, whose cursor may lie on either side of the position.
func (p *position) setHint(decoded hint, made progress) {
	if !made.isReplaying && decoded.skipCount >= 0 && decoded.skipCount <= maxCount {
		p.hint = &decoded
	}
}

// readStall skips the state of a search for a cycle of replies, and reports whether there is one.
func (r *bitReader) readStall() bool {
	const hashWidth = 40
	isStalled := r.ReadCount(maxStallLength) > 0
	if isStalled {
		r.ReadBits(hashWidth)
	}
	return isStalled
}

// skipCandidate skips the row that a detector has taken for a repeat.
func (r *bitReader) skipCandidate() {
	const resultWidth, hashWidth = 2, 32
	if r.ReadBits(resultWidth) != 0 {
		r.ReadBits(hashWidth)
	}
}

// skipPassedTies skips the flags, the count and the digest of the rows that a replay has passed.
func (r *bitReader) skipPassedTies(flagCount int) {
	r.ReadBits(flagCount)
	r.readSized()
	r.readOptional(digestWidth)
}

func (r *bitReader) readProgress() progress {
	made := progress{isStalled: r.readStall(), skipsEmptyReplies: r.ReadBool()}
	r.skipCandidate()
	if made.isReplaying = r.ReadBool(); made.isReplaying {
		flagCount := 4
		if r.version >= 4 {
			flagCount++
		}
		r.skipPassedTies(flagCount)
		r.ReadCount(maxCount) // The shift of a moved anchor.
	}
	return made
}
