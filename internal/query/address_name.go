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

// precedesFullName reports whether the address of entry spells a name of two or more words that starts after the first word, and nothing
// shows that the first word belongs to that name.
func precedesFullName(entry []listToken) bool {
	if len(entry) <= 3 || entry[1].class != classCapitalized || entry[2].class != classCapitalized {
		return false
	}
	word, givenName := splitWords(entry[0].value)[0], strings.ToLower(entry[1].value)
	localPart, domain, _ := strings.Cut(strings.ToLower(entry[len(entry)-1].value), "@")
	if strings.HasSuffix(entry[0].value, ".") || word == getInitial(word) || slices.Contains(namePrefixes, fold.RemoveAccents(word)) ||
		slices.Contains(splitWords(domain), word) || strings.HasPrefix(localPart, getInitial(word)) {
		return false
	}
	localWords, surname := splitWords(localPart), strings.Join(splitWords(entry[2].value), "")
	fullNames := []string{givenName + surname, getInitial(givenName) + surname, surname + getInitial(givenName)}
	return slices.Contains(localWords, givenName) || slices.Contains(fullNames, strings.TrimRight(strings.Join(localWords, ""), "0123456789"))
}

func getInitial(word string) string {
	_, length := utf8.DecodeRuneInString(word)
	return word[:length]
}
