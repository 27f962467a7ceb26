// Package encoded finds the other readings of a plain text: what its escapes, inline markup, rewritten links and record syntax
// may stand for. Any format can hold these, and none says so reliably. Each is only an alternative, so a wrong guess hides no word.
package encoded

import (
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// maxDepth bounds the nested encodings. Each mail filter that rewrites a link adds one, as does each JSON string around another.
const maxDepth = 6

// FindAlternatives returns the alternatives of text, which may be any part of a longer one. They are sorted.
func FindAlternatives(text string) []reading.Alternative {
	if !strings.Contains(text, "\n") {
		text = strings.ReplaceAll(text, "\r", "\n") // These are the line ends of classic Mac OS.
	}
	// Most escapes of JSON inside JSON only replace one separator with another.
	return slices.DeleteFunc(findAlternatives(text, 0), func(a reading.Alternative) bool {
		return isSeparator(text[a.Start:a.End]) && isSeparator(a.Text)
	})
}

func isSeparator(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(character rune) bool {
		return character >= utf8.RuneSelf || character == '\n' || reading.IsWordCharacter(character)
	})
}

// NewText returns text with its alternatives.
func NewText(text string) reading.Text {
	return reading.Text{Value: text, Alternatives: FindAlternatives(text)}
}

// scanner collects the alternatives of one layer of encoding.
type scanner struct {
	text    string
	isASCII bool
	// decodings are applied to get the next layer. Of those that overlap, the first counts. variants are not applied.
	decodings, variants []reading.Alternative
	letterDelimiters    []rune
}

func (s *scanner) addDecoding(start, end int, text string) {
	s.decodings = append(s.decodings, reading.Alternative{Start: start, End: end, Text: text})
}

func (s *scanner) addVariant(start, end int, text string) {
	s.variants = append(s.variants, reading.Alternative{Start: start, End: end, Text: text})
}

func findAlternatives(text string, depth int) []reading.Alternative {
	s := scanner{text: text, isASCII: countCharacters(text) == len(text) && utf8.ValidString(text)}
	s.scanEscapes()
	s.scanLinks()
	s.scanRecords()
	if depth > 0 && !s.isASCII {
		s.scanCharacterPairs()
	}
	alternatives := slices.Concat(s.decodings, s.variants)
	if len(s.decodings) > 0 && depth < maxDepth {
		next := applyDecodings(text, s.decodings)
		for _, inner := range findAlternatives(next.text, depth+1) {
			alternatives = append(alternatives, next.mapToSource(inner))
		}
	}
	return reading.Sort(alternatives)
}

// layer is a text after its decodings.
type layer struct {
	text    string
	changes []change
}

// change relates the range of one decoding to that of its result.
type change struct{ sourceStart, sourceEnd, start, end int }

func applyDecodings(source string, decodings []reading.Alternative) layer {
	slices.SortStableFunc(decodings, func(a, b reading.Alternative) int { return a.Start - b.Start })
	var text strings.Builder
	text.Grow(len(source))
	changes, copied := make([]change, 0, len(decodings)), 0
	for _, decoding := range decodings {
		if decoding.Start < copied {
			continue
		}
		text.WriteString(source[copied:decoding.Start])
		changes = append(changes, change{decoding.Start, decoding.End, text.Len(), text.Len() + len(decoding.Text)})
		text.WriteString(decoding.Text)
		copied = decoding.End
	}
	text.WriteString(source[copied:])
	return layer{text.String(), changes}
}

// mapToSource returns the alternative of the source that has the effect of inner. It grows to include each decoding that inner
// replaces in part.
func (l layer) mapToSource(inner reading.Alternative) reading.Alternative {
	mapped := inner
	// The last change that starts before inner, or is a deletion at its start.
	index := sort.Search(len(l.changes), func(index int) bool {
		return l.changes[index].start >= inner.Start && l.changes[index].end > inner.Start
	}) - 1
	if index >= 0 {
		previous := l.changes[index]
		mapped.Start = previous.sourceEnd + inner.Start - previous.end
		if inner.Start < previous.end {
			mapped.Start, mapped.Text = previous.sourceStart, l.text[previous.start:inner.Start]+mapped.Text
		}
	}
	if index = sort.Search(len(l.changes), func(index int) bool { return l.changes[index].start >= inner.End }) - 1; index >= 0 {
		last := l.changes[index]
		mapped.End = last.sourceEnd + max(0, inner.End-last.end)
		mapped.Text += l.text[inner.End:max(inner.End, last.end)]
	}
	mapped.End = max(mapped.Start, mapped.End)
	return mapped
}
