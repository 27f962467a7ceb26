package match

import (
	"github.com/fedsearch/fedsearch/internal/query"
)

// chainSearch matches a query.PatternChain. Its links are the operands that are no ordered proximity and no OR. A pass in each
// direction keeps the matches of a link that have a neighbor on one side, so the rest belong to a match of the whole chain.
type chainSearch[Span any] struct {
	listSpans func(link *textPattern) []Span
	// selectNeighbors returns each of candidates that has one of partners before it, or with isAfter after it, within distance.
	selectNeighbors func(candidates, partners []Span, distance int, isAfter bool) []Span
	spansByLink     map[*textPattern][]Span
}

// findSpans returns the matches of each link that belong to a match of chain.
func (s chainSearch[Span]) findSpans(chain *textPattern) (spans []Span) {
	s.spansByLink = map[*textPattern][]Span{}
	if len(s.narrowLinks(chain, nil, 0, false)) == 0 {
		return nil
	}
	s.narrowLinks(chain, nil, 0, true)
	for _, linkSpans := range s.spansByLink {
		spans = append(spans, linkSpans...)
	}
	return spans
}

// narrowLinks keeps the matches of the links of p that continue one of partners, or all if partners is nil. It returns those of the
// last links, or with isBackward of the first, and never nil.
func (s chainSearch[Span]) narrowLinks(p *textPattern, partners []Span, distance int, isBackward bool) []Span {
	spans := []Span{}
	switch p.kind {
	case query.PatternOr:
		for _, operand := range p.operands {
			spans = append(spans, s.narrowLinks(operand, partners, distance, isBackward)...)
		}
		return spans
	case query.PatternBefore, query.PatternChain:
		first, second := p.operands[0], p.operands[1]
		if isBackward {
			first, second = second, first
		}
		return s.narrowLinks(second, s.narrowLinks(first, partners, distance, isBackward), p.distance, isBackward)
	}
	candidates := s.spansByLink[p]
	if !isBackward && (partners == nil || len(partners) > 0) {
		candidates = s.listSpans(p)
	}
	if partners != nil && len(candidates) > 0 {
		candidates = s.selectNeighbors(candidates, partners, distance, isBackward)
	}
	s.spansByLink[p] = candidates
	return append(spans, candidates...)
}
