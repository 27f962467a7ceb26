package postgres

import (
	"bytes"
	"fmt"
	"regexp"
	"unicode/utf8"
)

// A server that is not in UTF-8 fails a statement on a byte that has no Unicode character, and on a JSON escape that has no
// character in its encoding. Statements therefore mask both, and rowReader unmasks them.

// undefinedBytesByEncoding holds, as the content of a bracket expression, the bytes that a single-byte encoding cannot convert.
var undefinedBytesByEncoding = map[string]string{
	"ISO_8859_6": `\xa1-\xa3\xa5-\xab\xae-\xba\xbc-\xbe\xc0\xdb-\xdf\xf3-\xff`,
	"ISO_8859_7": `\xae\xd2\xff`,
	"ISO_8859_8": `\xa1\xbf-\xde\xfb\xfc\xff`,
	"LATIN3":     `\xa5\xae\xbe\xc3\xd0\xe3\xf0`,
	"WIN874":     `\x81-\x84\x86-\x90\x98-\x9f\xdb-\xde\xfc-\xff`,
	"WIN1250":    `\x81\x83\x88\x90\x98`,
	"WIN1251":    `\x98`,
	"WIN1252":    `\x81\x8d\x8f\x90\x9d`,
	"WIN1253":    `\x81\x88\x8a\x8c-\x90\x98\x9a\x9c-\x9f\xaa\xd2\xff`,
	"WIN1254":    `\x81\x8d-\x90\x9d\x9e`,
	"WIN1255":    `\x81\x8a\x8c-\x90\x9a\x9c-\x9f\xca\xd9-\xdf\xfb\xfc\xff`,
	"WIN1257":    `\x81\x83\x88\x8a\x8c\x90\x98\x9a\x9c\x9f\xa1\xa5`,
	"WIN1258":    `\x81\x8a\x8d-\x90\x9a\x9d\x9e`,
}

// substituteByte masks an undefined byte. JSON text holds a control character only as an escape.
const substituteByte = 0x1a

// maskUndefinedBytes returns the expression value with substituteByte for each undefined byte.
func (l locale) maskUndefinedBytes(value string) string {
	undefinedBytes, hasUndefinedBytes := undefinedBytesByEncoding[l.serverEncoding]
	if !hasUndefinedBytes {
		return value
	}
	return fmt.Sprintf(`regexp_replace((%s)::text COLLATE "C", $re$[%s]$re$, chr(%d), 'g')`, value, undefinedBytes, substituteByte)
}

// masksEscapes is true if the values of the field hold U+0001 and four hexadecimal digits for each escape outside ASCII, and for U+0001 itself.
func (f field) masksEscapes() bool {
	return f.fieldType != 0 && f.column.hasType("json") && !f.locale.isUTF8()
}

// maskEscapes requires JSON text in which every backslash starts an escape.
func maskEscapes(text string) string {
	return fmt.Sprintf(`regexp_replace(%s, $re$\\u(0001|(?!00[0-7])....)$re$, $re$\\u0001\1$re$, 'g')`, text)
}

// formatUTF8Hex returns the expression for the UTF-8 of the text value, in hexadecimal.
func (l locale) formatUTF8Hex(value string) string {
	return fmt.Sprintf("encode(convert_to(%s, '%s'), 'hex')", l.maskUndefinedBytes(value), l.clientEncoding)
}

// formatUTF8Hex is that of the locale for one value of the field, in lower case. It encodes the code point of each masked escape, or surrogate pair of them.
func (f field) formatUTF8Hex(value string) string {
	if !f.masksEscapes() {
		return f.locale.formatUTF8Hex(value)
	}
	return fmt.Sprintf(`(SELECT coalesce(string_agg(CASE WHEN c IS NULL THEN %s WHEN c = 1 THEN '01'
  ELSE to_hex(CASE WHEN c < 2048 THEN x'c080'::int8 WHEN c < 65536 THEN x'e08080'::int8 ELSE x'f0808080'::int8 END
    + (c >> 18 << 24) + ((c >> 12 & 63) << 16) + ((c >> 6 & 63) << 8) + (c & 63)) END, '' ORDER BY n), '')
FROM regexp_matches(%s, $re$(?:\u0001(d[89ab]..))?\u0001(....)|([^\u0001]+)$re$, 'g') WITH ORDINALITY AS parts(m, n),
  LATERAL (SELECT coalesce(((('x' || m[1])::bit(16)::int - x'd800'::int) << 10) + x'10000'::int - x'dc00'::int, 0)
    + ('x' || m[2])::bit(16)::int) AS code_point(c))`, f.locale.formatUTF8Hex("m[3]"), value)
}

// maskedEscapePattern captures an escaped backslash, or the parts of a masked escape that form the original one.
var maskedEscapePattern = regexp.MustCompile(`(\\\\)|(\\u)0001([0-9a-fA-F]{4})`)

// unmaskValue returns the JSON text value in UTF-8. isLossy is true if U+FFFD has replaced a byte.
func (f field) unmaskValue(value []byte) (unmasked []byte, isLossy bool) {
	if f.locale.isUTF8() {
		return value, false
	}
	if f.masksEscapes() {
		value = maskedEscapePattern.ReplaceAll(value, []byte("$1$2$3"))
	}
	if utf8.Valid(value) && bytes.IndexByte(value, substituteByte) < 0 {
		return value, false
	}
	replacement := []byte(string(utf8.RuneError))
	return bytes.ReplaceAll(bytes.ToValidUTF8(value, replacement), []byte{substituteByte}, replacement), true
}
