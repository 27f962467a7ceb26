package pdf

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// A browser draws a positioned or translucent element after the rest of its page. This file reads the lines that have one by position.

const (
	// maxPageWordCount and maxPageWordBytes bound the words of a page that are kept.
	maxPageWordCount, maxPageWordBytes = 2048, 32 << 10
	// maxNeighborCount bounds the words above and below a word, in the order of their baselines, that are compared with it.
	maxNeighborCount = 64
)

// pageWord is a word of horizontal text. Its text is pageWords.text[startOffset:endOffset].
type pageWord struct {
	left, right, baseline, size float64
	startOffset, endOffset      int
	// written is the range of the word in the written text.
	written writtenRange
	// nextIndex is the index of the word that follows it in its line, or -1. hasPrevious is true if it follows another.
	nextIndex   int
	hasPrevious bool
	// isObjectStart is true if the word starts a text object or a drawn line.
	isObjectStart bool
}

// writtenRange has no pointer, which makes a pageWord cheap to move.
type writtenRange struct{ startOffset, endOffset int }

type pageWords struct {
	words []pageWord
	text  []byte
}

// visualLine is a sequence of adjacent words. isReordered is true if they were not drawn in sequence.
type visualLine struct {
	firstIndex, lastIndex int
	isReordered           bool
}

func (p *pageWords) addLine(line []lineGlyph, hasRightToLeft bool) {
	if line[0].placed.directionX < 0.99 || hasRightToLeft {
		return
	}
	firstIndex := 0
	for index := range line {
		drawn := &line[index]
		if len(p.words) == maxPageWordCount || len(p.text)+len(drawn.text) > maxPageWordBytes {
			return
		}
		// Text without spaces has no word start at the gap that another element fills.
		if index == 0 || drawn.isWordStart || isUnspaced(drawn.text) && drawn.gap > minScriptShift {
			firstIndex = index
			p.words = append(p.words, pageWord{
				left: drawn.placed.x, baseline: drawn.placed.y, size: drawn.placed.size, startOffset: len(p.text), nextIndex: -1,
				isObjectStart: index == 0 || drawn.isObjectStart,
			})
		}
		p.text = append(p.text, drawn.text...)
		word := &p.words[len(p.words)-1]
		word.right, word.endOffset = drawn.placed.x+drawn.placed.width, len(p.text)
		word.written = writtenRange{startOffset: line[firstIndex].startOffset, endOffset: drawn.endOffset}
		if index > firstIndex && (drawn.text == "-" || drawn.text == "‐" || drawn.text == "\u00ad") {
			word.written.endOffset = drawn.startOffset
		}
	}
}

// measureGap returns the distance from w to next as a fraction of the font size, and reports whether next can follow w in a line.
func (w *pageWord) measureGap(next *pageWord) (gap float64, isAdjacent bool) {
	size := max(w.size, next.size)
	gap = (next.left - w.right) / size
	return gap, gap > -minScriptShift && gap < minColumnGap && next.left > w.left &&
		math.Abs(next.baseline-w.baseline) < minLineShift*size && size < 2*min(w.size, next.size)
}

// findNeighbors returns the range of the sorted words whose baselines may be close enough to that of words[index]. An
// adjacent word is less than twice its size.
func (p *pageWords) findNeighbors(index int) (start, end int) {
	baseline, maxShift := p.words[index].baseline, 2*minLineShift*p.words[index].size
	for start = index; start > max(0, index-maxNeighborCount) && p.words[start-1].baseline-baseline <= maxShift; {
		start--
	}
	for end = index; end < min(len(p.words), index+maxNeighborCount) && baseline-p.words[end].baseline <= maxShift; {
		end++
	}
	return start, end
}

// listVisualLines sorts and links the words, and returns their lines from the top of the page.
func (p *pageWords) listVisualLines() (lines []visualLine) {
	words := p.words
	slices.SortStableFunc(words, func(a, b pageWord) int { return cmp.Compare(b.baseline, a.baseline) })
	for index := range words {
		word, minGap := &words[index], math.Inf(1)
		for other, end := p.findNeighbors(index); other < end; other++ {
			// The first tests of measureGap, without its division.
			if candidate := &words[other]; candidate.hasPrevious || candidate.left <= word.left ||
				candidate.left-word.right > 2*minColumnGap*1.01*word.size {
				continue
			}
			if gap, isAdjacent := word.measureGap(&words[other]); isAdjacent && gap < minGap {
				word.nextIndex, minGap = other, gap
			}
		}
		if word.nextIndex >= 0 {
			words[word.nextIndex].hasPrevious = true
		}
	}
	for index := range words {
		if words[index].hasPrevious {
			continue
		}
		line := visualLine{firstIndex: index, lastIndex: index}
		for word := &words[index]; word.nextIndex >= 0; word = &words[word.nextIndex] {
			line.lastIndex, line.isReordered = word.nextIndex, line.isReordered || words[word.nextIndex].startOffset != word.endOffset
		}
		lines = append(lines, line)
	}
	return lines
}

func (p *pageWords) formatLine(line visualLine) string {
	var text strings.Builder
	for word := &p.words[line.firstIndex]; ; word = &p.words[word.nextIndex] {
		text.Write(p.text[word.startOffset:word.endOffset])
		if word == &p.words[line.lastIndex] {
			return text.String()
		}
		separator := " "
		if gap, _ := word.measureGap(&p.words[word.nextIndex]); gap < minWordGap {
			separator = markerScript
		}
		text.WriteString(separator)
	}
}

// formatAdjacentLine returns the text directly above lines[index] if step is -1, and directly below it if step is 1.
func (p *pageWords) formatAdjacentLine(lines []visualLine, index, step int) string {
	first, last := &p.words[lines[index].firstIndex], &p.words[lines[index].lastIndex]
	for index += step; index >= 0 && index < len(lines); index += step {
		other := &p.words[lines[index].firstIndex]
		if math.Abs(other.baseline-first.baseline) > maxLeading*first.size {
			break
		}
		if other.left < last.right && p.words[lines[index].lastIndex].right > first.left {
			return p.formatLine(lines[index])
		}
	}
	return ""
}

// writeReorderedLines adds each line that was not drawn in sequence as an alternative of its words that were drawn first. Its
// neighbors may have been drawn elsewhere too, so it is also inserted between copies of them.
func (l *layout) writeReorderedLines(lines []visualLine) {
	p := &l.pageWords
	for index, line := range lines {
		if !line.isReordered {
			continue
		}
		text := p.formatLine(line)
		start, end := p.findFirstRun(line, 2*len(text))
		l.addMarkedAlternative(start, end, text)
		l.addMarkedAlternative(start, start, "\n"+p.formatAdjacentLine(lines, index, -1)+"\n"+text+"\n"+p.formatAdjacentLine(lines, index, 1)+"\n")
	}
}

// findFirstRun returns the range, of at most maxBytes, of the words of line that were written first.
func (p *pageWords) findFirstRun(line visualLine, maxBytes int) (start, end int) {
	start = math.MaxInt
	for index := line.firstIndex; index >= 0; index = p.words[index].nextIndex {
		start = min(start, p.words[index].written.startOffset)
	}
	for index := line.firstIndex; index >= 0; index = p.words[index].nextIndex {
		if wordEnd := p.words[index].written.endOffset; wordEnd <= start+maxBytes {
			end = max(end, wordEnd)
		}
	}
	return start, max(start, end)
}

// splitCloseCells splits lines where a text object follows several words of another, as in cells less than minColumnGap apart.
// It returns nil if it splits no line.
func (p *pageWords) splitCloseCells(lines []visualLine) (cells []visualLine) {
	for _, line := range lines {
		for index := line.firstIndex; index != line.lastIndex; index = p.words[index].nextIndex {
			word := &p.words[index]
			next := &p.words[word.nextIndex]
			if gap, _ := word.measureGap(next); next.isObjectStart && !word.isObjectStart && gap >= minWordGap {
				cells = append(cells, visualLine{firstIndex: line.firstIndex, lastIndex: index})
				line.firstIndex = word.nextIndex
			}
		}
		cells = append(cells, line)
	}
	if len(cells) == len(lines) {
		return nil
	}
	return cells
}

// listColumns groups lines by their left edges and font sizes. It keeps only the first and the last lines of a long column.
func (p *pageWords) listColumns(lines []visualLine) (columns [][]textLine) {
	const maxLineCount = 96
	for _, line := range lines {
		word := &p.words[line.firstIndex]
		start := glyph{x: word.left, y: word.baseline, width: p.words[line.lastIndex].right - word.left, size: word.size, directionX: 1}
		index := slices.IndexFunc(columns, func(column []textLine) bool { return isAligned(column[0].first, start) })
		written := textRange{word.written.startOffset, p.words[line.lastIndex].written.endOffset, strings.ReplaceAll(p.formatLine(line), "\u00ad", "-")}
		added := textLine{textRange: written, first: start, cellStart: start, last: start}
		switch {
		case len(added.text) > maxPageLineBytes:
		case index >= 0 && len(columns[index]) == maxLineCount:
			columns[index] = append(slices.Delete(columns[index], maxLineCount/2, maxLineCount/2+1), added)
		case index >= 0:
			columns[index] = append(columns[index], added)
		case len(columns) < maxColumnCount:
			columns = append(columns, []textLine{added})
		}
	}
	return columns
}
