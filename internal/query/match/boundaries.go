package match

import (
	"hash/crc32"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// Boundary is a position in a text field that no phrase, proximity or regular expression matches across.
type Boundary struct {
	ValueIndex int `json:"value_index"`
	Offset     int `json:"offset"`
	// Checksum is that of the value before Offset. In a shortened row, ValueIndex may be that of a passage, which the boundary must not divide.
	Checksum uint32 `json:"checksum"`
}

// NewBoundary returns the boundary after head, the start of the value at valueIndex.
func NewBoundary(valueIndex int, head []byte) Boundary {
	return Boundary{ValueIndex: valueIndex, Offset: len(head), Checksum: crc32.ChecksumIEEE(head)}
}

// AddBoundaries records the sorted boundaries of field, if filter has a term on it that may span several words.
func (r *Readings) AddBoundaries(field string, boundaries []Boundary, filter query.Filter) {
	if len(boundaries) > 0 && slices.ContainsFunc(selectPredicates(field, filter, true).predicates, func(leaf query.Filter) bool {
		operator := leaf.Predicate.Operator
		return operator == query.OpPattern || operator == query.OpRegex || strings.ContainsFunc(leaf.Predicate.Value, mayEndWord)
	}) {
		r.Add(Readings{field: {Boundaries: boundaries}})
	}
}

// mayEndWord is also true outside ASCII, since a letter of a script without spaces is a word.
func mayEndWord(character rune) bool {
	return character >= utf8.RuneSelf || !query.IsWordCharacter(character)
}

// IterateSegments yields the bounds of each part into which boundaries divide value, which is at valueIndex.
func IterateSegments(boundaries []Boundary, valueIndex int, value []byte) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		start := 0
		for _, boundary := range boundaries {
			if boundary.ValueIndex != valueIndex || boundary.Offset <= start || boundary.Offset >= len(value) ||
				boundary != NewBoundary(valueIndex, value[:boundary.Offset]) {
				continue
			}
			if !yield(start, boundary.Offset) {
				return
			}
			start = boundary.Offset
		}
		yield(start, len(value))
	}
}

// visitTexts calls visit with each value of field, divided at its boundaries.
func (e *evaluation) visitTexts(field string, visit func(text []byte)) {
	var boundaries []Boundary
	if e.readings != nil {
		boundaries = e.readings.readings[field].Boundaries
	}
	valueIndex := 0
	for scalar := range record.IterateScalars(e.getValue(field)) {
		text := e.normalizer.unquoteScalar(scalar)
		for start, end := range IterateSegments(boundaries, valueIndex, text) {
			visit(text[start:end])
		}
		valueIndex++
	}
}
