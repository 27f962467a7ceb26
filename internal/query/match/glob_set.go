package match

import (
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/query"
)

// latticeByteCost is the cost of one byte of a lattice for one termTrie, in the unit of sliceCost.
const latticeByteCost = 16

// globSet holds the terms of all patterns on one textForm, so that one pass over a lattice shows which of them it lacks.
type globSet struct {
	form  textForm
	terms []*textPattern
	// trie is built for the first row that has readings.
	trieOnce sync.Once
	trie     termTrie
}

// addTerms sets the termID of each term of pattern.
func (s *globSet) addTerms(pattern *textPattern) {
	if pattern.glob != nil {
		pattern.termID, s.terms = len(s.terms), append(s.terms, pattern)
	}
	for _, operand := range pattern.operands {
		s.addTerms(operand)
	}
}

// getReadingHits returns, by termID, whether another reading of the field has the term. It is incomplete if the guard has an error.
func (s *globSet) getReadingHits(state *evaluation) []bool {
	hits, isSearched := state.readings.hitsByGlobSet[s]
	if isSearched {
		return hits
	}
	s.trieOnce.Do(func() {
		s.trie = newTermTrie()
		for id, term := range s.terms {
			s.trie.addTerm(term.glob.pattern, id)
		}
	})
	hits = make([]bool, len(s.terms))
	for _, graph := range state.readings.getLattices(s.form, &state.normalizer) {
		if state.guard.admitWork(len(graph.labels) * latticeByteCost) {
			s.trie.findTerms(graph, func(id int, _ latticeSpan) { hits[id] = true })
		}
	}
	state.readings.hitsByGlobSet[s] = hits
	return hits
}

// hasRequiredTerms reports whether a text whose terms are hits may have a match of p.
func (p *textPattern) hasRequiredTerms(hits []bool) bool {
	switch {
	case p.glob != nil:
		return hits[p.termID]
	case p.kind == query.PatternOr:
		return slices.ContainsFunc(p.operands, func(operand *textPattern) bool { return operand.hasRequiredTerms(hits) })
	default:
		return !slices.ContainsFunc(p.operands, func(operand *textPattern) bool { return !operand.hasRequiredTerms(hits) })
	}
}
