package microsoft

import (
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// richTextBody is the RTF body of a message, which may stand for an HTML one.
type richTextBody struct {
	runs []styledRun
	// hasReadings is true if the styles of runs give words or phrases that their joined text lacks.
	hasReadings bool
}

type styledRun struct {
	text  string
	style Style
}

// readRichText returns the displayed runs of the RTF body, and writes its other text.
func (m *messageReader) readRichText() (body richTextBody) {
	const runBytes = 128
	compressed := m.getBytes(tagCompressedRTF)
	if len(compressed) == 0 {
		return body
	}
	m.readRTF(m.decompressRTF(compressed), func(text string, style Style) {
		if style.IsAside {
			m.writeRun(text, style)
		} else if m.reserve(runBytes + 3*len(text)) {
			body.addRun(styledRun{text, style})
		}
	})
	return body
}

func (b *richTextBody) addRun(run styledRun) {
	b.hasReadings = b.hasReadings || run.style.IsDeleted || run.style.IsInserted || strings.Contains(run.text, OptionalBreak)
	if len(b.runs) > 0 {
		previous := b.runs[len(b.runs)-1]
		last, _ := utf8.DecodeLastRuneInString(previous.text)
		first, _ := utf8.DecodeRuneInString(run.text)
		b.hasReadings = b.hasReadings || previous.style != run.style && reading.IsWordCharacter(last) && reading.IsWordCharacter(first)
	}
	b.runs = append(b.runs, run)
}

func (b *richTextBody) joinText() string {
	var text strings.Builder
	for _, run := range b.runs {
		text.WriteString(strings.ReplaceAll(run.text, OptionalBreak, ""))
	}
	return text.String()
}

// writeReadings repeats a body that hasReadings after the text of its message, since a part of a message has no styles.
func (m *messageReader) writeReadings(body richTextBody) {
	if !body.hasReadings {
		return
	}
	m.writeRun("\n", Style{})
	for _, run := range body.runs {
		m.writeRun(run.text, run.style)
	}
	m.writeRun("\n", Style{})
}
