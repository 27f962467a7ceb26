package pdf

import (
	"math"
	"slices"
	"strings"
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
}

// lineGlyph is a glyph with its distance from the previous one.
type lineGlyph struct {
	text string
	gap  float64
	// isWordStart is true after a space, or after a change of the baseline.
	isWordStart bool
	// isScriptEdge is true if only a change of the baseline separates the glyph from the previous one.
	isScriptEdge bool
	// isLeftward is true if the glyph lies to the left of the previous one.
	isLeftward bool
}

// layout finds words and lines, which a page does not mark. It keeps the order in which glyphs are drawn: writers draw
// a column or a cell to its end, while sorting by position would mix them.
type layout struct {
	reader   *reader
	line     []lineGlyph
	previous glyph
	hasSpace bool
	// unmappedCount counts the consecutive glyphs without a text.
	unmappedCount int
	// replacement is the ActualText that stands for the glyphs being drawn (14.9.4).
	replacement       string
	isReplacementUsed bool
	// pendingLine is the previous line, if it ends in a hyphen.
	pendingLine string
}

// markByAccent holds the spacing accents that TeX draws over a letter.
var markByAccent = map[string]string{
	"`": "\u0300", "´": "\u0301", "ˆ": "\u0302", "˜": "\u0303", "¯": "\u0304", "˘": "\u0306", "˙": "\u0307",
	"¨": "\u0308", "˚": "\u030a", "˝": "\u030b", "ˇ": "\u030c", "¸": "\u0327", "˛": "\u0328",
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

func (l *layout) addGlyph(next glyph) {
	if l.replacement != "" {
		next.text = l.replacement
		if l.isReplacementUsed {
			l.previous = next
			return
		}
		l.isReplacementUsed = true
	}
	if next.text == " " {
		l.hasSpace = true
	} else if added, isSeparate := l.placeGlyph(next); isSeparate {
		l.checkMapping(next, len(l.line) > 0 && !added.isWordStart && added.gap < minWordGap)
		l.line = append(l.line, added)
		l.previous = next
		l.hasSpace = false
	}
}

// placeGlyph relates next to the previous glyph, and ends the line if next starts another. isSeparate is false if next
// has become part of the previous glyph.
func (l *layout) placeGlyph(next glyph) (added lineGlyph, isSeparate bool) {
	previous := &l.previous
	size, deltaX, deltaY := max(previous.size, next.size), next.x-previous.x, next.y-previous.y
	offset := dot(deltaX, deltaY, previous.directionX, previous.directionY) / size
	shift := math.Abs(dot(deltaY, -deltaX, previous.directionX, previous.directionY)) / size
	added = lineGlyph{text: next.text, gap: offset - previous.width/size, isWordStart: l.hasSpace}
	isParallel := dot(previous.directionX, previous.directionY, next.directionX, next.directionY) > 0.9
	switch {
	case len(l.line) == 0:
	case size == 0 || math.IsNaN(offset):
		added.gap = 0
	case !isParallel || shift > minLineShift:
		l.endLine()
	case next.text == previous.text && math.Abs(offset)*size < next.width/5 && shift < minScriptShift:
		// Some writers imitate bold type by drawing a glyph twice.
		return added, false
	case added.gap*size < -min(previous.width, next.width)/2 && offset*size > -next.width && l.combineAccent(next):
		return added, false
	case unicode.IsMark(getFirstRune(next.text)) && added.gap < minWordGap && offset > -1:
		l.line[len(l.line)-1].text += next.text
		return added, false
	case offset < 0 && isRightToLeft(next.text) && -offset-next.width/size < minColumnGap:
		added.gap = -offset - next.width/size
		added.isLeftward = true
	case added.gap < -maxOverlap && offset < 0, len(l.line) >= maxLineGlyphCount && (l.hasSpace || len(l.line) >= 8*maxLineGlyphCount):
		l.endLine()
	case isScriptShift(shift, math.Abs(previous.size-next.size)/size, added.gap):
		added.isScriptEdge = !added.isWordStart && added.gap < minWordGap
		added.isWordStart = true
	}
	return added, true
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
func (l *layout) checkMapping(next glyph, isInWord bool) {
	const minWordGlyphCount = 3
	isInWord = isInWord && next.font == l.previous.font
	l.unmappedCount++
	if next.text != "" {
		l.unmappedCount = 0
		var previous rune
		if isInWord {
			previous = getFirstRune(l.previous.text)
		}
		next.font.legibility.addCharacter(previous, getFirstRune(next.text))
	}
	if l.unmappedCount == minWordGlyphCount {
		l.reader.addFault(FaultUnmapped)
	}
	if isInWord && (next.text == "") != (l.previous.text == "") &&
		unicode.IsLetter(getFirstRune(next.text+l.previous.text)) {
		l.reader.addFault(FaultUnmapped)
	}
}

func getFirstRune(text string) rune {
	first, _ := utf8.DecodeRuneInString(text)
	return first
}

func isRightToLeft(text string) bool {
	first := getFirstRune(text)
	return first >= 0x590 && first < 0x900 && !unicode.IsDigit(first)
}

// isUnspaced reports whether text is in a script whose justification widens the gaps between all characters.
func isUnspaced(text string) bool {
	first := getFirstRune(text)
	return first >= 0x2e80 && unicode.In(first, unicode.Han, unicode.Hiragana, unicode.Katakana)
}

// markWordStarts sets isWordStart by the gaps.
func markWordStarts(line []lineGlyph) {
	for start, end := 0, 1; start < len(line); start, end = end, end+1 {
		line[start].isWordStart = true
		isSpacedOut := true
		for ; end < len(line) && !line[end].isWordStart && line[end].gap < minColumnGap; end++ {
			isSpacedOut = isSpacedOut && line[end].gap > minWordGap/4
		}
		// In a heading with letter spacing, a word ends only at a gap that is wider than the usual one.
		wordGap := minWordGap
		if isSpacedOut && end-start >= 3 {
			gaps := make([]float64, 0, end-start)
			for _, spaced := range line[start+1 : end] {
				gaps = append(gaps, spaced.gap)
			}
			slices.Sort(gaps)
			wordGap += gaps[(len(gaps)-1)/2]
		}
		for index := start + 1; index < end; index++ {
			line[index].isWordStart = line[index].gap > wordGap && (!isUnspaced(line[index].text) || !isUnspaced(line[index-1].text))
		}
	}
}

// reverseRightToLeft puts Arabic and Hebrew that were drawn from the left into reading order.
func reverseRightToLeft(texts []string) {
	isLetter := func(text string) bool { return unicode.IsLetter(getFirstRune(text)) }
	isDigit := func(text string) bool { return unicode.IsDigit(getFirstRune(text)) }
	for start := 0; start < len(texts); start++ {
		if !isRightToLeft(texts[start]) {
			continue
		}
		end := start + 1
		for index := end; index < len(texts) && (isRightToLeft(texts[index]) || !isLetter(texts[index])); index++ {
			if isRightToLeft(texts[index]) {
				end = index + 1
			}
		}
		slices.Reverse(texts[start:end])
		// A number inside reads from the left.
		for ; start < end; start++ {
			length := 0
			for index := start; index < end && (isDigit(texts[index]) || (length > 0 && strings.ContainsAny(texts[index], ".,/:-"))); index++ {
				if isDigit(texts[index]) {
					length = index + 1 - start
				}
			}
			slices.Reverse(texts[start : start+length])
			start += length
		}
		start = end - 1
	}
}

// writeScriptWords adds each word that has a superscript or a subscript, such as 1st or CO2, to the notes in one piece.
func (l *layout) writeScriptWords() {
	for start, end := 0, 1; start < len(l.line); start, end = end, end+1 {
		hasScript := false
		for ; end < len(l.line) && (!l.line[end].isWordStart || l.line[end].isScriptEdge); end++ {
			hasScript = hasScript || l.line[end].isScriptEdge
		}
		if !hasScript {
			continue
		}
		var word strings.Builder
		for _, drawn := range l.line[start:end] {
			word.WriteString(drawn.text)
		}
		l.reader.writeNote(word.String())
	}
}

func (l *layout) endLine() {
	if len(l.line) == 0 {
		return
	}
	markWordStarts(l.line)
	l.writeScriptWords()
	texts, isLeftward := make([]string, 0, len(l.line)*5/4), false
	for index, drawn := range l.line {
		if drawn.text == "" || (drawn.isWordStart && index > 0) {
			texts = append(texts, " ")
		}
		texts = append(texts, drawn.text)
		isLeftward = isLeftward || drawn.isLeftward
	}
	if !isLeftward {
		reverseRightToLeft(texts)
	}
	l.line = l.line[:0]
	l.writeLine(strings.TrimSpace(strings.ReplaceAll(strings.Join(texts, ""), "\u00ad", "-")))
}

// writeLine joins a word that is split at the end of a line. The hyphen may also belong to the word, so the notes
// get that form.
func (l *layout) writeLine(line string) {
	if pending := l.pendingLine; pending != "" {
		l.pendingLine = ""
		stem := strings.TrimRight(pending, "-‐")
		last, _ := utf8.DecodeLastRuneInString(stem)
		if first := getFirstRune(line); unicode.IsLower(first) || (unicode.IsUpper(first) && unicode.IsUpper(last)) {
			rest, _, _ := strings.Cut(line, " ")
			l.reader.writeNote(pending[strings.LastIndexByte(pending, ' ')+1:] + rest)
			l.writeText(stem)
		} else {
			l.writeText(pending + "\n")
		}
	}
	stem := strings.TrimRight(line, "-‐")
	if last, _ := utf8.DecodeLastRuneInString(stem); stem != line && unicode.IsLetter(last) {
		l.pendingLine = line
	} else if line != "" {
		l.writeText(line + "\n")
	}
}

func (l *layout) writeText(text string) {
	if l.reader.err == nil {
		l.reader.err = l.reader.sink.WriteText(text)
	}
}

func (l *layout) endPage() {
	l.endLine()
	l.writeLine("")
	l.replacement = ""
	l.unmappedCount = 0
}
