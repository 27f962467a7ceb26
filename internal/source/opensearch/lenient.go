package opensearch

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source/spelling"
	"github.com/fedsearch/fedsearch/internal/source/store"
)

// The clauses for a text with query.Predicate.IsLenientAtSource.
//
// The standard analyzer keeps most invisible characters inside a term. At U+200B it ends the term, and leaves no other trace. So a word may be
// indexed as any sequence of its fragments, and all that is certain is that each of its letters is in one of them.

const (
	// invisibleTermRegexp matches the terms from which fold.Repair removes a character.
	invisibleTermRegexp = ".*[\u0307" + spelling.InvisibleCharacters + "].*"

	// separatorRegexp includes every character that can precede or follow a word inside a term.
	separatorRegexp   = "[^0-9a-zà-öø-ſα-ωа-џ]"
	fragmentEndRegexp = "(" + separatorRegexp + ".*)?"
	joinedStartRegexp = anyRegexp + separatorRegexp

	// coveredLetterCount is the number of letters of a word whose fragments are required.
	coveredLetterCount = 3
	// maxFragmentSegments is the length from which a word is searched by its prefix.
	maxFragmentSegments = 20
	// Above targetFragmentClauses, several words share their clauses. maxFragmentClauses leaves room for the other clauses
	// within the default of indices.query.bool.max_clause_count, which is 1,024.
	targetFragmentClauses, maxFragmentClauses = 600, 750
)

// fragmentRegexps finds a word that may be split. A text with the word has a term that matches joined, or a term for each of covering.
type fragmentRegexps struct {
	// joined matches a term in which the first fragment follows another word. It takes a scan of the term dictionary, and covering does not.
	joined   string
	covering [coveredLetterCount]string
}

// buildFragmentRegexps returns nil if an expression would be too long.
func buildFragmentRegexps(pattern spelling.Pattern, isPrefix bool) *fragmentRegexps {
	end := fragmentEndRegexp
	if isPrefix || len(pattern) > maxFragmentSegments {
		pattern, end = pattern[:min(len(pattern), maxFragmentSegments)], anyRegexp
	}
	atoms, letterIndexes := make([]string, len(pattern)), []int{0}
	for index, segment := range pattern {
		atoms[index] = formatFragmentAtom(segment)
		// The analyzer drops a mark that follows U+200B.
		if first, _ := utf8.DecodeRuneInString(segment[0]); index > 0 && !unicode.IsMark(first) {
			letterIndexes = append(letterIndexes, index)
		}
	}
	// Short prefixes are common words, and so is any term that starts with the last letter of an open end.
	last := len(letterIndexes) - 1
	first := min(max(last/2, 1), last)
	if end == anyRegexp {
		first = min(1, last)
		last = max(first, last-2)
	}
	formatTail := func(index int, end string) string {
		return strings.Join(atoms[index:], "(") + end + strings.Repeat(")?", len(atoms)-1-index)
	}
	joined := strings.Join(atoms[:letterIndexes[first]], "") + formatTail(letterIndexes[first], "")
	result := &fragmentRegexps{joined: joinedStartRegexp + joined + end}
	for slot, letter := range [coveredLetterCount]int{first, (first + last) / 2, last} {
		index, head := letterIndexes[letter], ""
		for _, atom := range atoms[:index] {
			head = "(" + head + atom + ")?"
		}
		result.covering[slot] = head + formatTail(index, end)
		if len(result.covering[slot]) > maxRegexpLength-len(joinedStartRegexp+"()") {
			return nil
		}
	}
	return result
}

// formatFragmentAtom returns an expression for each spelling of segment, and for each part of one.
func formatFragmentAtom(segment []string) string {
	characters := []rune(strings.Join(segment, ""))
	repetition := ""
	if len(characters) > len(segment) {
		repetition = "+"
	}
	if slices.Contains(characters, 'i') {
		characters = append(characters, 'ı') // The analyzer turns İ into i.
	}
	slices.Sort(characters)
	if characters = slices.Compact(characters); len(characters) == 1 {
		return string(characters) + repetition
	}
	return "[" + string(characters) + "]" + repetition
}

// countLenientWords returns an upper bound of the words of filter whose fragments are searched.
func countLenientWords(filter query.Filter) (wordCount int) {
	if predicate := filter.Predicate; predicate != nil && predicate.IsLenientAtSource && predicate.Type == query.Text {
		return min(len(match.SplitWords(predicate.Value)), store.MaxWordsPerTerm)
	}
	for _, child := range filter.Children {
		wordCount += countLenientWords(child)
	}
	return wordCount
}

// buildFragmentClauses returns clauses of which one accepts a text that has the covering terms of one of words, and the number of their expressions.
func (b *queryBuilder) buildFragmentClauses(path string, words []*fragmentRegexps) (clauses []object, regexpCount int) {
	for chunk := range slices.Chunk(words, 1+b.lenientWordCount*coveredLetterCount/targetFragmentClauses) {
		var required []object
		for slot := range coveredLetterCount {
			var merged []string
			for _, word := range chunk {
				merged = appendAlternative(merged, word.covering[slot], maxRegexpLength)
			}
			regexpCount += len(merged)
			required = append(required, buildOr(buildRegexpClauses(path, merged...)...))
		}
		clauses = append(clauses, buildAnd(required))
	}
	return clauses, regexpCount
}
