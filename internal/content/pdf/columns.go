package pdf

import (
	"math"
	"slices"
)

const (
	// minGutter is the least gap between two columns, as a multiple of the font size.
	minGutter = 1.2
	// maxColumnCount bounds the open columns.
	maxColumnCount = 32
)

// column is text whose lines start, end or are centered at one position.
type column struct {
	lastLine textRange
	// start is the first glyph of the last line, and width is the width of that line.
	start glyph
	width float64
	// serial is the value of layout.segmentCount at the last line.
	serial int
}

// addColumnSegments adds each part of the open line between two gutters to its column.
func (l *layout) addColumnSegments() {
	for rest := l.line; len(rest) > 0; {
		end := 1
		for end < len(rest) && !(rest[end].gap >= minGutter) {
			end++
		}
		l.addColumnSegment(rest[:end])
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
		if leading < minLineShift || leading > maxLeading || !hasAlignment || !hasSameSize(open.start, start) {
			continue
		}
		if leading < nearestLeading {
			nearest, nearestLeading = open, leading
		}
	}
	return nearest
}

// addColumnSegment lets segment continue the last line of its column, if other text was drawn between them.
func (l *layout) addColumnSegment(segment []lineGlyph) {
	l.segmentCount++
	start := segment[0].placed
	added := column{lastLine: getRange(segment), start: start, width: start.measureWidth(segment[len(segment)-1].placed), serial: l.segmentCount}
	if open := l.findColumn(start, added.width); open != nil {
		if open.serial+1 < added.serial {
			l.addContinuation(open.lastLine, added.lastLine)
		}
		*open = added
		return
	}
	// A single word or number starts no running text.
	if slices.ContainsFunc(segment[1:], func(drawn lineGlyph) bool { return drawn.isWordStart && !drawn.isScriptEdge }) {
		l.columns = append(slices.Delete(l.columns, 0, max(0, len(l.columns)+1-maxColumnCount)), added)
	}
}
