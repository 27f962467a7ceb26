package match

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
)

// maxSignedNeedleCount is where a signature proves too few needles absent to pay for its pass.
const maxSignedNeedleCount = 128

// termListNode is a compiled query.KindTermList. One pass over each text field finds the needles of all terms, and only the
// terms that own one of those are evaluated.
type termListNode struct {
	filter query.Filter
	terms  []node
	// termsByNeedle holds, for each of fields and each needle id, the index of the term that owns the needle, or -1.
	fields        []*textField
	termsByNeedle [][]int
	// keywordGuard is false unless one of keywordTerms matches through a keyword.
	keywordGuard node
	keywordTerms []int
	// unguardedTerms can match a row that has neither one of their needles nor one of their keywords.
	unguardedTerms []int
}

func (c *compiler) compileTermList(filter query.Filter) node {
	list := &termListNode{filter: filter}
	list.assignNeedles(c.textFields, -1)
	var keywords []query.Filter
	for index, listed := range filter.GetListedTerms() {
		list.terms = append(list.terms, c.compileFilter(listed))
		list.assignNeedles(c.textFields, index)
		required, isGuarded := appendRequired(nil, listed)
		required = slices.DeleteFunc(required, func(leaf query.Filter) bool { return leaf.Predicate.Type != query.Keyword })
		switch {
		case listed.Kind == query.KindFalse:
		case !isGuarded:
			list.unguardedTerms = append(list.unguardedTerms, index)
		case len(required) > 0:
			keywords, list.keywordTerms = append(keywords, required...), append(list.keywordTerms, index)
		}
	}
	list.keywordGuard = c.compileOr(keywords)
	c.termList = list
	return list
}

// assignNeedles gives the term at termIndex the needles that fields have gained since the last call.
func (n *termListNode) assignNeedles(fields []*textField, termIndex int) {
	n.fields = fields
	for index, field := range fields {
		if index == len(n.termsByNeedle) {
			n.termsByNeedle = append(n.termsByNeedle, nil)
		}
		for len(n.termsByNeedle[index]) < len(field.needles) {
			n.termsByNeedle[index] = append(n.termsByNeedle[index], termIndex)
		}
	}
}

func (n *termListNode) evaluate(state *evaluation) truthValue {
	if !state.isExact {
		return truthUnknown
	}
	result := truthFalse
	for _, index := range n.listCandidates(state) {
		if result = max(result, n.terms[index].evaluate(state)); result == truthTrue {
			break
		}
	}
	return result
}

// listCandidates returns, sorted, the indexes of the terms that the row may match. The result is valid until the next call.
func (n *termListNode) listCandidates(state *evaluation) []int {
	candidates := state.termIndexes[:0]
	candidates = append(candidates, n.unguardedTerms...)
	if n.keywordGuard.evaluate(state) != truthFalse {
		candidates = append(candidates, n.keywordTerms...)
	}
	for index, field := range n.fields {
		termByNeedle := n.termsByNeedle[index]
		for _, id := range field.listPossibleHits(state) {
			if id < len(termByNeedle) && termByNeedle[id] >= 0 {
				candidates = append(candidates, termByNeedle[id])
			}
		}
	}
	slices.Sort(candidates)
	state.termIndexes = slices.Compact(candidates)
	return state.termIndexes
}

// listPossibleHits returns the ids of the needles that any reading of the field has.
func (f *textField) listPossibleHits(state *evaluation) (ids []int) {
	cached := &state.textStates[f.index]
	if !cached.hasSignature {
		cached.signature, cached.hasSignature = fullSignature, true
		if len(f.needles) <= maxSignedNeedleCount {
			cached.signature = f.signer.signValue(state.getValue(f.name), &state.signatureBuffers)
		}
	}
	if cached.signature != 0 && !cached.hasHits {
		f.findHits(state, cached)
	}
	if cached.hasHits {
		ids = slices.Clip(cached.hitIDs)
	}
	if state.readings == nil || state.readings.readings[f.name].isEmpty() {
		return ids
	}
	for id, isHit := range f.getReadingHits(state) {
		if isHit {
			ids = append(ids, id)
		}
	}
	return ids
}
