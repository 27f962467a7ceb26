package opensearch

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source/spelling"
)

const (
	// maxRegexpLength is the default of index.max_regex_length.
	maxRegexpLength = 1000
	// maxRegexpCount bounds the scans of a term dictionary in one search.
	maxRegexpCount = 32
	// maxWordsPerPhrase words of a phrase are nearly as selective as all of them.
	maxWordsPerPhrase = 3

	// longTermRegexp matches the terms that may hold only a part of a word: the standard analyzer cuts a token at 255
	// UTF-16 code units. It is a clause of its own, because its union with irregularTermRegexp is slow to compile.
	longTermRegexp      = ".{127}.*"
	irregularTermRegexp = ".*" + spelling.IrregularCharacters + ".*"
)

var integerBitsByType = map[string]int{"byte": 8, "short": 16, "integer": 32, "long": 64}

func (c *connector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	if !c.options.RegexpQueries && (predicate.Type == query.Keyword || predicate.Type == query.Text) {
		return query.PushdownNone
	}
	return query.PushdownInexact
}

// queryBuilder builds the query of one request. Every clause accepts a superset of its filter's matches, and a nil
// clause accepts every document.
type queryBuilder struct {
	connector   *connector
	mapping     *mapping
	regexpCount int
}

func (c *connector) buildQuery(m *mapping, filter query.Filter) object {
	if clause := (&queryBuilder{connector: c, mapping: m}).buildClause(filter); clause != nil {
		return clause
	}
	return object{"match_all": object{}}
}

func buildAnd(clauses []object) object {
	if clauses = slices.DeleteFunc(clauses, isMatchAll); len(clauses) == 0 {
		return nil
	}
	return object{"bool": object{"filter": clauses}}
}

func buildOr(clauses ...object) object {
	if slices.ContainsFunc(clauses, isMatchAll) {
		return nil
	}
	return object{"bool": object{"should": clauses, "minimum_should_match": 1}}
}

func isMatchAll(clause object) bool { return clause == nil }

func (b *queryBuilder) buildClause(filter query.Filter) object {
	switch filter.Kind {
	case query.KindPredicate:
		return b.buildPredicate(filter.Predicate)
	case query.KindAnd:
		return buildAnd(b.buildClauses(filter.Children))
	case query.KindOr:
		return buildOr(b.buildClauses(filter.Children)...)
	default:
		return nil
	}
}

func (b *queryBuilder) buildClauses(filters []query.Filter) []object {
	clauses := make([]object, len(filters))
	for index, filter := range filters {
		clauses[index] = b.buildClause(filter)
	}
	return clauses
}

func (b *queryBuilder) buildPredicate(predicate *query.Predicate) object {
	path := b.connector.findPath(predicate.Field)
	field := b.mapping.fieldByPath[path]
	switch {
	case predicate.Type == query.Keyword && field.keywordPath != "":
		return buildKeywordClause(field, predicate)
	case predicate.Type == query.Text && field.textPath != "":
		return b.buildTextClause(field.textPath, predicate)
	case predicate.Type == query.Number && field.isSearchable:
		return buildNumberClause(path, field, predicate)
	case predicate.Type == query.Time && field.isSearchable && field.isDate():
		return buildTimeClause(path, predicate)
	default:
		return nil
	}
}

func buildKeywordClause(field indexedField, predicate *query.Predicate) object {
	if predicate.Operator == query.OpPrefix {
		// A value that is too long to be indexed may have any prefix.
		if pattern := spelling.ExpandPrefix(predicate.Value); pattern != nil && field.ignoreAbove == 0 {
			return buildRegexpClause(field.keywordPath, pattern.FormatRegexp()+".*")
		}
		return nil
	}
	pattern, _ := spelling.ExpandKeyword(predicate.Value)
	if pattern == nil || (field.ignoreAbove > 0 && pattern.ComputeMaxBytes() > field.ignoreAbove) {
		return nil
	}
	return buildRegexpClause(field.keywordPath, pattern.FormatRegexp())
}

// buildTextClause looks for each word inside the terms. A match query would miss the words that the standard
// analyzer leaves joined, such as "example" in "example.com" and "zebra" in "zebra's".
func (b *queryBuilder) buildTextClause(path string, predicate *query.Predicate) object {
	var clauses []object
	for _, word := range spelling.ExpandWords(predicate.Value, predicate.Operator == query.OpMatchPrefix) {
		for _, expression := range listTermRegexps(word) {
			if len(clauses) < maxWordsPerPhrase && b.regexpCount < maxRegexpCount {
				b.regexpCount++
				clauses = append(clauses, buildRegexpClause(path, expression))
			}
		}
	}
	return buildOr(buildAnd(clauses), buildRegexpClause(path, longTermRegexp), buildRegexpClause(path, irregularTermRegexp))
}

// listTermRegexps returns expressions that each match a term of every text that has word.
func listTermRegexps(word spelling.Word) []string {
	if word.Pattern != nil && !strings.ContainsFunc(word.Canonical, isUnsafeInTerm) {
		before, after := ".*", ".*"
		if word.HasStartBoundary {
			before = "(.*[^0-9a-z])?"
		}
		if word.HasEndBoundary {
			after = "([^0-9a-z].*)?"
		}
		return []string{before + word.Pattern.FormatRegexp() + after}
	}
	var expressions []string
	for _, character := range word.Canonical {
		// The analyzer makes a term of each ideograph.
		if character >= '\u4e00' && character <= '\u9fa5' {
			pattern, _ := spelling.ExpandKeyword(string(character))
			expressions = append(expressions, pattern.FormatRegexp()+".*")
		}
	}
	return expressions
}

// isUnsafeInTerm is false for the characters that every version of the standard analyzer keeps in one term, and whose
// lower case is another spelling. That excludes U+0307, which it drops from "İ".
func isUnsafeInTerm(character rune) bool {
	const lastCyrillic = '\u04ff'
	if character >= '\u0300' && character <= '\u036f' {
		return character == '\u0307'
	}
	isAlphabetic := character <= lastCyrillic && unicode.In(character, unicode.Latin, unicode.Greek, unicode.Cyrillic)
	return !isAlphabetic && (character < '0' || character > '9')
}

func buildRegexpClause(path, expression string) object {
	if len(expression) > maxRegexpLength {
		return nil
	}
	return object{"regexp": object{path: object{"value": expression, "flags": "NONE"}}}
}

// buildNumberClause widens the range by what indexing may have lost: an integer type drops the fraction of a value,
// and a floating-point type rounds it.
func buildNumberClause(path string, field indexedField, predicate *query.Predicate) object {
	const doubleTolerance, floatTolerance = 1e-15, 1e-6
	value, err := strconv.ParseFloat(predicate.Value, 64)
	tolerance, limit := doubleTolerance, math.MaxFloat64
	switch {
	case field.isInteger():
		limit = math.Ldexp(1, integerBitsByType[field.typeName]-1) - 1
	case field.typeName == "float":
		tolerance, limit = floatTolerance, math.MaxFloat32
	case field.typeName != "double":
		return nil
	}
	// The absolute term covers the sign of zero and the values that round to zero.
	margin := math.Abs(value)*tolerance + math.SmallestNonzeroFloat32
	low, high := value-margin, value+margin
	if err != nil || max(-low, high) >= limit {
		return nil
	}
	if field.isInteger() {
		return buildRangeClause(path, predicate.Operator, int64(low), int64(high), object{})
	}
	return buildRangeClause(path, predicate.Operator, low, high, object{})
}

// buildTimeClause compares whole milliseconds, within the years that the type date_nanos accepts.
func buildTimeClause(path string, predicate *query.Predicate) object {
	const minYear, maxYear = 1970, 2261
	if year := predicate.Time.Year(); year < minYear || year > maxYear {
		return nil
	}
	milliseconds := predicate.Time.UnixMilli()
	return buildRangeClause(path, predicate.Operator, milliseconds, milliseconds+1, object{"format": "epoch_millis"})
}

// buildRangeClause compares with a constant that is only known to lie between low and high.
func buildRangeClause(path string, operator query.Operator, low, high any, parameters object) object {
	if operator != query.OpLess && operator != query.OpLessOrEqual {
		parameters["gte"] = low
	}
	if operator != query.OpGreater && operator != query.OpGreaterOrEqual {
		parameters["lte"] = high
	}
	return object{"range": object{path: parameters}}
}
