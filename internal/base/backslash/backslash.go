// Package backslash decodes the escapes of JSON and of similar languages inside any text.
package backslash

import (
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

var characterByEscape = map[byte]rune{'"': '"', '\\': '\\', '/': '/', 'b': ' ', 'f': ' ', 'n': '\n', 'r': '\r', 't': '\t'}

// Unescape replaces each valid escape, and keeps all else. Unlike a parser it thus reads JSON Lines, JSON with
// comments, and a file that is cut.
func Unescape(text string) string {
	if !strings.Contains(text, `\`) {
		return text
	}
	var decoded strings.Builder
	decoded.Grow(len(text))
	for {
		index := strings.IndexByte(text, '\\')
		if index < 0 {
			decoded.WriteString(text)
			return decoded.String()
		}
		decoded.WriteString(text[:index])
		character, length := parseEscape(text[index:])
		text = text[index+length:]
		if utf16.IsSurrogate(character) && strings.HasPrefix(text, `\u`) {
			low, lowLength := parseEscape(text)
			if pair := utf16.DecodeRune(character, low); pair != utf8.RuneError {
				character = pair
				text = text[lowLength:]
			}
		}
		decoded.WriteRune(character)
	}
}

// parseEscape reads the escape at the start of text. An invalid escape is its backslash.
func parseEscape(text string) (character rune, length int) {
	for _, form := range []string{`\u0000`, `\x00`, `\U00000000`} {
		if len(text) < len(form) || text[1] != form[1] {
			continue
		}
		if value, err := strconv.ParseUint(text[2:len(form)], 16, 20); err == nil {
			return rune(value), len(form)
		}
	}
	// Git and C write the bytes of UTF-8 in octal.
	if len(text) >= 4 && text[1] >= '2' {
		if value, err := strconv.ParseUint(text[1:4], 8, 8); err == nil {
			return rune(value), 4
		}
	}
	if len(text) >= 2 && characterByEscape[text[1]] != 0 {
		return characterByEscape[text[1]], 2
	}
	return '\\', 1
}
