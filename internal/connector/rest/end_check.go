package rest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// The end of a list gets one request that looks for a hidden result cap. Further requests only confirm a contradiction.

// minResultCap is the least number of rows after which the end of every list is tested for a hidden result cap.
const minResultCap = 100

// maxConfirmedRowCount is the greatest result cap that is confirmed for opaque cursors.
const maxConfirmedRowCount = 10_000

// minSmallResultCap is the least result cap that is noticed, and smallResultCapStep divides the usual caps below minResultCap.
const minSmallResultCap, smallResultCapStep = 10, 5

// mayBeResultCap reports whether the end of a list of rowCount rows is tested. Most searches end within one reply, and a test would
// double their requests, so such a list must have the length of a usual cap.
func (c *connector) mayBeResultCap(rowCount int64) bool {
	isUsualCap := rowCount >= minSmallResultCap && (rowCount >= int64(c.maxPageSize) || rowCount%smallResultCapStep == 0)
	return !c.isLookup && (rowCount >= minResultCap || isUsualCap && !c.Response.MaxResults.isDeclared())
}

// isNearDeclaredCap reports whether the list of last ends within one limit of response.max_results. endOffset lacks the rows that the API
// has hidden after it has applied the limit, so that cap may have ended the list.
func (c *connector) isNearDeclaredCap(last *page) bool {
	return !c.isLookup && last.endOffset > 0 && c.Response.MaxResults.isReached(last.endOffset+int64(last.sent.limit))
}

// limitEndProbe returns a context whose requests end before the scheduler cancels the whole reply.
func (c *connector) limitEndProbe(ctx context.Context) context.Context {
	return httpsource.WithRequestTimeout(ctx, c.environment.Timeout*2/3)
}

// absorbProbeFailure returns nil, and reports the list of request as unverified, if the API has failed a probe with err. The walk
// needs no row of a probe, so a retry would only repeat the reply before it.
func absorbProbeFailure(ctx context.Context, request source.PageRequest, err error) error {
	err = ignoreRejection(err)
	if _, isFailure := errors.AsType[*source.Error](err); !isFailure || ctx.Err() != nil {
		return err
	}
	reportUnverified(request)
	return nil
}

// ignoreRejection returns nil if err only means that the API does not accept a probe, as one that requires a time bound does.
func ignoreRejection(err error) error {
	failure, isFailure := errors.AsType[*source.Error](err)
	if isFailure && failure.Code == api.SourceInvalidResponse && !failure.IsRetryable() && !failure.IsAuthenticationFailure {
		return nil
	}
	return err
}

// findTimeOrder returns the time order that is sent to the API for order, or "" if order is none.
func (c *connector) findTimeOrder(order source.Order) source.Order {
	for _, candidate := range []source.Order{source.OrderOldest, source.OrderNewest} {
		if c.isSortable() && c.Orders[order] == c.Orders[candidate] {
			return candidate
		}
	}
	return ""
}

// checkLastPage fails if a hidden result cap has ended the list of request with last, which was read by an offset or a page number.
func (c *connector) checkLastPage(ctx context.Context, request source.PageRequest, last *page) error {
	if !c.mayBeResultCap(last.endOffset) && !c.isNearDeclaredCap(last) {
		return nil
	}
	hiddenID, err := c.probeListEnd(c.limitEndProbe(ctx), request, last)
	if hiddenID != "" {
		return c.newHiddenCapError()
	}
	return absorbProbeFailure(ctx, request, err)
}

// checkCursorEnd is checkLastPage for an opaque cursor. Such a cursor may read a snapshot, so a row beyond its end may be an arrival.
func (c *connector) checkCursorEnd(ctx context.Context, request source.PageRequest, last *page) error {
	if c.Preset != "" || c.isLookup || !request.Cursor.Valid && !c.mayBeResultCap(last.endOffset) {
		return nil
	}
	hiddenID, err := c.probeListEnd(c.limitEndProbe(ctx), request, last)
	isCapped := hiddenID != ""
	switch {
	case !isCapped || !request.Cursor.Valid:
	case c.Response.MaxResults.isDeclared():
		isCapped = false
		reportUnverified(request)
	default:
		isCapped, err = c.endsWithoutRow(c.limitEndProbe(ctx), request, hiddenID)
	}
	if isCapped {
		return c.newHiddenCapError()
	}
	return absorbProbeFailure(ctx, request, err)
}

// endsWithoutRow reports whether a new walk over the list of request, which has opaque cursors, ends without the row id. It is false
// if the list exceeds maxConfirmedRowCount.
func (c *connector) endsWithoutRow(ctx context.Context, request source.PageRequest, id string) (bool, error) {
	request.Limit, request.Memory = c.maxPageSize, nil // No reply is kept.
	cursorText := ""
	for rowCount := 0; rowCount < maxConfirmedRowCount; {
		read, err := c.readAtCursor(ctx, request, cursorText)
		if err == nil {
			err = c.correctClampedOffset(ctx, request, cursorText, read)
		}
		if err != nil || slices.Contains(c.listIDs(read), id) || !read.isLast && read.next == cursorText {
			return false, err
		}
		if read.isLast {
			return true, nil
		}
		cursorText, rowCount = read.next, rowCount+max(len(read.items), minSmallResultCap)
	}
	return false, nil
}

func (c *connector) newHiddenCapError() error {
	failure := c.newResultCapError()
	failure.Transient = true
	return failure
}

// probeListEnd returns the id of the row with which the opposite time order starts, if that row follows last, the last reply for request.
func (c *connector) probeListEnd(ctx context.Context, request source.PageRequest, last *page) (hiddenID string, _ error) {
	request.Order = c.findTimeOrder(request.Order)
	if request.Order == "" {
		return "", nil
	}
	pages, err := c.listLastPages(ctx, last)
	if len(pages) == 0 {
		return "", err
	}
	lastRows := pages[len(pages)-1]
	// A deletion changes the last reply of a capped list too. So at a declared cap after several replies, a row beyond needs no confirmation.
	if id, err := c.findRowBeyond(ctx, request, lastRows); id == "" || !c.hasOpaqueCursor() && last.sent.offset > 0 && c.isNearDeclaredCap(last) {
		return id, err
	}
	// That row may have arrived after the last reply.
	if isSame, err := c.hasSameRows(ctx, pages); !isSame {
		return "", err
	}
	return c.findRowBeyond(ctx, request, lastRows)
}

// listLastPages returns last and, if that is empty, the page with the last row of its list. It returns nil if that page is unknown.
func (c *connector) listLastPages(ctx context.Context, last *page) ([]*page, error) {
	if len(last.items) > 0 {
		return []*page{last}, nil
	}
	if c.hasOpaqueCursor() {
		return nil, nil
	}
	sent := last.sent
	sent.offset--
	if c.Paging.Type == pagingPage {
		sent.offset -= sent.offset % int64(sent.limit)
	}
	previous, err := c.readPage(ctx, sent)
	if err != nil || previous.endOffset != last.endOffset {
		return nil, err
	}
	return []*page{last, previous}, nil
}

// findRowBeyond returns the id of the first row with a time in the opposite of the order of request, if that row follows last.
func (c *connector) findRowBeyond(ctx context.Context, request source.PageRequest, last *page) (string, error) {
	lastTime, hasTime := c.readLastTime(last)
	if !hasTime {
		return "", nil
	}
	limit := 1
	if c.Preset == "" { // Rows without a time may lead the reply.
		limit = min(sampleRowCount, c.maxPageSize)
	}
	opposite, err := c.readReversedTimedRows(ctx, request, limit)
	if err != nil {
		return "", err
	}
	for _, item := range opposite.items {
		if instant, hasTime := c.readTime(item); hasTime {
			id, order := c.readID(item), c.newTimeWindow(request.Order).compareTimes(instant, lastTime)
			if order < 0 || order == 0 && !c.followsLastTie(last, lastTime, id, request.Order) || slices.Contains(c.listIDs(last), id) {
				break
			}
			return id, nil
		}
	}
	return "", nil
}

// readReversedTimedRows returns the first limit rows in the opposite of the time order of request. If none has a time, it asks again with a
// bound that admits every time, and so omits those.
func (c *connector) readReversedTimedRows(ctx context.Context, request source.PageRequest, limit int) (*page, error) {
	sent := c.newReversedCall(request, limit)
	opposite, err := c.readPage(ctx, sent)
	if err != nil || opposite.isLast || !c.hasTimeCursors(source.OrderOldest) {
		return opposite, err
	}
	if _, hasTime := c.readLastTime(opposite); hasTime {
		return opposite, nil
	}
	sent.predicates = append(sent.predicates, newTimeBound(query.OpGreaterOrEqual, time.Date(minPushedYear, time.July, 1, 0, 0, 0, 0, time.UTC)))
	return c.readPage(ctx, sent)
}

// followsLastTie reports whether the row with id, which has the lastTime of last, cannot lie in an earlier reply of the list in order.
func (c *connector) followsLastTie(last *page, lastTime time.Time, id string, order source.Order) bool {
	if firstTime, hasTime := c.readTime(last.items[0]); hasTime && !firstTime.Equal(lastTime) {
		return true
	}
	ids := append(c.listIDs(last), id)
	if order == source.OrderNewest {
		slices.Reverse(ids)
	}
	return c.OrdersTiesByID && len(ids) > 2 && (slices.IsSortedFunc(ids, record.CompareIDs) || slices.IsSorted(ids))
}

// readLastTime returns the time of the last row of read that has one.
func (c *connector) readLastTime(read *page) (lastTime time.Time, hasTime bool) {
	for index := len(read.items) - 1; index >= 0 && !hasTime; index-- {
		lastTime, hasTime = c.readTime(read.items[index])
	}
	return lastTime, hasTime
}

// newReversedCall returns the call for the first limit rows in the opposite of the time order of request.
func (c *connector) newReversedCall(request source.PageRequest, limit int) call {
	reversed := source.PageRequest{Filter: request.Filter, Order: source.OrderNewest, Limit: limit, Memory: request.Memory}
	if request.Order == source.OrderNewest {
		reversed.Order = source.OrderOldest
	}
	return c.newCall(reversed)
}

// hasSameRows reports whether the request of each of pages still gives its rows, in any order, and its end.
func (c *connector) hasSameRows(ctx context.Context, pages []*page) (bool, error) {
	sortIDs := func(read *page) []string { return slices.Sorted(slices.Values(c.listIDs(read))) }
	for _, expected := range pages {
		actual, err := c.readPage(ctx, expected.sent)
		if err != nil || actual.isFull && expected.isLast && !actual.isLast || !slices.Equal(sortIDs(actual), sortIDs(expected)) {
			return false, err
		}
	}
	return true, nil
}
