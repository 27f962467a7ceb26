package spelling

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query/markup"
)

// ListCharacters returns the sorted characters with which a lenient text can spell segment, an element of a Pattern, or a part of it.
func ListCharacters(segment []string) []rune {
	characters := []rune(strings.Join(segment, ""))
	for _, character := range characters {
		if character < utf8.RuneSelf {
			characters = append(characters, unicode.ToUpper(character))
		}
		if character == 'i' {
			characters = append(characters, 'İ', 'ı')
		}
	}
	slices.Sort(characters)
	return slices.Compact(characters)
}

// ListReferences returns the names and the codes of the character references to ListCharacters(segment).
func ListReferences(segment []string) (names []string, codes []rune) {
	for _, character := range ListCharacters(segment) {
		characterNames, characterCodes := markup.ListReferences(character)
		names, codes = append(names, characterNames...), append(codes, characterCodes...)
	}
	return names, codes
}
