package gateway

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The source.StreamFormat of a gateway holds the position.Class of its method, these flags, and a hash of the rest.
const (
	classMask          source.StreamFormat = 3
	format1MarkersFlag source.StreamFormat = 4
	// earlierKeysFlag carries cursorLayout.hasEarlierKeys to requests without a cursor. A keyset never has format1MarkersFlag.
	earlierKeysFlag = format1MarkersFlag
	// innerFormatFlag is set if the hash covers a format that the source has reported.
	innerFormatFlag source.StreamFormat = 8
)

const streamHashShift = 4

// selectMethod returns how a request without a cursor is read, and reports whether the source still has that method.
func (u *upstream) selectMethod(asked *request) (_ scan.Method, hasFormat1Markers, exists bool) {
	methods, pinned := plan.ListWalkMethods(u.connector, asked.Order, asked.UsesContract, asked.Sequential), asked.getStreamFormat()
	isSelected := func(scan.Method) bool { return true }
	switch {
	case pinned != 0:
		methods = plan.ListStoredMethods(u.connector, asked.Order)
		hasFormat1Markers = pinned&format1MarkersFlag != 0
		isSelected = func(method scan.Method) bool { return method.Class == position.Class(pinned&classMask) }
	case !asked.AnyOrder || asked.MethodRule == source.MethodRuleFormat1:
		hasFormat1Markers = true
		isSelected = func(method scan.Method) bool { return method.Order == asked.Order }
	case asked.MethodRule == source.MethodRuleFormat2:
		isSelected = func(method scan.Method) bool { return plan.IsFormat2Method(u.connector, method) }
	case asked.MethodRule == source.MethodRuleNoRanges:
		isSelected = func(method scan.Method) bool { return method.Class != position.Seekable }
	}
	index := slices.IndexFunc(methods, isSelected)
	if index < 0 {
		return scan.Method{}, false, false
	}
	return methods[index], hasFormat1Markers, true
}

// hashSettings returns the hash of the settings that the rows of definition depend on, and with includesCursors also its cursors.
func hashSettings(definition *scan.Definition, includesCursors bool) uint64 {
	hashes := definition.Capabilities.SettingHashes
	if hashes == nil {
		return 0
	}
	sum := hashes.HashStream(definition.Order, definition.Ordering)
	for _, name := range query.And(definition.Pushed, definition.Residual).ListFields() {
		if name != definition.Ordering.Field { // sum covers the key, on which only some requests of a walk have a predicate.
			sum += hashes.ValueByField[name]
		}
	}
	if includesCursors && definition.CursorType != source.CursorKeyset {
		for _, name := range definition.Pushed.ListFields() {
			sum += hashes.PushdownByField[name]
		}
	}
	return sum
}

// usesEarlierKeys reports whether the request names the current key rules for a stream that began with a gateway which ignored them.
func (x *exchange) usesEarlierKeys() bool {
	return x.request.KeyRules.HasCurrentTieOrder() && isTimeKeyset(&x.codec.definition) &&
		(x.codec.layout.hasEarlierKeys || x.request.getStreamFormat()&earlierKeysFlag != 0)
}

// computeStreamFormat returns the format of the stream that x has read.
func (x *exchange) computeStreamFormat() source.StreamFormat {
	definition, pinned := &x.codec.definition, x.request.getStreamFormat()
	format, orderName := source.StreamFormat(definition.Class), "time"
	if x.codec.layout.hasFormat1Markers {
		format |= format1MarkersFlag
	}
	if x.usesEarlierKeys() && (pinned == 0 || pinned&earlierKeysFlag != 0) {
		format |= earlierKeysFlag
	}
	if definition.Order == source.OrderSource {
		orderName = "source " + definition.Ordering.String()
	}
	description := fmt.Appendf(nil, "%q %d %q %d", plan.GetPositionFormat(&x.upstream.capabilities, definition.Method),
		definition.CursorType, orderName, hashSettings(definition, false))
	ignoresInner := x.upstream.capabilities.MayOmitStreamFormat && x.request.MethodRule == source.MethodRuleRelayed
	// The source may be a gateway that has been upgraded since the stream began.
	if inner := x.connector.formatPin.Load(); inner != 0 && !ignoresInner && (pinned == 0 || pinned&innerFormatFlag != 0) {
		format |= innerFormatFlag
		description = fmt.Appendf(description, " %d", inner)
	}
	scopes := definition.Capabilities.SettingHashes.ListScopes()
	if len(scopes) == 0 || pinned == format|hashDescription(description) { // A stream that began without a scope keeps its format.
		return format | hashDescription(description)
	}
	formats := make([]source.StreamFormat, len(scopes))
	for index, scope := range scopes {
		formats[index] = format | hashDescription(fmt.Appendf(slices.Clip(description), " scope %d", scope))
	}
	return formats[max(slices.Index(formats, pinned), 0)]
}

// hashDescription returns the bits of a source.StreamFormat from streamHashShift on.
func hashDescription(description []byte) source.StreamFormat {
	hash := source.StreamFormat(xxh3.Hash(description) >> (64 - source.StreamFormatWidth + streamHashShift))
	return max(hash, 1) << streamHashShift
}

// checkStreamFormat returns the format of the reply, or an error. readErr is the result of the scan, which a changed format explains.
func (x *exchange) checkStreamFormat(readErr error) (source.StreamFormat, error) {
	pinned := x.request.getStreamFormat()
	if pinned&innerFormatFlag != 0 && x.connector.formatPin.Load() == 0 && (readErr != nil || x.start.AtEnd || x.upstream.capabilities.MayOmitStreamFormat) {
		return pinned, readErr
	}
	actual := x.computeStreamFormat()
	if err := pinned.CheckReply(actual); err != nil {
		return 0, err
	}
	return actual, readErr
}
