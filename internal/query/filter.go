package query

import "time"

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
