// Package wordbreak resolves positions in a text that may or may not separate two words.
//
// A superscript is such a position: "fee¹" is a word and a footnote number, but "1ˢᵗ" is one word. Both readings must
// be searchable.
package wordbreak

import (
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Marker stands at an ambiguous position. It is a Unicode noncharacter, so no text needs it.
const Marker = "\uffff"

// Resolve returns text without its markers. splitLines holds each line that has a marker inside a word once more,
// with a space at that position, and the other readings of each word with several markers. Each ends in a line feed.
func Resolve(text string) (joined, splitLines string) {
	if !strings.Contains(text, Marker) {
		return text, ""
	}
	var lines strings.Builder
	for line := range strings.SplitSeq(text, "\n") {
		if strings.Contains(line, Marker) {
			writeSplitLine(&lines, line)
		}
	}
	return strings.ReplaceAll(text, Marker, ""), lines.String()
}

// maxFragmentCount is the most fragments of one word that are combined, which bounds the output.
const maxFragmentCount = 4

// writeSplitLine writes nothing unless line has a marker inside a word.
func writeSplitLine(lines *strings.Builder, line string) {
	var split []byte
	for segment := range strings.SplitSeq(line, Marker) {
		previous, _ := utf8.DecodeLastRune(split)
		next, _ := utf8.DecodeRuneInString(segment)
		if isWordCharacter(previous) && isWordCharacter(next) {
			split = append(split, ' ')
		}
		split = append(split, segment...)
	}
	if len(split) == len(line)-len(Marker)*strings.Count(line, Marker) {
		return
	}
	lines.Write(split)
	lines.WriteByte('\n')
	isSeparator := func(character rune) bool { return !isWordCharacter(character) && string(character) != Marker }
	for word := range strings.FieldsFuncSeq(line, isSeparator) {
		if markerCount := strings.Count(word, Marker); markerCount >= 2 && markerCount <= 2*maxFragmentCount {
			writePartialJoins(lines, strings.Fields(strings.ReplaceAll(word, Marker, " ")))
		}
	}
}

// writePartialJoins writes the words that result if only some of the markers between fragments separate words.
func writePartialJoins(lines *strings.Builder, fragments []string) {
	if len(fragments) > maxFragmentCount {
		return
	}
	for length := 2; length < len(fragments); length++ {
		for start := 0; start+length <= len(fragments); start++ {
			lines.WriteString(strings.Join(fragments[start:start+length], "") + "\n")
		}
	}
}

func isWordCharacter(character rune) bool {
	return unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark)
}

// SplitFragments splits line at each marker inside a word, and removes the other markers. A character for which
// isUnspaced is true is a word of its own.
func SplitFragments(line string, isUnspaced func(rune) bool) iter.Seq[string] {
	return func(yield func(string) bool) {
		var fragment []byte
		for segment := range strings.SplitSeq(line, Marker) {
			previous, _ := utf8.DecodeLastRune(fragment)
			next, _ := utf8.DecodeRuneInString(segment)
			if isWordCharacter(previous) && isWordCharacter(next) && !isUnspaced(previous) && !isUnspaced(next) {
				if !yield(string(fragment)) {
					return
				}
				fragment = fragment[:0]
			}
			fragment = append(fragment, segment...)
		}
		yield(string(fragment))
	}
}
