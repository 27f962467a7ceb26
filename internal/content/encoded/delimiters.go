package encoded

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	thorn = 'þ'
	// maxDelimiterCount bounds the passes over a text. A format has one or two.
	maxDelimiterCount = 8
	// latinLeadingByte starts each accented letter of Latin-1 in UTF-8.
	latinLeadingByte = "\xc3"
)

// scanControlCharacter notes a letter of any script that quotes the values on both sides of the control character at start.
func (s *scanner) scanControlCharacter(start int) int {
	s.noteLetterDelimiter(s.text[:start], s.text[start+1:])
	// In ISO 2709, which MARC uses, the code of a subfield follows the unit separator.
	if s.text[start] == 0x1f {
		s.addCodeBreak(start + 1)
	}
	return 1
}

// noteLetterDelimiter notes the first character of after if it is a letter outside ASCII with which before ends.
func (s *scanner) noteLetterDelimiter(before, after string) {
	first, _ := utf8.DecodeRuneInString(after)
	last, _ := utf8.DecodeLastRuneInString(before)
	if first == last && first >= utf8.RuneSelf && unicode.IsLetter(first) &&
		len(s.letterDelimiters) < maxDelimiterCount && !slices.Contains(s.letterDelimiters, first) {
		s.letterDelimiters = append(s.letterDelimiters, first)
	}
}

// scanLetterDelimiters adds a space in place of each letter that may delimit or quote values, as þ does in a Concordance load file.
// A letter of Latin-1 may do so if it stands on both sides of a separator of values, or of a whole line.
func (s *scanner) scanLetterDelimiters() {
	hasThorn, hasEth := false, false
	s.scanOccurrences(latinLeadingByte, func(start int) int {
		hasThorn, hasEth = hasThorn || strings.HasPrefix(s.text[start:], string(thorn)), hasEth || strings.HasPrefix(s.text[start:], "ð")
		if start > 0 && strings.IndexByte(",;|\t", s.text[start-1]) >= 0 {
			s.noteLetterDelimiter(s.text[:start-1], s.text[start:])
		}
		// Exports also delimit with these letters alone, which touch no number in a word.
		letter := s.text[start:min(len(s.text), start+len("Ç"))]
		if strings.ContainsAny(letter, "ÇÞýÿ") && (isDigitAt(s.text, start-1) || isDigitAt(s.text, start+len(letter))) {
			s.noteLetterDelimiter(letter, letter)
		}
		return 0
	})
	for line := range strings.Lines(s.text) {
		if strings.HasPrefix(line, latinLeadingByte) {
			s.noteLetterDelimiter(trimLineBreak(line), line)
		}
	}
	// Only Icelandic spells with þ, and also with ð.
	if hasThorn && !hasEth && !slices.Contains(s.letterDelimiters, thorn) {
		s.letterDelimiters = append(s.letterDelimiters, thorn)
	}
	for _, letter := range s.letterDelimiters {
		s.scanOccurrences(string(letter), func(start int) int {
			s.addVariant(start, start+utf8.RuneLen(letter), " ")
			return 0
		})
	}
}
