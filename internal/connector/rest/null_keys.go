package rest

import (
	"context"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A time bound omits the rows without a time, and no reply shows that. So time paging sends a bound only if null_keys says where
// those rows are. They are then one run of ties, before or after all times. Without the setting it reads the whole list by offsets.
// A cursor is valid under every setting, because its offset is only a hint.

// getNullKeys returns what the entry declares.
func (o *options) getNullKeys() source.NullKeys {
	if o.nullKeys == "" {
		return source.NullKeysUndeclared
	}
	return o.nullKeys
}

// applyNullKeys sets how window treats the rows without a time. A walk without request.UsesContract infers their times.
func (c *connector) applyNullKeys(window *timeWindow, request source.PageRequest) {
	switch nullKeys := c.getNullKeys(); {
	case c.readMode == config.ReadModeSequential, request.ReadsSequentially, window.position.followsUntimedRow, request.UsesContract && !nullKeys.IsDeclared():
		window.isSequential = true
	case request.UsesContract:
		window.nullKeys = nullKeys
	}
}

// getStartTime returns the time that precedes every row in an order with this direction. No request can express it.
func getStartTime(direction int) time.Time {
	if direction < 0 {
		return time.Date(10_000, time.January, 1, 0, 0, 0, 0, time.UTC)
	}
	return time.Date(-1, time.January, 1, 0, 0, 0, 0, time.UTC)
}

func (w *timeWindow) getEndTime() time.Time { return getStartTime(-w.direction) }

// hasTrailingNulls reports whether the entry declares that the rows without a time end the order of w.
func (w *timeWindow) hasTrailingNulls() bool {
	return w.nullKeys == source.NullKeysLast && w.direction > 0 || w.nullKeys == source.NullKeysFirst && w.direction < 0
}

// readsByOffset reports whether the request for a position at instant has no bound, so that its offset counts from the first row.
func (w *timeWindow) readsByOffset(instant time.Time) bool {
	return w.isSequential || w.compareTimes(instant, w.getEndTime()) >= 0
}

// omitsTrailingNulls reports whether the list of w ends before the rows without a time.
func (w *timeWindow) omitsTrailingNulls() bool {
	return w.hasTrailingNulls() && !w.readsByOffset(w.position.time) && hasFourDigitYear(w.position.time)
}

// getNullTime returns the time of a row that has no readable one, by the declaration.
func (w *timeWindow) getNullTime() (time.Time, error) {
	switch {
	case w.nullKeys == source.NullKeysNone:
		return time.Time{}, w.newContradiction("a row has no readable time")
	case w.hasTrailingNulls():
		return w.getEndTime(), nil
	}
	return getStartTime(w.direction), nil
}

func (w *timeWindow) newContradiction(observation string) *source.Error {
	return newInvalidReplyError("%s, which contradicts null_keys: %s; set read_mode: sequential, "+
		"or the null_keys that `fedsearch check` prints", observation, w.nullKeys)
}

// newOrderError returns the failure of a reply in which a row with the time later precedes one with the time earlier.
func (w *timeWindow) newOrderError(later, earlier time.Time, order source.Order) error {
	if w.nullKeys != "" && (later.Equal(w.getEndTime()) || earlier.Equal(getStartTime(w.direction))) {
		return w.newContradiction("a row without a readable time is not at the declared end of the order")
	}
	return newInvalidReplyError("the rows are not sorted by time; check orders.%s", order)
}

// checkTrailingPosition records whether the next row hasTime. It fails if that disproves a position after all rows with a time, which an
// earlier value of null_keys has given to rows that lead the order.
func (w *timeWindow) checkTrailingPosition(hasTime bool) error {
	w.hasNullRow = w.hasNullRow || !hasTime
	if hasTime && w.hasNullRow && !w.hasTrailingNulls() && w.position.anchorHash != 0 && w.position.time.Equal(w.getEndTime()) {
		return source.Errorf(api.SourceChanged, "its position assumes that the rows without a readable time end the order, "+
			"but rows with a time follow them; restart this source")
	}
	return nil
}

// checkTrailingNulls fails if read, which has rows after it, ends with the first rows of the declared trailing segment, and a row with a
// time follows those. No later request would show that row.
func (c *connector) checkTrailingNulls(ctx context.Context, request source.PageRequest, window *timeWindow, read *page) error {
	if !window.hasTrailingNulls() || window.readsByOffset(window.position.time) {
		return nil
	}
	if _, hasTime := c.readTime(read.items[len(read.items)-1]); hasTime {
		return nil
	}
	later := *window
	later.clearRows()
	later.position = newCursorBefore(time.Date(maxPushedYear, time.July, 1, 0, 0, 0, 0, time.UTC))
	if window.direction > 0 {
		later.position.time = time.Date(minPushedYear, time.July, 1, 0, 0, 0, 0, time.UTC)
	}
	if lastTime, hasTime := c.readLastTime(read); hasTime {
		later.position = newCursorAfter(lastTime, window.direction)
	} else if read.sent.offset > 0 || hasFourDigitYear(window.position.time) {
		return nil // The reply does not show which rows with a time precede it.
	}
	request.Limit = c.maxPageSize
	ranged, err := c.readNonEmptyPage(ctx, c.newSeekCall(request, &later))
	if err != nil {
		return err
	}
	if lastTime, hasTime := c.readLastTime(ranged); !hasTime || window.compareTimes(lastTime, later.position.time) < 0 {
		return nil
	}
	failure := window.newContradiction("a row without a readable time is not at the declared end of the order")
	failure.Transient = true // The row with a time may have arrived after read.
	return failure
}

// buildTimeBatch returns the rows of selected. If they end the rows with a time, and the opposite order starts with a row without one,
// its cursor leads to those rows.
func (c *connector) buildTimeBatch(ctx context.Context, request source.PageRequest, window *timeWindow, selected selection) (*batch, error) {
	listed := newKeysetBatch(selected.entries, selected.isLast, request.Limit)
	if listed.next.Valid || !window.omitsTrailingNulls() {
		return listed, nil
	}
	opposite, err := c.readNonEmptyPage(ctx, c.newReversedCall(request, 1))
	if err != nil || len(opposite.items) == 0 {
		return listed, err
	}
	if _, hasTime := c.readTime(opposite.items[0]); !hasTime {
		start := newCursorBefore(window.getEndTime())
		start.offset = max(opposite.total-int64(c.maxPageSize), 0)
		listed.next = source.NewCursor(string(start.encode()))
	}
	return listed, nil
}
