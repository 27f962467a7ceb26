package match

import (
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/base/simd"
)

// SourceScan gives a Screen the texts of one row before they are decoded. It follows every reading in which bytes other than ASCII
// letters are deleted or separate words, the bytes from a "<" to any later ">" are deleted, and a number is separated from the letters
// that touch it. Its texts may be joined.
type SourceScan struct {
	Screen *Screen
	State  ScreenState
	// beforeTag holds, for each automaton, the OR of the states at each "<" and at the end of each text.
	beforeTag [maxAutomatonCount]uint64
}

// AddSource adds text, in which each of escapes may also be decoded. They are sorted, and do not overlap. A byte that is not UTF-8
// may be any character of a single-byte charset.
func (s *SourceScan) AddSource(text []byte, escapes []reading.Alternative) {
	for index := range s.Screen.automata {
		walk := sourceWalk{automaton: &s.Screen.automata[index], beforeTag: s.beforeTag[index]}
		state, offset := walk.scanSource(0, []byte(">")), 0
		for _, escape := range escapes {
			state = walk.scanSource(state, text[offset:escape.Start])
			state = walk.scanSource(state, []byte(escape.Text)) | walk.scanSource(state, text[escape.Start:escape.End])
			offset = escape.End
		}
		walk.scanSource(walk.scanSource(state, text[offset:]), []byte("<"))
		s.beforeTag[index] = walk.beforeTag
		s.State.found[index] |= walk.found
	}
}

// AddRuns adds every text that consists of some of the runs of letters and digits in text, which is ASCII, in their order.
func (s *SourceScan) AddRuns(text []byte) {
	for index := range s.Screen.automata {
		a := &s.Screen.automata[index]
		state := a.stepByte(0, ' ')
		beforeRun, found := state, state
		for _, value := range text {
			if asciiWordBytes[value] == ' ' {
				beforeRun |= state | a.stepByte(state, ' ')
				state = beforeRun
			} else {
				state = a.stepByte(state, value)
			}
			found |= state
		}
		s.State.found[index] |= found | a.stepByte(state, ' ')
	}
}

// sourceWalk is the state of one automaton in AddSource.
type sourceWalk struct {
	*automaton
	found, beforeTag uint64
}

// sourceKeptBits holds, by ASCII byte, the bits that stay set because the byte may be deleted.
var sourceKeptBits = func() (keptBits [256]uint64) {
	for value := range keptBits {
		if lowered := value | 0x20; lowered < 'a' || lowered > 'z' {
			keptBits[value] = ^uint64(0)
		}
	}
	return keptBits
}()

// scanSource returns the state after text.
func (w *sourceWalk) scanSource(state uint64, text []byte) uint64 {
	// stretchBytes are read between two attempts to skip.
	const stretchBytes = 12
	idleBits := w.firstBits & w.masks[' ']
	for index := 0; index < len(text); {
		if index > 0 && (state|w.beforeTag)&^idleBits == 0 {
			// The state after the first byte of a trigram does not depend on the bytes before it.
			if start := simd.FindTrigram(text, index-1, &w.sourceStarts); start >= index {
				state, index = 0, start
			}
		}
		state, index = w.scanStretch(state, text, index, min(len(text), index+stretchBytes))
	}
	return state
}

// scanStretch reads the characters of text that start from index up to end.
func (w *sourceWalk) scanStretch(state uint64, text []byte, index, end int) (_ uint64, nextIndex int) {
	masks, firstBits, found := &w.sourceMasks, w.firstBits, w.found
	for ; index < end; index++ {
		value := text[index]
		if value >= utf8.RuneSelf {
			codePoint, length := utf8.DecodeRune(text[index:])
			if index += length - 1; length == 1 {
				state = w.stepUnknownCharacter(state)
			} else {
				state = w.stepCharacter(state, getCharacter(codePoint))
			}
			found |= state
			continue
		}
		// Only the terms with state lie on the critical path.
		mask := masks[value]
		state = state<<1&mask | (state&sourceKeptBits[value] | firstBits&mask)
		found |= state
		if value|2 == '>' { // The bit 2 is all that distinguishes "<" from ">".
			if value == '<' {
				w.beforeTag |= state
			} else {
				state |= w.beforeTag
			}
		}
	}
	w.found = found
	return state, index
}

// stepUnknownCharacter reads a character of a single-byte charset, whose normalized forms have at most two letters.
func (a *automaton) stepUnknownCharacter(state uint64) uint64 {
	state |= a.stepByte(state, ' ')
	for range 2 {
		state |= (state<<1 | a.firstBits) &^ a.masks[' ']
	}
	return state | a.stepByte(state, ' ')
}

// addSourceMasks updates sourceMasks and sourceStarts for pattern, which has the last bits so far.
func (a *automaton) addSourceMasks(pattern string) {
	isDigit := func(value byte) bool { return value >= '0' && value <= '9' }
	for index := range len(pattern) {
		bit := uint64(1) << (a.bitCount - len(pattern) + index)
		touchesDigit := index > 0 && isDigit(pattern[index-1]) || index+1 < len(pattern) && isDigit(pattern[index+1])
		for value := range a.sourceMasks {
			if a.masks[value]&bit != 0 || pattern[index] == ' ' && (touchesDigit || isDigit(byte(value))) {
				a.sourceMasks[value] |= bit
			}
		}
	}
	startIndex := len(pattern) - len(strings.TrimPrefix(pattern, " "))
	for offset := range len(a.sourceStarts) {
		index := startIndex - 1 + offset
		for value, mask := range a.sourceMasks {
			if index < 0 || index >= len(pattern) || mask>>(a.bitCount-len(pattern)+index)&1 != 0 || offset == 2 && sourceKeptBits[value] != 0 {
				a.sourceStarts.Add(offset, byte(value))
			}
		}
	}
}
