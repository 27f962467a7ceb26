package query

import "fmt"

// AdaptField returns pinned, a field of a gateway's entry, with what that entry does not say about actual, the field of the source. No
// entry says whether a field has markup. With isAssumed, its pushdown and its participants may be wrong too.
func AdaptField(pinned, actual Field, isAssumed bool) Field {
	pinned.Pushdown = min(pinned.Pushdown, actual.Pushdown)
	pinned.Traits &^= TraitMarkup &^ actual.Traits
	pinned.Traits |= actual.Traits & TraitRowID
	if isAssumed {
		pinned.Traits |= actual.Traits & TraitParticipant
	}
	return pinned
}

// DescribeRules returns a text that is equal for two fields of one type if their predicates accept the same values, and are pushed alike.
// The stream formats in tokens depend on it.
func (f Field) DescribeRules() string {
	return fmt.Sprintf("pushdown %s, lenient %t, markup %t", f.Pushdown, f.isLenient(), f.hasMarkup())
}

// AdaptTo returns f with the rules of the fields in adapted, which AdaptField has returned. With setsLeniency, those also decide
// whether a predicate that a source can apply is lenient.
func (f Filter) AdaptTo(adapted Schema, setsLeniency bool) Filter {
	return f.MapPredicates(func(leaf Filter) Filter {
		predicate := *leaf.Predicate
		field, isDeclared := adapted.Find(predicate.Field)
		if !isDeclared {
			return leaf
		}
		predicate.ReadsMarkup = predicate.ReadsMarkup && field.hasMarkup()
		switch {
		case predicate.Superset != nil:
			if superset := predicate.Superset.AdaptTo(adapted, setsLeniency); superset.Kind != KindTrue {
				predicate.Superset = &superset
			}
		case field.Traits&TraitRowID != 0 && predicate.Operator != OpEqual:
			predicate.Superset = &Filter{}
		case setsLeniency:
			predicate.IsLenient = predicate.IsLenientAtSource || field.isLenient()
		}
		if predicate == *leaf.Predicate {
			return leaf
		}
		return NewFilter(predicate)
	})
}

// FindUnsupportedField returns the field of a predicate in f, a pushed filter, that needs a trait which the field lacks in actual.
func (f Filter) FindUnsupportedField(actual Schema) (name string, isFound bool) {
	if predicate := f.Predicate; predicate != nil {
		field, _ := actual.Find(predicate.Field)
		isWordSearch := field.Type == Keyword && (predicate.Operator == OpMatch || predicate.Operator == OpMatchPrefix)
		return predicate.Field, isWordSearch && field.Traits&TraitWordSearch == 0 ||
			predicate.IsLenientAtSource && field.Traits&TraitLenientFilter == 0 && !field.isLenient()
	}
	for _, child := range f.Children {
		if name, isFound = child.FindUnsupportedField(actual); isFound {
			return name, true
		}
	}
	return "", false
}
