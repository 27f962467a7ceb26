package postgres

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/markup"
)

// The conditions that widen a search for query.Predicate.ReadsMarkup. Markup between words widens only the gaps of a phrase. The rows
// with markup inside a word, which a partial index can list, are searched for the letters of one word in their order.

const (
	// maxSplitSegments letters are nearly as selective as a whole word.
	maxSplitSegments = 8
	// firstUnspacedCharacter starts the scripts in which a word can continue after white space.
	firstUnspacedCharacter = '\u0e01'
	// splitWordByteCost is the work of markup.SplitWordExpression, and of the search for one split word.
	splitWordByteCost = 2.0
)

func isMarkupSearch(predicate *query.Predicate) bool { return predicate.ReadsMarkup }

func (t *table) hasMarkup(candidate field) bool {
	declared, _ := t.schema.Find(candidate.name)
	return declared.Traits&query.TraitMarkup != 0
}

// selectPhraseGap returns the skippedStart of spelling.FormatPhraseRegexp.
func selectPhraseGap(predicate *query.Predicate) string {
	if predicate.ReadsMarkup {
		return markup.SkippedStartExpression
	}
	return ""
}

// formatSplitWordTest returns the condition of the partial index for markup.SplitWordExpression. With the operator ~, the planner would
// look for the trigrams of that expression in every statement.
func formatSplitWordTest(column, expression string) string {
	return "textregexeq(" + column + ", " + expression + ")"
}

// formatSplitWordSearch accepts a value that has markup inside a word, and may satisfy one of predicates.
func (f *filterFormatter) formatSplitWordSearch(field field, value string, predicates []*query.Predicate) string {
	f.markupCostByField[field.name] += splitWordByteCost
	condition := f.formatRegexpMatch(value, markup.SplitWordExpression)
	// The automaton of a long list would cost more than the transfer of these rows.
	if len(predicates) >= minWordSetSize {
		return condition
	}
	expressions := f.mergeRegexps(predicates, formatSplitWordRegexp)
	if !f.reserveRegexps(len(expressions), true) {
		return condition
	}
	f.markupCostByField[field.name] += splitWordByteCost * float64(len(predicates))
	expressions[0] = markup.EscapedMarkupExpression + "|" + markup.UnterminatedReferenceExpression + "|" + unusualExpression + "|" + expressions[0]
	return condition + " AND " + f.formatRegexpMatch(value, expressions...)
}

// formatSplitWordRegexp returns an expression for the start of the longest word of predicate, in which any letter may be a reference,
// and markup may follow any letter.
func formatSplitWordRegexp(predicate *query.Predicate) string {
	words := spelling.ExpandWords(predicate.Value, predicate.Operator == query.OpMatchPrefix)
	pattern := slices.MaxFunc(words, func(a, b spelling.Word) int { return cmp.Compare(len(a.Pattern), len(b.Pattern)) }).Pattern
	var expression strings.Builder
	for _, segment := range pattern[:min(len(pattern), maxSplitSegments)] {
		characters := spelling.ListCharacters(segment)
		gap := "(" + markup.PieceStartExpression + "(.*" + markup.PieceEndExpression + ")?)?"
		if slices.Min(characters) >= firstUnspacedCharacter {
			gap = `([ \t\r]*` + markup.PieceStartExpression + ".*)?"
		}
		fmt.Fprintf(&expression, "(([%s]|%s)%s)", string(characters), formatReferenceRegexp(segment), gap)
		if len([]rune(strings.Join(segment, ""))) > len(segment) {
			expression.WriteString("+")
		}
	}
	return expression.String()
}

// formatReferenceRegexp returns an expression for the references to the characters of segment.
func formatReferenceRegexp(segment []string) string {
	names, codes := spelling.ListReferences(segment)
	var decimals, hexadecimals []string
	for _, code := range codes {
		decimals = append(decimals, strconv.Itoa(int(code)))
		hexadecimals = append(hexadecimals, spelling.Pattern(splitDigits(strconv.FormatInt(int64(code), 16))).FormatRegexp())
	}
	names = append(names, "#0*("+strings.Join(decimals, "|")+")", "#[xX]0*("+strings.Join(hexadecimals, "|")+")")
	return "&(" + strings.Join(names, "|") + ");"
}

func splitDigits(digits string) (segments [][]string) {
	for digit := range strings.SplitSeq(digits, "") {
		segments = append(segments, []string{digit})
	}
	return segments
}

// formatMarkupWork returns the term that the field adds to splitCondition.work for a text with a tag or a reference.
func (f field) formatMarkupWork(byteCost float64) string {
	if byteCost == 0 {
		return ""
	}
	return fmt.Sprintf(` + CASE WHEN strpos(%[1]s, '<') > 0 OR strpos(%[1]s, '&') > 0 THEN octet_length(%[1]s) * %.0f::int8 ELSE 0 END`,
		"t."+f.column.quoteName()+`::text COLLATE "C"`, byteCost)
}
