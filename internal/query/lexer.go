package query

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// The sets of characters that editors and keyboards substitute for the ASCII ones.
const (
	doubleQuotes = "\"“”„‟＂"
	guillemets   = "«»"
	singleQuotes = "'‘’‚`"
	minusSigns   = "-‐‑–—−"
)

// comparisons lists the operators that may follow a field name, each before its prefixes.
var comparisons = []struct {
	symbol   string
	operator Operator
}{
	{"<=", OpLessOrEqual}, {">=", OpGreaterOrEqual}, {"≤", OpLessOrEqual}, {"≥", OpGreaterOrEqual},
	{"<", OpLess}, {">", OpGreater}, {"==", OpEqual}, {"=", OpEqual},
}

// lexer reads tokens on demand, because what ends a token depends on the context: a colon ends a field name but
// not a value.
type lexer struct {
	text   string
	offset int
}

// isSpace includes the invisible characters that come with pasted text: the byte order mark, the zero-width space
// and the direction marks.
func isSpace(character rune) bool {
	if character < utf8.RuneSelf {
		return character == ' ' || (character >= '\t' && character <= '\r')
	}
	return unicode.IsSpace(character) || character == '\uFEFF' || character == '\u200B' || unicode.Is(unicode.Bidi_Control, character)
}

func isQuote(character rune) bool {
	return character == '"' || (character >= utf8.RuneSelf && strings.ContainsRune(doubleQuotes+guillemets, character))
}

func isDelimiter(character rune) bool {
	return isSpace(character) || character == '(' || character == ')' || isQuote(character)
}

func (l *lexer) getRest() string { return l.text[l.offset:] }

func (l *lexer) isAtEnd() bool { return l.offset == len(l.text) }

func (l *lexer) fail(offset int, format string, arguments ...any) error {
	return newError(l.text, offset, format, arguments...)
}

// peekCharacter returns a space at the end of the text.
func (l *lexer) peekCharacter() rune {
	for _, character := range l.getRest() {
		return character
	}
	return ' '
}

// peekWord returns the text up to the next delimiter.
func (l *lexer) peekWord() string {
	rest := l.getRest()
	for index, character := range rest {
		if isDelimiter(character) {
			return rest[:index]
		}
	}
	return rest
}

func (l *lexer) skipSpace() {
	for !l.isAtEnd() && isSpace(l.peekCharacter()) {
		l.offset += utf8.RuneLen(l.peekCharacter())
	}
}

// accept consumes prefix if the text continues with it.
func (l *lexer) accept(prefix string) bool {
	if !strings.HasPrefix(l.getRest(), prefix) {
		return false
	}
	l.offset += len(prefix)
	return true
}

// hasKeyword reports whether the text continues with keyword as a whole word.
func (l *lexer) hasKeyword(keyword string) bool {
	return strings.HasPrefix(l.getRest(), keyword) && l.peekWord() == keyword
}

// acceptComparison consumes a comparison operator and the space around it.
func (l *lexer) acceptComparison() (Operator, bool) {
	start := l.offset
	l.skipSpace()
	if strings.ContainsRune("<>=≤≥", l.peekCharacter()) {
		for _, comparison := range comparisons {
			if l.accept(comparison.symbol) {
				l.skipSpace()
				return comparison.operator, true
			}
		}
	}
	l.offset = start
	return OpEqual, false
}

// readName consumes the longest prefix that has the form of an unquoted field name, which may be empty.
func (l *lexer) readName() string {
	rest := l.getRest()
	for index, character := range rest {
		if !isNameCharacter(character, index == 0) {
			rest = rest[:index]
			break
		}
	}
	l.offset += len(rest)
	return rest
}

func isNameCharacter(character rune, isFirst bool) bool {
	if unicode.IsLetter(character) || character == '_' {
		return true
	}
	if isFirst {
		return character == '@'
	}
	return character == '.' || character == '-' || unicode.IsDigit(character) || (character >= utf8.RuneSelf && unicode.IsMark(character))
}

// readQuoted consumes a quoted string. A backslash escapes a quote or a backslash, and is literal elsewhere.
func (l *lexer) readQuoted() (string, error) {
	opener := l.peekCharacter()
	closers := doubleQuotes
	if strings.ContainsRune(guillemets, opener) {
		closers = guillemets
	}
	var unescaped []byte
	start := l.offset + utf8.RuneLen(opener)
	for index := start; index < len(l.text); {
		character, length := utf8.DecodeRuneInString(l.text[index:])
		if isQuote(character) && strings.ContainsRune(closers, character) {
			l.offset = index + length
			return string(unescaped) + l.text[start:index], nil
		}
		if character == '\\' {
			if next, nextLength := utf8.DecodeRuneInString(l.text[index+1:]); next == '\\' || isQuote(next) {
				unescaped = append(unescaped, l.text[start:index]...)
				start = index + 1
				length += nextLength
			}
		}
		index += length
	}
	return "", l.fail(l.offset, "unclosed quote")
}
