package email

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"

	"github.com/fedsearch/fedsearch/internal/base/utf7"
)

var (
	codePagePattern = regexp.MustCompile(`^(?:x-)?(?:cp|ms|win|windows|ibm)[-_]?(\d+)$`)
	labelByCodePage = map[string]string{
		"932": "shift_jis", "936": "gbk", "949": "euc-kr", "950": "big5", "50220": "iso-2022-jp", "50221": "iso-2022-jp",
		"51932": "euc-jp", "54936": "gb18030", "65001": "utf-8",
	}
	// labelByAlias holds labels of Java, iconv and Windows that neither WHATWG nor IANA lists.
	labelByAlias = map[string]string{
		"uhc": "euc-kr", "euckr": "euc-kr", "eucjp": "euc-jp", "eucjp-ms": "euc-jp", "euc-cn": "gbk", "x-euc-cn": "gbk",
		"shift-jis": "shift_jis", "sjis-win": "shift_jis", "iso-2022-jp-1": "iso-2022-jp", "iso-2022-jp-2": "iso-2022-jp",
		"iso-2022-jp-3": "iso-2022-jp", "iso-2022-jp-ms": "iso-2022-jp", "latin-1": "latin1", "macroman": "macintosh",
		"chinesebig5": "big5", "gb2312_charset": "gbk",
	}
	labelByByteOrderMark = map[string]string{"\xff\xfe": "utf-16le", "\xfe\xff": "utf-16be"}
)

// findEncoding returns nil for an unknown label. It uses the labels of the WHATWG Encoding Standard first, which map a
// charset to the superset that senders really use, such as GB2312 to GBK.
func findEncoding(label string) encoding.Encoding {
	candidates := []string{label, labelByAlias[label], strings.ReplaceAll(label, "_", "-")}
	if found := codePagePattern.FindStringSubmatch(label); found != nil {
		candidates = append(candidates, labelByCodePage[found[1]], "windows-"+found[1], "ibm"+found[1])
	}
	for _, candidate := range candidates {
		if found, _ := htmlindex.Get(candidate); found != nil && found != encoding.Replacement {
			return found
		}
		if found, _ := ianaindex.MIME.Encoding(candidate); found != nil {
			return found
		}
	}
	return nil
}

// isDefaultLabel reports whether senders also write label on text that is in another charset.
func isDefaultLabel(label string) bool {
	return slices.Contains([]string{"", "utf-8", "utf8", "us-ascii"}, strings.ToLower(label))
}

// singleByteLabels lists the usual labels of the charsets that extend ASCII by single bytes.
var singleByteLabels = strings.Fields("iso-8859-1 iso-8859-2 iso-8859-9 iso-8859-15 windows-1250 windows-1251 windows-1252 windows-1254")

func isSingleByteLabel(label string) bool {
	return slices.ContainsFunc(singleByteLabels, func(known string) bool { return len(known) == len(label) && strings.EqualFold(known, label) })
}

// DecodeCharset converts content to UTF-8. isKnown is false if the text is probably wrong: label is unknown and content
// is not plainly UTF-8, or content does not fit the charset.
func DecodeCharset(label string, content []byte) (text string, isKnown bool) {
	label = strings.ToLower(strings.TrimSpace(label))
	isDefault := isDefaultLabel(label)
	if marked := labelByByteOrderMark[string(content[:min(2, len(content))])]; marked != "" {
		label = marked
		content = content[2:]
	} else if isDefault && bytes.Contains(content, []byte("\x1b$B")) {
		label = "iso-2022-jp"
	} else if isDefault {
		// ESC $ selects another double-byte charset of ISO 2022.
		return repairUTF8(string(content)), isWestern(content) && !bytes.Contains(content, []byte("\x1b$"))
	}
	if strings.HasSuffix(label, "utf-7") {
		return utf7.Decode(repairUTF8(string(content))), true
	}
	if isSingleByteLabel(label) && isASCII(content) {
		return string(content), true
	}
	if found := findEncoding(label); found != nil {
		if decoded, err := found.NewDecoder().Bytes(content); err == nil {
			// A text that is cut may end in one incomplete character.
			return string(decoded), bytes.Count(decoded, []byte("\ufffd")) <= 1
		}
	}
	// The 7-bit charsets of ISO 2022 switch with ESC and SO.
	return repairUTF8(string(content)), utf8.Valid(content) && !bytes.ContainsAny(content, "\x1b\x0e")
}

// decodeUndeclared guards against a wrong label, by which content was decoded as declaredText. It returns the reading of content without
// a label if that is plausible and differs, and otherwise "". isPlausible is false if both readings are equal and fail isWestern.
func decodeUndeclared(label string, content []byte, declaredText string) (text string, isPlausible bool) {
	// UTF-7 is also valid ASCII, and so is much UTF-16.
	isEncodedASCII := strings.HasSuffix(strings.ToLower(label), "utf-7") || (strings.Contains(label, "16") && IsBinary(content))
	if isDefaultLabel(label) || isEncodedASCII || declaredText == string(content) {
		return "", true
	}
	text, isKnown := DecodeCharset("", content)
	switch {
	case text == declaredText:
		return "", isKnown
	case isKnown:
		return text, true
	default:
		return "", true
	}
}

func isASCII(content []byte) bool { return measureASCII(content) == len(content) }

// measureASCII returns the number of ASCII bytes at the start of text.
func measureASCII[T string | []byte](text T) (length int) {
	const highBits = 0x8080808080808080
	for length+8 <= len(text) && binary.LittleEndian.Uint64([]byte(text[length:length+8]))&highBits == 0 {
		length += 8
	}
	for length < len(text) && text[length] < utf8.RuneSelf {
		length++
	}
	return length
}

// repairUTF8 reads each byte that is not part of a UTF-8 sequence as Windows-1252, the most common undeclared charset.
func repairUTF8(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	var repaired strings.Builder
	repaired.Grow(len(text) + len(text)/8)
	var previous rune
	for len(text) > 0 {
		if length := measureASCII(text); length > 0 {
			repaired.WriteString(text[:length])
			previous, text = rune(text[length-1]), text[length:]
			continue
		}
		character, length := utf8.DecodeRuneInString(text)
		if (character == utf8.RuneError && length == 1) || isAccidentalUTF8(previous, character, text[length:]) {
			character = charmap.Windows1252.DecodeByte(text[0])
			length = 1
		}
		repaired.WriteRune(character)
		previous = character
		text = text[length:]
	}
	return repaired.String()
}

// isAccidentalUTF8 reports whether current is a lone character of another script at the end of a Latin word. In
// Windows-1252, an accented letter and the punctuation after it can form a valid sequence, as in "Fuß“".
func isAccidentalUTF8(previous, current rune, rest string) bool {
	return current >= utf8.RuneSelf && unicode.Is(unicode.Latin, previous) && (rest == "" || rest[0] < utf8.RuneSelf) &&
		!unicode.In(current, unicode.Latin, unicode.Common, unicode.Inherited)
}
