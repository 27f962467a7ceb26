package match

import (
	"slices"
	"sort"
	"strings"
)

// needle is a byte string to find.
type needle struct {
	text string
	id   int
	// parent is the index of the nearest preceding needle that is a prefix of text, or -1.
	parent int
}

// needleSet finds every needle that is a prefix of a text with one binary search.
type needleSet []needle

// buildIndex sorts the needles and links each to its parent.
func (s needleSet) buildIndex() {
	slices.SortFunc(s, func(a, b needle) int { return strings.Compare(a.text, b.text) })
	for index := range s {
		parent := index - 1
		for parent >= 0 && !strings.HasPrefix(s[index].text, s[parent].text) {
			parent = s[parent].parent
		}
		s[index].parent = parent
	}
}

// findLongestPrefix returns the index of the longest needle that text starts with, or -1. The shorter ones are its
// ancestors. It relies on this: every prefix of text is a prefix of the last needle that does not sort after text.
func (s needleSet) findLongestPrefix(text []byte) int {
	index := sort.Search(len(s), func(index int) bool {
		// The race detector reads every byte of a converted slice, so text is cut to the bytes that are compared.
		return s[index].text > string(text[:min(len(text), len(s[index].text))])
	}) - 1
	for index >= 0 && string(text[:min(len(text), len(s[index].text))]) != s[index].text {
		index = s[index].parent
	}
	return index
}
