package query

import "regexp"

// isLenient reports whether Grammar2 reads the values of f leniently. A source that filters a text or a keyword follows
// the native protocol, unless it has TraitLenientFilter, and no filter of that protocol could return what the lenient rules add.
func (f Field) isLenient() bool {
	if f.IsLenientAtSource() {
		return true
	}
	switch f.Type {
	case Text:
		return f.Pushdown == PushdownNone
	case Keyword:
		return f.Pushdown == PushdownNone && f.IsParticipant()
	default:
		return true
	}
}

// IsLenientAtSource reports whether f has TraitLenientAtSource.
func (f Field) IsLenientAtSource() bool { return f.Traits&TraitLenientAtSource != 0 }

// EnableLenientFilters sets TraitLenientAtSource on the fields of s that have TraitLenientFilter, and would be lenient without pushdown. The
// engine does so in the schema that it stores in the token of a new walk. Older tokens lack the trait, and so keep their rows.
func (s Schema) EnableLenientFilters() {
	for index, field := range s {
		if field.Traits&TraitLenientFilter != 0 && field.Pushdown != PushdownNone && (field.Type != Keyword || field.IsParticipant()) {
			s[index].Traits |= TraitLenientAtSource
		}
	}
}

// newPredicate returns a predicate on f with the rules of Grammar2, and without an operator.
func (f Field) newPredicate() Predicate {
	return Predicate{
		Field: f.Name, Type: f.Type, IsLenient: f.isLenient(), IsLenientAtSource: f.IsLenientAtSource(), ReadsMarkup: f.hasMarkup(),
	}
}

// bindTextSpellings matches the words of field, which may be a keyword field.
func (b *binder) bindTextSpellings(field Field, term *term) Filter {
	if term.proximity != nil {
		return term.applyAccents(b.bindTextPattern(field, *term.proximity))
	}
	texts := term.texts
	if field.Traits&TraitAnyNameOrder != 0 {
		texts = b.grammar.addNameOrders(texts)
	}
	spelled := term.bindSpellings(texts, func(text spelling) Filter {
		operator := OpMatch
		if text.isPrefix {
			operator = OpMatchPrefix
		}
		if text.isGlob {
			return b.bindTextPattern(field, Pattern{Text: text.toGlob()})
		}
		filter := b.addPredicate(field, operator, text.text)
		if field.Type == Keyword {
			filter.Predicate.Type, filter.Predicate.Superset = Text, new(relaxToWords(field, Pattern{Text: text.toGlob()}))
		}
		return filter
	})
	if term.sequence == nil {
		return spelled
	}
	return combine(KindOr, spelled, term.applyAccents(b.bindTextPattern(field, *term.sequence)))
}

func (b *binder) bindTextPattern(field Field, pattern Pattern) Filter {
	filter := b.addPattern(field, pattern, relaxToWords(field, pattern))
	filter.Predicate.Type = Text
	return filter
}

// relaxToWords returns the words that a value of field with pattern must have, if its source can search for them.
func relaxToWords(field Field, pattern Pattern) Filter {
	if field.Type == Keyword && field.Traits&TraitWordSearch == 0 {
		return Filter{}
	}
	return pattern.Relax(field.newPredicate())
}

func (b *binder) bindKeywordSpellings(field Field, term *term) Filter {
	return term.bindSpellings(term.listKeywordsOfField(field), func(keyword spelling) Filter { return b.bindKeywordSpelling(field, keyword) })
}

func (b *binder) bindKeywordSpelling(field Field, keyword spelling) Filter {
	switch {
	case keyword.isGlob:
		return b.bindKeywordPattern(field, Pattern{Text: keyword.toGlob()})
	case keyword.isPrefix:
		return b.addPredicate(field, OpPrefix, keyword.text)
	default:
		filter := b.addPredicate(field, OpEqual, keyword.text)
		filter.Predicate.AcceptsTags = b.grammar >= Grammar7 && filter.Predicate.IsLenient && untaggedAddressPattern.MatchString(keyword.text)
		return filter
	}
}

// untaggedAddressPattern accepts an address whose local part is ASCII, which an index of a database finds by its lower case.
var untaggedAddressPattern = regexp.MustCompile(`^[\w.'-]+@[^@\s]+$`)

func (b *binder) bindKeywordPattern(field Field, pattern Pattern) Filter {
	if fragments, _ := SplitGlob(pattern.Text); fragments[0] != "" {
		return b.addPattern(field, pattern, b.addPredicate(field, OpPrefix, fragments[0]))
	}
	filter := b.addPattern(field, pattern, relaxToWords(field, pattern))
	filter.Predicate.IsLenient = field.IsParticipant()
	return filter
}

func (b *binder) addPattern(field Field, pattern Pattern, superset Filter) Filter {
	filter := b.addPredicate(field, OpPattern, "")
	filter.Predicate.Pattern = &pattern
	filter.Predicate.Superset = &superset
	return filter
}

// bindSpellings returns the OR of bind over spellings.
func (t *term) bindSpellings(spellings []spelling, bind func(spelling) Filter) Filter {
	if len(spellings) == 1 {
		return t.applyAccents(bind(spellings[0]))
	}
	operands := make([]Filter, len(spellings))
	for index, current := range spellings {
		operands[index] = t.applyAccents(bind(current))
	}
	return combine(KindOr, operands...)
}

// applyAccents makes a new predicate ignore accents if the term does. No filter of the native protocol covers every
// placement of accents, so nothing is pushed, and the predicate can be lenient on any field.
func (t *term) applyAccents(leaf Filter) Filter {
	if t.ignoresAccents {
		leaf.Predicate.IgnoresAccents = true
		leaf.Predicate.IsLenient = true
		leaf.Predicate.Superset = &Filter{}
	}
	return leaf
}
