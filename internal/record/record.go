// Package record parses and validates a source row, a JSON object, in one pass.
package record

// Member is one top-level member of a row.
type Member struct {
	// Name is the member's name without quotes or escapes.
	Name []byte
	// Value is the member's JSON text, unchanged.
	Value []byte
}

// Record is a parsed row. Its slices point into the parsed input, and parsing again reuses its storage.
type Record struct {
	// JSON is the whole object.
	JSON []byte
	// ID is the value of the member "id", without quotes or escapes.
	ID []byte
	// Members lists the other members in their original order.
	Members []Member
}
