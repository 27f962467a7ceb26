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
	"github.com/fedsearch/fedsearch/internal/query/markup"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// The clauses for a text with query.Predicate.IsLenientAtSource.
//
// The standard analyzer keeps most invisible characters inside a term. At U+200B it ends the term, and leaves no other trace. So a word may be
// indexed as any sequence of its fragments, and all that is certain is that each of its letters is in one of them. The cut of a token at 255
// code units has the same effect.
//
// Each shard compiles each expression for each request, in a time that grows with the ranges outside ASCII and with the number of ".*". That
// is most of the cost of a search in a small or cached index (journal/decisions/word-queries-on-opensearch.md).

const (
	// unusualCharacters includes spelling.IrregularCharacters and the characters that fold.Repair removes, in few ranges.
	unusualCharacters = "\u00ad\u0307\u0345\u034f\u0600-\u0605\u061c\u06dd\u070f\u0890-\u08e2\u180b-\u180f\u200b-\u200f\u202a-\u206f" +
		"\ufe00-\ufe0f\ufeff\ufff9-\ufffb\U000110bd-\U0001d17a\U000e0001-\U000e01ef"
	// unusualTermRegexp matches a term with one of them. With a leading ".*" it would take four times as long to compile.
	unusualTermRegexp = "[^" + unusualCharacters + "]*[" + unusualCharacters + "].*"

	// separatorRegexp includes every character that can precede or follow a word inside a term.
	separatorRegexp   = "[^0-9a-zà-öø-ſα-ωа-џ]"
	fragmentEndRegexp = "(" + separatorRegexp + ".*)?"
	joinedStartRegexp = anyRegexp + separatorRegexp
	// These are wider, and cheaper to compile. They remain selective for a word in ASCII.
	asciiSeparatorRegexp   = "[^0-9a-z]"
	latinJoinedStartRegexp = anyRegexp + "[^0-9a-zà-ſ]"

	// These bound the number of letters of a word whose fragments are required.
	minCoveredLetters, maxCoveredLetters = 3, 7
	// maxRareLetters bounds it for a word that has minCoveredLetters rare ones, and no digit.
	maxRareLetters = 4
	// maxLoneSegments is the number of letters that fragmentRegexps.lone compares.
	maxLoneSegments = 5
	// maxFragmentSegments is the length from which a word is searched by its prefix.
	maxFragmentSegments = 20
	// Above targetFragmentClauses, several words share their clauses. maxFragmentClauses leaves room for the other clauses
	// within the default of indices.query.bool.max_clause_count, which is 1,024.
	targetFragmentClauses, maxFragmentClauses = 300, 750
	// Up to maxSeparateClauses in all, the words that common terms cover get more selective clauses of their own.
	maxSeparateClauses = 700
	// These bound the scans of the term dictionary for first fragments, and for those and splitEvidence.joinedRegexps together.
	maxStartScans, maxFragmentScans = 6, 12
)

// fragmentRegexps finds a word that may be split. A text with the word has a term that matches joined, or a term for each of covering.
type fragmentRegexps struct {
	// joined matches a term in which the first fragment follows another word. It takes a scan of the term dictionary, and covering does not.
	joined string
	// afterReference is joined for a first fragment that follows a reference without its semicolon. It is nil for a text without markup.
	afterReference []string
	// lone is a cheaper superset of joined and afterReference. The automaton for those of several words would grow exponentially.
	lone []string
	// covering has the most selective expression first.
	covering []string
	// start matches the first fragment. head matches those first fragments that are too short for joined.
	start, head string
	// joinedStart matches what precedes the first fragment in joined.
	joinedStart string
	// rareLetterCount is the number of letters after the first that none of commonTerms covers.
	rareLetterCount int
	// buildEvidence calls buildSplitEvidence.
	buildEvidence func() *splitEvidence
	shape         fragmentShape
}

// buildFragmentRegexps returns nil if an expression would be too long.
func buildFragmentRegexps(word spelling.Word, isPrefix, readsMarkup, keepsFormat6Hits bool) *fragmentRegexps {
	pattern, end, joinedStart := word.Pattern, fragmentEndRegexp, joinedStartRegexp
	if isASCII(word.Canonical) {
		end, joinedStart = wordEndRegexp, latinJoinedStartRegexp
	}
	if isPrefix || len(pattern) > maxFragmentSegments {
		pattern, end = pattern[:min(len(pattern), maxFragmentSegments)], anyRegexp
	}
	indexes, rareLetterCount := selectCoveredLetters(pattern, end == anyRegexp)
	hasRareLetters := rareLetterCount >= minCoveredLetters && !hasDigit(word)
	if hasRareLetters {
		indexes = indexes[:min(rareLetterCount, maxRareLetters)]
	}
	if strings.Trim(word.Canonical, "0123456789") == "" && !keepsFormat6Hits {
		indexes = omitLeadingDigits(indexes)
	}
	shape := fragmentShape{
		segments: pattern, coveredIndexes: indexes, end: end, loneCount: len(pattern), loneEnd: wordEndRegexp,
		referenceEnd: formatReferenceEnd(word, end), readsMarkup: readsMarkup, needsSemicolonTerms: readsMarkup && hasDigit(word),
	}
	for _, segment := range pattern {
		shape.atoms = append(shape.atoms, newFragmentAtom(segment))
	}
	atoms := formatAtoms(shape.atoms)
	first := slices.Min(indexes)
	joined := strings.Join(atoms[:first], "") + formatPrefixes(atoms[first:], "")
	result := &fragmentRegexps{joined: joinedStart + joined + end, joinedStart: joinedStart, rareLetterCount: rareLetterCount}
	lone := joined + end
	if loneCount := min(max(maxLoneSegments, first+1), len(atoms)); loneCount >= maxLoneSegments || end == anyRegexp {
		lone = strings.Join(atoms[:first], "") + formatPrefixes(atoms[first:loneCount], anyRegexp) + "_?"
		shape.loneCount, shape.loneEnd = loneCount, anyRegexp
	}
	result.shape = shape
	result.lone = []string{joinedStart + lone}
	result.start, result.head = formatPrefixes(atoms, end), formatPrefixes(atoms[:first], "")
	buildEvidence := buildSplitEvidence
	if readsMarkup {
		result.start, buildEvidence = formatMarkupFragment(result.start, word, pattern[0], end), buildMarkupEvidence
		result.afterReference = listAfterReferenceRegexps(joined, atoms, end)
		result.lone = append(result.lone, markup.UnterminatedSeparatorExpression+lone)
	}
	result.buildEvidence = func() *splitEvidence {
		if hasRareLetters { // The covering terms are evidence enough.
			return nil
		}
		return buildEvidence(word, isPrefix, first, result.head)
	}
	for slot, index := range indexes {
		result.covering = append(result.covering, formatSuffixes(atoms[:index])+formatPrefixes(atoms[index:], end))
		if readsMarkup {
			result.covering[slot] = formatMarkupFragment(result.covering[slot], word, pattern[index], end)
		}
		if len(result.covering[slot]) > maxRegexpLength-len(joinedStartRegexp+"()") {
			return nil
		}
	}
	if readsMarkup && len(markup.UnterminatedSeparatorExpression+"()"+joined+fragmentEndRegexp) > maxRegexpLength {
		return nil
	}
	return result
}

// formatPrefixes returns an expression for each sequence of the first atoms. end follows the complete one.
func formatPrefixes(atoms []string, end string) string {
	return strings.Join(atoms, "(") + end + strings.Repeat(")?", max(len(atoms)-1, 0))
}

// formatSuffixes returns an expression for each sequence of the last atoms, and for none.
func formatSuffixes(atoms []string) (expression string) {
	for _, atom := range atoms {
		expression = "(" + expression + atom + ")?"
	}
	return expression
}

func isASCII(text string) bool { return utf8.RuneCountInString(text) == len(text) }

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

// omitLeadingDigits lengthens the first fragment that fragmentRegexps.joined requires. Many terms end with two given digits, as 3.12 and 2012 do.
func omitLeadingDigits(coveredIndexes []int) []int {
	const maxFirstIndex = 3
	for len(coveredIndexes) > minCoveredLetters && slices.Min(coveredIndexes) < maxFirstIndex {
		slot := slices.Index(coveredIndexes, slices.Min(coveredIndexes))
		coveredIndexes = slices.Delete(coveredIndexes, slot, slot+1)
	}
	return coveredIndexes
}

// newFragmentAtom returns the atom for each spelling of segment, and for each part of one.
func newFragmentAtom(segment []string) fragmentAtom {
	characters := []rune(strings.Join(segment, ""))
	isRepeated := len(characters) > len(segment)
	if slices.Contains(characters, 'i') {
		characters = append(characters, 'ı') // The analyzer turns İ into i.
	}
	slices.Sort(characters)
	return fragmentAtom{characters: string(slices.Compact(characters)), isRepeated: isRepeated}
}

// countLenientWords returns an upper bound of the words of filter whose fragments are searched.
func countLenientWords(filter query.Filter) (wordCount int) {
	if predicate := filter.Predicate; predicate != nil && predicate.IsLenientAtSource && store.IsWordSearch(predicate) {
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
	wordByHead := map[string]*fragmentRegexps{}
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
			heads, wordByHead[head] = append(heads, head), words[0]
		}
		regexpCount += clauseCount
		clausesByHead[head], startsByHead[head] = append(clausesByHead[head], clause), append(startsByHead[head], words[0].start)
	}
	for _, head := range heads {
		required := []object{buildOr(clausesByHead[head]...)}
		start := formatAlternation(startsByHead[head])
		if head != "" && needsStartScan[head] && b.fragmentScanCount < maxStartScans && len(start) <= maxRegexpLength {
			b.fragmentScanCount++
			starts := buildRegexpClauses(path, start, wordByHead[head].joinedStart+head)
			if wordByHead[head].afterReference != nil {
				starts = append(starts, b.buildAfterReferenceClauses(path, head)...)
			}
			regexpCount += len(starts)
			required = append(required, buildOr(starts...))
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
	if evidence != nil && evidence.joinedRegexps != nil {
		if b.fragmentScanCount++; b.fragmentScanCount > maxFragmentScans {
			evidence = nil
		}
	}
	if evidence == nil || slices.Contains(b.mapping.pathsWithoutPositions, path) {
		return buildAnd(required), len(required)
	}
	alternatives := evidence.buildClauses(path, b.keepsFormat6Hits)
	return buildAnd(append(required, buildOr(alternatives...))), len(required) + countLeafClauses(b.keepsFormat6Hits, alternatives...)
}
