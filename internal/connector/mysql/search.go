package mysql

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/markup"
)

// Both servers use backtracking engines with a limit on the steps. At that limit MariaDB (PCRE2) reports no match, and
// MySQL (ICU) fails the statement. So the expression of a term has no repetition, and a phrase is an AND of its words.

const (
	// maxRegexpBytes keeps a compiled expression within the 64 KB of PCRE2.
	maxRegexpBytes = 8 << 10
	// maxICUStepCount is below the steps that the default regexp_time_limit of MySQL allows.
	maxICUStepCount = 200_000
	// markupGuard is markup.SplitWordGuardExpression in the syntax of both engines.
	markupGuard = "[\\]\\[<\\&{}*~`]|''"
)

var escapePattern = regexp.MustCompile(`\\u([0-9a-f]{4})|\\U00([0-9a-f]{6})`)

func convertEscapes(expression string) string {
	return escapePattern.ReplaceAllString(expression, `\x{$1$2}`)
}

var (
	unusualExpression = convertEscapes(spelling.UnusualExpression)
	// unsplitExpression matches a text without markup inside a word. This negative form keeps a row at the limit of PCRE2.
	unsplitExpression = `(?s)\A(?!.*?(?:` + convertEscapes(markup.SplitWordExpression) + "))"
)

// listWordRegexps returns up to store.MaxWordsPerTerm expressions that every usual match of a keyword or text predicate
// contains, the longest first. It returns nil if there are none.
func listWordRegexps(predicate *query.Predicate) (expressions []string) {
	if !store.IsWordSearch(predicate) {
		expressions = []string{store.FormatKeywordRegexp(predicate)}
	} else {
		for _, word := range spelling.ExpandWords(predicate.Value, predicate.Operator == query.OpMatchPrefix) {
			expressions = append(expressions, formatWordRegexp(word))
		}
	}
	expressions = slices.DeleteFunc(expressions, func(text string) bool { return text == "" || len(text) > maxRegexpBytes })
	if len(expressions) == 0 {
		return nil
	}
	slices.SortStableFunc(expressions, func(left, right string) int { return cmp.Compare(len(right), len(left)) })
	return expressions[:min(len(expressions), store.MaxWordsPerTerm)]
}

func formatWordRegexp(word spelling.Word) string {
	expression := word.Pattern.FormatRegexp()
	if expression != "" && word.HasStartBoundary {
		expression = "(?<![0-9A-Za-z])" + expression
	}
	if expression != "" && word.HasEndBoundary {
		expression += "(?![0-9A-Za-z])"
	}
	return expression
}

// formatSearch returns a superset of the OR of predicates, which are on the keyword or text field searched.
func (f *filterFormatter) formatSearch(searched field, predicates []*query.Predicate) string {
	if equality := formatIndexedEquality(searched, predicates); equality != "" {
		return equality
	}
	f.needsScan = true
	if searched.isBinary() || searched.hasExactFloat || searched.hasBooleanWord {
		return searched.quoteName() + " IS NOT NULL"
	}
	value := searched.formatText()
	var terms [][]string
	for _, predicate := range predicates {
		expressions := listWordRegexps(predicate)
		if !store.IsWordSearch(predicate) && !predicate.IsLenientAtSource && !searched.hasSeveralValues() {
			expressions[0] = "^" + expressions[0]
		}
		terms = append(terms, expressions)
	}
	var groups []string
	for _, group := range store.GroupWords(terms) {
		groups = append(groups, f.formatRegexpMatch(value, group...))
	}
	conditions := append([]string{strings.Join(groups, " AND ")}, f.listExceptions(searched, predicates)...)
	if !f.isMariaDB {
		// An alternative, of a term or of a letter, may take a step at each character.
		const stepsPerTerm = 4
		maxLength := maxICUStepCount / (stepsPerTerm * (1 + len(predicates)))
		conditions = slices.Insert(conditions, 0, fmt.Sprintf("LENGTH(%s) > %d", value, maxLength))
	}
	return "(" + strings.Join(conditions, " OR ") + ")"
}

func (f field) hasSeveralValues() bool { return f.mayHoldJSON() || f.hasType("set") }

// listExceptions returns the conditions for the values that may match without the expressions of their terms.
func (f *filterFormatter) listExceptions(searched field, predicates []*query.Predicate) (conditions []string) {
	value := searched.formatText()
	if searched.FieldType == query.Keyword && store.AcceptsUnreadableAddresses(predicates) {
		conditions = append(conditions, f.formatRegexpMatch(value, store.UnreadableAddressExpression))
	}
	if searched.mayHoldJSON() {
		conditions = append(conditions, f.formatRegexpMatch(value, `\\`))
	}
	if slices.ContainsFunc(predicates, func(predicate *query.Predicate) bool { return predicate.ReadsMarkup }) {
		condition := f.formatRegexpMatch(value, markupGuard)
		if f.isMariaDB {
			condition += " AND NOT " + f.formatRegexpMatch(value, unsplitExpression)
		}
		conditions = append(conditions, condition)
	}
	// MariaDB stores surrogates, and then no expression matches the value.
	isUnusual := "NOT " + f.formatRegexpMatch(value, "^")
	if slices.ContainsFunc(predicates, store.IsWordSearch) {
		isUnusual += " OR " + f.formatRegexpMatch(value, unusualExpression)
	}
	if searched.hasSecondDecoding {
		isUnusual += " OR " + f.formatRegexpMatch(value, store.DoubleEncodingExpression)
	}
	return append(conditions, fmt.Sprintf("LENGTH(%s) > CHAR_LENGTH(%[1]s) AND (%s)", value, isUnusual))
}

// formatRegexpMatch accepts a value that has one of expressions.
func (f *filterFormatter) formatRegexpMatch(value string, expressions ...string) string {
	var merged []string
	for _, expression := range expressions {
		if last := len(merged) - 1; last >= 0 && len(merged[last])+len(expression) < maxRegexpBytes {
			merged[last] += "|" + expression
		} else {
			merged = append(merged, expression)
		}
	}
	for index, expression := range merged {
		f.regexpBytes += len(expression)
		merged[index] = value + " REGEXP " + formatLiteral(expression)
	}
	return "(" + strings.Join(merged, " OR ") + ")"
}
