package position

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/source"
)

// Demand says how far a stream reads. Its counts start at the stream's start position.
type Demand struct {
	// MinRows rows are read in any case.
	MinRows int64
	// MinMatches extends the read up to MaxRows rows while fewer rows than this have matched.
	MinMatches, MaxRows int64
	// ConsumedRows is the number of rows that the reader will probably consume. An opaque cursor is sought just before
	// the last of them.
	ConsumedRows int64
}

// Match is a row that passed the residual filter.
type Match struct {
	// Index is the number of rows before this one in its batch.
	Index     int
	ID        string
	Fields    []byte
	MayRepeat bool
	// Locator is source.Row.Locator.
	Locator string
}

// Rows holds what positions need of consecutive rows, matching or not. A slice that a stream does not use is nil.
type Rows struct {
	Hashes        []uint64
	ContentHashes []uint16
	Keys          []Key
	IDs           []string
	// Cursors holds the cursor after each row.
	Cursors []string
}

// Slice returns the rows from start to end.
func (r Rows) Slice(start, end int) Rows {
	return Rows{
		Hashes: r.Hashes[start:end], ContentHashes: sliceUnlessNil(r.ContentHashes, start, end), Keys: sliceUnlessNil(r.Keys, start, end),
		IDs: sliceUnlessNil(r.IDs, start, end), Cursors: sliceUnlessNil(r.Cursors, start, end),
	}
}

func sliceUnlessNil[T any](values []T, start, end int) []T {
	if values == nil {
		return nil
	}
	return values[start:end]
}

// GetSignature returns the signature of the row at index.
func (r *Rows) GetSignature(index int) Signature {
	if r.ContentHashes == nil {
		return NewSignature(r.Hashes[index], 0)
	}
	return NewSignature(r.Hashes[index], r.ContentHashes[index])
}

// DescribeKey returns the key of the row at index, and how many rows within a short distance have it.
func (r *Rows) DescribeKey(index int) (key Key, tieCount int) {
	const maxDistance = 4
	if r.Keys == nil {
		return Key{}, 0
	}
	for _, other := range r.Keys[max(index-maxDistance, 0):min(index+maxDistance+1, len(r.Keys))] {
		if other == r.Keys[index] {
			tieCount++
		}
	}
	return r.Keys[index], tieCount
}

// SetAnchor makes the row at index the anchor of position.
func (r *Rows) SetAnchor(position *Position, index int) {
	position.Anchor = r.GetSignature(index)
	if r.IDs != nil {
		position.LastID = r.IDs[index]
	}
	if r.Keys != nil {
		position.Key = r.Keys[index]
	}
}

// AddToDigest returns digest with hashes added.
func AddToDigest(digest uint32, hashes []uint64) uint32 {
	for _, hash := range hashes {
		digest += uint32(hash)
	}
	return digest & DigestMask
}

// Rules holds what moving a position depends on besides the rows.
type Rules struct {
	Layout
	MaxHistoryLength int
	// MaxRereadTies is the number of ties that a seekable stream reads again rather than keep a cursor.
	MaxRereadTies int64
	// CanSeekTail is true if a filter can select the rows without a key.
	CanSeekTail bool
}

// CanReopen reports whether a range at the key of position is a better way to it than its cursors.
func (r *Rules) CanReopen(position *Position) bool {
	return r.Class == Seekable && !position.Range.IsLoose && !position.IsStalled() && position.TieCount <= r.MaxRereadTies &&
		(position.Key != LastKey || r.CanSeekTail)
}

// Checkpoint is a cursor that lies among the rows of a batch.
type Checkpoint struct {
	Cursor source.Cursor
	// Offset counts the rows between the cursor of Batch.Start and Cursor.
	Offset int64
}

// Batch is the part of one reply that lies after a stream's position. It may hold no rows.
type Batch struct {
	Rows
	Matches []Match
	// Start precedes the first row and holds the cursor of the request. End follows the last row.
	Start, End Position
	Rules      *Rules
	// Checkpoints is in ascending order.
	Checkpoints []Checkpoint
	// IsSearching is true if the stream, or a gateway, is still on its way to the position.
	IsSearching bool
	// IsPipelined is true if the request did not wait for the previous reply.
	IsPipelined bool
	// ByteCount is the memory that is reserved for the batch.
	ByteCount int
}

// CountRows returns the number of rows, whether or not they match.
func (b *Batch) CountRows() int { return len(b.Hashes) }

// GetPosition returns the position to store after the first rowCount rows of the batch.
func (b *Batch) GetPosition(rowCount int) Position {
	return b.Simplify(b.Advance(b.Start, rowCount))
}

// Simplify returns position without the cursors that it does not need.
func (b *Batch) Simplify(position Position) Position {
	if !position.AtEnd && b.Rules.CanReopen(&position) {
		return position.Rewind(b.Rules.Layout)
	}
	return position
}

// Advance returns the position after the first rowCount rows, in time proportional to the rows after earlier, a position of
// the same batch.
func (b *Batch) Advance(earlier Position, rowCount int) Position {
	if rowCount == b.CountRows() {
		return b.End
	}
	return b.ConsumeRows(earlier, rowCount)
}

// ConsumeRows is Advance without End, which may know more than the rows show.
func (b *Batch) ConsumeRows(position Position, rowCount int) Position {
	start := int(position.RowCount - b.Start.RowCount)
	if start == rowCount {
		return position
	}
	position.RowCount += int64(rowCount - start)
	position.MarkedRows = max(position.MarkedRows-int64(rowCount-start), 0)
	if last := rowCount - 1; b.Rules.HasKey && b.Keys[last] != position.Key {
		for start = last; start > 0 && b.Keys[start-1] == b.Keys[last]; {
			start--
		}
		position.TieCount, position.TieDigest, position.MarkedRows, position.ResetCount, position.LostAnchor = 0, 0, 0, 0, 0
		position.Guard = Guard{BrokenTrends: position.Guard.BrokenTrends}
	}
	b.addTies(&position, b.Hashes[start:rowCount])
	b.SetAnchor(&position, rowCount-1)

	position.Hint = b.getHint(rowCount)
	return position
}

// getHint returns the last cursor that is known to be stable or that precedes the anchor, so that a resume reads that
// row again. Only this shows a cursor that hides an offset.
func (b *Batch) getHint(rowCount int) Hint {
	start := &b.Start.Hint
	if b.Cursors != nil {
		return Hint{Origin: start.Origin, Cursor: source.NewCursor(b.Cursors[rowCount-1])}
	}
	skip := start.Skip + int64(rowCount)
	for _, checkpoint := range slices.Backward(b.Checkpoints) {
		if checkpoint.Offset < skip {
			return Hint{Origin: start.Origin, Cursor: checkpoint.Cursor, Skip: skip - checkpoint.Offset, Index: start.Index + checkpoint.Offset}
		}
	}
	return Hint{Origin: start.Origin, Cursor: start.Cursor, Skip: skip, Index: start.Index}
}

func (b *Batch) addTies(position *Position, hashes []uint64) {
	guard := &position.Guard
	guard.Suspect, guard.Stall = Suspect{}, Stall{}
	if b.Rules.HasKey && (position.TieCount == 0 || position.TieDigest != 0) {
		position.TieDigest = AddToDigest(position.TieDigest, hashes)
	}
	if guard.Predecessor = uint16(position.Anchor.Bits); len(hashes) > 1 {
		guard.Predecessor = uint16(hashes[len(hashes)-2])
	}
	historyLength := b.Rules.MaxHistoryLength
	switch {
	case b.Rules.Class == Keyset:
	case guard.HasIDTrend() && b.Rules.Class != Unordered:
		guard.History = ""
	case guard.HasIDTrend():
		guard.History = guard.History.AddRows(hashes, min(historyLength, TrendHistoryLength))
	default:
		guard.History = guard.History.AddRows(hashes, historyLength)
		for index, hash := range hashes {
			guard.AddRank(position.TieCount+int64(index), hash)
		}
	}
	position.TieCount += int64(len(hashes))
}
