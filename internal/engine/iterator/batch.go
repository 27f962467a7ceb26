package iterator

import "github.com/fedsearch/fedsearch/internal/source"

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
	// IsSearching is true if the batch has no rows because the iterator is still on its way to its Start.
	IsSearching bool
	// IsPipelined is true if the read did not wait for the previous reply, and so cost no round trip.
	IsPipelined bool
	// IsUnverified is true if nothing proves that no unread row precedes the batch.
	IsUnverified bool
	// Resumer gives the continuations inside and after the batch.
	Resumer Resumer
}

// Match is a row that has passed the residual filter.
type Match struct {
	// Index is the number of rows before this one in its batch.
	Index int
	ID    string
	Key   Key
	// Fields is a JSON object. In a count it holds only the row's time.
	Fields []byte
	// Locator is source.Row.Locator.
	Locator   string
	MayRepeat bool
}

// UnreadRow is a row that does not match, but might have if a part of it had been readable.
type UnreadRow struct {
	Index  int
	Reason source.UnreadReason
}

// Resumer computes continuations on demand, since a page stores only one for each source.
type Resumer interface {
	// GetContinuation returns the last Checkpoint that does not follow the first rowCount rows of the batch. There is
	// one directly after each match and one at the end of the batch, so a resume scans again only rows that did not
	// match. It reports false if there is none, and the one before the batch then still applies.
	GetContinuation(rowCount int) (_ Checkpoint, isFound bool)
}

// Checkpoint is the Continuation after the first RowCount rows of a batch.
type Checkpoint struct {
	RowCount     int
	Continuation Continuation
}
