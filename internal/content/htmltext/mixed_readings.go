package htmltext

import (
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/wordbreak"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

const (
	// maxMixedBoundaryCount is the most consecutive possible word boundaries that are read in every combination.
	maxMixedBoundaryCount = 5
	// mixedContextBytes is the greatest distance between two such boundaries, and the most context on either side of them.
	mixedContextBytes = 48
	// maxMixedBytes bounds the combinations of each stage of a mixedWriter, and maxMixedRatio their length as a multiple of the text's.
	maxMixedBytes, maxMixedRatio = 16 << 10, 8
)

// footnoteMarkPattern matches a superscript of numbers or reference signs.
var footnoteMarkPattern = regexp.MustCompile(wordbreak.Marker + `(?:[\[(]?(?:\d{1,3}|[*†‡§]+)[\]),–-]*)+` + wordbreak.Marker)

// innerScriptPattern matches a footnoteMarkPattern between ASCII letters or digits, as in N₂O.
var innerScriptPattern = regexp.MustCompile(`\b` + footnoteMarkPattern.String() + `\b`)

// removeFootnoteMarks joins no ASCII letters or digits. In Korean, a particle continues the word after its mark.
func removeFootnoteMarks(passage string) string {
	return footnoteMarkPattern.ReplaceAllString(innerScriptPattern.ReplaceAllString(passage, " "), "")
}

// listMixedReadings returns the passages of text without their footnote marks, and those in which only some of several nearby markers
// separate words, one in each line. isCut is true if a bound has omitted or shortened one.
func listMixedReadings(text string) (_ string, isCut bool) {
	var readings mixedWriter
	for _, passage := range listPassages(text, wordbreak.Marker) {
		passage = strings.ReplaceAll(passage, styleMarker, "")
		if unmarked := removeFootnoteMarks(passage); unmarked != passage {
			readings.WriteString(strings.ReplaceAll(unmarked, wordbreak.Marker, "") + "\n")
		}
	}
	stageBytes := min(maxMixedBytes, maxMixedRatio*len(text))
	readings.fullContextEnd, readings.maxBytes = readings.Len()+stageBytes, readings.Len()+2*stageBytes
	for line := range strings.Lines(text) {
		var fragments []string
		isWritten := false
		for fragment := range wordbreak.SplitFragments(strings.ReplaceAll(line, styleMarker, wordbreak.Marker), fold.IsUnspaced) {
			fragments, isWritten = append(fragments, fragment), false
			if len(fragment) > mixedContextBytes {
				readings.addFragments(fragments)
				fragments = fragments[len(fragments)-1:]
			} else if len(fragments) > maxMixedBoundaryCount {
				readings.addFragments(fragments)
				fragments, isWritten = fragments[1:], true
			}
		}
		if !isWritten {
			readings.addFragments(fragments)
		}
	}
	return collapseSpaces(readings.String()), readings.isCut
}

// mixedWriter writes combinations in two stages: with their context up to the length fullContextEnd, and then up to maxBytes without
// the context in scripts without spaces.
type mixedWriter struct {
	strings.Builder
	fullContextEnd, maxBytes int
	isCut                    bool
}

func (w *mixedWriter) addFragments(fragments []string) {
	const minFragmentCount = 3
	switch {
	case len(fragments) < minFragmentCount:
	case w.Len() < w.fullContextEnd:
		writeCombinations(&w.Builder, fragments)
	case w.Len() < w.maxBytes:
		shortened := removeUnspacedContext(fragments)
		w.isCut = w.isCut || !slices.Equal(shortened, fragments)
		writeCombinations(&w.Builder, shortened)
	default:
		w.isCut = true
	}
}

// removeUnspacedContext cuts the first and the last of fragments at the unspaced character that is nearest to the others.
func removeUnspacedContext(fragments []string) []string {
	shortened := slices.Clone(fragments)
	first, last := &shortened[0], &shortened[len(shortened)-1]
	if index := strings.LastIndexFunc(*first, fold.IsUnspaced); index >= 0 {
		*first = strings.TrimLeftFunc((*first)[index:], fold.IsUnspaced)
	}
	if index := strings.IndexFunc(*last, fold.IsUnspaced); index >= 0 {
		*last = (*last)[:index]
	}
	return shortened
}

// writeCombinations writes a line for each way to separate some, but not all, of fragments.
func writeCombinations(readings *strings.Builder, fragments []string) {
	isWordBoundary := func(character rune) bool {
		return strings.ContainsRune(" \t"+sourceLineEnd, character) || fold.IsUnspaced(character)
	}
	for separatorBits := 1; separatorBits < 1<<len(fragments)/2-1; separatorBits++ {
		for index, fragment := range fragments {
			if excessBytes := len(fragment) - mixedContextBytes; excessBytes > 0 && index == 0 {
				fragment = fragment[excessBytes+strings.IndexFunc(fragment[excessBytes:]+" ", isWordBoundary):]
			} else if excessBytes > 0 {
				fragment = fragment[:max(strings.LastIndexFunc(fragment[:mixedContextBytes], isWordBoundary), 0)]
			}
			readings.WriteString(fragment)
			if separatorBits>>index&1 != 0 {
				readings.WriteByte(' ')
			}
		}
		readings.WriteByte('\n')
	}
}
