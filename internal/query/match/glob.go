package match

import (
	"bytes"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query"
)

const (
	// The wildcards of a compiled glob. Like keywordTerminator they cannot occur in UTF-8.
	anyCharacters = 0xFE
	oneCharacter  = 0xFD
	// maxUnspacedWordBytes bounds what * matches in a script without spaces, where a match may start at every character.
	maxUnspacedWordBytes = 96
)

// glob is a pattern over the result of splitWords or of foldKeyword.
type glob struct {
	pattern []byte
	// head is the pattern before its first wildcard, and longest its longest part without one.
	head, longest []byte
	// boundary is the byte that no wildcard matches.
	boundary     byte
	maxStarBytes int
}

// compileGlob converts the syntax of query.Pattern.Text. normalize gets each literal fragment.
func compileGlob(text string, boundary byte, normalize func(fragment string, isFirst, isLast bool) []byte) *glob {
	compiled := &glob{boundary: boundary, maxStarBytes: math.MaxInt}
	fragments, wildcards := query.SplitGlob(text)
	for index, fragment := range fragments {
		literal := bytes.Clone(normalize(fragment, index == 0, index == len(wildcards)))
		compiled.pattern = append(compiled.pattern, literal...)
		if index == 0 {
			compiled.head = literal
		}
		if len(literal) > len(compiled.longest) {
			compiled.longest = literal
		}
		if index < len(wildcards) && wildcards[index] == '*' {
			compiled.pattern = append(compiled.pattern, anyCharacters)
		} else if index < len(wildcards) {
			compiled.pattern = append(compiled.pattern, oneCharacter)
		}
	}
	return compiled
}

func compileKeywordGlob(predicate *query.Predicate, buffers *normalizer) *glob {
	return compileGlob(predicate.Pattern.Text, keywordTerminator, func(fragment string, _, isLast bool) []byte {
		folded := foldConstant(predicate, fragment, buffers)
		if isLast {
			return folded
		}
		return folded[:len(folded)-1]
	})
}

// compileTextGlob is buildNeedle for a term with wildcards.
func compileTextGlob(text string, ignoresAccents bool, buffers *normalizer) *glob {
	compiled := compileGlob(text, ' ', func(fragment string, isFirst, isLast bool) []byte {
		// A letter in the place of each wildcard shows whether the fragment has a word boundary on that side.
		first, _ := utf8.DecodeRuneInString(fragment)
		last, _ := utf8.DecodeLastRuneInString(fragment)
		var before, after string
		if !isFirst {
			before = selectPlaceholder(first)
		}
		if !isLast {
			after = selectPlaceholder(last)
		}
		words := buffers.splitWords(buffers.removeAccentsIf(ignoresAccents, []byte(before+fragment+after)))
		if !isLast {
			words = words[:len(words)-len(after)-len(" ")]
		}
		if !isFirst {
			_, length := utf8.DecodeRune(words[len(" "):])
			words = words[len(" ")+length:]
		}
		return words
	})
	compiled.openUnspacedEnds()
	return compiled
}

// selectPlaceholder returns a letter that forms one word with neighbor, if that is a letter.
func selectPlaceholder(neighbor rune) string {
	const firstThai, lastTibetan = '\u0E00', '\u0FFF'
	if class := getCharacter(neighbor).class; class == classUnspaced || (class == classMark && neighbor >= firstThai && neighbor <= lastTibetan) {
		return "東"
	}
	return "0"
}

// openUnspacedEnds lets an end of the pattern that is in a script without spaces lie inside a run of that script.
func (g *glob) openUnspacedEnds() {
	isOpen := func(current byte) bool { return current == ' ' || current == anyCharacters }
	isLiteral := func(current byte) bool { return !isOpen(current) && current != oneCharacter }
	start := slices.IndexFunc(g.pattern, isLiteral)
	if start < 0 {
		return
	}
	end := len(g.pattern)
	for !isLiteral(g.pattern[end-1]) {
		end--
	}
	last, _ := utf8.DecodeLastRune(g.pattern[:end])
	if startsUnspaced([]byte(selectPlaceholder(last))) && bytes.IndexByte(g.pattern[end:len(g.pattern)-1], ' ') < 0 {
		for isOpen(g.pattern[len(g.pattern)-1]) {
			g.pattern = g.pattern[:len(g.pattern)-1]
		}
		g.head, g.longest = bytes.TrimRight(g.head, " "), bytes.TrimRight(g.longest, " ")
	}
	if startsUnspaced(g.pattern[start:]) && bytes.IndexByte(g.pattern[1:start], ' ') < 0 {
		for isOpen(g.pattern[0]) {
			g.pattern = g.pattern[1:]
		}
		g.head, g.longest, g.maxStarBytes = bytes.TrimLeft(g.head, " "), bytes.TrimLeft(g.longest, " "), maxUnspacedWordBytes
	}
}

// matchAt returns the end of the shortest match that starts at text[start], or -1. After a mismatch only the last *
// has to take more: an earlier one lies in another word, or could gain nothing that the last cannot.
func (g *glob) matchAt(text []byte, start int) (end int) {
	patternIndex, starIndex, starStart, starEnd := 0, -1, 0, 0
	for end = start; patternIndex < len(g.pattern); patternIndex++ {
		switch current := g.pattern[patternIndex]; {
		case current == anyCharacters:
			starIndex = patternIndex
			starStart = end
			starEnd = end
		case end < len(text) && current == text[end]:
			end++
		case end < len(text) && current == oneCharacter && text[end] != g.boundary:
			end = skipMarkedCharacter(text, end)
		case starIndex < 0 || starEnd == len(text) || text[starEnd] == g.boundary || starEnd-starStart >= g.maxStarBytes:
			return -1
		default:
			_, length := utf8.DecodeRune(text[starEnd:])
			starEnd += length
			patternIndex = starIndex
			end = starEnd
		}
	}
	return end
}

// skipMarkedCharacter returns the index after the character at index and its combining marks.
func skipMarkedCharacter(text []byte, index int) int {
	_, length := utf8.DecodeRune(text[index:])
	for index += length; index < len(text) && text[index] >= utf8.RuneSelf; index += length {
		var codePoint rune
		codePoint, length = utf8.DecodeRune(text[index:])
		if getCharacter(codePoint).class != classMark {
			break
		}
	}
	return index
}

// findMatches calls yield with the bounds of each match in words, from left to right, until it returns false.
func (g *glob) findMatches(words []byte, yield func(start, end int) bool) {
	if !bytes.Contains(words, g.longest) {
		return
	}
	for start := 0; start < len(words); start++ {
		offset := bytes.Index(words[start:], g.head)
		if offset < 0 {
			return
		}
		start += offset
		if !utf8.RuneStart(words[start]) {
			continue
		}
		if end := g.matchAt(words, start); end >= 0 && !yield(start, end) {
			return
		}
	}
}
