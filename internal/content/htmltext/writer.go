package htmltext

import (
	"bytes"
	"regexp"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

const softHyphen, zeroWidthSpace = '\u00ad', '\u200b'

// footnoteMarkPattern matches a superscript of numbers, reference signs or letters.
var footnoteMarkPattern = regexp.MustCompile(`^\s*(?:(?:[\[(]?(?:\d{1,3}|[*†‡§]+)[\]),–-]*)+|[ivx]{2,4}|[a-z])\s*$`)

// textWriter collects the displayed text, with one space between words and one line for each block.
type textWriter struct {
	text         []byte
	alternatives []reading.Alternative
	budget       *reading.Budget
	// followsLineEnd is true if the last separator holds a line end of the document's source.
	followsLineEnd bool
	// hasOptionalBreak is true if the next character may start a word.
	hasOptionalBreak bool
}

func (w *textWriter) writeText(text []byte) {
	for len(text) > 0 {
		character, length := utf8.DecodeRune(text)
		switch text = text[length:]; {
		case character == softHyphen:
		case character == zeroWidthSpace: // It may separate two words, or only hint where one may break.
			w.hasOptionalBreak = true
		case unicode.IsSpace(character):
			w.writeSeparator(' ')
			w.followsLineEnd = w.followsLineEnd || character == '\n' || character == '\r'
		default:
			if w.hasOptionalBreak || w.followsLineEnd {
				w.resolveBoundary(character)
			}
			length = measurePlainRun(text)
			w.text, text = append(utf8.AppendRune(w.text, character), text[:length]...), text[length:]
		}
	}
}

// measurePlainRun returns the length of the visible ASCII characters, and of the single spaces before those, at the start of text.
func measurePlainRun(text []byte) (length int) {
	for index, value := range text {
		if value > ' ' && value < utf8.RuneSelf {
			length = index + 1
		} else if value != ' ' || index > length {
			break
		}
	}
	return length
}

func (w *textWriter) resolveBoundary(next rune) {
	end := len(w.text)
	if previous, _ := utf8.DecodeLastRune(w.text); w.hasOptionalBreak && reading.IsWordCharacter(previous) && reading.IsWordCharacter(next) {
		w.addAlternative(end, end, " ")
	}
	// A search matches across a line break between two characters of scripts without spaces.
	if w.followsLineEnd && end > 0 && fold.IsUnspaced(next) {
		if previous, _ := utf8.DecodeLastRune(w.text[:end-1]); fold.IsUnspaced(previous) {
			w.text[end-1] = '\n'
		}
	}
	w.hasOptionalBreak, w.followsLineEnd = false, false
}

func (w *textWriter) addAlternative(start, end int, text string) {
	if w.budget.Hold(reading.AlternativeBytes) {
		w.alternatives = append(w.alternatives, reading.Alternative{Start: start, End: end, Text: text})
	}
}

func isSeparator(value byte) bool { return value == ' ' || value == '\n' }

// writeSeparator ends a word with a space, or a block with a line feed.
func (w *textWriter) writeSeparator(separator byte) {
	switch end := len(w.text); {
	case end == 0:
	case !isSeparator(w.text[end-1]):
		w.text = append(w.text, separator)
	case separator == '\n':
		w.text[end-1] = separator
	}
}

// addOmission lets a reading leave out the text from start on.
func (w *textWriter) addOmission(start int) {
	if start == len(w.text) {
		return
	}
	w.addAlternative(start, len(w.text), "")
	// A separator at the end of the range may also stand for one after it.
	if isSeparator(w.text[start]) || isSeparator(w.text[len(w.text)-1]) {
		w.addAlternative(start, len(w.text), " ")
	}
}

// isFootnoteMark reports whether the text from start on may be the mark of a footnote.
func (w *textWriter) isFootnoteMark(start int) bool {
	const maxMarkBytes = 32
	return start < len(w.text) && len(w.text)-start <= maxMarkBytes && !w.budget.IsExhausted() && footnoteMarkPattern.Match(w.text[start:])
}

func (w *textWriter) buildText() reading.Text {
	text := reading.Text{Value: string(bytes.TrimRight(w.text, " \n"))}
	for _, alternative := range w.alternatives {
		alternative.End = min(alternative.End, len(text.Value))
		if alternative.Start <= alternative.End {
			text.Alternatives = append(text.Alternatives, alternative)
		}
	}
	text.Alternatives = slices.Clip(reading.Sort(text.Alternatives))
	return text
}
