package recordfile

import (
	"bytes"
	"maps"
	"regexp"
	"slices"

	"github.com/fedsearch/fedsearch/internal/record"
)

// The field types of the engine's configuration.
const (
	typeKeyword = "keyword"
	typeText    = "text"
	typeNumber  = "number"
	typeTime    = "time"
)

var (
	fieldNamePattern = regexp.MustCompile(`^[\pL_][\pL\pM\p{Nd}_]*$`)
	// proseFields are text even if every value is one word.
	proseFields = []string{"body", "content", "description", "subject", "text", "title"}
)

// FieldTypes maps the name of a member to the field type that suits all its values: number, time, keyword, or text
// if a string contains a space.
type FieldTypes map[string]string

// AddRows widens the types to suit rows, and returns the sorted names of the searchable members of rows.
// A member is searchable if a query can name it and it has a scalar value.
func (t FieldTypes) AddRows(rows []Row) []string {
	isSearchable := map[string]bool{}
	for index := range rows {
		for _, member := range rows[index].Members {
			name := string(member.Name)
			if !isSearchable[name] && !fieldNamePattern.MatchString(name) {
				continue
			}
			for value := range record.IterateScalars(member.Value) {
				isSearchable[name] = true
				t[name] = widenType(t[name], inferType(name, value))
			}
		}
	}
	return slices.Sorted(maps.Keys(isSearchable))
}

func inferType(name string, value []byte) string {
	switch {
	case slices.Contains(proseFields, name):
		return typeText
	case value[0] == 't' || value[0] == 'f':
		return typeKeyword
	case value[0] != '"':
		return typeNumber
	}
	if _, ok := record.ParseTime(value[1 : len(value)-1]); ok {
		return typeTime
	}
	if bytes.IndexByte(value, ' ') >= 0 {
		return typeText
	}
	return typeKeyword
}

func widenType(current, next string) string {
	switch {
	case current == "" || current == next:
		return next
	case current == typeText || next == typeText:
		return typeText
	}
	return typeKeyword
}
