package query

import (
	"slices"
	"strings"
)

// OmitRepeatedTerms returns the terms of a report with a query that matches no row in place of each that equals an earlier one, so that a row
// which has no other term is unique. firstIndexes holds the index of the first that equals each term. Before Grammar7, no term is omitted.
func OmitRepeatedTerms(terms []*Query) (distinct []*Query, firstIndexes []int) {
	placeholder, _ := LatestGrammar.Parse("NOT *") // The text is valid.
	distinct, indexByKey := slices.Clone(terms), map[string]int{}
	for index, listed := range terms {
		key := listed.formatEqualityKey()
		if _, isKnown := indexByKey[key]; isKnown && listed.grammar >= Grammar7 {
			distinct[index] = placeholder
		} else {
			indexByKey[key] = index
		}
		firstIndexes = append(firstIndexes, indexByKey[key])
	}
	return distinct, firstIndexes
}

// formatEqualityKey returns a text that two queries share only if they match the same rows.
func (q *Query) formatEqualityKey() string {
	// The letter case and the quotes of a value matter to an id, a person and a regular expression.
	if slices.ContainsFunc(q.terms, func(leaf *term) bool { return leaf.field != "" || leaf.regex != "" }) {
		return "typed " + strings.TrimFunc(q.GetText(), isSpace)
	}
	return "bound " + strings.ToLower(q.Bind(Schema{{Name: "from", Type: Keyword}, {Name: "text", Type: Text}}).String())
}
