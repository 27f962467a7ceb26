package mysql

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The server's text of some values differs from what was stored. It rounds a FLOAT to 6 digits, writes a BOOLEAN as a number, and
// takes each byte of UTF-8 in a latin1 column for a character. A walk of source.RuleRevisionFormat6 keeps that text.

// selectReadings returns a copy of t whose fields have the readings that request needs.
func (t *table) selectReadings(request source.PageRequest) *table {
	if request.RuleRevision == source.RuleRevisionFormat6 {
		return t
	}
	selected := *t
	selected.fields = slices.Clone(t.fields)
	for index := range selected.fields {
		f := &selected.fields[index]
		isSearched := f.FieldType == query.Keyword || f.FieldType == query.Text
		f.hasExactFloat = f.hasType("float") && f.declaredLength == 0
		f.hasBooleanWord = isSearched && f.hasType("tinyint", "bit") && f.declaredLength == 1 &&
			slices.ContainsFunc(store.ListTerms(request, f.Name), isBooleanWord)
		f.hasSecondDecoding = f.isText() && store.NeedsSecondDecoding(request, f.Name, f.FieldType)
	}
	return &selected
}

func isBooleanWord(term string) bool {
	return strings.EqualFold(term, "true") || strings.EqualFold(term, "false")
}

// formatOutput returns the expression whose value convertValue reads.
func (f field) formatOutput() string {
	if f.hasExactFloat {
		// The sum is a DOUBLE.
		return "CONCAT(" + f.formatText() + ", ' ', " + f.quoteName() + " + 0e0)"
	}
	return f.formatText()
}

// selectFloatText returns the server's text of a FLOAT if that is exact, and otherwise the shortest one that is. output is a value of formatOutput.
func selectFloatText(output []byte) []byte {
	roundedText, exactText, _ := bytes.Cut(output, []byte(" "))
	rounded, _ := strconv.ParseFloat(string(roundedText), 32) // A failure gives another number than exact.
	exact, err := strconv.ParseFloat(string(exactText), 32)
	switch magnitude := math.Abs(exact); {
	case err != nil || rounded == exact:
		return roundedText
	case magnitude < 1e-15 || magnitude >= 1e15:
		return []byte(strings.Replace(strconv.FormatFloat(exact, 'e', -1, 32), "+", "", 1))
	default:
		return strconv.AppendFloat(nil, exact, 'f', -1, 32)
	}
}
