package opensearch

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/markup"
)

const (
	// maxRegexpLength is the default of index.max_regex_length.
	maxRegexpLength = 1000
	// maxDeterminizedStates is enough for any alternation of that length. The default is not.
	maxDeterminizedStates = 200_000
	// maxRegexpCount bounds the scans of a term dictionary in one search.
	maxRegexpCount = 64
	// maxSeparatePhrases is the number of phrases up to which each has its own clause.
	maxSeparatePhrases = 4

	// longTermRegexp matches the terms that may hold only a part of a word: the standard analyzer cuts a token at 255
	// UTF-16 code units. It is a clause of its own, because its union with irregularTermRegexp is slow to compile.
	longTermRegexp      = ".{127}.*"
	irregularTermRegexp = ".*" + spelling.IrregularCharacters + ".*"

	// These match a keyword that satisfies match.IsUnreadableAddress, and one of its terms.
	unreadableAddressRegexp     = anyRegexp + "(=|IMCEA|mcea)" + anyRegexp
	unreadableAddressTermRegexp = wordStartRegexp + "(imcea.*|ou|cn|c)"

	// These surround the pattern of a word.
	wordStartRegexp, wordEndRegexp, anyRegexp = "(.*[^0-9a-z])?", "([^0-9a-z].*)?", ".*"
	// keywordStartRegexp is wordStartRegexp for a keyword, which keeps its letter case. If a capital were both a separator and a letter
	// of the value, the automaton would double with each repetition of that letter.
	keywordStartRegexp = "(.*[^0-9A-Za-z])?"
	// maxPatternLength leaves room for them.
	maxPatternLength = maxRegexpLength - len(keywordStartRegexp+"()"+wordEndRegexp)
)

func (b *queryBuilder) buildKeywordValueClause(field indexedField, predicates []*query.Predicate) object {
	if field.ignoreAbove > 0 && store.IsAnyLenient(predicates) {
		// A list of addresses may be longer than any limit.
		return b.buildKeywordWordsClause(field.textPath, predicates)
	}
	expressions := make([]string, len(predicates))
	for index, predicate := range predicates {
		expressions[index] = formatKeywordRegexp(predicate, field.ignoreAbove)
		if expressions[index] == "" {
			return nil
		}
	}
	if store.AcceptsUnreadableAddresses(predicates) {
		expressions = slices.Concat(expressions, []string{unreadableAddressRegexp})
	}
	return buildOr(buildRegexpClauses(field.keywordPath, mergeRegexps(expressions)...)...)
}

// buildKeywordWordsClause looks for the words of keywords in textPath, which may be "".
func (b *queryBuilder) buildKeywordWordsClause(textPath string, keywords []*query.Predicate) object {
	if textPath == "" {
		return nil
	}
	b.searchesKeywordWords[textPath] = true
	terms := make([][]string, len(keywords))
	for index, keyword := range keywords {
		// Most rows may have the domain. In a long list, the terms of all addresses are pooled, so it would accept those rows.
		localPart, domain, isAddress := strings.Cut(keyword.Value, "@")
		isPrefix := keyword.Operator == query.OpPrefix
		terms[index] = listKeywordTermRegexps(localPart, isPrefix && !isAddress)
		if terms[index] == nil || len(keywords) <= maxSeparatePhrases {
			domainTerms := listKeywordTermRegexps(domain, isPrefix)
			terms[index] = append(terms[index], domainTerms[:min(len(domainTerms), max(store.MaxWordsPerTerm-len(terms[index]), 0))]...)
		}
	}
	if store.AcceptsUnreadableAddresses(keywords) {
		terms = slices.Concat(terms, [][]string{{unreadableAddressTermRegexp}})
	}
	return b.buildTermsClause(textPath, terms, false)
}

// dottedTermPattern accepts words that the standard analyzer indexes as one term: it does not split at a full stop between letters.
var dottedTermPattern = regexp.MustCompile(`^[a-zA-Z]+(\.[a-zA-Z]+)+[0-9]*$`)

// listKeywordTermRegexps is listTermRegexps for text, a part of a keyword.
func listKeywordTermRegexps(text string, isPrefix bool) []string {
	if pattern, _ := spelling.ExpandKeyword(text); pattern != nil && !isPrefix && dottedTermPattern.MatchString(text) {
		if expression := casePairPattern.ReplaceAllString(pattern.FormatRegexp(), "$1"); len(expression) <= maxPatternLength {
			return []string{wordStartRegexp + expression + wordEndRegexp}
		}
	}
	phrase := query.Predicate{Type: query.Text, Operator: query.OpMatch, Value: text}
	if isPrefix {
		phrase.Operator = query.OpMatchPrefix
	}
	return listTermRegexps(&phrase, nil, true)
}

// formatKeywordRegexp returns "" if a match may be missing from an index that lacks the values above ignoreAbove.
func formatKeywordRegexp(predicate *query.Predicate, ignoreAbove int) string {
	pattern, _ := spelling.ExpandKeyword(predicate.Value)
	suffix := ""
	if predicate.Operator == query.OpPrefix {
		pattern, suffix = spelling.ExpandPrefix(predicate.Value), anyRegexp
	}
	expression := pattern.FormatRegexp()
	if predicate.AcceptsTags {
		expression = store.FormatTaggedAddressRegexp(predicate.Value)
	}
	if pattern == nil || len(expression) > maxPatternLength || (ignoreAbove > 0 && (suffix != "" || pattern.ComputeMaxBytes() > ignoreAbove)) {
		return ""
	}
	if predicate.IsLenientAtSource {
		return keywordStartRegexp + expression + cmp.Or(suffix, wordEndRegexp)
	}
	return expression + suffix
}

// buildTextClause looks for each word inside the terms. A match query would miss the words that the standard
// analyzer leaves joined, such as "example" in "example.com" and "zebra" in "zebra's".
func (b *queryBuilder) buildTextClause(path string, predicates []*query.Predicate) object {
	terms := make([][]string, len(predicates))
	for index, predicate := range predicates {
		terms[index] = listTermRegexps(predicate, b.fragmentsByRegexp, b.keepsFormat6Hits)
	}
	expressions := listUnterminatedRegexps(predicates, b.keepsFormat6Hits)
	for _, expression := range slices.Concat(terms...) {
		if word := b.fragmentsByRegexp[expression]; word != nil && !b.keepsFormat6Hits {
			word.applyCompactForms()
			if word.shape.needsSemicolonTerms && !slices.Contains(expressions, semicolonTermRegexp) {
				expressions = append(expressions, semicolonTermRegexp)
			}
		}
	}
	clause := b.buildTermsClause(path, terms, store.IsAnyLenient(predicates))
	if clause != nil && expressions != nil {
		return buildOr(append(buildRegexpClauses(path, expressions...), clause)...)
	}
	return clause
}

// buildTermsClause builds the OR of results of listTermRegexps.
func (b *queryBuilder) buildTermsClause(path string, alternatives [][]string, isLenient bool) object {
	var words, phrases [][]string
	for _, expressions := range alternatives {
		switch len(expressions) {
		case 0:
			return nil
		case 1:
			words = append(words, expressions)
		default:
			phrases = append(phrases, expressions)
		}
	}
	lists := [][][]string{words, phrases}
	if len(phrases) <= maxSeparatePhrases {
		lists = slices.AppendSeq(lists[:1], slices.Chunk(phrases, 1))
	}
	clauses := buildRegexpClauses(path, irregularTermRegexp)
	if isLenient {
		clauses = buildRegexpClauses(path, unusualTermRegexp)
	}
	if slices.ContainsFunc(slices.Concat(alternatives...), func(expression string) bool { return b.fragmentsByRegexp[expression] == nil }) {
		clauses = append(clauses, buildRegexpClauses(path, longTermRegexp)...)
	}
	for _, terms := range lists {
		if terms != nil {
			clauses = append(clauses, b.buildTermList(path, terms))
		}
	}
	return buildOr(clauses...)
}

// buildFormat1TextClause looks for the first words of predicate, as long as the search may have more expressions.
func (b *queryBuilder) buildFormat1TextClause(path string, predicate *query.Predicate) object {
	const maxFormat1WordCount, maxFormat1RegexpCount = 3, 32
	strict := *predicate
	strict.IsLenientAtSource = false
	expressions := listTermRegexps(&strict, nil, true)
	expressions = expressions[:min(len(expressions), maxFormat1WordCount, maxFormat1RegexpCount-b.regexpCount)]
	b.regexpCount += len(expressions)
	return buildOr(append(buildRegexpClauses(path, longTermRegexp, irregularTermRegexp), buildAnd(buildRegexpClauses(path, expressions...)))...)
}

// buildTermList accepts the documents that match every expression of one of terms.
func (b *queryBuilder) buildTermList(path string, terms [][]string) object {
	var clauses []object
	for _, group := range store.GroupWords(terms) {
		var words []*fragmentRegexps
		var afterReferences []string
		for _, expression := range group {
			if word := b.fragmentsByRegexp[expression]; word != nil {
				words, afterReferences = append(words, word), append(afterReferences, word.afterReference...)
			}
		}
		alternatives, fragmentCount := b.buildFragmentClauses(path, words)
		afterReferences = mergeRegexps(afterReferences) // They take no scan, and their number follows that of merged.
		merged := mergeRegexps(group)
		if len(group) == 1 && len(words) == 1 {
			merged, afterReferences = words[0].lone, nil
		}
		if b.regexpCount+len(merged) <= maxRegexpCount && b.fragmentClauseCount+fragmentCount <= maxFragmentClauses {
			b.regexpCount += len(merged)
			b.fragmentClauseCount += fragmentCount
			clauses = append(clauses, buildOr(append(buildRegexpClauses(path, slices.Concat(merged, afterReferences)...), alternatives...)...))
		}
	}
	return buildAnd(clauses)
}

// casePairPattern matches the class of an ASCII letter. The analyzer leaves only its lower case.
var casePairPattern = regexp.MustCompile(`\[([a-z])[A-Z]\]`)

// listTermRegexps returns expressions that each match a term of every text that satisfies predicate. For a lenient predicate
// the text may have the fragments of the word instead, which are added to fragmentsByRegexp.
func listTermRegexps(predicate *query.Predicate, fragmentsByRegexp map[string]*fragmentRegexps, keepsFormat6Hits bool) (expressions []string) {
	isPrefix := predicate.Operator == query.OpMatchPrefix
	words := spelling.ExpandWords(predicate.Value, isPrefix)
	for index, word := range words {
		pattern := casePairPattern.ReplaceAllString(word.Pattern.FormatRegexp(), "$1")
		if word.Pattern != nil && len(pattern) <= maxPatternLength && !strings.ContainsFunc(word.Canonical, isUnsafeInTerm) {
			if predicate.IsLenientAtSource {
				if fragments := buildFragmentRegexps(word, isPrefix && index == len(words)-1, predicate.ReadsMarkup, keepsFormat6Hits); fragments != nil {
					fragmentsByRegexp[fragments.joined] = fragments
					expressions = append(expressions, fragments.joined)
				}
				continue
			}
			before, after := anyRegexp, anyRegexp
			if word.HasStartBoundary {
				before = wordStartRegexp
			}
			if word.HasEndBoundary {
				after = wordEndRegexp
			}
			expressions = append(expressions, before+pattern+after)
			continue
		}
		for _, character := range word.Canonical {
			// The analyzer makes a term of each ideograph.
			if character >= '\u4e00' && character <= '\u9fa5' {
				pattern, _ := spelling.ExpandKeyword(string(character))
				expression := pattern.FormatRegexp()
				if predicate.ReadsMarkup {
					expression = formatAlternation([]string{expression, formatReferenceTerms(slices.Concat(pattern...))})
				}
				expressions = append(expressions, expression+anyRegexp)
			}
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

// mergeRegexps returns few expressions that together match what expressions match. One scan of the term dictionary
// costs about the same for one word as for a hundred.
func mergeRegexps(expressions []string) (merged []string) {
	// A key is what surrounds the patterns, with a space in their place.
	patternsByTemplate := map[string][]string{}
	for _, pattern := range expressions {
		template := " "
		for _, before := range []string{
			wordStartRegexp, keywordStartRegexp, joinedStartRegexp, latinJoinedStartRegexp, markup.UnterminatedSeparatorExpression, anyRegexp,
		} {
			if rest, isFound := strings.CutPrefix(pattern, before); isFound {
				template = before + template
				pattern = rest
			}
		}
		for _, after := range []string{wordEndRegexp, fragmentEndRegexp, anyRegexp} {
			if rest, isFound := strings.CutSuffix(pattern, after); isFound {
				template += after
				pattern = rest
			}
		}
		patternsByTemplate[template] = appendAlternative(patternsByTemplate[template], pattern, min(maxPatternLength, maxRegexpLength-len(template+")")))
	}
	for _, template := range slices.Sorted(maps.Keys(patternsByTemplate)) {
		for _, patterns := range patternsByTemplate[template] {
			merged = append(merged, strings.Replace(template, " ", "("+patterns+")", 1))
		}
	}
	return merged
}

// appendAlternative adds pattern to the last of alternations, or as a new one if that would exceed maxLength.
func appendAlternative(alternations []string, pattern string, maxLength int) []string {
	if last := len(alternations) - 1; last >= 0 && len(alternations[last])+len(pattern) < maxLength {
		alternations[last] += "|" + pattern
		return alternations
	}
	return append(alternations, pattern)
}

func buildRegexpClauses(path string, expressions ...string) []object {
	clauses := make([]object, len(expressions))
	for index, expression := range expressions {
		clauses[index] = object{"regexp": object{path: object{
			"value": expression, "flags": "NONE", "max_determinized_states": maxDeterminizedStates,
		}}}
	}
	return clauses
}
