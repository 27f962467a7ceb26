package rest

import (
	"context"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A keyset or a time cannot pass an empty page, or rows that must be seen together. An offset does, within one call of
// FetchPage: a cursor that relied on it would skip rows after a deletion.

const maxEmptyPageCount = 10_000

// readNonEmptyPage returns the first page from sent on that has rows or ends the stream.
func (c *connector) readNonEmptyPage(ctx context.Context, sent call) (*page, error) {
	read, err := c.readPastHiddenRows(ctx, sent)
	if err != nil || len(read.items) > 0 || read.isLast {
		return read, err
	}
	return c.readFollowingPage(ctx, read)
}

// readFollowingPage returns the first page after previous that has rows or ends the stream. A deletion meanwhile
// moves rows back into the pages that were passed, so it then reads those again.
func (c *connector) readFollowingPage(ctx context.Context, previous *page) (*page, error) {
	var passed []*page
	for range maxEmptyPageCount {
		passed = append(passed, previous)
		sent, err := c.buildFollowingCall(previous)
		if err != nil {
			return nil, err
		}
		previous, err = c.readPastHiddenRows(ctx, sent)
		if err != nil {
			return nil, err
		}
		if len(previous.items) > 0 || previous.isLast {
			return previous, c.verifyPages(ctx, passed)
		}
	}
	return nil, source.Errorf(api.SourceCursorLoop, "%d consecutive pages were empty and had a next page", maxEmptyPageCount)
}

func (c *connector) buildFollowingCall(previous *page) (call, error) {
	sent := previous.sent
	sent.offset = previous.endOffset
	sent.limit = max(sent.limit, c.maxPageSize)
	isEmpty := len(previous.items) == 0
	if offset, hasLinkOffset := c.getLinkOffset(previous); hasLinkOffset {
		sent.offset = max(sent.offset, offset)
	}
	if isEmpty && c.usesPlaceholder(placeholderLimit) {
		sent.limit = max(min(2*previous.sent.limit, c.Paging.MaxEmptyPageSize), c.maxPageSize)
	}
	switch {
	case sent.offset > previous.sent.offset && c.usesPlaceholder(placeholderOffset):
		return sent, nil
	case previous.next == "":
		return sent, c.newResultCapError()
	default:
		return sent, newInvalidReplyError("after an empty page, paging.next gives no greater value for {offset}")
	}
}

// getLinkOffset returns the offset at paging.next of read, which also counts the items that the API examined and did not return.
func (c *connector) getLinkOffset(read *page) (offset int64, exists bool) {
	isOffset := len(read.items) == 0 || slices.Contains(c.Request.Query[c.Paging.LinkParameter], "{"+placeholderOffset+"}")
	offset, err := strconv.ParseInt(read.next, 10, 64)
	return offset, err == nil && isOffset && offset <= maxOffset
}

// verifyPages fails if a request for one of pages now ends with other rows.
func (c *connector) verifyPages(ctx context.Context, pages []*page) error {
	return runConcurrently(ctx, c.admission.PipelineDepth, pages, func(ctx context.Context, expected *page) error {
		actual, err := c.readPage(ctx, expected.sent)
		if err == nil && !c.hasSameEnd(expected, actual) {
			return newUnstableOrderError()
		}
		return err
	})
}

// hasSameEnd reports whether actual has the last run of expected at the same indexes, in any order. A row that has
// arrived after it is new.
func (c *connector) hasSameEnd(expected, actual *page) bool {
	end := len(expected.items)
	if end == 0 || len(actual.items) < end {
		return len(actual.items) == end
	}
	lastTime, _ := c.readTime(expected.items[end-1])
	start := slices.IndexFunc(expected.items, func(item gjson.Result) bool {
		instant, _ := c.readTime(item)
		return instant.Equal(lastTime)
	})
	sortIDs := func(read *page) []string { return slices.Sorted(slices.Values(c.listIDs(read)[start:end])) }
	return slices.Equal(sortIDs(expected), sortIDs(actual))
}

func newUnstableOrderError() *source.Error {
	failure := newInvalidReplyError("rows moved between two requests for adjacent pages; if this persists, add the id to orders")
	failure.Transient = true
	return failure
}
