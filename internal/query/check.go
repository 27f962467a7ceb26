package query

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"
)

const innerWildcardMessage = "* is allowed only after the last word of a phrase"

// Check returns an *Error for the first term whose field no schema declares, or that suits none of the types with
// which the schemas declare its field.
func (q *Query) Check(schemas []Schema) error {
	for _, term := range q.terms {
		if term.mayBeFieldName && isFieldName(term.text, schemas) {
			return q.relocateError(newError(q.text, term.valueOffset, "%s names a field as in another query language; %s "+
				"(or quote it to search for it as text)", term.text, fieldHint))
		}
		if term.field == "" || term.isKeywordOnly {
			continue
		}
		if err := q.checkTerm(term, schemas); err != nil {
			return q.relocateError(err)
		}
	}
	return nil
}

func (q *Query) checkTerm(term *term, schemas []Schema) error {
	if term.ambiguity != "" && slices.ContainsFunc(schemas, func(schema Schema) bool {
		field, _, isKnown := term.resolveField(schema)
		return isKnown && field.Type == term.ambiguousType
	}) {
		return newError(q.text, term.valueOffset, "%s", term.ambiguity)
	}
	if term.isSignAmbiguous && !slices.ContainsFunc(schemas, func(schema Schema) bool {
		field, _, _ := term.resolveField(schema)
		return field.Type == Number
	}) {
		return newError(q.text, term.valueOffset, "the minus is either a sign or NOT, since %q is not a number field; write NOT, or quote the value", term.field)
	}
	fault := ""
	for _, schema := range schemas {
		field, mismatch, isKnown := term.resolveField(schema)
		switch {
		case isKnown && mismatch == "":
			return nil
		case isKnown:
			fault = fmt.Sprintf("invalid value %q for %s field %q: %s", term.text, field.Type, field.Name, mismatch)
		}
	}
	if fault != "" {
		return newError(q.text, term.valueOffset, "%s", fault)
	}
	if equivalent := suggestPeopleField(term.field, schemas); equivalent != "" {
		return newError(q.text, term.fieldOffset, "unknown field %q (did you mean %q?)", term.field, equivalent)
	}
	hint := cmp.Or(suggestComparison(term), suggestEquivalentField(term.field, schemas),
		suggestField(term.field, append(slices.Clip(schemas), builtinFields, grammar6Fields)))
	return newError(q.text, term.fieldOffset, "unknown field %q%s", term.field, hint)
}

// resolveField returns the declared or built-in field that the term names, and why the term does not suit it.
func (t *term) resolveField(schema Schema) (field Field, mismatch string, isKnown bool) {
	field, isKnown = t.findBuiltin(schema)
	if isKnown {
		return field, t.findBuiltinMismatch(field), true
	}
	if index := schema.resolveName(t.field); index >= 0 {
		return schema[index], t.findMismatch(t.getComparedType(schema[index])), true
	}
	return Field{}, "", false
}

// ExcludesSource reports whether the source: terms alone make q false for the source of ForSource, which has schema.
func (q *Query) ExcludesSource(schema Schema) bool {
	return q.newBinder(schema).excludesSource(q.root, false)
}

// DescribeMismatch says why q is false for every row of a source with schema. It returns "" if the source lacks
// nothing that q needs, as for unsearchable:true where every row can be read.
func (q *Query) DescribeMismatch(schema Schema) string {
	withParts := append(slices.Clip(schema), Field{Name: UnsearchablePartsField, Type: Keyword})
	b := q.newBinder(withParts)
	if b.bindNode(q.root).Kind != KindFalse || b.excludesSource(q.root, false) {
		return ""
	}
	var reasons []string
	for _, term := range q.terms {
		if term.isNegated || term.isKeywordOnly || b.bindTerm(term).Kind != KindFalse {
			continue
		}
		reason := "it has no field for senders or recipients"
		switch field, mismatch, isKnown := term.resolveField(withParts); {
		case term.field == "":
			reason = "it has no text field"
		case !isKnown:
			reason = fmt.Sprintf("it has no field %q", term.field)
		case field.Name == sourceField && mismatch == "":
			continue
		case field.Name == personField && mismatch == "":
			reason = "it has no field for a custodian, senders or recipients"
			if q.identifiersByName[term.text] == nil {
				reason = fmt.Sprintf("it has no field %q, and the people file has no %q", term.field, term.text)
			}
		case mismatch != "":
			reason = fmt.Sprintf("the value does not suit its %s field %q", field.Type, field.Name)
		}
		reasons = appendDistinct(reasons, reason)
	}
	return strings.Join(reasons, "; ")
}

// findMismatch says why the term cannot apply to a field of fieldType, or returns "" if it can.
func (t *term) findMismatch(fieldType FieldType) string {
	isOrdered := fieldType == Number || fieldType == Time
	switch {
	case fieldType != Text && t.proximity != nil:
		return "proximity applies only to text"
	case isOrdered && t.regex != "":
		return "regex() applies only to keywords and text"
	case fieldType != Keyword && t.isKeywordOnly:
		return "expected one value"
	case isOrdered && strings.Contains(t.text, ".."):
		return "write a range as two comparisons, with >= and <="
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

// peopleSynonyms lists the field names that have one meaning.
var peopleSynonyms = [][]string{{"from", "sender", "author"}, {"to", "recipient", "recipients"}}

// suggestPeopleField returns the field to use in place of name, or "" if name is not one of participantNames. It compares
// meanings, because the nearest spelling, such as "to" for "from", can name the other party.
func suggestPeopleField(name string, schemas []Schema) string {
	name = strings.ToLower(name)
	if !slices.Contains(participantNames, name) {
		return ""
	}
	for _, synonyms := range peopleSynonyms {
		for _, field := range slices.Concat(schemas...) {
			if slices.Contains(synonyms, name) && slices.Contains(synonyms, strings.ToLower(field.Name)) {
				return field.Name
			}
		}
	}
	return participantsField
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
				nearest = field.Name
				nearestDistance = distance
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
