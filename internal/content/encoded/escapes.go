package encoded

import (
	"encoding/hex"
	"html"
	"mime"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html/charset"
	"golang.org/x/text/encoding/charmap"

	"github.com/fedsearch/fedsearch/internal/base/backslash"
	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// maxTagBytes bounds a tag, a comment or a run of encoded words. It is at most the overlap of the windows of a long text.
const maxTagBytes = 2 << 10

var (
	referencePattern     = regexp.MustCompile(`^&#?\w{1,32};`)
	terminalStylePattern = regexp.MustCompile(`^(?:\x1b|\^\[)(?:\[[\d;?]{0,64}[A-Za-z]|[&(*)][a-z]?(?:[\d.+-]{1,8}[a-z]){0,8}[\d.+-]{0,8}[A-Z]|[A-Z])`)
	encodedWordsPattern  = regexp.MustCompile(`^=\?[^?\s]+\?[BbQq]\?[^?]*\?=(\s+=\?[^?\s]+\?[BbQq]\?[^?]*\?=)*`)
	tagNamePattern       = regexp.MustCompile(`^</?([a-zA-Z][\w.-]{0,32}(?::[a-zA-Z][\w.-]{0,32})?)(?:\s|/?>)`)
	// codeEscapePattern matches the escape of a code point in Rust or JavaScript, in SQL, and in JavaScript's escape().
	codeEscapePattern = regexp.MustCompile(`^(?:\\u\{([[:xdigit:]]{1,6})\}|\\(00[A-F][[:xdigit:]])|%u([[:xdigit:]]{4}))`)
	// healthBytesPattern matches the escape of bytes in HL7 version 2.
	healthBytesPattern = regexp.MustCompile(`^\\X((?:[[:xdigit:]]{2})+)\\`)
	// healthEscapePattern matches the escape of a delimiter or of a format in HL7 version 2.
	healthEscapePattern = regexp.MustCompile(`^\\([EFHNRST]|\.[a-z]{2})\\`)

	blockElements = strings.Fields("blockquote br dd div dt h1 h2 h3 h4 h5 h6 hr li ol p pre table tbody td th tr ul")
	// optionalElements have content that a reader may skip.
	optionalElements = strings.Fields("del ins rp rt s script strike style sub sup")

	wordDecoder = mime.WordDecoder{CharsetReader: charset.NewReaderLabel}
)

// scanFunctions holds, by its first byte, the function that adds an escape. It returns the length of that, or 0.
var scanFunctions = [256]func(s *scanner, start int) int{
	'\\': (*scanner).scanBackslash, '%': (*scanner).scanPercentSign, '&': (*scanner).scanReference, '<': (*scanner).scanTag,
	'=': (*scanner).scanEqualsSign, 0x1b: (*scanner).scanTerminalStyle, 0: (*scanner).scanZeroByte, 0xc3: (*scanner).scanDoubleEncoding,
	0x01: (*scanner).scanControlCharacter, 0x14: (*scanner).scanControlCharacter, 0x1c: (*scanner).scanControlCharacter,
	'^': (*scanner).scanCaret, '#': (*scanner).scanNumberSign, '\b': (*scanner).scanBackspace,
	0x1d: (*scanner).scanControlCharacter, 0x1e: (*scanner).scanControlCharacter, 0x1f: (*scanner).scanControlCharacter,
}

func (s *scanner) scanEscapes() {
	for index := findEscape(s.text, 0); index < len(s.text) && s.limits.takeStep(); index = findEscape(s.text, index) {
		index += max(1, scanFunctions[s.text[index]](s, index))
	}
}

// escapeFlags is 1 for the bytes that have one of scanFunctions.
var escapeFlags = func() (flags [256]byte) {
	for value, scan := range scanFunctions {
		if scan != nil {
			flags[value] = 1
		}
	}
	return flags
}()

// findEscape returns the index of the first byte from start on that has one of scanFunctions, or at least len(text).
func findEscape(text string, start int) int {
	flags := &escapeFlags
	for ; start+8 <= len(text); start += 8 {
		chunk := text[start : start+8]
		if flags[chunk[0]]|flags[chunk[1]]|flags[chunk[2]]|flags[chunk[3]]|
			flags[chunk[4]]|flags[chunk[5]]|flags[chunk[6]]|flags[chunk[7]] != 0 {
			break
		}
	}
	for start < len(text) && flags[text[start]] == 0 {
		start++
	}
	return start
}

// getPrefix returns up to maxTagBytes from start on.
func (s *scanner) getPrefix(start int) string {
	return s.text[start:min(len(s.text), start+maxTagBytes)]
}

// measureLineBreak returns the length of the line break at the start of text, or 0.
func measureLineBreak(text string) int {
	if strings.HasPrefix(text, "\r\n") {
		return 2
	}
	if strings.HasPrefix(text, "\n") {
		return 1
	}
	return 0
}

// scanBackslash adds an escape of JSON and similar languages, or the continuation of a line as in YAML or a Java property.
func (s *scanner) scanBackslash(start int) int {
	rest := s.text[start:]
	if length := measureLineBreak(rest[1:]); length > 0 {
		length = len(rest) - len(strings.TrimLeft(rest[1+length:], " \t"))
		s.addDecoding(start, start+length, "")
		return length
	}
	if len(rest) > 2 && (rest[2] == '\\' || rest[1] == '.') {
		if length := len(healthEscapePattern.FindString(rest[:min(len(rest), len(`\.br\`))])); length > 0 {
			s.addVariant(start, start+length, " ")
			if rest[1] == 'H' || rest[1] == 'N' { // Highlighting may start and end inside a word.
				s.addVariant(start, start+length, "")
			}
		}
	}
	if length := s.scanRareEscape(start); length > 0 {
		return length
	}
	character, length := backslash.DecodeEscape(rest)
	if length > 1 {
		s.addDecoding(start, start+length, string(character))
	}
	return length
}

// scanRareEscape adds an escape with a backslash that JSON lacks. It returns 0 if the escape may also be one of JSON, or none.
func (s *scanner) scanRareEscape(start int) int {
	rest := s.text[start:]
	switch next := rest[1:min(len(rest), 2)]; next {
	case `"`, "'", "`", "^", "~":
		s.scanAccent(start)
	case "N", "P": // A line break in subtitles and in a drawing.
		if start > 0 && s.text[start-1] > ' ' && len(rest) > 2 && rest[2] != '\\' {
			s.addVariant(start, start+2, " ")
		}
	case "-": // A discretionary hyphen of TeX.
		s.addJoin(start, start+2)
	case "u", "0":
		if next == "0" || strings.HasPrefix(rest, `\u{`) {
			return s.scanCodeEscape(start)
		}
	case "X":
		if groups := healthBytesPattern.FindStringSubmatch(s.getPrefix(start)); groups != nil {
			decoded, _ := hex.DecodeString(groups[1]) // The pattern accepts only pairs of digits.
			if !utf8.Valid(decoded) {
				decoded, _ = charmap.Windows1252.NewDecoder().Bytes(decoded) // It replaces an undefined byte.
			}
			s.addDecoding(start, start+len(groups[0]), string(decoded))
			return len(groups[0])
		}
	case "C", "D", "E": // A distinguished name escapes the bytes of UTF-8.
		if len(rest) > 3 && rest[3] == '\\' {
			s.scanHexEscape(start)
		}
	}
	return 0
}

func (s *scanner) scanPercentSign(start int) int {
	if strings.HasPrefix(s.text[start:], "%u") {
		return s.scanCodeEscape(start)
	}
	return s.scanHexEscape(start)
}

func (s *scanner) scanCodeEscape(start int) int {
	groups := codeEscapePattern.FindStringSubmatch(s.text[start:min(len(s.text), start+len(`\u{10ffff}`))])
	if groups == nil {
		return 0
	}
	value, _ := strconv.ParseInt(groups[1]+groups[2]+groups[3], 16, 32) // The pattern accepts at most six digits.
	s.addDecoding(start, start+len(groups[0]), string(rune(value)))
	return len(groups[0])
}

// scanCaret adds a control character in the notation of terminals and editors, as in ^M.
func (s *scanner) scanCaret(start int) int {
	if rest := s.text[start+1:]; rest != "" && strings.IndexByte("IJM", rest[0]) >= 0 {
		s.addVariant(start, start+2, " ")
	}
	return s.scanTerminalStyle(start)
}

// scanNumberSign adds a tab or a line break as syslog writes it, as in #012.
func (s *scanner) scanNumberSign(start int) int {
	if escape := s.text[start:min(len(s.text), start+len("#012"))]; escape == "#011" || escape == "#012" || escape == "#015" {
		s.addVariant(start, start+len(escape), " ")
	}
	return 0
}

// scanHexEscape adds the character whose bytes are each written as the byte at start and two hexadecimal digits. A byte that starts
// no character of UTF-8 is read in Windows-1252.
func (s *scanner) scanHexEscape(start int) int {
	const escapeBytes = len("%00")
	encoded := make([]byte, 0, utf8.UTFMax)
	for rest := s.text[start:]; len(rest) >= escapeBytes && rest[0] == s.text[start] && !utf8.FullRune(encoded); rest = rest[escapeBytes:] {
		extended, err := hex.AppendDecode(encoded, []byte(rest[1:escapeBytes]))
		if err != nil {
			break
		}
		encoded = extended
	}
	if len(encoded) == 0 {
		return 0
	}
	character, byteCount := utf8.DecodeRune(encoded)
	if character != utf8.RuneError || byteCount > 1 {
		s.addDecoding(start, start+byteCount*escapeBytes, string(character))
		return byteCount * escapeBytes
	}
	// A line break may interrupt the bytes of a character, so the next layer gets the escape unchanged.
	s.addVariant(start, start+escapeBytes, string(charmap.Windows1252.DecodeByte(encoded[0])))
	return escapeBytes
}

// scanEqualsSign adds the encoded words of a mail header, or an escape or a soft line break of quoted-printable text.
func (s *scanner) scanEqualsSign(start int) int {
	rest := s.text[start+1:]
	if strings.HasPrefix(rest, "?") {
		words := encodedWordsPattern.FindString(s.getPrefix(start))
		if decoded, err := wordDecoder.DecodeHeader(words); err == nil && decoded != words {
			s.addDecoding(start, start+len(words), strings.ToValidUTF8(decoded, "\ufffd"))
			return len(words)
		}
	}
	if length := measureLineBreak(rest); length > 0 && start > 0 && s.text[start-1] != '=' {
		s.addDecoding(start, start+1+length, "")
		return 1 + length
	}
	if !isQuotedPrintableEscape(rest) {
		return 0
	}
	return s.scanHexEscape(start)
}

// isQuotedPrintableEscape reports whether text, which follows an equals sign, starts with what an encoder writes there. That is in
// capitals, and no ASCII letter or digit. A longer number, as in year=2024, is a value.
func isQuotedPrintableEscape(text string) bool {
	const hexDigits = "0123456789ABCDEF"
	if len(text) < 2 || isDigitAt(text, 0) && isDigitAt(text, 1) && isDigitAt(text, 2) {
		return false
	}
	high, low := strings.IndexByte(hexDigits, text[0]), strings.IndexByte(hexDigits, text[1])
	value := rune(high<<4 | low)
	return high >= 0 && low >= 0 && (value >= utf8.RuneSelf || !reading.IsWordCharacter(value))
}

func isDigitAt(text string, index int) bool {
	return index >= 0 && index < len(text) && text[index] >= '0' && text[index] <= '9'
}

func (s *scanner) scanReference(start int) int {
	const maxReferenceBytes = 36
	prefix := s.text[start:min(len(s.text), start+maxReferenceBytes)]
	if !strings.Contains(prefix, ";") {
		return 0
	}
	reference := referencePattern.FindString(prefix)
	if decoded := html.UnescapeString(reference); decoded != reference {
		s.addDecoding(start, start+len(reference), decoded)
	}
	return len(reference)
}

// scanTag adds a tag or a comment. It returns 0, since the attributes may have escapes.
func (s *scanner) scanTag(start int) int {
	prefix := s.getPrefix(start)
	if strings.HasPrefix(prefix, "<!--") {
		if index := strings.Index(prefix, "-->"); index >= 0 {
			s.addVariant(start, start+index+len("-->"), "")
		}
		return 0
	}
	length := 1 + strings.IndexAny(prefix[1:], "<>") + 1
	if prefix[length-1] != '>' {
		return 0
	}
	groups := tagNamePattern.FindStringSubmatch(prefix[:length])
	if groups == nil {
		return 0
	}
	name := strings.ToLower(groups[1])
	if slices.Contains(blockElements, name) {
		s.addDecoding(start, start+length, "\n")
		return 0
	}
	s.addDecoding(start, start+length, "")
	s.addVariant(start, start+length, " ")
	if endTag := "</" + groups[1] + ">"; prefix[1] != '/' && slices.Contains(optionalElements, name) {
		if index := strings.Index(prefix, endTag); index >= 0 {
			s.addVariant(start, start+index+len(endTag), "")
		}
	}
	return 0
}

// scanTerminalStyle removes a control sequence of a terminal or a printer.
func (s *scanner) scanTerminalStyle(start int) int {
	const maxStyleBytes = 68
	length := len(terminalStylePattern.FindString(s.text[start:min(len(s.text), start+maxStyleBytes)]))
	if length > 0 {
		s.addDecoding(start, start+length, "")
	}
	return length
}

// scanZeroByte removes the zero bytes of UTF-16 that was appended to a log.
func (s *scanner) scanZeroByte(start int) int {
	if start > 0 && start+1 < len(s.text) && s.text[start-1] != 0 && s.text[start+1] != 0 {
		s.addDecoding(start, start+1, "")
	}
	return 1
}

// scanDoubleEncoding adds a character whose UTF-8 bytes were each taken for one of Latin-1 or Windows-1252. The chat exports of Facebook and
// Instagram write "ü" as \u00c3\u00bc.
func (s *scanner) scanDoubleEncoding(start int) int {
	// A leading byte has become one of U+00C0 to U+00FF.
	if start+3 >= len(s.text) || s.text[start+2] < utf8.RuneSelf {
		return 0
	}
	encoded, end := append(make([]byte, 0, utf8.UTFMax), s.text[start+1]+0x40), start+2
	for !utf8.FullRune(encoded) {
		character, length := utf8.DecodeRuneInString(s.text[end:])
		value, isEncoded := charmap.Windows1252.EncodeRune(character)
		if character >= utf8.RuneSelf && character < 0xa0 {
			value, isEncoded = byte(character), true
		}
		if !isEncoded {
			return 0
		}
		encoded, end = append(encoded, value), end+length
	}
	if !utf8.Valid(encoded) {
		return 0
	}
	s.addDecoding(start, end, string(encoded))
	return end - start
}

// scanCharacterPairs adds the characters that the matcher must see together, although two decodings may have produced them: a
// letter and its marks, and the letters around a line break in a script without spaces.
func (s *scanner) scanCharacterPairs() {
	previous, previousStart := ' ', 0
	for start, character := range s.text {
		switch {
		case character == '\n' || character == '\r':
			if next, _ := utf8.DecodeRuneInString(s.text[start+1:]); character == '\n' && fold.IsUnspaced(previous) && fold.IsUnspaced(next) {
				s.addVariant(previousStart+utf8.RuneLen(previous), start+1, "")
			}
			if character == '\n' {
				previous = character
			}
		case character >= utf8.RuneSelf && unicode.IsMark(character) && start-previousStart < maxMarkedBytes:
			end := start + utf8.RuneLen(character)
			s.addVariant(previousStart, end, s.text[previousStart:end])
		default:
			previous, previousStart = character, start
		}
	}
}

// maxMarkedBytes bounds a letter with its marks.
const maxMarkedBytes = 16
