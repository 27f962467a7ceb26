// Package backslash decodes the escapes of JSON and of similar languages inside any text.
package backslash

import (
	"regexp"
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
		character, length := DecodeEscape(text[index:])
		text = text[index+length:]
		decoded.WriteRune(character)
	}
}

// DecodeEscape reads the escape, or the surrogate pair of escapes, at the start of text. An invalid escape is its backslash.
func DecodeEscape(text string) (character rune, length int) {
	character, length = parseEscape(text)
	if utf16.IsSurrogate(character) && strings.HasPrefix(text[length:], `\u`) {
		low, lowLength := parseEscape(text[length:])
		if pair := utf16.DecodeRune(character, low); pair != utf8.RuneError {
			return pair, length + lowLength
		}
	}
	return character, length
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
	if character, length := parseOctalSequence(text); length > 0 {
		return character, length
	}
	if len(text) >= 2 && characterByEscape[text[1]] != 0 {
		return characterByEscape[text[1]], 2
	}
	return '\\', 1
}

// parseOctalSequence reads the UTF-8 bytes of one character outside ASCII, as Git and C write them. Otherwise length is 0,
// as for the directory \2024.
func parseOctalSequence(text string) (character rune, length int) {
	const escapeBytes = len(`\000`)
	encoded := make([]byte, 0, utf8.UTFMax)
	for ; len(text) >= escapeBytes && text[0] == '\\' && (text[1] == '2' || text[1] == '3') && !utf8.FullRune(encoded); text = text[escapeBytes:] {
		value, err := strconv.ParseUint(text[1:escapeBytes], 8, 8)
		if err != nil {
			break
		}
		encoded = append(encoded, byte(value))
	}
	character, byteCount := utf8.DecodeRune(encoded)
	if byteCount < 2 {
		return 0, 0
	}
	return character, byteCount * escapeBytes
}

// windowsPathPattern matches a single backslash after a drive, after the server of a UNC path, or before a capitalized word.
var windowsPathPattern = regexp.MustCompile(`(?:(?:^|[^\p{Latin}\x{300}-\x{36f}\w])[A-Za-z]:|(?:^|[\s"'(<\[/])\\\\[\w.-]+)\\[^\\\s"']|[^\\]\\[A-Z][a-z]`)

// HasWindowsPath reports whether line is not JSON and has a path whose backslashes are not doubled, so that they are no escapes.
func HasWindowsPath(line string) bool {
	return strings.Contains(line, `\`) && !strings.Contains(line, `":`) && windowsPathPattern.MatchString(line)
}
