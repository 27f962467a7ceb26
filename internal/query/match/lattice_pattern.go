package match

import (
	"cmp"
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
)

// listLatticeSpans is appendSpans for all paths of graph. Each pair of neighboring operands lies on one path.
func (p *textPattern) listLatticeSpans(graph *lattice) (spans []latticeSpan) {
	switch p.kind {
	case query.PatternTerm:
		p.getTrie().findTerms(graph, func(_ int, match latticeSpan) { spans = append(spans, match) })
	case query.PatternOr:
		for _, operand := range p.operands {
			spans = append(spans, operand.listLatticeSpans(graph)...)
		}
	case query.PatternSequence:
		spans = p.operands[0].listLatticeSpans(graph)
		for index := 1; index < len(p.operands) && len(spans) > 0; index++ {
			heads, tails := spans, p.operands[index].listLatticeSpans(graph)
			spans = nil
			graph.findNeighbors(tails, heads, 0, false, func(tail, head latticeSpan) {
				spans = append(spans, latticeSpan{head.start, tail.end})
			})
		}
	case query.PatternChain:
		return chainSearch[latticeSpan]{
			listSpans: func(link *textPattern) []latticeSpan { return link.listLatticeSpans(graph) },
			selectNeighbors: func(candidates, partners []latticeSpan, distance int, isAfter bool) (selected []latticeSpan) {
				graph.findNeighbors(candidates, partners, distance, isAfter, func(candidate, _ latticeSpan) { selected = append(selected, candidate) })
				return selected
			},
		}.findSpans(p)
	default:
		left := p.operands[0].listLatticeSpans(graph)
		if len(left) == 0 {
			return nil
		}
		right := p.operands[1].listLatticeSpans(graph)
		isFound := map[latticeSpan]bool{}
		add := func(candidate, _ latticeSpan) {
			if !isFound[candidate] {
				isFound[candidate] = true
				spans = append(spans, candidate)
			}
		}
		graph.findNeighbors(left, right, p.distance, true, add)
		graph.findNeighbors(right, left, p.distance, false, add)
		if p.kind == query.PatternNear {
			graph.findNeighbors(left, right, p.distance, false, add)
			graph.findNeighbors(right, left, p.distance, true, add)
		}
	}
	return spans
}

// spanBound is the end of a span that faces its neighbor, in the direction of a search.
type spanBound struct {
	point latticePoint
	span  latticeSpan
	// isCandidate is false for a partner.
	isCandidate bool
}

// nearestPartner is the partner with the fewest words between it and a point.
type nearestPartner struct {
	wordCount int
	span      latticeSpan
}

// findNeighbors calls yield for each of candidates that has one of partners before it, or with isAfter after it, with at most
// distance words between the two. It is one pass of a shortest path search.
func (l *lattice) findNeighbors(candidates, partners []latticeSpan, distance int, isAfter bool, yield func(candidate, partner latticeSpan)) {
	bounds := l.listBounds(candidates, partners, isAfter)
	nearestByVertex := slices.Repeat([]nearestPartner{{wordCount: math.MaxInt32}}, len(l.isReachable))
	for ordinal := range l.edges {
		current := l.edges[ordinal]
		if isAfter {
			current = l.edges[len(l.edges)-1-ordinal]
			current.from, current.to = current.to, current.from
		}
		// nearest.wordCount is relative to the start of the edge, so it is negative for a partner on it.
		nearest := nearestByVertex[current.from]
		for ; len(bounds) > 0 && int(bounds[0].point.edgeIndex) == ordinal; bounds = bounds[1:] {
			if bound := bounds[0]; !bound.isCandidate {
				nearest = nearestPartner{-int(bound.point.wordCount), bound.span}
			} else if nearest.wordCount+int(bound.point.wordCount) <= distance {
				yield(bound.span, nearest.span)
			}
		}
		nearest.wordCount += int(current.wordCount)
		if nearest.wordCount < nearestByVertex[current.to].wordCount {
			nearestByVertex[current.to] = nearest
		}
	}
}

// listBounds returns the bounds in the order of the search. With isAfter their points count from the end of the lattice.
func (l *lattice) listBounds(candidates, partners []latticeSpan, isAfter bool) []spanBound {
	bounds := make([]spanBound, 0, len(candidates)+len(partners))
	for index, current := range slices.Concat(partners, candidates) {
		bound := spanBound{point: current.end, span: current, isCandidate: index >= len(partners)}
		if bound.isCandidate != isAfter {
			bound.point = current.start
		}
		if point := bound.point; isAfter {
			bound.point = latticePoint{int32(len(l.edges)-1) - point.edgeIndex, l.edges[point.edgeIndex].wordCount - point.wordCount}
		}
		bounds = append(bounds, bound)
	}
	// At one point the partners stay before the candidates.
	slices.SortStableFunc(bounds, func(a, b spanBound) int {
		return cmp.Or(cmp.Compare(a.point.edgeIndex, b.point.edgeIndex), cmp.Compare(a.point.wordCount, b.point.wordCount))
	})
	return bounds
}
