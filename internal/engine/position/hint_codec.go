package position

import (
	"math"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/source"
)

func (c *Codec) codeRangeEstimates(estimates *Estimates) {
	c.CodeBool(&estimates.IsRangeLoose)
	c.codeSpacing(&estimates.Spacing)
	c.CodeCount(&estimates.SplitDebt, MaxSplitDebt)
}

// codeSpacing writes or reads spacing, rounded to 6 bits of exponent and 6 of mantissa of its float64.
func (c *Codec) codeSpacing(spacing *float64) {
	const width, shift, offset = 12, 46, 1023<<6 - 1
	code := uint16(min(max(int64((math.Float64bits(*spacing)+1<<shift/2)>>shift)-offset, 0), 1<<width-1))
	bitstream.CodeBits(c.Codec, &code, width)
	if code > 0 {
		*spacing = math.Float64frombits((uint64(code) + offset) << shift)
	}
}

func (c *Codec) codeHint(layout Layout, position *Position, detail Detail) {
	hint := &position.Hint
	if layout.Class == Seekable {
		c.CodeKey(&hint.Origin)
		c.CodeKey(&hint.Bound)
	}
	if c.CodeFlag(position.hasProgress()) {
		c.codeProgress(position)
	}
	switch {
	case layout.IsAddressable() && !position.IsStalled():
		c.codeRowIndex(position)
		return
	case layout.IsAddressable():
		c.CodeCount(&hint.Index, MaxCount)
	default:
		c.CodeCursor(&hint.Cursor)
	}
	c.CodeSigned(&hint.Skip)
	if hint.SkipsEmptyReplies || detail == DetailFull && !position.Replay.IsActive {
		c.CodeCursor(&hint.Next)
		if hint.Next.Valid {
			c.CodeCount(&hint.NextOffset, MaxCount)
		}
	}
}

// codeRowIndex writes or reads the hint of an addressable stream as the number of rows before the position.
func (c *Codec) codeRowIndex(position *Position) {
	hint := &position.Hint
	shift := hint.Index + hint.Skip - position.RowCount
	c.CodeSigned(&shift)
	*hint = Hint{Origin: hint.Origin, Bound: hint.Bound, Skip: position.RowCount + shift}
}

// CodeCursor writes or reads cursor.
func (c *Codec) CodeCursor(cursor *source.Cursor) {
	c.CodeBool(&cursor.Valid)
	if cursor.Valid {
		cursorpack.Code(c.Codec, &cursor.Value)
	}
}

func (c *Codec) codeProgress(position *Position) {
	c.codeStall(&position.Hint.Stall)
	c.CodeBool(&position.Hint.SkipsEmptyReplies)
	c.codeCandidate(&position.Detectors.Candidate)
	replay := &position.Replay
	c.CodeBool(&replay.IsActive)
	if !replay.IsActive {
		return
	}
	c.CodeBool(&replay.IsWhole)
	c.CodeBool(&replay.HasPassedValue)
	c.CodeBool(&replay.MustMeetAnchor)
	c.CodeBool(&replay.IsHintAtStart)
	if !c.IsFormat3 {
		c.CodeBool(&replay.HasPassedSuccessor)
	}
	c.CodeSized(&replay.TieCount)
	if c.CodeFlag(replay.TieDigest != 0) {
		bitstream.CodeBits(c.Codec, &replay.TieDigest, digestWidth)
	}
	c.CodeCount(&replay.MovedAnchorShift, MaxCount)
}

func (c *Codec) codeStall(stall *Stall) {
	c.CodeCount(&stall.Length, MaxStallLength)
	if stall.Length > 0 {
		bitstream.CodeBits(c.Codec, &stall.Hash, stallHashWidth)
	}
}

func (c *Codec) codeCandidate(candidate *DuplicateCandidate) {
	bitstream.CodeBits(c.Codec, &candidate.Result, 2)
	if candidate.Result != CheckNone {
		bitstream.CodeBits(c.Codec, &candidate.Hash, 32)
	}
}
