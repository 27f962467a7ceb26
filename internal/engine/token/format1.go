package token

import (
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Format 1 is only read. Its walks keep their plan, and so their rows and their order, and continue in tokens of the current format.

// format1Level says how many hashes a token of format 1 holds for each source, and how many bits of each.
type format1Level struct{ hashWidth, hashCount int }

var format1Levels = []format1Level{{32, 4}, {24, 4}, {20, 4}, {16, 4}, {16, 4}, {12, 4}, {12, 3}}

const (
	format1ShortSkipWidth = 5
	format1EmptyRunWidth  = 48
	// format1AnchorLength is the number of fingerprints that end a history and belong to its anchor.
	format1AnchorLength = 4
)

// assignFormat1Method derives the method of planned, in which only an id can be a key.
func assignFormat1Method(planned *plan.Source, order source.Order) {
	method := &planned.Method
	method.Order = order
	if order != source.OrderSource {
		method.Ordering = plan.GetTimeOrdering(order)
	} else if planned.MaxIDBytes > 0 {
		method.Class = position.Ordered
		method.Ordering = source.Ordering{Field: source.IDField}
	}
}

// getFormat1SlotWidth returns the size of a slot, on which the row order depends.
func getFormat1SlotWidth(planned *plan.Source) int {
	const hashWidth, guardWidth, cursorFieldWidth = 24, 104, 37
	width := guardWidth
	if planned.MaxIDBytes > 0 {
		width = 1 + max(width, cursorpack.GetMaxWidth(planned.MaxIDBytes)-hashWidth)
	}
	if !planned.Method.IsAddressable() {
		width += cursorFieldWidth + cursorpack.GetMaxWidth(planned.MaxCursorBytes)
	}
	return width
}

func readFormat1State(codec *bitstream.Codec, walkPlan *plan.Plan, selected format1Level, state *merge.State) {
	decoder, reader := newStateCodec(codec, walkPlan, levels[0]), codec.Reader
	decoder.level.keepsPace = false
	decoder.IsFormat3 = true
	decoder.codeWalk(state)
	for index := range state.Sources {
		planned, current := &walkPlan.Sources[index], &state.Sources[index]
		if !decoder.codeStatus(planned, current) {
			continue
		}
		if walkPlan.Order != api.OrderInterleave {
			decoder.codeBound(current)
		}
		target := &current.Position
		*target = position.NewFormat1Position(target.RowCount)
		if isReduced := reader.ReadBool(); isReduced {
			target.ReadFormat1Anchor(reader, selected.hashWidth*int(min(target.RowCount, 1)))
			continue
		}
		if planned.MaxIDBytes > 0 && reader.ReadBool() {
			target.LastID = cursorpack.Read(reader)
			target.Anchor = position.NewSignature(xxh3.HashString(target.LastID), 0)
		} else {
			target.ReadFormat1Guard(reader, selected.hashWidth, selected.hashCount)
		}
		if !planned.Method.IsAddressable() {
			current.IsRecovering = reader.ReadBool()
			readFormat1Hint(reader, target, decoder.rowCountWidth)
		}
	}
	if reader.IsAtEnd() {
		return
	}
	maxLength := int(reader.ReadCount(position.MaxHistoryLength + format1AnchorLength - 1))
	for index := range state.Sources {
		if current := &state.Sources[index]; current.HasRemainingRows() {
			readFormat1History(reader, &current.Position, maxLength)
		}
	}
}

func readFormat1Hint(reader *bitstream.Reader, target *position.Position, rowCountWidth int) {
	if !reader.ReadBool() {
		return
	}
	target.Hint = position.Hint{Cursor: source.NewCursor(cursorpack.Read(reader))}
	if reader.ReadBool() {
		if isLong := reader.ReadBool(); !isLong {
			rowCountWidth = format1ShortSkipWidth
		}
		target.Hint.Skip = int64(reader.ReadBits(rowCountWidth))
	}
	if hasEmptyRun := reader.ReadBool(); hasEmptyRun {
		reader.ReadCount(position.MaxStallLength)
		reader.ReadBits(format1EmptyRunWidth)
	}
}

// readFormat1History reads a history, whose last fingerprints are the nibbles 8 to 11 of the anchor's hash.
func readFormat1History(reader *bitstream.Reader, target *position.Position, length int) {
	if reader.ReadBool() {
		length = int(reader.ReadCount(int64(length)))
	}
	history := make([]byte, length)
	for index := range history {
		history[index] = byte(reader.ReadBits(position.FingerprintWidth))
		if nibble := 12 - length + index; nibble >= 8 {
			target.Anchor.Bits |= uint64(history[index]) << (4 * nibble)
			target.Anchor.Known |= 1 << nibble
		}
	}
	target.Detectors.History = position.History(history[:max(length-format1AnchorLength+1, 0)])
}
