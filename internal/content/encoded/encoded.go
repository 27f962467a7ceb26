// Package encoded finds the other readings of a plain text: what its escapes, inline markup, rewritten links and record syntax
// may stand for. Any format can hold these, and none says so reliably. Each is only an alternative, so a wrong guess hides no word.
package encoded

import (
	"math"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// maxDepth bounds the nested encodings. Each mail filter that rewrites a link adds one, as does each JSON string around another.
const maxDepth = 6

const (
	// maxAlternativeCount bounds the memory of one call, to about 5 MB. It is four times what the matcher accepts in a window,
	// since most alternatives of a dense text are deleted as separators or repeats.
	maxAlternativeCount = 48_000
	// maxLayerBytes bounds the decoded copies of a text.
	maxLayerBytes = 8 << 20
	// maxStepCount bounds the time of one call. A step is a line, or a place where an encoding may start.
	maxStepCount = 256 << 10
)

// FindAlternatives returns the alternatives of text, which may be any part of a longer one. They are sorted. Beyond a limit it returns
// only the result of reading.Unlisted.
func FindAlternatives(text string) []reading.Alternative {
	return findWithinLimits(text, limits{alternativeCount: maxAlternativeCount, layerBytes: maxLayerBytes, stepCount: maxStepCount})
}

// convertLineEnds replaces the line ends of classic Mac OS.
func convertLineEnds(text string) string {
	if strings.Contains(text, "\n") {
		return text
	}
	return strings.ReplaceAll(text, "\r", "\n")
}

func findWithinLimits(text string, remaining limits) []reading.Alternative {
	text = convertLineEnds(text)
	alternatives := findAlternatives(text, 0, &remaining)
	if remaining.isExceeded() {
		return []reading.Alternative{reading.Unlisted()}
	}
	// Most escapes of JSON inside JSON only replace one separator with another.
	return slices.DeleteFunc(alternatives, func(a reading.Alternative) bool {
		return isSeparator(text[a.Start:a.End]) && isSeparator(a.Text)
	})
}

func isSeparator(text string) bool {
	return text != "" && !strings.ContainsFunc(text, func(character rune) bool {
		return character >= utf8.RuneSelf || character == '\n' || reading.IsWordCharacter(character)
	})
}

// NewText returns text with all its alternatives. It has no limit, so it does not suit untrusted text.
func NewText(text string) reading.Text {
	return reading.Text{Value: text, Alternatives: findWithinLimits(text, limits{math.MaxInt, math.MaxInt, math.MaxInt})}
}

// limits holds what remains for the layers of one text.
type limits struct{ alternativeCount, layerBytes, stepCount int }

func (l *limits) isExceeded() bool { return l.alternativeCount|l.layerBytes|l.stepCount < 0 }

// takeStep reports whether the scan may continue.
func (l *limits) takeStep() bool {
	l.stepCount--
	return !l.isExceeded()
}

// scanner collects the alternatives of one layer of encoding.
type scanner struct {
	text    string
	isASCII bool
	limits  *limits
	// decodings are applied to get the next layer. Of those that overlap, the first counts. variants are not applied.
	decodings, variants []reading.Alternative
	letterDelimiters    []rune
}

func (s *scanner) addDecoding(start, end int, text string) {
	if s.limits.alternativeCount--; !s.limits.isExceeded() {
		s.decodings = append(s.decodings, reading.Alternative{Start: start, End: end, Text: text})
	}
}

func (s *scanner) addVariant(start, end int, text string) {
	if s.limits.alternativeCount--; !s.limits.isExceeded() {
		s.variants = append(s.variants, reading.Alternative{Start: start, End: end, Text: text})
	}
}

func findAlternatives(text string, depth int, remaining *limits) []reading.Alternative {
	s := scanner{text: text, limits: remaining, isASCII: countCharacters(text) == len(text) && utf8.ValidString(text)}
	s.scanEscapes()
	s.scanLinks()
	s.scanRecords()
	s.scanInterruptions()
	if depth == 0 { // A raw screen could not follow these below another encoding.
		s.scanUndeclaredEncodings()
		s.scanTables()
	}
	s.scanSplitStrings()
	if depth > 0 && !s.isASCII {
		s.scanCharacterPairs()
	}
	if len(s.decodings) > 0 {
		remaining.layerBytes -= len(text)
	}
	if remaining.isExceeded() {
		return nil
	}
	alternatives := slices.Concat(s.decodings, s.variants)
	if len(s.decodings) > 0 && depth < maxDepth {
		next := applyDecodings(text, s.decodings)
		for _, inner := range findAlternatives(next.text, depth+1, remaining) {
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
