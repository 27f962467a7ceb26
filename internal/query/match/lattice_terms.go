package match

import (
	"bytes"
	"slices"
	"unicode/utf8"
)

// termTrie is a nondeterministic automaton that finds many needles or globs on all paths of a lattice in one pass.
// Element 0 is the root.
type termTrie []trieNode

type trieNode struct {
	// label is the byte or the wildcard that leads to the node.
	label byte
	// labels and children are parallel, and omit the two wildcards, whose children are 0 if absent.
	labels             []byte
	children           []int32
	anyChild, oneChild int32
	// termIDs lists the terms that end here.
	termIDs []int
}

func newTermTrie() termTrie { return termTrie{{}} }

// addTerm adds pattern, which is in the syntax of glob.pattern.
func (t *termTrie) addTerm(pattern []byte, id int) {
	var current int32
	for _, label := range pattern {
		node := &(*t)[current]
		var child *int32
		switch label {
		case anyCharacters:
			child = &node.anyChild
		case oneCharacter:
			child = &node.oneChild
		default:
			if bytes.IndexByte(node.labels, label) < 0 {
				node.labels, node.children = append(node.labels, label), append(node.children, 0)
			}
			child = &node.children[bytes.IndexByte(node.labels, label)]
		}
		if *child == 0 {
			*child = int32(len(*t))
		}
		current = *child
		if int(current) == len(*t) {
			*t = append(*t, trieNode{label: label})
		}
	}
	(*t)[current].termIDs = append((*t)[current].termIDs, id)
}

// latticePoint lies on an edge, after the start of wordCount of its words.
type latticePoint struct{ edgeIndex, wordCount int32 }

// latticeSpan is a match on some path of a lattice.
type latticeSpan struct{ start, end latticePoint }

// partialMatch is a state of a termTrie, and the point at which it left the root.
type partialMatch struct {
	nodeIndex int32
	start     latticePoint
}

// maxStartCount bounds the partial matches in one state. They differ only in their start, and so in no match but that of a
// proximity at its exact distance. Without a bound, a wildcard in a script without spaces would take quadratic time.
const maxStartCount = 8

// trieWalk is the state of one call of findTerms.
type trieWalk struct {
	trie          termTrie
	yield         func(id int, match latticeSpan)
	current, next []partialMatch
	// point is after the byte that is being read.
	point latticePoint
}

// findTerms calls yield for each match of a term in graph, maybe several times.
func (t termTrie) findTerms(graph *lattice, yield func(id int, match latticeSpan)) {
	walk := trieWalk{trie: t, yield: yield}
	pendingByVertex := make([][]partialMatch, len(graph.isReachable))
	for edgeIndex := range graph.edges {
		current := &graph.edges[edgeIndex]
		label := graph.labels[current.labelStart:current.labelEnd]
		walk.current = append(walk.current[:0], pendingByVertex[current.from]...)
		walk.point = latticePoint{edgeIndex: int32(edgeIndex)}
		for index := range label {
			start := walk.point
			if current.startsWord(label, index) {
				walk.point.wordCount++
			}
			if len(walk.current) > 0 || t.mayStartWith(label[index:]) {
				walk.readByte(label[index:], start)
			}
		}
		for _, partial := range walk.current {
			pendingByVertex[current.to] = appendPartialMatch(pendingByVertex[current.to], partial)
		}
	}
}

// mayStartWith reports whether a term may start with the first two bytes of text. It spares the walk nearly every word.
func (t termTrie) mayStartWith(text []byte) bool {
	node := &t[0]
	for _, label := range text[:min(2, len(text))] {
		if node.oneChild != 0 || node.anyChild != 0 || len(node.termIDs) > 0 {
			return true
		}
		index := slices.Index(node.labels, label)
		if index < 0 {
			return false
		}
		node = &t[node.children[index]]
	}
	return true
}

func appendPartialMatch(partials []partialMatch, added partialMatch) []partialMatch {
	startCount, lastIndex := 0, 0
	for index, partial := range partials {
		if partial == added {
			return partials
		}
		if partial.nodeIndex == added.nodeIndex {
			startCount, lastIndex = startCount+1, index
		}
	}
	if startCount == maxStartCount {
		partials = slices.Delete(partials, lastIndex, lastIndex+1)
	}
	return append(partials, added)
}

// readByte advances every partial match, and one that begins at start, by text[0].
func (w *trieWalk) readByte(text []byte, start latticePoint) {
	label, startsCharacter := text[0], true
	if label >= utf8.RuneSelf {
		codePoint, _ := utf8.DecodeRune(text)
		startsCharacter = utf8.RuneStart(label) && getCharacter(codePoint).class != classMark
	}
	w.current, w.next = append(w.current, partialMatch{start: start}), w.next[:0]
	for _, partial := range w.current {
		node := &w.trie[partial.nodeIndex]
		if index := bytes.IndexByte(node.labels, label); index >= 0 {
			w.enterNode(node.children[index], partial.start)
		}
		if label == ' ' {
			continue
		}
		if node.label == anyCharacters || node.label == oneCharacter && !startsCharacter {
			w.enterNode(partial.nodeIndex, partial.start)
		}
		if node.oneChild != 0 && startsCharacter {
			w.enterNode(node.oneChild, partial.start)
		}
	}
	w.current, w.next = w.next, w.current
}

func (w *trieWalk) enterNode(nodeIndex int32, start latticePoint) {
	for ; nodeIndex != 0; nodeIndex = w.trie[nodeIndex].anyChild {
		for _, id := range w.trie[nodeIndex].termIDs {
			w.yield(id, latticeSpan{start, w.point})
		}
		w.next = appendPartialMatch(w.next, partialMatch{nodeIndex, start})
	}
}
