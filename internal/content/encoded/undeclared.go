package encoded

import (
	"encoding/base64"
	"regexp"
	"strings"
	"unicode"
	"unsafe"

	"golang.org/x/net/idna"
	"golang.org/x/text/encoding/simplifiedchinese"

	"github.com/fedsearch/fedsearch/internal/base/utf7"
)

// These encodings delete or produce letters, and have no hazard in package outline. So a raw screen seeks them in the displayed text.

var (
	hzPattern       = regexp.MustCompile(`^~\{(?:[!-w][!-~])+~\}`)
	punycodePattern = regexp.MustCompile(`^(?:xn|XN)--[A-Za-z\d-]{1,59}`)
	roffFontPattern = regexp.MustCompile(`^\\f(?:[BIPR]|\(C[BIRW]|\[[BCIPR]{0,2}\])`)
	wikiTagPattern  = regexp.MustCompile(`^\[/?[BISUbisu]\]`)
)

// undeclaredEncodings lists the start of each encoding, with a function that decodes it at start. Its length is 0 if there is none.
var undeclaredEncodings = []struct {
	opener string
	decode func(text string, start int) (decoded string, length int)
}{
	{"+", decodeUTF7}, {"~{", decodeHZ}, {"xn--", decodePunycode}, {"XN--", decodePunycode}, {`\f`, decodeRoffFont}, {"[", decodeWikiTag},
}

// HasUndeclaredEncoding reports whether text has UTF-7, HZ, Punycode, a hex dump, or a tag of roff or a wiki that FindAlternatives decodes.
func HasUndeclaredEncoding(text string) bool {
	s := scanner{text: convertLineEnds(text), limits: new(limits)} // The first alternative exceeds these limits.
	s.scanUndeclaredEncodings()
	return s.limits.isExceeded()
}

// visitUndeclaredEncodings calls visit with the range and the decoding of each of undeclaredEncodings, until that returns false.
func visitUndeclaredEncodings(text string, visit func(start, end int, decoded string) bool) {
	for _, encoding := range undeclaredEncodings {
		for offset := 0; ; {
			index := strings.Index(text[offset:], encoding.opener)
			if index < 0 {
				break
			}
			start := offset + index
			decoded, length := encoding.decode(text, start)
			if length > 0 && !visit(start, start+length, decoded) {
				return
			}
			offset = start + max(1, length)
		}
	}
}

func (s *scanner) scanUndeclaredEncodings() {
	if !MayHaveUndeclaredEncoding(unsafe.Slice(unsafe.StringData(s.text), len(s.text)), nil) {
		return
	}
	visitUndeclaredEncodings(s.text, func(start, end int, decoded string) bool {
		s.addVariant(start, end, decoded)
		return !s.limits.isExceeded()
	})
	visitHexDumpLines(s.text, func(start, end int, decoded string) bool {
		s.addDecoding(start, end, decoded)
		return !s.limits.isExceeded()
	})
}

// decodeUTF7 tells a shifted sequence from a word after a plus sign by its padding and by the characters that it gives.
func decodeUTF7(text string, start int) (decoded string, length int) {
	// maxPlusCount bounds the times that a byte of text is read.
	const minEncodedBytes, maxEncodedBytes, maxPlusCount = 3, 256, 8
	rest := text[start+1 : min(len(text), start+1+maxEncodedBytes)]
	for plusCount := 0; length < len(rest) && isBase64Byte(rest[length]); length++ {
		if rest[length] == '+' {
			if plusCount++; plusCount > maxPlusCount {
				return "", 0
			}
		}
	}
	encoded := rest[:length]
	isTerminated := strings.HasPrefix(rest[len(encoded):], "-")
	// Only the alphabets, whose sequences start with these letters, are recognized without the optional terminator.
	if len(encoded) < minEncodedBytes || len(encoded) == maxEncodedBytes || !isTerminated && (encoded[0] > 'B' || encoded[0] < 'A') ||
		!strings.ContainsFunc(encoded, unicode.IsUpper) {
		return "", 0
	}
	if units, err := base64.RawStdEncoding.Strict().DecodeString(encoded); err != nil || len(units)%2 != 0 {
		return "", 0
	}
	if decoded = utf7.Decode("+" + encoded); strings.ContainsFunc(decoded, isUnusualCharacter) {
		return "", 0
	}
	if length = 1 + len(encoded); isTerminated {
		length++
	}
	return decoded, length
}

func isBase64Byte(value byte) bool {
	return (value|0x20)-'a' < 26 || value-'0' < 10 || value == '+' || value == '/'
}

// isUnusualCharacter is false for the letters and the punctuation of the scripts that mail in UTF-7 has.
func isUnusualCharacter(character rune) bool {
	const arabicEnd, hanStart = 0x700, 0x4e00
	isUsualScript := character < arabicEnd || character >= hanStart && unicode.In(character, unicode.Han, unicode.Hangul) ||
		unicode.In(character, unicode.Latin, unicode.Hiragana, unicode.Katakana, unicode.Punct, unicode.Sc) || character == 'ー'
	return !isUsualScript || !unicode.IsGraphic(character)
}

func decodeHZ(text string, start int) (decoded string, length int) {
	const maxLineBytes = 256
	encoded := hzPattern.FindString(text[start:min(len(text), start+maxLineBytes)])
	decoded, err := simplifiedchinese.HZGB2312.NewDecoder().String(encoded)
	if err != nil || strings.ContainsRune(decoded, unicode.ReplacementChar) {
		return "", 0
	}
	return decoded, len(encoded)
}

func decodePunycode(text string, start int) (decoded string, length int) {
	encoded := punycodePattern.FindString(text[start:])
	decoded, err := idna.Punycode.ToUnicode(strings.ToLower(encoded))
	if err != nil {
		return "", 0
	}
	return decoded, len(encoded)
}

func decodeRoffFont(text string, start int) (decoded string, length int) {
	return "", len(roffFontPattern.FindString(text[start:min(len(text), start+len(`\f[BI]`))]))
}

// decodeWikiTag deletes a tag between two letters. Any other is an interruption.
func decodeWikiTag(text string, start int) (decoded string, length int) {
	if !isLetterAt(text, start-1) {
		return "", 0
	}
	if length = len(wikiTagPattern.FindString(text[start:min(len(text), start+len("[/b]"))])); !isLetterAt(text, start+length) {
		return "", 0
	}
	return "", length
}

// isLetterAt takes any byte outside ASCII for a part of a letter.
func isLetterAt(text string, index int) bool {
	return index >= 0 && index < len(text) && (text[index] > unicode.MaxASCII || (text[index]|0x20)-'a' < 26)
}
