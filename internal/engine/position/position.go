// Package position defines a point in a source's stream, the batches of rows that move it, and its encoding.
//
// A position has a Proof, which says which rows were consumed. Its Hint and its Estimates only say how to get there cheaply,
// so they may be stale, expire or be dropped. That costs requests and never a row.
package position

import "github.com/fedsearch/fedsearch/internal/source"

// Class says what proves that a row was consumed. Tokens store these values.
type Class uint8

// The classes of a stream.
const (
	// Unordered streams have no key. The last row consumed, the anchor, is read again.
	Unordered Class = iota
	// Ordered streams have a key or ordered ids, and are reached by a cursor.
	Ordered
	// Seekable streams have a key and apply a range on it.
	Seekable
	// Keyset streams have a connector that pages by key and checks it.
	Keyset
)

// String returns the name that users see, to whom a keyset is one way to seek.
func (c Class) String() string { return [...]string{"unordered", "ordered", "seekable", "seekable"}[c] }

// Layout says which fields the positions of a stream use.
type Layout struct {
	Class Class
	// HasKey is true if positions hold a Key. Otherwise the whole stream is one run of ties.
	HasKey     bool
	CursorType source.CursorType
}

// IsAddressable reports whether a cursor can be computed from a row index.
func (l Layout) IsAddressable() bool {
	return l.CursorType == source.CursorOffset || l.CursorType == source.CursorPageNumber
}

// HasStableCursors reports whether a cursor stays between the same rows when others are inserted or deleted.
func (l Layout) HasStableCursors() bool { return l.CursorType == source.CursorKeyset }

// IsOrderedByID reports whether the ids alone order the stream. A keyword that orders it is prefixed to them.
func (l Layout) IsOrderedByID() bool { return l.Class == Ordered && !l.HasKey }

// Position is a point between two rows of a stream. The zero value is the start.
type Position struct {
	// RowCount counts the rows consumed, whether or not they matched. Changes in the source never alter it.
	RowCount int64
	// AtEnd is true if no row follows. No other field but RowCount then has a meaning.
	AtEnd bool

	Proof
	Detectors Detectors
	Replay    Replay

	Hint      Hint
	Estimates Estimates
}

// Hint leads to a position.
type Hint struct {
	// Origin and Bound are the range of keys that the cursors belong to. FirstKey stands for no limit on that side.
	Origin, Bound Key
	// Cursor lay Skip rows before the position. If it is not Valid, it is the start of the range. A replay that has
	// passed the expected index has a negative Skip.
	Cursor source.Cursor
	Skip   int64
	// Index counts the rows before Cursor in an addressable stream. In another, only its differences have a meaning.
	Index int64
	// Next, if valid, follows the first NextOffset rows after Cursor, and any empty replies after them.
	Next       source.Cursor
	NextOffset int64
	// SkipsEmptyReplies is true if there are such replies. Next is then progress, and does not just save a request.
	SkipsEmptyReplies bool
	Stall             Stall
}

// Estimates is what the planner has learned about a stream.
type Estimates struct {
	// IsRangeLoose is true if a range returns too many rows before its origin to be opened for each request.
	IsRangeLoose bool
	// Spacing is the mean difference in Key.Major between consecutive rows. It is at least 1, or zero if it is unknown.
	Spacing float64
	// SplitDebt is the number of requests that parallel ranges have cost beyond what their rows have earned.
	SplitDebt int64
	// ShortReplyCountdown is the number of replies for which a short reply is still remembered.
	ShortReplyCountdown uint8
}

// The bounds of the fields of Estimates.
const (
	MaxSplitDebt           = 255
	MaxShortReplyCountdown = 31
)

// Replay is the progress of a search for the position, as far as Hint.Cursor.
type Replay struct {
	IsActive bool
	// IsWhole is true if no tie of the position lies before the rows that the replay has passed.
	IsWhole bool
	// HasPassedValue is true once it has passed a row whose key has a value. Later rows without one do not lead the stream.
	HasPassedValue bool
	// TieCount and TieDigest describe the ties that it has passed.
	TieCount  int64
	TieDigest uint32
	// MustMeetAnchor is true if a cursor that followed the anchor has given a row that seems to precede it. That is so only if
	// the anchor comes again. In an unordered stream, it is true if the cursor that the replay replaces has led to the anchor.
	MustMeetAnchor bool

	// IsHintAtStart is true if the cursor that the replay of an unordered stream replaces led to the first row.
	IsHintAtStart bool
	// MustRestart is true if that replay has ended, and unread rows may precede all consumed ones. No token stores it.
	MustRestart bool
	// HasPassedSuccessor is true if that replay has passed a row that may be the one that followed the anchor.
	HasPassedSuccessor bool
	// MovedAnchorShift is the distance beyond its expected index at which that replay has seen and rejected the anchor.
	MovedAnchorShift int64
}

// Rewind returns the same position without its cursors. Reading from it starts at the key or at the first row.
func (p Position) Rewind(layout Layout) Position {
	p.Hint = Hint{Skip: p.TieCount}
	p.Replay = Replay{}
	if layout.Class == Seekable {
		p.Hint.Origin = p.Key
	} else if layout.HasKey {
		p.Hint.Skip = p.RowCount
	}
	return p
}

// SkipTo returns the position of a seekable stream before the rows with key. The caller knows that no unread row precedes them.
func (p *Position) SkipTo(key Key) Position {
	return Position{RowCount: p.RowCount, Proof: p.resetTies(key), Hint: Hint{Origin: key}, Estimates: p.Estimates}
}

// IsStalled reports whether the cursors hold progress that the proof does not.
func (p *Position) IsStalled() bool { return p.Replay.IsActive || p.Hint.Stall.Length > 0 }

// HasDirectCursor reports whether Hint.Cursor lies directly after the anchor, so that a reply to it does not hold that row.
func (p *Position) HasDirectCursor() bool {
	return p.Hint.Cursor.Valid && p.Hint.Skip == 0 && !p.Replay.IsActive
}
