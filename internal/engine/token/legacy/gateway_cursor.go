package legacy

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The cursor of a gateway starts with a hash of its layout and of how its stream is read. A position follows.
const cursorHashWidth = 16

// cursorLayout is one of the forms in which a release has written cursors. Token format 5 kept those of version 4.
type cursorLayout struct {
	version byte
	// hasFormat1Markers is true if the stream has the progress markers of the first release.
	hasFormat1Markers bool
	// hasEarlierKeys is true for a keyset in a time order that a gateway before version 4 has begun.
	hasEarlierKeys bool
}

// cursorLayouts is in descending order of frequency, because the first one whose hash matches is used.
var cursorLayouts = []cursorLayout{
	{version: 4},
	{version: 4, hasFormat1Markers: true},
	{version: 3},
	{version: 3, hasFormat1Markers: true},
	{version: 2},
	{version: 1},
	{version: 4, hasEarlierKeys: true},
}

func isTimeKeyset(definition *stream.Definition) bool {
	return definition.Class == iterator.ClassKeyset && definition.Order != source.OrderSource
}

func hasFormat1ID(definition *stream.Definition) bool {
	return definition.Capabilities.OrderedBy.String() == source.IDField && definition.Order == source.OrderSource &&
		!definition.HasStableCursors()
}

// hasCursorsOf reports whether a gateway has written cursors of definition in l.
func (l cursorLayout) hasCursorsOf(definition *stream.Definition) bool {
	switch class := definition.Class; {
	case l.hasEarlierKeys:
		return isTimeKeyset(definition)
	case class == iterator.ClassKeyset: // Versions 2 and 3 wrote keysets as version 1.
		return l.version == 1 || l == cursorLayout{version: 4}
	case l.version == 1: // It has no key but the id.
		return class == iterator.ClassUnordered && !hasFormat1ID(definition) ||
			class == iterator.ClassOrdered && definition.Ordering.Field == source.IDField
	}
	return true
}

// hashDefinition returns the value that starts a cursor of definition.
func (l cursorLayout) hashDefinition(definition *stream.Definition) uint64 {
	text := fmt.Appendf(nil, "%q %d ", definition.Capabilities.CursorFormat, definition.CursorType)
	if l.version == 1 {
		text = fmt.Appendf(text, "%t %s", hasFormat1ID(definition), definition.Order)
	} else {
		text = fmt.Appendf(text, "%d %s %s", definition.Class, definition.Order, definition.Ordering)
	}
	if l.version >= 3 {
		text = fmt.Appendf(text, " format %d", l.version)
	}
	if l.version >= 4 {
		text = fmt.Appendf(text, " settings %d", hashSettings(definition))
	}
	if l.hasFormat1Markers {
		text = append(text, " format 1 markers"...)
	}
	if l.hasEarlierKeys {
		text = append(text, " earlier keys"...)
	}
	if !definition.HasStableCursors() { // Such a cursor is valid only with the filter that produced it.
		text = definition.Pushed.AppendJSON(text)
	}
	if definition.CursorType == source.CursorPageNumber {
		text = fmt.Append(text, definition.Capabilities.MaxPageSize)
	}
	return xxh3.Hash(text) >> (64 - cursorHashWidth)
}

// hashSettings returns the hash of the settings that the rows and the cursors of definition depend on.
func hashSettings(definition *stream.Definition) uint64 {
	hashes := definition.Capabilities.SettingHashes
	if hashes == nil {
		return 0
	}
	sum := hashes.HashStream(definition.Order, definition.Ordering)
	for _, name := range query.And(definition.Pushed, definition.Residual).ListFields() {
		if name != definition.Ordering.Field {
			sum += hashes.ValueByField[name]
		}
	}
	if !definition.HasStableCursors() {
		for _, name := range definition.Pushed.ListFields() {
			sum += hashes.PushdownByField[name]
		}
	}
	return sum
}

// gatewayCursor is a decoded cursor.
type gatewayCursor struct {
	position
	isAtEnd, hasEarlierKeys bool
}

// decodeGatewayCursor returns nil unless data is a cursor of definition.
func decodeGatewayCursor(data []byte, definition *stream.Definition) *gatewayCursor {
	for _, layout := range cursorLayouts {
		reader := &bitReader{Reader: bitstream.NewReader(data), version: layout.version}
		reader.anchorNibbles = 0xc03f
		if !layout.hasCursorsOf(definition) || layout.hashDefinition(definition) != reader.ReadBits(cursorHashWidth) {
			continue
		}
		decoded := &gatewayCursor{isAtEnd: reader.ReadBool()}
		decoded.hasEarlierKeys = layout.hasEarlierKeys || layout.version < 4 && isTimeKeyset(definition)
		if !decoded.isAtEnd {
			reader.readCursorPosition(definition, &decoded.position)
		}
		if reader.Err() == nil {
			return decoded
		}
	}
	return nil
}

func (r *bitReader) readCursorPosition(definition *stream.Definition, target *position) {
	switch {
	case definition.Class == iterator.ClassKeyset || r.version == 1 && definition.HasStableCursors():
		target.hint = &hint{cursor: r.readCursor()} // The source's cursor is the whole position.
	case r.version == 1:
		r.readFormat1Cursor(definition, target)
	default:
		target.rowCount = r.readRowCount()
		r.readPosition(&definition.Method, target)
		target.history = r.readHistory()
	}
}

func (r *bitReader) readFormat1Cursor(definition *stream.Definition, target *position) {
	const countWidth = 40
	if !definition.IsAddressable() {
		if decoded := (&hint{cursor: r.readCursor(), skipCount: int64(r.ReadBits(countWidth))}); decoded.cursor.Valid {
			target.hint = decoded
		}
	}
	target.rowCount = int64(r.ReadBits(countWidth))
	target.tieCount = target.rowCount
	if target.discardTrends(); hasFormat1ID(definition) {
		target.setLastID(cursorpack.Read(r.Reader))
	} else {
		r.readFormat1Guard(target, format1Level{hashWidth: 24, hashCount: 4})
	}
}
