package pdf

import (
	"math"
	"slices"
	"strings"
)

const (
	// minGutter is the least gap between two columns, as a multiple of the font size.
	minGutter = 1.2
	// maxColumnCount and maxColumnBytes bound the open columns, and the text of each.
	maxColumnCount, maxColumnBytes = 32, 4 << 10
)

// column is text whose lines start, end or are centered at one position. isInterrupted is true if other text was drawn between them.
type column struct {
	text string
	// start is the first glyph of the last line, and width is the width of that line.
	start glyph
	width float64
	// serial is the value of layout.segmentCount at the last line.
	serial        int
	isInterrupted bool
}

// addColumnSegments adds each part of the open line between two gutters to its column.
func (l *layout) addColumnSegments() {
	for rest := l.line; len(rest) > 0; {
		end := 1 + slices.IndexFunc(rest[1:], func(drawn lineGlyph) bool { return drawn.gap >= minGutter })
		if end == 0 {
			end = len(rest)
		}
		texts, _ := listTexts(rest[:end])
		l.addColumnSegment(rest[0].placed, rest[0].placed.measureWidth(rest[end-1].placed), strings.Join(texts, ""))
		rest = rest[end:]
	}
}

// findColumn returns the nearest open column that a line of this start and width continues, or nil.
func (l *layout) findColumn(start glyph, width float64) (nearest *column) {
	nearestLeading := math.Inf(1)
	for index := range l.columns {
		open := &l.columns[index]
		along, above := open.start.measureOffset(start)
		leading := math.Abs(above) / start.size
		rightOffset := along + width - open.width
		hasAlignment := math.Abs(along) <= start.size/2 || min(math.Abs(along+rightOffset)/2, math.Abs(rightOffset)) < start.size/4
		if leading < minLineShift || leading > maxLeading || !hasAlignment || !hasSameSize(open.start, start) || len(open.text) > maxColumnBytes {
			continue
		}
		if leading < nearestLeading {
			nearest, nearestLeading = open, leading
		}
	}
	return nearest
}

func (l *layout) addColumnSegment(start glyph, width float64, text string) {
	l.segmentCount++
	if open := l.findColumn(start, width); open != nil {
		stem, hasHyphen := cutFinalHyphen(open.text)
		separator := " "
		if hasHyphen {
			separator = markerOptionalHyphen
		}
		*open = column{text: stem + separator + text, start: start, width: width, serial: l.segmentCount, isInterrupted: open.isInterrupted || open.serial+1 < l.segmentCount}
		return
	}
	// A single word or number starts no running text.
	if strings.Contains(text, " ") {
		l.writeColumns(len(l.columns) + 1 - maxColumnCount)
		l.columns = append(l.columns, column{text: text, start: start, width: width, serial: l.segmentCount})
	}
}

// writeColumns closes the columnCount oldest columns, and adds those that were interrupted to the notes.
func (l *layout) writeColumns(columnCount int) {
	if columnCount <= 0 {
		return
	}
	for _, closed := range l.columns[:columnCount] {
		if closed.isInterrupted {
			l.writeMarkedNote(closed.text)
		}
	}
	l.columns = slices.Delete(l.columns, 0, columnCount)
}
