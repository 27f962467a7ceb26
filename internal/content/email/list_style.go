package email

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// listStyle is the evidence in an address field that its commas separate a surname from a given name.
type listStyle uint8

const (
	listWithoutSemicolons listStyle = iota
	listWithSemicolons
	// listOfInvertedNames has semicolons, and an entry such as "Weiss, Erin" or one comma in each of several entries.
	listOfInvertedNames
)

// surnameParticles lists the words that are part of the surname after them.
var surnameParticles = strings.Fields("da das de del della den der di dos du el la le ten ter van von zu")

func detectListStyle(tokens []string) listStyle {
	if !slices.Contains(tokens, ";") || slices.Contains(tokens, ":") {
		return listWithoutSemicolons
	}
	entryCount, pairCount := 0, 0
	for len(tokens) > 0 {
		var entry []string
		entry, tokens = cutTokens(tokens, ";")
		entryCount++
		surname, givenName := cutTokens(entry, ",")
		if len(givenName) == 0 || slices.Contains(givenName, ",") || strings.Contains(strings.Join(surname, ""), "@") {
			continue
		}
		if countNameWords(surname) == 1 {
			return listOfInvertedNames
		}
		pairCount++
	}
	if pairCount > 1 && pairCount == entryCount {
		return listOfInvertedNames
	}
	return listWithSemicolons
}

// cutTokens splits tokens at the first separator. Without one, after is nil.
func cutTokens(tokens []string, separator string) (before, after []string) {
	if index := slices.Index(tokens, separator); index >= 0 {
		return tokens[:index], tokens[index+1:]
	}
	return tokens, nil
}

// countNameWords does not count initials, abbreviations and surnameParticles.
func countNameWords(tokens []string) (wordCount int) {
	for word := range strings.FieldsSeq(strings.Join(tokens, "")) {
		if utf8.RuneCountInString(word) > 1 && !strings.HasSuffix(word, ".") && !slices.Contains(surnameParticles, strings.ToLower(word)) {
			wordCount++
		}
	}
	return wordCount
}

// isInvertedName reports whether the tokens before and after a comma, which have no address, are the surname and the given name of one person.
func (s listStyle) isInvertedName(before, after []string) bool {
	words := strings.Fields(strings.Join(before, ""))
	switch {
	case len(words) <= 1:
		return true
	case s == listWithoutSemicolons || slices.Contains(before, ",") || len(words[0]) == 2 && words[0][1] == '.':
		return false
	default:
		return s == listOfInvertedNames || countNameWords(before) == 1 || countNameWords(after) <= 1
	}
}
