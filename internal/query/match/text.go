package match

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query"
)

// textForm is a text field with the rules by which a predicate reads it.
type textForm struct {
	name                      string
	isLenient, ignoresAccents bool
}

func newTextForm(predicate *query.Predicate) textForm {
	return textForm{name: predicate.Field, isLenient: predicate.IsLenient, ignoresAccents: predicate.IgnoresAccents}
}

func (f textForm) splitWords(text []byte, buffers *normalizer) []byte {
	return buffers.splitWords(buffers.removeAccentsIf(f.ignoresAccents, text))
}

// textField holds every term that a filter seeks in one text field, so that one pass over a value serves them all.
type textField struct {
	textForm
	// index is the field's index in evaluation.textStates.
	index   int
	needles needleSet
	nodes   []*textNode

	signer signer
	// signatures holds, by needle id, the bits that the signature of a value with that needle must have.
	signatures []uint64
	// heads is a Bloom filter of the needles' first bytes, as many as headMask selects.
	heads    []uint64
	headMask uint64

	// trie is built for the first row that has readings.
	trieOnce sync.Once
	trie     termTrie
}

func (f *textField) getTrie() termTrie {
	f.trieOnce.Do(func() {
		f.trie = newTermTrie()
		for _, current := range f.needles {
			f.trie.addTerm([]byte(current.text), current.id)
		}
	})
	return f.trie
}

// textState caches what an evaluation has learned about one text field of its row.
type textState struct {
	hasSignature, hasHits bool
	signature             uint64
	hitSet
}

// hitSet is a set of needles.
type hitSet struct {
	// hits is indexed by needle id. hitIDs lists the ids that markHits has set.
	hits   []bool
	hitIDs []int
}

// textNode is true if the field contains any needle with an id in [startID, endID).
type textNode struct {
	field          *textField
	startID, endID int
	// signatureUnion is the OR of those needles' signatures.
	signatureUnion uint64
}

func (f *textField) addTerms(predicates []*query.Predicate, buffers *normalizer) node {
	added := &textNode{field: f, startID: len(f.needles)}
	f.needles = slices.Grow(f.needles, len(predicates))
	for _, predicate := range predicates {
		if text := buildNeedle(predicate, buffers); text != "" {
			f.needles = append(f.needles, needle{text: text, id: len(f.needles)})
		}
	}
	added.endID = len(f.needles)
	f.nodes = append(f.nodes, added)
	return added
}

// buildNeedle returns the substring of splitWords that predicate matches, or "" if its value has no word. An end of
// the needle keeps its space if it must lie on a word boundary.
func buildNeedle(predicate *query.Predicate, buffers *normalizer) string {
	words := newTextForm(predicate).splitWords([]byte(predicate.Value), buffers)
	if len(words) == 1 {
		return ""
	}
	lastWord := words[bytes.LastIndexByte(words[:len(words)-1], ' ')+1:]
	if predicate.Operator == query.OpMatchPrefix || startsUnspaced(lastWord) {
		words = words[:len(words)-1]
	}
	if startsUnspaced(words[1:]) {
		words = words[1:]
	}
	return string(words)
}

func startsUnspaced(word []byte) bool {
	codePoint, _ := utf8.DecodeRune(word)
	return codePoint >= utf8.RuneSelf && getCharacter(codePoint).class == classUnspaced
}

// buildIndexes runs once, after the last addTerms.
func (f *textField) buildIndexes() {
	f.signatures = f.signer.addNeedles(f.needles)
	for _, current := range f.nodes {
		for _, signature := range f.signatures[current.startID:current.endID] {
			current.signatureUnion |= signature
		}
	}
	headLength := headBytes
	for _, current := range f.needles {
		headLength = min(headLength, len(current.text))
	}
	f.heads = make([]uint64, 8+4*len(f.needles))
	f.headMask = 1<<(8*headLength) - 1
	for _, current := range f.needles {
		var head [headBytes]byte
		copy(head[:], current.text)
		hash := hashHead(head[:], f.headMask, len(f.heads))
		f.heads[hash/64] |= 1 << (hash % 64)
	}
	f.needles.buildIndex()
}

// headBytes is the greatest length of the head of a needle.
const headBytes = 8

// hashHead returns the index of a bit of textField.heads, which has wordCount elements.
func hashHead(text []byte, mask uint64, wordCount int) uint64 {
	return ((binary.LittleEndian.Uint64(text) & mask) * hashMultiplier >> 32) * uint64(64*wordCount) >> 32
}

func (n *textNode) evaluate(state *evaluation) truthValue {
	field, cached := n.field, &state.textStates[n.field.index]
	if !cached.hasSignature {
		cached.signature = field.signer.signValue(state.getValue(field.name), &state.signatureBuffers)
		cached.hasSignature = true
	}
	mayMatch := cached.signature&n.signatureUnion != 0 && n.mayMatch(cached.signature)
	if !mayMatch && state.readings == nil {
		return truthFalse
	}
	if !state.isExact {
		return truthUnknown
	}
	if mayMatch && !cached.hasHits {
		field.findHits(state, cached)
	}
	switch {
	case mayMatch && slices.Contains(cached.hits[n.startID:n.endID], true):
		return truthTrue
	case state.readings != nil:
		return n.evaluateReadings(state)
	default:
		return truthFalse
	}
}

func (n *textNode) mayMatch(signature uint64) bool {
	return slices.ContainsFunc(n.field.signatures[n.startID:n.endID], func(required uint64) bool { return required&^signature == 0 })
}

// findHits sets the hits of cached to the needles that the row of state has.
func (f *textField) findHits(state *evaluation, cached *textState) {
	cached.hits, cached.hitIDs = append(cached.hits[:0], make([]bool, len(f.needles))...), cached.hitIDs[:0]
	cached.hasHits = true
	state.visitTexts(f.name, func(text []byte) { f.markText(&cached.hitSet, text, &state.normalizer) })
}

// markText adds each needle that text has to hits.
func (f *textField) markText(hits *hitSet, text []byte, buffers *normalizer) {
	f.markHits(hits, f.splitWords(text, buffers))
	if repaired := buffers.repairIf(f.isLenient, text); repaired != nil {
		f.markHits(hits, f.splitWords(repaired, buffers))
	}
}

// markHits adds each needle that occurs in words to set.
func (f *textField) markHits(set *hitSet, words []byte) {
	hits, heads, mask := set.hits, f.heads, f.headMask
	// The padding lets hashHead read headBytes at every index. No needle contains a zero byte.
	for words = append(words, make([]byte, headBytes-1)...); len(words) >= headBytes; words = words[1:] {
		if hash := hashHead(words, mask, len(heads)); heads[hash/64]>>(hash%64)&1 == 0 {
			continue
		}
		for index := f.needles.findLongestPrefix(words); index >= 0 && !hits[f.needles[index].id]; index = f.needles[index].parent {
			hits[f.needles[index].id] = true
			set.hitIDs = append(set.hitIDs, f.needles[index].id)
		}
	}
}
