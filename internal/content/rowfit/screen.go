package rowfit

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/encoded"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// IsRejectedBy reports whether the filter of screen surely rejects the row of d, without an unread reason. screen may be nil.
func (d Document) IsRejectedBy(screen *match.Screen) bool {
	if screen == nil {
		return false
	}
	var state match.ScreenState
	for index := range d.Members {
		member := &d.Members[index]
		isPartial := member.Name == query.UnsearchablePartsField || member.Name == query.UnsearchedFieldsMember
		if isPartial && len(member.Values) > 0 {
			return false
		}
		state.HasUnknownAddress = state.HasUnknownAddress || member.HasUnknownAddress()
		for valueIndex, value := range member.Values {
			// BuildRow finds the alternatives of a longer text window by window.
			if len(value) >= match.WindowBytes {
				return false
			}
			screen.AddText(&state, member.getReadings(valueIndex))
		}
	}
	return screen.Rejects(&state)
}

// HasUnknownAddress reports whether a party in m may have another address than its value.
func (m *Member) HasUnknownAddress() bool {
	return m.LacksAddress || !m.IsText && slices.ContainsFunc(m.Values, match.IsUnreadableAddress) ||
		m.HoldsAddresses && len(match.ListWrappedAddresses(m.Values)) > 0
}

// HasOtherReading reports whether a value of m may be read otherwise than it is written.
func (m *Member) HasOtherReading() bool {
	for index, value := range m.Values {
		if m.isPlainWindow != nil && (len(value) >= match.WindowBytes || len(m.getReadings(index).Alternatives) > 0) {
			return true
		}
	}
	return false
}

// getReadings returns the value at index with all its alternatives.
func (m *Member) getReadings(index int) reading.Text {
	text := reading.Text{Value: m.Values[index]}
	if m.isPlainWindow == nil {
		return text
	}
	text.Alternatives = encoded.FindAlternatives(text.Value)
	if index < len(m.alternatives) && len(m.alternatives[index]) > 0 {
		text.Alternatives = reading.Sort(append(text.Alternatives, m.alternatives[index]...))
	}
	return text
}
