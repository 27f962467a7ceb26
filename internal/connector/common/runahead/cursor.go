package runahead

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// flagWidth counts the two flags of an encoded cursorPair and the validity bits of its cursors.
	flagWidth = 4
	// countWidth holds twice the greatest max_page_size.
	countWidth = 15
)

// cursorPair is the wrapper's cursor. The zero value is the start of the stream.
type cursorPair struct {
	main, ahead source.Cursor
	// isAheadDone is true once the ahead cursor has reached the end, which shows that the stream has no cycle.
	isAheadDone bool
	// aheadRowCount counts the rows that the ahead cursor has passed since the last row was yielded. They were
	// compared only with a main reply of mainRowCount rows, which therefore bounds the next one. Both are usually zero.
	aheadRowCount, mainRowCount int
}

func getMaxPairBytes(maxCursorBytes int) int {
	return (flagWidth + 2*countWidth + 2*cursorpack.GetMaxWidth(maxCursorBytes) + 7) / 8
}

// encode fails if a cursor of the source exceeds maxCursorBytes.
func (p cursorPair) encode(maxCursorBytes int) (source.Cursor, error) {
	var writer bitstream.Writer
	writer.WriteBool(p.isAheadDone)
	writer.WriteBool(p.aheadRowCount > 0)
	if p.aheadRowCount > 0 {
		writer.WriteBits(uint64(p.aheadRowCount), countWidth)
		writer.WriteBits(uint64(p.mainRowCount), countWidth)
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
		pair.aheadRowCount, pair.mainRowCount = int(reader.ReadBits(countWidth)), int(reader.ReadBits(countWidth))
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
