package email

import "strings"

const addressSpaces = " \t\n\f\r"

// splitAddressTokens returns the matches of addressTokenPattern. It reads the usual tokens itself, ten times as fast.
func splitAddressTokens(value string) []string {
	const usualTokenCount = 8
	tokens := make([]string, 0, usualTokenCount)
	for value != "" {
		length := measureUsualToken(value)
		if length == 0 {
			length = len(addressTokenPattern.FindString(value))
		}
		tokens, value = append(tokens, value[:length]), value[length:]
	}
	return tokens
}

// measureUsualToken returns the length of the first token of value, or 0 if only the pattern can tell.
func measureUsualToken(value string) int {
	// measureEnclosed accepts a token that has no other of delimiters before the first one, which closes it.
	measureEnclosed := func(delimiters string) int {
		if index := 1 + strings.IndexAny(value[1:], delimiters); index > 0 && value[index] == delimiters[0] {
			return index + 1
		}
		return 0
	}
	switch value[0] {
	case '"':
		return measureEnclosed(`"\`)
	case '(':
		return measureEnclosed(`)(\`)
	case '<':
		return measureEnclosed(`><"`)
	case ',', ';', ':', ')', '>':
		return 1
	case '=':
		return 0
	case ' ', '\t', '\n', '\f', '\r':
		return len(value) - len(strings.TrimLeft(value, addressSpaces))
	}
	length := strings.IndexAny(value, addressSpaces+`"()<>,;:[`)
	switch {
	case length < 0:
		return len(value)
	case value[length] == '[':
		return 0
	}
	return length
}
