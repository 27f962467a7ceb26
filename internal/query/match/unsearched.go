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

// matchWithheldValues reports whether the values that the source has withheld from row can make the filter accept it.
func (m *Matcher) matchWithheldValues(row *record.Record) bool {
	names := ListUnsearchedFields(row)
	if len(names) == 0 {
		return false
	}
	isPartial := func(name string) bool { return slices.Contains(names, name) }
	return Compile(m.filter.AssumeValues(isPartial, true)).matchValues(row)
}
