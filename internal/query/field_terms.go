package query

import "slices"

// BoundTerm is one term of a query on a keyword field.
type BoundTerm struct {
	// Text is the value as typed, without quotes.
	Text   string
	Filter Filter
}

// BindKeywordTerms returns each term of q that compares the keyword field with a value, negated or not, in the order
// of the query. The terms of a report follow, each value once.
func (q *Query) BindKeywordTerms(field Field) (bound []BoundTerm) {
	schema := Schema{field}
	binder := q.newBinder(schema)
	for _, term := range q.terms {
		if term.field != "" && term.operator == OpEqual && schema.resolveName(term.field) == 0 {
			if filter := binder.bindTerm(term); filter.Kind != KindFalse {
				bound = append(bound, BoundTerm{Text: term.plainText, Filter: filter})
			}
		}
	}
	for _, listed := range q.listedTerms {
		for _, added := range listed.BindKeywordTerms(field) {
			if !slices.ContainsFunc(bound, func(earlier BoundTerm) bool { return earlier.Text == added.Text }) {
				bound = append(bound, added)
			}
		}
	}
	return bound
}
