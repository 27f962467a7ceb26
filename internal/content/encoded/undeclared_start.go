package encoded

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/base/simd"
	"github.com/fedsearch/fedsearch/internal/content/outline"
)

// MayHaveUndeclaredEncoding reports whether the displayed text of source, which is a plain text or HTML, may satisfy
// HasUndeclaredEncoding. escapes holds the character references of source.
func MayHaveUndeclaredEncoding(source []byte, escapes []reading.Alternative) bool {
	const openers = `+~\[`
	for _, opener := range []byte(openers) {
		for rest, isFound := cutAfterByte(source, opener); isFound; rest, isFound = cutAfterByte(rest, opener) {
			if mayContinueEncoding(opener, rest) {
				return true
			}
		}
	}
	isOpener := func(escape reading.Alternative) bool {
		return strings.IndexByte(openers, escape.Text[0]) >= 0 && mayContinueEncoding(escape.Text[0], source[escape.End:])
	}
	startsDumpLine := func(index int) bool {
		return mayEndWithDumpOffset(source[:index+2]) && mayHaveDumpBytes(source[index+2:])
	}
	return slices.ContainsFunc(escapes, isOpener) || hasTrigram(source, &punycodeStarts, nil) || hasTrigram(source, &dumpOffsetEnds, startsDumpLine)
}

func cutAfterByte(text []byte, value byte) (rest []byte, isFound bool) {
	index := bytes.IndexByte(text, value)
	return text[index+1:], index >= 0
}

// mayContinueEncoding reports whether rest, which follows opener, continues one of undeclaredEncodings up to its end or up to markup.
func mayContinueEncoding(opener byte, rest []byte) bool {
	switch opener {
	case '+':
		// A telephone number has no letter, and the tag of an address no capital.
		length, hasCapital, hasLetter := 0, false, false
		for ; length < len(rest) && isBase64Byte(rest[length]); length++ {
			if rest[length] == '+' {
				return length > 0
			}
			hasCapital, hasLetter = hasCapital || rest[length]-'A' < 26, hasLetter || rest[length] >= 'A'
		}
		return hasCapital || (hasLetter || length == 0) && hasAnyByte(rest[length:], 1, "<&")
	case '~':
		return hasAnyByte(rest, 1, "{<&")
	case '\\':
		return hasAnyByte(rest, 1, "f<&")
	default:
		return hasAnyByte(rest, 1, "/BISUbisu<&") && hasAnyByte(rest, len("/b]"), "]<&")
	}
}

// hasAnyByte reports whether one of values is among the first byteCount bytes of text.
func hasAnyByte(text []byte, byteCount int, values string) bool {
	return bytes.ContainsAny(text[:min(len(text), byteCount)], values)
}

var (
	punycodeStarts = newTrigrams("xX>;", "nN", "-<&")
	dumpOffsetEnds = newTrigrams(dumpDigits+">;", "0", ":<& \t\r\n")
)

const dumpDigits = "0123456789ABCDEFabcdef"

func isDumpDigit(value byte) bool { return value-'0' < 10 || (value|0x20)-'a' < 6 }

func newTrigrams(classes ...string) (trigrams simd.Trigrams) {
	for offset, class := range classes {
		for _, value := range []byte(class) {
			trigrams.Add(offset, value)
		}
	}
	return trigrams
}

// hasTrigram reports whether text has one of trigrams whose first two bytes are ASCII. Unless it is nil, accepts tests the index of each.
func hasTrigram(text []byte, trigrams *simd.Trigrams, accepts func(index int) bool) bool {
	for index := simd.FindTrigram(text, 0, trigrams); index+2 < len(text); index = simd.FindTrigram(text, index, trigrams) {
		if text[index]|text[index+1] < utf8.RuneSelf && (accepts == nil || accepts(index)) {
			return true
		}
		for index++; index+2 < len(text) && text[index+1] >= utf8.RuneSelf; {
			index++
		}
	}
	return false
}

// mayEndWithDumpOffset reports whether text ends with the digits of an offset, or with fewer digits after a tag or a reference.
func mayEndWithDumpOffset(text []byte) bool {
	index := len(text) - 1
	for ; index >= 0 && isDumpDigit(text[index]); index-- {
		if len(text)-index == minOffsetDigitCount {
			return true
		}
	}
	return index >= 0 && (text[index] == '>' || text[index] == ';')
}

// mayHaveDumpBytes reports whether text starts with the digits of a full line of a hex dump, between spaces, tags and references.
func mayHaveDumpBytes(text []byte) bool {
	for index, digitCount := 0, 0; index < len(text); index++ {
		switch value := text[index]; {
		case isDumpDigit(value):
			if digitCount++; digitCount == 2*dumpLineBytes {
				return true
			}
		case value == '<':
			length := outline.MeasurePlainTag(text[index:])
			if length == 0 {
				return true // Only a parser can tell where the displayed text continues.
			}
			index += length - 1
		case value == '&':
			index += max(0, bytes.IndexByte(text[index:min(len(text), index+len("&#x00a0;"))], ';'))
		case value > ' ' && value < utf8.RuneSelf && value != ':':
			return false
		}
	}
	return false
}
