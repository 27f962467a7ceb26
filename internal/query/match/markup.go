package match

import (
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/markup"
	"github.com/fedsearch/fedsearch/internal/record"
)

// markupByteCost is the cost of rendering one byte, in the unit of sliceCost.
const markupByteCost = 16

// addMarkupField records the field of a predicate with ReadsMarkup.
func (c *compiler) addMarkupField(predicate *query.Predicate) {
	if predicate.ReadsMarkup && !slices.Contains(c.markupFields, predicate.Field) {
		c.markupFields = append(c.markupFields, predicate.Field)
	}
}

// renderMarkup returns members with the displayed text in each of the markupFields, and readings with their stored text. It changes
// neither argument, so a row is delivered as it is stored.
func (m *Matcher) renderMarkup(members []record.Member, readings Readings, buffers *normalizer) ([]record.Member, Readings) {
	for _, name := range m.markupFields {
		index := len(members) - 1 // The last member of a name counts.
		for index >= 0 && string(members[index].Name) != name {
			index--
		}
		if index < 0 || !markup.MayOccurInJSON(members[index].Value) {
			continue
		}
		if len(members[index].Value) > maxUnguardedScalarBytes { // The text is rendered also after an error, or NOT could reject the row.
			m.guard.admitWork(len(members[index].Value) * markupByteCost)
		}
		displayed, passages := renderValue(members[index].Value, buffers)
		if passages == nil {
			continue
		}
		members, readings = slices.Clone(members), maps.Clone(readings)
		members[index].Value = displayed
		readings.updateField(name, func(field *FieldReadings) { field.Passages = slices.Concat(field.Passages, passages) })
	}
	return members, readings
}

// renderValue returns the scalars of value, as a JSON array of their displayed texts, and their other readings.
func renderValue(value []byte, buffers *normalizer) (displayed []byte, passages []reading.Text) {
	displayed = append(make([]byte, 0, len(value)+len("[]")), '[')
	for scalar := range record.IterateScalars(value) {
		text, others, hasMarkup := markup.Read(string(buffers.unquoteScalar(scalar)))
		if !hasMarkup {
			displayed = append(append(displayed, scalar...), ',')
			continue
		}
		displayed = append(record.AppendString(displayed, text.Value), ',')
		passages = append(passages, others...)
		if len(text.Alternatives) > 0 {
			passages = append(passages, text)
		}
	}
	displayed[len(displayed)-1] = ']'
	return displayed, passages
}
