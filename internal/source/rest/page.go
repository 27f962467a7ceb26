package rest

import (
	"context"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// page is a reply, reduced to what every paging style needs.
type page struct {
	items []gjson.Result
	// endOffset is the offset of the call plus the number of rows in the reply, blank ones included.
	endOffset int64
	// next is the cursor or link parameter of the reply, or "".
	next   string
	isLast bool
}

// readPage sends a call and decides whether its reply ends the stream.
func (c *connector) readPage(ctx context.Context, sent *call) (*page, error) {
	received, err := c.sendCall(ctx, sent)
	if err != nil {
		return nil, err
	}
	items, err := listItems(received.body.Get(c.Response.Rows), sent.limit)
	if err != nil {
		return nil, err
	}
	read := &page{items: items, endOffset: sent.offset + int64(len(items))}
	if read.next, err = received.readNext(&c.Paging); err != nil {
		return nil, err
	}
	if read.isLast, err = c.detectEnd(sent, received, read); err != nil {
		return nil, err
	}
	if c.Response.SkipEmptyRows {
		read.items = slices.DeleteFunc(items, func(item gjson.Result) bool { return item.IsObject() && isEmptyContainer(item) })
	}
	if read.isLast && c.isCapped(received, read) {
		return nil, newResultCapError()
	}
	return read, nil
}

func listItems(rows gjson.Result, limit int) ([]gjson.Result, error) {
	if !rows.IsArray() {
		return nil, newInvalidReplyError("the reply has no array at response.rows")
	}
	var items []gjson.Result
	for _, item := range rows.ForEach {
		if len(items) == limit {
			return nil, source.Errorf(api.SourceOverlongPage, "the reply has more rows than the limit of %d", limit)
		}
		items = append(items, item)
	}
	return items, nil
}

// detectEnd applies paging.has_more or paging.is_last if the reply holds one, and otherwise paging.end.
func (c *connector) detectEnd(sent *call, received *reply, read *page) (bool, error) {
	if hasMore, ok := received.readFlag(c.Paging.HasMore); ok {
		return !hasMore, nil
	}
	if isLast, ok := received.readFlag(c.Paging.IsLast); ok {
		return isLast, nil
	}
	switch c.Paging.End {
	case endNoNext:
		return read.next == "", nil
	case endSameCursor:
		return read.next != "" && read.next == sent.values[placeholderCursor].text, nil
	case endTotal:
		total, ok := received.readTotal(c.Response.Total)
		if !ok {
			return false, newMissingTotalError()
		}
		return read.endOffset >= total, nil
	default:
		return read.endOffset == sent.offset, nil
	}
}

// isCapped reports whether a reply that signals the end leaves matching rows unread.
func (c *connector) isCapped(received *reply, read *page) bool {
	maxResults := c.Response.MaxResults
	total, hasTotal := received.readTotal(c.Response.Total)
	switch {
	case !hasTotal:
		return maxResults > 0 && read.endOffset >= maxResults
	case maxResults > 0 && total > maxResults:
		return true
	default:
		return c.isAddressable() && c.hasExactTotal() && read.endOffset < total
	}
}

func newResultCapError() *source.Error {
	return newInvalidReplyError("the API withholds further matching rows (a result cap); narrow the query")
}
