package iterator

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// pairFlagWidth counts the two flags of an encoded cursorPair and the validity bits of its cursors.
	pairFlagWidth = 4
	// pairCountWidth holds twice the greatest max_page_size.
	pairCountWidth = 15
)

// cursorPair is the cursor of a stream with the guard run_ahead. The zero value is the start of the stream.
type cursorPair struct {
	main, ahead source.Cursor
	// isAheadDone is true once the ahead cursor has reached the end, which shows that the stream has no cycle.
	isAheadDone bool
	// aheadRowCount counts the rows that the ahead cursor has passed since the last row was yielded. They were
	// compared only with a main reply of mainRowCount rows, which therefore bounds the next one. Both are usually zero.
	aheadRowCount, mainRowCount int
}

// GuardCapabilities returns capabilities with the sizes and the format of a cursorPair.
func GuardCapabilities(capabilities source.Capabilities) source.Capabilities {
	capabilities.MaxCursorBytes = getMaxPairBytes(capabilities.MaxCursorBytes)
	capabilities.MaxTimeCursorBytes = getMaxPairBytes(capabilities.MaxTimeCursorBytes)
	capabilities.CursorFormat += " run_ahead" // Tokens hold a hash of this text.
	return capabilities
}

// AddGuard makes the cursors of c pairs. Unless its source requests the guard, only their main cursors advance.
func (c *Contract) AddGuard() {
	c.GuardedCursorBytes = max(c.Capabilities.GetMaxCursorBytes(c.Order), 1)
	c.Capabilities = GuardCapabilities(c.Capabilities)
}

// IsGuarded reports whether AddGuard was called.
func (c *Contract) IsGuarded() bool { return c.GuardedCursorBytes > 0 }

func getMaxPairBytes(maxCursorBytes int) int {
	return (pairFlagWidth + 2*pairCountWidth + 2*cursorpack.GetMaxWidth(maxCursorBytes) + 7) / 8
}

// encode fails if a cursor of the source exceeds maxCursorBytes.
func (p cursorPair) encode(maxCursorBytes int) (source.Cursor, error) {
	var writer bitstream.Writer
	writer.WriteBool(p.isAheadDone)
	writer.WriteBool(p.aheadRowCount > 0)
	if p.aheadRowCount > 0 {
		writer.WriteBits(uint64(p.aheadRowCount), pairCountWidth)
		writer.WriteBits(uint64(p.mainRowCount), pairCountWidth)
	}
	for _, cursor := range []source.Cursor{p.main, p.ahead} {
		if !cursorpack.Fits(cursor.Value, maxCursorBytes) {
			return source.Cursor{}, source.Errorf(api.SourceOverlongPage,
				"a cursor of %d characters exceeds max_cursor_bytes %d", len(cursor.Value), maxCursorBytes)
		}
		writer.WriteBool(cursor.Valid)
		if cursor.Valid {
			cursorpack.Write(&writer, cursor.Value)
		}
	}
	return source.NewCursor(string(writer.Finish())), nil
}

func decodePair(encoded source.Cursor) (cursorPair, error) {
	if !encoded.Valid {
		return cursorPair{}, nil
	}
	reader := bitstream.NewReader([]byte(encoded.Value))
	pair := cursorPair{isAheadDone: reader.ReadBool()}
	hasCounts := reader.ReadBool()
	if hasCounts {
		pair.aheadRowCount, pair.mainRowCount = int(reader.ReadBits(pairCountWidth)), int(reader.ReadBits(pairCountWidth))
	}
	for _, cursor := range []*source.Cursor{&pair.main, &pair.ahead} {
		if reader.ReadBool() {
			*cursor = source.NewCursor(cursorpack.Read(reader))
		}
	}
	if reader.Err() != nil || (hasCounts && min(pair.aheadRowCount, pair.mainRowCount) == 0) {
		return cursorPair{}, source.Errorf(api.SourceReconfigured, "the cursor was not issued under loop_guard run_ahead")
	}
	return pair, nil
}
