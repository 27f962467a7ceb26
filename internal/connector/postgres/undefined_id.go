package postgres

import (
	"fmt"
	"strings"
)

// undefinedIDPrefix starts an id that has an undefined character. The bytes of the column follow in hexadecimal. No encoding with
// undefined characters has U+FFFD, so such an id equals no other.
const undefinedIDPrefix = "\ufffd"

// mayHaveUndefinedIDs is false for the usual types whose text is ASCII.
func (t *table) mayHaveUndefinedIDs() bool {
	hasASCIIText := t.id.isInteger() || t.id.isTemporal() || t.id.hasType("uuid", "numeric")
	return undefinedBytesByEncoding[t.locale.serverEncoding] != "" && !hasASCIIText
}

// formatIDHex returns the expression for the UTF-8 of a row's id, in hexadecimal.
func (t *table) formatIDHex() string {
	id := "t." + t.id.quoteName() + "::text"
	if !t.mayHaveUndefinedIDs() {
		return t.locale.formatUTF8Hex(id)
	}
	return "encode(" + t.formatIDOutput() + ", 'hex')"
}

// formatIDOutput returns an expression whose binary format is the UTF-8 of a row's id.
func (t *table) formatIDOutput() string {
	id := "t." + t.id.quoteName() + "::text"
	if !t.mayHaveUndefinedIDs() {
		return id
	}
	return fmt.Sprintf(`CASE WHEN %[1]s COLLATE "C" = %[2]s THEN convert_to(%[1]s, 'UTF8') `+
		`ELSE decode('%[3]x', 'hex') || convert_to(encode(convert_to(%[1]s, '%[4]s'), 'hex'), 'UTF8') END`,
		id, t.locale.maskUndefinedBytes(id), undefinedIDPrefix, t.locale.serverEncoding)
}

// bindID returns an expression for the value of the column in the row with id.
func (t *table) bindID(s *statement, id string) string {
	digits, isUndefined := strings.CutPrefix(id, undefinedIDPrefix)
	if !isUndefined || !t.mayHaveUndefinedIDs() {
		if t.id.IsComposite { // The server would infer the type record, which has no input function.
			return s.bind(id) + "::" + t.id.DeclaredType
		}
		return s.bind(id)
	}
	value := fmt.Sprintf(`convert_from(decode(%s, 'hex'), '%s')::%s`, s.bind(digits), t.locale.serverEncoding, t.id.DeclaredType)
	if t.id.Collation == "" {
		return value
	}
	// convert_from has the collation "C". The subquery makes the default collation implicit, so that the column's applies.
	return `(SELECT ` + value + ` COLLATE "default")`
}
