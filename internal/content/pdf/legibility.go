package pdf

import (
	"strings"
	"unicode"
)

// legibility decides whether the characters of a font are those that its glyphs show. A subset font may number its
// glyphs freely and still declare a standard encoding, so no entry of the file reveals a wrong mapping. Its output does.
type legibility struct {
	// firstCharacters holds the first distinct characters of the font.
	firstCharacters []rune
	// pairCount counts the pairs of different adjacent characters inside words, and oddPairCount those that text rarely has.
	pairCount, oddPairCount int
	// isPaired holds the characters of those pairs.
	isPaired [unicode.MaxLatin1 + 1]bool
}

const (
	// A writer that numbers glyphs in the order of their first use starts at the first printable code.
	sequentialPrefix = `!"#`
	// A font with fewer characters may be used only for symbols.
	minCharacterCount = 8
	// maxOddPercent lies between source code and formulas on one side, and text with permuted characters on the other.
	maxOddPercent = 40
)

// addCharacter records current. previous is the character before it in the same word and font, or 0.
func (l *legibility) addCharacter(previous, current rune) {
	if len(l.firstCharacters) < len(sequentialPrefix) && !strings.ContainsRune(string(l.firstCharacters), current) {
		l.firstCharacters = append(l.firstCharacters, current)
	}
	// Beyond the single-byte encodings, a character comes from an explicit mapping.
	if previous == 0 || previous == current || max(previous, current) > unicode.MaxLatin1 {
		return
	}
	l.isPaired[uint8(previous)], l.isPaired[uint8(current)] = true, true
	l.pairCount++
	if isLowerASCII := uint32(previous-'a') < 26 && uint32(current-'a') < 26; !isLowerASCII && isOddPair(previous, current) {
		l.oddPairCount++
	}
}

func (l *legibility) isLegible() bool {
	characterCount := 0
	for _, isPaired := range l.isPaired {
		if isPaired {
			characterCount++
		}
	}
	return string(l.firstCharacters) != sequentialPrefix && (characterCount < minCharacterCount || 100*l.oddPairCount <= maxOddPercent*l.pairCount)
}

func isOddPair(first, second rune) bool {
	const opening, closing = `{<\=("'[-/.,:@_$£§#+«¿¡`, `{}>\=()"']-/.,:@_;!?%»°`
	isFirstAlphanumeric := unicode.IsLetter(first) || unicode.IsDigit(first)
	isSecondAlphanumeric := unicode.IsLetter(second) || unicode.IsDigit(second)
	switch {
	case unicode.IsLetter(first) && unicode.IsLetter(second):
		// Cyrillic or Greek that is declared as Latin has only accented letters.
		return (unicode.IsLower(first) && unicode.IsUpper(second)) || min(first, second) > unicode.MaxASCII
	case isFirstAlphanumeric && isSecondAlphanumeric:
		return false
	case isFirstAlphanumeric:
		return !strings.ContainsRune(closing, second)
	case isSecondAlphanumeric:
		return !strings.ContainsRune(opening, first)
	default:
		return true
	}
}
