package rest

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// This file holds the requests that test whether a list has ended where a reply says so.

// minResultCap is the least number of rows after which the end of every list is tested for a hidden result cap.
const minResultCap = 100

// minSmallResultCap is the least result cap that is noticed, and smallResultCapStep divides the usual caps below minResultCap.
const minSmallResultCap, smallResultCapStep = 10, 5

// mayBeResultCap reports whether the end of a list of rowCount rows is tested. Most searches end within one reply, and a test would
// double their requests, so such a list must have the length of a usual cap.
func (c *connector) mayBeResultCap(rowCount int64) bool {
	isCapUnknown := c.Preset == "" && c.Response.MaxResults == 0 && !c.isLookup
	return rowCount >= minResultCap ||
		isCapUnknown && rowCount >= minSmallResultCap && (rowCount >= int64(c.maxPageSize) || rowCount%smallResultCapStep == 0)
}

// maxUntimedReplyCount bounds the replies that findRowBeyond searches for a row with a time.
const maxUntimedReplyCount = 16

// checkRangeConditions fails if the API applies the key or a time bound of sent, whose reply was empty, so that it matches no row. It
// repeats sent without them, and then with values that one of those rows satisfies.
func (c *connector) checkRangeConditions(ctx context.Context, sent call) error {
	isTimeBound := func(predicate *query.Predicate) bool { return predicate.Type == query.Time }
	_, hasKey := sent.values[placeholderKey]
	if !hasKey && !slices.ContainsFunc(sent.predicates, isTimeBound) {
		return nil
	}
	probe := call{
		predicates: slices.DeleteFunc(slices.Clone(sent.predicates), isTimeBound), limit: min(sampleRowCount, c.maxPageSize),
		values: maps.Clone(sent.values), memory: sent.memory,
	}
	if !c.usesPlaceholder(placeholderLimit) {
		probe.limit = c.maxPageSize
	}
	delete(probe.values, placeholderKey)
	delete(probe.values, placeholderNextKey)
	sample, err := c.readNonEmptyPage(ctx, probe)
	if err != nil || len(sample.items) == 0 {
		return ignoreRejection(err)
	}
	if hasKey && len(sample.items) > 1 {
		key, err := c.readKey(sample.items[0], "")
		if err != nil {
			return err
		}
		c.bindKey(probe.values, key)
	}
	for _, predicate := range sent.predicates {
		if instant, hasTime := c.readTimeField(sample.items[len(sample.items)-1], predicate.Field); hasTime && isTimeBound(predicate) {
			probe.predicates = append(probe.predicates, &query.Predicate{Field: predicate.Field, Type: query.Time, Operator: predicate.Operator, Time: instant})
		}
	}
	matched, err := c.readNonEmptyPage(ctx, probe)
	if err != nil || len(matched.items) > 0 {
		return ignoreRejection(err)
	}
	failure := newInvalidReplyError("a condition on the key or a time matches no row, although a row satisfies it; check that the account may query ranges")
	failure.Transient = true // That row may have been deleted between the two requests.
	return failure
}

// ignoreRejection returns nil if err only means that the API does not accept a probe, as one that requires a time bound does.
func ignoreRejection(err error) error {
	failure, isFailure := errors.AsType[*source.Error](err)
	if isFailure && failure.Code == api.SourceInvalidResponse && !failure.IsRetryable() && !failure.IsAuthenticationFailure {
		return nil
	}
	return err
}

// checkHiddenCap fails if the opposite of the time order of request starts with a row that follows those of pages, with which
// the list has ended. It reads pages again, because that row may have been inserted since.
func (c *connector) checkHiddenCap(ctx context.Context, request source.PageRequest, pages []*page) error {
	lastTime, hasTime := c.readLastTime(pages[len(pages)-1])
	if !hasTime {
		return nil
	}
	id, err := c.findRowBeyond(ctx, request, lastTime)
	if id == "" {
		return err
	}
	if isSame, err := c.hasSameRows(ctx, pages); !isSame {
		return err
	}
	if confirmedID, err := c.findRowBeyond(ctx, request, lastTime); confirmedID == "" {
		return err
	}
	failure := newResultCapError()
	failure.Transient = true
	return failure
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

// findRowBeyond returns the id of the last row with a time in the order of request if that follows instant, and otherwise "".
func (c *connector) findRowBeyond(ctx context.Context, request source.PageRequest, instant time.Time) (string, error) {
	id, lastTime, err := c.findLastTimedRow(ctx, request)
	if c.newTimeWindow(request.Order).compareTimes(lastTime, instant) <= 0 {
		return "", err
	}
	return id, err
}

// findLastTimedRow returns the id and the time of the last row with a time in the order of request. The id is "" if it finds none.
func (c *connector) findLastTimedRow(ctx context.Context, request source.PageRequest) (string, time.Time, error) {
	read, err := c.readPage(ctx, c.newReversedCall(request, 1))
	for replyCount := 1; err == nil; replyCount++ {
		for _, item := range read.items {
			if lastTime, hasTime := c.readTime(item); hasTime {
				return c.readID(item), lastTime, nil
			}
		}
		if read.isLast || len(read.items) == 0 || replyCount == maxUntimedReplyCount {
			break
		}
		sent := read.sent
		sent.limit = c.maxPageSize
		if !c.hasOpaqueCursor() {
			sent.offset = read.endOffset
		} else if !c.advanceCall(&sent, read) {
			break
		}
		read, err = c.readPage(ctx, sent)
	}
	return "", time.Time{}, err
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

// checkLastPage applies checkHiddenCap to last, which ends a list that is read by offsets or page numbers.
func (c *connector) checkLastPage(ctx context.Context, request source.PageRequest, last *page) error {
	isShort := last.endOffset < minResultCap
	isOptional := isShort || request.Order == source.OrderSource
	if !c.mayBeResultCap(last.endOffset) || isOptional && !c.mayHideResultCap() {
		return nil
	}
	if isOptional {
		return c.runOptionalCheck(ctx, request, !isShort, func(ctx context.Context) error { return c.probeLastPage(ctx, request, last) })
	}
	return c.probeLastPage(ctx, request, last)
}

// probeLastPage sends the requests of checkLastPage.
func (c *connector) probeLastPage(ctx context.Context, request source.PageRequest, last *page) error {
	isSourceOrder, isShort := request.Order == source.OrderSource, last.endOffset < minResultCap
	if isSourceOrder { // A cap ends each order at the same offset.
		request.Order = source.OrderOldest
		sent := c.newCall(request)
		sent.offset, sent.limit = last.sent.offset, last.sent.limit
		sorted, err := c.readPage(ctx, sent)
		if err != nil || !sorted.isLast && sorted.isFull || sorted.endOffset != last.endOffset {
			return ignoreRejection(err)
		}
		last = sorted
	}
	pages := []*page{last}
	if len(last.items) == 0 {
		sent := last.sent
		sent.offset--
		if c.Paging.Type == pagingPage {
			sent.offset -= sent.offset % int64(sent.limit)
		}
		previous, err := c.readPage(ctx, sent)
		if err != nil || previous.endOffset != last.endOffset { // Then it does not hold the last row.
			return err
		}
		pages = append(pages, previous)
	}
	if !c.mayHideResultCap() {
		return c.checkHiddenCap(ctx, request, pages)
	}
	id, rowTime, err := c.findLastTimedRow(ctx, request)
	if id == "" || slices.Contains(c.listIDs(pages[len(pages)-1]), id) {
		return ignoreRejection(err)
	}
	if lastTime, hasTime := c.readLastTime(pages[len(pages)-1]); hasTime && c.newTimeWindow(request.Order).compareTimes(rowTime, lastTime) > 0 {
		if isSourceOrder { // The API may ignore the order, as when it ranks the matches of a text. Both orders then start with id.
			request.Limit = c.maxPageSize
			if first, err := c.readPage(ctx, c.newCall(request)); err != nil || slices.Contains(c.listIDs(first), id) {
				return ignoreRejection(err)
			}
		}
		if err := c.checkHiddenCap(ctx, request, pages); err != nil {
			return err
		}
	}
	// With keyset cursors, last.endOffset counts from a time, so a short list can be the end of a long one.
	if last.endOffset > maxSecondPassRowCount || isShort && c.capabilities.CursorType == source.CursorKeyset {
		return nil
	}
	// No time shows a cap inside the last run of ties.
	return c.runOptionalCheck(ctx, request, !isShort, func(ctx context.Context) error { return c.checkLastRowIsListed(ctx, request, id) })
}
