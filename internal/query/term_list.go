package query

import (
	"iter"
	"slices"
)

// TimesMember is the member in which a connector lists the times of a row that has several, such as a file with its own dates. It
// exists only under a KindTermList, whose terms can each hold for another one.
const TimesMember = "alternative_times"

// WithTerms returns the query of a term report: q AND a KindTermList of terms. Its GetText is still that of q.
func (q *Query) WithTerms(terms []*Query) *Query {
	extended := *q
	extended.grammar, extended.listedTerms = max(q.grammar, Grammar6), terms
	extended.notes = slices.Clone(q.notes)
	for _, listed := range terms {
		extended.hasBuiltinName = extended.hasBuiltinName || listed.hasBuiltinName
		for _, note := range listed.listTermNotes() {
			extended.notes = appendDistinct(extended.notes, note)
		}
	}
	return &extended
}

// iterateAllTerms yields the leaves of q and of its listedTerms.
func (q *Query) iterateAllTerms() iter.Seq[*term] {
	return func(yield func(*term) bool) {
		for index := -1; index < len(q.listedTerms); index++ {
			current := q
			if index >= 0 {
				current = q.listedTerms[index]
			}
			for _, term := range current.terms {
				if !yield(term) {
					return
				}
			}
		}
	}
}

func (q *Query) bindTermList(schema Schema, identifiers *identifierCache) Filter {
	children := []Filter{{Kind: KindFalse}}
	if index := slices.IndexFunc(schema, isCustodian); index >= 0 {
		children[0] = NewFilter(Predicate{Field: schema[index].Name, Type: Keyword, Operator: OpPrefix, Superset: &Filter{}})
	}
	for _, listed := range q.listedTerms {
		children = append(children, listed.ForSource(q.sourceName).bindWithIdentifiers(schema, identifiers))
	}
	return newTermList(children)
}

// newTermList returns the KindTermList of children, or KindFalse if no term can match.
func newTermList(children []Filter) Filter {
	list := Filter{Kind: KindTermList, Children: children}
	if !slices.ContainsFunc(list.GetListedTerms(), func(listed Filter) bool { return listed.Kind != KindFalse }) {
		return Filter{Kind: KindFalse}
	}
	return list
}

// GetListedTerms returns the terms of a KindTermList.
func (f Filter) GetListedTerms() []Filter { return f.Children[1:] }

// GetCustodianField returns the field by which the matches of a KindTermList are grouped, or "".
func (f Filter) GetCustodianField() string {
	if f.Children[0].Kind != KindPredicate {
		return ""
	}
	return f.Children[0].Predicate.Field
}

// FindTermList returns the conjunct of f that is a KindTermList.
func (f Filter) FindTermList() (_ Filter, isFound bool) {
	if f.Kind == KindAnd {
		if index := slices.IndexFunc(f.Children, func(child Filter) bool { return child.Kind == KindTermList }); index >= 0 {
			return f.Children[index], true
		}
	}
	return f, f.Kind == KindTermList
}

// MapListedTerms returns a KindTermList with the result of replace in place of each term of f.
func (f Filter) MapListedTerms(replace func(listed Filter) Filter) Filter {
	children := slices.Clone(f.Children)
	for index, listed := range f.GetListedTerms() {
		children[index+1] = replace(listed)
	}
	return Filter{Kind: KindTermList, Children: children}
}

// joinListedTerms returns the OR that accepts the same rows as a KindTermList.
func (f Filter) joinListedTerms() Filter { return combine(KindOr, slices.Clone(f.GetListedTerms())...) }

// assumeListValues is AssumeValues for a KindTermList. A row is decided only once each of its terms is, so that a connector
// does not skip content because one term has matched without it.
func (f Filter) assumeListValues(isPartial func(fieldName string) bool, isBestCase bool) Filter {
	if !isBestCase && slices.ContainsFunc(f.ListFields(), isPartial) {
		return Filter{Kind: KindFalse}
	}
	return f.joinListedTerms().AssumeValues(isPartial, isBestCase)
}
