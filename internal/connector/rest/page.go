package rest

import (
	"context"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// page is a reply, reduced to what every paging style needs.
type page struct {
	// sent is the call that gave the reply.
	sent  call
	items []gjson.Result
	// endOffset is the offset of the call plus the number of rows in the reply, blank ones included.
	endOffset int64
	// total is the value at response.total, or -1.
	total int64
	// next is the cursor or link parameter of the reply, or "".
	next string
	// hasEndFlag is true if isLast comes from paging.has_more or paging.is_last.
	isLast, hasEndFlag      bool
	isFull, hasLoweredLimit bool
}

// readPage sends a call and decides whether its reply ends the stream.
func (c *connector) readPage(ctx context.Context, sent call) (*page, error) {
	read := &page{sent: sent}
	received, err := c.sendCall(ctx, &read.sent)
	if err != nil {
		return nil, err
	}
	read.total = received.readTotal(c.Response.Total)
	read.endOffset = sent.offset
	if received.isEnd {
		read.isLast = true
		return read, c.checkResultCap(read)
	}
	read.next, err = received.readNext(c.Paging.Next, c.Paging.LinkParameter)
	if err != nil {
		return nil, err
	}
	if rows := received.body.Get(c.Response.Rows); !c.isEmptyList(received, rows, c.describesList(received, read)) {
		read.items, err = listItems(rows, read.sent.limit)
		if err != nil {
			return nil, err
		}
	}
	read.endOffset += int64(len(read.items))
	read.isFull = len(read.items) == read.sent.limit
	read.hasLoweredLimit = read.sent.limit < sent.limit
	if c.isCursorZero(received, read) {
		read.next = "0"
	}
	if err := c.detectEnd(received, read); err != nil {
		return nil, err
	}
	if err := c.checkResultCap(read); err != nil {
		return nil, err
	}
	if c.Response.SkipEmptyRows {
		read.items = slices.DeleteFunc(read.items, func(item gjson.Result) bool { return item.IsObject() && isEmptyContainer(item) })
	}
	return read, nil
}

// describesList reports whether a reply has one of the members that page a list, which an error in disguise lacks.
func (c *connector) describesList(received *reply, read *page) bool {
	_, hasMoreFlag := received.readFlag(c.Paging.HasMore)
	_, hasLastFlag := received.readFlag(c.Paging.IsLast)
	return read.total >= 0 || read.next != "" || hasMoreFlag || hasLastFlag
}

// isEmptyList reports whether rows, which is a value of received, is null or absent because the list has no rows.
func (c *connector) isEmptyList(received *reply, rows gjson.Result, isDescribed bool) bool {
	switch {
	case rows.Type != gjson.Null:
		return false
	case c.Response.OmitsEmptyRows != nil && !rows.Exists():
		return *c.Response.OmitsEmptyRows
	default:
		return isDescribed || hasOnlyNulls(received.body)
	}
}

func hasOnlyNulls(found gjson.Result) bool {
	if !found.IsObject() {
		return found.Type == gjson.Null
	}
	return !slices.ContainsFunc(found.Get("@values").Array(), func(member gjson.Result) bool { return !hasOnlyNulls(member) })
}

// isCursorZero reports whether the number 0 at paging.next is a cursor, although most APIs mean the end by it: a flag says that
// rows follow, or the cursors are ids that ascend through zero.
func (c *connector) isCursorZero(received *reply, read *page) bool {
	if c.Paging.Next == "" || received.getValue(c.Paging.Next).Raw != "0" {
		return false
	}
	hasMore, _ := received.readFlag(c.Paging.HasMore)
	isLast, hasLastFlag := received.readFlag(c.Paging.IsLast)
	isPositive := func(id string) bool { return id != "0" && !strings.HasPrefix(id, "-") }
	return hasMore || hasLastFlag && !isLast || read.isFull && !slices.ContainsFunc(c.listIDs(read), isPositive)
}

func (c *connector) listIDs(read *page) []string {
	ids := make([]string, len(read.items))
	for index, item := range read.items {
		ids[index] = c.readID(item)
	}
	return ids
}

// buildBatch returns the rows of p, followed by the cursor next unless p is the last page.
func (p *page) buildBatch(next string) *batch {
	result := &batch{entries: make([]entry, len(p.items))}
	for index, item := range p.items {
		result.entries[index].item = item
	}
	if !p.isLast {
		result.next = source.NewCursor(next)
	}
	return result
}

func listItems(rows gjson.Result, limit int) ([]gjson.Result, error) {
	if !rows.IsArray() {
		return nil, newInvalidReplyError("the reply has no array at response.rows; check that path, or see response.omits_empty_rows")
	}
	var items []gjson.Result
	for _, item := range rows.ForEach {
		if len(items) == limit {
			return nil, source.Errorf(api.SourceOverlongPage, "the reply has more rows than the limit of %d", limit)
		}
		items = append(items, item)
	}
	return items, nil
}

// detectEnd applies paging.has_more or paging.is_last if the reply holds one, and otherwise paging.end.
func (c *connector) detectEnd(received *reply, read *page) error {
	if hasMore, ok := received.readFlag(c.Paging.HasMore); ok {
		read.isLast = !hasMore
		read.hasEndFlag = true
		return nil
	}
	read.isLast, read.hasEndFlag = received.readFlag(c.Paging.IsLast)
	if read.hasEndFlag {
		return nil
	}
	isEmpty := len(read.items) == 0
	isSameCursor := read.next != "" && read.next == read.sent.values[placeholderCursor].text
	switch c.Paging.End {
	case endNoNext:
		// A link can be missing after a full page. A key or a time continues without it.
		canContinue := read.isFull && c.capabilities.CursorType == source.CursorKeyset
		// An API that omits a false paging.has_more may still send a cursor.
		hasOmittedFlag := c.Paging.HasMore != "" && isEmpty && isSameCursor
		read.isLast = read.next == "" && !canContinue || hasOmittedFlag
	case endSameCursor:
		read.isLast = isSameCursor || read.next == "" && isEmpty
	case endTotal:
		if read.total < 0 && read.endOffset > 0 { // An API may omit a total of 0.
			return newMissingTotalError()
		}
		read.isLast = read.endOffset >= read.total
	default:
		read.isLast = len(read.items) == 0
	}
	return nil
}

// checkResultCap fails if a reply that signals the end may leave matching rows unread. A result cap applies to one query, so a
// key or a time instead continues past it with the next. countRows checks a stream of opaque cursors.
func (c *connector) checkResultCap(read *page) error {
	maxResults, isAtCap := c.Response.MaxResults.getRowCount(), c.Response.MaxResults.isReached(read.endOffset)
	isShort := c.hasExactTotal() && read.endOffset < read.total
	switch {
	case !read.isLast:
		return nil
	case c.capabilities.CursorType == source.CursorKeyset && len(read.items) > 0:
		read.isLast = !isAtCap && !isShort
		return nil
	case isAtCap, isShort && (c.isAddressable() || read.sent.offset > 0),
		maxResults > 0 && read.total > maxResults && c.capabilities.CursorType != source.CursorKeyset:
		return c.newResultCapError()
	default:
		return nil
	}
}
