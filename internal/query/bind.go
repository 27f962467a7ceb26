package query

import "github.com/fedsearch/fedsearch/internal/base/heapgate"

// Bind returns q as a filter over schema, with constants folded. A term is false if schema does not declare its
// field, or declares it with a type that the term does not suit.
func (q *Query) Bind(schema Schema) Filter {
	return q.bindWithIdentifiers(schema, new(identifierCache))
}

func (q *Query) bindWithIdentifiers(schema Schema, identifiers *identifierCache) Filter {
	b := q.newBinder(schema)
	b.identifiers = identifiers
	filter := b.bindNode(q.root)
	if q.listedTerms != nil && filter.Kind != KindFalse {
		return And(filter, q.bindTermList(schema, identifiers))
	}
	return filter
}

func (q *Query) newBinder(schema Schema) *binder {
	return &binder{
		schema: schema, grammar: q.grammar, sourceName: q.sourceName, identifiersByName: q.identifiersByName, blockSize: len(q.terms) + 1,
	}
}

type binder struct {
	schema  Schema
	grammar Grammar
	// sourceName and identifiersByName are those of the Query.
	sourceName        string
	identifiersByName map[string][]string
	// identifiers may be nil.
	identifiers *identifierCache
	// predicates is the current allocation block. A full block is replaced, never grown, so pointers stay valid.
	predicates []Predicate
	blockSize  int
}

func (b *binder) bindNode(current node) Filter {
	switch current.kind {
	case KindPredicate:
		return b.bindTerm(current.term)
	case KindNot:
		return negate(b.bindNode(current.children[0]))
	case KindAnd, KindOr:
		operands := make([]Filter, len(current.children))
		for index, child := range current.children {
			operands[index] = b.bindNode(child)
		}
		return combine(current.kind, operands...)
	default:
		return Filter{Kind: current.kind}
	}
}

func (b *binder) bindTerm(term *term) Filter {
	if term.field == "" {
		return b.bindToTextFields(term)
	}
	if field, ok := term.findBuiltin(b.schema); ok {
		return b.bindBuiltin(field, term)
	}
	index := b.schema.resolveName(term.field)
	if index < 0 || term.findMismatch(term.getComparedType(b.schema[index])) != "" {
		return Filter{Kind: KindFalse}
	}
	if term.regex != "" {
		return b.bindRegex(b.schema[index], term)
	}
	switch field := b.schema[index]; term.getComparedType(field) {
	case Keyword:
		if field.Traits&TraitRowID != 0 && b.grammar != Grammar1 {
			return b.bindID(field, term)
		}
		return addAlternative(b.bindKeyword(field, term), b.bindName(index, term))
	case Number:
		return b.addPredicate(field, term.operator, term.number)
	case Time:
		return b.bindTime(field, term)
	default:
		return addAlternative(b.bindText(field, term), b.bindName(index, term))
	}
}

// addAlternative returns filter OR alternative, and allocates nothing in the usual case that alternative is false.
func addAlternative(filter, alternative Filter) Filter {
	if alternative.Kind == KindFalse {
		return filter
	}
	return combine(KindOr, filter, alternative)
}

func (b *binder) bindToTextFields(term *term) Filter {
	operands := make([]Filter, 0, 2)
	for _, field := range b.schema {
		if field.isDefaultText() {
			operands = append(operands, b.bindText(field, term))
		}
	}
	if term.readsParticipants(b.schema) {
		return addAlternative(combine(KindOr, operands...), b.bindToParticipants(term, Keyword))
	}
	return combine(KindOr, operands...)
}

func (b *binder) bindText(field Field, term *term) Filter {
	switch {
	case term.regex != "":
		return b.bindRegex(field, term)
	case b.grammar >= Grammar7 && field.IsParticipant() && term.isOneFullName():
		return b.bindTextSpellings(field, term).MapPredicates(markPartyName)
	case b.grammar != Grammar1:
		return b.bindTextSpellings(field, term)
	case term.hasFinalWildcard():
		return b.addPredicate(field, OpMatchPrefix, term.plainText[:term.wildcardIndex])
	case term.isPrefix:
		return b.addPredicate(field, OpMatchPrefix, term.plainText)
	default:
		return b.addPredicate(field, OpMatch, term.plainText)
	}
}

// bindKeyword accepts both spellings of a value such as O’Brien, since an editor may have changed the apostrophe.
func (b *binder) bindKeyword(field Field, term *term) Filter {
	if b.grammar != Grammar1 {
		return b.bindKeywordSpellings(field, term)
	}
	operator := OpEqual
	if term.isPrefix {
		operator = OpPrefix
	}
	plain := b.addPredicate(field, operator, term.plainText)
	if term.text == term.plainText {
		return plain
	}
	return combine(KindOr, plain, b.addPredicate(field, operator, term.text))
}

// bindTime reads a date or a minute as the half-open interval from its start to the start of the next one.
func (b *binder) bindTime(field Field, term *term) Filter {
	compare := func(operator Operator, value *instant) Filter {
		filter := b.addPredicate(field, operator, value.text)
		filter.Predicate.Time = value.time
		return filter
	}
	switch {
	case term.end == nil || term.operator == OpLess || term.operator == OpGreaterOrEqual:
		return compare(term.operator, term.start)
	case term.operator == OpLessOrEqual:
		return compare(OpLess, term.end)
	case term.operator == OpGreater:
		return compare(OpGreaterOrEqual, term.end)
	default:
		return combine(KindAnd, compare(OpGreaterOrEqual, term.start), compare(OpLess, term.end))
	}
}

func (b *binder) addPredicate(field Field, operator Operator, value string) Filter {
	if len(b.predicates) == cap(b.predicates) {
		heapgate.WaitForCollector(b.blockSize * predicateBytes)
		b.predicates = make([]Predicate, 0, b.blockSize)
	}
	added := Predicate{Field: field.Name, Type: field.Type}
	if b.grammar != Grammar1 {
		added = field.newPredicate()
	}
	added.Operator, added.Value = operator, value
	b.predicates = append(b.predicates, added)
	return Filter{Kind: KindPredicate, Predicate: &b.predicates[len(b.predicates)-1]}
}
