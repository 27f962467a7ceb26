package htmltext

import (
	"regexp"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/wordbreak"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

const (
	// maxMixedBoundaryCount is the most consecutive possible word boundaries that are read in every combination.
	maxMixedBoundaryCount = 5
	// mixedContextBytes is the greatest distance between two such boundaries, and the most context on either side of them.
	mixedContextBytes = 48
	// maxMixedBytes bounds all combinations together, and maxMixedRatio their length as a multiple of the text's.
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
// separate words, one in each line.
func listMixedReadings(text string) string {
	var readings strings.Builder
	for _, passage := range listPassages(text, wordbreak.Marker) {
		passage = strings.ReplaceAll(passage, styleMarker, "")
		if unmarked := removeFootnoteMarks(passage); unmarked != passage {
			readings.WriteString(strings.ReplaceAll(unmarked, wordbreak.Marker, "") + "\n")
		}
	}
	maxBytes := readings.Len() + min(maxMixedBytes, maxMixedRatio*len(text))
	for line := range strings.Lines(text) {
		var fragments []string
		isWritten := false
		for fragment := range wordbreak.SplitFragments(strings.ReplaceAll(line, styleMarker, wordbreak.Marker), fold.IsUnspaced) {
			if readings.Len() >= maxBytes {
				break
			}
			fragments, isWritten = append(fragments, fragment), false
			if len(fragment) > mixedContextBytes {
				writeCombinations(&readings, fragments)
				fragments = fragments[len(fragments)-1:]
			} else if len(fragments) > maxMixedBoundaryCount {
				writeCombinations(&readings, fragments)
				fragments, isWritten = fragments[1:], true
			}
		}
		if !isWritten {
			writeCombinations(&readings, fragments)
		}
	}
	return collapseSpaces(readings.String())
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
