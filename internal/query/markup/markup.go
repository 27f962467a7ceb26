// Package markup reads the HTML or wiki markup in a stored text as a person sees it. It knows HTML, Markdown, Jira's wiki markup,
// Textile, MediaWiki and BBCode, and needs no declaration of which one a text has.
//
// A store searches the stored text, so its filter must be wider than every reading. The expressions in expressions.go state what a
// reading can do to the stored words. A new rule must stay within them.
package markup

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/base/simd"
)

var escapedMarkupPattern = regexp.MustCompile(EscapedMarkupExpression)

// MayOccurInJSON is false if Read changes no string in the JSON text value. It is much faster than Read.
func MayOccurInJSON(value []byte) bool {
	if len(value) == 0 {
		return false
	}
	content := value[1:max(1, len(value)-1)] // The brackets of an array are no markup.
	for index := 0; ; index++ {
		if index = simd.FindMember(content, index, markupBytes); index == len(content) {
			return mayHaveLineMarkerInJSON(content)
		}
		if mayStartMarkup(content[index:]) {
			return true
		}
	}
}

// markupBytes holds a byte of every piece of markup.
var markupBytes = simd.NewSet("<&[]{}*~`'\"%!")

// mayStartMarkup reports whether markup may need the first byte of text, which is in markupBytes or starts a \u escape.
func mayStartMarkup(text []byte) bool {
	switch text[0] {
	case '\\': // JSON can spell ASCII punctuation with an escape.
		return bytes.HasPrefix(text, []byte(`\u00`)) && len(text) > 4 && text[4] < '8'
	case '\'':
		return bytes.HasPrefix(text, []byte(`''`))
	case '"':
		return bytes.HasPrefix(text, []byte(`":`)) || startsLineMarkerInJSON(text[1:])
	case '%':
		return bytes.HasPrefix(text, []byte(`%(`))
	case '!', '&':
		return len(text) > 1 && text[1] != ' '
	}
	return true
}

// Read returns stored as a person sees it, and the other texts that it may stand for. The first of those is stored itself, unless
// that equals displayed.Value. hasMarkup is false if stored has no other reading.
func Read(stored string) (displayed reading.Text, others []reading.Text, hasMarkup bool) {
	displayed = renderText(stored)
	if displayed.Value != stored {
		others = []reading.Text{{Value: stored}}
		if (strings.Contains(stored, "&lt;/") || strings.Contains(stored, "&amp;")) && escapedMarkupPattern.MatchString(stored) {
			others = append(others, renderText(displayed.Value))
		}
	}
	if terminated := terminateReferences(stored); len(terminated) > len(stored) {
		others = append(others, renderText(terminated))
	}
	return displayed, others, len(others) > 0 || len(displayed.Alternatives) > 0
}

// effect is what a piece of markup does to the words around it.
type effect uint8

const (
	// joins is no word boundary, as the tag in kick<b>back. A style may still set its element apart.
	joins effect = iota
	// mayJoin is a word boundary that a reader may ignore, as the tag in H<sub>2</sub>O.
	mayJoin
	separates
	endsLine
	endsBlock
	// mayBeSkipped is text that a phrase may pass over.
	mayBeSkipped
	// mayBeTag is mayBeSkipped for text that may also stand inside a word.
	mayBeTag
)

// renderer is the state of one call of renderText.
type renderer struct {
	stored string
	// output holds the rendered text of stored[:copiedOffset].
	output       []byte
	copiedOffset int
	alternatives []reading.Alternative
	// wordAlternatives apply only between two word characters.
	wordAlternatives []reading.Alternative
	// openElements holds the last optionalElement of each name that has not ended.
	openElements []optionalElement
	// openRange is the outermost range whose end has not been rendered, and that a phrase may pass over.
	openRange optionalRange
	// tagRun is the last run of adjacent tags that canJoin has examined.
	tagRun tagRun
	// absentTexts lists what findText or findEndTag has not found, so that no search to the end is repeated.
	absentTexts []string
	hasBBCode   bool
	// hasMarkupTerm is true once a piece of markup had a term of TermExpression.
	hasMarkupTerm bool
}

// maxAlternativeCount bounds the memory of a renderer. A text with more has the result of reading.Unlisted.
const maxAlternativeCount = 100_000

func renderText(stored string) reading.Text {
	r := renderer{stored: stored, hasBBCode: strings.Contains(stored, "[/")}
	for index := r.readLineMarker(0); index < len(stored); index++ {
		if index == r.openRange.storedEnd {
			r.closeOptionalRange()
		}
		length := 0
		switch first := stored[index]; {
		case first == '<':
			length = r.readAngleBracket(index)
		case first == '&':
			r.readEscapedTag(index)
			length = r.readReference(index)
		case first == '\n':
			length = 1 + r.readLineMarker(index+1)
		case wikiRulesByFirstByte[first] != nil:
			length = r.readWikiMarkup(index)
		}
		index += max(length-1, 0)
		if len(r.alternatives)+len(r.wordAlternatives) > maxAlternativeCount {
			r.alternatives, r.wordAlternatives = append(r.alternatives[:0], reading.Unlisted()), r.wordAlternatives[:0]
		}
	}
	if r.copiedOffset > 0 {
		r.copyUpTo(len(stored))
		stored = string(r.output)
	}
	for _, alternative := range r.wordAlternatives {
		previous, _ := utf8.DecodeLastRuneInString(stored[:alternative.Start])
		next, _ := utf8.DecodeRuneInString(stored[alternative.End:])
		if reading.IsWordCharacter(previous) && reading.IsWordCharacter(next) {
			r.alternatives = append(r.alternatives, alternative)
		}
	}
	return reading.Text{Value: stored, Alternatives: reading.Sort(r.alternatives)}
}

func (r *renderer) copyUpTo(offset int) {
	if r.output == nil {
		r.output = make([]byte, 0, len(r.stored))
	}
	r.output = append(r.output, r.stored[r.copiedOffset:offset]...)
	r.copiedOffset = offset
}

// getOutputOffset returns the offset in the output of a stored offset that is not before copiedOffset.
func (r *renderer) getOutputOffset(offset int) int { return len(r.output) + offset - r.copiedOffset }

func (r *renderer) replaceRange(start, length int, text string) {
	r.copyUpTo(start)
	r.output = append(r.output, text...)
	r.copiedOffset += length
}

// applyEffect renders length bytes of markup at start. It returns the number of bytes that no other rule may read.
func (r *renderer) applyEffect(start, length int, kind effect) int {
	offset := r.getOutputOffset(start)
	if !r.canJoin(start, start+length) {
		switch kind {
		case joins, mayJoin:
			kind = separates
		case mayBeTag:
			kind = mayBeSkipped
		}
	}
	switch kind {
	case joins:
		r.replaceRange(start, length, "")
		r.wordAlternatives = append(r.wordAlternatives, reading.Alternative{Start: offset, End: offset, Text: " "})
	case mayJoin:
		r.replaceRange(start, length, " ")
		r.addOptionalJoin(offset, offset+1)
	case separates:
		r.replaceRange(start, length, " ")
	case endsLine:
		r.replaceRange(start, length, "\n")
	case endsBlock:
		r.replaceRange(start, length, "\n\n")
	case mayBeTag:
		r.addOptionalJoin(offset, offset+length)
		fallthrough
	case mayBeSkipped:
		r.alternatives = append(r.alternatives, reading.Alternative{Start: offset, End: offset + length, Text: " "})
	}
	return length
}

// optionalRange is a range of the kind mayBeSkipped whose content has further markup.
type optionalRange struct{ outputStart, storedEnd int }

// openOptionalRange lets a phrase pass over the length bytes at start, which the other rules still render. It has no
// effect inside another such range, or if a piece of markup crosses the end of the range.
func (r *renderer) openOptionalRange(start, length int) {
	if start >= r.openRange.storedEnd {
		r.openRange = optionalRange{r.getOutputOffset(start), start + length}
	}
}

func (r *renderer) closeOptionalRange() {
	if start, end := r.openRange.outputStart, r.getOutputOffset(r.openRange.storedEnd); start < end {
		r.alternatives = append(r.alternatives, reading.Alternative{Start: start, End: end, Text: " "})
	}
}

// addOptionalJoin lets the output range [start, end) vanish, together with such a range that ends at start.
func (r *renderer) addOptionalJoin(start, end int) {
	for _, previous := range slices.Backward(r.wordAlternatives) {
		if previous.End != start {
			break
		}
		if previous.Text == "" {
			start = previous.Start
			break
		}
	}
	r.wordAlternatives = append(r.wordAlternatives, reading.Alternative{Start: start, End: end})
}

// findEndTag is findText for the end tag of the element name, in any case. name must be in lower case.
func (r *renderer) findEndTag(start int, name string) int {
	for offset := start; !slices.Contains(r.absentTexts, name); {
		index := strings.Index(r.stored[offset:], "</")
		if index < 0 {
			r.absentTexts = append(r.absentTexts, name)
			break
		}
		if found, _, length := parseTag(r.stored[offset+index:]); strings.EqualFold(found, name) {
			return offset + index + length
		}
		offset += index + len("</")
	}
	return -1
}

// findText returns the offset after the first occurrence of text from start on, or -1. start must not decrease between calls.
func (r *renderer) findText(start int, text string) int {
	if slices.Contains(r.absentTexts, text) {
		return -1
	}
	index := strings.Index(r.stored[start:], text)
	if index < 0 {
		r.absentTexts = append(r.absentTexts, text)
		return -1
	}
	return start + index + len(text)
}

func isAlphanumeric(character byte) bool { return isLetter(character) || character-'0' <= 9 }

func isLetter(character byte) bool { return character|0x20-'a' < 26 }
