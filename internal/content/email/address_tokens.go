package email

import "strings"

const (
	whiteSpace = " \t\n\f\r"
	// maxAddressTokenCount bounds the memory of a field. 30,000 recipients with names have fewer tokens.
	maxAddressTokenCount = 300_000
	// maxIrregularBytes bounds what addressTokenPattern reads of a field in search of a closing delimiter that is missing.
	maxIrregularBytes = 2 << 20
)

// splitAddressTokens returns the matches of addressTokenPattern. It reads the usual tokens itself, ten times as fast. rest is the part of
// value that exceeds a limit.
func splitAddressTokens(value string) (tokens []string, rest string) {
	const usualTokenCount = 8
	tokens = make([]string, 0, usualTokenCount)
	for irregularBytes := 0; value != "" && len(tokens) < maxAddressTokenCount && irregularBytes < maxIrregularBytes; {
		length := measureUsualToken(value)
		if length == 0 {
			if length = len(addressTokenPattern.FindString(value)); length == 1 {
				irregularBytes += len(value)
			}
		}
		tokens, value = append(tokens, value[:length]), value[length:]
	}
	return tokens, value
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
		return len(value) - len(strings.TrimLeft(value, whiteSpace))
	}
	length := strings.IndexAny(value, whiteSpace+`"()<>,;:[`)
	switch {
	case length < 0:
		return len(value)
	case value[length] == '[':
		return 0
	}
	return length
}
