package extract

import (
	"cmp"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// lineContextBytes is the text that a linePassage takes from the adjacent lines on each side, about 10 words.
const lineContextBytes = 64

// linePassage joins the readings of consecutive lines of HTML, and the words around them, so that a phrase matches across a line end.
type linePassage struct {
	x           *extraction
	text, notes strings.Builder
	// previousLine is the reading of the last line that is not blank.
	previousLine string
	// remainingContextBytes is 0 unless a passage is open.
	remainingContextBytes int
}

// addLine takes the reading of every line of a text, in order.
func (p *linePassage) addLine(reading lineReading) error {
	if reading.isCut {
		p.x.addReason(ReasonTooManyParts)
	}
	previousLine, line := p.previousLine, strings.TrimSpace(reading.text)
	p.previousLine = cmp.Or(line, previousLine)
	switch {
	case reading.isHTML:
		if p.remainingContextBytes == 0 {
			appendLine(&p.text, getLastWords(previousLine, lineContextBytes))
		}
		p.remainingContextBytes = lineContextBytes
	case p.remainingContextBytes == 0:
		return nil
	default:
		line, p.remainingContextBytes = getFirstWords(line, p.remainingContextBytes), max(0, p.remainingContextBytes-len(line))
	}
	appendLine(&p.text, line)
	for _, note := range reading.notes {
		appendLine(&p.notes, note)
	}
	if p.remainingContextBytes == 0 || p.text.Len()+p.notes.Len() > 4*chunkBytes {
		return p.splitText()
	}
	return nil
}

// splitText writes the passage so far. If that is still open, its last words start the next one.
func (p *linePassage) splitText() error {
	overlap := getLastWords(strings.TrimSpace(p.text.String()), 4*lineContextBytes)
	err := p.flushText()
	if p.remainingContextBytes > 0 {
		appendLine(&p.text, overlap)
	}
	return err
}

func (p *linePassage) flushText() error {
	err := cmp.Or(p.x.writeNote(p.text.String()), p.x.writeNote(p.notes.String()))
	p.text.Reset()
	p.notes.Reset()
	return err
}

func appendLine(lines *strings.Builder, line string) {
	if line = strings.TrimSpace(line); line != "" {
		lines.WriteString(line)
		lines.WriteByte('\n')
	}
}

// isCutPoint reports whether text may be cut beside character without splitting a word.
func isCutPoint(character rune) bool {
	return strings.ContainsRune(wordSeparators, character) || fold.IsUnspaced(character)
}

// getFirstWords returns the whole words in the first maxBytes of text.
func getFirstWords(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	return text[:max(0, strings.LastIndexFunc(text[:maxBytes+1], isCutPoint))]
}

// getLastWords returns the whole words in the last maxBytes of text.
func getLastWords(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	return strings.TrimLeftFunc(text[len(text)-maxBytes-1:], func(character rune) bool { return !isCutPoint(character) })
}
