package simsource

import (
	"math/bits"
	"sort"

	"github.com/fedsearch/fedsearch/internal/query"
)

const wordBits = 64

// bitmap is a set of row indexes. A bitmap that a cache holds is read-only.
type bitmap []uint64

// buildBitmap returns a bitmap with capacity for size bits that holds the indexes below rowCount that accept accepts.
func buildBitmap(size, rowCount int, accept func(index int) bool) bitmap {
	result := newBitmap(size)
	for index := range min(size, rowCount) {
		if accept(index) {
			result[index/wordBits] |= 1 << (index % wordBits)
		}
	}
	return result
}

func newBitmap(size int) bitmap { return make(bitmap, size/wordBits+min(size%wordBits, 1)) }

func (b bitmap) contains(index int) bool { return b[index/wordBits]&(1<<(index%wordBits)) != 0 }

// intersect returns the bits of b that are in other, or with isComplement those that are not.
func (b bitmap) intersect(other bitmap, isComplement bool) bitmap {
	result := make(bitmap, len(b))
	for index, word := range other {
		if isComplement {
			word = ^word
		}
		result[index] = b[index] & word
	}
	return result
}

// addFalsePositives returns b with the row after a quarter of its rows, as an inexact source would return.
func (b bitmap) addFalsePositives() bitmap {
	const everyFourthBit = 0x1111_1111_1111_1111
	result := make(bitmap, len(b))
	for index, word := range b {
		result[index] = word | (word&everyFourthBit)<<1
	}
	return result
}

// evaluateFilter returns the rows that filter accepts, given the rows of each predicate. Bits from size on are undefined.
func evaluateFilter(filter query.Filter, size int, evaluatePredicate func(*query.Predicate) bitmap) bitmap {
	if filter.Kind == query.KindPredicate {
		return evaluatePredicate(filter.Predicate)
	}
	// AND is the complement of the union of complements, and NOT the complement of a union of one.
	var operandMask, resultMask uint64
	if filter.Kind == query.KindAnd {
		operandMask = ^operandMask
	}
	if filter.Kind != query.KindOr && filter.Kind != query.KindFalse {
		resultMask = ^resultMask
	}
	result := newBitmap(size)
	for _, child := range filter.Children {
		for index, word := range evaluateFilter(child, size, evaluatePredicate) {
			result[index] |= word ^ operandMask
		}
	}
	for index := range result {
		result[index] ^= resultMask
	}
	return result
}

// periodicSet is a bitmap that repeats for ever, with rank and select in logarithmic time.
type periodicSet struct {
	words bitmap
	// ranks[i] counts the bits of the first i words.
	ranks []int32
}

func newPeriodicSet(words bitmap) periodicSet {
	ranks := make([]int32, len(words)+1)
	for index, word := range words {
		ranks[index+1] = ranks[index] + int32(bits.OnesCount64(word))
	}
	return periodicSet{words, ranks}
}

func (s *periodicSet) contains(index int) bool {
	return s.words.contains(index % (len(s.words) * wordBits))
}

// getRank counts the elements below index.
func (s *periodicSet) getRank(index int) int {
	periodCount, word := index/wordBits/len(s.words), index/wordBits%len(s.words)
	return periodCount*int(s.ranks[len(s.words)]) + int(s.ranks[word]) +
		bits.OnesCount64(s.words[word]&(1<<(index%wordBits)-1))
}

// selectIndex returns the element that has this rank. The set must not be empty.
func (s *periodicSet) selectIndex(rank int) int {
	elementCount := int(s.ranks[len(s.words)])
	periodCount, remainder := rank/elementCount, int32(rank%elementCount)
	wordIndex := sort.Search(len(s.words), func(index int) bool { return s.ranks[index+1] > remainder })
	word := s.words[wordIndex]
	for range remainder - s.ranks[wordIndex] {
		word &= word - 1
	}
	return (periodCount*len(s.words)+wordIndex)*wordBits + bits.TrailingZeros64(word)
}
