package spelling

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// ListSpellings returns the strings of p, with ASCII letters in lower case. It returns nil if there are more than
// maxCount.
func (p Pattern) ListSpellings(maxCount int) []string {
	if p == nil {
		return nil
	}
	spellings := []string{""}
	for _, segment := range p {
		if len(spellings)*len(segment) > maxCount {
			return nil
		}
		extended := make([]string, 0, len(spellings)*len(segment))
		for _, spelling := range spellings {
			for _, alternative := range segment {
				extended = append(extended, spelling+alternative)
			}
		}
		spellings = extended
	}
	return spellings
}

// ComputeMaxBytes returns the length of the longest string of p.
func (p Pattern) ComputeMaxBytes() int {
	total := 0
	for _, segment := range p {
		total += len(slices.MaxFunc(segment, func(a, b string) int { return len(a) - len(b) }))
	}
	return total
}

// FormatRegexp returns p as a case-sensitive regular expression without anchors, in the syntax that PostgreSQL,
// Lucene and Go share.
func (p Pattern) FormatRegexp() string {
	var expression strings.Builder
	for _, segment := range p {
		var singleCharacters, branches []string
		for _, alternative := range segment {
			if utf8.RuneCountInString(alternative) == 1 {
				singleCharacters = append(singleCharacters, alternative)
				continue
			}
			var branch strings.Builder
			for _, character := range alternative {
				branch.WriteString(formatClass(string(character)))
			}
			branches = append(branches, branch.String())
		}
		if singleCharacters != nil {
			branches = append(branches, formatClass(strings.Join(singleCharacters, "")))
		}
		if len(branches) == 1 {
			expression.WriteString(branches[0])
		} else {
			expression.WriteString("(" + strings.Join(branches, "|") + ")")
		}
	}
	return expression.String()
}

// formatClass returns an expression for any one of characters.
func formatClass(characters string) string {
	class := []rune{'['}
	for _, character := range characters {
		switch {
		case character >= utf8.RuneSelf || unicode.IsDigit(character):
			class = append(class, character)
		case unicode.IsLetter(character):
			class = append(class, character, unicode.ToUpper(character))
		default:
			class = append(class, '\\', character)
		}
	}
	return string(class) + "]"
}

// FormatPhraseRegexp returns an expression that is found in every value that has words next to each other, unless
// that value holds one of the IrregularCharacters. It uses the anchors ^ and $, which Lucene lacks. Unless skippedStart
// is empty, any text that starts with that expression may also stand between two words.
func FormatPhraseRegexp(words []Word, skippedStart string) string {
	const separator = "[^0-9A-Za-z]"
	gap := separator + "*"
	if skippedStart != "" {
		gap += "(" + skippedStart + ".*" + separator + ")?"
	}
	var expression strings.Builder
	for index, word := range words {
		switch {
		case index > 0:
			expression.WriteString(gap)
		case word.HasStartBoundary:
			expression.WriteString("(^|" + separator + ")")
		}
		if word.Pattern == nil {
			expression.WriteString(".*")
		}
		expression.WriteString(word.Pattern.FormatRegexp())
		if index == len(words)-1 && word.HasEndBoundary {
			expression.WriteString("($|" + separator + ")")
		}
	}
	return expression.String()
}
