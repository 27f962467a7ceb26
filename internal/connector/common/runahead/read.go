package runahead

import (
	"bytes"
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxBufferedBytes bounds a main reply, give or take a row, where the source takes a limit.
const maxBufferedBytes = 4 << 20

var errBufferFull = errors.New("the buffered rows exceed the byte limit")

// fetchHashes sends request, calls keep for each row and returns the hashes of the row ids. The engine's guards
// see neither the ahead cursor's replies nor the source's own cursors, so it applies those that bound its work.
func (c *connector) fetchHashes(
	ctx context.Context, request source.PageRequest, keep func(*source.Row) error,
) (hashes []uint64, next source.Cursor, err error) {
	if c.inner.FixedPageSize {
		request.Limit = c.inner.MaxPageSize
	}
	next, err = c.Connector.FetchPage(ctx, request, func(row *source.Row) error {
		if len(hashes) == request.Limit {
			return source.Errorf(api.SourceOverlongPage, "reply has more rows than the limit of %d", request.Limit)
		}
		hashes = append(hashes, xxh3.Hash(row.ID))
		return keep(row)
	})
	if err == nil && next.Valid && next == request.Cursor {
		err = source.Errorf(api.SourceCursorLoop, "next_cursor equals the cursor of the request")
	}
	return hashes, next, err
}

// mainReply holds the rows at the main cursor until they are known not to repeat.
type mainReply struct {
	rows []source.Row
	// memberCounts holds the number of members of each row, without those that its JSON has and an overlay has replaced.
	memberCounts []int
	hashes       []uint64
	next         source.Cursor
}

func (c *connector) readMainReply(ctx context.Context, request source.PageRequest) (*mainReply, error) {
	for {
		reply, byteCount := &mainReply{}, 0
		var err error
		reply.hashes, reply.next, err = c.fetchHashes(ctx, request, func(row *source.Row) error {
			if byteCount >= maxBufferedBytes && !c.inner.FixedPageSize {
				return errBufferFull
			}
			if request.Memory != nil {
				if err := request.Memory.Reserve(len(row.JSON)); err != nil {
					return err
				}
			}
			byteCount += row.GetByteCount()
			reply.rows = append(reply.rows, copyRow(row))
			reply.memberCounts = append(reply.memberCounts, len(row.Members))
			return nil
		})
		if !errors.Is(err, errBufferFull) {
			return reply, err
		}
		request.Limit = len(reply.rows)
	}
}

// copyRow keeps the JSON of row, or the members of one that the source's owner has excluded, which has no JSON.
func copyRow(row *source.Row) (copied source.Row) {
	if row.JSON != nil {
		copied.JSON = bytes.Clone(row.JSON)
		return copied
	}
	copied = source.Row{Excluded: row.Excluded, OmittedBytes: row.OmittedBytes}
	copied.ID = bytes.Clone(row.ID)
	for _, member := range row.Members {
		member.Name = bytes.Clone(member.Name)
		member.Value = bytes.Clone(member.Value)
		copied.Members = append(copied.Members, member)
	}
	return copied
}

func (r *mainReply) yieldRows(yield func(*source.Row) error) error {
	var row source.Row
	for index := range r.rows {
		copied := &r.rows[index]
		if copied.JSON == nil {
			if err := yield(copied); err != nil {
				return err
			}
			continue
		}
		if _, err := row.Parse(copied.JSON); err != nil {
			return source.Errorf(api.SourceInvalidResponse, "a row is not a JSON object with an id")
		}
		row.DropReplacedMembers(r.memberCounts[index])
		if err := yield(&row); err != nil {
			return err
		}
	}
	return nil
}

// aheadReader collects the rows that the ahead cursor passes during one FetchPage.
type aheadReader struct {
	connector *connector
	// request holds the ahead cursor. After the first reply, a cursor that is not Valid is the end.
	request    source.PageRequest
	hashes     []uint64
	replyCount int
}

func (r *aheadReader) readReply(ctx context.Context, rowCount int) error {
	r.request.Limit = min(rowCount, r.connector.inner.MaxPageSize)
	hashes, next, err := r.connector.fetchHashes(ctx, r.request, func(*source.Row) error { return nil })
	r.hashes = append(r.hashes, hashes...)
	r.request.Cursor = next
	r.replyCount++
	return err
}

// readUntil continues after the first reply, and reports whether it reached rowCount rows or the end.
func (r *aheadReader) readUntil(ctx context.Context, rowCount int) (isFarEnough bool, err error) {
	for r.request.Cursor.Valid && len(r.hashes) < rowCount {
		if r.replyCount == maxAheadReplies {
			return false, nil
		}
		if err := r.readReply(ctx, rowCount-len(r.hashes)); err != nil {
			return false, err
		}
	}
	return true, nil
}
