package match

import (
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
)

const (
	// maxAutomatonCount bounds the passes over a text. Beyond it, a Matcher is faster.
	maxAutomatonCount = 32
	// maxRunBytes of a run of a term are sought, in its maxRunCount longest runs.
	maxRunBytes, maxRunCount = 8, 3
)

// Screen proves that a filter rejects a row from the row's texts alone, so that a scan need not build the row.
//
// A term needs its runs of ASCII letters and digits. The screen seeks those in every reading of every text, whatever its
// field, and takes anything else that the filter asks for as true. It is safe for concurrent use.
type Screen struct {
	root     screenNode
	automata []automaton
	// bitByPattern holds the last bit of each pattern, numbered through all automata.
	bitByPattern                    map[string]int
	isOverfull, hasAddressCondition bool
}

// ScreenState holds what a Screen has found in the texts of one row. The zero value has seen no text.
type ScreenState struct {
	found [maxAutomatonCount]uint64
	// HasUnknownAddress must be true if a party of the row has no address, or an unreadable one.
	HasUnknownAddress bool
}

// screenNode is true if the row has all of bits, and all operands or with isOr one of them. The zero value is true.
type screenNode struct {
	bits                     []int
	operands                 []screenNode
	isOr, isAddressCondition bool
}

// NewScreen returns nil if a screen could reject no row.
func NewScreen(filter query.Filter) *Screen {
	s := &Screen{bitByPattern: map[string]int{}}
	s.root = s.compileFilter(filter.MapPredicates(addPatternGuard), new(normalizer))
	if s.isOverfull || !s.Rejects(&ScreenState{}) {
		return nil
	}
	return s
}

func (s *Screen) compileFilter(filter query.Filter, buffers *normalizer) (compiled screenNode) {
	switch filter.Kind {
	case query.KindPredicate:
		return s.compilePredicate(*filter.Predicate, buffers)
	case query.KindFalse:
		compiled.isOr = true
	case query.KindAnd, query.KindOr, query.KindTermList:
		compiled.isOr = filter.Kind != query.KindAnd
		children := filter.Children
		if filter.Kind == query.KindTermList {
			children = filter.GetListedTerms()
		}
		for _, child := range children {
			operand := s.compileFilter(child, buffers)
			// A word without a field name has the same operand for each field.
			if operand.bits == nil || !slices.ContainsFunc(compiled.operands, operand.isSameTerm) {
				compiled.operands = append(compiled.operands, operand)
			}
		}
	}
	return compiled
}

func (n screenNode) isSameTerm(other screenNode) bool {
	return n.isAddressCondition == other.isAddressCondition && slices.Equal(n.bits, other.bits)
}

func (s *Screen) compilePredicate(predicate query.Predicate, buffers *normalizer) (compiled screenNode) {
	// A keyword that equals or starts with a value also has its words.
	operator, isKnown := map[query.Operator]query.Operator{
		query.OpMatch: query.OpMatch, query.OpMatchPrefix: query.OpMatchPrefix,
		query.OpEqual: query.OpMatch, query.OpLogin: query.OpMatch, query.OpPrefix: query.OpMatchPrefix,
	}[predicate.Operator]
	if !isKnown || predicate.Type != query.Text && predicate.Type != query.Keyword || predicate.ReadsMarkup || predicate.Field == query.IDField {
		return screenNode{}
	}
	compiled.isAddressCondition = predicate.Type == query.Keyword && isAddressCondition(&predicate)
	s.hasAddressCondition = s.hasAddressCondition || compiled.isAddressCondition
	predicate.Operator = operator
	patterns := listRunPatterns(buildNeedle(&predicate, buffers))
	slices.SortStableFunc(patterns, func(a, b string) int { return len(b) - len(a) })
	for _, pattern := range patterns[:min(len(patterns), maxRunCount)] {
		compiled.bits = append(compiled.bits, s.addPattern(pattern))
	}
	return compiled
}

// listRunPatterns returns the runs of a needle, each with the spaces that adjoin it.
func listRunPatterns(needle string) (patterns []string) {
	for start := 0; start < len(needle); start++ {
		end := start
		for end < len(needle) && asciiWordBytes[needle[end]] != ' ' {
			end++
		}
		if start == end {
			continue
		}
		pattern := needle[start:min(end, start+maxRunBytes)]
		if start > 0 && needle[start-1] == ' ' {
			pattern = " " + pattern
		}
		if end-start <= maxRunBytes && strings.HasPrefix(needle[end:], " ") {
			pattern += " "
		}
		patterns, start = append(patterns, pattern), end
	}
	return patterns
}

// addPattern returns the bit that is found with pattern.
func (s *Screen) addPattern(pattern string) int {
	if bit, isKnown := s.bitByPattern[pattern]; isKnown || s.isOverfull {
		return bit
	}
	if len(s.automata) == 0 || s.automata[len(s.automata)-1].bitCount+len(pattern) > 64 {
		s.automata = append(s.automata, automaton{})
		s.isOverfull = len(s.automata) > maxAutomatonCount
	}
	last := len(s.automata) - 1
	s.bitByPattern[pattern] = 64*last + s.automata[last].addPattern(pattern)
	return s.bitByPattern[pattern]
}

// HasAddressCondition reports whether the result depends on ScreenState.HasUnknownAddress.
func (s *Screen) HasAddressCondition() bool { return s.hasAddressCondition }

// AddText adds every reading of text, a value of the row, to state.
func (s *Screen) AddText(state *ScreenState, text reading.Text) {
	for index := range s.automata {
		state.found[index] |= s.automata[index].scanReadings(text)
	}
}

// Rejects reports whether the filter surely rejects a row that has the texts of state, no other value and no withheld one.
func (s *Screen) Rejects(state *ScreenState) bool { return !s.root.mayMatch(state) }

func (n *screenNode) mayMatch(state *ScreenState) bool {
	if n.isAddressCondition && state.HasUnknownAddress {
		return true
	}
	for _, bit := range n.bits {
		if state.found[bit/64]>>(bit%64)&1 == 0 {
			return false
		}
	}
	for index := range n.operands {
		if n.operands[index].mayMatch(state) == n.isOr {
			return n.isOr
		}
	}
	return !n.isOr
}
