package rest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// A hidden result cap that the times of a last page do not show is found by a second pass over the list. That pass must reach the row
// with which the opposite order started before it, also if the API's cursors read a snapshot.

// maxSecondPassRowCount is the greatest cap that a second pass finds, and maxSecondPassReplyCount bounds its requests.
const maxSecondPassRowCount, maxSecondPassReplyCount = 10_000, 1100

// maxShiftedReplyCount bounds the replies in which a row of the first reply is sought again, after others may have arrived before it.
const maxShiftedReplyCount = 8

// verifiedKeyPrefix precedes, in endCheckCache, the id of a last row that a probe has found in its list.
const verifiedKeyPrefix = "\x00verified "

// mayHideResultCap reports whether the API may have an unknown cap that a second order can show.
func (c *connector) mayHideResultCap() bool {
	return c.isSortable() && c.Preset == "" && c.Response.MaxResults == 0 && !c.isLookup
}

// checkCursorEnd fails if read, the reply to the API's cursor sentText, ends its list because of a hidden result cap.
func (c *connector) checkCursorEnd(ctx context.Context, request source.PageRequest, sentText string, read *page) error {
	// In the order source, the oldest or the newest row signals the end of the list only after the first reply.
	isSourceStart := request.Order == source.OrderSource && sentText == ""
	switch {
	case !c.mayHideResultCap(), read.isLast && !request.Cursor.Valid && !c.mayBeResultCap(int64(len(read.items))), !read.isLast && isSourceStart:
		return nil
	case !read.isLast:
		c.endChecks.addRows(hashListCursor(request, read.next), c.listIDs(read)...)
		for _, order := range []source.Order{source.OrderNewest, source.OrderOldest} {
			if request.Order == source.OrderSource && c.contradictsOrder(read, order) {
				c.endChecks.addRows(hashListCursor(request, read.next), formatContradictionKey(order))
			}
		}
		c.endChecks.addLink(hashListCursor(request, read.next), sentText)
		return nil
	}
	return c.runOptionalCheck(ctx, request, request.Cursor.Valid || len(read.items) >= minResultCap, func(ctx context.Context) error {
		return c.probeCursorEnd(ctx, request, sentText, read, isSourceStart)
	})
}

// probeCursorEnd sends the requests of checkCursorEnd.
func (c *connector) probeCursorEnd(ctx context.Context, request source.PageRequest, sentText string, read *page, isSourceStart bool) error {
	cursorHash := hashListCursor(request, sentText)
	isSourceEnd := request.Order == source.OrderSource && !isSourceStart
	hasNoTimeOrder := isSourceStart && c.contradictsOrder(read, source.OrderNewest) && c.contradictsOrder(read, source.OrderOldest)
	needsPass := func(id string) bool {
		// The last row of an order can be anywhere in a list that does not follow that order.
		isUnsorted := hasNoTimeOrder ||
			isSourceEnd && (c.contradictsOrder(read, request.Order) || c.endChecks.hasRow(cursorHash, formatContradictionKey(request.Order)))
		return id != "" && !c.endChecks.hasRow(cursorHash, verifiedKeyPrefix+id) &&
			(isUnsorted || !slices.Contains(c.listIDs(read), id) && !c.endChecks.hasRow(cursorHash, id))
	}
	orders := []source.Order{request.Order}
	if request.Order == source.OrderSource {
		orders = []source.Order{source.OrderNewest, source.OrderOldest}
	}
	var id string
	for _, order := range orders {
		request.Order = order
		var err error
		if id, err = c.findLastRow(ctx, request); err != nil {
			return ignoreRejection(err)
		}
		// A list of one reply must have the last row of each order, and the end of a longer list that of either.
		if needsPass(id) == isSourceStart {
			break
		}
	}
	if !needsPass(id) {
		return nil
	}
	lastText := sentText
	if len(read.items) == 0 {
		lastText = c.endChecks.findPreviousCursor(cursorHash)
	}
	if len(orders) == 1 || !c.isListedAtCursor(ctx, request, lastText, id) {
		if err := c.checkLastRowIsListed(ctx, request, id); err != nil || c.endChecks.hasOutcome(request, outcomeRateLimited, "") {
			return err
		}
	}
	c.endChecks.addRows(cursorHash, verifiedKeyPrefix+id)
	return nil
}

// contradictsOrder reports whether over a quarter of the adjacent times in read violate order.
func (c *connector) contradictsOrder(read *page, order source.Order) bool {
	window, violationCount := c.newTimeWindow(order), 0
	var times []time.Time
	for _, item := range read.items {
		if instant, hasTime := c.readTime(item); hasTime {
			if len(times) > 0 && window.compareTimes(instant, times[len(times)-1]) < 0 {
				violationCount++
			}
			times = append(times, instant)
		}
	}
	return violationCount > 0 && 4*violationCount >= len(times)
}

// formatContradictionKey returns the entry that endCheckCache holds beside the ids of a reply that contradicts order.
func formatContradictionKey(order source.Order) string { return fmt.Sprintf("\x00not %s", order) }

// isListedAtCursor reports whether the list of request has id at cursorText, the last cursor of another order. Where cursors hold offsets,
// that replaces a second pass. Any other API rejects or ignores the changed order.
func (c *connector) isListedAtCursor(ctx context.Context, request source.PageRequest, cursorText, id string) bool {
	if cursorText == "" {
		return false
	}
	request.Limit = c.maxPageSize
	read, err := c.readAtCursor(ctx, request, cursorText)
	return err == nil && slices.Contains(c.listIDs(read), id)
}

// findLastRow returns the id of the last row that has a time in the order of request, or "".
func (c *connector) findLastRow(ctx context.Context, request source.PageRequest) (string, error) {
	var start time.Time
	if request.Order == source.OrderNewest {
		start = start.AddDate(10_000, 0, 0)
	}
	return c.findRowBeyond(ctx, request, start)
}

// checkLastRowIsListed fails if a second pass lacks id, the result of findLastRow, although that row still exists.
func (c *connector) checkLastRowIsListed(ctx context.Context, request source.PageRequest, id string) error {
	if c.endChecks.hasOutcome(request, outcomeNoResultCap, id) {
		return nil
	}
	var rowCount int
	var err error
	isRateLimited := c.endChecks.hasOutcome(request, outcomeRateLimited, "")
	if !isRateLimited {
		rowCount, err = c.countRowsWithout(ctx, request, maxSecondPassReplyCount, id)
	}
	if httpsource.HasCode(err, api.SourceRateLimited) { // A retry would restart the pass, and so may never fit in the API's quota.
		c.endChecks.addOutcome(request, outcomeRateLimited, "")
		isRateLimited = true
	}
	if isRateLimited {
		reportUnverified(request)
		return nil
	}
	if rowCount < 0 && err == nil {
		c.endChecks.addOutcome(request, outcomeNoResultCap, id)
	}
	if !c.mayBeResultCap(int64(rowCount)) {
		return ignoreRejection(err)
	}
	if isConfirmed, err := c.isAmongLastRows(ctx, request, id); !isConfirmed {
		return ignoreRejection(err)
	}
	// A list that shifts can hide a row from one pass.
	if confirmedCount, err := c.countRowsWithout(ctx, request, maxSecondPassReplyCount, id); confirmedCount != rowCount {
		return ignoreRejection(err)
	}
	failure := newResultCapError()
	failure.Transient = true
	return failure
}

// isAmongLastRows reports whether id is still the result of findLastRow, or in the first replies of the opposite order.
func (c *connector) isAmongLastRows(ctx context.Context, request source.PageRequest, id string) (bool, error) {
	if lastID, err := c.findLastRow(ctx, request); err != nil || lastID == id {
		return err == nil, err
	}
	missingIDs, err := c.listMissingIDs(ctx, c.newReversedCall(request, c.maxPageSize), c.listIDs, id)
	return len(missingIDs) == 0, err
}

// listMissingIDs returns those of ids that selectIDs gives for none of the first maxShiftedReplyCount replies from sent on.
func (c *connector) listMissingIDs(ctx context.Context, sent call, selectIDs func(*page) []string, ids ...string) ([]string, error) {
	account := &peakAccount{account: sent.memory}
	sent.memory, ids = account, slices.Clone(ids)
	for range maxShiftedReplyCount {
		account.usedBytes = 0
		read, err := c.readPage(ctx, sent)
		if err != nil {
			return ids, err
		}
		ids = removeIDs(ids, selectIDs(read))
		if len(ids) == 0 || read.isLast || !c.advanceCall(&sent, read) {
			break
		}
	}
	return ids, nil
}

func removeIDs(ids, removedIDs []string) []string {
	return slices.DeleteFunc(ids, func(id string) bool { return slices.Contains(removedIDs, id) })
}

// countOverlap returns the length of the prefix of ids that is a suffix of previousIDs. Rows that arrive before an offset cause one.
func countOverlap(previousIDs, ids []string) int {
	if len(ids) == 0 {
		return 0
	}
	index := slices.Index(previousIDs, ids[0])
	if length := len(previousIDs) - index; index >= 0 && length <= len(ids) && slices.Equal(previousIDs[index:], ids[:length]) {
		return length
	}
	return 0
}

// countRowsWithout returns the length of the list of request, with the rows that arrivals repeat. It returns -1 if the list has all of ids,
// repeats a row as an unstable order does, or exceeds maxSecondPassRowCount, maxReplyCount or half of the time until the deadline of ctx.
func (c *connector) countRowsWithout(ctx context.Context, request source.PageRequest, maxReplyCount int, ids ...string) (int, error) {
	account := &peakAccount{account: request.Memory}
	request.Limit, request.Memory = c.maxPageSize, account
	sent, isListed := c.newCall(request), map[uint64]bool{}
	isMissing := func(id string) bool { return !isListed[xxh3.HashString(id)] }
	startTime, rowCount := time.Now(), 0
	var previousIDs []string
	for range maxReplyCount {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline && time.Since(startTime) >= time.Until(deadline) {
			break
		}
		account.usedBytes = 0
		read, err := c.readPage(ctx, sent)
		if err == nil && c.hasOpaqueCursor() {
			err = c.correctClampedOffset(ctx, request, sent.values[placeholderCursor].text, read)
		} else if err == nil && c.isAddressable() {
			err = c.checkContinuity(ctx, read)
		}
		if err != nil {
			return -1, err
		}
		listedIDs := c.listIDs(read)
		newIDs := listedIDs[countOverlap(previousIDs, listedIDs):]
		if len(listedIDs) > 0 && len(newIDs) == 0 && !read.isLast { // The API may ignore its cursor.
			break
		}
		previousIDs, rowCount = listedIDs, rowCount+len(listedIDs)
		for _, listedID := range newIDs {
			hash := xxh3.HashString(listedID)
			if isListed[hash] || len(isListed) == maxSecondPassRowCount {
				return -1, nil
			}
			isListed[hash] = true
		}
		if !slices.ContainsFunc(ids, isMissing) {
			break
		}
		if read.isLast && rowCount > len(isListed) {
			// Two ties that swap also overlap, but put no new row at the start of the list.
			account.usedBytes = 0
			first, err := c.readPage(ctx, c.newCall(request))
			if err != nil || !slices.ContainsFunc(removeIDs(c.listIDs(first), ids), isMissing) {
				return -1, err
			}
		}
		if read.isLast {
			return rowCount, nil
		}
		if !c.advanceCall(&sent, read) {
			break
		}
	}
	return -1, nil
}

// advanceCall makes sent the call that follows read, and reports whether the description has one.
func (c *connector) advanceCall(sent *call, read *page) (ok bool) {
	switch {
	case c.hasOpaqueCursor():
		sent.values[placeholderCursor], ok = c.bindText(placeholderCursor, read.next)
		return ok
	case len(read.items) == 0:
		return false
	case c.isAddressable() || c.usesPlaceholder(placeholderOffset):
		sent.offset = read.endOffset
		return true
	case c.Paging.Type == pagingKeyset && sent.values[placeholderOrder].text == c.Orders[source.OrderSource]:
		key, err := c.readKey(read.items[len(read.items)-1], "")
		if err == nil {
			c.bindKey(sent.values, key)
		}
		return err == nil
	}
	return false
}

// peakAccount charges account, which may be nil, only for the greatest value of usedBytes. It is not safe for concurrent use.
type peakAccount struct {
	account              source.MemoryAccount
	usedBytes, peakBytes int
}

func (a *peakAccount) Reserve(byteCount int) error {
	a.usedBytes += byteCount
	excessBytes := a.usedBytes - a.peakBytes
	if excessBytes <= 0 || a.account == nil {
		return nil
	}
	a.peakBytes = a.usedBytes
	return a.account.Reserve(excessBytes)
}
