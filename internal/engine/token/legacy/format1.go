package legacy

import (
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A position of format 1 is a count of rows and some hashes. Only an id can order its stream.

// format1Level says how many hashes a position holds, and how many bits of each.
type format1Level struct{ hashWidth, hashCount int }

var format1Levels = []format1Level{{32, 4}, {24, 4}, {20, 4}, {16, 4}, {16, 4}, {12, 4}, {12, 3}}

// format1AnchorLength is the number of fingerprints that end a history and belong to its anchor.
const format1AnchorLength = 4

// assignFormat1Method derives the method of planned, but for the class of a keyset.
func assignFormat1Method(planned *plan.Source, order source.Order) {
	method := &planned.Method
	method.Order, planned.KeyRules = order, source.KeyRulesFormat1
	if order != source.OrderSource {
		method.Ordering = plan.GetTimeOrdering(order)
	} else if planned.MaxIDBytes > 0 {
		method.Class, method.Ordering = iterator.ClassOrdered, source.Ordering{Field: source.IDField}
	}
}

func (r *bitReader) readFormat1Anchor(hashWidth int) signature {
	return signature{bits: r.ReadBits(hashWidth), nibbles: 1<<(hashWidth/4) - 1}
}

// readFormat1Guard reads the hashes, of which only the anchor's is used, and the greatest rank.
func (r *bitReader) readFormat1Guard(target *position, selected format1Level) {
	target.anchor = r.readFormat1Anchor(selected.hashWidth)
	for range selected.hashCount - 1 {
		r.ReadBits(selected.hashWidth)
	}
	r.isRankShort = selected.hashWidth == 12
	target.maxRank = r.readRank()
}

// readFormat1Position reads a position of a token into target, which has its rowCount.
func (r *stateReader) readFormat1Position(planned *plan.Source, target *position) (isRecovering bool) {
	target.tieCount = target.rowCount
	target.discardTrends()
	if isReduced := r.ReadBool(); isReduced {
		target.anchor = r.readFormat1Anchor(r.format1Level.hashWidth * int(min(target.rowCount, 1)))
		return false
	}
	if planned.MaxIDBytes == 0 || !r.readLastID(target) {
		r.readFormat1Guard(target, r.format1Level)
	}
	if planned.Method.IsAddressable() {
		return false
	}
	isRecovering = r.ReadBool()
	if r.ReadBool() {
		target.hint = r.readFormat1Hint()
	}
	return isRecovering
}

func (r *stateReader) readFormat1Hint() *hint {
	const shortSkipWidth, emptyRunWidth = 5, 48
	decoded := &hint{cursor: source.NewCursor(cursorpack.Read(r.Reader))}
	if r.ReadBool() {
		width := shortSkipWidth
		if isLong := r.ReadBool(); isLong {
			width = r.rowCountWidth
		}
		decoded.skipCount = int64(r.ReadBits(width))
	}
	if hasEmptyRun := r.ReadBool(); hasEmptyRun {
		r.ReadCount(maxStallLength)
		r.ReadBits(emptyRunWidth)
	}
	return decoded
}

// readFormat1History reads a history, whose last fingerprints are the nibbles 8 to 11 of the anchor's hash.
func (r *bitReader) readFormat1History(target *position, length int64) {
	if r.ReadBool() {
		length = r.ReadCount(length)
	}
	history := r.readFingerprints(length)
	for index := max(len(history)-format1AnchorLength, 0); index < len(history); index++ {
		nibble := 12 - len(history) + index
		target.anchor.bits |= uint64(history[index]) << (4 * nibble)
		target.anchor.nibbles |= 1 << nibble
	}
	target.history = history[:max(len(history)-format1AnchorLength+1, 0)]
}
