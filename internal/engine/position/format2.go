package position

import "github.com/fedsearch/fedsearch/internal/base/bitstream"

// ReadFormat2 reads a position of token format 2, or of a gateway cursor inside such a token, into position, which holds its
// RowCount. A search that was in progress starts again.
func (c *Codec) ReadFormat2(layout Layout, position *Position) {
	detail := Detail(c.Reader.ReadBits(detailWidth))
	if layout.HasKey {
		c.readFormat2Ties(layout, position, detail)
	} else {
		c.codeKeylessCounts(position)
		if position.TieCount > 0 {
			c.codeKeylessAnchor(layout, &position.Proof, detail)
		}
	}
	if detail >= DetailGuarded && layout.Class != Keyset {
		c.readFormat2Guard(layout, position)
	} else if position.TieCount > 1 && !layout.HasKey {
		position.BrokenTrends = AllTrends
	}
	if detail >= DetailHinted && c.Reader.ReadBool() {
		c.readFormat2Hint(layout, position, detail)
	} else {
		*position = position.Rewind(layout)
	}
}

func (c *Codec) readFormat2Ties(layout Layout, position *Position, detail Detail) {
	const restartCountWidth = 2
	c.CodeKey(&position.Key)
	if c.Reader.ReadBool() {
		position.Repeats = Repeats{RowCount: MaxCount, RestartCount: int64(c.Reader.ReadBits(restartCountWidth))}
	}
	c.codeTieCount(&position.TieCount)
	maxIDLength := 0
	if detail == DetailFull || detail > DetailMinimal && layout.Class == Seekable {
		maxIDLength = maxShortIDLength // A reader only needs to know that there can be an id.
	}
	if position.TieCount > 0 && !c.codeLastID(&position.Proof, maxIDLength) {
		c.codeSignature(&position.Anchor, keyedAnchorNibbles)
	}
	bitstream.CodeBits(c.Codec, &position.Tail, tailWidth)
	if position.TieCount == 1 {
		position.TieDigest = AddToDigest(0, position.Anchor.Bits)
	}
}

func (c *Codec) readFormat2Guard(layout Layout, position *Position) {
	const shortRepliesWidth, lastReplyWasShort = 2, 2
	c.codeEarlierAnchor(&position.Repeats)
	if layout.HasKey && position.TieCount > 1 {
		bitstream.CodeBits(c.Codec, &position.TieDigest, digestWidth)
	}
	if layout.Class == Seekable {
		c.CodeBool(&position.Estimates.IsRangeLoose)
		c.codeSpacing(&position.Estimates.Spacing)
		if c.Reader.ReadBits(shortRepliesWidth) == lastReplyWasShort {
			c.Reader.ReadCount(MaxCount) // The length of that reply.
			position.Estimates.ShortReplyCountdown = MaxShortReplyCountdown
		}
	}
	c.codeTrends(&position.BrokenTrends, DetailGuarded)
	c.codeDetectors(layout, position)
}

func (c *Codec) readFormat2Hint(layout Layout, position *Position, detail Detail) {
	hint := &position.Hint
	if layout.Class == Seekable {
		c.CodeKey(&hint.Origin)
	}
	if c.Reader.ReadBool() {
		c.readFormat2Progress(position)
		detail = DetailFull
	}
	switch {
	case layout.IsAddressable() && !position.Replay.IsActive:
		c.codeRowIndex(position)
		return
	case layout.IsAddressable():
		c.CodeCount(&hint.Index, MaxCount)
	default:
		c.CodeCursor(&hint.Cursor)
		if detail == DetailFull {
			c.CodeCursor(&hint.Next)
		}
	}
	c.CodeSigned(&hint.Skip)
	if hint.Next.Valid {
		hint.NextOffset = hint.Skip
	}
	if replay := position.Replay; replay.IsActive {
		*position = position.Rewind(layout)
		position.Replay = replay
	}
}

func (c *Codec) readFormat2Progress(position *Position) {
	const flagsWidth, recentLength = 3, 12
	var stall Stall
	c.codeStall(&stall)
	if stall.Length > 0 {
		c.Reader.ReadBool()
	}
	c.codeCandidate(&position.Detectors.Candidate)
	if !c.Reader.ReadBool() {
		return
	}
	// The flags, the count, the digest and the fingerprints describe the rows that the search has passed.
	c.Reader.ReadBits(flagsWidth)
	c.CodeSized(new(int64))
	if c.Reader.ReadBool() {
		c.Reader.ReadBits(digestWidth)
	}
	c.CodeHistory(new(History), recentLength, false)
	position.Replay = Replay{IsActive: true, IsWhole: true}
	c.CodeBool(&position.Replay.IsHintAtStart)
	c.CodeCount(&position.Replay.MovedAnchorShift, MaxCount)
}
