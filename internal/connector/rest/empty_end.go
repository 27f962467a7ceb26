package rest

import (
	"cmp"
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

// mayHideRows reports whether read is empty, and does not show the offset at which its list continues or ends.
func (c *connector) mayHideRows(read *page) bool {
	return c.isInferredEnd(read) || !read.isLast && read.endOffset == read.sent.offset && read.next == "" && c.Paging.Next == ""
}

// readPastHiddenRows is readPage, unless the reply is empty although a row follows within twice max_page_size. It then
// returns the first page with such a row, which can have a greater offset and limit than sent.
func (c *connector) readPastHiddenRows(ctx context.Context, sent call) (*page, error) {
	read, err := c.readPage(ctx, sent)
	if err != nil || !c.mayHideRows(read) {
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
	failures := make([]error, len(probes)) // The failure of one probe must not cancel the other, which may have rows.
	err = runConcurrently(c.limitEndProbe(ctx), len(probes), probes, func(ctx context.Context, probe *page) error {
		failures[slices.Index(probes, probe)] = ignoreRejection(c.fillPage(ctx, probe))
		return nil
	})
	index := slices.IndexFunc(probes, hasItems)
	switch err = cmp.Or(err, cmp.Or(failures...)); {
	case index < 0:
		return read, absorbProbeFailure(ctx, source.PageRequest{IsUnverified: sent.isUnverified}, err)
	case probes[index].sent.offset == sent.offset:
		return probes[index], nil
	case err != nil:
		return nil, err
	}
	if index > 0 {
		read = probes[index-1]
	}
	if read, err = c.readPage(ctx, read.sent); err != nil || len(read.items) > 0 { // Rows may have arrived or moved since.
		return read, err
	}
	if isRepeated, err := c.repeatsRowsBefore(ctx, probes[index], sent.offset); isRepeated || err != nil {
		return read, err
	}
	return c.readSkippedRows(ctx, sent.offset, probes[index])
}

// repeatsRowsBefore reports whether probe has a row of the first page, or of one shortly before offset. Some APIs answer every offset
// that exceeds the length of a list with its first or its last page.
func (c *connector) repeatsRowsBefore(ctx context.Context, probe *page, offset int64) (bool, error) {
	if offset == 0 {
		return false, nil
	}
	var offsets []int64
	for distance := c.getOffsetStride(probe); distance < offset && distance <= 2*int64(probe.sent.limit); distance *= 2 {
		offsets = append(offsets, offset-distance)
	}
	sent, ids := probe.sent, c.listIDs(probe)
	for _, sent.offset = range slices.Insert(offsets, min(len(offsets), 1), 0) {
		earlier, err := c.readPage(ctx, sent)
		if err != nil || slices.ContainsFunc(c.listIDs(earlier), func(id string) bool { return slices.Contains(ids, id) }) {
			return err == nil, err
		}
	}
	return false, nil
}

// getOffsetStride returns a number of rows that the API examines for each request with the limit of read, even if it lowers that.
func (c *connector) getOffsetStride(read *page) int64 {
	if c.Paging.Type == pagingPage {
		return int64(read.sent.limit)
	}
	return int64(len(read.items))
}

// readSkippedRows returns the first page with rows after emptyOffset, which is probe at the latest. An API that lowers the limit has
// not examined all rows between the two.
func (c *connector) readSkippedRows(ctx context.Context, emptyOffset int64, probe *page) (*page, error) {
	const maxRequestCount = 16
	var pages []*page
	sent := probe.sent
	stride := max(c.getOffsetStride(probe), int64(sent.limit/maxRequestCount))
	for sent.offset = emptyOffset + stride; sent.offset < probe.sent.offset; sent.offset += stride {
		pages = append(pages, &page{sent: sent})
	}
	err := runConcurrently(ctx, c.admission.PipelineDepth, pages, c.fillPage)
	pages = append(pages, probe)
	return pages[slices.IndexFunc(pages, hasItems)], err
}

// fillPage replaces unread by the reply to its call.
func (c *connector) fillPage(ctx context.Context, unread *page) error {
	received, err := c.readPage(ctx, unread.sent)
	if err == nil {
		*unread = *received
	}
	return err
}

func hasItems(read *page) bool { return len(read.items) > 0 }

// confirmShortPageEnd sets read.isLast if read is short, only an empty page can show the end, and no other row precedes that page. The engine
// accepts such an end only if no row arrives during several requests, so it would follow a live list without end. A page with the length
// of a usual limit is not tested, since an API that lowers every limit would send each page twice.
func (c *connector) confirmShortPageEnd(ctx context.Context, read *page) error {
	isUsualLimit := len(read.items) >= minSmallResultCap && len(read.items)%smallResultCapStep == 0
	if c.Paging.End != endEmptyPage || read.isFull || read.isLast || read.hasEndFlag || isUsualLimit || c.Response.MaxResults.isReached(read.endOffset) {
		return nil
	}
	last, following, err := c.readPastRepeatedRows(ctx, read)
	switch {
	case err != nil || !following.isLast || len(following.items) > 0:
		return ignoreRejection(err)
	case last == read:
		read.isLast, err = c.excludesShift(ctx, read)
	default: // The request of last starts after that of read, so its reply has space for a further row.
		read.isLast, err = c.hasSameRows(ctx, []*page{last})
	}
	return err
}

// readPastRepeatedRows returns the first page after read that is not only a repeat of its last rows, and the page before that. An
// offset counts the rows that the API has hidden from read, so the number of its rows is only a lower bound on the next offset. The
// result is such a repeat if it ends the list, or if hidden rows do not explain it.
func (c *connector) readPastRepeatedRows(ctx context.Context, read *page) (last, following *page, _ error) {
	ids := c.listIDs(read)
	for last = read; ; last = following {
		sent, err := c.buildFollowingCall(last)
		if err == nil {
			following, err = c.readPastHiddenRows(ctx, sent)
		}
		if err != nil {
			return nil, nil, err
		}
		isRepeat := len(following.items) > 0 && slices.Equal(c.listIDs(following), ids[max(len(ids)-len(following.items), 0):])
		if !isRepeat || following.isLast || following.endOffset > read.sent.offset+int64(read.sent.limit) {
			return last, following, nil
		}
		if last == read { // Arrivals repeat rows too, and could do so in every request.
			if isUnchanged, err := c.hasSameRows(ctx, []*page{read}); !isUnchanged {
				return last, following, err
			}
		}
	}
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
