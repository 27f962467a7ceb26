// Package outline decides from the raw bytes of a plain text or of HTML whether it is simple, so that a scan can test it without
// decoding it. Every reading of a simple text, as packages htmltext and encoded find them, results from these steps alone:
//
//   - A byte other than an ASCII letter is deleted, or becomes a separator.
//   - The bytes from a "<" to any later ">" are deleted.
//   - A separator is inserted between a digit and a letter.
//   - One of the listed escapes is decoded, and gives no ASCII letter or digit.
//
// match.SourceScan follows these steps. A text that may need any other has a hazard. A new rule of decoding must stay within the
// steps or add a hazard, which FuzzRawScreen in package email checks.
package outline

import (
	"bytes"
	"encoding/hex"
	"html"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/backslash"
	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/base/simd"
)

// Scanner examines the texts of one message, which a reading may join. The zero value is ready for use.
type Scanner struct {
	// partial has the bits of hazards that are set after the bytes so far.
	partial uint64
	// beforeTag holds the values of partial at each "<" whose end is uncertain. beforePlainTag holds that at the start of the
	// current plain tag, which ends at plainTagEnd.
	beforeTag, beforePlainTag uint64
	plainTagEnd               int
	// beforeSpace holds those in the current run of white space. They stay valid if the run has a line break, which may be deleted.
	beforeSpace  uint64
	hasLineBreak bool
	// followsWord is true after a letter or a digit.
	followsWord, hasHazard bool
}

// ScanText appends the escapes of text, in order. The Text of one is a byte that is not UTF-8 if its charset is unknown. A byte of
// text that is not UTF-8 must be a character of a single-byte charset.
func (s *Scanner) ScanText(escapes []reading.Alternative, text []byte) (_ []reading.Alternative, isSimple bool) {
	s.readSymbol('>')
	for index := 0; index < len(text) && !s.hasHazard; {
		if index > 0 && s.partial|s.beforeSpace == 0 {
			if start := min(len(text)-1, simd.FindTrigram(text, index-1, &hazards.starts)+1); start > index {
				s.hasLineBreak, s.followsWord, index = false, isAlphanumeric(text[start-1]), start
			}
		}
		decoded, length := "", 1
		switch value := text[index]; {
		case value >= utf8.RuneSelf:
			length = s.readCharacter(text[index:])
		case value == '&' || value == '%' || value == '=' || value == '\\':
			decoded, length = s.readEscape(text[index:])
		case isControl(value):
			s.hasHazard = true
		case value == '<' || value == '>':
			s.readBracket(text, index)
		default:
			s.readSymbol(value)
		}
		if decoded != "" {
			escapes = append(escapes, reading.Alternative{Start: index, End: index + length, Text: decoded})
		}
		index += length
	}
	s.readSymbol('<')
	return escapes, !s.hasHazard
}

// readBracket reads the angle bracket at index. The end of a plain tag is certain, so no later ">" continues the text before it.
func (s *Scanner) readBracket(text []byte, index int) {
	beforeTag := s.beforeTag
	s.readSymbol(text[index])
	if text[index] == '>' && index+1 == s.plainTagEnd {
		s.beforePlainTag = 0
	} else if text[index] == '<' && s.beforeTag != beforeTag {
		if length := MeasurePlainTag(text[index:]); length > 0 {
			s.beforeTag, s.beforePlainTag, s.plainTagEnd = beforeTag, s.beforeTag, index+length
		}
	}
}

// MeasurePlainTag returns the length of the tag at the start of text if every parser ends it there and shows what follows, or else 0.
func MeasurePlainTag(text []byte) int {
	const maxTagBytes = 2000
	text = text[:min(len(text), maxTagBytes)]
	rest := bytes.TrimPrefix(text[1:], []byte("/"))
	name := rest[:measureName(rest)]
	if len(name) == 0 || len(name) == len(rest) || !isLetter(name[0]) || strings.IndexByte(" \t\r\n>", rest[len(name)]) < 0 ||
		bytes.EqualFold(name, []byte("script")) || bytes.EqualFold(name, []byte("style")) {
		return 0
	}
	var quote byte
	hasEqualsSign := false
	for index := 1; index < len(text); index++ {
		switch value := text[index]; {
		case value == '<' || value == '>' && quote != 0, value == '&': // In a comment, a reference may become a quote.
			return 0
		case value == '>':
			return index + 1
		case quote != 0 && value == quote:
			quote, hasEqualsSign = 0, false
		case quote != 0:
		case value == '"' || value == '\'':
			if quote = value; text[index-1] != '=' {
				return 0
			}
		case value == '=':
			if hasEqualsSign || !isAlphanumeric(text[index-1]) {
				return 0
			}
			hasEqualsSign = true
		case value <= ' ':
			if hasEqualsSign = false; text[index-1] == '=' {
				return 0
			}
		}
	}
	return 0
}

// readSymbol reads a byte of the decoded text.
func (s *Scanner) readSymbol(symbol byte) {
	switch symbol {
	case '<':
		s.beforeTag |= (s.partial | s.beforeSpace) &^ hazards.lineStartBits
		s.step(symbol)
		s.beforeTag |= s.partial
	case '>':
		// Unless it marks a quoted line, it is deleted only with a tag.
		if !s.hasLineBreak {
			s.partial, s.beforeSpace = 0, 0
		}
		s.partial |= s.beforeTag | s.beforePlainTag
		s.step('\n') // A tag may become a line break.
	case '?':
		isInHazard := s.partial|s.beforeSpace != 0
		if s.step(symbol); !isInHazard {
			s.partial &^= hazards.subfieldBit
		}
	default:
		s.step(symbol)
	}
}

func (s *Scanner) step(symbol byte) {
	previous, firstBits := s.partial, hazards.firstBits
	if s.followsWord {
		firstBits = hazards.afterWordBits
	}
	s.followsWord = isAlphanumeric(symbol)
	s.partial = (previous<<1|firstBits)&hazards.masks[symbol] | previous&hazards.keptBits[symbol]
	s.hasHazard = s.hasHazard || s.partial&hazards.lastBits != 0
	if !hazards.continuesSpace[symbol] {
		s.beforeSpace, s.hasLineBreak = 0, false
		return
	}
	s.beforeSpace |= previous
	if s.hasLineBreak = s.hasLineBreak || symbol == '\n' || symbol == '\r'; s.hasLineBreak {
		s.partial |= s.beforeSpace
	}
}

// readCharacter reads the character outside ASCII at the start of text, and returns its length.
func (s *Scanner) readCharacter(text []byte) int {
	character, length := utf8.DecodeRune(text)
	switch {
	case length == 1:
		s.step(symbolUnknown)
	case character < 0xc0:
		s.step(symbolContinuation)
	case character <= 0xff:
		s.step(symbolLead)
	default:
		s.step(symbolOther)
	}
	return length
}

// readEscape reads the escape at the start of text. If there is none, it reads one byte and returns "".
func (s *Scanner) readEscape(text []byte) (decoded string, length int) {
	decoded, length = s.decodeEscape(text)
	earlierBits := s.partial
	if length == 0 || text[0] == '=' {
		s.step(text[0])
	}
	if length == 0 {
		return "", 1
	}
	if text[0] == '=' {
		// An encoder of quoted-printable escapes no letter or digit, and a longer number is a value.
		s.partial &^= hazards.equalsSignBits &^ earlierBits
		if isAlphanumeric(decoded[0]) || len(text) > 3 && isDigit(text[1]) && isDigit(text[2]) && isDigit(text[3]) {
			return "", 1
		}
	}
	switch first := decoded[0]; {
	case first >= utf8.RuneSelf:
		s.readCharacter([]byte(decoded))
	case isAlphanumeric(first), first == '\x1b', first == '\b', first == '\x1f', isControl(first) && text[0] == '&':
		s.hasHazard = true
	case first == 0:
		s.step(symbolOther) // It may be deleted.
	default:
		s.readSymbol(first)
		// A document in a comment is decoded twice.
		s.hasHazard = s.hasHazard || first == '&' && startsWithBareReference(text[length:])
	}
	return decoded, length
}

// decodeEscape returns the length 0 unless text starts with an escape that a SourceScan can follow.
func (s *Scanner) decodeEscape(text []byte) (decoded string, length int) {
	switch {
	case text[0] == '&':
		return s.decodeReference(text)
	case text[0] == '\\':
		if len(text) > 1 && strings.IndexByte("bfnrt", text[1]) >= 0 {
			character, _ := backslash.DecodeEscape(string(text[:2]))
			return string(character), 2
		}
	case text[0] == '%' || len(text) > 2 && isUpperHex(text[1]) && isUpperHex(text[2]):
		return decodeHexEscape(text)
	}
	return "", 0
}

// decodeReference decodes a reference to one character that ends in a semicolon. Otherwise length is 0.
func (s *Scanner) decodeReference(text []byte) (decoded string, length int) {
	length = 1 + measureName(text[1:])
	if length == len(text) || text[length] != ';' {
		s.hasHazard = s.hasHazard || startsWithBareReference(text[1:])
		return "", 0
	}
	if decoded = characterByName[string(text[1:length])]; decoded == "" {
		decoded = html.UnescapeString(string(text[:length+1]))
	}
	if utf8.RuneCountInString(decoded) != 1 {
		return "", 0
	}
	return decoded, length + 1
}

// characterByName spares the most frequent references an allocation.
var characterByName = map[string]string{"nbsp": "\u00a0", "amp": "&", "quot": `"`, "lt": "<", "gt": ">"}

// startsWithBareReference reports whether text, after an ampersand, starts with a name that HTML decodes without a semicolon.
func startsWithBareReference(text []byte) bool {
	const minNameBytes = len("lt")
	length := measureName(text)
	if length < minNameBytes {
		return false
	}
	reference := "&" + string(text[:length])
	return html.UnescapeString(reference) != reference
}

func measureName(text []byte) (length int) {
	const maxNameBytes = 32
	for length < min(len(text), maxNameBytes) && (isAlphanumeric(text[length]) || length == 0 && text[0] == '#') {
		length++
	}
	return length
}

// decodeHexEscape decodes the escapes of one character of UTF-8, or else of one byte. length is 0 if text starts with no escape.
func decodeHexEscape(text []byte) (decoded string, length int) {
	const escapeBytes = len("%00")
	encoded := make([]byte, 0, utf8.UTFMax)
	for rest := text; len(rest) >= escapeBytes && bytes.HasPrefix(rest, text[:1]) && !utf8.FullRune(encoded); rest = rest[escapeBytes:] {
		extended, err := hex.AppendDecode(encoded, rest[1:escapeBytes])
		if err != nil {
			break
		}
		encoded = extended
	}
	_, byteCount := utf8.DecodeRune(encoded)
	return string(encoded[:byteCount]), byteCount * escapeBytes
}

func isControl(value byte) bool      { return value < ' ' && (value < '\t' || value > '\r') }
func isDigit(value byte) bool        { return value >= '0' && value <= '9' }
func isLetter(value byte) bool       { return value|0x20 >= 'a' && value|0x20 <= 'z' }
func isAlphanumeric(value byte) bool { return isDigit(value) || isLetter(value) }
func isUpperHex(value byte) bool     { return isDigit(value) || value >= 'A' && value <= 'F' }
