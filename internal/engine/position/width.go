package position

import (
	"math/bits"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
)

// Sizing is an assumption about a position, from which a bound on the width of its encoding follows. The row order of a
// walk that defers sources depends on these bounds, so they are frozen.
type Sizing struct {
	Precision
	// CountWidth bounds the bits of a tie count, KeyWidth those of a key's difference, and SkipWidth those that a Skip takes.
	CountWidth, KeyWidth, SkipWidth int
}

// GetMinimalWidth returns the bits that Codec.Code takes with DetailMinimal, unless rows are marked or were restarted, or a
// position without a key has a TieCount other than its RowCount.
func (s Sizing) GetMinimalWidth(layout Layout) int {
	const flagWidth = 2
	if !layout.HasKey {
		return detailWidth + flagWidth + 4*bits.OnesCount16(s.AnchorNibbles)
	}
	keyWidth, tieWidth := keyFormWidth+bitstream.SizeWidth+s.KeyWidth, 1+bitstream.SizeWidth+s.CountWidth
	return detailWidth + flagWidth + keyWidth + tieWidth + 4*bits.OnesCount16(keyedAnchorNibbles) + tailWidth
}

// GetHintedWidth returns the bits that Codec.Code takes with DetailHinted, unless the position is also stalled.
// maxIDBytes is zero unless the stream is ordered by id.
func (s Sizing) GetHintedWidth(layout Layout, maxCursorBytes, maxIDBytes int) int {
	const flagWidth = 3
	width := s.GetMinimalWidth(layout) + flagWidth + s.SkipWidth
	if !layout.IsAddressable() {
		width += 1 + cursorpack.GetMaxWidth(maxCursorBytes)
	}
	rankWidth := 32
	if s.IsRankShort {
		rankWidth -= ShortRankShift
	} else if layout.Class == Unordered {
		width += neighborWidth
	}
	switch {
	case layout.Class == Keyset:
		return width
	case maxIDBytes > 0:
		return width + 1 + trendsWidth + max(cursorpack.GetMaxWidth(maxIDBytes)-4*bits.OnesCount16(s.AnchorNibbles), 1)
	case layout.HasKey:
		return width + 1 + trendsWidth + max(digestWidth, rankWidth)
	}
	return width + 1 + trendsWidth + rankWidth
}
