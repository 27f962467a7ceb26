package rest

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"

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
}

func getMaxCountedCursorBytes(maxTextBytes int) int {
	return len(countedCursorPrefix) + (cursorpack.GetMaxWidth(maxTextBytes)+2*rowCountWidth+1+7)/8
}

func (o opaqueCursor) encode() source.Cursor {
	if !o.isCounted {
		return source.NewCursor(o.text)
	}
	writer := bitstream.NewWriter([]byte(countedCursorPrefix))
	cursorpack.Write(writer, o.text)
	writer.WriteBits(uint64(o.rowCount), rowCountWidth)
	writer.WriteBits(uint64(o.expectedRowCount), rowCountWidth)
	writer.WriteBool(o.isRecount)
	return source.NewCursor(string(writer.Finish()))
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
	return c.countRows(position, read)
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
func (c *connector) countRows(position opaqueCursor, read *page) (*batch, error) {
	result, next := read.buildBatch(""), position
	next.text = read.next
	next.rowCount = min(position.rowCount+read.endOffset, maxRowCount)
	if position.isRecount {
		result.entries = nil
	}
	isShort := read.total < 0 || next.rowCount < read.total
	switch {
	case position.isRecount && next.rowCount > position.expectedRowCount:
		return c.abandonRecount()
	case !read.isLast && next.text == position.text:
		return nil, source.Errorf(api.SourceCursorLoop, "the reply repeats the cursor of its request")
	case !read.isLast && !cursorpack.Fits(next.text, c.maxCursorBytes):
		return nil, source.Errorf(api.SourceOverlongPage, "a cursor of %d characters exceeds max_cursor_bytes %d", len(next.text), c.maxCursorBytes)
	case !read.isLast:
		result.next = next.encode()
	case c.Response.MaxResults.isReached(next.rowCount):
		return nil, c.newResultCapError()
	case position.isRecount && isShort && next.rowCount == position.expectedRowCount:
		return nil, c.newResultCapError()
	case position.isRecount:
		return c.abandonRecount()
	case isShort && next.rowCount < position.expectedRowCount:
		result.next = opaqueCursor{isCounted: true, isRecount: true, expectedRowCount: next.rowCount}.encode()
	}
	return result, nil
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
