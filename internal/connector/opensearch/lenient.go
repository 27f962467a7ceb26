package opensearch

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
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

	// These bound the number of letters of a word whose fragments are required.
	minCoveredLetters, maxCoveredLetters = 3, 7
	// maxFragmentSegments is the length from which a word is searched by its prefix.
	maxFragmentSegments = 20
	// Above targetFragmentClauses, several words share their clauses. maxFragmentClauses leaves room for the other clauses
	// within the default of indices.query.bool.max_clause_count, which is 1,024.
	targetFragmentClauses, maxFragmentClauses = 300, 750
	// Up to maxSeparateClauses in all, the words that common terms cover get more selective clauses of their own.
	maxSeparateClauses = 700
	// These bound the scans of the term dictionary for first fragments, and for those and splitEvidence.joinedRegexp together.
	maxStartScans, maxFragmentScans = 6, 12
)

// fragmentRegexps finds a word that may be split. A text with the word has a term that matches joined, or a term for each of covering.
type fragmentRegexps struct {
	// joined matches a term in which the first fragment follows another word. It takes a scan of the term dictionary, and covering does not.
	joined string
	// covering has the most selective expression first.
	covering []string
	// start matches the first fragment. head matches those first fragments that are too short for joined.
	start, head string
	// rareLetterCount is the number of letters after the first that none of commonTerms covers.
	rareLetterCount int
	// buildEvidence calls buildSplitEvidence.
	buildEvidence func() *splitEvidence
}

// buildFragmentRegexps returns nil if an expression would be too long.
func buildFragmentRegexps(word spelling.Word, isPrefix, readsMarkup bool) *fragmentRegexps {
	pattern, end := word.Pattern, fragmentEndRegexp
	if isPrefix || len(pattern) > maxFragmentSegments {
		pattern, end = pattern[:min(len(pattern), maxFragmentSegments)], anyRegexp
	}
	atoms := make([]string, len(pattern))
	indexes, rareLetterCount := selectCoveredLetters(pattern, end == anyRegexp)
	for index, segment := range pattern {
		atoms[index] = formatFragmentAtom(segment)
	}
	formatTail := func(index int, end string) string {
		return strings.Join(atoms[index:], "(") + end + strings.Repeat(")?", len(atoms)-1-index)
	}
	first := slices.Min(indexes)
	joined := strings.Join(atoms[:first], "") + formatTail(first, "")
	result := &fragmentRegexps{joined: joinedStartRegexp + joined + end, rareLetterCount: rareLetterCount}
	result.start, result.head = formatTail(0, end), strings.Join(atoms[:first], "(")+strings.Repeat(")?", max(first-1, 0))
	result.buildEvidence = func() *splitEvidence { return buildSplitEvidence(word, isPrefix, first, result.head) }
	if readsMarkup {
		result.start = formatMarkupFragment(result.start, word, pattern[0])
		result.buildEvidence = func() *splitEvidence { return buildMarkupEvidence(word, isPrefix, first, result.head) }
	}
	for slot, index := range indexes {
		head := ""
		for _, atom := range atoms[:index] {
			head = "(" + head + atom + ")?"
		}
		result.covering = append(result.covering, head+formatTail(index, end))
		if readsMarkup {
			result.covering[slot] = formatMarkupFragment(result.covering[slot], word, pattern[index])
		}
		if len(result.covering[slot]) > maxRegexpLength-len(joinedStartRegexp+"()") {
			return nil
		}
	}
	return result
}

// commonTerms occur in most English texts, so to require a letter that one of them covers excludes few documents.
var commonTerms = strings.Fields("a e i al am an as at be by do he if in is it me my no of on or re so to up us we all and are can for has not one our the was you have that will with")

// selectCoveredLetters returns one or more indexes of segments of pattern, the most selective first. Any choice keeps every match.
func selectCoveredLetters(pattern spelling.Pattern, isOpenEnded bool) (indexes []int, rareLetterCount int) {
	var commonLetters, rareLetters []int
	var text []byte
	offsets := make([]int, len(pattern))
	for index, segment := range pattern {
		offsets[index], text = len(text), append(text, strings.ToLower(slices.Min(segment))...)
	}
	// The first letter alone ends many terms, such as "it's".
	for index := 1; index < len(pattern); index++ {
		// The analyzer drops a mark that follows U+200B.
		offset := offsets[index]
		if first, _ := utf8.DecodeRune(text[offset:]); unicode.IsMark(first) {
			continue
		}
		isCommon := slices.ContainsFunc(commonTerms, func(term string) bool {
			return strings.Contains(string(text[max(offset+1-len(term), 0):min(offset+len(term), len(text))]), term)
		})
		if !isCommon && (!isOpenEnded || index < len(pattern)-2) {
			rareLetters = append(rareLetters, index)
		} else {
			commonLetters = append(commonLetters, index)
		}
	}
	indexes = slices.Concat(rareLetters, commonLetters)
	if len(indexes) == 0 {
		return []int{0}, 0
	}
	return indexes[:min(len(indexes), maxCoveredLetters)], len(rareLetters)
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
	buildUnion := func(chunk []*fragmentRegexps, selectRegexp func(*fragmentRegexps) string) object {
		var merged []string
		for _, word := range chunk {
			merged = appendAlternative(merged, selectRegexp(word), maxRegexpLength)
		}
		regexpCount += len(merged)
		return buildOr(buildRegexpClauses(path, merged...)...)
	}
	if len(words) == 0 {
		return nil, 0
	}
	letterCount := max(targetFragmentClauses/b.lenientWordCount, minCoveredLetters)
	words = slices.SortedStableFunc(slices.Values(words), func(left, right *fragmentRegexps) int {
		return cmp.Or(left.rareLetterCount-right.rareLetterCount, len(left.covering)-len(right.covering))
	})
	chunkSize := 1 + (b.lenientWordCount*letterCount-1)/targetFragmentClauses
	var heads []string
	needsStartScan := map[string]bool{}
	clausesByHead, startsByHead := map[string][]object{}, map[string][]string{}
	for maxCount := maxSeparateClauses * len(words) / b.lenientWordCount; len(words) > 0; words = words[1:] {
		clause, clauseCount := b.buildSeparateClause(path, words[0], letterCount)
		if regexpCount+clauseCount+len(heads)+(len(words)+chunkSize-2)/chunkSize*letterCount >= maxCount {
			break
		}
		head := words[0].head
		needsStartScan[head] = needsStartScan[head] || words[0].rareLetterCount < minCoveredLetters
		if clausesByHead[head] == nil {
			heads = append(heads, head)
		}
		regexpCount += clauseCount
		clausesByHead[head], startsByHead[head] = append(clausesByHead[head], clause), append(startsByHead[head], words[0].start)
	}
	for _, head := range heads {
		required := []object{buildOr(clausesByHead[head]...)}
		start := formatAlternation(append(startsByHead[head], joinedStartRegexp+head))
		if head != "" && needsStartScan[head] && b.fragmentScanCount < maxStartScans && len(start) <= maxRegexpLength {
			b.fragmentScanCount++
			regexpCount++
			required = append(required, buildRegexpClauses(path, start)...)
		}
		clauses = append(clauses, buildAnd(required))
	}
	for chunk := range slices.Chunk(words, chunkSize) {
		longest := slices.MaxFunc(chunk, func(left, right *fragmentRegexps) int { return len(left.covering) - len(right.covering) })
		var required []object
		for slot := range min(letterCount, len(longest.covering)) {
			required = append(required, buildUnion(chunk, func(word *fragmentRegexps) string { return word.covering[slot%len(word.covering)] }))
		}
		clauses = append(clauses, buildAnd(required))
	}
	return clauses, regexpCount
}

// buildSeparateClause returns the most selective clause for one word with letterCount covering terms, and the number of its leaves.
func (b *queryBuilder) buildSeparateClause(path string, word *fragmentRegexps, letterCount int) (clause object, clauseCount int) {
	required := buildRegexpClauses(path, word.covering[:min(letterCount, len(word.covering))]...)
	evidence := word.buildEvidence()
	if evidence != nil && evidence.joinedRegexp != "" {
		if b.fragmentScanCount++; b.fragmentScanCount > maxFragmentScans {
			evidence = nil
		}
	}
	if evidence == nil || slices.Contains(b.mapping.pathsWithoutPositions, path) {
		return buildAnd(required), len(required)
	}
	alternatives := evidence.buildClauses(path)
	return buildAnd(append(required, buildOr(alternatives...))), len(required) + len(alternatives)
}
