package pdf

import (
	"math"
	"slices"
	"strings"
	"unicode"
)

// These counts bound the candidates on either side of a page break. A cell may continue below a title and repeated header rows.
const maxJoinedParagraphCount, maxJoinedBlockCount, maxJoinedCellCount = 2, 4, 6

// writePageJoins joins the last paragraphs and blocks of the previous page with the first ones of this page that have the same font size.
// Headers, footers and footnotes are drawn between them.
func (l *layout) writePageJoins(columns [][]textLine) {
	starts, ends := listParagraphBounds(l.pageLines)
	blockStarts, blockEnds := listOuterBlockBounds(mergeLeftwardRuns(l.pageLines), maxJoinedBlockCount, l.isNearPageEdge)
	starts = appendNewLines(starts[:min(len(starts), maxJoinedParagraphCount)], blockStarts)
	isJoined := map[[2]int]bool{}
	joinLines := func(ends, starts []textLine) {
		for _, end := range ends {
			for _, start := range starts {
				if pair := [2]int{end.endOffset, start.startOffset}; end.hasSizeOf(&start) && !isJoined[pair] {
					isJoined[pair] = true
					l.addContinuation(end.textRange, start.textRange)
				}
			}
		}
	}
	joinLines(l.previousEnds, starts)
	for _, pair := range listColumnBreaks(l.pageLines) {
		joinLines(pair[:1], pair[1:])
	}
	l.previousEnds = appendNewLines(ends[max(0, len(ends)-maxJoinedParagraphCount):], blockEnds)

	// Each cell of a table's row continues at its own position.
	var columnEnds [][]textLine
	for _, lines := range columns {
		starts, ends := listOuterBlockBounds(lines, maxJoinedCellCount, func(glyph, float64) bool { return true })
		// A cell need not start a block: the rules of a table, and not its spacing, may separate it from the header row.
		starts = appendNewLines(starts, lines[:min(len(lines), maxJoinedCellCount)])
		for _, previous := range l.previousColumnEnds {
			if isAligned(previous[0].first, lines[0].first) {
				joinLines(previous, starts)
			}
		}
		// A column of single words or numbers has no running text.
		if len(ends) > 0 && slices.ContainsFunc(lines, func(line textLine) bool { return strings.Contains(line.text, " ") }) {
			columnEnds = append(columnEnds, ends)
		}
	}
	l.previousColumnEnds = columnEnds
}

// listColumnBreaks returns the end of each column that is followed by footnotes, and the start of the next column.
func listColumnBreaks(lines []textLine) (pairs [][2]textLine) {
	for index := 2; index < len(lines); index++ {
		start, endIndex := &lines[index], index-1
		for endIndex >= 0 && lines[endIndex].last.size < start.first.size && !lines[endIndex].hasSizeOf(start) {
			endIndex--
		}
		if endIndex < 0 || endIndex == index-1 {
			continue
		}
		end := &lines[endIndex]
		_, startHeight := end.first.measureOffset(start.first)
		_, footnoteHeight := end.first.measureOffset(lines[endIndex+1].first)
		if startHeight > start.first.size && footnoteHeight < 0 {
			pairs = append(pairs, [2]textLine{lines[endIndex], lines[index]})
		}
	}
	return pairs
}

// hasSizeOf reports whether t ends in the font size with which next starts, apart from a footnote mark.
func (t *textLine) hasSizeOf(next *textLine) bool {
	return hasSameSize(t.last, next.first) || t.last.size < t.first.size && hasSameSize(t.first, next.first)
}

func isAligned(left, right glyph) bool {
	return math.Abs(left.x-right.x) < left.size/2 && hasSameSize(left, right)
}

// listOuterBlockBounds returns the first maxCount starts and the last maxCount ends of listBlockBounds for each font size.
// It adds those of listShortLineBounds, and omits those that isCandidate rejects. Its direction is that of isNearPageEdge.
func listOuterBlockBounds(lines []textLine, maxCount int, isCandidate func(start glyph, direction float64) bool) (starts, ends []textLine) {
	const maxSizeCount = 4
	selectFirst := func(candidates []textLine, direction float64, maxCount int) (selected []textLine) {
		countBySize := map[float64]int{}
		for _, line := range candidates {
			if !isCandidate(line.first, direction) {
				continue
			}
			size := math.Round(line.first.size)
			countBySize[size]++
			if countBySize[size] <= maxCount && len(selected) < maxSizeCount*maxCount {
				selected = append(selected, line)
			}
		}
		return selected
	}
	starts, ends = listBlockBounds(lines)
	slices.Reverse(ends)
	innerStarts, innerEnds := listShortLineBounds(lines)
	slices.Reverse(innerEnds)
	return append(selectFirst(starts, 1, maxCount), selectFirst(innerStarts, 1, 2)...),
		append(selectFirst(ends, -1, maxCount), selectFirst(innerEnds, -1, 1)...)
}

// listShortLineBounds returns the lines inside blocks that follow a short line, and the full ones that precede one. The short line
// may be a header or a footer that has the spacing of the text, as is usual beside double-spaced text.
func listShortLineBounds(lines []textLine) (starts, ends []textLine) {
	const maxWidthRatio, neighborCount = 0.75, 3
	widths := make([]float64, len(lines))
	for index := range lines {
		widths[index] = lines[index].cellStart.measureWidth(lines[index].last)
	}
	isShort := func(index int) bool {
		return slices.ContainsFunc(widths[max(0, index-neighborCount):min(len(lines), index+1+neighborCount)], func(other float64) bool {
			return widths[index] < maxWidthRatio*other
		})
	}
	for index := range lines {
		if index > 0 && isShort(index-1) && continuesBlock(lines, index) {
			starts = append(starts, lines[index])
		}
		if index+1 < len(lines) && isShort(index+1) && !isShort(index) && continuesBlock(lines, index+1) {
			ends = append(ends, lines[index])
		}
	}
	return starts, ends
}

// isNearPageEdge reports whether few baselines in the font size of start lie above it if direction is 1, or below it if direction is -1.
func (l *layout) isNearPageEdge(start glyph, direction float64) bool {
	const maxBaselineCount = 2
	var distances []float64
	for index := range l.pageLines {
		other := l.pageLines[index].first
		distance := math.Round(direction * dot(other.y-start.y, start.x-other.x, start.directionX, start.directionY) / start.size)
		if distance > 0 && hasSameSize(start, other) && !slices.Contains(distances, distance) {
			if len(distances) == maxBaselineCount {
				return false
			}
			distances = append(distances, distance)
		}
	}
	return true
}

// appendNewLines appends the elements of added that are not in lines.
func appendNewLines(lines, added []textLine) []textLine {
	for _, line := range added {
		if !slices.ContainsFunc(lines, func(other textLine) bool { return other.textRange == line.textRange }) {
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
	for index := range lines {
		if isContinued := continuesParagraph(index + 1); isContinued && !continuesParagraph(index) {
			starts = append(starts, lines[index])
		} else if !isContinued && continuesParagraph(index) {
			ends = append(ends, lines[index])
		}
	}
	return starts, ends
}

// listBlockBounds returns the first and the last lines of the blocks. A block has one or more lines of one font size, evenly
// spaced and at most maxLeading apart.
func listBlockBounds(lines []textLine) (starts, ends []textLine) {
	for index := range lines {
		if !continuesBlock(lines, index) {
			starts = append(starts, lines[index])
		}
		if !continuesBlock(lines, index+1) {
			ends = append(ends, lines[index])
		}
	}
	return starts, ends
}

func continuesBlock(lines []textLine, index int) bool {
	before, leading, after := measureLeading(lines, index-1), measureLeading(lines, index), measureLeading(lines, index+1)
	// Beside widely spaced text, a header can be closer than the next line.
	isCloseEdge := max(before, after) > 2*maxLeading && min(before, after) < 2*maxLeading && leading > 1 && leading < 0.95*min(before, after)
	return !isCloseEdge && hasEvenLeading(lines, index)
}

// hasEvenLeading reports whether lines[index] exists, and is about as close to the previous line as their neighbors are to them.
func hasEvenLeading(lines []textLine, index int) bool {
	// maxLeadingRatio separates a header or a footer that is close to the text.
	const maxLeadingRatio = 1.25
	return measureLeading(lines, index) < min(maxLeading, maxLeadingRatio*max(1, min(measureLeading(lines, index-1), measureLeading(lines, index+1))))
}

// measureLeading returns the distance of lines[index] from the previous line, as a multiple of their common font size, or +Inf.
func measureLeading(lines []textLine, index int) float64 {
	if index <= 0 || index >= len(lines) || !hasSameSize(lines[index-1].last, lines[index].first) {
		return math.Inf(1)
	}
	_, above := lines[index-1].last.measureOffset(lines[index].first)
	return math.Abs(above) / lines[index].first.size
}

// mergeLeftwardRuns joins the runs of a right-to-left line, each of which placeGlyph takes for a line.
func mergeLeftwardRuns(runs []textLine) (lines []textLine) {
	lines = make([]textLine, 0, len(runs))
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
		lines[len(lines)-1].endOffset = run.endOffset
	}
	return lines
}

// sharesLeftwardLine reports whether t and next are on one baseline, and either has a right-to-left letter.
func (t *textLine) sharesLeftwardLine(next *textLine) bool {
	_, above := t.last.measureOffset(next.first)
	return math.Abs(above) < minScriptShift*t.last.size &&
		(strings.ContainsFunc(t.text, isRightToLeftCharacter) || strings.ContainsFunc(next.text, isRightToLeftCharacter))
}
