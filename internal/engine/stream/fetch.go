package stream

import (
	"context"
	"errors"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const maxEmptyOffsetReplies = 3

// Request describes one request to the Transport.
type Request struct {
	// Sequence orders the requests that a stream has offered: the stream needs a lower one sooner. It is 0 for a request
	// that the stream waits for.
	Sequence int
	// RowCount is the number of rows that the reply is expected to hold.
	RowCount int
}

// Attempt sends a request once.
type Attempt func(context.Context) (*Reply, error)

// Account holds the memory of a stream's replies. It is safe for concurrent use.
type Account interface {
	// Reserve accounts for byteCount more bytes. An error aborts the attempt and is returned by Reader.Next.
	Reserve(byteCount int) error
	// Release returns bytes that Reserve accounted for.
	Release(byteCount int)
	// LimitRetainedBytes returns how many bytes of matches a reply may keep, which is at most byteCount.
	LimitRetainedBytes(byteCount int) int
}

// Transport decides when the requests of a Reader are sent.
type Transport interface {
	Account
	// Execute runs attempt once or more, possibly concurrently, and returns the result of one run. It releases the others.
	Execute(ctx context.Context, request Request, attempt Attempt) (*Reply, error)
}

// Starter decides when the requests of a Poller are sent.
type Starter interface {
	Account
	// StartRequest is Transport.Execute with a callback. The values of task are of type *Reply. It must not wait for the reply.
	StartRequest(ctx context.Context, request Request, task scheduler.Task)
	// RecordReply is called with the reply to each request.
	RecordReply(reply *Reply)
}

// Reply is an iterator.Reply whose memory is reserved.
type Reply struct {
	iterator.Reply
	// MeanRowBytes includes the rows that do not match.
	MeanRowBytes int

	account   Account
	byteCount int
	// isUnverified is source.PageRequest.IsUnverified.
	isUnverified bool
}

// Release returns the memory of a reply that is not used, such as one that lost a hedge.
func (r *Reply) Release() { r.account.Release(r.byteCount) }

// RecoverPanic is source.RecoverPanic. It is a variable, because recover has no effect behind a wrapper.
var RecoverPanic = source.RecoverPanic

// fetch is the scheduler.Task of one request of a call.
type fetch struct {
	call *call
	// read is that of the call, or a copy with a smaller limit.
	read *iterator.Read
	// emptyCount counts the empty replies before this request.
	emptyCount int
}

func (f *fetch) send() {
	c := f.call
	c.poller.starter.StartRequest(c.ctx, Request{Sequence: c.sequence, RowCount: estimateRowCount(f.read)}, f)
}

// Attempt implements scheduler.Task.
func (f *fetch) Attempt(ctx context.Context) (any, error) {
	poller := f.call.poller
	return poller.collectReply(ctx, poller.starter, f.read, f.call.onlyDemand)
}

// Complete implements scheduler.Task. It validates the reply's cursor. A reply that is too large is asked for again with a
// smaller limit, because rows are only used from a reply that was validated to its end.
func (f *fetch) Complete(value any, err error) {
	if oversized, isOversized := errors.AsType[*oversizedError](err); isOversized {
		repeat := &fetch{call: f.call, read: new(*f.read), emptyCount: f.emptyCount}
		repeat.read.Limit = oversized.acceptedRowCount
		repeat.send()
		return
	}
	if err != nil {
		f.call.finish(nil, &TransportError{err})
		return
	}
	reply, definition := value.(*Reply), f.call.poller.Definition
	f.call.poller.starter.RecordReply(reply)
	// An empty reply is legal, but an offset then stays as it is. Only its persistence makes it a loop.
	keepsOffset := definition.CursorType == source.CursorOffset && reply.NextCursor.Valid && reply.NextCursor == f.read.Cursor
	if keepsOffset && len(reply.Rows) == 0 && f.emptyCount < maxEmptyOffsetReplies {
		(&fetch{call: f.call, read: f.read, emptyCount: f.emptyCount + 1}).send()
		return
	}
	if err := definition.checkNextCursor(f.read, reply); err != nil {
		reply.Release()
		f.call.finish(nil, err)
		return
	}
	f.call.finish(reply, nil)
}

// TransportError wraps the error of a request, as opposed to one that the stream has found in a reply.
type TransportError struct{ error }

func (e *TransportError) Unwrap() error { return e.error }

// estimateRowCount returns the expected rows of the reply to read. A range is sized to hold fewer than its limit.
func estimateRowCount(read *iterator.Read) int {
	if read.EndKey.HasValue() && !read.Cursor.Valid {
		return max(read.Limit*3/4, 1)
	}
	return read.Limit
}

func (d *Definition) checkNextCursor(read *iterator.Read, reply *Reply) error {
	switch next := reply.NextCursor; {
	case !next.Valid:
		return nil
	case next == read.Cursor:
		return source.Errorf(api.SourceCursorLoop, "next_cursor equals the cursor of the request")
	case next.Value == "":
		return source.Errorf(api.SourceCursorLoop, "next_cursor is empty, which restarts the stream; the end is null")
	case d.IsAddressable():
		return d.checkNextAddress(read, reply)
	}
	return d.checkCursorSize(reply.NextCursor.Value)
}

// checkNextAddress validates the cursor that ends a reply of an addressable source.
func (d *Definition) checkNextAddress(read *iterator.Read, reply *Reply) error {
	address, _ := strconv.ParseInt(read.Cursor.Value, 10, 64) // The start has an empty Value and the address 0.
	nextAddress, err := strconv.ParseInt(reply.NextCursor.Value, 10, 64)
	expectedAdvance := int64(len(reply.Rows))
	if d.CursorType == source.CursorPageNumber {
		expectedAdvance = 1
	}
	switch advance := nextAddress - address; {
	case err != nil:
		return source.Errorf(api.SourceInvalidResponse, "next_cursor is not a decimal number, as cursor_type requires")
	case advance < expectedAdvance:
		return source.Errorf(api.SourceCursorLoop, "next_cursor advanced by %d, expected %d", advance, expectedAdvance)
	case advance > expectedAdvance:
		return source.Errorf(api.SourceInvalidResponse, "next_cursor advanced by %d, expected %d", advance, expectedAdvance)
	}
	return nil
}

// checkCursorSize rejects a cursor that the token may have no space for. A seekable stream stores a cursor only if it has.
func (d *Definition) checkCursorSize(cursor string) error {
	maxBytes := d.Capabilities.GetMaxCursorBytes(d.Order)
	if position, hint := d.Capabilities.SplitCursor(cursor); d.Order != source.OrderSource && len(hint) <= d.MaxHintBytes {
		cursor = position
	}
	if d.Class == iterator.ClassSeekable && len(cursor) <= cursorpack.MaxLength || cursorpack.Fits(cursor, maxBytes) {
		return nil
	}
	return source.Errorf(api.SourceOverlongPage, "a cursor of %d characters exceeds max_cursor_bytes %d", len(cursor), maxBytes)
}
