package keyset

import (
	"cmp"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Page follows the keys of one reply: it checks that they advance, and gives out the cursors.
//
// The connector asks for CountRequestedRows rows, one more than the limit. The extra row shows whether the stream
// continues, and whether the last key is unique: `key > last` would silently skip a second row with that key.
type Page struct {
	request        source.PageRequest
	maxCursorBytes int
	compareIDs     func(left, right string) int
	previous       *Key
	rowCount       int
	// maxYieldCount is the limit of request, or less after EndReply.
	maxYieldCount int
	cursor        []byte
}

// NewPage starts the reply to request, which resumes after the key after. compareIDs is the store's order of ids,
// or nil where only the store knows it, as with a collation; then only equal neighbors are detected.
func NewPage(request source.PageRequest, after *Key, capabilities source.Capabilities, compareIDs func(left, right string) int) *Page {
	return &Page{
		request: request, maxCursorBytes: capabilities.GetMaxCursorBytes(request.Order), compareIDs: compareIDs,
		previous: after, maxYieldCount: request.Limit,
	}
}

// CountRequestedRows returns the number of rows to ask the store for.
func CountRequestedRows(request source.PageRequest) int { return request.Limit + 1 }

// Advance records the key of the next row and returns the row's cursor, which is valid until the next call.
// It returns nil for the extra row, which must not be yielded.
func (p *Page) Advance(key Key) ([]byte, error) {
	if p.previous != nil && !p.isAfter(key, *p.previous) {
		return nil, source.Errorf(api.SourceCursorLoop, "the key of a row does not advance; the id must be unique")
	}
	p.previous = &key
	p.rowCount++
	switch {
	case p.rowCount > CountRequestedRows(p.request):
		return nil, source.Errorf(api.SourceOverlongPage, "the reply has more than the %d requested rows", p.rowCount-1)
	case p.rowCount > p.maxYieldCount:
		return nil, nil
	}
	p.cursor = AppendCursor(p.cursor[:0], p.request.Order, key)
	if len(p.cursor) > p.maxCursorBytes {
		return nil, source.Errorf(api.SourceInvalidResponse, "an id exceeds max_cursor_bytes; raise it by at least %d",
			len(p.cursor)-p.maxCursorBytes)
	}
	return p.cursor, nil
}

// EndReply makes the row of the last Advance the last of the reply. The rows after it count as extra rows.
func (p *Page) EndReply() { p.maxYieldCount = min(p.maxYieldCount, p.rowCount) }

func (p *Page) isAfter(key, previous Key) bool {
	direction := 1
	if p.request.Order == source.OrderNewest {
		direction = -1
	}
	switch {
	case p.request.Order != source.OrderSource && key.Time != previous.Time:
		return cmp.Compare(key.Time, previous.Time) == direction
	case p.compareIDs == nil:
		return key.ID != previous.ID
	default:
		return p.compareIDs(key.ID, previous.ID) == direction
	}
}

// GetNextCursor returns the cursor that follows the reply.
func (p *Page) GetNextCursor() source.Cursor {
	if p.rowCount <= p.maxYieldCount {
		return source.Cursor{}
	}
	return source.NewCursor(string(p.cursor))
}
