package gateway

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/connector/common/runahead"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Bookmarks of token format 1 hold cursors of this layout. They are only read, but for a connector's own keyset.

// The widths of the fields, in bits.
const (
	format1FlagsWidth = 2
	format1CountWidth = 40
	format1HashWidth  = 24
	format1HashCount  = 4
	format1GuardWidth = format1HashCount*format1HashWidth + 32
)

// isFormat1Method reports whether a cursor of format 1 can stand for a position of definition, which has no key but the id.
func isFormat1Method(definition *scan.Definition) bool {
	return definition.Class == position.Unordered && !hasFormat1ID(definition) || definition.Class == position.Ordered && definition.Ordering.Field == source.IDField
}

func hasFormat1ID(definition *scan.Definition) bool {
	return definition.Capabilities.OrderedBy.String() == source.IDField && definition.Order == source.OrderSource && definition.CursorType != source.CursorKeyset
}

func hashFormat1(definition *scan.Definition) uint64 {
	return hashFormat(fmt.Appendf(nil, "%q %d %t %s", definition.Capabilities.CursorFormat, definition.CursorType, hasFormat1ID(definition), definition.Order), definition)
}

// getFormat1Capabilities returns the capabilities of connector as the first release read it: always through its loop guard.
func getFormat1Capabilities(connector source.Connector) source.Capabilities {
	if connector.Capabilities().RequestsRunAhead {
		connector = runahead.Guard(connector)
	}
	return connector.Capabilities()
}

// computeFormat1Window returns the window from which the first release derived the markers of connector.
func computeFormat1Window(connector source.Connector) int {
	const maxWindow, maxMarkerWindow = 1000, 16
	capabilities := getFormat1Capabilities(connector)
	window := capabilities.MaxPageSize
	if capabilities.CursorType == source.CursorOffset {
		window = max(window-1, 1)
	}
	switch {
	case capabilities.FixedPageSize:
		return window
	case capabilities.ProgressMarkers:
		return min(window, maxMarkerWindow)
	}
	return min(window, maxWindow)
}

// computeFormat1CursorBytes returns the max_cursor_bytes that the first release printed for connector.
func computeFormat1CursorBytes(connector source.Connector) int {
	capabilities := getFormat1Capabilities(connector)
	width := formatWidth + format1FlagsWidth
	if !(position.Layout{CursorType: capabilities.CursorType}).IsAddressable() {
		maxBytes := capabilities.MaxCursorBytes
		if capabilities.Sortable {
			maxBytes = max(maxBytes, capabilities.MaxTimeCursorBytes)
		}
		width += cursorpack.GetMaxWidth(maxBytes)
	}
	if capabilities.CursorType == source.CursorOpaque {
		width += format1CountWidth
	}
	if capabilities.CursorType != source.CursorKeyset {
		guardWidth := format1GuardWidth
		if capabilities.OrderedBy.Field == source.IDField {
			guardWidth = max(guardWidth, cursorpack.GetMaxWidth(capabilities.MaxIDBytes))
		}
		width += format1CountWidth + guardWidth
	}
	return (width + 7) / 8
}

func readFormat1Position(reader *bitstream.Reader, definition *scan.Definition) position.Position {
	if isAtEnd := reader.ReadBool(); isAtEnd {
		return position.Position{AtEnd: true}
	}
	var hint position.Hint
	if !definition.IsAddressable() && reader.ReadBool() {
		hint.Cursor = source.NewCursor(cursorpack.Read(reader))
	}
	if definition.CursorType == source.CursorKeyset {
		return position.Position{Hint: hint}
	}
	if definition.CursorType == source.CursorOpaque {
		hint.Skip = int64(reader.ReadBits(format1CountWidth))
	}
	start := position.NewFormat1Position(int64(reader.ReadBits(format1CountWidth)))
	if hint.Cursor.Valid {
		start.Hint = hint
	}
	if hasFormat1ID(definition) {
		start.LastID = cursorpack.Read(reader)
		start.Anchor = position.NewSignature(xxh3.HashString(start.LastID), 0)
	} else {
		start.ReadFormat1Guard(reader, format1HashWidth, format1HashCount)
	}
	return start
}
