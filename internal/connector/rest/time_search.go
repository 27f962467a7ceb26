package rest

import (
	"context"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// This file has the further requests of time paging when a window does not show its position.

// maxRecountReplies bounds the replies in which the ties before a position are counted again.
const maxRecountReplies = 10

// maxDoublingCount bounds a search over offsets in an API that ignores them.
const maxDoublingCount = 20

// selectEntries is timeWindow.selectEntries with those requests. last is the last reply in window.
func (c *connector) selectEntries(ctx context.Context, request source.PageRequest, window *timeWindow, last *page) (selection, error) {
	isMoved, err := c.hasPositionMoved(ctx, request, window, last.sent)
	if err != nil {
		return selection{}, err
	}
	selected := selection{isLost: true}
	if !isMoved {
		selected = window.selectEntries()
	}
	if window.isUnverified || isMoved {
		reportUnverified(request)
	}
	switch start, _ := window.findRun(window.position.time); {
	case selected.isLost:
		return c.restartRun(ctx, request, window, last.sent)
	case window.readsByOffset(window.position.time):
	// A second reply that precedes the position shows a wide margin.
	case selected.retry != nil && start == len(window.rows) && window.offset > 0 && selected.retry.offset > window.offset:
		selected.retry.offset, err = c.findLastEarlierOffset(ctx, window, last.sent, selected.retry.offset)
	}
	return selected, err
}

// findLastEarlierOffset returns an offset in the list of sent that is less than half a reply before the first row with the time of the
// position. It takes a logarithmic number of requests. The row at start precedes that time.
func (c *connector) findLastEarlierOffset(ctx context.Context, window *timeWindow, sent call, start int64) (int64, error) {
	if c.usesPlaceholder(placeholderLimit) {
		sent.limit = 1
	}
	isGrowing := true
	for step := int64(c.maxPageSize); step >= int64(window.stepRowCount) && start < maxOffset; {
		sent.offset = start + step
		read, err := c.readPage(ctx, sent)
		if ignoreRejection(err) != nil {
			return 0, err
		}
		isEarlier := false
		if err == nil && len(read.items) > 0 {
			instant, hasTime := c.readTime(read.items[0])
			isEarlier = hasTime && window.compareTimes(instant, window.position.time) < 0
		}
		if isEarlier {
			start += step
		}
		if isGrowing = isGrowing && isEarlier; isGrowing && step < int64(c.maxPageSize)<<maxDoublingCount {
			step *= 2
		} else {
			isGrowing, step = false, step/2
		}
	}
	return start, nil
}

// hasPositionMoved reports whether more ties precede a position in a long run than were consumed, so that some of them are unread. If fewer
// do, it lowers the count of the position.
func (c *connector) hasPositionMoved(ctx context.Context, request source.PageRequest, window *timeWindow, sent call) (bool, error) {
	position := &window.position
	// An insertion looks like a move, so without the bound a run that keeps receiving rows would restart without end.
	if position.hasTieSet || position.consumedCount == 0 || position.restartCount == maxRestartCount {
		return false, nil
	}
	start, end := window.findRun(position.time)
	next, counted := window.findSuccessor(start, end), window
	switch {
	case next >= 0 && (start > 0 || position.offset == 0):
	case next == tieOverlap+1 && !position.isSecondPass, start == len(window.rows), position.consumedCount > maxRecountReplies*c.maxPageSize:
		return false, nil
	default:
		var err error
		if counted, err = c.readRunStart(ctx, request, window, sent); err != nil || counted == nil {
			return err == nil, err
		}
		start, end = counted.findRun(position.time)
		if next = counted.findSuccessor(start, end); next < 0 {
			return start < end && counted.holdsConsumedTies(), nil
		}
	}
	count := counted.countTies(start, next)
	position.consumedCount = min(position.consumedCount, count)
	return count > position.consumedCount, nil
}

// holdsConsumedTies reports whether w, which has the start of the run of its position, reaches the rows that identify it.
func (w *timeWindow) holdsConsumedTies() bool {
	start, end := w.findRun(w.position.time)
	return w.endsRun(end) || w.countTies(start, end) > w.position.consumedCount+len(w.position.successorHashes)
}

// readRunStart returns a window from the start of the run of the position of window. It returns nil if ties have moved between two replies.
func (c *connector) readRunStart(ctx context.Context, request source.PageRequest, window *timeWindow, sent call) (_ *timeWindow, err error) {
	run := *window
	run.clearRows()
	if sent.offset, err = c.findLastEarlierOffset(ctx, window, sent, 0); err != nil {
		return nil, err
	}
	sent.limit = c.maxPageSize
	for range 2 * maxRecountReplies { // Replies may be short.
		read, err := c.readNonEmptyPage(ctx, sent)
		if err != nil || c.appendRows(&run, read, request.Order) != nil { // The restart reports any other fault of the rows.
			return nil, err
		}
		if run.holdsConsumedTies() {
			break
		}
		if sent, err = c.buildFollowingCall(read); err != nil {
			return nil, err
		}
	}
	return &run, nil
}

// restartRun returns the selection that delivers the run of the position again. It fails if that might never end.
func (c *connector) restartRun(ctx context.Context, request source.PageRequest, window *timeWindow, sent call) (selection, error) {
	restarted := selection{retry: &timeCursor{time: window.position.time, restartCount: min(window.position.restartCount+1, maxRestartCount)}}
	if window.position.restartCount < maxRestartCount {
		return restarted, nil
	}
	runOffset, err := c.findLastEarlierOffset(ctx, window, sent, 0)
	for _, sent.offset = range []int64{runOffset, window.offset} {
		if err == nil {
			err = c.checkStableOrder(ctx, request, window, sent)
		}
	}
	return restarted, err
}

// checkStableOrder fails if the reply to sent and one that overlaps it have their common rows in different orders.
func (c *connector) checkStableOrder(ctx context.Context, request source.PageRequest, window *timeWindow, sent call) error {
	overlap := *window
	overlap.clearRows()
	sent.limit = c.maxPageSize
	first, err := c.readNonEmptyPage(ctx, sent)
	if err != nil {
		return err
	}
	sent.offset = first.sent.offset + int64(len(first.items)/2)
	second, err := c.readNonEmptyPage(ctx, sent)
	if err != nil {
		return err
	}
	isJoined := c.appendRows(&overlap, first, request.Order) == nil && c.appendRows(&overlap, second, request.Order) == nil
	if !isJoined || len(second.items) > 0 && len(overlap.rows) == len(first.items)+len(second.items) {
		return source.Errorf(api.SourceChanged, "the API changes the order of more than %d rows of equal time between requests; "+
			"add the id to orders", window.maxShortRun)
	}
	return nil
}
