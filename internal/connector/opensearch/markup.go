package opensearch

import (
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/markup"
)

// The clauses for a text with query.Predicate.ReadsMarkup.
//
// Markup ends a term as U+200B does (lenient.go), so it splits a word into the same fragments. Three things differ: the terms of a tag
// stand between the fragments, a letter can be the term of a reference, and the analyzer does not end a term at the underscore of
// Textile's [_x_] or at the semicolon between two digits.

// afterReferenceRegexp matches a numeric reference at the start of a term that continues with a digit.
const afterReferenceRegexp = "([0-9]+|x[0-9a-f]+);"

func hasDigit(word spelling.Word) bool { return strings.ContainsAny(word.Canonical, "0123456789") }

// formatMarkupFragment widens fragmentRegexp, which matches the terms that cover segment of word.
func formatMarkupFragment(fragmentRegexp string, word spelling.Word, segment []string) string {
	start := "_?"
	if hasDigit(word) {
		start = "(_|" + afterReferenceRegexp + ")?"
	}
	return formatAlternation([]string{start + fragmentRegexp + "_?", formatReferenceTerms(segment) + "(;.*)?"})
}

// formatReferenceTerms returns an expression for the terms of the references to the characters of segment.
func formatReferenceTerms(segment []string) string {
	names, numbers := listReferenceTerms(spelling.ListReferences(segment))
	return formatAlternation(append(names, numbers...))
}

// listReferenceTerms returns expressions for the terms of the named references and of the numeric ones.
func listReferenceTerms(names []string, codes []rune) (nameTerms, numberTerms []string) {
	var decimals, hexadecimals []string
	for _, code := range codes {
		decimals, hexadecimals = append(decimals, strconv.Itoa(int(code))), append(hexadecimals, strconv.FormatInt(int64(code), 16))
	}
	for _, name := range names {
		nameTerms = append(nameTerms, strings.ToLower(name))
	}
	slices.Sort(nameTerms)
	return slices.Compact(nameTerms), []string{"0*" + formatAlternation(decimals), "x0*" + formatAlternation(hexadecimals)}
}

// listUnterminatedRegexps returns expressions for the terms in which a reference without its semicolon is joined with a part of a word of
// predicates. Each starts with that reference, so none takes a scan of the term dictionary.
func listUnterminatedRegexps(predicates []*query.Predicate) (expressions []string) {
	var characters []rune
	for _, predicate := range predicates {
		if predicate.ReadsMarkup {
			for _, word := range spelling.ExpandWords(predicate.Value, predicate.Operator == query.OpMatchPrefix) {
				characters = append(characters, spelling.ListCharacters(slices.Concat(word.Pattern...))...)
			}
		}
	}
	if characters == nil {
		return nil
	}
	slices.Sort(characters)
	patterns, letters := []string{"nbsp.+"}, "_"
	for _, character := range slices.Compact(characters) {
		if unicode.IsLower(character) && character < utf8.RuneSelf {
			letters += string(character)
		}
		if markup.IsUnterminatedLetter(character) {
			names, numbers := listReferenceTerms(markup.ListReferences(character))
			patterns = append(patterns, formatAlternation(numbers)+"[^0-9.,;].*")
			if character <= unicode.MaxLatin1 && names != nil {
				patterns = append(patterns, formatAlternation(names)+".+")
			}
		}
	}
	patterns = append(patterns, markup.UnterminatedSeparatorExpression+"["+letters+"\u0080-\U0010ffff].*")
	for _, pattern := range patterns {
		expressions = appendAlternative(expressions, pattern, maxRegexpLength)
	}
	return expressions
}

// buildMarkupEvidence is buildSplitEvidence for a text with markup.
func buildMarkupEvidence(word spelling.Word, isPrefix bool, headCount int, headRegexp string) *splitEvidence {
	evidence := buildSplitEvidence(word, isPrefix, headCount, headRegexp)
	if evidence == nil || hasDigit(word) {
		return nil
	}
	evidence.phrases = slices.DeleteFunc(evidence.phrases, func(phrase string) bool {
		hasLongFragment := slices.ContainsFunc(strings.Fields(phrase), func(term string) bool { return len(term) >= markup.MinLongFragmentLength })
		if hasLongFragment {
			evidence.termSets = append(evidence.termSets, phrase)
		}
		return hasLongFragment
	})
	references := formatReferenceTerms(slices.Concat(word.Pattern...))
	besideUnderscore := "_.*|[" + word.Canonical + "]+_"
	evidence.rareRegexp = formatAlternation([]string{evidence.rareRegexp + "_?", references, markup.TermExpression, besideUnderscore})
	if len(evidence.rareRegexp) > maxRegexpLength {
		return nil
	}
	return evidence
}
