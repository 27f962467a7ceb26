package gateway

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/connector/common/overlay"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The source.StreamFormat of a gateway holds the iterator.Class of its first method, these flags, and a hash of the rest. Tokens of
// earlier releases hold such values too.
const (
	classMask source.StreamFormat = 3
	// earlierKeysFlag is iterator.Wrapping.HasEarlierKeys in a keyset. Only earlier releases set it, also with other classes.
	earlierKeysFlag source.StreamFormat = 4
	// innerFormatFlag is set if the hash covers a format that the source has reported. Only earlier releases set it for one that is relayed.
	innerFormatFlag source.StreamFormat = 8
)

const (
	streamHashShift = 4
	// maxAcceptedFormats bounds site.Frame.AcceptedFormats, which each nested gateway multiplies by the number of classes.
	maxAcceptedFormats = 256
)

// hashSettings returns the hash of the settings that the rows of the stream depend on.
func (s *siteStream) hashSettings(ordering source.Ordering) uint64 {
	definition := s.definition
	hashes := definition.Capabilities.SettingHashes
	if hashes == nil {
		return 0
	}
	sum := hashes.HashStream(definition.Order, ordering)
	for _, name := range s.listFilterFields() {
		if name != ordering.Field { // sum covers the key, on which only some requests of a walk have a predicate.
			sum += hashes.ValueByField[name]
		}
	}
	return sum
}

// listFilterFields returns the fields of the source that the filter reads, also through an alias of the node's entry.
func (s *siteStream) listFilterFields() []string {
	names := query.And(s.definition.Pushed, s.definition.Residual).ListFields()
	for index, name := range names {
		names[index] = overlay.TranslateFieldName(name, s.definition.Connector, s.upstream.connector)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// appendOverlayFields appends the constants and the aliases that the entries in front of the gateway define for the fields of pinned.
func (s *siteStream) appendOverlayFields(description []byte, pinned query.Schema) []byte {
	for _, added := range s.asked.Overlays {
		for _, element := range slices.Concat(added.Constants, added.Aliases) {
			if _, isRead := pinned.Find(element.Name); isRead {
				description = fmt.Appendf(description, " overlay %q %q", element.Name, element.Value)
			}
		}
	}
	return description
}

// describeCursorSettings returns what else gives the cursors of definition their meaning. The streams of a request share a long filterJSON.
func describeCursorSettings(definition *stream.Definition) (filterJSON, fieldHashes []byte) {
	type filterJSONKey struct{}
	for _, name := range definition.Pushed.ListFields() {
		fieldHashes = fmt.Appendf(fieldHashes, " %d", definition.Capabilities.SettingHashes.HashField(name, true))
	}
	return query.Memoize(definition.Pushed, filterJSONKey{}, func() []byte { return definition.Pushed.AppendJSON(nil) }), fieldHashes
}

// listStreamFormats returns the formats that the stream of s has for a position with the class and the flags of pinned. The first is
// that of a new position.
func (s *siteStream) listStreamFormats(pinned, inner source.StreamFormat) (formats []source.StreamFormat) {
	definition := s.definition
	method, pinnedClass, orderName := definition.Method, iterator.Class(pinned&classMask), "time"
	if s.upstream.isGateway() { // inner covers the method, of which the entry of an earlier release says less.
		method.CursorType = source.CursorKeyset
		isKeyless := pinnedClass == iterator.ClassKeyset || pinnedClass == iterator.ClassUnordered
		if pinned&innerFormatFlag != 0 && isKeyless && method.Order == source.OrderSource {
			method.Class, method.Ordering = pinnedClass, source.Ordering{}
		}
	}
	if method.Order == source.OrderSource {
		orderName = "source " + method.Ordering.String()
	} else if pinned != 0 { // A start time or a previous page may read the same rows by another method.
		method.Class = pinnedClass
	}
	format := source.StreamFormat(method.Class) | pinned&earlierKeysFlag
	description := fmt.Appendf(nil, "%q %d %q %d",
		plan.GetPositionFormat(&s.upstream.capabilities, method), method.CursorType, orderName, s.hashSettings(method.Ordering))
	description = append(description, s.adaptations...)
	// The source may be a gateway that has been upgraded since the stream began.
	if inner != 0 && (pinned == 0 && !s.upstream.capabilities.MayOmitStreamFormat || pinned&innerFormatFlag != 0) {
		format |= innerFormatFlag
		description = fmt.Appendf(description, " %d", inner)
	}
	var filterJSON, fieldHashes []byte
	if s.asked.UsesContract && method.Class != iterator.ClassSeekable && method.CursorType != source.CursorKeyset {
		filterJSON, fieldHashes = describeCursorSettings(definition)
	}
	for _, scope := range definition.Capabilities.SettingHashes.ListScopes() {
		formats = append(formats, format|hashDescription(description, filterJSON, fieldHashes, fmt.Appendf(nil, " scope %d", scope)))
	}
	return append(formats, format|hashDescription(description, filterJSON, fieldHashes)) // A stream that began without a scope keeps its format.
}

// newFormatPin returns the pin for the replies of the source, which holds the relayed part of the request's format.
func (s *siteStream) newFormatPin() *stream.FormatPin {
	pin := &stream.FormatPin{}
	if _, relayed := s.asked.StreamFormat.SplitParts(); s.upstream.capabilities.MayOmitStreamFormat {
		pin.Store(relayed)
	} else if s.upstream.isGateway() {
		pin.Store(source.JoinStreamFormat(0, relayed))
	}
	return pin
}

// getReplyFormat returns site.Frame.StreamFormat.
func (s *siteStream) getReplyFormat() source.StreamFormat {
	if s.definition == nil || s.definition.FormatPin == nil {
		return s.format
	}
	inner, relayed := s.definition.FormatPin.Load().SplitParts()
	if s.upstream.capabilities.MayOmitStreamFormat {
		relayed = inner
	}
	return source.JoinStreamFormat(s.format, relayed)
}

// listInnerFormats returns the format that the source has reported, which may be zero, and the others that it accepts.
func (s *siteStream) listInnerFormats() []source.StreamFormat {
	formats := []source.StreamFormat{0}
	if s.definition.FormatPin != nil {
		formats[0], _ = s.definition.FormatPin.Load().SplitParts()
	}
	if relayed, isRelayed := s.reader.(*site.Reader); isRelayed {
		formats = append(formats, relayed.ListAcceptedFormats()...)
	}
	return formats
}

// listAcceptedFormats returns site.Frame.AcceptedFormats.
func (s *siteStream) listAcceptedFormats() (formats []source.StreamFormat) {
	innerFormats := s.listInnerFormats()
	if s.upstream.capabilities.MayOmitStreamFormat { // Only an earlier release has hashed its format.
		innerFormats = append(innerFormats, 0)
	}
	for _, inner := range innerFormats {
		for class := range classMask + 1 {
			formats = append(formats, s.listStreamFormats(class|innerFormatFlag, inner)...)
		}
		if formats = slices.Compact(formats); len(formats) >= maxAcceptedFormats {
			break
		}
	}
	return formats
}

// hashDescription returns the bits of a source.StreamFormat from streamHashShift on, for the concatenation of parts.
func hashDescription(parts ...[]byte) source.StreamFormat {
	var hasher xxh3.Hasher
	for _, part := range parts {
		_, _ = hasher.Write(part) // It never fails.
	}
	hash := source.StreamFormat(hasher.Sum64() >> (64 - source.StreamFormatWidth + streamHashShift))
	return max(hash, 1) << streamHashShift
}

// checkStreamFormat returns an error unless the replies so far have the pinned format, and pins theirs if there is none.
// Unless isRequired, it defers both until the source has reported its format: a batch without rows may follow no read, or only
// one in the opposite order, which reports none.
func (s *siteStream) checkStreamFormat(isRequired bool) error {
	if s.isFormatChecked {
		return nil
	}
	mayOmitInner := s.upstream.capabilities.MayOmitStreamFormat
	lacksInner := s.listInnerFormats()[0] == 0 && (s.format&innerFormatFlag != 0 || s.format == 0 && !mayOmitInner)
	if lacksInner && (!isRequired || mayOmitInner) {
		return nil
	}
	return s.compareStreamFormat()
}

// compareStreamFormat is checkStreamFormat for a source that will report no other format.
func (s *siteStream) compareStreamFormat() error {
	actual, innerFormats := s.format, s.listInnerFormats()
	isPinned := func(inner source.StreamFormat) bool {
		return slices.Contains(s.listStreamFormats(s.format, inner), s.format)
	}
	if s.format == 0 || !slices.ContainsFunc(innerFormats, isPinned) {
		actual = s.listStreamFormats(s.format, innerFormats[0])[0]
	}
	if err := s.format.CheckReply(actual); err != nil {
		return err
	}
	s.format, s.isFormatChecked = actual, true // From here on, the FormatPin of the definition refuses a change.
	return nil
}
