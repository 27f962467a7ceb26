package iterator

import (
	"sort"

	"github.com/fedsearch/fedsearch/internal/source"
)

// UnknownTieCount stands for the ties of a position that has never read them, as where a walk has turned around.
const UnknownTieCount = 1 << 30

// Batch holds the matches among consecutive rows of a stream. It follows the previous batch without a gap.
type Batch struct {
	// RowCount counts those rows, whether or not they match.
	RowCount int
	// Matches and UnreadRows are in ascending order of Index.
	Matches    []Match
	UnreadRows []UnreadRow
	// LowerBound does not exceed the key of any later row. It never decreases from one batch to the next.
	LowerBound Key
	// IsLast is true if no row follows.
	IsLast bool
	// IsSearching is true if the batch has no rows because the iterator is still on its way to its position.
	// StartsSearch is true if that search has just begun, and SearchRowCount is about the number of rows that it has
	// yet to pass.
	IsSearching, StartsSearch bool
	SearchRowCount            int64
	// IsStalled is true if the Hint at the end of the batch holds progress that its Position does not, as in a search
	// or after empty replies.
	IsStalled bool
	// IsShort is true if the reply had fewer rows than its limit, although others follow.
	IsShort bool
	// IsPipelined is true if the read did not wait for the previous reply, and so cost no round trip.
	IsPipelined bool
	// IsUnverified is true if nothing proves that no unread row precedes the batch.
	IsUnverified bool
	// BreaksTieOrder is true if the opposite order would not give these rows in reverse, although the contract says so.
	BreaksTieOrder bool
	// Spacing is the mean difference in Key.Major between consecutive rows. It is at least 1, or zero if it is unknown.
	Spacing float64
	// Reversed is set in the first batch with a match if Start.NeedsReversal. It is the point, in the opposite time
	// order, that directly follows that match, so the rows after it are those before the match.
	Reversed *Continuation
	// Resumer gives the continuations inside and after the batch.
	Resumer Resumer

	// Rows, EarlierTieCount and IsRangeLoose let a bookmark select the matches by their keys. A gateway omits them.

	// Rows is nil, or has an element for each row. Their keys are those of Match.Key.
	Rows []ScannedRow
	// EarlierTieCount is the number of rows before the batch that have the key of its first row, or UnknownTieCount.
	EarlierTieCount int
	// IsRangeLoose is true if the source was seen to return many rows outside a range.
	IsRangeLoose bool

	// The driver sets the remaining fields.

	// IsUnfiltered is true if the stream has no residual filter. Only the process that reads the source knows that.
	IsUnfiltered bool
	// ByteCount is the memory that is reserved for the batch.
	ByteCount int
}

// IsMatchlessRoundTrip reports whether the batch has no match, and its read has waited for the previous reply.
func (b *Batch) IsMatchlessRoundTrip() bool { return len(b.Matches) == 0 && !b.IsPipelined }

// CountUnreadRows adds the rows from start up to end to counts. It reports false if one of them may have been counted
// before, and leaves that one out.
func (b *Batch) CountUnreadRows(counts *source.UnreadCounts, start, end int) (isExact bool) {
	isExact = true
	first := sort.Search(len(b.UnreadRows), func(index int) bool { return b.UnreadRows[index].Index >= start })
	for _, row := range b.UnreadRows[first:] {
		switch {
		case row.Index >= end:
			return isExact
		case row.MayRepeat:
			isExact = false
		default:
			counts[row.Reason]++
		}
	}
	return isExact
}

// Match is a row that has passed the residual filter.
type Match struct {
	// Index is the number of rows before this one in its batch.
	Index int
	ID    string
	// Key orders the row among those of other sources. In a Reply it is ScannedRow.Key. In a Batch it is LastKey for a
	// row of a trailing segment, and for a row that is delivered where it stands, the key of the row before it.
	Key Key
	// LacksKey is true if the row has no readable value of its own, and IsKeyUnreadable if it has one that cannot be parsed.
	LacksKey, IsKeyUnreadable bool
	// Fields is a JSON object. In a count it holds only the row's time.
	Fields []byte
	// Locator is source.Row.Locator.
	Locator   string
	MayRepeat bool
	// IsWithheld is true if a gateway has omitted ID, Fields, Locator and the checkpoint after the row, under a PageLimit.
	IsWithheld bool
	// TieRank is set by a gateway, in place of Batch.Rows. It is 1 more than the number of earlier rows with the same key.
	TieRank int32
	// Read has returned the row, at ReplyIndex in its reply. The driver sets both, and a gateway omits them.
	Read       *Read
	ReplyIndex int
}

// IsMisplaced reports whether m has no time, and yet stands among rows that have one.
func (m *Match) IsMisplaced() bool { return m.LacksKey && !m.IsKeyUnreadable && m.Key.HasValue() }

// UnreadRow is a row that does not match, but might have if a part of it had been readable.
type UnreadRow struct {
	Index     int
	Reason    source.UnreadReason
	MayRepeat bool
}

// Resumer computes continuations on demand, since a page stores only one for each source.
type Resumer interface {
	// GetContinuation returns the last Checkpoint that does not follow the first rowCount rows of the batch. There is
	// one directly after each match and one at the end of the batch, so a resume scans again only rows that did not
	// match. It reports false if there is none, and the one before the batch then still applies. The one at the end of
	// the last batch leads to the rows that arrive later.
	GetContinuation(rowCount int) (_ Checkpoint, isFound bool)
}

// Checkpoint is the Continuation after the first RowCount rows of a batch.
type Checkpoint struct {
	RowCount     int
	Continuation Continuation
}

// Checkpoints is a Resumer that lists its checkpoints, in ascending order of RowCount.
type Checkpoints []Checkpoint

func (c Checkpoints) GetContinuation(rowCount int) (_ Checkpoint, isFound bool) {
	end := sort.Search(len(c), func(index int) bool { return c[index].RowCount > rowCount })
	if end == 0 {
		return Checkpoint{}, false
	}
	return c[end-1], true
}
