package query

import "slices"

// ReadsMarkup reports whether a predicate of f has ReadsMarkup.
func (f Filter) ReadsMarkup() bool {
	return f.Kind == KindPredicate && f.Predicate.ReadsMarkup || slices.ContainsFunc(f.Children, Filter.ReadsMarkup)
}

// RemoveMarkupTraits returns a copy of s in which no field has TraitMarkup.
func (s Schema) RemoveMarkupTraits() Schema {
	plain := slices.Clone(s)
	for index := range plain {
		plain[index].Traits &^= TraitMarkup
	}
	return plain
}

func (f Field) hasMarkup() bool { return f.Type == Text && f.Traits&TraitMarkup != 0 }
