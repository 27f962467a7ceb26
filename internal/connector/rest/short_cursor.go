package rest

import (
	"time"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A short cursor, which earlier gateways wrote, holds only a time and a tieSet. No timeCursor has its length.
const (
	shortCursorBytes = minTimeCursorBytes - 1
	shortTieSetWidth = 8*shortCursorBytes - secondsWidth - nanosecondsWidth
)

func (c *connector) hasTimeCursors(order source.Order) bool {
	return c.Paging.Type == pagingTime || c.Paging.Type == pagingKeyset && order != source.OrderSource
}

// ExpandCursor implements source.CursorExpander.
func (c *connector) ExpandCursor(order source.Order, cursor string) string {
	if len(cursor) != shortCursorBytes || !c.hasTimeCursors(order) {
		return cursor
	}
	reader := bitstream.NewReader([]byte(cursor))
	expanded := newCursorBefore(time.Unix(int64(reader.ReadBits(secondsWidth))-secondsBias, int64(reader.ReadBits(nanosecondsWidth))))
	expanded.consumed = tieSet(reader.ReadBits(shortTieSetWidth))
	return string(expanded.encode())
}
