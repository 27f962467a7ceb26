package opensearch

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/query/markup"
)

// Common terms cover every letter of a word such as "Dana". The clauses of this file also require those terms at consecutive positions.

const (
	// maxAdjacencyLetters keeps the expression for the fragments of a word within maxRegexpLength.
	maxAdjacencyLetters = 12
	// minRarePrefixLength is the length from which few terms start with a given text.
	minRarePrefixLength = 3
)

// splitEvidence lists conditions of which a text satisfies one if it has a word, however that is split, and no term that matches fragmentRegexps.joined.
type splitEvidence struct {
	// rarePatterns, which are literals, and rarePrefixes match the word and each fragment that is not a common term. Any text may follow one of rarePrefixes.
	rarePatterns, rarePrefixes []string
	// referenceTerms matches the references to the letters of the word. Unless it is empty, the terms of markup are evidence too.
	referenceTerms string
	// phrases covers the splits into common terms.
	phrases []string
	// joinedRegexps match a term that ends with the first fragment, after another word. It is nil if phrases covers those splits.
	joinedRegexps []string
	// termSets are phrases between whose terms others may stand, such as those of a tag.
	termSets []string
}

// buildSplitEvidence returns nil unless word is short and ASCII. A first fragment within the first headCount segments may follow another
// word in its term, and headRegexp matches those segments.
func buildSplitEvidence(word spelling.Word, isPrefix bool, headCount int, headRegexp string) *splitEvidence {
	text, headLength, variants := describePattern(word.Pattern, headCount)
	if headCount == 0 || len(text) > maxAdjacencyLetters || !isASCII(text) {
		return nil
	}
	var rareFragments []string
	// commonSplits[end] lists the splits of text[:end] without a fragment of rareFragments.
	commonSplits := make([][][]string, len(text)+1)
	commonSplits[0] = [][]string{nil}
	var rareSuffixes []string
	for end := 1; end <= len(text); end++ {
		for start := range end {
			fragment, isLast := text[start:end], end == len(text)
			isCommon := len(fragment) == 1 || end <= headLength || slices.Contains(commonTerms, fragment)
			if isLast && isPrefix {
				isCommon = len(fragment) < minRarePrefixLength
			}
			switch {
			case isLast && (!isCommon || start == 0):
				rareSuffixes = append(rareSuffixes, fragment)
				continue
			case !isCommon:
				rareFragments = append(rareFragments, fragment)
				continue
			}
			for _, split := range commonSplits[start] {
				commonSplits[end] = append(commonSplits[end], append(slices.Clip(split), fragment))
			}
		}
	}
	// No phrase has a spelling such as the ligature of "fi".
	evidence := &splitEvidence{rarePatterns: rareFragments, rarePrefixes: []string{"[" + text + "]*[" + variants + "]"}}
	if isPrefix {
		evidence.rarePrefixes = append(evidence.rarePrefixes, rareSuffixes...)
	} else {
		evidence.rarePatterns = append(evidence.rarePatterns, rareSuffixes...)
		evidence.rarePrefixes = append(evidence.rarePrefixes, "["+text+"]*"+text[len(text)-1:]+asciiSeparatorRegexp)
	}
	for _, split := range commonSplits[len(text)] {
		if isPrefix { // The term of the last fragment is unknown.
			split = split[:len(split)-1]
		}
		switch {
		case len(split[0]) > headLength:
		case len(split) > 2:
			split = split[1:]
		default:
			evidence.joinedRegexps = []string{latinJoinedStartRegexp + headRegexp}
		}
		evidence.phrases = append(evidence.phrases, strings.Join(split, " "))
	}
	slices.Sort(evidence.phrases)
	evidence.phrases = slices.Compact(evidence.phrases)
	return evidence
}

// describePattern returns the plain spelling of pattern, the length of its first headCount segments, and the characters outside ASCII of its other spellings.
func describePattern(pattern spelling.Pattern, headCount int) (text string, headLength int, variants string) {
	variants = "ı"
	for index, segment := range pattern {
		text += strings.ToLower(slices.Min(segment))
		if index < headCount {
			headLength = len(text)
		}
		for _, character := range strings.Join(segment, "") {
			if character >= utf8.RuneSelf && !strings.ContainsRune(variants, character) {
				variants += string(character)
			}
		}
	}
	return text, headLength, variants
}

func formatAlternation(patterns []string) string { return "(" + strings.Join(patterns, "|") + ")" }

func (e *splitEvidence) listRarePatterns() []string {
	if e.referenceTerms == "" {
		return e.rarePatterns
	}
	return slices.Concat(e.rarePatterns, []string{e.referenceTerms, markup.TermExpression})
}

// buildClauses returns the conditions of e on path, which must be indexed with positions.
func (e *splitEvidence) buildClauses(path string, keepsFormat6Hits bool) []object {
	rareTerms := termList{literals: e.rarePatterns}
	switch markupTerms := listMarkupTerms(); {
	case keepsFormat6Hits:
		rareTerms = termList{patterns: e.listRarePatterns()}
	case e.referenceTerms != "":
		rareTerms = termList{slices.Concat(e.rarePatterns, markupTerms.literals), slices.Concat([]string{e.referenceTerms}, markupTerms.patterns)}
	}
	// A union of the first two would take several times as long to compile.
	clauses := slices.Concat(buildRegexpClauses(path, formatAlternation(e.rarePrefixes)+anyRegexp), rareTerms.buildClauses(path),
		buildRegexpClauses(path, e.joinedRegexps...))
	for _, phrase := range e.phrases {
		clauses = append(clauses, object{"match_phrase": object{path: object{"query": phrase, "analyzer": "standard"}}})
	}
	for _, terms := range e.termSets {
		clauses = append(clauses, object{"match": object{path: object{"query": terms, "analyzer": "standard", "operator": "and"}}})
	}
	return clauses
}

// listPathsWithoutPositions returns those of path and its multi-fields on which the cluster refuses a phrase.
func (d indexDescription) listPathsWithoutPositions(path string) (paths []string) {
	lacksPositions := func(p property) bool { return p.IndexOptions == "docs" || p.IndexOptions == "freqs" }
	found, _ := d.findProperty(path)
	if lacksPositions(found) {
		paths = append(paths, path)
	}
	for name, multiField := range found.Fields {
		if lacksPositions(multiField) {
			paths = append(paths, path+"."+name)
		}
	}
	return paths
}
