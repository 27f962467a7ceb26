// Package iterator resumes the stream of one source from a Continuation, and validates its replies.
//
// An Iterator performs no I/O and has no goroutine, timer or clock. It says which reads it needs, and its driver sends
// them and hands back the replies in the order in which they were planned. So a source that only waits costs a struct,
// the batches depend on no timing, and a node and a gateway run the same code.
// journal/decisions/iterator-interfaces.md gives the reasons.
package iterator

import (
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Key is the sort key of a row, in a form that never decreases along a stream. It is zero in a stream without keys.
type Key = position.Key

// Iterator reads one stream. It is not safe for concurrent use. After an error it must not be used again, and the
// continuations of its earlier batches stay valid.
type Iterator interface {
	// PlanReads returns the reads that can be sent now toward demand, in the order in which AcceptReply takes their
	// replies. The result is empty if demand is served or the stream has ended, and is valid until the next call.
	// A read that an earlier call returned is the same pointer, and is not sent again. One that is no longer returned
	// may be cancelled. The driver passes the same demand until it is served.
	PlanReads(demand Demand) []*Read
	// AcceptReply consumes the reply to the first read of the last PlanReads. It returns one batch for each reply, so
	// that the caller can count round trips; the batch may have no rows. It takes ownership of reply.
	// The error is a *source.Error: that of reply if the iterator cannot recover from it, or a contradiction of the
	// source's contract.
	AcceptReply(reply *Reply) (*Batch, error)
}

// BatchReader is the input of the merge. One implementation drives the iterators of the sources that a node reads
// itself, and one sends a request to each site. The batches must not depend on when the requests are sent.
type BatchReader interface {
	// AddDemand queues a demand for the source at sourceIndex. The demands of a source are served in order.
	AddDemand(sourceIndex int, demand Demand)
	// FlushDemands starts to serve the queued demands. Those of one site go into one request.
	FlushDemands()
	// ReadBatch flushes the demands, and waits for the next batch of the source. It returns nil if every demand is
	// served. A *source.Error is the failure of that source, and any other error is that of the page.
	ReadBatch(sourceIndex int) (*Batch, error)
}

// Start says where an Iterator starts. The zero value is the first row.
type Start struct {
	// Continuation, unless its Position is empty, is where an earlier iterator of the same stream has stopped.
	Continuation Continuation
	// IsReversed asks for the rows before Continuation, which belongs to the opposite time order.
	IsReversed bool
	// Key applies if there is no Continuation, and requires a source that can seek. The stream starts at its first row
	// with at least this key. A source that precedes the frontier's own starts at the successor of the frontier's key.
	Key Key
}

// Continuation is a point between two rows of a stream. Only the Iterator that wrote it reads its bytes, so a token and
// the site protocol copy them, and a page decodes only those of the sources that it reads.
type Continuation struct {
	// Position says which rows were consumed. Its first byte is a Kind. It is empty at the start of the stream.
	Position string
	// Hint says how to get there cheaply. Anyone may drop it, which costs requests and never a row.
	Hint string
}

// Kind identifies the Iterator that wrote a Continuation. Tokens store these values.
type Kind byte

// The kinds, one for each way in which a contract says that a source pages.
const (
	KindKeyset Kind = iota + 1
	KindRange
	KindSequential
)

// Demand says how far a stream is read. Its counts start at the Start of the Iterator. It has no time limit, so a
// gateway ends a scan at the same row as a node.
type Demand struct {
	// MinRowCount rows are scanned in any case.
	MinRowCount int64
	// MinMatchCount extends the scan up to MaxRowCount rows while fewer rows than this have matched.
	MinMatchCount, MaxRowCount int64
	// Horizon, if it has a value, ends the scan at the first row with a greater key, whatever the counts say.
	Horizon Key
	// ExpectedRowCount is the number of rows that the merge will probably consume. An iterator whose source has one
	// cursor for each reply obtains a hint near that row.
	ExpectedRowCount int64
}

// progress is how far an iterator has come since its Start.
type progress struct {
	rowCount, matchCount int64
	lowerBound           Key
	hasEnded             bool
}

func (p *progress) addBatch(batch *Batch) {
	p.rowCount += int64(batch.RowCount)
	p.matchCount += int64(len(batch.Matches))
	p.lowerBound, p.hasEnded = batch.LowerBound, batch.IsLast
}

// countMissingRows returns the number of further rows that demand asks for.
func (p *progress) countMissingRows(demand *Demand) int64 {
	switch {
	case p.hasEnded, demand.Horizon.HasValue() && p.lowerBound.Compare(demand.Horizon) > 0:
		return 0
	case p.rowCount < demand.MinRowCount:
		return demand.MinRowCount - p.rowCount
	case p.matchCount < demand.MinMatchCount:
		return max(demand.MaxRowCount-p.rowCount, 0)
	}
	return 0
}

// Read is one request to a source. The driver adds the filter, the order and the other settings of the stream.
type Read struct {
	// StartKey and EndKey restrict the stream to the keys from StartKey up to, but without, EndKey. A key without a
	// value sets no bound.
	StartKey, EndKey Key
	// SelectsNullKeys restricts it to the rows without a key instead.
	SelectsNullKeys bool
	// Cursor must come from a read with the same restriction.
	Cursor source.Cursor
	Limit  int
	// OmitsMatches is true if only the ids and the keys of the rows are needed.
	OmitsMatches bool
}

// Reply is the result of a Read. The driver has retried it, rejected it if it was over-long, and applied the residual
// filter while it streamed in.
type Reply struct {
	// Rows has an element for each row of the reply, whether or not it matches.
	Rows []ScannedRow
	// Matches and UnreadRows are in the order of Rows, and their indexes refer to it.
	Matches    []Match
	UnreadRows []UnreadRow
	// NextCursor is not Valid at the end of the rows that the read selects.
	NextCursor source.Cursor
	// Err, if set, is the failure of the read, and the other fields are zero.
	Err *source.Error
}

// ScannedRow is what a position needs of a row.
type ScannedRow struct {
	ID  string
	Key Key
	// Cursor resumes after the row. It is empty unless the source pages by keyset.
	Cursor string
}
