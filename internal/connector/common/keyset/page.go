package keyset

import (
	"cmp"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Page follows the keys of one reply: it checks their order and their end against what a cursor assumes, and gives out the cursors.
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
// or nil where only the store knows it, as with a collation; see AdvanceWithOrder.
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
func (p *Page) Advance(key Key) ([]byte, error) { return p.AdvanceWithOrder(key, IDUnordered) }

// IDOrder is how an id compares with that of the previous row, by the comparison with which the store resumes after a cursor.
type IDOrder int

// IDUnordered means that the store does not say.
const (
	IDUnordered IDOrder = iota
	IDLess
	IDEqual
	IDGreater
)

// NewIDOrder converts the result of a comparison function.
func NewIDOrder(comparison int) IDOrder { return IDEqual + IDOrder(cmp.Compare(comparison, 0)) }

// AdvanceWithOrder is Advance for ids whose order only the store knows. If its sort disagrees with idOrder, the next request would skip rows.
func (p *Page) AdvanceWithOrder(key Key, idOrder IDOrder) ([]byte, error) {
	if p.previous != nil {
		if err := p.checkOrder(key, *p.previous, idOrder); err != nil {
			return nil, err
		}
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

func (p *Page) checkOrder(key, previous Key, idOrder IDOrder) error {
	order, expected := idOrder, IDGreater
	if p.request.Order == source.OrderNewest {
		expected = IDLess
	}
	switch {
	case p.request.Order != source.OrderSource && key.Time != previous.Time:
		order = NewIDOrder(cmp.Compare(key.Time, previous.Time))
	case p.compareIDs != nil:
		order = NewIDOrder(p.compareIDs(key.ID, previous.ID))
	case key.ID == previous.ID:
		order = IDEqual
	}
	switch {
	case order == expected || order == IDUnordered:
		return nil
	case order != IDEqual:
		return source.Errorf(api.SourceCursorLoop, "the key of a row does not advance; the server sorts the keys in another order than it compares them")
	case key.ID != previous.ID:
		return source.Errorf(api.SourceCursorLoop, "two ids are equal in the collation of id_column; the id must be unique")
	default:
		return source.Errorf(api.SourceCursorLoop, "the key of a row does not advance; the id must be unique")
	}
}

// CheckMatchCount fails if the reply has ended early. matchCount is the store's own count of the rows that remained, or a lower bound.
func (p *Page) CheckMatchCount(matchCount int64) error {
	if expected := min(matchCount, int64(CountRequestedRows(p.request))); int64(p.rowCount) < expected {
		return source.Errorf(api.SourceInvalidResponse, "the reply has only %d of the %d rows that the server has counted", p.rowCount, expected)
	}
	return nil
}

// GetNextCursor returns the cursor that follows the reply.
func (p *Page) GetNextCursor() source.Cursor {
	if p.rowCount <= p.maxYieldCount {
		return source.Cursor{}
	}
	return source.NewCursor(string(p.cursor))
}

// GetUncountedNextCursor is GetNextCursor for a reply that may have been shortened, and has no count for CheckMatchCount. Only an empty one ends the stream.
func (p *Page) GetUncountedNextCursor() source.Cursor {
	if p.rowCount == 0 {
		return source.Cursor{}
	}
	return source.NewCursor(string(p.cursor))
}
