package rest

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// countedCursorPrefix is not valid UTF-8, so no cursor of an API starts with it.
	countedCursorPrefix = "\xff"
	// Row counts saturate at maxRowCount, which is above every result cap.
	rowCountWidth = 23
	maxRowCount   = 1<<rowCountWidth - 1
	// firstRowHashWidth is a whole number of bytes, so that a cursor with that hash is longer than one without.
	firstRowHashWidth = 24
	// maxArrivalReplyCount bounds the replies in which the rows before the first one of a pass are counted.
	maxArrivalReplyCount = 10
	// roundRowCountStep divides the usual result caps.
	roundRowCountStep = 50
)

// offsetNamePattern matches the names that APIs give to a row offset.
var offsetNamePattern = regexp.MustCompile(`(?i)(offset|skip|start|start_?at|start_?index|from)\]?$`)

// opaqueCursor is the API's cursor. With an exact total or a declared result cap it also counts the rows, so that a stream
// that stops early does not pass for complete.
type opaqueCursor struct {
	// text is "" at the start of the stream.
	text      string
	isCounted bool
	rowCount  int64
	// expectedRowCount is the total of the first reply or, in a recount, the rowCount at which the walk ended.
	expectedRowCount int64
	// isRecount is true in a second pass that delivers no row. Insertions behind the cursor and deletions ahead of it
	// also leave a walk short of its totals, but only a result cap stops both passes at the same count.
	isRecount bool
	// firstRowHash identifies the first row of the pass. It is zero if the cursor has no space for it, or is of token format 6.
	firstRowHash uint64
}

func hashFirstRow(id string) uint64 { return max(xxh3.HashString(id)>>(64-firstRowHashWidth), 1) }

func getMaxCountedCursorBytes(maxTextBytes int) int {
	return len(countedCursorPrefix) + (cursorpack.GetMaxWidth(maxTextBytes)+2*rowCountWidth+1+7)/8
}

func (o opaqueCursor) encode(maxBytes int) source.Cursor {
	if !o.isCounted {
		return source.NewCursor(o.text)
	}
	writer := bitstream.NewWriter([]byte(countedCursorPrefix))
	cursorpack.Write(writer, o.text)
	writer.WriteBits(uint64(o.rowCount), rowCountWidth)
	writer.WriteBits(uint64(o.expectedRowCount), rowCountWidth)
	writer.WriteBool(o.isRecount)
	if o.firstRowHash == 0 {
		return source.NewCursor(string(writer.Finish()))
	}
	writer.WriteBits(o.firstRowHash, firstRowHashWidth)
	if encoded := writer.Finish(); len(encoded) <= maxBytes {
		return source.NewCursor(string(encoded))
	}
	o.firstRowHash = 0
	return o.encode(maxBytes)
}

func decodeOpaqueCursor(value string) (opaqueCursor, error) {
	packed, isCounted := strings.CutPrefix(value, countedCursorPrefix)
	if !isCounted {
		return opaqueCursor{text: value}, nil
	}
	reader := bitstream.NewReader([]byte(packed))
	decoded := opaqueCursor{
		text: cursorpack.Read(reader), isCounted: true,
		rowCount: int64(reader.ReadBits(rowCountWidth)), expectedRowCount: int64(reader.ReadBits(rowCountWidth)), isRecount: reader.ReadBool(),
	}
	if reader.Err() != nil {
		return opaqueCursor{}, newForeignCursorError()
	}
	if hash := reader.ReadBits(firstRowHashWidth); reader.Err() == nil {
		decoded.firstRowHash = hash
	}
	return decoded, nil
}

// readByCursor reads a page of an API that issues a cursor, by itself or in a link.
func (c *connector) readByCursor(ctx context.Context, request source.PageRequest) (*batch, error) {
	position, err := decodeOpaqueCursor(request.Cursor.Value)
	if err != nil {
		return nil, err
	}
	read, err := c.readAtCursor(ctx, request, position.text)
	if err == nil {
		err = c.correctClampedOffset(ctx, request, position.text, read)
	}
	if err == nil && read.isLast && !position.isRecount {
		err = c.checkCursorEnd(ctx, request, read)
	}
	switch {
	case err != nil:
		return nil, err
	case !read.isLast && read.next == "":
		return nil, newInvalidReplyError("the reply is not the last, but has no value at paging.next")
	case request.Cursor.Valid:
	case c.hasExactTotal() && read.total >= 0:
		position = opaqueCursor{isCounted: true, expectedRowCount: min(read.total, maxRowCount)}
	default:
		position.isCounted = c.Response.MaxResults > 0
	}
	if !position.isCounted {
		if c.Response.MaxResults > 0 { // The walk began before the cap was declared, so its row count is unknown.
			reportUnverified(request)
		}
		return read.buildBatch(read.next), nil
	}
	return c.countRows(ctx, request, position, read)
}

func (c *connector) readAtCursor(ctx context.Context, request source.PageRequest, text string) (*page, error) {
	sent := c.newCall(request)
	if text != "" {
		cursor, ok := c.bindText(placeholderCursor, text)
		if !ok {
			return nil, newInvalidReplyError("filter.syntax cannot express the API's cursor")
		}
		sent.values[placeholderCursor] = cursor
	}
	return c.readPage(ctx, sent)
}

// countRows returns the batch of read, which was requested at position.
func (c *connector) countRows(ctx context.Context, request source.PageRequest, position opaqueCursor, read *page) (*batch, error) {
	result, next := read.buildBatch(""), position
	next.text = read.next
	next.rowCount = min(position.rowCount+read.endOffset, maxRowCount)
	if position.isRecount {
		result.entries = nil
	}
	if position.rowCount == 0 && len(read.items) > 0 && c.hasExactTotal() {
		next.firstRowHash = hashFirstRow(c.readID(read.items[0]))
	}
	isShort, err := c.endsBeforeTotal(ctx, request, next, read)
	switch {
	case err != nil:
		return nil, err
	case position.isRecount && next.rowCount > position.expectedRowCount:
		return c.abandonRecount()
	case !read.isLast && next.text == position.text:
		return nil, source.Errorf(api.SourceCursorLoop, "the reply repeats the cursor of its request")
	case !read.isLast && !cursorpack.Fits(next.text, c.maxCursorBytes):
		return nil, source.Errorf(api.SourceOverlongPage, "a cursor of %d characters exceeds max_cursor_bytes %d", len(next.text), c.maxCursorBytes)
	case !read.isLast:
		result.next = next.encode(c.capabilities.MaxCursorBytes)
	case c.Response.MaxResults.isReached(next.rowCount):
		return nil, c.newResultCapError()
	case position.isRecount && isShort && next.rowCount == position.expectedRowCount:
		return nil, c.newResultCapError()
	case position.isRecount:
		return c.abandonRecount()
	case isShort && next.rowCount < position.expectedRowCount:
		result.next = opaqueCursor{isCounted: true, isRecount: true, expectedRowCount: next.rowCount}.encode(c.capabilities.MaxCursorBytes)
	}
	return result, nil
}

// endsBeforeTotal reports whether read ends the list with a total above end.rowCount. Where that would start a recount or refuse the page,
// it adds the rows that have arrived before the first one of the pass, since a list with constant arrivals is short in every pass. Edited rows
// that move to the front look like arrivals, so at a round count the last reply must also shrink, which a result cap prevents.
func (c *connector) endsBeforeTotal(ctx context.Context, request source.PageRequest, end opaqueCursor, read *page) (bool, error) {
	isShort := read.isLast && (read.total < 0 || end.rowCount < read.total)
	isDecisive := end.isRecount == (end.rowCount == end.expectedRowCount) && end.rowCount <= end.expectedRowCount
	if !isShort || !isDecisive || end.firstRowHash == 0 {
		return isShort, nil
	}
	request.Limit, request.Memory = c.maxPageSize, nil // No reply is kept.
	cursorText, rowCount, total := "", end.rowCount, read.total
	for range maxArrivalReplyCount {
		arrivals, err := c.readAtCursor(ctx, request, cursorText)
		if err != nil {
			return true, err
		}
		if cursorText == "" {
			total = max(total, arrivals.total)
		}
		if index := slices.IndexFunc(c.listIDs(arrivals), func(id string) bool { return hashFirstRow(id) == end.firstRowHash }); index >= 0 {
			if isShort = total < 0 || rowCount+int64(index) < total; isShort || end.rowCount%roundRowCountStep != 0 {
				return isShort, nil
			}
			repeated, err := c.readPage(ctx, read.sent)
			return err != nil || !repeated.isLast || len(repeated.items) >= len(read.items), err
		}
		if arrivals.isLast || arrivals.next == "" {
			break
		}
		cursorText, rowCount = arrivals.next, rowCount+int64(len(arrivals.items))
	}
	return true, nil
}

// abandonRecount ends a recount that has shown no result cap. The cap may have been lifted since the first pass, and only a new search
// for the position shows whether rows follow it.
func (c *connector) abandonRecount() (*batch, error) {
	if c.isLookup {
		return &batch{}, nil
	}
	return nil, source.Errorf(api.SourceCursorExpired, "the list ended before its total, and has changed since")
}

// correctClampedOffset handles a cursor that is a row offset and advances by the requested limit, although the API
// has clamped the page. An API that hides rows after it has applied the limit looks the same, so two probes decide.
func (c *connector) correctClampedOffset(ctx context.Context, request source.PageRequest, sentText string, read *page) error {
	offset, err := strconv.ParseInt(sentText, 10, 64)
	if (err != nil && sentText != "") || read.isFull || len(read.items) == 0 {
		return nil
	}
	limit, rowCount := int64(read.sent.limit), read.endOffset
	nextOffset, err := strconv.ParseInt(read.next, 10, 64)
	switch {
	case err == nil && sentText == "" && (nextOffset == limit || nextOffset == limit+1):
		offset = nextOffset - limit
	case err == nil && nextOffset == offset+limit:
	case read.next == "" && offsetNamePattern.MatchString(c.Paging.LinkParameter):
	default:
		return nil
	}
	lastID := c.readID(read.items[len(read.items)-1])
	following, err := c.readAtCursor(ctx, request, strconv.FormatInt(offset+rowCount, 10))
	if err == nil && len(following.items) > 0 && !slices.Contains(c.listIDs(following), lastID) {
		var overlapping *page
		overlapping, err = c.readAtCursor(ctx, request, strconv.FormatInt(offset+rowCount-1, 10))
		if err == nil && len(overlapping.items) > 0 && c.readID(overlapping.items[0]) == lastID {
			read.next = strconv.FormatInt(offset+rowCount, 10)
			read.isLast = false
		}
	}
	if httpsource.HasCode(err, api.SourceInvalidResponse) || httpsource.HasCode(err, api.SourceCursorExpired) {
		return nil // The API accepts only the cursors that it has issued.
	}
	return err
}
