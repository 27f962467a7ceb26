package pdf

import (
	"bytes"
	_ "embed" // For the glyph list.
	"encoding/hex"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/simplifiedchinese"
	"golang.org/x/text/encoding/traditionalchinese"
	"golang.org/x/text/encoding/unicode"
)

// glyphList is the Adobe Glyph List 2.0, unchanged. Its header holds its licence.
//
//go:embed glyphlist.txt
var glyphList string

var getDigitsByGlyphName = sync.OnceValue(func() map[string]string {
	digitsByName := map[string]string{}
	for line := range strings.Lines(glyphList) {
		if name, digits, isEntry := strings.Cut(strings.TrimSpace(line), ";"); isEntry && line[0] != '#' {
			digitsByName[name] = strings.ReplaceAll(digits, " ", "")
		}
	}
	return digitsByName
})

// decodeGlyphName follows the Adobe Glyph List Specification. It returns "" for an unknown name.
func decodeGlyphName(name string) string {
	var text strings.Builder
	name, _, _ = strings.Cut(name, ".")
	for component := range strings.SplitSeq(name, "_") {
		// The list maps small capitals and old-style digits to private use.
		for _, suffix := range []string{"small", "oldstyle"} {
			if base := strings.TrimSuffix(component, suffix); strings.HasPrefix(getDigitsByGlyphName()[component], "F") {
				component = base
			}
		}
		digits, isListed := getDigitsByGlyphName()[component]
		if !isListed && strings.HasPrefix(component, "uni") {
			digits = component[3:]
		}
		if encoded, err := hex.DecodeString(digits); err == nil && len(encoded) >= 2 {
			text.WriteString(decodeUTF16(encoded))
		} else if value, err := strconv.ParseUint(strings.TrimPrefix(component, "u"), 16, 21); err == nil && component[0] == 'u' && len(component) >= 5 {
			text.WriteRune(rune(value))
		}
	}
	return text.String()
}

// The characters of the built-in encodings of Annex D that differ from ASCII. A space marks an unused code.
var (
	standardFrom0xA1 = []rune("¡¢£⁄¥ƒ§¤'“«‹›ﬁﬂ –†‡· ¶•‚„”»…‰ ¿ `´ˆ˜¯˘˙¨ ˚¸ ˝˛ˇ—                Æ ª    ŁØŒº     æ   ı  łøœß")
	symbolFrom0x41   = []rune("ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_‾αβχδεφγηιϕκλμνοπθρστυϖωξψζ")
	// texLigatures holds the ligatures of TeX's encodings OT1 and T1, for bitmap fonts that name a glyph by its code.
	texLigatures = map[int]string{11: "ff", 12: "fi", 13: "fl", 14: "ffi", 15: "ffl", 27: "ff", 28: "fi", 29: "fl", 30: "ffi", 31: "ffl"}
)

// decodeBaseCode returns the text of a code in a named encoding or a standard font, or "".
func decodeBaseCode(name string, code int) string {
	isSymbolic := name == "Symbol" || name == "ZapfDingbats"
	switch {
	case code == '\t' || code == '\n' || code == '\r':
		return " "
	case code < ' ':
		return ""
	case name == "WinAnsiEncoding" && code == 0x7f:
		return "•"
	case name == "WinAnsiEncoding":
		return string(charmap.Windows1252.DecodeByte(byte(code)))
	case name == "MacRomanEncoding":
		return string(charmap.Macintosh.DecodeByte(byte(code)))
	case name == "Symbol" && code >= 0x41 && code-0x41 < len(symbolFrom0x41):
		return string(symbolFrom0x41[code-0x41])
	case name == "ZapfDingbats" || (isSymbolic && code > '~'):
		return " "
	case code <= '~':
		return string(rune(code))
	case code >= 0xa1 && code-0xa1 < len(standardFrom0xA1):
		return strings.TrimSpace(string(standardFrom0xA1[code-0xa1]))
	default:
		return ""
	}
}

// readSimpleEncoding returns the text of each code of a simple font (9.6.6), or "". It sets isNamed for the codes of Differences.
func (r *reader) readSimpleEncoding(dictionary types.Dict, baseFont string, isNamed *[256]bool) *[256]string {
	var texts [256]string
	description := r.getDictionary(dictionary["Encoding"])
	name := r.getName(dictionary["Encoding"]) + r.getName(description["BaseEncoding"])
	hasBase := name != ""
	if !hasBase {
		name = baseFont
		if r.getName(dictionary["Subtype"]) == "TrueType" {
			name = "WinAnsiEncoding"
		}
	}
	for code := range texts {
		texts[code] = decodeBaseCode(name, code)
	}
	descriptor := r.getDictionary(dictionary["FontDescriptor"])
	if descriptor["FontFile3"] != nil && !hasBase {
		// The encoding inside a compact font is not read, and only its ASCII part is predictable.
		clear(texts[utf8.RuneSelf:])
	}
	if program := descriptor["FontFile"]; program != nil && !hasBase {
		content := r.decodeStream(program)
		readType1Encoding(content, &texts)
		r.sink.Release(len(content))
	}
	code := 0
	for _, element := range r.getArray(description["Differences"]) {
		if number, isNumber := r.getNumber(element); isNumber {
			code = int(number)
			continue
		}
		if code >= 0 && code < len(texts) {
			texts[code] = decodeNamedCode(r.getName(element), code)
			isNamed[code] = true
		}
		code++
	}
	return &texts
}

// decodeNamedCode takes a name such as a65 for the character 65, if that is also its code.
func decodeNamedCode(name string, code int) string {
	if text := decodeGlyphName(name); text != "" || name != "a"+strconv.Itoa(code) {
		return text
	}
	return texLigatures[code] + decodeBaseCode("WinAnsiEncoding", code)
}

// readType1Encoding reads the entries "dup CODE /NAME put" from the clear text of a font program.
func readType1Encoding(program []byte, texts *[256]string) {
	program, _, _ = bytes.Cut(program, []byte("eexec"))
	_, program, _ = bytes.Cut(program, []byte("/Encoding"))
	input := lexer{program}
	for next := input.readToken(); next.kind != tokenEnd && string(next.text) != "def"; next = input.readToken() {
		if string(next.text) != "dup" {
			continue
		}
		if code, name := input.readToken(), input.readToken(); name.kind == tokenName && code.number >= 0 && code.number < 256 {
			texts[int(code.number)] = decodeGlyphName(string(name.text))
		}
	}
}

// predefinedCharset is the charset of the codes of a family of predefined CMaps (9.7.5.2).
type predefinedCharset struct {
	namePart string
	charset  encoding.Encoding
	// getLength returns the length of the code that starts with a byte.
	getLength func(first byte) int
}

func getDoubleByteLength(first byte) int { return 1 + int(first>>7) }

func getUTF16Length(first byte) int {
	if first >= 0xd8 && first <= 0xdb {
		return 4
	}
	return 2
}

func getShiftJISLength(first byte) int {
	if first >= 0xa0 && first <= 0xdf {
		return 1
	}
	return getDoubleByteLength(first)
}

// predefinedCharsets is searched in order.
var predefinedCharsets = []predefinedCharset{
	{"-UCS2", unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM), getUTF16Length},
	{"-UTF16", unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM), getUTF16Length},
	{"RKSJ", japanese.ShiftJIS, getShiftJISLength},
	{"B5", traditionalchinese.Big5, getDoubleByteLength},
	{"GBK", simplifiedchinese.GBK, getDoubleByteLength},
	{"GB-EUC", simplifiedchinese.GBK, getDoubleByteLength},
	{"GBpc-EUC", simplifiedchinese.GBK, getDoubleByteLength},
	{"KSC-EUC", korean.EUCKR, getDoubleByteLength},
	{"KSCms", korean.EUCKR, getDoubleByteLength},
	{"KSCpc", korean.EUCKR, getDoubleByteLength},
}
