package query

import (
	"regexp"
	"strings"
	"unicode/utf8"
)

var idOperatorPattern = regexp.MustCompile(`^(?::[\s\pZ]*|[\s\pZ]*:?)(?:!?=+|<>|[<>]=?|[≠≤≥])|^[\s\pZ]*:`)

// ReplaceIDValues returns text with replace(id), in quotes, for each id that it compares with the field id. It needs no
// valid query, so it also serves a refused one. A pattern or a numeric bound names no id, and stays as it is.
func ReplaceIDValues(text string, replace func(id string) string) string {
	r := idReplacer{lexer: lexer{text: text}, replace: replace}
	for r.skipSpace(); !r.isAtEnd(); r.skipSpace() {
		switch character := r.peekCharacter(); {
		case r.acceptIDSelector():
			r.replaceValues()
		case isQuote(character):
			if _, err := r.readQuoted(); err != nil {
				r.offset = len(text)
			}
		case isDelimiter(character) || strings.ContainsRune(minusSigns+"~", character):
			r.offset += utf8.RuneLen(character)
		default:
			r.skipWord()
		}
	}
	return r.output.String() + text[r.copiedLength:]
}

type idReplacer struct {
	lexer
	replace func(id string) string
	// output holds the result for text[:copiedLength].
	output       strings.Builder
	copiedLength int
}

// skipWord consumes a word, or its part before a term that follows a list separator.
func (r *idReplacer) skipWord() {
	for word := r.peekWord(); word != ""; {
		rest := strings.TrimLeft(word[findListSeparator(word):], listSeparators)
		r.offset += len(word) - len(rest)
		if word = rest; selectorPattern.MatchString(strings.TrimLeft(rest, minusSigns+"~")) {
			return
		}
	}
}

func (r *idReplacer) acceptIDSelector() bool {
	after := r.lexer
	name := after.readName()
	if name == "" && isQuote(after.peekCharacter()) {
		name, _ = after.readQuoted() // An unclosed quote gives no name.
	}
	if !strings.EqualFold(name, "id") {
		return false
	}
	// The parser refuses most of these operators, and a space after a colon. The refusal is audited.
	operator := idOperatorPattern.FindString(after.getRest())
	after.offset += len(operator)
	after.skipSpace()
	if isBound := strings.ContainsAny(operator, "<>≤≥") && !strings.Contains(operator, "<>"); operator == "" || isBound && formatNumber(after.peekWord()) != "" {
		return false
	}
	r.lexer = after
	return true
}

// replaceValues consumes one value, a list of values or a group. It stops early at any other syntax.
func (r *idReplacer) replaceValues() {
	for depth := 0; ; r.skipSpace() {
		switch {
		case r.accept("~"):
			continue
		case r.accept("("):
			depth++
		case depth > 0 && r.accept(")"):
			depth--
		case depth > 0 && (r.hasKeyword("OR") || r.hasKeyword("AND") || r.hasKeyword("NOT")):
			r.offset += len(r.peekWord())
		case depth > 0 && strings.ContainsRune(listSeparators+minusSigns, r.peekCharacter()) && formatNumber(r.peekWord()) == "":
			r.offset += utf8.RuneLen(r.peekCharacter())
		case r.acceptRegexOpener():
			if _, err := r.readRegexArgument(); err != nil {
				return
			}
			depth++ // The opener has a parenthesis.
		case !r.replaceValue():
			return
		case depth == 0 && r.acceptListSeparator():
			continue
		}
		if depth == 0 {
			return
		}
	}
}

func (r *idReplacer) acceptListSeparator() bool {
	after := parser{lexer: r.lexer}
	hasValue := after.acceptListSeparator()
	r.lexer = after.lexer
	return hasValue
}

// replaceValue reports whether it has consumed a value.
func (r *idReplacer) replaceValue() bool {
	start, id := r.offset, r.peekWord()
	id = id[:findListSeparator(id)]
	if isQuote(r.peekCharacter()) {
		var err error
		if id, err = r.readQuoted(); err != nil { // The rest of the text is the id.
			_, quoteBytes := utf8.DecodeRuneInString(r.text[start:])
			id, r.offset = r.text[start+quoteBytes:], len(r.text)
		}
	} else if r.offset += len(id); id == "" {
		return false
	} else if strings.ContainsAny(id, "*?") {
		return true
	}
	if !r.accept("*") {
		r.output.WriteString(r.text[r.copiedLength:start] + QuoteValue(r.replace(id)))
		r.copiedLength = r.offset
	}
	return true
}
