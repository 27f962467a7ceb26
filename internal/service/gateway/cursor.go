package gateway

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"iter"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// formatWidth is the size of the hash that starts a cursor and says how its stream is read.
	formatWidth = 16
	// historyLength is enough to check an anchor that has moved. The engine keeps a longer history of the gateway's rows.
	historyLength = 7
	// keyBytes is the space for a key, an id and the estimates of a seekable stream.
	keyBytes = 32
	// searchBytes is the space for the progress of a search.
	searchBytes = 16
)

var cursorPrecision = position.Precision{AnchorNibbles: 0xc03f}

// currentVersion is the token format whose layout of a position the gateway writes.
const currentVersion = 4

// cursorLayout is one of the forms in which a release has written cursors.
type cursorLayout struct {
	version int
	// hasFormat1Markers is true if the stream has the progress markers of the first release.
	hasFormat1Markers bool
	// hasEarlierKeys is true if the stream is a keyset in a time order that a gateway before version 4 began. That ignored key_rules.
	hasEarlierKeys bool
}

// cursorLayouts is in descending order of frequency, because the first one whose hash matches is used.
var cursorLayouts = []cursorLayout{
	{version: currentVersion},
	{version: currentVersion, hasFormat1Markers: true},
	{version: 3},
	{version: 3, hasFormat1Markers: true},
	{version: 2},
	{version: 1, hasFormat1Markers: true},
	{version: currentVersion, hasEarlierKeys: true},
}

// hashDefinition returns the value that starts a cursor of definition, and reports whether the layout has such cursors. No two
// versions share a value from version 4 on, so an earlier release refuses a cursor whose connector it may misread.
func (l cursorLayout) hashDefinition(definition *scan.Definition) (formatValue uint64, exists bool) {
	isKeyset := definition.Class == position.Keyset
	switch {
	case l.version == 1:
		return hashFormat1(definition), isKeyset || isFormat1Method(definition)
	case isKeyset && (l.version < currentVersion || l.hasFormat1Markers): // Versions 2 and 3 wrote keysets as version 1.
		return 0, false
	case l.hasEarlierKeys && !isTimeKeyset(definition):
		return 0, false
	}
	format := fmt.Appendf(nil, "%q %d %d %s %s", definition.Capabilities.CursorFormat, definition.CursorType, definition.Class, definition.Order, definition.Ordering)
	if l.version > 2 {
		format = fmt.Appendf(format, " format %d", l.version)
	}
	if l.version > 3 {
		format = fmt.Appendf(format, " settings %d", hashSettings(definition, true))
	}
	if l.hasFormat1Markers {
		format = append(format, " format 1 markers"...)
	}
	if l.hasEarlierKeys {
		format = append(format, " earlier keys"...)
	}
	return hashFormat(format, definition), true
}

func isTimeKeyset(definition *scan.Definition) bool {
	return definition.Class == position.Keyset && definition.Order != source.OrderSource
}

// cursorCodec converts between a position of one stream and the cursor that the gateway gives out for it.
type cursorCodec struct {
	definition scan.Definition
	layout     cursorLayout
	// formatValue starts the cursors that the codec writes.
	formatValue uint64
	maxBytes    int
	// markerWindow decides which rows are progress markers. The engine counts those, so it must not change during a walk.
	markerWindow int
}

// newCursorCodec returns the codec of a stream. With hasFormat1Markers the stream has the markers of the first release.
func newCursorCodec(definition scan.Definition, maxBytes int, hasFormat1Markers bool) *cursorCodec {
	definition.MaxHistoryLength = historyLength
	codec := &cursorCodec{definition: definition, maxBytes: maxBytes, markerWindow: definition.Window}
	// The markers of a keyset are the same in every release.
	layout := cursorLayout{version: currentVersion, hasFormat1Markers: hasFormat1Markers && definition.Class != position.Keyset}
	if layout.hasFormat1Markers {
		codec.markerWindow = computeFormat1Window(definition.Connector)
	}
	codec.layout = layout
	codec.formatValue, _ = layout.hashDefinition(&definition)
	return codec
}

// hashFormat completes format with what else gives the cursors of definition their meaning, and returns its hash.
func hashFormat(format []byte, definition *scan.Definition) uint64 {
	if definition.CursorType != source.CursorKeyset { // Such a cursor is valid only with the filter that produced it.
		format = definition.Pushed.AppendJSON(format)
	}
	if definition.CursorType == source.CursorPageNumber {
		format = fmt.Append(format, definition.Capabilities.MaxPageSize)
	}
	return xxh3.Hash(format) >> (64 - formatWidth)
}

// openCursor returns the stream that asked reads, and its position there.
func (u *upstream) openCursor(filter query.Filter, asked *request) (*cursorCodec, position.Position, error) {
	maxBytes := cmp.Or(max(asked.MaxCursorBytes, 0), computeFormat1CursorBytes(u.connector))
	if asked.MaxCursorBytes <= 0 && u.capabilities.CursorType == source.CursorKeyset && !u.capabilities.OpaqueRowCursors {
		maxBytes = 0 // A keyset of the first release may be shorter than the connector's bound.
	}
	if asked.Cursor == nil {
		method, hasFormat1Markers, exists := u.selectMethod(asked)
		if !exists {
			return nil, position.Position{}, source.Errorf(api.SourceReconfigured, "the source's cursor type, ordered_by or pushdown changed since the search began")
		}
		definition := plan.DefineStream(u.connector, filter, method)
		definition.KeepsSourceOrder = !asked.AnyOrder
		return newCursorCodec(definition, maxBytes, hasFormat1Markers), position.Position{}, nil
	}
	data, _ := base64.RawURLEncoding.DecodeString(*asked.Cursor)
	for definition := range u.listDefinitions(filter, asked.Order) {
		definition.KeepsSourceOrder = !asked.AnyOrder
		if codec, start := decodeCursor(data, definition, maxBytes); codec != nil {
			return codec, start, nil
		}
	}
	return nil, position.Position{}, source.Errorf(api.SourceReconfigured,
		"the cursor is malformed, or the source's type, cursor settings or pushdown changed since it was issued")
}

// listDefinitions yields the streams that a cursor may belong to: one for each method, and then those of the other loop_guard.
func (u *upstream) listDefinitions(filter query.Filter, order source.Order) iter.Seq[scan.Definition] {
	return func(yield func(scan.Definition) bool) {
		methods := plan.ListStoredMethods(u.connector, order)
		for _, method := range methods {
			if !yield(plan.DefineStream(u.connector, filter, method)) {
				return
			}
		}
		for _, method := range methods {
			if method.CursorType == source.CursorOpaque && method.Class != position.Seekable && !yield(plan.DefineStreamOfOtherGuard(u.connector, filter, method)) {
				return
			}
		}
	}
}

// decodeCursor returns the position that data holds, and a nil codec unless data is a cursor of definition.
func decodeCursor(data []byte, definition scan.Definition, maxBytes int) (*cursorCodec, position.Position) {
	for _, layout := range cursorLayouts {
		reader := bitstream.NewReader(data)
		if formatValue, exists := layout.hashDefinition(&definition); !exists || formatValue != reader.ReadBits(formatWidth) {
			continue
		}
		codec := newCursorCodec(definition, maxBytes, layout.hasFormat1Markers)
		if layout.hasEarlierKeys || (layout.version < currentVersion && isTimeKeyset(&definition)) {
			codec.layout.hasEarlierKeys = true
			codec.formatValue, _ = codec.layout.hashDefinition(&definition)
		}
		var start position.Position
		switch {
		case layout.version > 2 || definition.Class == position.Keyset:
			codec.code(&position.Codec{Codec: &bitstream.Codec{Reader: reader}, IsFormat3: layout.version == 3}, &start, 0, 0)
		case layout.version == 2:
			start = codec.readFormat2Position(reader)
		default:
			start = readFormat1Position(reader, &definition)
		}
		if shortener, canShorten := source.As[source.CursorShortener](definition.Connector); canShorten && definition.Class == position.Keyset {
			start.Hint.Cursor.Value = shortener.ExpandCursor(definition.Order, start.Hint.Cursor.Value)
		}
		if reader.Err() == nil {
			return codec, start
		}
	}
	return nil, position.Position{}
}

// encode returns the cursor of current with as much detail as fits, and reports whether that includes its hint.
func (c *cursorCodec) encode(current position.Position) (_ string, hasHint bool) {
	if c.definition.Class == position.Keyset {
		return c.encodeKeyset(current)
	}
	for _, attempt := range []struct {
		detail        position.Detail
		historyLength int
	}{
		{position.DetailFull, historyLength}, {position.DetailHinted, historyLength}, {position.DetailHinted, 0}, {position.DetailGuarded, 0},
		{position.DetailMinimal, 0},
	} {
		if data := c.writePosition(current, attempt.detail, attempt.historyLength); len(data) <= c.maxBytes || attempt.detail == position.DetailMinimal {
			return base64.RawURLEncoding.EncodeToString(data), attempt.detail >= position.DetailHinted
		}
	}
	panic("unreachable: the last attempt returns")
}

// encodeKeyset is encode for a connector's own cursor. It exceeds maxBytes if the connector has no shorter form.
func (c *cursorCodec) encodeKeyset(current position.Position) (_ string, isWhole bool) {
	data, whole := c.writePosition(current, 0, 0), current.Hint.Cursor.Value
	if len(data) > c.maxBytes {
		if shortener, canShorten := source.As[source.CursorShortener](c.definition.Connector); canShorten {
			current.Hint.Cursor.Value = shortener.ShortenCursor(c.definition.Order, whole)
			data = c.writePosition(current, 0, 0)
		}
	}
	return base64.RawURLEncoding.EncodeToString(data), current.Hint.Cursor.Value == whole
}

func (c *cursorCodec) writePosition(current position.Position, detail position.Detail, maxHistoryLength int) []byte {
	writer := bitstream.NewWriter(make([]byte, 0, 96))
	writer.WriteBits(c.formatValue, formatWidth)
	c.code(&position.Codec{Codec: &bitstream.Codec{Writer: writer}}, &current, detail, maxHistoryLength)
	return writer.Finish()
}

func (c *cursorCodec) code(codec *position.Codec, current *position.Position, detail position.Detail, maxHistoryLength int) {
	codec.Precision = cursorPrecision
	codec.CodeBool(&current.AtEnd)
	if current.AtEnd {
		return
	}
	if c.definition.Class == position.Keyset { // The connector's cursor is the whole position.
		codec.CodeCursor(&current.Hint.Cursor)
		return
	}
	codec.CodeSized(&current.RowCount)
	codec.Code(c.definition.Layout, current, detail)
	codec.CodeHistory(&current.Detectors.History, maxHistoryLength, false)
}

func (c *cursorCodec) readFormat2Position(reader *bitstream.Reader) (start position.Position) {
	if isAtEnd := reader.ReadBool(); isAtEnd {
		return position.Position{AtEnd: true}
	}
	codec := position.Codec{Codec: &bitstream.Codec{Reader: reader}, Precision: cursorPrecision, IsFormat3: true}
	codec.CodeSized(&start.RowCount)
	codec.ReadFormat2(c.definition.Layout, &start)
	codec.CodeHistory(&start.Detectors.History, 0, false)
	return start
}

// isKeyed reports whether a new stream of connector has a key in every order.
func isKeyed(connector source.Connector) bool {
	return plan.ListMethods(connector, source.OrderSource)[0].Class != position.Unordered
}

// computeMaxCursorBytes returns the max_cursor_bytes of the engine's entry for connector.
func computeMaxCursorBytes(connector source.Connector) int {
	switch plan.ListMethods(connector, source.OrderSource)[0].Class {
	case position.Keyset:
		return computeFormat1CursorBytes(connector)
	case position.Seekable: // A token reserves no space for it, and holds it only inside a long run of ties.
		return computeFormat1CursorBytes(connector) + searchBytes + keyBytes
	default:
		return computeFormat1CursorBytes(connector) + searchBytes
	}
}
