package match

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query"
)

// maxUncompactedSpanCount spans are too few for their duplicates to matter.
const maxUncompactedSpanCount = 4096

// patternState caches the words of one textForm for the row of an evaluation.
type patternState struct {
	isValid bool
	// words holds the result of splitWords for each reading of each element, and ends the index after each result.
	words []byte
	ends  []int
}

// patternNode is true if one reading of one element of a text field has its pattern.
type patternNode struct {
	form textForm
	// stateIndex is the field's index in evaluation.patternStates.
	stateIndex int
	root       *textPattern
	globs      *globSet
}

// textPattern is a compiled query.Pattern.
type textPattern struct {
	kind     query.PatternKind
	glob     *glob
	operands []*textPattern
	distance int
	// termID is the index of a term in its globSet.
	termID int
	// trie holds glob. It is built for the first row that has readings.
	trieOnce sync.Once
	trie     termTrie
}

func (p *textPattern) getTrie() termTrie {
	p.trieOnce.Do(func() {
		p.trie = newTermTrie()
		p.trie.addTerm(p.glob.pattern, 0)
	})
	return p.trie
}

// span is a match, as the ordinals of its first and its last word.
type span struct{ first, last int }

func compileTextPattern(pattern *query.Pattern, ignoresAccents bool, buffers *normalizer) *textPattern {
	compiled := &textPattern{kind: pattern.Kind, distance: pattern.Distance}
	if pattern.Kind == query.PatternTerm {
		compiled.glob = compileTextGlob(pattern.Text, ignoresAccents, buffers)
	}
	for index := range pattern.Operands {
		compiled.operands = append(compiled.operands, compileTextPattern(&pattern.Operands[index], ignoresAccents, buffers))
	}
	return compiled
}

func (n *patternNode) evaluate(state *evaluation) truthValue {
	if !state.isExact || state.guard.Err() != nil {
		return truthUnknown
	}
	cached := &state.patternStates[n.stateIndex]
	if !cached.isValid {
		cached.loadWords(state, n.form)
	}
	start := 0
	for _, end := range cached.ends {
		if n.root.occursIn(state.guard, cached.words[start:end]) {
			return truthTrue
		}
		start = end
	}
	return toPossibility(state.readings != nil && n.evaluateReadings(state) == truthUnknown || state.guard.Err() != nil)
}

func (s *patternState) loadWords(state *evaluation, form textForm) {
	s.isValid = true
	s.words = s.words[:0]
	s.ends = s.ends[:0]
	buffers := &state.normalizer
	addReading := func(text []byte) {
		s.words = append(s.words, form.splitWords(text, buffers)...)
		s.ends = append(s.ends, len(s.words))
	}
	state.visitTexts(form.name, func(text []byte) {
		addReading(text)
		if repaired := buffers.repairIf(form.isLenient, text); repaired != nil {
			addReading(repaired)
		}
		if replaced := replaceSharpS(text); replaced != nil {
			addReading(replaced)
		}
	})
}

// replaceSharpS returns nil unless text has a ß. That folds to two letters, which one ? would not match. The substitute folds to itself.
func replaceSharpS(text []byte) []byte {
	if sharpS := []byte("ß"); bytes.Contains(text, sharpS) {
		return bytes.ReplaceAll(text, sharpS, []byte("ȿ"))
	}
	return nil
}

func (p *textPattern) occursIn(guard *Guard, words []byte) (occurs bool) {
	if !guard.admitWork(len(words)) {
		return false
	}
	switch p.kind {
	case query.PatternTerm:
		p.glob.findMatches(words, func(int, int) bool {
			occurs = true
			return false
		})
		return occurs
	case query.PatternOr:
		return slices.ContainsFunc(p.operands, func(operand *textPattern) bool { return operand.occursIn(guard, words) })
	default:
		return len(p.appendSpans(guard, nil, words)) > 0
	}
}

// appendSpans appends the matches of p. Those of a proximity are the matches of each operand that have a match of the
// other within the distance, so that in a NEAR/5 b NEAR/5 c the c may be near either.
func (p *textPattern) appendSpans(guard *Guard, spans []span, words []byte) []span {
	if !guard.admitWork(len(words)) {
		return spans
	}
	start := len(spans)
	switch p.kind {
	case query.PatternTerm:
		counted, wordCount := 0, 0
		p.glob.findMatches(words, func(start, end int) bool {
			counted, wordCount = start, wordCount+countWordStarts(words, counted, start)
			spans = append(spans, span{first: wordCount, last: wordCount + countWordStarts(words, start, end) - 1})
			return true
		})
	case query.PatternOr:
		distinctCount := 0
		for _, operand := range p.operands {
			if spans = operand.appendSpans(guard, spans, words); len(spans)-start > 2*distinctCount+maxUncompactedSpanCount {
				spans = compactSpans(spans, start)
				distinctCount = len(spans) - start
			}
		}
	case query.PatternSequence:
		matches := p.operands[0].appendSpans(guard, nil, words)
		for index := 1; index < len(p.operands) && len(matches) > 0; index++ {
			matches = joinAdjacentSpans(matches, p.operands[index].appendSpans(guard, nil, words))
		}
		spans = append(spans, matches...)
	case query.PatternChain:
		spans = append(spans, chainSearch[span]{
			listSpans: func(link *textPattern) []span { return link.appendSpans(guard, nil, words) },
			selectNeighbors: func(candidates, partners []span, distance int, isAfter bool) []span {
				return appendNearSpans(nil, candidates, partners, distance, !isAfter, isAfter)
			},
		}.findSpans(p)...)
	default:
		if left := p.operands[0].appendSpans(guard, nil, words); len(left) > 0 {
			right := p.operands[1].appendSpans(guard, nil, words)
			isUnordered := p.kind == query.PatternNear
			spans = appendNearSpans(spans, left, right, p.distance, isUnordered, true)
			spans = appendNearSpans(spans, right, left, p.distance, true, isUnordered)
		}
		if len(spans)-start > maxUncompactedSpanCount {
			spans = compactSpans(spans, start)
		}
	}
	return spans
}

// compactSpans removes the duplicates in spans[start:]. Otherwise the memory would be the product of the words and the operands that match them.
func compactSpans(spans []span, start int) []span {
	slices.SortFunc(spans[start:], func(a, b span) int { return cmp.Or(a.first-b.first, a.last-b.last) })
	return spans[:start+len(slices.Compact(spans[start:]))]
}

// joinAdjacentSpans returns the distinct spans that consist of one of heads and, directly after it, one of tails.
func joinAdjacentSpans(heads, tails []span) []span {
	lastsByFirst := map[int][]int{}
	for _, tail := range tails {
		lastsByFirst[tail.first] = append(lastsByFirst[tail.first], tail.last)
	}
	joined := map[span]bool{}
	for _, head := range heads {
		for _, last := range lastsByFirst[head.last+1] {
			joined[span{first: head.first, last: last}] = true
		}
	}
	return slices.Collect(maps.Keys(joined))
}

// appendNearSpans appends each of candidates that has one of partners before or after it, with at most distance words
// between the two. Spans that share a word are not near each other.
func appendNearSpans(spans, candidates, partners []span, distance int, allowsBefore, allowsAfter bool) []span {
	firsts, lasts := make([]int, len(partners)), make([]int, len(partners))
	for index, partner := range partners {
		firsts[index] = partner.first
		lasts[index] = partner.last
	}
	slices.Sort(firsts)
	slices.Sort(lasts)
	hasBetween := func(sorted []int, low, high int) bool {
		index, _ := slices.BinarySearch(sorted, low)
		return index < len(sorted) && sorted[index] <= high
	}
	for _, candidate := range candidates {
		if (allowsBefore && hasBetween(lasts, candidate.first-1-distance, candidate.first-1)) ||
			(allowsAfter && hasBetween(firsts, candidate.last+1, candidate.last+1+distance)) {
			spans = append(spans, candidate)
		}
	}
	return spans
}

// countWordStarts counts the words that start in words[start:end]. In a script without spaces each letter is a word.
func countWordStarts(words []byte, start, end int) (wordCount int) {
	for index := max(start, 1); index < end; index++ {
		if words[index-1] == ' ' || (words[index] >= utf8.RuneSelf && startsUnspaced(words[index:])) {
			wordCount++
		}
	}
	return wordCount
}
