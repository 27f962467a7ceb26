package store

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A server that holds UTF-8 as Latin-1 or Windows-1252 takes each of its bytes for a character. Some correct text looks the same, as
// "É’" does, so a value keeps the server's decoding and gains a second one.

// DoubleEncodingExpression matches one character that was decoded so. Its syntax is that of Go, PCRE2 and ICU.
const (
	continuationExpression   = `[\x{80}-\x{bf}€‚ƒ„…†‡ˆ‰Š‹ŒŽ‘’“”•–—˜™š›œžŸ]`
	DoubleEncodingExpression = `[Â-ß]` + continuationExpression + `|[à-ï]` + continuationExpression + `{2}|[ð-ô]` + continuationExpression + `{3}`
)

var doubleEncodingPattern = regexp.MustCompile(DoubleEncodingExpression)

// ListTerms returns the values of the predicates that request has on the field called name.
func ListTerms(request source.PageRequest, name string) (terms []string) {
	for _, filter := range []query.Filter{request.Filter, request.Residual} {
		filter.MapPredicates(func(leaf query.Filter) query.Filter {
			if leaf.Predicate.Field == name {
				terms = append(terms, leaf.Predicate.Value)
			}
			return leaf
		})
	}
	return terms
}

// NeedsSecondDecoding reports whether a term of request may match the field called name only in its second decoding.
func NeedsSecondDecoding(request source.PageRequest, name string, fieldType query.FieldType) bool {
	terms := ListTerms(request, name)
	return request.RuleRevision != source.RuleRevisionFormat6 &&
		(fieldType == query.Text && terms != nil || fieldType == query.Keyword && slices.ContainsFunc(terms, hasNonASCII))
}

func hasNonASCII(text string) bool { return utf8.RuneCountInString(text) < len(text) }

// AppendDoubleEncodings appends to spellings the texts whose second decoding is one of them.
func AppendDoubleEncodings(spellings []string) []string {
	for _, text := range spellings {
		if !hasNonASCII(text) {
			continue
		}
		var latin1, windows1252 strings.Builder
		for _, value := range []byte(text) {
			character := charmap.Windows1252.DecodeByte(value)
			if character == utf8.RuneError {
				character = rune(value) // As in the latin1 of MySQL.
			}
			latin1.WriteRune(rune(value))
			windows1252.WriteRune(character)
		}
		spellings = append(spellings, slices.Compact([]string{latin1.String(), windows1252.String()})...)
	}
	return spellings
}

// decodeAgain returns the character for a match of doubleEncodingPattern, or the match if it stands for none.
func decodeAgain(match string) string {
	var decoded []byte
	for _, character := range match {
		encoded, isEncoded := charmap.Windows1252.EncodeRune(character)
		if !isEncoded {
			encoded = byte(character)
		}
		decoded = append(decoded, encoded)
	}
	if !utf8.Valid(decoded) {
		return match
	}
	return string(decoded)
}

func findSecondDecodings(text string) (alternatives []reading.Alternative) {
	for _, bounds := range doubleEncodingPattern.FindAllStringIndex(text, -1) {
		alternatives = append(alternatives, reading.Alternative{Start: bounds[0], End: bounds[1], Text: decodeAgain(text[bounds[0]:bounds[1]])})
	}
	return alternatives
}

// AddMemberWithSecondDecoding is AddMember for a keyword or a text. The second decoding of a text gives possible matches of
// residual. That of a keyword, which has no readings, is a further element of its value.
func (b *RowBuilder) AddMemberWithSecondDecoding(name string, fieldType query.FieldType, value []byte, residual query.Filter) {
	var texts []reading.Text
	// Each match starts with this byte.
	if bytes.IndexByte(value, 0xc3) >= 0 {
		for scalar := range record.IterateScalars(value) {
			if scalar[0] == '"' && doubleEncodingPattern.Match(scalar) {
				texts = append(texts, reading.Text{Value: string(record.AppendUnescaped(nil, scalar[1:len(scalar)-1]))})
			}
		}
	}
	switch {
	case texts == nil:
	case fieldType == query.Text:
		b.readings.AddTexts(name, texts, findSecondDecodings, residual)
	default:
		elements := slices.Collect(record.IterateScalars(value))
		for _, text := range texts {
			elements = append(elements, record.AppendString(nil, doubleEncodingPattern.ReplaceAllStringFunc(text.Value, decodeAgain)))
		}
		value = slices.Concat([]byte("["), bytes.Join(elements, []byte(",")), []byte("]"))
	}
	b.AddMember(name, value)
}
