package record

import (
	"bytes"
	"unicode/utf16"
	"unicode/utf8"
)

// unescapedBytes maps the second byte of each two-byte escape to the byte that it stands for.
var unescapedBytes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// shortEscapes maps a byte to the second byte of its two-byte escape.
var shortEscapes = [utf8.RuneSelf]byte{'"': '"', '\\': '\\', '\n': 'n', '\r': 'r', '\t': 't'}

// DecodeEscape decodes the escape at the start of content, which is part of a validated JSON string, and returns
// its length in bytes. An unpaired surrogate is U+FFFD.
func DecodeEscape(content []byte) (character rune, length int) {
	if content[1] != 'u' {
		return rune(unescapedBytes[content[1]]), 2
	}
	character = decodeHex(content[2:6])
	if !utf16.IsSurrogate(character) {
		return character, 6
	}
	if len(content) >= 12 && content[6] == '\\' && content[7] == 'u' {
		character = utf16.DecodeRune(character, decodeHex(content[8:12]))
		if character != utf8.RuneError {
			return character, 12
		}
	}
	return utf8.RuneError, 6
}

func decodeHex(digits []byte) (value rune) {
	for _, digit := range digits {
		// Bit 6 is set in the letters, whose low four bits count from 1.
		value = value<<4 | rune(digit&0xF+9*(digit>>6))
	}
	return value
}

// AppendUnescaped appends the text of a validated JSON string. content excludes the enclosing quotes.
func AppendUnescaped(buffer, content []byte) []byte {
	for {
		index := bytes.IndexByte(content, '\\')
		if index < 0 {
			return append(buffer, content...)
		}
		character, length := DecodeEscape(content[index:])
		buffer = utf8.AppendRune(append(buffer, content[:index]...), character)
		content = content[index+length:]
	}
}

// FormatValue returns a validated JSON value for display: the text of a string, "" for null or no value, and any
// other value as JSON.
func FormatValue(value []byte) string {
	switch {
	case len(value) == 0 || value[0] == 'n':
		return ""
	case value[0] == '"':
		var storage [64]byte
		return string(AppendUnescaped(storage[:0], value[1:len(value)-1]))
	default:
		return string(value)
	}
}

// AppendString appends text as a JSON string literal. A byte that is not valid UTF-8 becomes U+FFFD.
func AppendString(buffer []byte, text string) []byte {
	const hexDigits = "0123456789abcdef"
	buffer = append(buffer, '"')
	copied := 0
	for index, character := range text {
		if character >= ' ' && character != '"' && character != '\\' && character != utf8.RuneError {
			continue
		}
		buffer = append(buffer, text[copied:index]...)
		switch {
		case character == utf8.RuneError:
			buffer = utf8.AppendRune(buffer, character)
		case shortEscapes[character] != 0:
			buffer = append(buffer, '\\', shortEscapes[character])
		default:
			buffer = append(buffer, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&0xF])
		}
		_, length := utf8.DecodeRuneInString(text[index:])
		copied = index + length
	}
	return append(append(buffer, text[copied:]...), '"')
}
