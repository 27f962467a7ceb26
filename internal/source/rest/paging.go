package rest

import (
	"context"
	"strconv"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/source"
)

// maxOffset bounds the row offset in a cursor, far below where its arithmetic overflows.
const maxOffset = 1 << 40

// fetchByCursor reads a page of an API that issues a cursor, by itself or in a link.
func (c *connector) fetchByCursor(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	sent := c.newCall(request)
	if request.Cursor.Valid {
		cursor, ok := c.bindText(placeholderCursor, request.Cursor.Value)
		if !ok {
			return source.Cursor{}, newInvalidReplyError("filter.syntax cannot express the API's cursor")
		}
		sent.values[placeholderCursor] = cursor
	}
	read, err := c.readPage(ctx, sent)
	if err != nil {
		return source.Cursor{}, err
	}
	if !read.isLast && read.next == "" {
		return source.Cursor{}, newInvalidReplyError("the reply is not the last, but has no value at paging.next")
	}
	return read.buildCursor(read.next), c.emitItems(read.items, yield)
}

// fetchByAddress reads a page of an API that takes a row offset or a page number.
func (c *connector) fetchByAddress(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	rowsPerAddress := int64(1)
	if c.capabilities.CursorType == source.CursorPageNumber {
		rowsPerAddress = int64(c.maxPageSize)
	}
	sent := c.newCall(request)
	if request.Cursor.Valid {
		address, err := strconv.ParseInt(request.Cursor.Value, 10, 64)
		if err != nil || address < 0 || address > maxOffset {
			return source.Cursor{}, newForeignCursorError()
		}
		sent.offset = address * rowsPerAddress
	}
	read, err := c.readPage(ctx, sent)
	if err != nil {
		return source.Cursor{}, err
	}
	if err := c.checkContinuity(ctx, sent, read); err != nil {
		return source.Cursor{}, err
	}
	return read.buildCursor(strconv.FormatInt(read.endOffset/rowsPerAddress, 10)), c.emitItems(read.items, yield)
}

// checkContinuity fails if no request can reach the rows after read. A short numbered page must be the last one,
// and is marked so: otherwise the API has clamped the page size, and page numbers do not give row offsets.
func (c *connector) checkContinuity(ctx context.Context, sent *call, read *page) error {
	switch {
	case read.isLast:
		return nil
	case len(read.items) == 0:
		return newResultCapError()
	case c.Paging.Type != pagingPage || len(read.items) == sent.limit:
		return nil
	case c.Paging.End == endEmptyPage:
		following := *sent
		following.offset += int64(sent.limit)
		probed, err := c.readPage(ctx, &following)
		if err != nil {
			return err
		}
		if read.isLast = len(probed.items) == 0; read.isLast {
			return nil
		}
	}
	return newInvalidReplyError("a page before the last has %d rows instead of %d; set max_page_size to the API's limit",
		len(read.items), sent.limit)
}

// buildCursor returns the end of the stream after the last page, and otherwise a cursor that holds next.
func (p *page) buildCursor(next string) source.Cursor {
	if p.isLast {
		return source.Cursor{}
	}
	return source.NewCursor(next)
}

func (c *connector) emitItems(items []gjson.Result, yield func(*source.Row) error) error {
	emitter := rowEmitter{connector: c, yield: yield}
	for _, item := range items {
		if err := emitter.emitRow(item, nil); err != nil {
			return err
		}
	}
	return nil
}
