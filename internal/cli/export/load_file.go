package export

import (
	"slices"
	"strings"
	"unicode"
)

// The delimiters of a Concordance load file.
const (
	loadFileSeparator = "\x14"
	loadFileQuote     = "þ"
	loadFileNewline   = "®"
)

const loadFileNewlineSubstitute = "(R)"

var loadFileColumns = []string{
	"BEGDOC", "ENDDOC", "BEGATTACH", "ENDATTACH", "PARENTDOC", "CUSTODIAN", "SOURCE", "SOURCEID", "DATETIME", "FROM", "TO", "CC", "BCC",
	"SUBJECT", "MESSAGEID", "THREAD", "FILENAME", "FILESIZE", "MD5", "SHA256", "TEXTSHA256", "EXCEPTIONS", "NATIVEPATH", "TEXTPATH",
}

// loadFileReplacer substitutes the delimiters in a value, since the readers of the format do not agree on an escape.
var loadFileReplacer = strings.NewReplacer(
	loadFileQuote, "Þ", loadFileNewline, loadFileNewlineSubstitute, "\r\n", loadFileNewline, "\r", loadFileNewline, "\n", loadFileNewline,
	"\u0085", loadFileNewline, "\u2028", loadFileNewline, "\u2029", loadFileNewline,
)

func formatLoadFileValue(value string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, loadFileReplacer.Replace(value))
}

// isLoadFileValue reports whether stored is how a load file holds value. Version 0.7.0 wrote loadFileNewline unchanged.
func isLoadFileValue(stored, value string) bool {
	return stored == formatLoadFileValue(value) || stored == formatLoadFileValue(strings.ReplaceAll(value, loadFileNewline, "\u2028"))
}

func appendLoadFileLine(buffer []byte, values []string) []byte {
	for index, value := range values {
		if index > 0 {
			buffer = append(buffer, loadFileSeparator...)
		}
		buffer = append(append(append(buffer, loadFileQuote...), formatLoadFileValue(value)...), loadFileQuote...)
	}
	return append(buffer, "\r\n"...)
}

// appendDocumentLine appends the values of loadFileColumns.
func appendDocumentLine(buffer []byte, valueByColumn map[string]string) []byte {
	values := make([]string, len(loadFileColumns))
	for index, column := range loadFileColumns {
		values[index] = valueByColumn[column]
	}
	return appendLoadFileLine(buffer, values)
}

// getLoadFileValue returns the value of column in a line that appendDocumentLine wrote.
func getLoadFileValue(line, column string) string {
	values := strings.Split(strings.TrimRight(line, "\r\n"), loadFileSeparator)
	if len(values) != len(loadFileColumns) {
		return ""
	}
	return strings.Trim(values[slices.Index(loadFileColumns, column)], loadFileQuote)
}
