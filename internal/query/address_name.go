package query

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// namePrefixes lists, without accents, the words that often precede the part of a display name that its address spells: titles, the tags of
// directories, and the first halves of double given names. Any other word in that position may be a search term.
var namePrefixes = strings.Fields(`
	capt col dame doctor dott dr dra frau herr hon ing judge lady lord lt madame mag miss mme monsieur mr mrs ms mx prof professor rev sgt sir sr sra
	ext extern external
	abdul ali amy ana ann anna anne antonio barbara betty carl carlos carol charles david edward eleanor elizabeth emma eva francisco franz
	george hans heinz henry jack james jan jane jean jo joao johann johannes john jorge jose joseph juan karl klaus laura lee lisa louis luis luiz
	manuel marc margaret maria marie mark mary md michael miguel mohamed mohammad mohammed mohd muhammad paul pedro peter pierre richard robert rosa rose
	sara sarah sue susan syed thomas william`)

// precedesFullName reports whether a name of two or more words follows the first word of entry, and nothing shows that the first word
// belongs to that name.
func precedesFullName(entry []listToken) bool {
	if len(entry) <= 3 || entry[1].class != classCapitalized || entry[2].class != classCapitalized {
		return false
	}
	word, givenName := fold.RemoveAccents(splitWords(entry[0].value)[0]), fold.RemoveAccents(strings.ToLower(entry[1].value))
	localPart, domain, _ := strings.Cut(fold.RemoveAccents(strings.ToLower(entry[len(entry)-1].value)), "@")
	if strings.HasSuffix(entry[0].value, ".") || word == getInitial(word) || slices.Contains(namePrefixes, word) ||
		slices.Contains(splitWords(domain), word) || strings.HasPrefix(localPart, word) {
		return false
	}
	localWords, surname := splitWords(localPart), fold.RemoveAccents(strings.Join(splitWords(entry[2].value), ""))
	letters := strings.TrimRight(strings.Join(localWords, ""), "0123456789")
	fullNames := []string{givenName + surname, getInitial(givenName) + surname, surname + getInitial(givenName)}
	hasMiddleInitial := strings.TrimSuffix(givenName, ".") == getInitial(givenName)
	if slices.Contains(localWords, givenName) || slices.Contains(fullNames, letters) {
		return !hasMiddleInitial || getInitial(word) != getInitial(givenName)
	}
	return !hasMiddleInitial && !strings.HasPrefix(letters, getInitial(word)) && !strings.HasSuffix(letters, word) &&
		!strings.HasSuffix(letters, surname+getInitial(word))
}

func getInitial(word string) string {
	_, length := utf8.DecodeRuneInString(word)
	return word[:length]
}
