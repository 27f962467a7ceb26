package pdf

import (
	"math"
	"math/bits"
)

// gridSize is the number of sample points along each edge of a page.
const gridSize = 32

// coverage measures the share of a page that lies under images. It samples a grid, so that a scan in strips counts as a
// whole, while images that overlap or extend beyond the page count once.
type coverage struct {
	left, bottom, width, height float64
	// rows holds a bit for each sample point that an image covers.
	rows     [gridSize]uint32
	hasImage bool
}

// newCoverage takes the rectangle of the page. The default is US Letter.
func newCoverage(box []float64) coverage {
	if len(box) != 4 || box[0] == box[2] || box[1] == box[3] {
		box = []float64{0, 0, 612, 792}
	}
	return coverage{left: min(box[0], box[2]), bottom: min(box[1], box[3]), width: math.Abs(box[2] - box[0]), height: math.Abs(box[3] - box[1])}
}

// addImage marks the bounding box of the unit square under m.
func (c *coverage) addImage(m matrix) {
	c.hasImage = true
	firstColumn, endColumn := findSampleRange(m[4]-c.left, m[0], m[2], c.width)
	firstRow, endRow := findSampleRange(m[5]-c.bottom, m[1], m[3], c.height)
	for row := firstRow; row < endRow; row++ {
		c.rows[row] |= uint32(uint64(1)<<endColumn - uint64(1)<<firstColumn)
	}
}

// findSampleRange returns the sample points on one axis that a parallelogram spans. Its edges have the given components.
func findSampleRange(origin, firstEdge, secondEdge, pageLength float64) (first, end int) {
	countPointsBefore := func(coordinate float64) int {
		if position := coordinate / pageLength; position > 0 {
			return int(math.Round(min(position, 1) * gridSize))
		}
		return 0
	}
	first = countPointsBefore(origin + min(firstEdge, 0) + min(secondEdge, 0))
	return first, max(first, countPointsBefore(origin+max(firstEdge, 0)+max(secondEdge, 0)))
}

func (c *coverage) getPercent() int {
	pointCount := 0
	for _, row := range c.rows {
		pointCount += bits.OnesCount32(row)
	}
	return 100 * pointCount / (gridSize * gridSize)
}

// minOutlineCurveCount makes a word, since the outline of a letter has about ten curves.
const minOutlineCurveCount = 100

// isScanned reports whether the page may show text as an image or as outlines. Real text on the page does not rule that
// out: it may be a footer, a Bates number, or an OCR layer of unknown quality.
func (p *interpreter) isScanned() bool {
	const (
		// maxFooterGlyphCount is about three lines.
		maxFooterGlyphCount = 300
		// Outlines count if they can be several times the real text.
		curvesPerGlyph = 40
	)
	switch percent := p.images.getPercent(); {
	case percent >= 50:
		return true
	case p.glyphCount > maxFooterGlyphCount:
		return false
	default:
		return percent >= 25 || (p.glyphCount == 0 && p.images.hasImage) || p.curveCount >= minOutlineCurveCount+curvesPerGlyph*p.glyphCount
	}
}
