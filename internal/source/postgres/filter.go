package postgres

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source/spelling"
)

const (
	// maxSpellings bounds the values with which one keyword is compared. Beyond it a regular expression is used.
	maxSpellings = 256
	// maxRegexpCount keeps a statement within the server's cache of 32 compiled expressions. Beyond that the server
	// would compile every expression again for every row.
	maxRegexpCount = 24
	// maxRegexpBytes keeps the time to compile an expression small.
	maxRegexpBytes = 32 << 10
	// maxNumberLength keeps a literal within the range of the type numeric.
	maxNumberLength = 1000
)

// irregularCharacters is tested on its own: as a branch of another expression it would keep a trigram index from being
// used. It is written with escapes, so that operators can repeat it in the condition of a partial index.
var irregularCharacters = strings.Trim(strconv.QuoteToASCII(spelling.IrregularCharacters), `"`)

var sqlOperators = map[query.Operator]string{
	query.OpEqual: "=", query.OpLess: "<", query.OpLessOrEqual: "<=", query.OpGreater: ">", query.OpGreaterOrEqual: ">=",
}

func (*connector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	var isExact bool
	switch predicate.Type {
	case query.Number:
		isExact = len(predicate.Value) <= maxNumberLength
	case query.Time:
		// The server rounds to microseconds, and rows show times outside these years as the nearest limit.
		year := predicate.Time.Year()
		isExact = predicate.Time.Nanosecond()%int(time.Microsecond) == 0 && year > 1 && year < 9999
	default:
		if isExact = listExactSpellings(predicate) != nil; !isExact && formatRegexp(predicate) != "" {
			return query.PushdownInexact
		}
	}
	if isExact {
		return query.PushdownExact
	}
	return query.PushdownNone
}

// listExactSpellings returns the values that satisfy a keyword equality, or nil if they cannot be listed.
func listExactSpellings(predicate *query.Predicate) []string {
	if predicate.Type != query.Keyword || predicate.Operator != query.OpEqual {
		return nil
	}
	if pattern, isExact := spelling.ExpandKeyword(predicate.Value); isExact {
		return pattern.ListSpellings(maxSpellings)
	}
	return nil
}

// formatRegexp returns an expression that every match of a keyword or text predicate contains, or "".
func formatRegexp(predicate *query.Predicate) string {
	if predicate.Type == query.Text {
		words := spelling.ExpandWords(predicate.Value, predicate.Operator == query.OpMatchPrefix)
		if !slices.ContainsFunc(words, func(word spelling.Word) bool { return word.Pattern != nil }) {
			return ""
		}
		return spelling.FormatPhraseRegexp(words)
	}
	if predicate.Operator == query.OpPrefix {
		if pattern := spelling.ExpandPrefix(predicate.Value); pattern != nil {
			return "^" + pattern.FormatRegexp()
		}
	} else if pattern, _ := spelling.ExpandKeyword(predicate.Value); pattern != nil {
		return "^" + pattern.FormatRegexp() + "$"
	}
	return ""
}

// filterFormatter writes the condition of one statement.
type filterFormatter struct {
	table       *table
	statement   *statement
	regexpCount int
}

func (t *table) formatFilter(s *statement, filter query.Filter) string {
	return (&filterFormatter{table: t, statement: s}).formatFilter(filter)
}

func (f *filterFormatter) formatFilter(filter query.Filter) string {
	switch filter.Kind {
	case query.KindTrue:
		return "TRUE"
	case query.KindFalse:
		return "FALSE"
	case query.KindNot:
		// A predicate on null is false, so its negation is true. SQL's NOT would give null.
		return "(" + f.formatFilter(filter.Children[0]) + " IS NOT TRUE)"
	case query.KindAnd:
		conditions := make([]string, len(filter.Children))
		for index, child := range filter.Children {
			conditions[index] = f.formatFilter(child)
		}
		return "(" + strings.Join(conditions, " AND ") + ")"
	case query.KindOr:
		return f.formatDisjunction(filter.Children)
	default:
		return f.formatDisjunction([]query.Filter{filter})
	}
}

// formatDisjunction merges the keywords and terms of each field, so that a list of 100 names reads a value once.
func (f *filterFormatter) formatDisjunction(operands []query.Filter) string {
	var conditions []string
	spellingsByField, regexpsByField := map[string][]string{}, map[string][]string{}
	for _, operand := range operands {
		predicate := operand.Predicate
		if operand.Kind != query.KindPredicate {
			conditions = append(conditions, f.formatFilter(operand))
		} else if predicate.Type == query.Number || predicate.Type == query.Time {
			conditions = append(conditions, f.formatComparison(predicate))
		} else if spellings := listExactSpellings(predicate); spellings != nil {
			spellingsByField[predicate.Field] = append(spellingsByField[predicate.Field], spellings...)
		} else {
			regexpsByField[predicate.Field] = append(regexpsByField[predicate.Field], formatRegexp(predicate))
		}
	}
	for _, field := range f.table.fields {
		if spellings := spellingsByField[field.name]; spellings != nil {
			conditions = append(conditions, f.formatEquality(field, spellings))
		}
		if regexps := regexpsByField[field.name]; regexps != nil {
			conditions = append(conditions, f.formatSearch(field, strings.Join(regexps, "|")))
		}
	}
	return "(" + strings.Join(conditions, " OR ") + ")"
}

func (f *filterFormatter) formatComparison(predicate *query.Predicate) string {
	field := f.table.findField(predicate.Field)
	constantType := "numeric"
	if predicate.Type == query.Time {
		constantType = "timestamptz"
	} else if _, err := strconv.ParseInt(predicate.Value, 10, 64); err == nil {
		// An index on an integer column serves only a comparison with an integer.
		constantType = "int8"
	}
	return field.formatAny(func(value string) string {
		comparison := fmt.Sprintf("%s %s %s::%s", value, sqlOperators[predicate.Operator], f.statement.bind(predicate.Value), constantType)
		if predicate.Type == query.Number && !field.column.isInteger() {
			// The server orders NaN and the infinities; to the engine they are not numbers.
			comparison += fmt.Sprintf(" AND %s * 0 <> 'NaN'", value)
		}
		return comparison
	})
}

var arrayElementEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// formatEquality relies on the collation "C", in which lower changes only ASCII letters.
func (f *filterFormatter) formatEquality(field field, spellings []string) string {
	template, encode := `lower(%s COLLATE "C") = ANY (%s::text[])`, arrayElementEscaper.Replace
	if !f.table.isUTF8 {
		// The server refuses a parameter with a character that its encoding lacks.
		template = `encode(convert_to(lower(%s COLLATE "C"), 'UTF8'), 'hex') = ANY (%s::text[])`
		encode = func(text string) string { return hex.EncodeToString([]byte(text)) }
	}
	for index, text := range spellings {
		spellings[index] = `"` + encode(text) + `"`
	}
	array := f.statement.bind("{" + strings.Join(spellings, ",") + "}")
	return field.formatAny(func(value string) string { return fmt.Sprintf(template, value, array) })
}

// formatSearch writes an inexact condition, so it may give up and accept every row.
func (f *filterFormatter) formatSearch(field field, expression string) string {
	if f.regexpCount++; f.regexpCount > maxRegexpCount || len(expression) > maxRegexpBytes || !f.table.isUTF8 {
		return "TRUE"
	}
	return field.formatAny(func(value string) string {
		condition := value + " ~ " + f.statement.bind(expression)
		if field.fieldType == query.Text {
			condition += " OR " + value + " ~ " + f.statement.bind(irregularCharacters)
		}
		return condition
	})
}
