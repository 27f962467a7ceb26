// Package fold removes the differences between texts that a reader does not see, or that a query asks to ignore.
package fold

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

const (
	dottedCapitalI = 'İ'
	dotlessI       = 'ı'
	combiningDot   = '\u0307'
	graphemeJoiner = '\u034F'
	// firstUnspaced is the first code point of the unspacedScripts that has a letter.
	firstUnspaced = '\u0E01'
	// unspacedCommonLetters are Japanese letters that Unicode assigns to no single script.
	unspacedCommonLetters = "ーｰﾞﾟ〆〱〲〳〴〵〼"
)

var unspacedScripts = []*unicode.RangeTable{
	unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Bopomofo, unicode.Yi, unicode.Thai, unicode.Lao,
	unicode.Khmer, unicode.Myanmar, unicode.Tibetan, unicode.Tai_Le, unicode.New_Tai_Lue, unicode.Tai_Tham,
	unicode.Tai_Viet, unicode.Javanese, unicode.Balinese,
}

// IsUnspaced reports whether character belongs to a script that is written without spaces.
func IsUnspaced(character rune) bool {
	return character >= firstUnspaced && (unicode.In(character, unspacedScripts...) || strings.ContainsRune(unspacedCommonLetters, character))
}

// IsInvisible reports whether character has no glyph: a zero-width space or joiner, a soft hyphen, a direction mark.
func IsInvisible(character rune) bool {
	// No format character lies in ASCII, or in this range, which holds the scripts of East Asia.
	if character < utf8.RuneSelf || (character > '\u206F' && character < '\uFEFF') {
		return false
	}
	return character == graphemeJoiner || unicode.Is(unicode.Cf, character)
}

// IsTurkishI reports whether character is İ or ı, which case folding keeps apart from i.
func IsTurkishI(character rune) bool { return character == dottedCapitalI || character == dotlessI }

// Repair returns text as a reader sees its words: without invisible characters, without a line break between two
// characters of unspaced scripts, and with i for İ and ı. If that changes nothing, isChanged is false and repaired
// is empty. repaired reuses the storage of buffer.
func Repair(buffer, text []byte) (repaired []byte, isChanged bool) {
	repaired = buffer[:0]
	copied, previous := 0, ' '
	for index := 0; index < len(text); {
		character, length := rune(text[index]), 1
		if character >= utf8.RuneSelf {
			character, length = utf8.DecodeRune(text[index:])
		}
		removedLength := 0
		switch {
		case character < utf8.RuneSelf:
			if character <= ' ' && previous >= firstUnspaced {
				removedLength = measureLineWrap(previous, text[index:])
			}
		case IsTurkishI(character) || IsInvisible(character) || (character == combiningDot && previous|0x20 == 'i'):
			removedLength = length
		}
		if removedLength == 0 {
			previous = character
			index += length
			continue
		}
		repaired = append(repaired, text[copied:index]...)
		if IsTurkishI(character) {
			repaired = append(repaired, 'i')
			previous = 'i'
		}
		index += removedLength
		copied = index
	}
	if copied == 0 {
		return repaired, false
	}
	return append(repaired, text[copied:]...), true
}

// measureLineWrap returns the length of the line break at the start of text, with the indentation and the quote
// markers after it, if it separates two characters of unspaced scripts. Otherwise it returns 0.
func measureLineWrap(previous rune, text []byte) int {
	length, lineBreakCount := 0, 0
	for ; length < len(text); length++ {
		if current := text[length]; current == '\n' {
			lineBreakCount++
		} else if current != ' ' && current != '\t' && current != '\r' && (current != '>' || lineBreakCount == 0) {
			break
		}
	}
	if next, _ := utf8.DecodeRune(text[length:]); lineBreakCount != 1 || !IsUnspaced(previous) || !IsUnspaced(next) {
		return 0
	}
	return length
}

// plainLetters maps the lower-case letters that Unicode does not decompose to their spelling without a diacritic.
var plainLetters = map[rune]string{
	'ø': "o", 'ł': "l", 'đ': "d", 'ð': "d", 'ħ': "h", 'ŧ': "t", 'ı': "i", 'æ': "ae", 'œ': "oe", 'þ': "th", '\u0640': "",
}

// RemoveAccents returns a case-folded character without its diacritics, and a letter or digit in its compatibility
// form, such as a for the full-width ａ. The marks of scripts in which they are letters, such as Devanagari, stay.
func RemoveAccents(folded string) string {
	form := norm.NFD
	if first, _ := utf8.DecodeRuneInString(folded); unicode.IsLetter(first) || unicode.IsDigit(first) {
		form = norm.NFKD
	}
	var builder strings.Builder
	for _, character := range form.String(folded) {
		if plain, ok := plainLetters[character]; ok {
			builder.WriteString(plain)
		} else if !isAccent(character) {
			builder.WriteRune(character)
		}
	}
	return norm.NFC.String(builder.String())
}

// isAccent accepts the marks of Latin, Greek and Cyrillic, and the optional vowel points of Hebrew and Arabic.
func isAccent(character rune) bool {
	const firstIndic, firstSupplement, lastSupplement = '\u0900', '\u1DC0', '\u1DFF'
	return unicode.Is(unicode.Mn, character) && (character < firstIndic || (character >= firstSupplement && character <= lastSupplement))
}
