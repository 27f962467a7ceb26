package rest

import (
	"context"
	"strconv"

	"github.com/fedsearch/fedsearch/internal/source"
)

// describeRangeCursors returns source.Capabilities.RangeCursors for the paging types keyset and time.
func (c *connector) describeRangeCursors() *source.RangeCursors {
	cursors := &source.RangeCursors{CursorType: source.CursorOffset, AppliesToSourceOrder: c.Paging.Type == pagingTime}
	switch {
	case c.isPartitioned():
		return nil
	case c.Paging.Next == "" && !c.Response.SkipEmptyRows:
		return cursors
	case !c.usesPlaceholder(placeholderLimit): // No cursor could follow a part of a reply.
		return nil
	}
	cursors.CursorType = source.CursorOpaque // The offset may count items that the API does not return.
	return cursors
}

// readRange reads one reply of a time order, for an engine that adds the time bounds itself. The cursor is the value of {offset}.
func (c *connector) readRange(ctx context.Context, request source.PageRequest) (*batch, error) {
	sent := c.newCall(request)
	if request.Cursor.Valid {
		var err error
		if sent.offset, err = strconv.ParseInt(request.Cursor.Value, 10, 64); err != nil || sent.offset < 0 || sent.offset > maxOffset {
			return nil, newForeignCursorError()
		}
	}
	read, err := c.readPage(ctx, sent)
	if err == nil && len(read.items) <= request.Limit {
		err = c.confirmShortPageEnd(ctx, read)
	}
	switch {
	case err != nil:
	case len(read.items) > request.Limit:
		read.items, read.isLast = read.items[:request.Limit], false
		return read.buildBatch(strconv.FormatInt(read.sent.offset+int64(request.Limit), 10)), nil
	case !read.isLast:
		sent, err = c.buildFollowingCall(read)
	case len(read.items) == 0 && sent.offset == 0 && c.Paging.MayDenyRanges:
		err = c.checkRangeConditions(ctx, sent)
	default:
		err = c.checkLastPage(ctx, request, read)
	}
	if err != nil {
		return nil, err
	}
	return read.buildBatch(strconv.FormatInt(sent.offset, 10)), nil
}

// confirmShortPageEnd sets read.isLast if read is short, only an empty page can show the end, and the next page is empty. The engine
// accepts such an end only if no row arrives during several requests, so it would follow a live list without end.
func (c *connector) confirmShortPageEnd(ctx context.Context, read *page) error {
	if c.Paging.End != endEmptyPage || read.isFull || read.isLast || read.hasEndFlag || c.Response.MaxResults.isReached(read.endOffset) {
		return nil
	}
	sent := read.sent
	if sent.offset = read.endOffset; c.usesPlaceholder(placeholderLimit) {
		sent.limit = 1
	}
	following, err := c.readPage(ctx, sent)
	if err != nil || !following.isLast || len(following.items) > 0 {
		return ignoreRejection(err)
	}
	repeated, err := c.readPage(ctx, read.sent) // A deletion may have moved a row to before the empty page.
	read.isLast = err == nil && c.hasSameEnd(read, repeated)
	return err
}
