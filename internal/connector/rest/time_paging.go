package rest

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// seekOverhead is added to the limit for the rows that are read again, and for those that a cursor looks ahead.
const seekOverhead = 2 * (tieOverlap + 1)

// maxRepeatedPageCount bounds consecutive pages without a new row, which an offset that is a lower bound can give.
const maxRepeatedPageCount = 32

// newTimeWindow returns an empty window at the start of the stream. No request can express the time of its position.
func (c *connector) newTimeWindow(order source.Order) *timeWindow {
	window := &timeWindow{direction: 1, maxShortRun: max(min(c.maxPageSize, maxTieSetSize), 2), stepRowCount: max(c.maxPageSize/2, 1)}
	if order == source.OrderNewest {
		window.direction = -1
	}
	window.position = newCursorBefore(getStartTime(window.direction))
	return window
}

// openTimeWindow returns an empty window at the cursor of request.
func (c *connector) openTimeWindow(request source.PageRequest) (window *timeWindow, err error) {
	window = c.newTimeWindow(request.Order)
	if request.Cursor.Valid {
		window.position, err = decodeTimeCursor(request.Cursor.Value)
	}
	c.applyNullKeys(window, request)
	if !request.Cursor.Valid && window.nullKeys != "" {
		window.moveToRangeStart(request.Filter)
	}
	return window, err
}

// moveToRangeStart moves the position past the rows that a widened bound admits before the range of the engine in filter.
func (w *timeWindow) moveToRangeStart(filter query.Filter) {
	startOperator := query.OpGreaterOrEqual
	if w.direction < 0 {
		startOperator = query.OpLessOrEqual
	}
	for _, predicate := range listPredicates(filter) {
		if predicate.IsRangeBound && predicate.Field == source.TimeField && predicate.Operator == startOperator {
			w.position = newCursorBefore(predicate.Time)
		}
	}
}

// readByTime reads the rows that follow the cursor in a time order.
func (c *connector) readByTime(ctx context.Context, request source.PageRequest) (*batch, error) {
	window, err := c.openTimeWindow(request)
	if err != nil {
		return nil, err
	}
	sent := c.newSeekCall(request, window)
	read, err := c.readNonEmptyPage(ctx, sent)
	if err == nil && len(read.items) == 0 && sent.offset == 0 && window.position.anchorHash != 0 && c.Paging.MayDenyRanges {
		err = c.checkRangeConditions(ctx, sent)
	}
	for repeatedPageCount := 0; err == nil; {
		rowCount := len(window.rows)
		err = c.appendRows(window, read, request.Order)
		if err == nil && read.isLast {
			err = c.checkLastPage(ctx, request, read)
		} else if err == nil {
			err = c.checkTrailingNulls(ctx, request, window, read)
		}
		if err != nil {
			break
		}
		repeatedPageCount++
		if len(window.rows) > rowCount {
			repeatedPageCount = 0
		} else if repeatedPageCount > maxRepeatedPageCount {
			return nil, source.Errorf(api.SourceCursorLoop, "greater offsets return the same rows: the API ignores {offset}")
		}
		var selected selection
		selected, err = c.selectEntries(ctx, request, window, read)
		switch {
		case err != nil:
		case len(selected.entries) > 0 || selected.isLast:
			return c.buildTimeBatch(ctx, request, window, selected)
		case selected.retry != nil && !c.mayBeLastPage(window, read):
			selected.retry.followsUntimedRow = window.position.followsUntimedRow
			selected.retry.marksUntimedRows = window.position.marksUntimedRows
			return &batch{next: source.NewCursor(string(selected.retry.encode()))}, nil
		case read.isFull && sent.limit < c.maxPageSize && !read.hasLoweredLimit:
			// Ties in no order can be enumerated only within one reply.
			window.clearRows()
			sent.limit = c.maxPageSize
			read, err = c.readNonEmptyPage(ctx, sent)
		default:
			read, err = c.readFollowingPage(ctx, read)
		}
	}
	return nil, err
}

// mayBeLastPage reports whether read, all of window, is a short page of an API whose end only an empty page can show.
func (c *connector) mayBeLastPage(window *timeWindow, read *page) bool {
	return c.Paging.End == endEmptyPage && !read.isFull && !read.isLast && len(window.rows) == len(read.items) &&
		!c.Response.MaxResults.isReached(read.endOffset)
}

func (c *connector) newSeekCall(request source.PageRequest, window *timeWindow) call {
	sent, position := c.newCall(request), window.position
	bound := newTimeBound(query.OpGreaterOrEqual, position.time)
	if request.Order == source.OrderNewest {
		bound.Operator = query.OpLessOrEqual
		if position.time.Year() < minPushedYear { // Without a bound the API would list every row.
			bound.Time = time.Date(minPushedYear, time.January, 1, 0, 0, 0, 0, time.UTC)
		}
	}
	if !window.readsByOffset(position.time) {
		sent.predicates = append(sent.predicates, bound)
	}
	sent.offset = position.offset
	sent.limit = min(sent.limit+seekOverhead, c.maxPageSize)
	if position.offset > 0 || position.consumed != 0 {
		sent.limit = c.maxPageSize
	}
	return sent
}

// appendRows extends window by the rows of read. Where an offset is only a lower bound, read repeats rows of window.
func (c *connector) appendRows(window *timeWindow, read *page, order source.Order) error {
	indexByHash := make(map[uint64]int, len(window.rows)+len(read.items))
	for index, row := range window.rows {
		indexByHash[row.idHash] = index
	}
	expectedIndex := len(window.rows)
	if expectedIndex == 0 {
		window.offset = read.sent.offset
	}
	for index, item := range read.items {
		id := c.readID(item)
		if id == "" {
			return newMissingIDError()
		}
		row := timedRow{item: item, idHash: xxh3.HashString(id)}
		knownIndex, isKnown := indexByHash[row.idHash]
		if isKnown && index == 0 {
			expectedIndex = knownIndex
		}
		if isKnown != (expectedIndex < len(window.rows)) || (isKnown && knownIndex != expectedIndex) {
			return newUnstableOrderError()
		}
		expectedIndex++
		if isKnown {
			continue
		}
		row.time, row.hasStatedTime = c.readTime(item)
		if err := window.assignTime(&row, order); err != nil {
			return err
		}
		indexByHash[row.idHash] = len(window.rows)
		window.rows = append(window.rows, row)
	}
	window.isLast = read.isLast
	// A range may hold only some of the rows without a time, so they are read without one.
	if start, end := window.findRun(window.getEndTime()); start < end && window.omitsTrailingNulls() {
		window.rows, window.isLast = window.rows[:start], true
	}
	return nil
}

// assignTime gives row, which follows the rows of w, a time if it has none, and checks the order.
func (w *timeWindow) assignTime(row *timedRow, order source.Order) (err error) {
	previous := w.findStatedTime(len(w.rows))
	if err := w.checkTrailingPosition(row.hasStatedTime); err != nil {
		return err
	}
	switch {
	case !row.hasStatedTime && w.nullKeys != "":
		row.hasStatedTime = true
		row.time, err = w.getNullTime()
	case !row.hasStatedTime:
		row.time = w.inferTime()
	case w.compareTimes(row.time, w.position.time) < 0:
		for index := previous + 1; index < len(w.rows); index++ {
			w.rows[index].time = row.time
		}
	}
	if err == nil && previous >= 0 && w.compareTimes(row.time, w.rows[previous].time) < 0 {
		return w.newOrderError(w.rows[previous].time, row.time, order)
	}
	return err
}

// inferTime returns the time under which the next row, whose own cannot be read, keeps its rank: that of the row before it. Only the
// stated time of a later row can show that it precedes the position.
func (w *timeWindow) inferTime() time.Time {
	if len(w.rows) > 0 && w.compareTimes(w.rows[len(w.rows)-1].time, w.position.time) > 0 {
		return w.rows[len(w.rows)-1].time
	}
	return w.position.time
}
