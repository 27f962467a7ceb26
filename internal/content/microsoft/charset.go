package microsoft

import (
	"slices"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

const (
	codePageUTF16   = 1200
	codePageWestern = 1252
	codePageLatin1  = 28591
	codePageUTF8    = 65001
)

func decodeUTF16(data []byte) string {
	text := make([]byte, 0, len(data)/2)
	for offset := 0; offset+1 < len(data); offset += 2 {
		character := rune(data[offset]) | rune(data[offset+1])<<8
		if utf16.IsSurrogate(character) {
			if character = utf16.DecodeRune(character, rune(getUint16(data, offset+2))); character != utf8.RuneError {
				offset += 2
			}
		}
		text = utf8.AppendRune(text, character)
	}
	return string(text)
}

// isASCII reports whether data reads the same in every code page. ESC switches the charset in ISO 2022.
func isASCII(data []byte) bool {
	return !slices.ContainsFunc(data, func(value byte) bool { return value >= utf8.RuneSelf || value == '\x1b' })
}

// decodeCodePage returns data in UTF-8. It reports an unknown codePage, and then uses Windows-1252.
func (r *reader) decodeCodePage(data []byte, codePage int) string {
	if codePage == codePageUTF16 {
		return decodeUTF16(data)
	}
	if isASCII(data) {
		return string(data)
	}
	found, isCached := r.encodingByCodePage[codePage]
	if !isCached {
		const lookupBytes = 1 << 10
		if !r.spend(lookupBytes) {
			return ""
		}
		if r.encodingByCodePage == nil {
			r.encodingByCodePage = map[int]encoding.Encoding{}
		}
		found = email.FindCodePage(codePage)
		r.encodingByCodePage[codePage] = found
	}
	if found == nil {
		r.addFault(FaultUnknownCharset)
		found = charmap.Windows1252
	}
	decoded, err := found.NewDecoder().Bytes(data)
	text := string(decoded)
	if err != nil || strings.Count(text, "\ufffd") > 1 {
		r.addFault(FaultUnknownCharset)
	}
	return text
}

// languagesByCodePage holds the language identifiers of [MS-LCID] whose code page is not Windows-1252. A value below
// 0x400 stands for all regions of a language.
var languagesByCodePage = map[int][]int{
	874: {0x1e}, 932: {0x11}, 936: {0x04}, 949: {0x12}, 950: {0x404, 0xc04, 0x1404},
	1250: {0x05, 0x0e, 0x15, 0x18, 0x1a, 0x1b, 0x1c, 0x24},
	1251: {0x02, 0x19, 0x22, 0x23, 0x2f, 0x3f, 0x40, 0x44, 0x50, 0xc1a, 0x1c1a, 0x201a, 0x281a},
	1253: {0x08}, 1254: {0x1f, 0x2c, 0x43}, 1255: {0x0d}, 1256: {0x01, 0x20, 0x29}, 1257: {0x25, 0x26, 0x27}, 1258: {0x2a},
}

// findLanguageCodePage returns the code page that Windows uses for languageID.
func findLanguageCodePage(languageID int) int {
	for _, candidate := range []int{languageID & 0xffff, languageID & 0x3ff} {
		for codePage, languages := range languagesByCodePage {
			if slices.Contains(languages, candidate) {
				return codePage
			}
		}
	}
	return codePageWestern
}

// isPlausiblyWestern reports whether data is spelled like a Western European language in Windows-1252.
func isPlausiblyWestern(data []byte) bool {
	_, isKnown := email.DecodeCharset("", getRange(data, 0, 1<<20))
	return isKnown
}
