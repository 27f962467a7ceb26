package query

import "slices"

// SplitRangeBounds returns the conjuncts of f whose predicates all have IsRangeBound, and the others.
func (f Filter) SplitRangeBounds() (bounds, others Filter) {
	conjuncts := []Filter{f}
	if f.Kind == KindAnd {
		conjuncts = f.Children
	}
	var boundOperands, otherOperands []Filter
	for _, conjunct := range conjuncts {
		if conjunct.hasQueryTerm() {
			otherOperands = append(otherOperands, conjunct)
		} else {
			boundOperands = append(boundOperands, conjunct)
		}
	}
	return And(boundOperands...), And(otherOperands...)
}

func (f Filter) hasQueryTerm() bool {
	return f.Kind == KindTermList || f.Kind == KindPredicate && !f.Predicate.IsRangeBound ||
		slices.ContainsFunc(f.Children, Filter.hasQueryTerm)
}
