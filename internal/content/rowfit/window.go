package rowfit

import (
	"iter"
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// windowBytes is how much of a long text is matched at a time. Matching copies a text several times: to JSON, back, and
// into its folded words.
const windowBytes = 128 << 10

// EstimateMemory returns the bytes that a document with textBytes of text takes while its row is built.
func EstimateMemory(textBytes int) int { return textBytes + min(2*textBytes, 16*windowBytes) }

// countSpannedWords returns a bound on the word boundaries inside a match of predicate.
func countSpannedWords(predicate *query.Predicate) int {
	if predicate.Pattern == nil {
		return max(0, len(match.SplitWords(predicate.Value))-1)
	}
	return countPatternWords(predicate.Pattern)
}

func countPatternWords(pattern *query.Pattern) int {
	wordCount := pattern.Distance + len(pattern.Text)
	for index := range pattern.Operands {
		wordCount += countPatternWords(&pattern.Operands[index])
	}
	return wordCount
}

// splitWindows yields parts of text that overlap by at least wordCount words, so one of them holds any such match.
func splitWindows(text string, wordCount int) iter.Seq[string] {
	return func(yield func(string) bool) {
		for start, end := 0, 0; end < len(text); {
			end = findWordBoundary(text, end+max(windowBytes, end-start))
			if !yield(text[start:end]) {
				return
			}
			// Even one word needs an overlap: in a script without spaces, a window ends inside a word.
			for overlapBytes := firstPassageBytes; overlapBytes < end-start; overlapBytes *= 2 {
				overlapStart := findWordBoundary(text, end-overlapBytes)
				if len(match.SplitWords(text[overlapStart:end])) > wordCount || wordCount == 0 {
					start = overlapStart
					break
				}
			}
		}
	}
}

// findWindows returns, for each of predicates that text satisfies, the first window of text that does.
func findWindows(field, text string, predicates []query.Filter) (windows []string) {
	var pending []*match.Matcher
	wordCount := 0
	for _, predicate := range predicates {
		pending = append(pending, match.Compile(predicate))
		wordCount = max(wordCount, countSpannedWords(predicate.Predicate))
	}
	for window := range splitWindows(text, wordCount) {
		var satisfied []*match.Matcher
		satisfied, pending = partitionMatchers(pending, field, window)
		if len(satisfied) > 0 {
			windows = append(windows, window)
		}
		if len(pending) == 0 {
			break
		}
	}
	return windows
}

// ReduceTexts returns values unless they are far longer than keptBytes. Otherwise it returns more than their first
// keptBytes, and the passages that give each predicate of filter on field the value that it has for all of them.
func ReduceTexts(field string, values []string, keptBytes int, filter query.Filter) []string {
	member := Member{Name: field, Values: values, IsText: true, MaxBytes: keptBytes + windowBytes}
	if !member.exceedsMaxBytes() {
		return values
	}
	return slices.Concat(member.cutValues(keptBytes+firstPassageBytes), member.findPassages(filter))
}

// reduceMembers returns a document that gives the same row as d, and that is small enough to be encoded whole.
func (d Document) reduceMembers(maxRowBytes int, filter query.Filter) Document {
	d.Members = slices.Clone(d.Members)
	for index, member := range d.Members {
		if member.IsText {
			d.Members[index].Values = ReduceTexts(member.Name, member.Values, maxRowBytes, filter)
		}
	}
	return d
}

// listCandidates returns the values of m, with each long text replaced by its windows that satisfy one of predicates.
func (m Member) listCandidates(predicates []query.Filter) (candidates []string) {
	for _, value := range m.Values {
		if m.IsText && len(value) > windowBytes {
			candidates = append(candidates, findWindows(m.Name, value, predicates)...)
		} else {
			candidates = append(candidates, value)
		}
	}
	return candidates
}
