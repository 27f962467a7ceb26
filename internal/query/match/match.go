// Package match evaluates a filter on rows. It defines what an exact source must return.
//
// A scan rejects most rows, so a row is evaluated in up to two passes. The first reads each text field once, as raw
// JSON, into a signature (signature.go) that can prove a term absent. Only if the result then still depends on a
// term does the second pass normalize the field (normalize.go) and find all its terms at once (needles.go).
// Wildcards and proximity (pattern.go) are tested last, on the rows that have their literal words.
package match

import (
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// Matcher is a compiled filter. It is safe for concurrent use.
type Matcher struct {
	filter            query.Filter
	root              node
	textFields        []*textField
	patternFieldCount int
	// comparisons lists the nodes that can meet a value that they cannot read.
	comparisons []*scalarNode
}

// truthValue is a value of three-valued logic, ordered so that AND is the minimum and OR the maximum.
type truthValue uint8

const (
	truthFalse truthValue = iota
	truthUnknown
	truthTrue
)

// node is a node of a compiled filter. In an exact evaluation it returns truthUnknown only for a value that it cannot read.
type node interface {
	evaluate(state *evaluation) truthValue
}

// evaluation is the state of one call of Match.
type evaluation struct {
	row     record.Record
	isExact bool
	// textStates is indexed like Matcher.textFields.
	textStates       []textState
	patternStates    []patternState
	signatureBuffers signatureBuffers
	normalizer       normalizer
	quotedID         []byte
}

// A pooled evaluation holds row text only until the garbage collector empties the pool.
var evaluationPool = sync.Pool{New: func() any { return new(evaluation) }}

// Match reports whether the filter accepts row, or may do so because a time or a number in it cannot be read, or because it has
// query.UnsearchedFieldsMember. For the operators of the native protocol it allocates only where a value is in an unusual form.
func (m *Matcher) Match(row *record.Record) bool {
	return m.matchValues(row) || m.matchWithheldValues(row)
}

func (m *Matcher) matchValues(row *record.Record) bool {
	if constant, ok := m.root.(constantNode); ok {
		return truthValue(constant) == truthTrue
	}
	state, _ := evaluationPool.Get().(*evaluation)
	state.row.ID = row.ID
	state.row.Members = row.Members
	state.isExact = false
	for index := range m.textFields {
		if index == len(state.textStates) {
			state.textStates = append(state.textStates, textState{})
		}
		state.textStates[index].hasSignature = false
		state.textStates[index].hasHits = false
	}
	result := m.root.evaluate(state)
	if result == truthUnknown {
		state.isExact = true
		for index := range m.patternFieldCount {
			if index == len(state.patternStates) {
				state.patternStates = append(state.patternStates, patternState{})
			}
			state.patternStates[index].isValid = false
		}
		result = m.root.evaluate(state)
	}
	state.row.ID = nil
	state.row.Members = nil
	evaluationPool.Put(state)
	return result != truthFalse
}

// MarkUnreadable adds to the member unsearchable_parts of row each time or number that the filter compares and
// cannot read. m may be nil.
func (m *Matcher) MarkUnreadable(row *record.Record) {
	if m == nil || len(m.comparisons) == 0 {
		return
	}
	state, _ := evaluationPool.Get().(*evaluation)
	state.row.ID = row.ID
	state.row.Members = row.Members
	var names []string
	for _, comparison := range m.comparisons {
		if comparison.evaluate(state) == truthUnknown && !slices.Contains(names, comparison.field) {
			names = append(names, comparison.field)
		}
	}
	state.row.ID = nil
	state.row.Members = nil
	evaluationPool.Put(state)
	if len(names) == 0 {
		return
	}
	parts := []byte{'['}
	for part := range record.IterateScalars(row.GetValue(query.UnsearchablePartsField)) {
		parts = append(append(parts, part...), ',')
	}
	for _, name := range names {
		parts = append(record.AppendString(parts, "field "+name+": the value cannot be read, so it may not match the query"), ',')
	}
	parts[len(parts)-1] = ']'
	row.JSON = slices.Clone(row.JSON) // It lies in the buffer of a reply.
	row.SetMember([]byte(query.UnsearchablePartsField), parts)
}

// getValue returns the JSON text of a field, or nil. A source may declare its id as a field.
func (e *evaluation) getValue(name string) []byte {
	if name == "id" {
		e.quotedID = record.AppendString(e.quotedID[:0], string(e.row.ID))
		return e.quotedID
	}
	return e.row.GetValue(name)
}

type constantNode truthValue

func (n constantNode) evaluate(*evaluation) truthValue { return truthValue(n) }

type notNode struct{ operand node }

func (n notNode) evaluate(state *evaluation) truthValue { return truthTrue - n.operand.evaluate(state) }

type andNode []node

func (n andNode) evaluate(state *evaluation) truthValue {
	result := truthTrue
	for index := 0; index < len(n) && result != truthFalse; index++ {
		result = min(result, n[index].evaluate(state))
	}
	return result
}

type orNode []node

func (n orNode) evaluate(state *evaluation) truthValue {
	result := truthFalse
	for index := 0; index < len(n) && result != truthTrue; index++ {
		result = max(result, n[index].evaluate(state))
	}
	return result
}
