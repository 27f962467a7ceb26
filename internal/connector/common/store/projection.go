package store

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/source"
)

// SelectFields returns those of fields that the rows of request must hold.
func SelectFields[Field any](request source.PageRequest, fields []Field, getName func(Field) string) []Field {
	if !request.OmitsContent {
		return fields
	}
	names := request.ListRequiredFields()
	for _, name := range names {
		// A field that the row builder derives, such as the list of unreadable parts, depends on all the others.
		if name != source.IDField && !slices.ContainsFunc(fields, func(field Field) bool { return getName(field) == name }) {
			return fields
		}
	}
	names = append(names, source.TimeField)
	return slices.DeleteFunc(slices.Clone(fields), func(field Field) bool { return !slices.Contains(names, getName(field)) })
}
