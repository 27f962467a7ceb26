package match

import (
	"regexp/syntax"
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
)

// hasAnchor reports whether predicate is an expression with ^ or $, which can match at the edge of a part of a text although
// the text has no match.
func hasAnchor(predicate *query.Predicate) bool {
	const anchors = syntax.EmptyBeginLine | syntax.EmptyEndLine | syntax.EmptyBeginText | syntax.EmptyEndText
	isAnchor := func(instruction syntax.Inst) bool {
		return instruction.Op == syntax.InstEmptyWidth && syntax.EmptyOp(instruction.Arg)&anchors != 0
	}
	return predicate.Operator == query.OpRegex && slices.ContainsFunc(getRegex(predicate.Value).program.Inst, isAnchor)
}

// AddAbsentPatterns records the expressions of filter with ^ or $ that none of values, the whole texts of field, matches.
func (r *Readings) AddAbsentPatterns(guard *Guard, field string, values []string, filter query.Filter) {
	selected := selectPredicates(field, filter, true)
	for _, index := range selected.regexIndexes {
		predicate := selected.predicates[index].Predicate
		if hasAnchor(predicate) && !slices.ContainsFunc(values, func(value string) bool { return selected.findRegexMatch(guard, predicate, value) != nil }) {
			r.Add(Readings{field: {AbsentPatterns: []string{predicate.Value}}})
		}
	}
}
