package mysql

import (
	"bytes"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The server's text of some values differs from what was stored. It rounds a FLOAT to 6 digits, writes a BOOLEAN as a number, and
// takes each byte of UTF-8 in a latin1 column for a character. A walk of source.RuleRevisionFormat6 keeps that text.

// selectReadings returns a copy of t whose fields have the readings that request needs.
func (t *table) selectReadings(request source.PageRequest) *table {
	if request.RuleRevision == source.RuleRevisionFormat6 {
		return t
	}
	termsByField := map[string][]string{}
	for _, filter := range []query.Filter{request.Filter, request.Residual} {
		filter.MapPredicates(func(leaf query.Filter) query.Filter {
			termsByField[leaf.Predicate.Field] = append(termsByField[leaf.Predicate.Field], leaf.Predicate.Value)
			return leaf
		})
	}
	selected := *t
	selected.fields = slices.Clone(t.fields)
	for index := range selected.fields {
		f := &selected.fields[index]
		terms, isSearched := termsByField[f.Name], f.FieldType == query.Keyword || f.FieldType == query.Text
		f.hasExactFloat = f.hasType("float") && f.declaredLength == 0
		f.hasBooleanWord = isSearched && f.hasType("tinyint", "bit") && f.declaredLength == 1 &&
			slices.ContainsFunc(terms, func(term string) bool { return strings.EqualFold(term, "true") || strings.EqualFold(term, "false") })
		f.hasSecondDecoding = f.isText() && (f.FieldType == query.Text && terms != nil || f.FieldType == query.Keyword && slices.ContainsFunc(terms, hasNonASCII))
	}
	return &selected
}

func hasNonASCII(text string) bool { return utf8.RuneCountInString(text) < len(text) }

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

// listOtherSpellings returns the further values that a row shows for element, because a term may name them.
func (f field) listOtherSpellings(element []byte) [][]byte {
	if f.hasBooleanWord {
		return [][]byte{strconv.AppendBool(nil, string(element) != "0")}
	}
	if !f.hasSecondDecoding || f.FieldType != query.Keyword || !doubleEncodingPattern.Match(element) {
		return nil
	}
	return [][]byte{doubleEncodingPattern.ReplaceAllFunc(element, decodeAgain)}
}

// doubleEncodingExpression matches the UTF-8 of one character, of which each byte was read as latin1. That is Windows-1252 with
// control characters for its undefined bytes. The syntax is that of both servers and of Go.
const (
	continuationExpression   = `[\x{80}-\x{bf}€‚ƒ„…†‡ˆ‰Š‹ŒŽ‘’“”•–—˜™š›œžŸ]`
	doubleEncodingExpression = `[Â-ß]` + continuationExpression + `|[à-ï]` + continuationExpression + `{2}|[ð-ô]` + continuationExpression + `{3}`
)

var doubleEncodingPattern = regexp.MustCompile(doubleEncodingExpression)

// decodeAgain returns the character for a match of doubleEncodingPattern, or the match if it stands for none.
func decodeAgain(match []byte) []byte {
	var decoded []byte
	for _, character := range string(match) {
		encoded, isEncoded := charmap.Windows1252.EncodeRune(character)
		if !isEncoded {
			encoded = byte(character)
		}
		decoded = append(decoded, encoded)
	}
	if !utf8.Valid(decoded) {
		return match
	}
	return decoded
}

// encodeAgain returns the UTF-8 of text as the server reads it from a latin1 column.
func encodeAgain(text string) string {
	var encoded strings.Builder
	for _, value := range []byte(text) {
		character := charmap.Windows1252.DecodeByte(value)
		if character == utf8.RuneError {
			character = rune(value)
		}
		encoded.WriteRune(character)
	}
	return encoded.String()
}

// findSecondDecodings returns an alternative for each match of doubleEncodingPattern in text.
func findSecondDecodings(text string) (alternatives []reading.Alternative) {
	for _, bounds := range doubleEncodingPattern.FindAllStringIndex(text, -1) {
		decoded := decodeAgain([]byte(text[bounds[0]:bounds[1]]))
		alternatives = append(alternatives, reading.Alternative{Start: bounds[0], End: bounds[1], Text: string(decoded)})
	}
	return alternatives
}

// addSecondDecodings adds to the next row the possible matches in value, which is the JSON of the text field f.
func (r *rowReader) addSecondDecodings(f field, value []byte) {
	if !f.hasSecondDecoding || f.FieldType != query.Text || !bytes.Contains(value, []byte{0xc3}) {
		return
	}
	var texts []reading.Text
	for scalar := range record.IterateScalars(value) {
		if scalar[0] == '"' && doubleEncodingPattern.Match(scalar) {
			texts = append(texts, reading.Text{Value: string(record.AppendUnescaped(nil, scalar[1:len(scalar)-1]))})
		}
	}
	r.builder.Readings.AddTexts(f.Name, texts, findSecondDecodings, r.request.Residual)
}
