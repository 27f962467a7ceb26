package rest

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/internal/source"
)

// With paging.end empty_page, no member of a reply says that the list has ended. An API that hides rows after it has applied the
// limit also gives an empty reply in the middle of a list.

// isInferredEnd reports whether read ends its list only because it has no rows.
func (c *connector) isInferredEnd(read *page) bool {
	hasExactTotal := c.hasExactTotal() && read.total >= 0
	return c.Paging.End == endEmptyPage && read.isLast && len(read.items) == 0 && !read.hasEndFlag && !hasExactTotal
}

// readPastHiddenRows is readPage, unless an empty reply ends the list although a row follows within twice max_page_size. It then
// returns the first page with such a row, which can have a greater offset and limit than sent.
func (c *connector) readPastHiddenRows(ctx context.Context, sent call) (*page, error) {
	read, err := c.readPage(ctx, sent)
	if err != nil || !c.isInferredEnd(read) {
		return read, err
	}
	var probes []*page
	widened := read.sent
	if widened.limit < c.maxPageSize && !read.hasLoweredLimit && c.usesPlaceholder(placeholderLimit) {
		widened.limit = c.maxPageSize
		probes = append(probes, &page{sent: widened})
	}
	widened.offset += int64(widened.limit)
	if (c.usesPlaceholder(placeholderOffset) || c.Paging.Type == pagingPage) && !c.Response.MaxResults.isReached(widened.offset) {
		probes = append(probes, &page{sent: widened})
	}
	err = runConcurrently(c.limitEndProbe(ctx), len(probes), probes, func(ctx context.Context, probe *page) error {
		received, err := c.readPage(ctx, probe.sent)
		if err == nil {
			*probe = *received
		}
		return ignoreRejection(err)
	})
	index := slices.IndexFunc(probes, func(probe *page) bool { return len(probe.items) > 0 })
	switch {
	case index < 0:
		return read, absorbProbeFailure(ctx, source.PageRequest{IsUnverified: sent.isUnverified}, err)
	case err != nil || probes[index].sent.offset == sent.offset:
		return probes[index], err
	}
	if index > 0 {
		read = probes[index-1]
	}
	if read, err = c.readPage(ctx, read.sent); err != nil || len(read.items) > 0 { // Rows may have arrived or moved since.
		return read, err
	}
	if isRepeated, err := c.isRepeatedBeyondEnd(ctx, probes[index]); isRepeated || err != nil {
		return read, err
	}
	return probes[index], nil
}

// isRepeatedBeyondEnd reports whether a much greater offset gives a row of probe too. Some APIs answer every offset that exceeds
// the length of a list with its first or its last page.
func (c *connector) isRepeatedBeyondEnd(ctx context.Context, probe *page) (bool, error) {
	sent := probe.sent
	sent.offset += 2 * int64(sent.limit) // An insertion can move a row of probe into the adjacent page.
	distant, err := c.readPage(ctx, sent)
	if err != nil {
		return false, ignoreRejection(err)
	}
	ids := c.listIDs(probe)
	return slices.ContainsFunc(c.listIDs(distant), func(id string) bool { return slices.Contains(ids, id) }), nil
}

// confirmShortPageEnd sets read.isLast if read is short, only an empty page can show the end, and the next page is empty. The engine
// accepts such an end only if no row arrives during several requests, so it would follow a live list without end. A page with the length
// of a usual limit is not tested, since an API that lowers every limit would send each page twice.
func (c *connector) confirmShortPageEnd(ctx context.Context, read *page) error {
	isUsualLimit := len(read.items) >= minSmallResultCap && len(read.items)%smallResultCapStep == 0
	if c.Paging.End != endEmptyPage || read.isFull || read.isLast || read.hasEndFlag || isUsualLimit || c.Response.MaxResults.isReached(read.endOffset) {
		return nil
	}
	sent, err := c.buildFollowingCall(read)
	if err != nil {
		return err
	}
	following, err := c.readPastHiddenRows(ctx, sent)
	if err != nil || !following.isLast || len(following.items) > 0 {
		return ignoreRejection(err)
	}
	read.isLast, err = c.excludesShift(ctx, read)
	return err
}

// excludesShift reports whether the page after read, which was empty, cannot have been emptied by a deletion that moved a row into the
// range of read. An insertion can move that row back, so the rows of read alone show this only if no row precedes them.
func (c *connector) excludesShift(ctx context.Context, read *page) (bool, error) {
	repeated, err := c.readPage(ctx, read.sent)
	ids, rowCount := c.listIDs(read), len(read.items)
	if err != nil || len(repeated.items) < rowCount || !slices.Equal(slices.Sorted(slices.Values(ids)), slices.Sorted(slices.Values(c.listIDs(repeated)[:rowCount]))) {
		return false, err
	}
	if read.sent.offset == 0 || len(repeated.items) > rowCount { // A longer reply shows that the API has not cut read.
		return true, nil
	}
	overlap := read.sent
	if rowCount < 2 { // No later offset shares a row, so an earlier one must give the longer reply.
		overlap.offset--
		longer, err := c.readPage(ctx, overlap)
		return err == nil && len(longer.items) > 1, err
	}
	overlap.offset++ // This reply has space for the row after the last one.
	shifted, err := c.readPage(ctx, overlap)
	return err == nil && slices.Equal(c.listIDs(shifted), ids[1:]), err
}
