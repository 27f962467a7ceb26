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
	// EndKey, if it has a value, ends the read before MinRows once a row has a greater key.
	EndKey Key
	// IsEndUnlikely defers the request that only the end of the stream needs, so that an end within MinRows takes a further round trip.
	IsEndUnlikely bool
}

// Match is a row that passed the residual filter.
type Match struct {
	// Index is the number of rows before this one in its batch.
	Index     int
	ID        string
	Fields    []byte
	MayRepeat bool
	// IsIrreversible is true if the opposite order does not have the row at the opposite end.
	IsIrreversible bool
	// Locator is source.Row.Locator.
	Locator string
	// Request has returned the row, at ReplyIndex in its reply. The matches of one reply share the pointer.
	Request    *Request
	ReplyIndex int
}

// Request identifies one request of a stream. Origin and Bound are as in Hint.
type Request struct {
	Origin, Bound Key
	Cursor        source.Cursor
	Limit         int
}

// Checkpoint is a cursor that lies Offset rows after the first of some rows. Offset may be negative.
type Checkpoint struct {
	Cursor        source.Cursor
	Offset, Index int64
	// Limit is that of the request that was sent with Cursor, or zero.
	Limit int
}

// Checkpoints holds the cursors of one range, in ascending order.
type Checkpoints struct {
	Origin, Bound Key
	List          []Checkpoint
}

// GetHint returns the hint to the point after rowCount rows, with the last cursor that lies overlapRows before it, or else the
// first cursor.
func (c *Checkpoints) GetHint(rowCount, overlapRows int64) Hint {
	selected := c.List[0]
	for _, checkpoint := range c.List[1:] {
		if checkpoint.Offset <= rowCount-overlapRows {
			selected = checkpoint
		}
	}
	return Hint{Origin: c.Origin, Bound: c.Bound, Cursor: selected.Cursor, Skip: rowCount - selected.Offset, Index: selected.Index}
}

// Batch is the part of one reply that lies after a stream's position. It may hold no rows.
type Batch struct {
	Rows
	Matches []Match
	// MayRepeat is nil, or true for each row that the stream may have consumed before, whether or not it matches.
	MayRepeat []bool
	// UnreadReasons is nil, or has an element for each row.
	UnreadReasons []source.UnreadReason
	// Start precedes the first row, and End follows the last.
	Start, End Position
	Rules      *Rules
	// Checkpoints counts its offsets from the row that lies FirstOffset rows before the first row.
	Checkpoints Checkpoints
	FirstOffset int64
	// IsSearching is true if the stream, or a gateway, is still on its way to the position.
	IsSearching bool
	// IsPipelined is true if the request did not wait for the previous reply.
	IsPipelined bool
	// IsUnverified is true if the stream has a key, and yet nothing proves that no unread row precedes the batch.
	IsUnverified bool
	// BreaksTieOrder is true if the reply has ties that do not follow their ids as the source declares.
	BreaksTieOrder bool
	// ByteCount is the memory that is reserved for the batch.
	ByteCount int
}

// IsMatchlessRoundTrip reports whether the batch has no match, and its request has waited for the previous reply.
func (b *Batch) IsMatchlessRoundTrip() bool { return len(b.Matches) == 0 && !b.IsPipelined }

// CountUnreadRows adds the rows from start to end to counts. It reports false if one of them may have been counted before.
func (b *Batch) CountUnreadRows(counts *source.UnreadCounts, start, end int) (isExact bool) {
	isExact = true
	for index := start; index < min(end, len(b.UnreadReasons)); index++ {
		switch reason := b.UnreadReasons[index]; {
		case reason == 0:
		case b.MayRepeat != nil && b.MayRepeat[index]:
			isExact = false
		default:
			counts[reason]++
		}
	}
	return isExact
}

// GetPosition returns the position to store after the first rowCount rows of the batch.
func (b *Batch) GetPosition(rowCount int) Position {
	return b.Simplify(b.Advance(b.Start, rowCount))
}

// Simplify returns position without the cursors that it does not need.
func (b *Batch) Simplify(position Position) Position {
	if !position.AtEnd && b.Rules.CanReopen(&position) {
		return position.Rewind(b.Rules.Layout)
	}
	if !position.Hint.Cursor.Valid && !position.Hint.Next.Valid {
		position.Hint.Bound = FirstKey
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
	start, last := int(position.RowCount-b.Start.RowCount), rowCount-1
	if start == rowCount {
		return position
	}
	position.RowCount += int64(rowCount - start)
	isFilteredTail := b.Checkpoints.Origin == LastKey // The source has selected these rows as having no value, whatever they show.
	if !position.Inference.HasConsumedRows && b.Rules.HasKey && !isFilteredTail && b.HasInferredKey(start, rowCount) {
		position.Inference.HasConsumedRows = true
		b.recordRunPredecessor(&position.Proof, b.Hashes[start]) // No such row precedes the ties, so any of them can stand in.
	}
	if b.Rules.HasKey && b.Keys[last] != position.Key {
		if position.Key == FirstKey {
			b.recordLeadEnd(&position.Proof)
		}
		start = last
		for start > 0 && b.Keys[start-1] == b.Keys[last] {
			start--
		}
		if start > 0 {
			b.SetAnchor(&position.Proof, start-1)
			position.TieCount = 1
		}
		previous := position.Proof
		position.Proof = position.resetTies(b.Keys[last])
		if previous.TieCount > 0 {
			b.recordRunPredecessor(&position.Proof, previous.Anchor.Bits)
		}
		position.Detectors = Detectors{}
	}
	ties := b.Hashes[start:rowCount]
	b.updateDetectors(&position, ties, b.Hashes[rowCount:])
	if b.Rules.Class != Unordered && (position.TieCount == 0 || position.TieDigest != UnknownDigest) {
		position.TieDigest = AddToDigest(position.TieDigest, ties...)
	}
	position.TieCount += int64(len(ties))
	position.IsRunChecked = false
	position.Repeats.consumeRows(ties)
	b.SetAnchor(&position.Proof, last)
	position.Replay = Replay{}
	position.Hint = b.getHint(&position.Proof, rowCount)
	return position
}

// recordRunPredecessor makes the consumed row with hash the earlier anchor of proof, if its ties have no order and a consumed row has an
// inferred key. Any other such row that directly precedes the ties may then be an unread one that has passed them.
func (b *Batch) recordRunPredecessor(proof *Proof, hash uint64) {
	if proof.Inference.HasConsumedRows && proof.Key.HasValue() && !b.Rules.OrdersTies(proof) && proof.Repeats == (Repeats{}) {
		proof.Repeats.AnchorDigest = AddToDigest(0, hash)
	}
}

// recordLeadEnd sets the LeadEnd of proof, whose key is FirstKey. A later row of the batch has another key.
func (b *Batch) recordLeadEnd(proof *Proof) {
	if end := slices.IndexFunc(b.Keys, func(key Key) bool { return key != FirstKey }); end > 0 {
		proof.LeadEnd = uint16(b.Hashes[end-1])
	} else if proof.TieCount > 0 {
		proof.LeadEnd = uint16(proof.Anchor.Bits)
	}
}

// getHint returns the last cursor that is stable, or from which a resume reads enough consumed rows again. Only these show a
// cursor that hides an offset.
func (b *Batch) getHint(proof *Proof, rowCount int) Hint {
	if b.Cursors != nil {
		return Hint{Origin: b.Checkpoints.Origin, Bound: b.Checkpoints.Bound, Cursor: source.NewCursor(b.Cursors[rowCount-1])}
	}
	return b.Checkpoints.GetHint(b.FirstOffset+int64(rowCount), b.Rules.CountOverlapRows(proof))
}

// updateDetectors records ties, which follow position and precede following.
func (b *Batch) updateDetectors(position *Position, ties, following []uint64) {
	detectors, isUnordered := &position.Detectors, b.Rules.Class == Unordered
	if isUnordered && !position.HasIDTrend() || b.Rules.HasKey && !b.Rules.OrdersTies(&position.Proof) {
		for index, hash := range ties {
			if detectors.AddRank(position.TieCount+int64(index), hash) && isUnordered && position.Repeats.MarksAllRows() {
				position.Repeats.AnchorDigest = AddToDigest(0, hash) // A third occurrence of this row counts as a cycle.
			}
		}
	}
	if !isUnordered {
		return
	}
	if position.TieCount == 0 {
		detectors.FirstRow = uint16(ties[0])
	}
	detectors.Candidate = DuplicateCandidate{}
	detectors.Predecessor = uint16(position.Anchor.Bits)
	if len(ties) > 1 {
		detectors.Predecessor = uint16(ties[len(ties)-2])
	}
	detectors.Successor, detectors.SuccessorHighBits = 0, 0
	if len(following) > 0 {
		detectors.Successor = uint16(following[0])
		if position.TieCount+int64(len(ties)) >= minWideSuccessorTies {
			detectors.SuccessorHighBits = uint16(following[0] >> neighborWidth)
		}
	}
	historyLength := b.Rules.MaxHistoryLength
	if position.HasIDTrend() {
		historyLength = min(historyLength, TrendHistoryLength)
	}
	detectors.History = detectors.History.AddRows(ties, historyLength)
}
