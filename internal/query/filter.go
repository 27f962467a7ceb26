package query

import (
	"slices"
	"time"
)

// Kind is the type of a Filter node.
type Kind uint8

// The kinds of node. After constant folding, KindTrue and KindFalse occur only at the root.
const (
	KindTrue Kind = iota
	KindFalse
	KindAnd
	KindOr
	KindNot
	KindPredicate
	// KindTermList accepts the rows that match any term of a term report. It occurs once, as a conjunct of the root, and no source
	// is sent it. Its first child only names the field of the custodian, so that rows keep it. The others are the terms, which
	// may be constants.
	KindTermList
)

// Operator is the comparison of a predicate, spelled as in the native source protocol.
type Operator string

// The operators.
const (
	OpEqual          Operator = "eq"
	OpPrefix         Operator = "prefix"
	OpMatch          Operator = "match"
	OpMatchPrefix    Operator = "match_prefix"
	OpLess           Operator = "lt"
	OpLessOrEqual    Operator = "lte"
	OpGreater        Operator = "gt"
	OpGreaterOrEqual Operator = "gte"
)

// The operators that only the engine applies. Split pushes Predicate.Superset in their place.
const (
	// OpPattern matches Predicate.Pattern against a whole keyword, or against the words of a text.
	OpPattern Operator = "pattern"
	// OpIdentical compares a keyword bytewise.
	OpIdentical Operator = "identical"
	// OpLogin accepts a text that lists parties if one of them is exactly Predicate.Value.
	OpLogin Operator = "login"
	// OpRegex searches a keyword or a text for the expression that ParseRegex reads from Predicate.Value.
	OpRegex Operator = "regex"
	// OpSample tests the id of a row against the Sample that ParseSample reads from Predicate.Value.
	OpSample Operator = "sample"
)

// Filter is a query bound to the schema of one source. It is immutable, and the zero value accepts every row.
type Filter struct {
	Kind Kind
	// Children holds the operands: two or more for KindAnd and KindOr, one for KindNot.
	Children []Filter
	// Predicate is set for KindPredicate.
	Predicate *Predicate
}

// Predicate compares one field with a constant.
type Predicate struct {
	Field    string
	Type     FieldType
	Operator Operator
	// Value is the keyword or text as typed, a JSON number literal, or a time in RFC 3339.
	Value string
	// Time is the parsed Value of a Time field.
	Time time.Time

	// IsLenient is true if the value may be written in a way that the native protocol does not define: a text as
	// fold.Repair accepts it, a time as record.ParseTimeValue does, a number with grouped digits, a keyword as
	// Name <address>. A time or number that still cannot be read then satisfies both the predicate and its negation.
	IsLenient bool
	// IsLenientAtSource is true if a keyword or text IsLenient although its field has pushdown, so that the connector must widen its filter.
	// For a time it means that the source must not round the value.
	IsLenientAtSource bool
	// ReadsMarkup is true if a text is matched as markup.Read displays it, and possibly matches in its other readings. The native protocol
	// does not carry it.
	ReadsMarkup bool
	// IgnoresAccents is true if a keyword or text is compared after fold.RemoveAccents.
	IgnoresAccents bool
	// IsPartyName is true if a text is a name, which matches certainly only within one party of a list. The native protocol does not carry it.
	IsPartyName bool
	// AcceptsTags is true if a lenient keyword is an address, which possibly matches with a tag too, as in dana+legal@example.com.
	AcceptsTags bool
	// IsRangeBound is true if the predicate is no term of the query, but bounds the range of keys that one request reads.
	IsRangeBound bool
	// Pattern is set for OpPattern.
	Pattern *Pattern
	// Superset is set if and only if no source can apply the predicate. It accepts every row that the predicate does,
	// and has no such predicate itself.
	Superset *Filter
}

// Pattern is a term with wildcards, or a tree of such terms.
type Pattern struct {
	Kind PatternKind
	// Text is set for PatternTerm. In it * stands for any characters and ? for one, in a text within one word.
	// A backslash makes the next character literal.
	Text string
	// Operands holds two patterns or, for PatternOr and PatternSequence, two or more.
	Operands []Pattern
	// Distance is the greatest number of words between the operands.
	Distance int
}

// PatternKind is the type of a Pattern node.
type PatternKind uint8

// The kinds of pattern.
const (
	PatternTerm PatternKind = iota
	PatternOr
	PatternNear
	// PatternBefore is PatternNear with the operands in their order.
	PatternBefore
	// PatternSequence is a phrase of its operands.
	PatternSequence
	// PatternChain is a PatternBefore of which an operand has that kind too. All their operands must follow each other.
	PatternChain
)

// NewFilter returns the filter that consists of predicate.
func NewFilter(predicate Predicate) Filter { return Filter{Kind: KindPredicate, Predicate: &predicate} }

// NewConstant returns the filter that accepts every row or none.
func NewConstant(acceptsAll bool) Filter {
	if acceptsAll {
		return Filter{Kind: KindTrue}
	}
	return Filter{Kind: KindFalse}
}

// MapPredicates returns f with each node of KindPredicate replaced by the result of replace, and constants folded.
func (f Filter) MapPredicates(replace func(leaf Filter) Filter) Filter {
	switch f.Kind {
	case KindPredicate:
		return replace(f)
	case KindNot:
		return negate(f.Children[0].MapPredicates(replace))
	case KindAnd, KindOr, KindTermList:
		operands := make([]Filter, len(f.Children))
		for index, child := range f.Children {
			operands[index] = child.MapPredicates(replace)
		}
		if f.Kind == KindTermList {
			return newTermList(operands)
		}
		return combine(f.Kind, operands...)
	default:
		return f
	}
}

// AssumeValues returns the filter that a row satisfies if further values in the fields that satisfy isPartial can make it satisfy f,
// or with isBestCase false, if it satisfies f whatever those values are. A further value can only make a predicate true.
func (f Filter) AssumeValues(isPartial func(fieldName string) bool, isBestCase bool) Filter {
	if f.Kind == KindPredicate && isBestCase && isPartial(f.Predicate.Field) {
		return NewConstant(true)
	}
	if f.Kind == KindNot {
		return negate(f.Children[0].AssumeValues(isPartial, !isBestCase))
	}
	if f.Kind == KindTermList {
		return f.assumeListValues(isPartial, isBestCase)
	}
	if len(f.Children) == 0 {
		return f
	}
	operands := make([]Filter, len(f.Children))
	for index, child := range f.Children {
		operands[index] = child.AssumeValues(isPartial, isBestCase)
	}
	return combine(f.Kind, operands...)
}

// AssumeAnyValue returns f with each predicate on an unknown field replaced by outcome, and under NOT by its opposite. Unlike
// with AssumeValues, the value that a row has in such a field does not count.
func (f Filter) AssumeAnyValue(isUnknown func(fieldName string) bool, outcome bool) Filter {
	if f.Kind == KindPredicate && isUnknown(f.Predicate.Field) {
		return NewConstant(outcome)
	}
	f.Children = slices.Clone(f.Children)
	for index, child := range f.Children {
		f.Children[index] = child.AssumeAnyValue(isUnknown, outcome != (f.Kind == KindNot))
	}
	return f.MapPredicates(func(leaf Filter) Filter { return leaf }) // This folds the constants.
}

// ReadsUnparsedValues reports whether p compares the values in UnparsedValuesMember too.
func (p *Predicate) ReadsUnparsedValues() bool {
	return (p.Type == Number || p.Type == Time) && p.IsLenient && !p.IsRangeBound
}

// ListFields returns the sorted names of the fields that f reads.
func (f Filter) ListFields() []string {
	if f.isLarge() {
		return slices.Clone(Memoize(f, "fields", f.sortFields))
	}
	return f.sortFields()
}

func (f Filter) sortFields() []string {
	names := f.appendFields(nil)
	slices.Sort(names)
	return names
}

func (f Filter) appendFields(names []string) []string {
	if f.Kind == KindPredicate && !slices.Contains(names, f.Predicate.Field) {
		return append(names, f.Predicate.Field)
	}
	for _, child := range f.Children {
		names = child.appendFields(names)
	}
	return names
}

// negate returns NOT f, with constants and double negation folded.
func negate(f Filter) Filter {
	switch f.Kind {
	case KindTrue:
		return Filter{Kind: KindFalse}
	case KindFalse:
		return Filter{Kind: KindTrue}
	case KindNot:
		return f.Children[0]
	default:
		return Filter{Kind: KindNot, Children: []Filter{f}}
	}
}

// And returns the conjunction of operands.
func And(operands ...Filter) Filter { return combine(KindAnd, operands...) }

// combine returns the AND or the OR of operands, in their order, with constants folded and operands of the same
// kind flattened. The result may keep the operands slice.
func combine(kind Kind, operands ...Filter) Filter {
	identity, absorbing := KindTrue, KindFalse
	if kind == KindOr {
		identity, absorbing = absorbing, identity
	}
	childCount, isFlat := 0, true
	for _, operand := range operands {
		switch operand.Kind {
		case absorbing:
			return operand
		case identity, kind:
			childCount += len(operand.Children)
			isFlat = false
		default:
			childCount++
		}
	}
	if !isFlat {
		operands = flattenOperands(kind, identity, operands, childCount)
	}
	switch childCount {
	case 0:
		return Filter{Kind: identity}
	case 1:
		return operands[0]
	default:
		return Filter{Kind: kind, Children: operands}
	}
}

func flattenOperands(kind, identity Kind, operands []Filter, childCount int) []Filter {
	children := make([]Filter, 0, childCount)
	for _, operand := range operands {
		if operand.Kind == kind {
			children = append(children, operand.Children...)
		} else if operand.Kind != identity {
			children = append(children, operand)
		}
	}
	return children
}
