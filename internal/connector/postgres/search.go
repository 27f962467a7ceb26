package postgres

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/markup"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

const (
	// maxRegexpCount keeps a statement within the server's cache of 32 compiled expressions. Beyond that the server
	// would compile every expression again for every row.
	maxRegexpCount = 24
	// maxRegexpBytes keeps the time to compile an expression small.
	maxRegexpBytes = 32 << 10
	// minWordSetSize is the number of terms from which it is cheaper to split a text into words. The server builds the
	// automaton of an expression again for each row, so its cost grows with the terms (journal/decisions/store-term-lists.md).
	minWordSetSize = 12

	// The work for one byte of text, in the units of maxScanWork.
	regexpByteCost  = 1.0
	wordSetByteCost = 3.5
	repairByteCost  = 4.0
	// regexpBytesPerCost is the length of expression that adds one unit to regexpByteCost.
	regexpBytesPerCost = 400
)

// irregularCharacters is tested on its own: as a branch of another expression it would keep a trigram index from being
// used. It is written with escapes, so that operators can repeat it in the condition of a partial index.
var irregularCharacters = spelling.EscapeToASCII(spelling.IrregularCharacters)

// formatRegexp returns an expression that every match of a keyword or text predicate contains, or "".
func formatRegexp(predicate *query.Predicate) string {
	if store.IsWordSearch(predicate) {
		words := spelling.ExpandWords(predicate.Value, predicate.Operator == query.OpMatchPrefix)
		if !slices.ContainsFunc(words, func(word spelling.Word) bool { return word.Pattern != nil }) {
			return ""
		}
		return spelling.FormatPhraseRegexp(words, selectPhraseGap(predicate))
	}
	switch expression := store.FormatKeywordRegexp(predicate); {
	case expression == "":
		return ""
	case predicate.Operator == query.OpPrefix:
		return "^" + expression
	default:
		return "^" + expression + "$"
	}
}

// mergeRegexps returns few expressions that together match what the results of format for predicates match.
func (f *filterFormatter) mergeRegexps(predicates []*query.Predicate, format func(*query.Predicate) string) (expressions []string) {
	for _, predicate := range predicates {
		expression := format(predicate)
		if last := len(expressions) - 1; last >= 0 && (f.isFormat1 || len(expressions[last])+len(expression) < maxRegexpBytes) {
			expressions[last] += "|" + expression
		} else {
			expressions = append(expressions, expression)
		}
	}
	return expressions
}

// reserveRegexps adds count to the expressions of the statement, and reports whether they are still within maxRegexpCount.
func (f *filterFormatter) reserveRegexps(count int, isLenient bool) bool {
	f.regexpCount += count
	if isLenient {
		return f.regexpCount+lenientRegexpCount <= maxRegexpCount
	}
	return f.regexpCount <= maxRegexpCount
}

// formatRegexpMatch accepts a value that has one of expressions.
func (f *filterFormatter) formatRegexpMatch(value string, expressions ...string) string {
	conditions := make([]string, len(expressions))
	for index, expression := range expressions {
		conditions[index] = value + " ~ " + f.statement.bind(expression)
	}
	return "(" + strings.Join(conditions, " OR ") + ")"
}

// formatSearch writes an inexact condition for an OR of predicates on field.
func (f *filterFormatter) formatSearch(field field, predicates []*query.Predicate) string {
	words, others := wordSets{}, predicates
	if !f.isFormat1 {
		words, others = splitPlainTerms(predicates)
	}
	expressions := f.mergeRegexps(others, formatRegexp)
	isLenient, readsMarkup := store.IsAnyLenient(predicates), slices.ContainsFunc(predicates, isMarkupSearch)
	if field.fieldType == query.Text && field.column.hasType("bytea") && !f.isFormat1 {
		// Such a value is listed as unreadable, so it has to be counted as unread.
		return "(t." + field.column.quoteName() + " IS NOT NULL)"
	}
	if !f.reserveRegexps(len(expressions), isLenient) || !f.table.locale.isUTF8() ||
		f.isFormat1 && len(expressions[0]) > maxRegexpBytes {
		f.hasOmittedSearch = true
		return "TRUE"
	}
	isRepaired := isLenient && field.fieldType == query.Text
	if field.fieldType == query.Text && !isRepaired {
		expressions = append(expressions, irregularCharacters)
	}
	formatTest := func(value string, costByField map[string]float64) string {
		var conditions []string
		if words.groups != nil {
			conditions = append(conditions, f.formatWordSets(value, words))
		}
		if expressions != nil {
			conditions = append(conditions, f.formatRegexpMatch(value, expressions...))
		}
		costByField[field.name] += wordSetByteCost*float64(len(words.groups)) + computeByteCost(expressions...)
		return strings.Join(conditions, " OR ")
	}
	return field.formatAny(func(value string) string {
		condition := formatTest(value, f.byteCostByField)
		var rareConditions []string
		if isRepaired {
			// The length of a bracket expression adds no work.
			f.byteCostByField[field.name] += computeByteCost(irregularCharacters)
			f.repairCostByField[field.name] += repairByteCost
			rareConditions = append(rareConditions, fmt.Sprintf("%s AND (%s OR %s)", f.formatRegexpMatch(value, unusualExpression),
				f.formatRegexpMatch(value, irregularCharacters), formatTest(formatRepair(value), f.repairCostByField)))
		}
		if readsMarkup {
			// One pass tells that a plain text needs neither condition.
			guard := f.formatRegexpMatch(value, unusualExpression+"|"+markup.SplitWordGuardExpression)
			rareConditions = append(rareConditions, f.formatSplitWordSearch(field, value, predicates))
			rareConditions = []string{guard + " AND (" + strings.Join(rareConditions, " OR ") + ")"}
		}
		return strings.Join(append([]string{condition}, rareConditions...), " OR ")
	})
}

func computeByteCost(expressions ...string) (cost float64) {
	for _, expression := range expressions {
		cost += regexpByteCost + float64(len(expression))/regexpBytesPerCost
	}
	return cost
}

// wordSets stands for a list of terms. A match has an ASCII word of each group, once its variants are folded.
type wordSets struct {
	groups [][]string
	// variants are the characters outside ASCII with which those words can be spelled, such as ß for ss.
	variants []rune
}

// splitPlainTerms returns the terms that have a whole ASCII word as word sets, if there are enough of them, and the others.
func splitPlainTerms(predicates []*query.Predicate) (sets wordSets, others []*query.Predicate) {
	var terms [][]string
	variants := map[rune]bool{}
	for _, predicate := range predicates {
		var plainWords []string
		for _, word := range spelling.ExpandWords(predicate.Value, predicate.Operator == query.OpMatchPrefix) {
			if predicate.Type != query.Text || !word.HasEndBoundary || word.Pattern == nil || !isASCII(word.Canonical) {
				continue
			}
			plainWords = append(plainWords, word.Canonical)
			for _, character := range strings.Join(slices.Concat(word.Pattern...), "") {
				variants[character] = true
			}
		}
		if plainWords == nil {
			others = append(others, predicate)
		} else {
			terms = append(terms, plainWords)
		}
	}
	if len(terms) < minWordSetSize {
		return wordSets{}, predicates
	}
	maps.DeleteFunc(variants, func(character rune, _ bool) bool { return isASCII(string(character)) })
	return wordSets{groups: store.GroupWords(terms), variants: slices.Sorted(maps.Keys(variants))}, others
}

// formatWordSets looks each word of value up among the keys of a JSON object, which is a binary search.
func (f *filterFormatter) formatWordSets(value string, sets wordSets) string {
	text := "lower(" + value + ` COLLATE "C")`
	for _, variant := range sets.variants {
		text = fmt.Sprintf("replace(%s, %s, %s)", text, f.statement.bind(string(variant)), f.statement.bind(match.FoldText(string(variant))))
	}
	conditions := make([]string, len(sets.groups))
	for index, group := range sets.groups {
		keys := map[string]int{}
		for _, word := range group {
			keys[word] = 0
		}
		encoded, _ := json.Marshal(keys) // A map of strings cannot fail.
		conditions[index] = fmt.Sprintf("%s::jsonb ?| string_to_array(regexp_replace(%s, '[^0-9a-z ]+', ' ', 'g'), ' ')",
			f.statement.bind(string(encoded)), text)
	}
	return "(" + strings.Join(conditions, " AND ") + ")"
}
