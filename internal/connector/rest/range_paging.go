package rest

import (
	"context"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// An API that hides rows after it has applied the limit counts them in its offsets. After a short reply, the offset of the next row
// is therefore unknown, and the cursor names the last row instead.

// rangeCursor is a position in the list of one range.
type rangeCursor struct {
	// offset is the value of {offset}. With an anchorHash it is a lower bound on the offset of the anchor, which is the row before the
	// position.
	offset     int64
	anchorHash uint64
	// predecessorHash is the low byte of the hash of the row before the anchor, or zero.
	predecessorHash uint8
}

const (
	anchorSeparator = ":"
	// anchorMarginDivisor gives the part of a reply that the next one repeats, which is at least two rows, so that a few deletions leave the anchor in it.
	anchorMarginDivisor = 8
	// maxAnchorReadCount bounds the attempts to find an anchor. The engine then seeks the position from the start of the range.
	maxAnchorReadCount = 6
)

func (r rangeCursor) encode() string {
	encoded := strconv.FormatInt(r.offset, 10)
	if r.anchorHash == 0 {
		return encoded
	}
	return string(append(binary.LittleEndian.AppendUint64([]byte(encoded+anchorSeparator), r.anchorHash), r.predecessorHash))
}

func decodeRangeCursor(cursor source.Cursor) (decoded rangeCursor, err error) {
	if !cursor.Valid {
		return decoded, nil
	}
	offset, hash, hasAnchor := strings.Cut(cursor.Value, anchorSeparator)
	decoded.offset, err = strconv.ParseInt(offset, 10, 64)
	if err != nil || decoded.offset < 0 || decoded.offset > maxOffset || hasAnchor && len(hash) != 9 {
		return decoded, newForeignCursorError()
	}
	if hasAnchor {
		decoded.anchorHash, decoded.predecessorHash = binary.LittleEndian.Uint64([]byte(hash)), hash[8]
	}
	return decoded, nil
}

// hashAnchor returns an odd number. It covers the time, so that an edit which moves item makes it another row.
func (c *connector) hashAnchor(item gjson.Result) uint64 {
	instant, _ := c.readTime(item)
	return xxh3.HashStringSeed(c.readID(item), uint64(instant.UnixNano())) | 1
}

// newAnchoredCursor returns the position after the first rowCount rows of read.
func (c *connector) newAnchoredCursor(read *page, rowCount int) rangeCursor {
	created := rangeCursor{offset: read.sent.offset, anchorHash: c.hashAnchor(read.items[rowCount-1])}
	if rowCount > 1 {
		created.offset += int64(rowCount - max(rowCount/anchorMarginDivisor, 2))
		created.predecessorHash = uint8(c.hashAnchor(read.items[rowCount-2]))
	}
	// Some APIs reject a request that reaches beyond their cap. A full reply shows that one from the lower offset still holds the anchor.
	if maxResults := c.Response.MaxResults.getRowCount(); maxResults > 0 && len(read.items) == c.maxPageSize {
		created.offset = min(created.offset, max(maxResults-int64(c.maxPageSize), read.sent.offset))
	}
	return created
}

// findAnchorEnd returns the index after the anchor of cursor in read, or zero. An anchor after another predecessor does not count,
// since an unread tie may have passed it.
func (c *connector) findAnchorEnd(read *page, cursor rangeCursor) int {
	index := slices.IndexFunc(read.items, func(item gjson.Result) bool { return c.hashAnchor(item) == cursor.anchorHash })
	if index > 0 && cursor.predecessorHash != 0 && uint8(c.hashAnchor(read.items[index-1])) != cursor.predecessorHash {
		return 0
	}
	return index + 1
}

// describeRangeCursors returns source.Capabilities.RangeCursors for the paging types keyset and time.
func (c *connector) describeRangeCursors() *source.RangeCursors {
	if c.isPartitioned() {
		return nil
	}
	return &source.RangeCursors{CursorType: source.CursorOpaque, AppliesToSourceOrder: c.Paging.Type == pagingTime}
}

// readRange reads one reply of a time order, for an engine that adds the time bounds itself.
func (c *connector) readRange(ctx context.Context, request source.PageRequest) (*batch, error) {
	cursor, err := decodeRangeCursor(request.Cursor)
	if err != nil {
		return nil, err
	}
	read, start, err := c.readAfterRangeCursor(ctx, request, cursor)
	if err != nil {
		return nil, err
	}
	end := min(len(read.items), start+request.Limit)
	if end == len(read.items) {
		err = c.confirmShortPageEnd(ctx, read)
	}
	var next rangeCursor
	switch {
	case err != nil:
	// A cursor with an anchor gives the same rows after a shift, so the engine could not check a plain offset after it by a second read.
	case end < len(read.items), !read.isLast && (!read.isFull || cursor.anchorHash != 0):
		read.isLast = false
		next = c.newAnchoredCursor(read, end)
	case !read.isLast:
		var following call
		following, err = c.buildFollowingCall(read)
		next.offset = following.offset
	case len(read.items) == 0 && !request.Cursor.Valid && c.Paging.MayDenyRanges:
		err = c.checkRangeConditions(ctx, read.sent)
	default:
		err = c.checkLastPage(ctx, request, read)
	}
	if err != nil {
		return nil, err
	}
	read.items = read.items[start:end]
	return read.buildBatch(next.encode()), nil
}

// readAfterRangeCursor returns a page whose rows from the index start on follow cursor. There is such a row unless the page is the last one.
func (c *connector) readAfterRangeCursor(ctx context.Context, request source.PageRequest, cursor rangeCursor) (_ *page, start int, _ error) {
	sent := c.newCall(request)
	if sent.offset = cursor.offset; cursor.anchorHash == 0 {
		read, err := c.readRangePage(ctx, sent)
		return read, 0, err
	}
	sent.limit = c.maxPageSize // Hidden rows may precede the anchor.
	// following is the page after that of sent, once that has ended with the anchor. It does not start with the anchor.
	var following *page
	for range maxAnchorReadCount {
		read, err := c.readRangePage(ctx, sent)
		if err != nil {
			return nil, 0, err
		}
		switch start = c.findAnchorEnd(read, cursor); {
		case start == 0 && sent.offset == 0:
			return nil, 0, newLostAnchorError()
		case start == 0: // Deletions have moved the anchor back, unless it is one of them.
			sent.offset, following = max(sent.offset-int64(max(len(read.items)/2, 1)), 0), nil
		case start < len(read.items) || read.isLast:
			return read, start, nil
		case following != nil: // No deletion has moved a row into read since the request of following.
			return following, 0, nil
		default:
			if read, following, err = c.readPastRepeatedRows(ctx, read); err == nil {
				following, err = c.passEmptyPages(ctx, following)
			}
			if err != nil {
				return nil, 0, err
			}
			if start = c.findAnchorEnd(following, cursor); start > 0 && (start < len(following.items) || following.isLast) {
				return following, start, nil
			}
			if sent = read.sent; start > 0 {
				sent, following = following.sent, nil
			}
		}
	}
	return nil, 0, newLostAnchorError()
}

// readRangePage returns the first page from sent on that has rows or ends the range.
func (c *connector) readRangePage(ctx context.Context, sent call) (*page, error) {
	read, err := c.readPastHiddenRows(ctx, sent)
	if err != nil {
		return nil, err
	}
	return c.passEmptyPages(ctx, read)
}

// passEmptyPages returns read, or else the first page after it that has rows or ends the range. The engine does not read an empty
// reply again, so it would miss a row that a deletion moves into one.
func (c *connector) passEmptyPages(ctx context.Context, read *page) (*page, error) {
	if hasItems(read) || read.isLast {
		return read, nil
	}
	read, err := c.readFollowingPage(ctx, read)
	// A cursor's anchor must lie within max_page_size of its offset, so a page with a greater limit only bounds the search.
	for err == nil && hasItems(read) && read.sent.limit > c.maxPageSize {
		sent, firstID := read.sent, c.readID(read.items[0])
		sent.limit = c.maxPageSize
		if read, err = c.readNonEmptyPage(ctx, sent); err == nil && !slices.Contains(c.listIDs(read), firstID) {
			err = newUnstableOrderError()
		}
	}
	return read, err
}

func newLostAnchorError() error {
	return source.Errorf(api.SourceCursorExpired, "the last row of the previous reply has moved or was deleted, or the API ignores {offset}")
}
