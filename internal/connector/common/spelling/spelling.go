// Package spelling lists the ways in which a stored value can spell a term of a query.
//
// The engine compares text after Unicode case folding and normalization, so "strasse" equals "Straße" and
// "karl" equals "Karl" written with the Kelvin sign. No store folds in exactly this way. A connector therefore
// asks its store for every spelling, which depends on no locale, collation or Unicode version of the store.
//
// The package works on the canonical form of a text: folded, then decomposed. The canonical form of a string is
// that of its characters, concatenated, unless normalization reorders combining marks. A term in which that can
// happen has no Pattern.
package spelling

import (
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/fedsearch/fedsearch/internal/query/match"
)

const (
	// maxSegmentSpellings stops the exponential growth for terms such as "ssssssss".
	maxSegmentSpellings = 200
	maxTermBytes        = 1024
	// lastVariant is the last code point that has a case or a decomposition.
	lastVariant = 0x2FA1D
	// iotaLetter is the folding of the combining mark U+0345, which normalization moves past other marks.
	iotaLetter = 'ι'
)

// Pattern is a set of strings: those that take one alternative of each segment, in order. An ASCII letter stands
// for both its cases. A nil Pattern means that the spellings are unknown.
type Pattern [][]string

// variant is a non-ASCII character that differs from its canonical form.
type variant struct {
	canonical, character string
}

// listVariants returns the variants sorted by canonical form.
var listVariants = sync.OnceValue(func() []variant {
	var variants []variant
	for codePoint := rune(utf8.RuneSelf); codePoint <= lastVariant; codePoint++ {
		character := string(codePoint)
		if unicode.SimpleFold(codePoint) == codePoint && norm.NFKD.IsNormalString(character) {
			continue
		}
		if canonical := canonicalize(character); canonical != character {
			variants = append(variants, variant{canonical, character})
		}
	}
	slices.SortStableFunc(variants, func(a, b variant) int { return strings.Compare(a.canonical, b.canonical) })
	return variants
})

// BuildTables does the work that the first expansion in a process would do. That takes as long as a round trip, so a connector
// calls it when it opens.
func BuildTables() { listVariants() }

func canonicalize(text string) string { return norm.NFD.String(match.FoldText(text)) }

// ExpandKeyword returns a pattern that contains every value that equals keyword. isExact is true if it contains
// no other value.
func ExpandKeyword(keyword string) (pattern Pattern, isExact bool) {
	canonical := canonicalize(keyword)
	pattern = expandText(canonical, false)
	return pattern, pattern != nil && !strings.ContainsRune(canonical, iotaLetter)
}

// ExpandPrefix returns a pattern that contains a prefix of every value that starts with prefix.
func ExpandPrefix(prefix string) Pattern {
	return expandText(strings.TrimRightFunc(canonicalize(prefix), isCombining), true)
}

// Word is one word of a text term.
type Word struct {
	// Canonical is the word, folded and decomposed.
	Canonical string
	// Pattern contains a substring of every value that has the word, unless that value holds one of the
	// IrregularCharacters.
	Pattern Pattern
	// HasStartBoundary is true if no ASCII letter or digit precedes that substring, and HasEndBoundary if
	// none follows it.
	HasStartBoundary, HasEndBoundary bool
}

// IrregularCharacters is a bracket expression for the characters that can hide a word from its Pattern:
// the variation selectors, which the engine ignores, and U+0345, a mark that folds to a letter.
const IrregularCharacters = "[\u0345\u180b-\u180f\ufe00-\ufe0f\U000e0100-\U000e01ef]"

// InvisibleCharacters is the content of a bracket expression for the characters of fold.IsInvisible. It is a constant because
// operators repeat it in the condition of an index.
const InvisibleCharacters = "\u00ad\u034f\u0600-\u0605\u061c\u06dd\u070f\u0890\u0891\u08e2\u180e\u200b-\u200f\u202a-\u202e\u2060-\u2064" +
	"\u2066-\u206f\ufeff\ufff9-\ufffb\U000110bd\U000110cd\U00013430-\U0001343f\U0001bca0-\U0001bca3\U0001d173-\U0001d17a\U000e0001\U000e0020-\U000e007f"

// ExpandWords returns the words of a word, a phrase or, with isPrefix, a phrase whose last word is a prefix.
func ExpandWords(term string, isPrefix bool) []Word {
	texts := match.SplitWords(term)
	words := make([]Word, len(texts))
	for index, text := range texts {
		word := Word{Canonical: norm.NFD.String(text), HasStartBoundary: text[0] < utf8.RuneSelf}
		word.HasEndBoundary = text[len(text)-1] < utf8.RuneSelf && (!isPrefix || index < len(texts)-1)
		if word.HasEndBoundary {
			word.Pattern = expandText(word.Canonical, false)
		} else {
			word.Pattern = ExpandPrefix(text)
		}
		words[index] = word
	}
	return words
}

func isCombining(codePoint rune) bool { return norm.NFD.PropertiesString(string(codePoint)).CCC() != 0 }

// isExpandable rejects the texts whose marks a value may hold in another order, and those that stores refuse.
func isExpandable(canonical string) bool {
	followsMark := false
	for _, codePoint := range canonical {
		isMark := isCombining(codePoint)
		if codePoint == 0 || codePoint == utf8.RuneError || (followsMark && (isMark || codePoint == iotaLetter)) {
			return false
		}
		followsMark = isMark
	}
	return canonical != "" && len(canonical) <= maxTermBytes
}

// expandText cuts canonical into segments wherever no single character can span the cut. With isOpenEnded, the last
// character of a spelling may stand for more than the end of canonical, as "ß" does after "stras".
func expandText(canonical string, isOpenEnded bool) Pattern {
	if !isExpandable(canonical) {
		return nil
	}
	var pattern Pattern
	// spellingsByEnd holds the spellings of the current segment, by the offset in canonical at which they end.
	spellingsByEnd := map[int][]string{0: {""}}
	for offset := range canonical {
		spellings := spellingsByEnd[offset]
		delete(spellingsByEnd, offset)
		if offset > 0 && len(spellingsByEnd) == 0 {
			pattern = append(pattern, spellings)
			spellings = []string{""}
		}
		for _, next := range listLeadingCharacters(canonical[offset:], isOpenEnded) {
			end := min(offset+len(next.canonical), len(canonical))
			for _, spelling := range spellings {
				spellingsByEnd[end] = append(spellingsByEnd[end], spelling+next.character)
			}
			if len(spellingsByEnd[end]) > maxSegmentSpellings {
				return nil
			}
		}
	}
	return append(pattern, spellingsByEnd[len(canonical)])
}

// listLeadingCharacters returns the characters with which a spelling of canonical can start.
func listLeadingCharacters(canonical string, isOpenEnded bool) []variant {
	_, length := utf8.DecodeRuneInString(canonical)
	first := canonical[:length]
	characters := []variant{{first, first}}
	variants := listVariants()
	start, _ := slices.BinarySearchFunc(variants, first, func(v variant, target string) int {
		return strings.Compare(v.canonical, target)
	})
	for _, candidate := range variants[start:] {
		if !strings.HasPrefix(candidate.canonical, first) {
			break
		}
		if strings.HasPrefix(canonical, candidate.canonical) || (isOpenEnded && strings.HasPrefix(candidate.canonical, canonical)) {
			characters = append(characters, candidate)
		}
	}
	return characters
}
