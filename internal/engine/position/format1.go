package position

import "github.com/fedsearch/fedsearch/internal/base/bitstream"

// Tokens of format 1, and the gateway cursors inside them, hold a row count and hashes.

// NewFormat1Position returns the position after rowCount rows, of which no order is known.
func NewFormat1Position(rowCount int64) Position {
	position := Position{RowCount: rowCount, Proof: Proof{TieCount: rowCount}, Hint: Hint{Skip: rowCount}}
	if rowCount > 1 {
		position.BrokenTrends = AllTrends
	}
	return position
}

// ReadFormat1Anchor reads the low hashWidth bits of the anchor's hash.
func (p *Position) ReadFormat1Anchor(reader *bitstream.Reader, hashWidth int) {
	p.Anchor = Signature{Bits: reader.ReadBits(hashWidth), Known: 1<<(hashWidth/4) - 1}
}

// ReadFormat1Guard reads hashCount hashes, of which only the anchor's is still used, and Detectors.Extreme.
func (p *Position) ReadFormat1Guard(reader *bitstream.Reader, hashWidth, hashCount int) {
	p.ReadFormat1Anchor(reader, hashWidth)
	for range hashCount - 1 {
		reader.ReadBits(hashWidth)
	}
	shift := 0
	if hashWidth == 12 {
		shift = ShortRankShift
	}
	p.Detectors.Extreme = uint32(reader.ReadBits(32-shift) << shift)
}
