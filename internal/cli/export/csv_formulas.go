package export

import (
	"bytes"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// formulaTriggers start a formula, in ASCII and in full width.
const formulaTriggers = "-=+@＝＋－＠"

// A spreadsheet that is set to another separator than the comma does not honor the quotes, and starts a cell or a row in the
// middle of a text. The patterns match such a start, what the spreadsheet may trim, any apostrophes, and a trigger. After a
// space, the other triggers and a lone equals sign are ordinary prose.
const (
	innerCellStart = `([;|\t\r\n][\p{Z}\p{C}"]*)`
	spaceCellStart = `( "*)`
)

var (
	innerFormulaPattern        = regexp.MustCompile(innerCellStart + `('*[` + formulaTriggers + `])|` + spaceCellStart + `('*=[^ ;|\t\r\n])`)
	escapedInnerFormulaPattern = regexp.MustCompile(innerCellStart + `'('*[` + formulaTriggers + `])|` + spaceCellStart + `'('*=[^ ;|\t\r\n])`)
)

// escapeInnerFormulas adds one apostrophe to each match, so that unescapeInnerFormulas restores any text.
func escapeInnerFormulas(text []byte) []byte {
	if !bytes.ContainsAny(text, ";|\t\r\n=") {
		return text
	}
	return innerFormulaPattern.ReplaceAll(text, []byte(`$1$3'$2$4`))
}

func unescapeInnerFormulas(text string) string {
	if !strings.Contains(text, "'") {
		return text
	}
	return escapedInnerFormulaPattern.ReplaceAllString(text, `$1$3$2$4`)
}

func needsApostrophe(text []byte) bool {
	if first, _ := utf8.DecodeRune(text); first == '\'' || unicode.IsControl(first) {
		return true
	}
	// Some spreadsheets trim a cell before they read it.
	first, _ := utf8.DecodeRune(bytes.TrimLeftFunc(text, func(character rune) bool {
		return unicode.IsSpace(character) || !unicode.IsGraphic(character)
	}))
	return strings.ContainsRune(formulaTriggers, first)
}
