package match

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// The causes of a possible match, as they stand before query.PossibleMatchSuffix.
const (
	causeUnreadableValue   = "the value cannot be read"
	causeUnreadableAddress = "an address cannot be read"
	causeSeveralReadings   = "the text has several readings"
)

// KeepReadings returns a matcher whose MarkUnreadable leaves query.ReadingsMember in the row, for a gateway whose client applies
// a further filter. m may be nil.
func (m *Matcher) KeepReadings() *Matcher {
	if m == nil {
		return nil
	}
	kept := Compile(m.filter)
	kept.keepsReadings = true
	return kept
}

// MarkUnreadable prepares row, a match, for its delivery. It adds to the member unsearchable_parts each time or number that the
// filter compares and cannot read, and each field in which a possible match decides the filter. It removes query.ReadingsMember
// from row.Members. m may be nil, since a connector adds that member only for a filter that reads it.
func (m *Matcher) MarkUnreadable(row *record.Record) {
	if m == nil {
		return
	}
	readings := GetReadings(row)
	if len(m.comparisons) == 0 && readings == nil && !m.hasAddressCondition && m.markupFields == nil {
		return
	}
	if readings != nil && !m.keepsReadings {
		row.Members = slices.DeleteFunc(row.Members, func(member record.Member) bool { return string(member.Name) == query.ReadingsMember })
	}
	if marks := m.listMarks(row, readings); len(marks) > 0 {
		addMarks(row, marks)
	}
}

func (m *Matcher) listMarks(row *record.Record, readings Readings) (marks []string) {
	state := m.startEvaluation(row, readings)
	defer state.release()
	m.startExactPass(state)
	for _, comparison := range m.comparisons {
		marks = appendMarks(marks, comparison, state)
	}
	if state.readings != nil || m.hasAddressCondition {
		marks = appendMarks(marks, m.root, state)
	}
	return marks
}

// IsMarkedPossible reports whether a delivered row may not match its query.
func IsMarkedPossible(row *record.Record) bool {
	return row.GetValue(query.UnsearchedFieldsMember) != nil ||
		bytes.Contains(row.GetValue(query.UnsearchablePartsField), []byte(query.PossibleMatchSuffix+`"`))
}

// appendMarks appends a mark for each leaf of root that is unknown, as are all nodes above it.
func appendMarks(marks []string, root node, state *evaluation) []string {
	if root.evaluate(state) != truthUnknown {
		return marks
	}
	formatMark := func(field, cause string) string {
		return "field " + field + ": " + cause + ", " + query.PossibleMatchSuffix
	}
	var operands []node
	switch typed := root.(type) {
	case notNode:
		operands = []node{typed.operand}
	case andNode:
		operands = typed
	case orNode:
		operands = typed
	case *textNode:
		return append(marks, formatMark(typed.field.name, causeSeveralReadings))
	case *patternNode:
		return append(marks, formatMark(typed.form.name, causeSeveralReadings))
	case *partyNameNode:
		return append(marks, formatMark(typed.field, causeSeveralReadings))
	case *regexNode:
		return append(marks, formatMark(typed.field, causeSeveralReadings))
	case *scalarNode:
		if typed.isAddressCondition {
			return append(marks, formatMark(typed.field, causeUnreadableAddress))
		}
		return append(marks, formatMark(typed.field, cmp.Or(typed.unknownCause, causeUnreadableValue)))
	}
	for _, operand := range operands {
		marks = appendMarks(marks, operand, state)
	}
	return marks
}

// addMarks sorts marks together with those that a gateway has added, so that the row is the same with and without one.
func addMarks(row *record.Record, marks []string) {
	parts := []byte{'['}
	for part := range record.IterateScalars(row.GetValue(query.UnsearchablePartsField)) {
		if text := record.FormatValue(part); strings.HasSuffix(text, query.PossibleMatchSuffix) {
			marks = append(marks, text)
		} else {
			parts = append(append(parts, part...), ',')
		}
	}
	slices.Sort(marks)
	for _, mark := range slices.Compact(marks) {
		parts = append(record.AppendString(parts, mark), ',')
	}
	parts[len(parts)-1] = ']'
	row.JSON = slices.Clone(row.JSON) // It lies in the buffer of a reply.
	row.SetMember([]byte(query.UnsearchablePartsField), parts)
}

// ignoreMarks hides the marks that a gateway has added from a test of query.UnsearchablePartsField.
func ignoreMarks(test scalarTest) scalarTest {
	return func(text []byte, buffers *normalizer) truthValue {
		if strings.HasSuffix(string(text), query.PossibleMatchSuffix) {
			return truthFalse
		}
		return test(text, buffers)
	}
}
