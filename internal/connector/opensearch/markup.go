package opensearch

import (
	"maps"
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
// Textile's [_x_] or at the semicolon between two digits. A reference without its semicolon is joined with the fragment that follows it.

// afterReferenceRegexp matches a numeric reference at the start of a term that continues with a digit.
const afterReferenceRegexp = "([0-9]+|x[0-9a-f]+);"

// markupFragmentStartRegexp matches the markup that can precede a fragment in its term.
const markupFragmentStartRegexp = "(_|" + markup.UnterminatedFragmentExpression + ")?"

// maxCodesPerPattern keeps a list of numeric references within maxRegexpLength.
const maxCodesPerPattern = 50

func hasDigit(word spelling.Word) bool { return strings.ContainsAny(word.Canonical, "0123456789") }

// formatMarkupFragment widens fragmentRegexp, which matches the terms that cover segment of word. end matches what may follow the word.
func formatMarkupFragment(fragmentRegexp string, word spelling.Word, segment []string, end string) string {
	start := markupFragmentStartRegexp
	if hasDigit(word) {
		start = "(_|" + markup.UnterminatedFragmentExpression + "|" + afterReferenceRegexp + ")?"
	}
	return formatAlternation([]string{start + fragmentRegexp + "_?", formatReferenceTerms(segment) + formatReferenceEnd(word, end)})
}

// formatReferenceEnd returns an expression for what may follow a reference to a letter of word in its term.
func formatReferenceEnd(word spelling.Word, end string) string {
	if hasDigit(word) || end == anyRegexp || !isASCII(word.Canonical) {
		return "(;.*)?"
	}
	return ""
}

// formatReferenceTerms returns an expression for the terms of the references to the characters of segment.
func formatReferenceTerms(segment []string) string {
	names, numbers := listReferenceTerms(spelling.ListReferences(segment))
	return formatAlternation(append(names, numbers...))
}

// listReferenceTerms returns expressions for the terms of the named references and of the numeric ones.
func listReferenceTerms(names []string, codes []rune) (nameTerms, numberTerms []string) {
	for _, name := range names {
		nameTerms = append(nameTerms, strings.ToLower(name))
	}
	slices.Sort(nameTerms)
	return slices.Compact(nameTerms), []string{"0*" + formatNumbers(codes, 10), "x0*" + formatNumbers(codes, 16)}
}

// formatNumbers returns an expression for codes in base. Those that differ only in their last digit share an alternative.
func formatNumbers(codes []rune, base int) string {
	lastDigitsByPrefix := map[string]string{}
	for _, code := range codes {
		digits := strconv.FormatInt(int64(code), base)
		lastDigitsByPrefix[digits[:len(digits)-1]] += digits[len(digits)-1:]
	}
	var patterns []string
	for _, prefix := range slices.Sorted(maps.Keys(lastDigitsByPrefix)) {
		if lastDigits := lastDigitsByPrefix[prefix]; len(lastDigits) > 1 {
			patterns = append(patterns, prefix+"["+lastDigits+"]")
		} else {
			patterns = append(patterns, prefix+lastDigits)
		}
	}
	return formatAlternation(patterns)
}

// listAfterReferenceRegexps returns fragmentRegexps.afterReference. fragment matches the first fragments of the word that atoms spell.
func listAfterReferenceRegexps(fragment string, atoms []string, end string) []string {
	const start = markup.UnterminatedSeparatorExpression
	if end != anyRegexp {
		return []string{start + fragment + end}
	}
	// Many terms start with a name and two letters, as "notice" does.
	return []string{start + fragment + wordEndRegexp, start + strings.Join(atoms, "") + end}
}

// listUnterminatedRegexps returns expressions for the terms in which a reference without its semicolon stands inside a word of predicates, and
// is joined with what follows. Each starts with that reference, so none takes a scan of the term dictionary.
func listUnterminatedRegexps(predicates []*query.Predicate, keepsFormat6Hits bool) (expressions []string) {
	var characters []rune
	hasPrefix := false
	for _, predicate := range predicates {
		if isPrefix := predicate.Operator == query.OpMatchPrefix; predicate.ReadsMarkup && predicate.IsLenientAtSource {
			hasPrefix = hasPrefix || isPrefix
			for _, word := range spelling.ExpandWords(predicate.Value, isPrefix) {
				characters = append(characters, spelling.ListCharacters(slices.Concat(word.Pattern...))...)
			}
		}
	}
	if characters == nil {
		return nil
	}
	slices.Sort(characters)
	// A term such as "100mg" starts with a decimal code too, so only a letter of the words may follow one.
	const otherCharacters = "_\u0080-\U0010ffff"
	letters := ""
	if hasPrefix {
		letters = "a-z"
	}
	var names []string
	var codes []rune
	for _, character := range slices.Compact(characters) {
		if unicode.IsLower(character) && character < utf8.RuneSelf {
			letters += string(character)
		}
		if markup.IsUnterminatedLetter(character) {
			characterNames, characterCodes := markup.ListReferences(character)
			if codes = append(codes, characterCodes...); character <= unicode.MaxLatin1 {
				names = append(names, characterNames...)
			}
		}
	}
	nameTerms, _ := listReferenceTerms(names, nil)
	// After a letter, the analyzer keeps some punctuation in the term too.
	const punctuation = "'.:"
	// The hexadecimal codes have expressions of their own, because two small automata compile faster than their union.
	var hexadecimal []string
	const maxLength = maxRegexpLength - len("()"+anyRegexp)
	for _, name := range nameTerms {
		expressions = appendAlternative(expressions, name+".", maxLength)
	}
	for chunk := range slices.Chunk(append(codes, []rune(markup.UnterminatedInvisibles)...), maxCodesPerPattern) {
		_, numbers := listReferenceTerms(nil, chunk)
		// The analyzer takes U+066B, which ends a word, for a digit, and so keeps a semicolon before it in the term.
		target, semicolon := &hexadecimal, ";?"
		if keepsFormat6Hits { // The number of clauses decides whether a long list is pushed.
			target, semicolon = &expressions, ""
		}
		expressions = appendAlternative(expressions, numbers[0]+semicolon+"["+letters+otherCharacters+"]", maxLength)
		*target = appendAlternative(*target, numbers[1]+semicolon+"[g-z"+punctuation+otherCharacters+"]", maxLength)
	}
	expressions = append(expressions, hexadecimal...)
	for index, expression := range expressions {
		expressions[index] = "(" + expression + ")" + anyRegexp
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
	evidence.referenceTerms = formatReferenceTerms(slices.Concat(word.Pattern...))
	evidence.rarePrefixes = append(evidence.rarePrefixes, "["+word.Canonical+"]*_", markup.UnterminatedFragmentExpression, markup.TermPrefixExpression)
	if evidence.joinedRegexps != nil {
		evidence.joinedRegexps = append(evidence.joinedRegexps, markup.UnterminatedSeparatorExpression+headRegexp)
	}
	if len(formatAlternation(evidence.listRarePatterns())) > maxRegexpLength {
		return nil
	}
	return evidence
}
