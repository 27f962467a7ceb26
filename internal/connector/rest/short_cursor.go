package rest

import (
	"time"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A short cursor holds only a time and a tieSet. No timeCursor has its length.
const (
	shortCursorBytes = minTimeCursorBytes - 1
	shortTieSetWidth = 8*shortCursorBytes - secondsWidth - nanosecondsWidth
)

func (c *connector) hasTimeCursors(order source.Order) bool {
	return c.Paging.Type == pagingTime || c.Paging.Type == pagingKeyset && order != source.OrderSource
}

// ShortenCursor reduces a timeCursor to minTimeCursorBytes. It keeps the tieSet of a short run, and otherwise the anchor.
func (c *connector) ShortenCursor(order source.Order, cursor string) string {
	decoded, err := decodeTimeCursor(cursor)
	if err != nil || len(cursor) != maxTimeCursorBytes || !c.hasTimeCursors(order) {
		return cursor
	}
	if !decoded.hasTieSet || decoded.followsUntimedRow || decoded.consumed >= 1<<shortTieSetWidth {
		return cursor[:minTimeCursorBytes]
	}
	var writer bitstream.Writer
	writer.WriteBits(uint64(decoded.time.Unix()+secondsBias), secondsWidth)
	writer.WriteBits(uint64(decoded.time.Nanosecond()), nanosecondsWidth)
	writer.WriteBits(uint64(decoded.consumed), shortTieSetWidth)
	return string(writer.Finish())
}

// ExpandCursor implements source.CursorShortener.
func (c *connector) ExpandCursor(order source.Order, cursor string) string {
	if len(cursor) != shortCursorBytes || !c.hasTimeCursors(order) {
		return cursor
	}
	reader := bitstream.NewReader([]byte(cursor))
	expanded := newCursorBefore(time.Unix(int64(reader.ReadBits(secondsWidth))-secondsBias, int64(reader.ReadBits(nanosecondsWidth))))
	expanded.consumed = tieSet(reader.ReadBits(shortTieSetWidth))
	return string(expanded.encode())
}
