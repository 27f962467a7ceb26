// Package reading represents a text that can be read in several ways.
//
// A Text is a value as a person reads it, and a list of alternatives, each of which replaces one byte range of the value.
// Every set of alternatives that do not overlap gives a reading.
package reading

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Alternative says that the bytes [Start, End) of a value may also read as Text. An optional word break is an empty range
// with a space. A footer that may interrupt a phrase is its range with a space.
type Alternative struct {
	Start int    `json:"start"`
	End   int    `json:"end"`
	Text  string `json:"text"`
}

// Text is a value with its alternatives. Their offsets lie between the characters of Value.
type Text struct {
	Value string `json:"value"`
	// Alternatives is sorted by Start.
	Alternatives []Alternative `json:"alternatives"`
}

// Sort sorts alternatives as a Text needs them, and removes the repeats.
func Sort(alternatives []Alternative) []Alternative {
	slices.SortFunc(alternatives, func(a, b Alternative) int {
		if a.Start != b.Start {
			return a.Start - b.Start
		}
		return cmp.Or(a.End-b.End, strings.Compare(a.Text, b.Text))
	})
	return slices.Compact(alternatives)
}

// IsValid reports whether the range of a lies in a value of byteCount bytes.
func (a Alternative) IsValid(byteCount int) bool {
	return a.Start >= 0 && a.Start <= a.End && a.End <= byteCount
}

// Slice returns the bytes [start, end) of t, with the alternatives that lie inside them.
func (t Text) Slice(start, end int) Text {
	sliced := Text{Value: t.Value[start:end]}
	index, _ := slices.BinarySearchFunc(t.Alternatives, start, func(a Alternative, start int) int { return a.Start - start })
	for _, alternative := range t.Alternatives[index:] {
		if alternative.Start > end {
			break
		}
		if alternative.End <= end {
			sliced.Alternatives = append(sliced.Alternatives, alternative.shift(-start))
		}
	}
	return sliced
}

func (a Alternative) shift(byteCount int) Alternative {
	return Alternative{a.Start + byteCount, a.End + byteCount, a.Text}
}

// TrimSpace removes the white space around the value. It keeps every alternative.
func (t Text) TrimSpace() Text {
	value := strings.TrimLeftFunc(t.Value, unicode.IsSpace)
	removedBytes := len(t.Value) - len(value)
	trimmed := Text{Value: strings.TrimRightFunc(value, unicode.IsSpace), Alternatives: t.Alternatives}
	if len(trimmed.Value) == len(t.Value) {
		return t
	}
	trimmed.Alternatives = slices.Clone(t.Alternatives)
	for index, alternative := range trimmed.Alternatives {
		start, end := alternative.Start-removedBytes, alternative.End-removedBytes
		// The removed space separated the alternative from the value.
		if end < 0 {
			alternative.Text += " "
		} else if start > len(trimmed.Value) {
			alternative.Text = " " + alternative.Text
		}
		clamp := func(offset int) int { return max(0, min(offset, len(trimmed.Value))) }
		trimmed.Alternatives[index] = Alternative{clamp(start), clamp(end), alternative.Text}
	}
	return trimmed
}

// AppendShifted appends added, the alternatives of a value that starts at offset in another.
func AppendShifted(alternatives, added []Alternative, offset int) []Alternative {
	for _, alternative := range added {
		alternatives = append(alternatives, alternative.shift(offset))
	}
	return alternatives
}

// Join concatenates texts, with separator between them.
func Join(texts []Text, separator string) Text {
	var joined Text
	values, offset := make([]string, len(texts)), 0
	for index, text := range texts {
		values[index] = text.Value
		joined.Alternatives = AppendShifted(joined.Alternatives, text.Alternatives, offset)
		offset += len(text.Value) + len(separator)
	}
	joined.Value = strings.Join(values, separator)
	return joined
}

// IsWordCharacter reports whether character can be part of a word.
func IsWordCharacter(character rune) bool {
	return unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark)
}

// IsInsideWord reports whether offset lies between two word characters of value.
func IsInsideWord(value string, offset int) bool {
	previous, _ := utf8.DecodeLastRuneInString(value[:offset])
	next, _ := utf8.DecodeRuneInString(value[offset:])
	return IsWordCharacter(previous) && IsWordCharacter(next)
}

// Align returns the alternatives that turn value into other, another decoding of the same bytes. Each replaces one word if the
// two have equally many, or else one line, or else the whole value.
func Align(value, other string, budget *Budget) []Alternative {
	return appendAligned(nil, value, other, 0, "\n ", budget)
}

func appendAligned(alternatives []Alternative, value, other string, offset int, separators string, budget *Budget) []Alternative {
	switch {
	case value == other:
		return alternatives
	case separators == "" || strings.Count(value, separators[:1]) != strings.Count(other, separators[:1]):
		if !budget.Hold(AlternativeBytes) {
			return alternatives
		}
		return append(alternatives, Alternative{offset, offset + len(value), other})
	}
	for part := range strings.SplitSeq(value, separators[:1]) {
		var otherPart string
		otherPart, other, _ = strings.Cut(other, separators[:1])
		alternatives = appendAligned(alternatives, part, otherPart, offset, separators[1:], budget)
		offset += len(part) + 1
	}
	return alternatives
}
