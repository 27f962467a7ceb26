package query

import (
	"fmt"
	"strings"

	"github.com/agnivade/levenshtein"
)

const innerWildcardMessage = "* is allowed only after the last word of a phrase"

// Check returns an *Error for the first term whose field no schema declares, or that suits none of the types with
// which the schemas declare its field.
func (q *Query) Check(schemas []Schema) error {
	for _, term := range q.terms {
		if term.field == "" {
			continue
		}
		if err := q.checkTerm(term, schemas); err != nil {
			return err
		}
	}
	return nil
}

func (q *Query) checkTerm(term *term, schemas []Schema) error {
	var declared *Field
	for _, schema := range schemas {
		if index := schema.resolveName(term.field); index >= 0 {
			if term.findMismatch(schema[index].Type) == "" {
				return nil
			}
			declared = &schema[index]
		}
	}
	if declared == nil {
		return newError(q.text, term.fieldOffset, "unknown field %q%s", term.field, suggestField(term.field, schemas))
	}
	return newError(q.text, term.valueOffset, "invalid value %q for %s field %q: %s",
		term.text, declared.Type, declared.Name, term.findMismatch(declared.Type))
}

// findMismatch says why the term cannot apply to a field of fieldType, or returns "" if it can.
func (t *term) findMismatch(fieldType FieldType) string {
	isOrdered := fieldType == Number || fieldType == Time
	switch {
	case !isOrdered && t.operator != OpEqual:
		return "<, <=, > and >= apply only to numbers and times"
	case isOrdered && t.isPrefix:
		return "* applies only to keywords and text"
	case fieldType == Text && !t.hasWord:
		return "expected a letter or digit"
	case fieldType == Text && t.hasInnerWildcard():
		return innerWildcardMessage
	case fieldType == Number && t.number == "":
		return "expected a number such as 1000, -2.5 or 1e6"
	case fieldType == Time && t.start == nil:
		return "expected a date such as 2024-03-01 or a timestamp such as 2024-03-01T08:00:00Z"
	default:
		return ""
	}
}

// suggestField returns a clause that names the declared field nearest to name, or "" if there is no field.
func suggestField(name string, schemas []Schema) string {
	// The cost of the edit distance is the product of the lengths.
	const maxComparedBytes = 64
	name = strings.ToLower(name[:min(len(name), maxComparedBytes)])
	nearest, nearestDistance := "", 0
	for _, schema := range schemas {
		for _, field := range schema {
			distance := levenshtein.ComputeDistance(name, strings.ToLower(field.Name))
			if strings.HasPrefix(strings.ToLower(field.Name), name) {
				distance = min(distance, 1)
			}
			if nearest == "" || distance < nearestDistance || (distance == nearestDistance && field.Name < nearest) {
				nearest, nearestDistance = field.Name, distance
			}
		}
	}
	switch {
	case nearest == "":
		return ""
	case nearestDistance > len(name)/2:
		return fmt.Sprintf(" (the nearest is %q; quote the term to search for it as text)", nearest)
	default:
		return fmt.Sprintf(" (did you mean %q?)", nearest)
	}
}
