package query

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// Nothing tells Kickback Dana <dana@example.com> from Weiss Dana <dana@example.com>. The text of a token keeps such a name, in quotes,
// so that every page of the search can say that it was not searched for.

var storedAddressPattern = regexp.MustCompile(`^ <([^\s<>]+)>`)

// findUncertainName returns the display name of entry, the first of a list, unless something shows that its first word is no search term.
func findUncertainName(text string, before, entry []listToken) string {
	first, address := entry[0], entry[len(entry)-1]
	words := splitWords(first.value)
	if address.class != classAngleAddress || !isAnyClass(first.class, "UW") || len(words) == 0 || entry[1].class == ',' {
		return ""
	}
	if len(before) > 0 && before[len(before)-1].class == '(' {
		before = before[:len(before)-1]
	}
	followsField := len(before) > 0 && isAnyClass(before[len(before)-1].class, "FO")
	localPart, _, _ := strings.Cut(fold.RemoveAccents(strings.ToLower(address.value)), "@")
	word := fold.RemoveAccents(words[0])
	if followsField || slices.Contains(splitWords(localPart), word) || slices.Contains(namePrefixes, word) {
		return ""
	}
	return strings.Join(strings.FieldsFunc(text[first.start:address.start], func(character rune) bool {
		return isSpace(character) || isQuote(character) || character == '\\'
	}), " ")
}

// addDisplayName returns values, a list of addresses, with name before the first.
func addDisplayName(values, name string) string {
	if name == "" {
		return values
	}
	end := strings.IndexAny(values+" ", ", ")
	return `"` + name + `" <` + values[:end] + ">" + values[end:]
}

// removeDisplayNames returns text, which is in Grammar5, in Grammar4, and a note on each name that it had.
func (g Grammar) removeDisplayNames(text string) (plainText string, notes []string) {
	var builder strings.Builder
	for l := (lexer{text: text}); !l.isAtEnd(); {
		start := l.offset
		if !isQuote(l.peekCharacter()) {
			l.offset = len(text) - len(strings.TrimLeftFunc(l.getRest(), func(character rune) bool { return !isQuote(character) }))
		} else if g >= Grammar6 && l.followsRegexOpener() {
			if _, err := l.readRegexArgument(); err != nil {
				return text, nil
			}
		} else if name, err := l.readQuoted(); err != nil {
			return text, nil // The parser reports it.
		} else if groups := storedAddressPattern.FindStringSubmatch(l.getRest()); groups != nil {
			l.offset += len(groups[0])
			builder.WriteString(groups[1])
			notes = append(notes, fmt.Sprintf("%q is read as the name of %s, and is not searched for; write AND after a search term", name, groups[1]))
			continue
		}
		builder.WriteString(text[start:l.offset])
	}
	return builder.String(), notes
}
