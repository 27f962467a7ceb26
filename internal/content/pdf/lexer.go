package pdf

import (
	"bytes"
	"strconv"
	"strings"
)

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	tokenOperator
	tokenNumber
	tokenName
	tokenString
	// tokenDelimiter is a bracket of an array, a dictionary or a procedure.
	tokenDelimiter
)

// token is one token of a content stream or a CMap. text is decoded, and may refer to the lexer's input.
type token struct {
	kind   tokenKind
	text   []byte
	number float64
}

type characterClass uint8

const (
	classRegular characterClass = iota
	classSpace
	classDelimiter
)

var classByCharacter = [256]characterClass{
	0: classSpace, '\t': classSpace, '\n': classSpace, '\f': classSpace, '\r': classSpace, ' ': classSpace,
	'(': classDelimiter, ')': classDelimiter, '<': classDelimiter, '>': classDelimiter, '[': classDelimiter,
	']': classDelimiter, '{': classDelimiter, '}': classDelimiter, '/': classDelimiter, '%': classDelimiter,
}

// lexer splits the syntax of 7.2 into tokens. It accepts any input.
type lexer struct{ rest []byte }

func (l *lexer) readToken() token {
	for len(l.rest) > 0 {
		switch first := l.rest[0]; {
		case classByCharacter[first] == classSpace:
			l.rest = l.rest[1:]
		case classByCharacter[first] == classRegular:
			word := l.readWord()
			if number, isNumber := parseNumber(word); isNumber {
				return token{kind: tokenNumber, number: number}
			}
			return token{kind: tokenOperator, text: word}
		case first == '%':
			for len(l.rest) > 0 && l.rest[0] != '\n' && l.rest[0] != '\r' {
				l.rest = l.rest[1:]
			}
		case first == '/':
			l.rest = l.rest[1:]
			return token{kind: tokenName, text: unescapeName(l.readWord())}
		case first == '(':
			return token{kind: tokenString, text: l.readLiteral()}
		case bytes.HasPrefix(l.rest, []byte("<<")):
			return token{kind: tokenDelimiter, text: l.take(2)}
		case first == '<':
			return token{kind: tokenString, text: l.readHexadecimal()}
		default:
			return token{kind: tokenDelimiter, text: l.take(1)}
		}
	}
	return token{}
}

func (l *lexer) take(length int) (taken []byte) {
	taken = l.rest[:length]
	l.rest = l.rest[length:]
	return taken
}

func (l *lexer) readWord() []byte {
	length := 0
	for length < len(l.rest) && classByCharacter[l.rest[length]] == classRegular {
		length++
	}
	return l.take(length)
}

// parseNumber accepts the repeated signs that some writers produce, as viewers do.
func parseNumber(word []byte) (float64, bool) {
	value, divisor, sign, hasPoint := 0.0, 1.0, 1.0, false
	for index, character := range word {
		switch {
		case character >= '0' && character <= '9':
			value = 10*value + float64(character-'0')
			if hasPoint {
				divisor *= 10
			}
		case character == '.':
			hasPoint = true
		case character == '-' && index == 0:
			sign = -1
		case character != '-' && character != '+':
			return 0, false
		}
	}
	return sign * value / divisor, true
}

func unescapeName(name []byte) []byte {
	if bytes.IndexByte(name, '#') < 0 {
		return name
	}
	var decoded []byte
	for index := 0; index < len(name); index++ {
		value, err := strconv.ParseUint(string(name[index+1:min(index+3, len(name))]), 16, 8)
		if name[index] == '#' && err == nil {
			decoded, index = append(decoded, byte(value)), index+2
		} else {
			decoded = append(decoded, name[index])
		}
	}
	return decoded
}

func (l *lexer) readLiteral() []byte {
	hasEscape := false
	for index, depth := 0, 0; index < len(l.rest); index++ {
		switch l.rest[index] {
		case '\\':
			hasEscape = true
			index++
		case '(':
			depth++
		case ')':
			depth--
			if depth > 0 {
				continue
			}
			literal := l.take(index + 1)[1:index]
			if hasEscape {
				return unescapeLiteral(literal)
			}
			return literal
		}
	}
	return l.take(len(l.rest))[1:]
}

// unescapeLiteral requires that no backslash ends literal.
func unescapeLiteral(literal []byte) []byte {
	isOctal := func(index int) bool { return index < len(literal) && literal[index] >= '0' && literal[index] <= '7' }
	decoded := make([]byte, 0, len(literal))
	for index := 0; index < len(literal); index++ {
		if literal[index] != '\\' {
			decoded = append(decoded, literal[index])
			continue
		}
		index++
		switch character, control := literal[index], strings.IndexByte("nrtbf", literal[index]); {
		case isOctal(index):
			value := character - '0'
			for end := index + 2; index < end && isOctal(index+1); index++ {
				value = value<<3 | (literal[index+1] - '0')
			}
			decoded = append(decoded, value)
		case control >= 0:
			decoded = append(decoded, "\n\r\t\b\f"[control])
		case bytes.HasPrefix(literal[index:], []byte("\r\n")):
			index++
		case character != '\r' && character != '\n':
			decoded = append(decoded, character)
		}
	}
	return decoded
}

func (l *lexer) readHexadecimal() []byte {
	var digits []byte
	digits, l.rest, _ = bytes.Cut(l.rest[1:], []byte(">"))
	decoded, isLow := make([]byte, 0, (len(digits)+1)/2), false
	for _, digit := range digits {
		switch letter := digit | 0x20; {
		case digit >= '0' && digit <= '9':
			digit -= '0'
		case letter >= 'a' && letter <= 'f':
			digit = letter - 'a' + 10
		default:
			continue
		}
		if isLow {
			decoded[len(decoded)-1] |= digit
		} else {
			decoded = append(decoded, digit<<4)
		}
		isLow = !isLow
	}
	return decoded
}

// skipImageData skips the data of an inline image, which has no declared length. It ends at the first EI that white
// space and then only text follow.
func (l *lexer) skipImageData() {
	const lookaheadBytes = 12
	for isFound := true; isFound; {
		_, l.rest, isFound = bytes.Cut(l.rest, []byte("EI"))
		next := l.rest[:min(len(l.rest), lookaheadBytes)]
		isBinary := bytes.ContainsFunc(next, func(character rune) bool {
			return character > '~' || character < '\t' || (character > '\r' && character < ' ')
		})
		if len(next) > 0 && classByCharacter[next[0]] == classSpace && !isBinary {
			return
		}
	}
}
