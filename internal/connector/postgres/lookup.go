package postgres

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/markup"
)

const (
	// maxLookupSize bounds the product of the terms and the rows of the table, to which the time of the lookups is proportional.
	maxLookupSize = 250_000_000
	// lastTrigramCharacter is the last one that pg_trgm reads in a regular expression. It takes a later one for a wildcard.
	lastTrigramCharacter = 0x7FF
	trigramLength        = 3
	// ligatureCharacters are the rare spellings of ASCII letters. With them, the expression of "first" has no trigram.
	// A partial index on them lets a lookup leave them out.
	ligatureCharacters = `[\u017f\u1e9e\u212a\ufb00-\ufb06]`
)

// nameExceptionExpression is found in each keyword that may match a name or an address although a lookup misses it.
var nameExceptionExpression = strings.Join([]string{irregularCharacters, ligatureCharacters, repairableExpression, store.UnreadableAddressExpression}, "|")

var ligaturePattern = regexp.MustCompile("[\u017f\u1e9e\u212a\ufb00-\ufb06]")

// lookup finds the rows whose field has both expressions. Each is nothing but letters that the trigram index reads, so
// nearly every row that the server fetches is a result, and a limit on the results bounds its work.
type lookup struct {
	fieldName   string
	expressions [2]string
	// omitsLigatures is true if the rows with ligatureCharacters have to be added.
	omitsLigatures bool
	// isLenient is true if the rows with repairableExpression have to be added.
	isLenient bool
	// readsMarkup is true if the rows with markup.SplitWordExpression have to be added.
	readsMarkup bool
}

// planLookups returns lookups that together find every match of filter, or nil.
func (i *indexSet) planLookups(t *table, filter query.Filter) (lookups []lookup) {
	if t.id.IsArray || !i.hasIDOrder {
		return nil
	}
	lookupByTerm, isSearched := map[*query.Predicate]lookup{}, hasSearch(filter)
	terms := store.FindCover(filter, func(term *query.Predicate) (isUsable bool) {
		if term.Type == query.Keyword {
			// Without a search, the indexes for comparisons serve the filter.
			if i.trigramFields[term.Field] && i.nameExceptionFields[term.Field] && isSearched {
				lookupByTerm[term], isUsable = buildKeywordLookup(*term, t.id.HasUnicodeTrigrams)
			}
		} else if i.trigramFields[term.Field] && i.irregularFields[term.Field] && (!term.IsLenientAtSource || i.repairableFields[term.Field]) &&
			(!term.ReadsMarkup || i.splitWordFields[term.Field]) {
			lookupByTerm[term], isUsable = buildLookup(term, i.ligatureFields[term.Field], t.id.HasUnicodeTrigrams)
		}
		return isUsable
	})
	if float64(len(terms))*i.estimatedRowCount > maxLookupSize {
		return nil
	}
	for _, term := range terms {
		lookups = append(lookups, lookupByTerm[term])
	}
	return lookups
}

// buildLookup takes the two longest runs of trigram letters in term.
func buildLookup(term *query.Predicate, hasLigatureIndex, hasUnicodeTrigrams bool) (result lookup, ok bool) {
	hasOtherCharacter := func(text string) bool {
		return strings.ContainsFunc(text, func(character rune) bool {
			return character > lastTrigramCharacter || (character >= utf8.RuneSelf && !hasUnicodeTrigrams) ||
				(!unicode.IsLetter(character) && !unicode.IsDigit(character))
		})
	}
	result.fieldName, result.isLenient, result.readsMarkup = term.Field, term.IsLenientAtSource, term.ReadsMarkup
	var runs []spelling.Pattern
	for _, word := range spelling.ExpandWords(term.Value, term.Operator == query.OpMatchPrefix) {
		runs = append(runs, nil)
		for _, segment := range word.Pattern {
			if hasLigatureIndex && slices.ContainsFunc(segment, ligaturePattern.MatchString) {
				segment = slices.DeleteFunc(slices.Clone(segment), ligaturePattern.MatchString)
				result.omitsLigatures = true
			}
			if slices.ContainsFunc(segment, hasOtherCharacter) {
				runs = append(runs, nil)
			} else {
				runs[len(runs)-1] = append(runs[len(runs)-1], segment)
			}
		}
	}
	runs = slices.DeleteFunc(runs, func(run spelling.Pattern) bool { return computeMinLength(run) < trigramLength })
	if len(runs) == 0 {
		return lookup{}, false
	}
	slices.SortStableFunc(runs, func(a, b spelling.Pattern) int { return cmp.Compare(computeMinLength(b), computeMinLength(a)) })
	result.expressions = [2]string{runs[0].FormatRegexp(), runs[min(1, len(runs)-1)].FormatRegexp()}
	return result, true
}

// buildKeywordLookup is buildLookup for a keyword. Of an address it prefers the local part, since most rows may have the domain.
func buildKeywordLookup(term query.Predicate, hasUnicodeTrigrams bool) (result lookup, ok bool) {
	localPart, _, _ := strings.Cut(term.Value, "@")
	term.Operator = query.OpMatchPrefix // It covers every operator of a keyword.
	for _, value := range []string{localPart, term.Value} {
		term.Value = value
		if result, ok = buildLookup(&term, true, hasUnicodeTrigrams); ok {
			return lookup{fieldName: result.fieldName, expressions: result.expressions}, true
		}
	}
	return lookup{}, false
}

// computeMinLength counts the characters of the shortest string of pattern.
func computeMinLength(pattern spelling.Pattern) (length int) {
	for _, segment := range pattern {
		length += utf8.RuneCountInString(slices.MinFunc(segment, func(a, b string) int {
			return cmp.Compare(utf8.RuneCountInString(a), utf8.RuneCountInString(b))
		}))
	}
	return length
}

// formatLookups selects the id of each row that a lookup finds, once for each. Every lookup is a scan of the index of
// its own: the index extracts too few trigrams from one expression for several terms.
func (t *table) formatLookups(s *statement, lookups []lookup) string {
	var selections []string
	for _, field := range t.fields {
		var first, second []string
		var omitsLigatures, isLenient, readsMarkup bool
		for _, current := range lookups {
			if current.fieldName == field.name {
				first = append(first, current.expressions[0])
				second = append(second, current.expressions[1])
				omitsLigatures = omitsLigatures || current.omitsLigatures
				isLenient = isLenient || current.isLenient
				readsMarkup = readsMarkup || current.readsMarkup
			}
		}
		if first == nil {
			continue
		}
		name := "t." + field.column.quoteName()
		selectWhere := fmt.Sprintf("SELECT t.%s FROM %s AS t WHERE ", t.id.quoteName(), t.id.Table)
		selectIDs := selectWhere + name + " ~ "
		exceptions := irregularCharacters
		if field.fieldType == query.Keyword {
			exceptions = nameExceptionExpression
		}
		selections = append(selections, selectIDs+s.bind(exceptions), fmt.Sprintf(
			"SELECT found.* FROM unnest(%s::text[], %s::text[]) AS terms(a, b), LATERAL (%sterms.a AND %s ~ terms.b OFFSET 0) AS found",
			s.bindArray(first), s.bindArray(second), selectIDs, name))
		if omitsLigatures {
			selections = append(selections, selectIDs+s.bind(ligatureCharacters))
		}
		if isLenient {
			selections = append(selections, selectIDs+s.bind(repairableExpression))
		}
		if readsMarkup {
			selections = append(selections, selectWhere+formatSplitWordTest(name, s.bind(markup.SplitWordExpression)))
		}
	}
	return strings.Join(selections, " UNION ALL ")
}
