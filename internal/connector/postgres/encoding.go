package postgres

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A server that is not in UTF-8 fails a statement on a byte that has no Unicode character, and on a JSON escape that has no
// character in its encoding. Statements therefore mask both, and rowReader unmasks them.

// undefinedBytesByEncoding holds, as the content of a bracket expression, the codes that an encoding cannot convert. It lacks
// the four-byte codes of EUC_TW, which exceed the greatest character of an expression. See maskFourByteCodes.
var undefinedBytesByEncoding = map[string]string{
	"EUC_JP": `\xa2af-\xa2b9\xa2c2-\xa2c9\xa2d1-\xa2db\xa2eb-\xa2f1\xa2fa-\xa2fd\xa3a1-\xa3af\xa3ba-\xa3c0\xa3db-\xa3e0\xa3fb-\xa3fe` +
		`\xa4f4-\xa4fe\xa5f7-\xa5fe\xa6b9-\xa6c0\xa6d9-\xa6fe\xa7c2-\xa7d0\xa7f2-\xa7fe\xa8c1-\xacfe\xadbf\xadd7-\xadde\xadfd-\xaffe` +
		`\xcfd4-\xcffe\xf4a7-\x8fa2ae\x8fa2b7\x8fa2ba-\x8fa2c1\x8fa2c5-\x8fa2ea\x8fa2f2-\x8fa6e0\x8fa6e6\x8fa6e8\x8fa6eb\x8fa6ed-\x8fa6f0` +
		`\x8fa6fd-\x8fa7c1\x8fa7cf-\x8fa7f1\x8fa8a1-\x8fa8fe\x8fa9a3\x8fa9a5\x8fa9a7\x8fa9aa\x8fa9ae\x8fa9b1-\x8fa9c0\x8fa9d1-\x8fa9fe` +
		`\x8faab9\x8faaf8-\x8faafe\x8fabbc\x8fabc4\x8fabf8-\x8faffe\x8fede4-\x8ff3f2\x8ff5a1-\x8ffefe`,
	"EUC_CN": `\xa2a1-\xa2b0\xa2e3-\xa2e4\xa2ef-\xa2f0\xa2fd-\xa2fe\xa4f4-\xa4fe\xa5f7-\xa5fe\xa6b9-\xa6c0\xa6d9-\xa6fe\xa7c2-\xa7d0` +
		`\xa7f2-\xa7fe\xa8bb-\xa8c4\xa8ea-\xa9a3\xa9f0-\xaffe\xd7fa-\xd7fe\xf8a1-\xfefe`,
	"EUC_KR": `\xa2e9-\xa2fe\xa5ab-\xa5af\xa5ba-\xa5c0\xa5d9-\xa5e0\xa5f9-\xa5fe\xa6e5-\xa6fe\xa7f0-\xa7fe\xa8a5\xa8a7\xa8b0\xaaf4-\xaafe` +
		`\xabf7-\xabfe\xacc2-\xacd0\xacf2-\xaffe\xc9a1-\xc9fe\xfea1-\xfefe`,
	"EUC_TW": `\x80a1-\xa0fe\xa1ba-\xa1bd\xa2a4\xa2a6\xa3cf-\xa3fe\xa4be\xa4c0\xa5f1-\xa5fe\xa6bf-\xc1fe\xc2c2-\xc3fe\xfdcc-\xfffe`,
	"EUC_JIS_2004": `\xa4fc-\xa4fe\xa8df-\xa8e6\xa8fd-\xa8fe\xacf4-\xacfc\xadd8-\xadde\xadf0-\xadf2\xadf4-\xadf7\xadfa-\xadfc\x8fa2a1-\x8fa2fe` +
		`\x8fa6a1-\x8fa7fe\x8fa9a1-\x8fabfe\x8fb0a1-\x8fedfe\x8ffef7-\x8ffefe`,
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

// selectDecodings returns t, or a copy in which the fields that request searches are also read as UTF-8.
func (t *table) selectDecodings(request source.PageRequest) *table {
	if t.locale.serverEncoding != "LATIN1" && t.locale.serverEncoding != "WIN1252" {
		return t
	}
	selected := *t
	selected.fields = slices.Clone(t.fields)
	for index, current := range selected.fields {
		selected.fields[index].hasSecondDecoding = store.NeedsSecondDecoding(request, current.name, current.fieldType)
	}
	return &selected
}

// substituteByte masks an undefined byte. JSON text holds a control character only as an escape.
const substituteByte = 0x1a

// maskUndefinedBytes returns the expression value with substituteByte for each undefined byte.
func (l locale) maskUndefinedBytes(value string) string {
	undefinedBytes, hasUndefinedBytes := undefinedBytesByEncoding[l.serverEncoding]
	if !hasUndefinedBytes {
		return value
	}
	if l.serverEncoding == "EUC_TW" {
		value = maskFourByteCodes(value)
	}
	return fmt.Sprintf(`regexp_replace((%s)::text COLLATE "C", $re$[%s]$re$, chr(%d), 'g')`, value, undefinedBytes, substituteByte)
}

// maskFourByteCodes masks the codes of EUC_TW after the last one of plane 2, and replaces those of plane 1 with their two-byte forms.
func maskFourByteCodes(value string) string {
	return fmt.Sprintf(`CASE WHEN position(decode('8e', 'hex') IN convert_to((%[1]s)::text, 'EUC_TW')) = 0 THEN (%[1]s)::text COLLATE "C"
ELSE (SELECT convert_from(string_agg(CASE WHEN length(code) < 4 THEN code WHEN code > decode('8ea2f2c4', 'hex') THEN decode('%[2]x', 'hex')
    WHEN code < decode('8ea2', 'hex') THEN substr(code, 3) ELSE code END, '' ORDER BY code_index), 'EUC_TW')
  FROM unnest(string_to_array((%[1]s)::text COLLATE "C", NULL)) WITH ORDINALITY AS codes(code_text, code_index),
    convert_to(code_text, 'EUC_TW') AS code) END`, value, substituteByte)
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
