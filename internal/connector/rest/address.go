package rest

import (
	"context"
	"slices"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// maxOffset bounds the row offset in a cursor, far below where its arithmetic overflows.
const maxOffset = 1 << 40

// readByAddress reads a page of an API that takes a row offset or a page number.
func (c *connector) readByAddress(ctx context.Context, request source.PageRequest) (*batch, error) {
	rowsPerAddress := int64(1)
	if c.Paging.Type == pagingPage {
		rowsPerAddress = int64(c.maxPageSize)
	}
	sent := c.newCall(request)
	if request.Cursor.Valid {
		address, err := strconv.ParseInt(request.Cursor.Value, 10, 64)
		if err != nil || address < 0 || address > maxOffset {
			return nil, newForeignCursorError()
		}
		sent.offset = address * rowsPerAddress
	}
	read, counts, err := c.readPageWithUnitCounts(ctx, sent)
	if httpsource.HasCode(err, api.SourceInvalidResponse) && c.isBeyondTotal(ctx, sent) {
		return &batch{}, nil
	}
	if err == nil && c.Paging.Type == pagingOffset {
		err = c.confirmShortPageEnd(ctx, read)
	}
	if err == nil {
		err = c.checkGiteaUnits(ctx, request, read, counts)
	}
	if err == nil && read.isLast {
		if isRepeated, err := c.isRepeatedPage(ctx, read); isRepeated || err != nil {
			return &batch{}, err
		}
		err = c.checkLastPage(ctx, request, read)
	}
	if err != nil {
		return nil, err
	}
	// An address advances by the rows of its reply. The engine drops those that come again after hidden ones, by their keys.
	hiddenCount := read.sent.offset - sent.offset
	if hiddenCount > 0 && !c.isSortable() && c.OrderedBy == "" {
		return nil, newInvalidReplyError("rows follow an empty reply, so the API hides rows after it applies the limit; " +
			"set paging.type to keyset, cursor or link, or declare orders")
	}
	return read.buildBatch(strconv.FormatInt((read.endOffset-hiddenCount)/rowsPerAddress, 10)), nil
}

// readContinuousPage returns the page of sent that passes checkContinuity. Rows that arrive between a page and the probe after it
// can fail that check, so only a failure that repeats counts.
func (c *connector) readContinuousPage(ctx context.Context, sent call) (*page, error) {
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		read, err := c.readPastHiddenRows(ctx, sent)
		if err != nil {
			return nil, err
		}
		if len(read.items) > sent.limit {
			read.items, read.endOffset, read.isLast, read.isFull = read.items[:sent.limit], read.sent.offset+int64(sent.limit), false, true
		}
		if err := c.checkContinuity(ctx, read); attemptCount == maxAttemptCount || !httpsource.HasCode(err, api.SourceInvalidResponse) {
			return read, err
		}
	}
}

// isBeyondTotal reports whether sent, which the API refused, asks for a page after the last. Many APIs answer that with
// 400, 404 or 416, and a bookmark points there once rows have been deleted.
func (c *connector) isBeyondTotal(ctx context.Context, sent call) bool {
	offset := sent.offset
	sent.offset = 0
	if offset == 0 || !c.hasExactTotal() {
		return false
	}
	first, err := c.readPage(ctx, sent)
	return err == nil && first.total >= 0 && first.total <= offset
}

// isRepeatedPage reports whether read lies beyond its exact total, and has the rows of the last or the first page. Some APIs answer a
// page number that is out of range in that way, while others stop counting before their rows end.
func (c *connector) isRepeatedPage(ctx context.Context, read *page) (bool, error) {
	if c.Paging.Type != pagingPage || !c.hasExactTotal() || read.total <= 0 || read.sent.offset < read.total || len(read.items) == 0 {
		return false, nil
	}
	sent, pageSize := read.sent, int64(read.sent.limit)
	for _, offset := range []int64{(read.total - 1) / pageSize * pageSize, 0} {
		sent.offset = offset
		earlier, err := c.readPage(ctx, sent)
		if err != nil || slices.Equal(c.listIDs(earlier), c.listIDs(read)) {
			return err == nil, err
		}
	}
	return false, nil
}

// checkContinuity corrects read.isLast, and fails if no request can reach the rows after read. A short numbered page
// must be the last one: otherwise the API has clamped the page size, and page numbers do not give row offsets.
func (c *connector) checkContinuity(ctx context.Context, read *page) error {
	switch {
	case read.isLast && read.isFull && !read.hasEndFlag:
		// An API may stop counting, or stop linking, before its rows end.
		hasMore, err := c.probeFollowingPage(ctx, read)
		read.isLast = !hasMore
		if httpsource.HasCode(err, api.SourceInvalidResponse) {
			return nil
		}
		return err
	case read.isLast:
		return nil
	case len(read.items) == 0:
		return c.newResultCapError()
	case c.Paging.Type != pagingPage || read.isFull:
		return nil
	case c.Paging.End == endEmptyPage && !c.Response.MaxResults.isReached(read.endOffset) &&
		c.Response.MaxResults.isReached(read.sent.offset+int64(read.sent.limit)):
		read.isLast = true // The page ends before the result cap, and the next one would start after it.
		return nil
	case c.Paging.End == endEmptyPage:
		hasMore, err := c.probeFollowingPage(ctx, read)
		read.isLast = !hasMore
		if err != nil || read.isLast {
			return err
		}
	}
	return newInvalidReplyError("a page before the last has %d rows instead of %d; set max_page_size to the API's limit",
		len(read.items), read.sent.limit)
}

// probeFollowingPage reports whether the page after read has other rows. Beyond the end, some APIs repeat their last
// or their first page.
func (c *connector) probeFollowingPage(ctx context.Context, read *page) (hasMore bool, err error) {
	sent := read.sent
	sent.offset += int64(sent.limit)
	following, err := c.readPastHiddenRows(ctx, sent)
	if err != nil || len(following.items) == 0 || slices.Equal(c.listIDs(following), c.listIDs(read)) {
		return false, err
	}
	sent.offset = 0
	first, err := c.readPage(ctx, sent)
	return err == nil && !slices.Equal(c.listIDs(following), c.listIDs(first)), err
}
