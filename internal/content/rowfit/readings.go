package rowfit

import (
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/encoded"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// maxBoundaryCount bounds the readings of a member, and the time for their checksums.
const maxBoundaryCount = 16

// NewContent returns a member that holds the texts of messages or files. Their encoded text is searched too.
func NewContent(name string, texts ...reading.Text) Member {
	member := Member{Name: name, IsText: true, isPlainWindow: map[string]bool{}}
	for index, text := range texts {
		text, offsets := text.CutBoundaries()
		for _, offset := range offsets[:min(len(offsets), maxBoundaryCount-len(member.boundaries))] {
			member.boundaries = append(member.boundaries, match.NewBoundary(index, []byte(text.Value[:offset])))
		}
		member.Values, member.alternatives = append(member.Values, text.Value), append(member.alternatives, text.Alternatives)
	}
	return member
}

// listTexts returns the values of m with their alternatives, and the function that finds further ones, or nil.
func (m Member) listTexts() (texts []reading.Text, findAlternatives func(string) []reading.Alternative) {
	for index, value := range m.Values {
		texts = append(texts, reading.Text{Value: value})
		if index < len(m.alternatives) {
			texts[index].Alternatives = m.alternatives[index]
		}
	}
	if m.isPlainWindow == nil {
		return texts, nil
	}
	return texts, m.findEncodedText
}

// splitAtBoundaries returns m with a value of its own for the text after each boundary.
func (m Member) splitAtBoundaries() Member {
	if m.boundaries == nil {
		return m
	}
	texts, _ := m.listTexts()
	m.Values, m.alternatives = nil, nil
	for index, text := range texts {
		for start, end := range match.IterateSegments(m.boundaries, index, []byte(text.Value)) {
			segment := text.Slice(start, end)
			m.Values, m.alternatives = append(m.Values, segment.Value), append(m.alternatives, segment.Alternatives)
		}
	}
	m.boundaries = nil
	return m
}

func (m Member) findEncodedText(window string) []reading.Alternative {
	if m.isPlainWindow[window] {
		return nil
	}
	alternatives := encoded.FindAlternatives(window)
	m.isPlainWindow[window] = len(alternatives) == 0
	return alternatives
}

// FindMatchingValues returns the indexes of the values that have a reading that satisfies a predicate of filter outside NOT.
func (m Member) FindMatchingValues(filter query.Filter) (indexes []int) {
	if len(m.Values) == 0 {
		return nil
	}
	finder := match.NewPassageFinder(m.Name, filter, false)
	finder.Guard = m.Guard
	texts, findAlternatives := m.listTexts()
	for index, text := range texts {
		if finder.HasMatch(text, findAlternatives) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// AddReadings adds the readings of m that filter needs.
func (m Member) AddReadings(readings *match.Readings, filter query.Filter) {
	if m.LacksAddress && slices.Contains(filter.ListFields(), m.Name) {
		readings.AddUnknownAddress(m.Name)
	}
	if m.HoldsAddresses && slices.Contains(filter.ListFields(), m.Name) {
		readings.AddWrappedAddresses(m.Name, m.Values)
	}
	if m.IsText && m.countBytes() > match.PassageBytes { // A shorter text is not cut.
		readings.AddAbsentPatterns(m.Guard, m.Name, m.splitAtBoundaries().Values, filter)
	}
	if m.isPlainWindow != nil && len(m.Values) > 0 && filter.Kind != query.KindTrue {
		readings.AddBoundaries(m.Name, m.boundaries, filter)
		texts, findAlternatives := m.splitAtBoundaries().listTexts()
		readings.AddGuardedTexts(m.Guard, m.Name, texts, findAlternatives, filter)
	}
}

// appendPossiblePassages appends the passages of the possible matches that values, the start of a member, lack. They show a
// reviewer why the row is a result.
func appendPossiblePassages(values []string, readings match.FieldReadings) []string {
	for _, passage := range readings.Passages {
		if !slices.ContainsFunc(values, func(value string) bool { return strings.Contains(value, passage.Value) }) {
			values = append(values, passage.Value)
		}
	}
	return values
}
