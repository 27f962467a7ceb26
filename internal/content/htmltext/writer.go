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
	// followsLineEnd is true if the last separator holds a line end of the document's source.
	followsLineEnd bool
	// hasOptionalBreak is true if the next character may start a word.
	hasOptionalBreak bool
}

func (w *textWriter) writeText(text []byte) {
	for _, character := range string(text) {
		switch {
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
			w.text = utf8.AppendRune(w.text, character)
		}
	}
}

func (w *textWriter) resolveBoundary(next rune) {
	end := len(w.text)
	if previous, _ := utf8.DecodeLastRune(w.text); w.hasOptionalBreak && reading.IsWordCharacter(previous) && reading.IsWordCharacter(next) {
		w.alternatives = append(w.alternatives, reading.Alternative{Start: end, End: end, Text: " "})
	}
	// A search matches across a line break between two characters of scripts without spaces.
	if w.followsLineEnd && end > 0 && fold.IsUnspaced(next) {
		if previous, _ := utf8.DecodeLastRune(w.text[:end-1]); fold.IsUnspaced(previous) {
			w.text[end-1] = '\n'
		}
	}
	w.hasOptionalBreak, w.followsLineEnd = false, false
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
	w.alternatives = append(w.alternatives, reading.Alternative{Start: start, End: len(w.text)})
	// A separator at the end of the range may also stand for one after it.
	if isSeparator(w.text[start]) || isSeparator(w.text[len(w.text)-1]) {
		w.alternatives = append(w.alternatives, reading.Alternative{Start: start, End: len(w.text), Text: " "})
	}
}

// isFootnoteMark reports whether the text from start on may be the mark of a footnote.
func (w *textWriter) isFootnoteMark(start int) bool {
	const maxMarkBytes = 32
	return start < len(w.text) && len(w.text)-start <= maxMarkBytes && footnoteMarkPattern.Match(w.text[start:])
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
