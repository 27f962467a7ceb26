package stream

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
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

// Transport decides when requests are sent and accounts for memory. It is safe for concurrent use.
type Transport interface {
	// Execute runs attempt once or more, possibly concurrently, and returns the result of one run. It releases the others.
	Execute(ctx context.Context, request Request, attempt Attempt) (*Reply, error)
	// Reserve accounts for byteCount more bytes. An error aborts the attempt and is returned by Reader.Next.
	Reserve(byteCount int) error
	// Release returns bytes that Reserve accounted for.
	Release(byteCount int)
	// LimitRetainedBytes returns how many bytes of matches a reply may keep, which is at most byteCount.
	LimitRetainedBytes(byteCount int) int
}

// Reply is an iterator.Reply whose memory is reserved.
type Reply struct {
	iterator.Reply
	// MeanRowBytes includes the rows that do not match.
	MeanRowBytes int

	transport Transport
	byteCount int
	// isUnverified is source.PageRequest.IsUnverified.
	isUnverified bool
}

// Release returns the memory of a reply that is not used, such as one that lost a hedge.
func (r *Reply) Release() { r.transport.Release(r.byteCount) }

// RecoverPanic is deferred to turn a panic into *err, so that a reply that trips a parser fails one page and not
// the node. The panic's value may hold row content, so only its type is reported.
func RecoverPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("panic of type %T while reading a source", cause)
	}
}

// Fetch sends read and validates the reply's cursor. A reply that is too large is asked for again with a smaller limit,
// because rows are only used from a reply that was validated to its end. sequence is Request.Sequence.
func (d *Definition) Fetch(ctx context.Context, transport Transport, read *iterator.Read, sequence int) (*Reply, error) {
	for emptyCount := 0; ; {
		attempted := read
		request := Request{Sequence: sequence, RowCount: estimateRowCount(read)}
		reply, err := transport.Execute(ctx, request, func(ctx context.Context) (*Reply, error) {
			return d.collectReply(ctx, transport, attempted)
		})
		if oversized, ok := errors.AsType[*oversizedError](err); ok {
			read = new(*read)
			read.Limit = oversized.acceptedRowCount
			continue
		}
		if err != nil {
			return nil, err
		}
		// An empty reply is legal, but an offset then stays as it is. Only its persistence makes it a loop.
		keepsOffset := d.CursorType == source.CursorOffset && reply.NextCursor.Valid && reply.NextCursor == read.Cursor
		if keepsOffset && len(reply.Rows) == 0 && emptyCount < maxEmptyOffsetReplies {
			emptyCount++
			continue
		}
		if err := d.checkNextCursor(read, reply); err != nil {
			reply.Release()
			return nil, err
		}
		return reply, nil
	}
}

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
