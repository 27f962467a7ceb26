package pdf

import (
	"math"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/query/fold"
)

const (
	// maxLeading is the greatest distance between the lines of a paragraph, as a multiple of the font size.
	maxLeading = 2.5
	// maxPageLineCount bounds the lines of a page that are kept for writeDropCaps and writePageJoins.
	maxPageLineCount = 256
	// maxPageLineBytes bounds each of those lines.
	maxPageLineBytes = 1 << 10
	// minDropCapRatio is the least font size of a drop cap, as a multiple of that of its paragraph.
	minDropCapRatio = 1.5
)

// textLine is a finished line.
type textLine struct {
	textRange
	// first and last are glyphs of the line. cellStart is the first glyph after its last column gap.
	first, cellStart, last glyph
	// firstWordWidth is in the units of the page. cellWordCount counts the words from cellStart on.
	firstWordWidth float64
	cellWordCount  int
	// isContinuation is true if the line lies directly below the last cell of the previous one, whose lines so far are up to
	// cellWidth wide.
	isContinuation bool
	cellWidth      float64
}

// measureOffset returns the distances of other from g along the baseline of g, and above it.
func (g *glyph) measureOffset(other glyph) (along, above float64) {
	deltaX, deltaY := other.x-g.x, other.y-g.y
	return dot(deltaX, deltaY, g.directionX, g.directionY), dot(deltaY, -deltaX, g.directionX, g.directionY)
}

// measureWidth returns the width of the text from g to last.
func (g *glyph) measureWidth(last glyph) float64 {
	along, _ := g.measureOffset(last)
	return along + last.width
}

// isAbove reports whether next can be the following line of the last cell of t.
func (t *textLine) isAbove(next *textLine) bool {
	along, above := t.cellStart.measureOffset(next.first)
	leading := math.Abs(above) / t.cellStart.size
	return leading > minLineShift && leading < maxLeading && along < t.cellStart.measureWidth(t.last) && t.cellStart.measureWidth(next.last) > 0
}

// mayWrapInto reports whether the last word of t may continue in next, although it has no hyphen.
func (t *textLine) mayWrapInto(next *textLine) bool {
	const minFragmentLength = 3
	head := t.text[strings.LastIndexByte(t.text, ' ')+1:]
	tail, _, _ := strings.Cut(next.text, " ")
	switch {
	case !next.isContinuation || !hasSameSize(t.last, next.first):
		return false
	case fold.IsUnspaced(getLastRune(head)) || fold.IsUnspaced(getFirstRune(tail)):
		// A search matches such text across a line break.
		return false
	case mayBeSplitKoreanWord(head, tail):
		return true
	case isSplitIdentifier(head, tail):
		return true
	}
	// Otherwise a writer splits only a word that fills a line of its cell.
	along, _ := t.cellStart.measureOffset(next.first)
	isFull := t.cellStart.measureWidth(t.last)+t.last.size >= max(t.cellWidth, next.firstWordWidth)
	return t.cellWordCount == 1 && isFull && along > -t.last.size && utf8.RuneCountInString(head) >= minFragmentLength
}

// mayBeSplitKoreanWord reports whether the last word of head may continue in tail. Korean wraps at any syllable, without a hyphen.
func mayBeSplitKoreanWord(head, tail string) bool {
	last := getLastRune(head)
	return (last >= utf8.RuneSelf && unicode.Is(unicode.Hangul, last) || isHangul(tail)) && isWordCharacter(last) && isWordCharacter(getFirstRune(tail))
}

// continuesLeftward reports whether the last word of t continues in next, a run that ends where t starts. LibreOffice draws the
// letters and the digits of one right-to-left word as such runs.
func (t *textLine) continuesLeftward(next *textLine) bool {
	along, above := next.last.measureOffset(t.first)
	return (isRightToLeft(t.first.text) || isRightToLeft(next.last.text)) && isWordCharacter(getLastRune(t.text)) &&
		isWordCharacter(getFirstRune(next.text)) && math.Abs(along-next.last.width) < minWordGap*t.first.size && math.Abs(above) < minScriptShift*t.first.size
}

// isSplitIdentifier reports whether head and tail together may be an address, a URL or a long number.
func isSplitIdentifier(head, tail string) bool {
	const minIdentifierBytes = 12
	if len(head)+len(tail) < minIdentifierBytes || strings.ContainsRune(",;)", getLastRune(head)) {
		return false
	}
	joined := head + tail
	return strings.ContainsFunc(head, unicode.IsDigit) && strings.ContainsFunc(tail, unicode.IsDigit) ||
		strings.Contains(joined, "@") || strings.Contains(joined, "://")
}

func getLastRune(text string) rune {
	last, _ := utf8.DecodeLastRuneInString(text)
	return last
}

// cutFinalHyphen returns text without the hyphen after its last letter, or unchanged.
func cutFinalHyphen(text string) (stem string, hasHyphen bool) {
	if text == "" || text[len(text)-1] > '-' && text[len(text)-1] < utf8.RuneSelf {
		return text, false
	}
	stem = strings.TrimRight(text, "-‐"+markerOptionalHyphen+markerSoftHyphen)
	if stem == text || !unicode.In(getLastRune(stem), unicode.Letter, unicode.Mark) {
		return text, false
	}
	return stem, true
}

// addLine writes the pending line with the separator that next requires. The zero textLine ends the text.
func (l *layout) addLine(next textLine) {
	pending := &l.pendingLine
	next.isContinuation = pending.text != "" && next.text != "" && pending.isAbove(&next)
	if next.isContinuation && next.first == next.cellStart {
		next.cellWidth = max(next.cellWidth, pending.cellWidth)
	}
	stem, hasHyphen := cutFinalHyphen(pending.text)
	l.writeText(stem)
	switch first := getFirstRune(next.text); {
	case stem == "":
	case hasHyphen && (unicode.IsLower(first) || (unicode.IsUpper(first) && unicode.IsUpper(getLastRune(stem)))):
		l.writeText(markerOptionalHyphen)
	case hasHyphen && next.text != "":
		l.writeText(markerFinalHyphen)
	case hasHyphen:
		l.writeText("-\n")
	case pending.continuesLeftward(&next):
		l.writeText(markerScript)
	case pending.mayWrapInto(&next):
		l.writeText(markerWrap)
	default:
		l.writeText("\n")
	}
	nextStem, _ := cutFinalHyphen(next.text)
	next.startOffset, next.endOffset = l.writtenBytes, l.writtenBytes+measureDisplayedText(nextStem)
	l.pendingLine = next
	if next.text != "" && len(next.text) <= maxPageLineBytes {
		if len(l.pageLines) == maxPageLineCount {
			l.pageLines = slices.Delete(l.pageLines, maxPageLineCount/2, maxPageLineCount*3/4)
		}
		l.pageLines = append(l.pageLines, next)
	}
}

// writeDropCaps joins each large single letter, which may follow a quotation mark, with the rest of its line. The two may be drawn far apart.
func (l *layout) writeDropCaps() {
	for index := range l.pageLines {
		initial := &l.pageLines[index]
		letter, text := initial.first, strings.TrimFunc(initial.text, isPunctuationOrSpace)
		isCapital := unicode.IsUpper(getFirstRune(letter.text)) && initial.firstWordWidth <= letter.width
		switch {
		// The glyph of a capital may have an accent.
		case utf8.RuneCountInString(text) == 1 && unicode.IsLetter(getFirstRune(text)), isCapital && initial.text == letter.text:
			if rest := l.findLineBeside(initial); rest != nil {
				l.addMarkedAlternative(rest.startOffset, rest.startOffset, " "+initial.text)
			}
		case isCapital && letter.size >= minDropCapRatio*initial.last.size && strings.HasPrefix(initial.text, letter.text+" "):
			// The rest of the line was drawn next, and at a similar height.
			start := initial.startOffset + len(letter.text)
			l.addAlternative(start, start+len(" "), "")
		}
	}
}

func isPunctuationOrSpace(character rune) bool {
	return unicode.In(character, unicode.Punct, unicode.Space)
}

// findLineBeside returns the highest line in smaller type that starts beside the drop cap initial, or nil.
func (l *layout) findLineBeside(initial *textLine) (found *textLine) {
	letter, maxAbove := &initial.first, 0.0
	isLeftward := isRightToLeft(strings.TrimFunc(initial.text, isPunctuationOrSpace))
	for index := range l.pageLines {
		line := &l.pageLines[index]
		along, above := letter.measureOffset(line.first)
		gap := along - letter.measureWidth(initial.last)
		if isLeftward {
			gap = max(letter.measureWidth(line.first), letter.measureWidth(line.last))
		}
		if letter.size >= minDropCapRatio*line.first.size && math.Abs(gap) < line.first.size && above > maxAbove && above < letter.size {
			found, maxAbove = line, above
		}
	}
	return found
}

func hasSameSize(left, right glyph) bool { return math.Abs(left.size-right.size) < left.size/20 }
