package match

import (
	"encoding/json"
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// ListUnsearchedFields returns the member query.UnsearchedFieldsMember of row, or nil.
func ListUnsearchedFields(row *record.Record) []string {
	value := row.GetValue(query.UnsearchedFieldsMember)
	if value == nil {
		return nil
	}
	var names []string
	_ = json.Unmarshal(value, &names) // A value of another shape is the source's own member.
	return names
}

// dependsOnWithheldValues reports whether the values that the source has withheld from row can change result, which is certain.
func (m *Matcher) dependsOnWithheldValues(row *record.Record, readings Readings, result truthValue) bool {
	names := ListUnsearchedFields(row)
	isPartial := func(name string) bool { return slices.Contains(names, name) }
	return len(names) > 0 && Compile(m.filter.AssumeValues(isPartial, result == truthFalse)).WithGuard(m.guard).evaluateValues(row, readings) != result
}
