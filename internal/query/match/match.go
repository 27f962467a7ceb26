// Package match evaluates a filter on rows. It defines what an exact source must return.
//
// A scan rejects most rows, so a row is evaluated in up to two passes. The first reads each text field once, as raw
// JSON, into a signature (signature.go) that can prove a term absent. Only if the result then still depends on a
// term does the second pass normalize the field (normalize.go) and find all its terms at once (needles.go).
// Wildcards and proximity (pattern.go) are tested last, on the rows that have their literal words.
//
// A term is a certain match if the value of its field has it, and a possible match if only another reading does (readings.go,
// lattice.go). NOT swaps certain and no match, so it rejects a row only for a certain match.
package match

import (
	"sync"

	"github.com/fedsearch/fedsearch/internal/base/heapgate"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// Matcher is a compiled filter. It is safe for concurrent use, unless it comes from WithGuard.
type Matcher struct {
	*program
	guard *Guard
}

// WithGuard returns a matcher that evaluates the filter of m under guard. m may be nil.
func (m *Matcher) WithGuard(guard *Guard) *Matcher {
	if m == nil {
		return nil
	}
	return &Matcher{program: m.program, guard: guard}
}

// program is the part of a Matcher that the streams of a search share.
type program struct {
	slots             chan struct{}
	filter            query.Filter
	root              node
	textFields        []*textField
	patternFieldCount int
	// comparisons lists the nodes that can meet a value that they cannot read.
	comparisons         []*scalarNode
	hasAddressCondition bool
	markupFields        []string
	keepsReadings       bool
	// termList is nil unless the filter has a query.KindTermList.
	termList *termListNode
	// bestCaseMatchers caches the matchers of ListUnreadReasons by their unread fields.
	bestCaseMatchers sync.Map
	fieldsOnce       sync.Once
	fields           []query.Field
}

// Result is the value of a filter for a row.
type Result uint8

// The results.
const (
	No = Result(truthFalse)
	// Possible means that the result depends on the reading of a text, or on a value that is unreadable or withheld.
	Possible = Result(truthUnknown)
	Certain  = Result(truthTrue)
)

// truthValue is a value of three-valued logic, ordered so that AND is the minimum and OR the maximum.
type truthValue uint8

const (
	truthFalse truthValue = iota
	truthUnknown
	truthTrue
)

// node is a node of a compiled filter. In an exact evaluation it returns truthUnknown only for a possible match.
type node interface {
	evaluate(state *evaluation) truthValue
}

// evaluation is the state of one call of Match.
type evaluation struct {
	row     record.Record
	guard   *Guard
	isExact bool
	// textStates is indexed like Matcher.textFields.
	textStates       []textState
	patternStates    []patternState
	signatureBuffers signatureBuffers
	normalizer       normalizer
	quotedID         []byte
	// scratch and termIndexes are working memory of one node at a time.
	scratch     []byte
	termIndexes []int
	// readings is nil unless the row has query.ReadingsMember.
	readings *readingState
}

// A pooled evaluation holds row text only until the garbage collector empties the pool.
var evaluationPool = sync.Pool{New: func() any { return new(evaluation) }}

// Match reports whether the filter accepts row or may do so. For the operators of the native protocol it allocates only where a value
// is in an unusual form.
func (m *Matcher) Match(row *record.Record) bool { return m.Evaluate(row) != No }

// Evaluate returns the value of the filter for row.
func (m *Matcher) Evaluate(row *record.Record) Result {
	if constant, ok := m.root.(constantNode); ok {
		return Result(constant)
	}
	var readings Readings
	isWithheld := false
	for index := range row.Members {
		switch member := &row.Members[index]; string(member.Name) {
		case query.ReadingsMember:
			readings = decodeReadings(member.Value)
		case query.UnsearchedFieldsMember:
			isWithheld = true
		}
	}
	result := m.evaluateValues(row, readings)
	if isWithheld && result != truthUnknown && m.dependsOnWithheldValues(row, readings, result) {
		return Possible
	}
	return Result(result)
}

func (m *Matcher) evaluateValues(row *record.Record, readings Readings) truthValue {
	if len(row.JSON) > WindowBytes {
		heapgate.WaitForCollector(windowCopyCount * len(row.JSON))
	}
	state := m.startEvaluation(row, readings)
	defer state.release()
	result := m.root.evaluate(state)
	if result == truthUnknown {
		m.startExactPass(state)
		result = m.root.evaluate(state)
	}
	return result
}

// startEvaluation returns the state of the first pass. The caller releases it.
func (m *Matcher) startEvaluation(row *record.Record, readings Readings) *evaluation {
	state, _ := evaluationPool.Get().(*evaluation)
	state.row.ID, state.guard = row.ID, m.guard
	m.guard.beginEvaluation(m.slots)
	state.row.Members, readings = m.renderMarkup(row.Members, readings, &state.normalizer)
	state.isExact = false
	if len(readings) > 0 {
		state.readings = newReadingState(readings.limitAlternatives())
	}
	for index := range m.textFields {
		if index == len(state.textStates) {
			state.textStates = append(state.textStates, textState{})
		}
		state.textStates[index].hasSignature = false
		state.textStates[index].hasHits = false
	}
	return state
}

func (m *Matcher) startExactPass(state *evaluation) {
	state.isExact = true
	for index := range m.patternFieldCount {
		if index == len(state.patternStates) {
			state.patternStates = append(state.patternStates, patternState{})
		}
		state.patternStates[index].isValid = false
	}
}

func (e *evaluation) release() {
	e.guard.endEvaluation()
	e.guard = nil
	e.row.ID = nil
	e.row.Members = nil
	e.readings = nil
	evaluationPool.Put(e)
}

func (m *Matcher) listFields() []query.Field {
	m.fieldsOnce.Do(func() { m.fields = appendFields(nil, m.filter) })
	return m.fields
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
