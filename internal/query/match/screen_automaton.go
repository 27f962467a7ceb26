package match

import (
	"math"
	"slices"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/base/simd"
)

// automaton finds patterns of ASCII word bytes and spaces by the shift-and method. Each byte of a pattern has a bit,
// which is set in a state if the text so far ends with the pattern up to that byte. The OR of two states follows two
// readings at once.
type automaton struct {
	// masks holds, by byte of the text, the bits of the pattern bytes that it matches.
	masks [utf8.RuneSelf]uint64
	// sourceMasks is masks for a SourceScan.
	sourceMasks [utf8.RuneSelf]uint64
	// sourceStarts holds the start of each pattern in a source, from the byte before its first letter or digit.
	sourceStarts simd.Trigrams
	firstBits    uint64
	bitCount     int
}

// addPattern returns the index of the last bit of pattern.
func (a *automaton) addPattern(pattern string) int {
	a.firstBits |= 1 << a.bitCount
	for index := range len(pattern) {
		for value := range a.masks {
			if asciiWordBytes[value] == pattern[index] {
				a.masks[value] |= 1 << a.bitCount
			}
		}
		a.bitCount++
	}
	a.addSourceMasks(pattern)
	return a.bitCount - 1
}

func (a *automaton) stepByte(state uint64, value byte) uint64 {
	return (state<<1 | a.firstBits) & a.masks[value%utf8.RuneSelf]
}

// scanText returns the state after text, and the OR of found and of the states on the way.
func (a *automaton) scanText(state, found uint64, text string) (_, _ uint64) {
	for index := 0; index < len(text); {
		for ; index < len(text) && text[index] < utf8.RuneSelf; index++ {
			state = a.stepByte(state, text[index])
			found |= state
		}
		if index < len(text) {
			codePoint, length := utf8.DecodeRuneInString(text[index:])
			state = a.stepCharacter(state, getCharacter(codePoint))
			found, index = found|state, index+length
		}
	}
	return state, found
}

// stepCharacter reads a character outside ASCII as nothing, as a separator, and as any of the ASCII bytes that some
// normalization gives it.
func (a *automaton) stepCharacter(state uint64, properties *character) uint64 {
	state |= a.stepByte(state, ' ')
	for _, form := range [...]string{properties.folded, properties.unaccented} {
		for index := range len(form) {
			if form[index] < utf8.RuneSelf {
				state |= a.stepByte(state, form[index])
			}
		}
	}
	return state | a.stepByte(state, ' ')
}

// scanReadings returns the OR of all states in all readings of text.
func (a *automaton) scanReadings(text reading.Text) (found uint64) {
	// A branch is the state at the end of an alternative. They are sorted by offset, with the nearest last.
	type branch struct {
		offset int
		state  uint64
	}
	var buffer [8]branch
	branches, state, offset := buffer[:0], a.stepByte(0, ' '), 0
	advanceTo := func(end int) {
		for ; len(branches) > 0 && branches[len(branches)-1].offset <= end; branches = branches[:len(branches)-1] {
			joined := branches[len(branches)-1]
			state, found = a.scanText(state, found, text.Value[offset:joined.offset])
			state, offset = state|joined.state, joined.offset
		}
		state, found = a.scanText(state, found, text.Value[offset:end])
		offset = end
	}
	alternatives := text.Alternatives
	if !slices.IsSortedFunc(alternatives, compareRanges) {
		alternatives = slices.Clone(alternatives)
		slices.SortStableFunc(alternatives, compareRanges)
	}
	for _, alternative := range alternatives {
		if alternative.IsUnlisted() {
			return math.MaxUint64
		}
		if !alternative.IsValid(len(text.Value)) {
			continue
		}
		advanceTo(alternative.Start)
		added := branch{offset: alternative.End}
		added.state, found = a.scanText(state, found, alternative.Text)
		index, _ := slices.BinarySearchFunc(branches, added.offset, func(b branch, end int) int { return end - b.offset })
		branches = slices.Insert(branches, index, added)
	}
	advanceTo(len(text.Value))
	return found | a.stepByte(state, ' ')
}

// compareRanges puts the insertions at an offset before the replacements, which may follow them in a reading.
func compareRanges(a, b reading.Alternative) int {
	if a.Start == b.Start {
		return a.End - b.End
	}
	return a.Start - b.Start
}
