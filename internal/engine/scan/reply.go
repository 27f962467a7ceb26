package scan

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

const maxEmptyOffsetReplies = 3

// Reply is one reply of a source, reduced to its matches and what positions need of every row.
type Reply struct {
	position.Rows
	// MeanRowBytes includes the rows that do not match.
	MeanRowBytes int
	request      request
	// unreadReasons is nil, or has an element for each row that the limit allows.
	unreadReasons []source.UnreadReason
	// matches holds all those of the rows from firstRetained to retainedEnd.
	matches                    []position.Match
	firstRetained, retainedEnd int
	next                       source.Cursor
	// isRecovering is true if a gateway is searching its source for the position.
	isRecovering bool
	// isUnverified is true if a gateway has accepted the position in its source without proof.
	isUnverified bool
	// markedHashes belong to the rows with MayRepeat. A gateway has moved its position back, so they repeat without a loop.
	markedHashes []uint64
	// endsWithUnreadableKey is true if the value that orders the last row could not be parsed.
	endsWithUnreadableKey bool
	// truncatedHashes belong to the rows beyond the end of the range.
	truncatedHashes []uint64
	// lastPart is the last of the replies that readRows has joined into this one.
	lastPart *Reply
	// getLookahead, if set, waits for the search for a cycle in the next replies.
	getLookahead func() (checkResult, error)
	// reducedRowCount is the number of rows that fitted, if the request had to be repeated with a smaller limit.
	reducedRowCount int

	transport Transport
	byteCount int
}

// Release returns the memory of a reply that is not used, such as one that lost a hedge.
func (r *Reply) Release() { r.transport.Release(r.byteCount) }

// mayMatch reports whether the row at index is a match, or was not retained.
func (r *Reply) mayMatch(index int) bool {
	isRetained := index >= r.firstRetained && index < r.retainedEnd
	return !isRetained || slices.ContainsFunc(r.matches, func(match position.Match) bool { return match.Index == index })
}

// getFirstHash returns the hash of the first row that the source has sent, also beyond the end of the range, or no hash.
func (r *Reply) getFirstHash() []uint64 {
	hashes := r.Hashes
	if len(hashes) == 0 {
		hashes = r.truncatedHashes
	}
	return hashes[:min(len(hashes), 1)]
}

// truncateRows makes r end its range after rowCount rows.
func (r *Reply) truncateRows(rowCount int) {
	r.truncatedHashes = r.Hashes[rowCount:]
	r.Rows = r.Slice(0, rowCount)
	r.retainedEnd = min(r.retainedEnd, rowCount)
	r.firstRetained = min(r.firstRetained, rowCount)
	r.next = source.Cursor{}
}

// RecoverPanic is deferred to turn a panic into *err, so that a reply that trips a parser fails one page and not
// the node. The panic's value may hold row content, so only its type is reported.
func RecoverPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("panic of type %T while reading a source", cause)
	}
}

// fetchReply sends a request and validates the reply's cursor. A reply that is too large is asked for again with
// a smaller limit, because rows are only used from a reply that was validated to its end.
func (s *Stream) fetchReply(ctx context.Context, sent request) (*Reply, error) {
	for limit, emptyCount := sent.limit, 0; ; {
		attempted := sent
		reply, err := s.transport.Execute(ctx, Read{Sequence: sent.sequence, RowCount: sent.estimateRowCount()}, func(ctx context.Context) (*Reply, error) { return s.collectReply(ctx, attempted) })
		if oversized, ok := errors.AsType[*oversizedError](err); ok {
			sent.limit = oversized.acceptedRowCount
			continue
		}
		if err != nil {
			return nil, err
		}
		// An empty reply is legal, but an offset then stays as it is. Only its persistence makes it a loop.
		if s.CursorType == source.CursorOffset && len(reply.Hashes) == 0 && reply.next.Valid && reply.next == sent.cursor && emptyCount < maxEmptyOffsetReplies {
			emptyCount++
			continue
		}
		if err := s.checkNextCursor(reply); err != nil {
			reply.Release()
			return nil, err
		}
		if sent.limit < limit {
			reply.reducedRowCount = max(sent.limit-sent.retainFrom, 1)
		}
		return reply, nil
	}
}

// fetchKeys returns a reply without matches, for a check whose result is not kept.
func (s *Stream) fetchKeys(ctx context.Context, sent request) (*Reply, error) {
	sent.isKeysOnly = true
	reply, err := s.fetchReply(ctx, sent)
	if err == nil {
		reply.Release()
	}
	return reply, err
}

func (s *Stream) checkNextCursor(reply *Reply) error {
	switch {
	case !reply.next.Valid:
		return nil
	case reply.next == reply.request.cursor:
		return source.Errorf(api.SourceCursorLoop, "next_cursor equals the cursor of the request")
	case reply.next.Value == "":
		return source.Errorf(api.SourceCursorLoop, "next_cursor is empty, which restarts the stream; the end is null")
	case s.IsAddressable():
		return s.checkNextAddress(reply)
	}
	return s.checkCursorSize(reply.next.Value)
}

// checkCursorSize rejects a cursor that the token may have no space for. A seekable stream stores a cursor only if it has.
func (s *Stream) checkCursorSize(cursor string) error {
	maxBytes := s.Capabilities.GetMaxCursorBytes(s.Order)
	if s.Class == position.Seekable && len(cursor) <= cursorpack.MaxLength || cursorpack.Fits(cursor, maxBytes) {
		return nil
	}
	return source.Errorf(api.SourceOverlongPage, "a cursor of %d characters exceeds max_cursor_bytes %d", len(cursor), maxBytes)
}
