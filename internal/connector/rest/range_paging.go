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
	read, err := c.readPastHiddenRows(ctx, sent)
	if err != nil {
		return nil, err
	}
	var hiddenCount int64
	if c.capabilities.RangeCursors.CursorType == source.CursorOffset { // See readByAddress.
		hiddenCount = read.sent.offset - sent.offset
	}
	if len(read.items) <= request.Limit {
		err = c.confirmShortPageEnd(ctx, read)
	}
	switch {
	case err != nil:
	case len(read.items) > request.Limit:
		read.items, read.isLast = read.items[:request.Limit], false
		return read.buildBatch(strconv.FormatInt(read.sent.offset+int64(request.Limit)-hiddenCount, 10)), nil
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
	return read.buildBatch(strconv.FormatInt(sent.offset-hiddenCount, 10)), nil
}
