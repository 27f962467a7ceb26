package pdf

import (
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// maxJoinedParagraphCount and maxJoinedBlockCount bound the candidates on either side of a page break.
const maxJoinedParagraphCount, maxJoinedBlockCount = 2, 4

// writePageJoins joins the last paragraphs and blocks of the previous page with the first ones of this page that have the same font size.
// Headers, footers and footnotes are drawn between them.
func (l *layout) writePageJoins() {
	starts, ends := listParagraphBounds(l.pageLines)
	blockStarts, blockEnds := listBlockBounds(mergeLeftwardRuns(l.pageLines))
	starts = appendNewLines(starts[:min(len(starts), maxJoinedParagraphCount)], blockStarts[:min(len(blockStarts), maxJoinedBlockCount)])
	for _, end := range l.previousEnds {
		for _, start := range starts {
			if hasSameSize(end.last, start.first) && !strings.HasSuffix(end.text, ".") {
				l.writePageJoin(end.text, start.text)
			}
		}
	}
	l.previousEnds = appendNewLines(ends[max(0, len(ends)-maxJoinedParagraphCount):], blockEnds[max(0, len(blockEnds)-maxJoinedBlockCount):])
}

func (l *layout) writePageJoin(end, start string) {
	separator := " "
	if fold.IsUnspaced(getLastRune(end)) && fold.IsUnspaced(getFirstRune(start)) {
		separator = "\n"
	}
	l.writeMarkedNote(end + separator + start)
	if stem, hasHyphen := cutFinalHyphen(end); hasHyphen || mayBeSplitKoreanWord(end, start) {
		l.writeMarkedNote(stem + start)
	}
}

// appendNewLines appends the elements of added whose text is not in lines.
func appendNewLines(lines, added []textLine) []textLine {
	for _, line := range added {
		if !slices.ContainsFunc(lines, func(other textLine) bool { return other.text == line.text }) {
			lines = append(lines, line)
		}
	}
	return lines
}

// listParagraphBounds returns the first and the last lines of the paragraphs, which have at least two lines.
func listParagraphBounds(lines []textLine) (starts, ends []textLine) {
	continuesParagraph := func(index int) bool {
		return index > 0 && index < len(lines) && lines[index].isContinuation && hasSameSize(lines[index-1].last, lines[index].first) &&
			strings.ContainsFunc(lines[index].text, unicode.IsLetter)
	}
	for index, line := range lines {
		if isContinued := continuesParagraph(index + 1); isContinued && !continuesParagraph(index) {
			starts = append(starts, line)
		} else if !isContinued && continuesParagraph(index) {
			ends = append(ends, line)
		}
	}
	return starts, ends
}

// listBlockBounds returns the first and the last lines of the blocks. A block has one or more lines of one font size, evenly
// spaced and at most maxLeading apart.
func listBlockBounds(lines []textLine) (starts, ends []textLine) {
	// maxLeadingRatio separates a header or a footer that is close to the text.
	const maxLeadingRatio = 1.25
	measureLeading := func(index int) float64 {
		if index <= 0 || index >= len(lines) || !hasSameSize(lines[index-1].last, lines[index].first) {
			return math.Inf(1)
		}
		_, above := lines[index-1].last.measureOffset(lines[index].first)
		return math.Abs(above) / lines[index].first.size
	}
	continuesBlock := func(index int) bool {
		return measureLeading(index) < min(maxLeading, maxLeadingRatio*max(1, min(measureLeading(index-1), measureLeading(index+1))))
	}
	for index, line := range lines {
		if !continuesBlock(index) {
			starts = append(starts, line)
		}
		if !continuesBlock(index + 1) {
			ends = append(ends, line)
		}
	}
	return starts, ends
}

// mergeLeftwardRuns joins the runs of a right-to-left line, each of which placeGlyph takes for a line.
func mergeLeftwardRuns(runs []textLine) (lines []textLine) {
	for index, run := range runs {
		if index == 0 || !runs[index-1].sharesLeftwardLine(&run) || len(lines[len(lines)-1].text) > maxPageLineBytes {
			lines = append(lines, run)
			continue
		}
		separator := " "
		if runs[index-1].continuesLeftward(&run) {
			separator = markerScript
		}
		lines[len(lines)-1].text += separator + run.text
	}
	return lines
}

// sharesLeftwardLine reports whether t and next are on one baseline, and either has a right-to-left letter.
func (t *textLine) sharesLeftwardLine(next *textLine) bool {
	_, above := t.last.measureOffset(next.first)
	return math.Abs(above) < minScriptShift*t.last.size &&
		strings.ContainsFunc(t.text+next.text, func(character rune) bool { return isRightToLeft(string(character)) })
}
