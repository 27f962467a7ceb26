package postgres

import (
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxScannedTermCount is the number of text predicates up to which the server tests a row faster than it sends it.
const maxScannedTermCount = 3

// selectFilter returns request.Filter, and for a term report whose words no index finds, that filter without them. The engine
// reads all terms in one pass, in a fraction of the server's time (journal/decisions/term-report.md). A text predicate is
// inexact, so it is never under NOT, and request.Residual has it too.
func (i *indexSet) selectFilter(t *table, request source.PageRequest) query.Filter {
	if _, hasTerms := request.Residual.FindTermList(); !hasTerms || i.planLookups(t, request.Filter) != nil {
		return request.Filter
	}
	textCount := 0
	withoutText := request.Filter.MapPredicates(func(leaf query.Filter) query.Filter {
		if leaf.Predicate.Type != query.Text {
			return leaf
		}
		textCount++
		return query.NewConstant(true)
	})
	if textCount <= maxScannedTermCount {
		return request.Filter
	}
	return withoutText
}
