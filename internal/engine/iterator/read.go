package iterator

import "github.com/fedsearch/fedsearch/internal/source"

// Read is one request to a source. The driver adds the filter, the order and the other settings of the stream.
type Read struct {
	// StartKey and EndKey restrict the stream to the keys from StartKey up to, but without, EndKey. A key without a
	// value sets no bound. A source may apply them loosely, as Contract.RangePushdown and Contract.PushesRangeEnd say.
	StartKey, EndKey Key
	// SelectsNullKeys restricts it to the rows without a key instead. It requires Contract.CanSelectNullKeys.
	SelectsNullKeys bool
	// IsReversed asks for the opposite time order. The keys of the reply are still those of the stream's own order.
	IsReversed bool
	// Cursor must come from a read with the same restriction.
	Cursor source.Cursor
	Limit  int
	// FirstNewIndex is the index of the first row of the reply that is expected to be unread. The driver keeps only a
	// few of the matches before it.
	FirstNewIndex int
	// OmitsMatches is true if only the ids and the keys of the rows are needed.
	OmitsMatches bool
	// IsFallback is true if the read counts as planned after the previous reply, even if it is sent earlier.
	IsFallback bool
}

// Reply is the result of a Read. The driver has retried it, rejected it if it was over-long or its NextCursor was
// malformed or equal to Read.Cursor, and applied the residual filter while it streamed in.
type Reply struct {
	// Rows has an element for each row of the reply, whether or not it matches.
	Rows []ScannedRow
	// Matches and UnreadRows are in the order of Rows, and their indexes refer to it.
	Matches    []Match
	UnreadRows []UnreadRow
	// Matches is complete only for the rows from RetainedStart up to RetainedEnd, and any other row must be read again
	// before it is part of a batch. RetainedStart is positive only if large matches precede Read.FirstNewIndex.
	// RetainedEnd is below len(Rows) only after large matches.
	RetainedStart, RetainedEnd int
	// Limit is Read.Limit, or less if the driver has repeated the request because its rows were too large together.
	Limit int
	// NextCursor is not Valid at the end of the rows that the read selects.
	NextCursor source.Cursor
	// ByteCount is the memory that the driver has reserved for the reply.
	ByteCount int
	// Err, if set, is the failure of the read, and the other fields are zero.
	Err *source.Error
}

// ScannedRow is what a position needs of a row.
type ScannedRow struct {
	// ID is empty in a stream of ClassKeyset. If a keyword orders the stream, its value and a zero byte precede the id.
	ID string
	// Hash is the XXH3 hash of that id.
	Hash uint64
	// Key is the row's value of Contract.Ordering, or its time in a stream that declares no key. It is FirstKey if the
	// row has no such value, and also if the value cannot be parsed, in which case IsKeyUnreadable is true.
	Key             Key
	IsKeyUnreadable bool
	// IsKeyInherited is true if the row has no key of its own, and Key is that of an earlier row.
	IsKeyInherited bool
	// MayRepeat is source.Row.MayRepeat. Such a row without a key reports a gap in a keyset, and belongs to no segment.
	MayRepeat bool
	// PrecedesCopy and HasReversibleCursor are those of source.Row.
	PrecedesCopy, HasReversibleCursor bool
	// ContentHash is zero unless the stream has ClassUnordered. It covers a match, or the time of any other row.
	ContentHash uint16
	// Cursor resumes after the row. It is empty unless the source has source.CursorKeyset.
	Cursor string
}
