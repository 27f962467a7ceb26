package pdf

import (
	"math"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// Distances, as fractions of the font size.
const (
	// minWordGap lies between the widest kerning and the narrowest space of justified text.
	minWordGap = 0.12
	// minColumnGap ends a word whatever the letter spacing.
	minColumnGap = 0.7
	// minLineShift starts a line, and minScriptShift a superscript, such as the mark of a footnote.
	minLineShift   = 0.6
	minScriptShift = 0.25
	// maxOverlap is how far a glyph may start before the end of the previous one in the same line.
	maxOverlap = 0.5
)

// maxLineGlyphCount bounds the memory of a line. A longer one is ended at a word.
const maxLineGlyphCount = 2000

// glyph is a character on the page. Its direction is the unit vector of the baseline.
type glyph struct {
	text                   string
	font                   *font
	x, y, width, size      float64
	directionX, directionY float64
	// isUncertain is that of the character.
	isUncertain bool
}

// lineGlyph is a glyph with its distance from the previous one.
type lineGlyph struct {
	text   string
	placed glyph
	glyphRelation
	// startOffset and endOffset are those of text in the written text. formatLine sets them from the start of the line.
	startOffset, endOffset int
}

// glyphRelation says how a glyph follows the previous one.
type glyphRelation struct {
	gap float64
	glyphFlags
}

type glyphFlags struct {
	// isWordStart is true after a space, or after a change of the baseline.
	isWordStart bool
	// isScriptEdge is true if only a change of the baseline separates the glyph from the previous one.
	isScriptEdge bool
	// isCellEdge is the result of mayStartCell. isRedrawn is true if the glyph is drawn again with another clipping path.
	isCellEdge, isRedrawn bool
	// isObjectStart is true for the first glyph of a text object that continues a line.
	isObjectStart bool
	// isLeftward is true if the glyph lies to the left of the previous one.
	isLeftward bool
}

// layout finds words and lines, which a page does not mark. It keeps the order in which glyphs are drawn: writers draw
// a column or a cell to its end, while sorting by position would mix them.
type layout struct {
	reader *reader
	*layoutBuffers
	previous glyph
	hasSpace bool
	// clip is that of the open text object. isNewObject and isNewClip are true if one has started or differed since the previous glyph.
	clip                   matrix
	isNewObject, isNewClip bool
	// unmappedCount counts the consecutive glyphs without a text.
	unmappedCount int
	// replacement is the ActualText that stands for the glyphs being drawn (14.9.4).
	replacement       string
	isReplacementUsed bool
	// pendingLine is the previous line, whose separator depends on the open one.
	pendingLine textLine
	// previousEnds holds the lines that end the last paragraphs of the previous page.
	previousEnds       []textLine
	previousColumnEnds [][]textLine
	columns            []column
	segmentCount       int
	// writtenBytes is the length of the text so far, without pendingLine.
	writtenBytes int
	// visualOrderScore is the sum of scoreVisualOrder over the lines of the file.
	visualOrderScore int
}

// layoutBuffers holds the arrays that the files reuse. Growing them again took a fifth of the time of a short file.
type layoutBuffers struct {
	line []lineGlyph
	// lineText is the text of line, and textEnds the end in it of each glyph and each separator.
	lineText  []byte
	textEnds  []int
	pageLines []textLine
	pageWords pageWords
}

var layoutBufferPool = sync.Pool{New: func() any { return new(layoutBuffers) }}

// releaseBuffers clears the references to the file.
func (l *layout) releaseBuffers() {
	clear(l.line[:cap(l.line)])
	clear(l.pageLines[:cap(l.pageLines)])
	l.line, l.pageLines = l.line[:0], l.pageLines[:0]
	l.pageWords = pageWords{words: l.pageWords.words[:0], text: l.pageWords.text[:0]}
	if cap(l.line) <= maxLineGlyphCount && cap(l.lineText) <= maxPageWordBytes {
		layoutBufferPool.Put(l.layoutBuffers)
	}
}

// markByAccent holds the spacing accents that TeX draws over a letter.
var markByAccent = map[string]string{
	"`": "\u0300", "´": "\u0301", "ˆ": "\u0302", "˜": "\u0303", "¯": "\u0304", "˘": "\u0306", "˙": "\u0307",
	"¨": "\u0308", "˚": "\u030a", "˝": "\u030b", "ˇ": "\u030c", "¸": "\u0327", "˛": "\u0328",
}

func (l *layout) beginTextObject(clip matrix) {
	l.isNewObject, l.isNewClip, l.clip = true, l.isNewClip || clip != l.clip, clip
}

// mayStartCell reports whether next, which touches the previous glyph, may be the first of another cell of a table. The previous
// cell is then clipped, overflows, or ends where a word rarely continues.
func (l *layout) mayStartCell(next *glyph, gap float64) bool {
	const maxKerning = 0.2
	return l.isNewObject && gap < minWordGap &&
		(l.isNewClip || gap < -maxKerning || isUnusualInWord(getLastRune(l.previous.text), getFirstRune(next.text)))
}

// isUnusualInWord reports whether previous and next are a digit and a letter in either order, or a lower-case letter and a capital.
func isUnusualInWord(previous, next rune) bool {
	return unicode.IsDigit(previous) && unicode.IsLetter(next) || unicode.IsLetter(previous) && unicode.IsDigit(next) ||
		unicode.IsLower(previous) && unicode.IsUpper(next)
}

// markTouchingCells sets isCellEdge where a text object starts directly after a word, and either starts a capitalized word, as in
// "USDBern", or it and the previous one have several glyphs. Some writers draw each glyph of a word as an object.
func markTouchingCells(line []lineGlyph) {
	for index := 1; index+1 < len(line); index++ {
		drawn, previous, next := &line[index], &line[index-1], &line[index+1]
		if !drawn.isObjectStart {
			continue
		}
		isCapitalized := unicode.IsUpper(getFirstRune(drawn.text)) && unicode.IsLower(getFirstRune(next.text))
		if isCapitalized || index > 1 && !previous.isObjectStart && !next.isObjectStart {
			drawn.isCellEdge = true
		}
	}
}

// markSpacedLetters gives each run of single glyphs with equal column gaps a second reading as a word.
func markSpacedLetters(line []lineGlyph) {
	const minGlyphCount = 3
	wordObjectCount := countWordObjects(line)
	for start, end := 0, 1; start < len(line); start, end = end, end+1 {
		if end < len(line) && line[end].gap < minColumnGap {
			continue
		}
		letterGap := math.Inf(1)
		for ; end < len(line) && line[end].gap >= minColumnGap && (end+1 == len(line) || line[end+1].isWordStart); end++ {
			letterGap = min(letterGap, line[end].gap)
		}
		run := line[start:end]
		if !run[0].isWordStart {
			run = run[1:]
		}
		// Single digits are the cells of a table, or the labels of an axis.
		if len(run) < minGlyphCount || !slices.ContainsFunc(run, func(drawn lineGlyph) bool { return unicode.IsLetter(getFirstRune(drawn.text)) }) {
			continue
		}
		if areLetterCells(run, letterGap, wordObjectCount) {
			continue
		}
		for index := 1; index < len(run); index++ {
			run[index].isScriptEdge = run[index].gap < letterGap+2*minWordGap
		}
	}
}

// countWordObjects counts the text objects of line that start with a word of several glyphs.
func countWordObjects(line []lineGlyph) (objectCount int) {
	for index := range len(line) - 1 {
		if (index == 0 || line[index].isObjectStart) && line[index].isWordStart && !line[index+1].isWordStart {
			objectCount++
		}
	}
	return objectCount
}

// areLetterCells reports whether the glyphs of run are the cells of a table, rather than a spaced word or the boxes of a form after a label.
func areLetterCells(run []lineGlyph, letterGap float64, wordObjectCount int) bool {
	const minCellGap, minOtherCellCount = 1.5, 3
	if wordObjectCount == 0 || isUnspaced(run[0].text) || isHangul(run[0].text) {
		return false
	}
	return letterGap > 2*minCellGap || run[1].isObjectStart && (letterGap > minCellGap || wordObjectCount >= minOtherCellCount)
}

func (l *layout) beginReplacement(text string) {
	l.replacement = text
	l.isReplacementUsed = false
}

func (l *layout) endReplacement() {
	if !l.isReplacementUsed {
		l.reader.writeNote(l.replacement)
	}
	l.replacement = ""
}

// addGlyph may change the text of next.
func (l *layout) addGlyph(next *glyph) {
	if l.replacement != "" {
		next.text, next.isUncertain = l.replacement, false
		if l.isReplacementUsed {
			l.extendPrevious(*next)
			return
		}
		l.isReplacementUsed = true
	}
	if next.text == " " {
		l.hasSpace = true
	} else if added, isSeparate := l.placeGlyph(next); isSeparate {
		l.checkMapping(next, len(l.line) > 0 && !added.isWordStart && added.gap < minWordGap)
		l.line = slices.Grow(l.line, 1)[:len(l.line)+1]
		last := &l.line[len(l.line)-1]
		last.text, last.glyphRelation = next.text, added
		last.placed = *next
		l.previous = *next
		l.hasSpace = false
	}
	l.isNewObject, l.isNewClip = false, false
}

// continueLine is addGlyph for the usual glyph: a space, or an ASCII character that follows another of its font and its text object on
// a horizontal line. It reports whether next is such a glyph.
func (l *layout) continueLine(next *glyph) bool {
	previous, count := &l.previous, len(l.line)
	if len(next.text) != 1 || l.isNewObject || l.isNewClip || l.replacement != "" {
		return false
	}
	if next.text[0] == ' ' {
		l.hasSpace = true
		return true
	}
	deltaX := next.x - previous.x
	if count == 0 || count >= min(maxLineGlyphCount, cap(l.line)) || len(previous.text) != 1 || next.isUncertain || previous.isUncertain ||
		next.font != previous.font || next.y != previous.y || next.size != previous.size ||
		next.directionX != 1 || previous.directionX != 1 || next.directionY != 0 || previous.directionY != 0 ||
		!(next.size > 0 && deltaX > next.width/4 && deltaX > previous.width*0.75) {
		return false
	}
	gap := deltaX/next.size - previous.width/next.size
	if !(gap < math.MaxFloat64) || l.isOverPrevious(next, gap*next.size, deltaX) {
		return false
	}
	var previousCharacter rune
	if !l.hasSpace && gap < minWordGap {
		previousCharacter = rune(previous.text[0])
	}
	next.font.legibility.addCharacter(previousCharacter, rune(next.text[0]))
	l.line = l.line[:count+1]
	last := &l.line[count]
	last.text, last.gap, last.glyphFlags = next.text, gap, glyphFlags{isWordStart: l.hasSpace}
	// A copy of the whole glyph would wait for the stores to its fields.
	placed := &last.placed
	placed.text, placed.font, placed.isUncertain = next.text, next.font, false
	placed.x, placed.y, placed.width, placed.size, placed.directionX, placed.directionY = next.x, next.y, next.width, next.size, 1, next.directionY
	previous.text, previous.x, previous.width = next.text, next.x, next.width
	l.hasSpace, l.unmappedCount = false, 0
	return true
}

// extendPrevious makes next, a further glyph of one ActualText, part of the previous glyph.
func (l *layout) extendPrevious(next glyph) {
	along, above := l.previous.measureOffset(next)
	if along < -maxOverlap*next.size || math.Abs(above) > minLineShift*next.size {
		l.previous = next
	} else {
		l.previous.width = max(l.previous.width, along+next.width)
	}
}

// placeGlyph relates next to the previous glyph, and ends the line if next starts another. isSeparate is false if next
// has become part of the previous glyph.
func (l *layout) placeGlyph(next *glyph) (added glyphRelation, isSeparate bool) {
	previous := &l.previous
	size, deltaX, deltaY := getGreater(previous.size, next.size), next.x-previous.x, next.y-previous.y
	offset := dot(deltaX, deltaY, previous.directionX, previous.directionY) / size
	shift := math.Abs(dot(deltaY, -deltaX, previous.directionX, previous.directionY)) / size
	added = glyphRelation{offset - previous.width/size, glyphFlags{isWordStart: l.hasSpace}}
	isParallel := dot(previous.directionX, previous.directionY, next.directionX, next.directionY) > 0.9
	switch {
	case len(l.line) == 0:
	case size == 0 || math.IsNaN(offset):
		added.gap = 0
	case !isParallel || shift > minLineShift:
		l.endLine()
	case math.Abs(offset)*size < next.width/5 && shift < minScriptShift && next.text == previous.text:
		// Some writers imitate bold type by drawing a glyph twice.
		last := &l.line[len(l.line)-1]
		last.isRedrawn = last.isRedrawn || l.isNewClip
		return added, false
	case l.isOverPrevious(next, added.gap*size, offset*size) && l.combineAccent(*next):
		return added, false
	case startsWithMark(next.text) && added.gap < minWordGap && offset > -1:
		l.line[len(l.line)-1].text += next.text
		previous.width = max(previous.width, previous.measureWidth(*next))
		return added, false
	case offset < 0 && isRightToLeft(next.text) && -offset-next.width/size < minColumnGap:
		added.gap = -offset - next.width/size
		added.isLeftward = true
	case added.gap < -maxOverlap && offset < 0, len(l.line) >= maxLineGlyphCount && (l.hasSpace || len(l.line) >= 8*maxLineGlyphCount):
		l.endLine()
	case shift > minScriptShift/3 && isScriptShift(shift, math.Abs(previous.size-next.size)/size, added.gap):
		added.isScriptEdge = !added.isWordStart && added.gap < minWordGap
		added.isWordStart = true
	default:
		added.isCellEdge, added.isObjectStart = l.mayStartCell(next, added.gap), l.isNewObject
	}
	return added, true
}

// isOverPrevious reports whether next covers the previous glyph. gap and offset are its distances from the end and from
// the start of that glyph, in points.
func (l *layout) isOverPrevious(next *glyph, gap, offset float64) bool {
	return gap < 0 && gap < -min(l.previous.width, next.width)/2 && offset > -next.width
}

func startsWithMark(text string) bool {
	return startsWithByte(text, 0xcc) && unicode.IsMark(getFirstRune(text))
}

// isScriptShift reports whether a change of the baseline and of the font size starts or ends a superscript or a subscript.
func isScriptShift(shift, sizeChange, gap float64) bool {
	if gap >= minWordGap {
		return shift > minScriptShift && sizeChange > 0.1
	}
	// Less evidence suffices here, because the word is also searched in one piece.
	return shift > minScriptShift || (shift > minScriptShift/3 && sizeChange > 0.1)
}

// combineAccent merges next and the previous glyph, if one of them is an accent.
func (l *layout) combineAccent(next glyph) bool {
	last := &l.line[len(l.line)-1]
	if mark := markByAccent[last.text]; mark != "" {
		last.text = strings.Replace(next.text, "ı", "i", 1) + mark
		last.gap -= max(0, l.previous.x-next.x) / next.size
		l.previous = next
		return true
	}
	mark := markByAccent[next.text]
	last.text += mark
	return mark != ""
}

// checkMapping reports glyphs without a text that may be a word, or part of one. A single one, such as a bullet, is not.
func (l *layout) checkMapping(next *glyph, isInWord bool) {
	const minWordGlyphCount = 3
	l.unmappedCount++
	if next.text != "" {
		l.unmappedCount = 0
		var previous rune
		if isInWord && next.font == l.previous.font {
			previous = getFirstRune(l.previous.text)
		}
		next.font.legibility.addCharacter(previous, getFirstRune(next.text))
	}
	if l.unmappedCount == minWordGlyphCount {
		l.reader.addFault(FaultUnmapped)
	}
	isUnknown := func(drawn *glyph) bool {
		return (drawn.text == "" || drawn.isUncertain) && (next.font == l.previous.font || !drawn.font.isSymbolic())
	}
	isLetter := func(drawn *glyph) bool { return unicode.IsLetter(getFirstRune(drawn.text)) }
	if !isInWord || (next.text != "" && l.previous.text != "" && !next.isUncertain && !l.previous.isUncertain) {
		return
	}
	if (isUnknown(next) && isLetter(&l.previous)) || (isUnknown(&l.previous) && isLetter(next)) {
		l.reader.addFault(FaultUnmapped)
	}
}

// getGreater is max, which is slow only because of NaN and the signs of zero.
func getGreater(left, right float64) float64 {
	if left == right && left > 0 {
		return left
	}
	return max(left, right)
}

func getFirstRune(text string) rune {
	if text != "" && text[0] < utf8.RuneSelf {
		return rune(text[0])
	}
	return decodeFirstRune(text)
}

//go:noinline
func decodeFirstRune(text string) rune {
	first, _ := utf8.DecodeRuneInString(text)
	return first
}

// startsWithByte reports whether the first byte of text is at least minByte, which rules out the earlier scripts at once.
func startsWithByte(text string, minByte byte) bool { return text != "" && text[0] >= minByte }

// isUnspaced reports whether text is in a script whose justification widens the gaps between all characters.
func isUnspaced(text string) bool {
	return startsWithByte(text, 0xe2) && unicode.In(getFirstRune(text), unicode.Han, unicode.Hiragana, unicode.Katakana)
}

func isHangul(text string) bool {
	return startsWithByte(text, 0xe1) && unicode.Is(unicode.Hangul, getFirstRune(text))
}

// markWordStarts sets isWordStart by the gaps.
func markWordStarts(line []lineGlyph) {
	for start, end := 0, 1; start < len(line); start, end = end, end+1 {
		line[start].isWordStart = true
		isSpacedOut, hasGap := true, false
		for ; end < len(line) && !line[end].isWordStart && line[end].gap < minColumnGap; end++ {
			isSpacedOut, hasGap = isSpacedOut && line[end].gap > minWordGap/4, hasGap || line[end].gap > minWordGap/4
		}
		if !hasGap {
			continue
		}
		// In a heading with letter spacing, a word ends only at a gap that is wider than the usual one.
		wordGap := minWordGap
		if isSpacedOut && end-start >= 3 {
			gaps := make([]float64, 0, end-start)
			for index := start + 1; index < end; index++ {
				gaps = append(gaps, line[index].gap)
			}
			slices.Sort(gaps)
			wordGap += gaps[(len(gaps)-1)/2]
		}
		for index := start + 1; index < end; index++ {
			line[index].isWordStart = line[index].gap > wordGap && (!isUnspaced(line[index].text) || !isUnspaced(line[index-1].text))
			// Word processors widen the gap between Hangul and another script inside a word.
			line[index].isScriptEdge = line[index].isWordStart && isHangul(line[index].text) != isHangul(line[index-1].text)
		}
		markKernedLetters(line[start:end])
	}
}

// markKernedLetters gives run, which has no space, a second reading as a word with letter spacing. Kerning closes some of its gaps.
func markKernedLetters(run []lineGlyph) {
	gaps := make([]float64, 0, 32)
	for index := 1; index < len(run); index++ {
		if run[index].gap > minWordGap/2 {
			gaps = append(gaps, run[index].gap)
		}
	}
	if len(gaps) == 0 || 2*len(gaps) < len(run)-1 {
		return
	}
	slices.Sort(gaps)
	for index := 1; index < len(run); index++ {
		drawn := &run[index]
		if drawn.isWordStart && drawn.gap <= gaps[len(gaps)/2]+minWordGap &&
			unicode.IsLetter(getFirstRune(drawn.text)) && unicode.IsLetter(getFirstRune(run[index-1].text)) {
			drawn.isScriptEdge = true
		}
	}
}

// formatLine fills lineText and textEnds with the texts of the glyphs of the line, and the separators between them.
func (l *layout) formatLine() (hasRightToLeft, isLeftward bool) {
	line, text, ends, offset := l.line, l.lineText[:0], l.textEnds[:0], 0
	for index := range line {
		drawn := &line[index]
		if len(drawn.text) == 1 && !drawn.isScriptEdge && !drawn.isCellEdge && !drawn.isRedrawn && !drawn.isLeftward && drawn.text[0] > ' ' {
			if drawn.isWordStart && index > 0 {
				text = append(text, ' ')
				offset, ends = offset+1, append(ends, len(text))
			}
			text = append(text, drawn.text[0])
			drawn.startOffset, drawn.endOffset, offset, ends = offset, offset+1, offset+1, append(ends, len(text))
			continue
		}
		if separator := selectSeparator(line, index); separator != "" {
			text, offset = append(text, separator[0]), offset+int(displayedBytesByByte[separator[0]])
			ends = append(ends, len(text))
		}
		if drawn.isRedrawn && isWordCharacter(getFirstRune(drawn.text)) {
			text = append(text, markerRedrawn...)
			ends = append(ends, len(text))
		}
		drawn.startOffset = offset
		if len(drawn.text) == 1 {
			text, offset = append(text, drawn.text[0]), offset+int(displayedBytesByByte[drawn.text[0]])
		} else {
			marked := markSoftHyphens(line, index)
			text, offset = append(text, marked...), offset+measureDisplayedText(marked)
			hasRightToLeft = hasRightToLeft || isRightToLeft(marked)
		}
		drawn.endOffset, ends = offset, append(ends, len(text))
		isLeftward = isLeftward || drawn.isLeftward
	}
	l.lineText, l.textEnds = text, ends
	return hasRightToLeft, isLeftward
}

// selectSeparator returns the space or the marker before line[index], or "".
func selectSeparator(line []lineGlyph, index int) string {
	switch drawn := &line[index]; {
	case drawn.isScriptEdge && drawn.text != "":
		return markerScript
	case drawn.text == "" || (drawn.isWordStart && index > 0):
		return " "
	case drawn.isCellEdge && index > 0 && isWordCharacter(getLastRune(line[index-1].text)) && isWordCharacter(getFirstRune(drawn.text)):
		return markerCell
	default:
		return ""
	}
}

// markSoftHyphens returns the text of line[index] with a marker for each U+00AD.
func markSoftHyphens(line []lineGlyph, index int) string {
	drawn, marker := &line[index], markerOptionalHyphen
	if drawn.text == "\u00ad" && index+1 < len(line) &&
		drawn.placed.measureWidth(line[index+1].placed)-line[index+1].placed.width > minWordGap*drawn.placed.size {
		marker = markerSoftHyphen
	}
	return strings.ReplaceAll(drawn.text, "\u00ad", marker)
}

// splitLineText returns the glyphs and the separators of drawnText, which is lineText.
func (l *layout) splitLineText(drawnText string) []string {
	texts, start := make([]string, len(l.textEnds)), 0
	for index, end := range l.textEnds {
		texts[index], start = drawnText[start:end], end
	}
	return texts
}

func (l *layout) endLine() {
	if len(l.line) == 0 {
		return
	}
	markWordStarts(l.line)
	hasObjectStart, hasColumnGap := false, false
	for index, rest := 0, l.line[1:]; index < len(rest); index++ {
		hasObjectStart, hasColumnGap = hasObjectStart || rest[index].isObjectStart, hasColumnGap || !(rest[index].gap < minColumnGap)
	}
	if hasObjectStart {
		markTouchingCells(l.line)
	}
	if hasColumnGap {
		markSpacedLetters(l.line)
	}
	hasRightToLeft, isLeftward := l.formatLine()
	drawnText := string(l.lineText)
	orders := []string{drawnText}
	if hasRightToLeft {
		orders = l.listOrders(drawnText, l.splitLineText(drawnText), isLeftward)
	}
	ended := textLine{textRange: textRange{text: strings.TrimSpace(orders[0])}, first: l.line[0].placed, last: l.previous}
	wordCount, firstWordEnd := 0, -1
	line, cellStart, cellWordCount := l.line, 0, 0
	for index := range line {
		drawn := &line[index]
		if drawn.gap >= minColumnGap {
			cellStart, cellWordCount = index, 0
		}
		if drawn.isWordStart {
			wordCount, cellWordCount = wordCount+1, cellWordCount+1
		}
		if wordCount == 1 {
			firstWordEnd = index
		}
	}
	ended.cellStart, ended.cellWordCount = line[cellStart].placed, cellWordCount
	if firstWordEnd >= 0 {
		ended.firstWordWidth = ended.first.measureWidth(l.line[firstWordEnd].placed)
	}
	ended.cellWidth = ended.cellStart.measureWidth(ended.last)
	l.addLine(ended)
	for _, order := range orders[1:] {
		stem, _ := cutFinalHyphen(strings.TrimSpace(order))
		l.addMarkedAlternative(l.pendingLine.startOffset, l.pendingLine.endOffset, stem)
	}
	l.placeOffsets(drawnText, orders[0] == drawnText)
	if hasColumnGap {
		l.addColumnSegments()
	} else {
		l.addColumnSegment(l.line)
	}
	l.pageWords.addLine(l.line, hasRightToLeft)
	l.line = l.line[:0]
}

// placeOffsets converts the offsets of the glyphs of the pending line to those in the written text. Unless the line is written as it
// is drawn, each glyph gets those of the whole line.
func (l *layout) placeOffsets(drawnText string, isInDrawnOrder bool) {
	start, end := l.pendingLine.startOffset, l.pendingLine.endOffset
	shift := start - (len(drawnText) - len(strings.TrimLeftFunc(drawnText, unicode.IsSpace)))
	line := l.line
	for index := range line {
		drawn := &line[index]
		drawn.startOffset, drawn.endOffset = max(start, min(drawn.startOffset+shift, end)), max(start, min(drawn.endOffset+shift, end))
		if !isInDrawnOrder {
			drawn.startOffset, drawn.endOffset = start, end
		}
	}
}

// getRange returns the range of glyphs, with the text of its first and its last ones.
func getRange(glyphs []lineGlyph) textRange {
	first, last := &glyphs[0], &glyphs[len(glyphs)-1]
	bounds := textRange{startOffset: first.startOffset, endOffset: last.endOffset, text: first.text}
	if len(glyphs) > 1 {
		beforeLast := &glyphs[len(glyphs)-2]
		lastText := last.text
		if len(lastText) > 1 {
			lastText = strings.ReplaceAll(lastText, "\u00ad", "-")
		}
		bounds.text += beforeLast.text + lastText
		if _, hasHyphen := cutFinalHyphen(bounds.text); hasHyphen {
			bounds.endOffset = beforeLast.endOffset
		}
	}
	return bounds
}

// endText ends the text of a page or of an annotation.
func (l *layout) endText(isPage bool) {
	l.endLine()
	l.addLine(textLine{})
	l.writeDropCaps()
	visualLines := l.pageWords.listVisualLines()
	l.writeReorderedLines(visualLines)
	l.columns = l.columns[:0]
	if isPage {
		l.writePageJoins(append(l.pageWords.listColumns(visualLines), l.pageWords.listColumns(l.pageWords.splitCloseCells(visualLines))...))
	}
	l.pageWords = pageWords{words: l.pageWords.words[:0], text: l.pageWords.text[:0]}
	l.pageLines = l.pageLines[:0]
	l.replacement = ""
	l.unmappedCount = 0
}

func isWordCharacter(character rune) bool {
	return unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark)
}
