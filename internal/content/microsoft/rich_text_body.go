package microsoft

import (
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// richTextBody is the RTF body of a message, which may stand for an HTML one.
type richTextBody struct {
	// text has OptionalBreak, and runs divides it where the style changes.
	text strings.Builder
	runs []styledRun
	// hasReadings is true if the styles of runs give words or phrases that their joined text lacks.
	hasReadings bool
}

type styledRun struct {
	start int
	style Style
}

// readRichText returns the displayed runs of the RTF body, and writes its other text.
func (m *messageReader) readRichText() *richTextBody {
	const runBytes = 64
	body := new(richTextBody)
	compressed := m.getBytes(tagCompressedRTF)
	if len(compressed) == 0 {
		return body
	}
	m.readRTF(m.decompressRTF(compressed), func(text string, style Style) {
		if style.IsAside {
			m.writeRun(text, style)
			return
		}
		if (len(body.runs) == 0 || body.runs[len(body.runs)-1].style != style) && m.reserve(runBytes) {
			body.startRun(text, style)
		}
		if m.reserve(2 * len(text)) {
			body.hasReadings = body.hasReadings || strings.Contains(text, OptionalBreak)
			body.text.WriteString(text)
		}
	})
	return body
}

// startRun records the change of style before text.
func (b *richTextBody) startRun(text string, style Style) {
	last, _ := utf8.DecodeLastRuneInString(b.text.String())
	first, _ := utf8.DecodeRuneInString(text)
	b.hasReadings = b.hasReadings || style.IsDeleted || style.IsInserted || reading.IsWordCharacter(last) && reading.IsWordCharacter(first)
	b.runs = append(b.runs, styledRun{b.text.Len(), style})
}

func (b *richTextBody) joinText() string {
	return strings.ReplaceAll(b.text.String(), OptionalBreak, "")
}

// writeReadings repeats a body that hasReadings after the text of its message, since a part of a message has no styles.
func (m *messageReader) writeReadings(body *richTextBody) {
	if !body.hasReadings {
		return
	}
	m.writeRun("\n", Style{})
	text := body.text.String()
	for index, run := range body.runs {
		end := len(text)
		if index+1 < len(body.runs) {
			end = body.runs[index+1].start
		}
		m.writeRun(text[run.start:end], run.style)
	}
	m.writeRun("\n", Style{})
}
