package query

// Split divides filter between a source and the engine, such that (pushed AND residual) equals filter even when the
// source answers each inexact predicate with any superset of its matches. No inexact predicate lies under a NOT in
// pushed. With conjunctionsOnly, pushed is one predicate or an AND of predicates. A KindFalse filter is returned
// as both parts: the source need not be asked. classify sees no predicate that has a Superset, and pushed has none.
func Split(filter Filter, classify func(*Predicate) Pushdown, conjunctionsOnly bool) (pushed, residual Filter) {
	if filter.Kind == KindTrue || filter.Kind == KindFalse {
		return filter, filter
	}
	s := splitter{classify: classify, conjunctionsOnly: conjunctionsOnly}
	s.splitConjuncts(filter, false)
	return combine(KindAnd, s.pushed...), combine(KindAnd, s.residual...)
}

type splitter struct {
	classify         func(*Predicate) Pushdown
	conjunctionsOnly bool
	pushed, residual []Filter
}

func negateIf(filter Filter, isNegated bool) Filter {
	if isNegated {
		return negate(filter)
	}
	return filter
}

// applyDeMorgan returns the kind that a KindAnd or KindOr node has once a negation is moved to its children.
func applyDeMorgan(kind Kind, isNegated bool) Kind {
	if (kind == KindAnd) == isNegated {
		return KindOr
	}
	return KindAnd
}

// splitConjuncts splits each conjunct of filter, or of its negation, on its own. A conjunct that the source
// applies exactly leaves no residual.
func (s *splitter) splitConjuncts(filter Filter, isNegated bool) {
	switch {
	case filter.Kind == KindNot:
		s.splitConjuncts(filter.Children[0], !isNegated)
	case filter.Kind == KindTermList:
		pushed, _ := Split(filter.joinListedTerms(), s.classify, s.conjunctionsOnly)
		s.pushed = append(s.pushed, pushed)
		s.residual = append(s.residual, filter)
	case filter.Kind != KindPredicate && applyDeMorgan(filter.Kind, isNegated) == KindAnd:
		for _, child := range filter.Children {
			s.splitConjuncts(child, isNegated)
		}
	case filter.Kind == KindPredicate && filter.Predicate.Superset != nil && !isNegated:
		pushed, _ := Split(*filter.Predicate.Superset, s.classify, s.conjunctionsOnly)
		s.pushed = append(s.pushed, pushed)
		s.residual = append(s.residual, filter)
	case s.conjunctionsOnly && (isNegated || filter.Kind != KindPredicate):
		s.residual = append(s.residual, negateIf(filter, isNegated))
	default:
		superset, isExact := s.relaxFilter(filter, isNegated)
		if superset.Kind != KindTrue {
			s.pushed = append(s.pushed, superset)
		}
		if !isExact {
			s.residual = append(s.residual, negateIf(filter, isNegated))
		}
	}
}

// relaxFilter returns filter, or its negation, with each NOT moved to the predicates and each predicate that the
// source cannot apply replaced by true. AND and OR are monotonic, so the result is a superset.
func (s *splitter) relaxFilter(filter Filter, isNegated bool) (superset Filter, isExact bool) {
	switch filter.Kind {
	case KindTrue:
		return filter, false // Only a Superset is constant here.
	case KindNot:
		return s.relaxFilter(filter.Children[0], !isNegated)
	case KindPredicate:
		if filter.Predicate.Superset != nil {
			if !isNegated {
				superset, _ = s.relaxFilter(*filter.Predicate.Superset, false)
			}
			return superset, false
		}
		pushdown := s.classify(filter.Predicate)
		if isNegated && filter.Predicate.IsPartyName {
			pushdown = PushdownNone // A source also rejects a row that has the name across two parties.
		}
		if pushdown == PushdownExact || (pushdown == PushdownInexact && !isNegated) {
			return negateIf(filter, isNegated), pushdown == PushdownExact
		}
		return Filter{Kind: KindTrue}, false
	}
	kind := applyDeMorgan(filter.Kind, isNegated)
	var operands []Filter
	isExact = true
	for _, child := range filter.Children {
		operand, isOperandExact := s.relaxFilter(child, isNegated)
		if kind == KindOr && operand.Kind == KindTrue {
			return operand, false
		}
		if operands == nil {
			operands = make([]Filter, 0, len(filter.Children))
		}
		operands = append(operands, operand)
		isExact = isExact && isOperandExact
	}
	return combine(kind, operands...), isExact
}
