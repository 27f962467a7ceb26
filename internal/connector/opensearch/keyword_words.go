package opensearch

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
)

// The clauses for the words of a name in a keyword with query.TraitWordSearch.

const (
	// repairedCharacters includes the characters that can hide a word in a keyword. A line break may divide a script without spaces.
	repairedCharacters    = unusualCharacters + "\u0130\u0131\n"
	repairedKeywordRegexp = "[^" + repairedCharacters + "]*[" + repairedCharacters + "].*"
)

// buildNameClause builds the OR of predicates, which satisfy store.IsWordSearch. It also accepts an unreadable address, since the words
// may stand for a pattern of addresses.
func (b *queryBuilder) buildNameClause(field indexedField, predicates []*query.Predicate) object {
	if field.ignoreAbove > 0 { // A list of parties may be longer than any limit.
		if field.textPath == "" {
			return nil
		}
		b.searchesKeywordWords[field.textPath] = true
		return buildOr(append(buildRegexpClauses(field.textPath, unreadableAddressTermRegexp), b.buildTextClause(field.textPath, predicates))...)
	}
	terms := make([][]string, len(predicates))
	for index, predicate := range predicates {
		if terms[index] = listNameRegexps(predicate); terms[index] == nil {
			return nil
		}
	}
	clauses := buildRegexpClauses(field.keywordPath, repairedKeywordRegexp, unreadableAddressRegexp)
	return buildOr(append(clauses, b.buildTermList(field.keywordPath, terms))...)
}

// listNameRegexps returns expressions that each match every keyword with the words of predicate and without repairedCharacters.
func listNameRegexps(predicate *query.Predicate) (expressions []string) {
	for _, word := range spelling.ExpandWords(predicate.Value, predicate.Operator == query.OpMatchPrefix) {
		pattern, before, after := word.Pattern.FormatRegexp(), anyRegexp, anyRegexp
		if word.Pattern == nil || len(pattern) > maxPatternLength {
			continue
		}
		if word.HasStartBoundary {
			before = keywordStartRegexp
		}
		if word.HasEndBoundary {
			after = wordEndRegexp
		}
		expressions = append(expressions, before+pattern+after)
	}
	return expressions
}

// buildKeywordClause builds the OR of predicates on a keyword field.
func (b *queryBuilder) buildKeywordClause(field indexedField, predicates []*query.Predicate) object {
	var clauses []object
	if values := slices.DeleteFunc(slices.Clone(predicates), store.IsWordSearch); len(values) > 0 {
		clauses = append(clauses, b.buildKeywordValueClause(field, values))
	}
	if names := slices.DeleteFunc(slices.Clone(predicates), func(p *query.Predicate) bool { return !store.IsWordSearch(p) }); len(names) > 0 {
		clauses = append(clauses, b.buildNameClause(field, names))
	}
	return buildOr(clauses...)
}
