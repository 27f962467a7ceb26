package query

// FieldType selects the predicates that apply to a field. Tokens store these values.
type FieldType uint8

// The field types.
const (
	Keyword FieldType = iota + 1
	Text
	Number
	Time
)

// Pushdown says how a source evaluates a predicate. A greater value is stronger. Tokens store these values.
type Pushdown uint8

// The pushdown levels.
const (
	// PushdownNone leaves the predicate to the engine.
	PushdownNone Pushdown = iota
	// PushdownInexact returns a superset of the matches, so the engine filters again.
	PushdownInexact
	// PushdownExact returns the rows that the engine would.
	PushdownExact
)

// Field is one searchable member of a source's rows.
type Field struct {
	Name     string
	Type     FieldType
	Pushdown Pushdown
}

// Schema lists the fields of a source, sorted by name.
type Schema []Field
