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
}

// ListFields returns the sorted names of the fields that f reads.
func (f Filter) ListFields() []string {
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
			childCount, isFlat = childCount+len(operand.Children), false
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
