package extract

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/microsoft"
)

const (
	// wordSeparators are where a text that is too long may be cut.
	wordSeparators = " \t\n,;"
	// chunkBytes is the unit in which text is stored and charged.
	chunkBytes = 16 << 10
	// breakMarker stands for writeOptionalBreak in a text that is written later. It is a Unicode noncharacter, so no text needs it.
	breakMarker = microsoft.OptionalBreak
	// An alternative counts as alternativeTextBytes against maxTextBytes.
	alternativeTextBytes = 8
)

// textBuffer collects text in chunks. One growing array would leave several times its size in garbage.
type textBuffer struct {
	chunks        []string
	tail          []byte
	alternatives  []reading.Alternative
	byteCount     int
	lastByte      byte
	lastCharacter rune
	// cellAlternatives is apart from alternatives for dropCellAlternatives.
	cellAlternatives []reading.Alternative
	// hasOptionalBreak is true if the next text may start another word.
	hasOptionalBreak, hasText bool
}

func (b *textBuffer) appendText(text string) {
	if text == "" {
		return
	}
	if b.hasOptionalBreak {
		if first, _ := utf8.DecodeRuneInString(text); reading.IsWordCharacter(b.lastCharacter) && reading.IsWordCharacter(first) {
			b.alternatives = append(b.alternatives, reading.Alternative{Start: b.byteCount, End: b.byteCount, Text: " "})
		}
		b.hasOptionalBreak = false
	}
	if b.byteCount == 0 && len(text) >= chunkBytes {
		b.chunks = append(b.chunks, text)
	} else {
		b.tail = append(b.tail, text...)
	}
	b.byteCount += len(text)
	b.lastByte = text[len(text)-1]
	b.lastCharacter, _ = utf8.DecodeLastRuneInString(text)
	b.hasText = b.hasText || strings.TrimSpace(text) != ""
	if len(b.tail) >= chunkBytes {
		b.flushTail()
	}
}

func (b *textBuffer) flushTail() {
	if len(b.tail) > 0 {
		b.chunks, b.tail = append(b.chunks, string(b.tail)), b.tail[:0]
	}
}

// part collects the text of one file.
type part struct {
	name string
	// notes holds running text that would interrupt a phrase of body, such as a footnote or a deletion. values holds
	// lines that would interrupt either, such as the target of a link.
	body, notes, values textBuffer
	// isInValues holds the first short lines of values, which tend to be repeated.
	isInValues map[string]bool
	reasons    []Reason
	// textMemoryBytes is what is charged for the buffers.
	textMemoryBytes  int
	encodedFileCount int
	// cellAlternativeBytes is what is charged for the cellAlternatives of the buffers.
	cellAlternativeBytes int
	// hasUnlistedReadings is true if a text with the result of reading.Unlisted was written.
	hasUnlistedReadings bool
}

func (p *part) countTextBytes() int { return p.body.byteCount + p.notes.byteCount + p.values.byteCount }

// joinText returns the whole text. It copies nothing if that was written at once.
func (p *part) joinText() reading.Text {
	var chunks []string
	var alternatives []reading.Alternative
	byteCount := 0
	for _, buffer := range []*textBuffer{&p.body, &p.notes, &p.values} {
		if buffer.flushTail(); len(buffer.chunks) == 0 {
			continue
		}
		if len(chunks) > 0 {
			chunks, byteCount = append(chunks, "\n\n"), byteCount+len("\n\n")
		}
		first := strings.TrimLeft(buffer.chunks[0], " \n")
		trimmedBytes := len(buffer.chunks[0]) - len(first)
		alternatives = slices.Grow(alternatives, len(buffer.alternatives)+len(buffer.cellAlternatives))
		for _, added := range [][]reading.Alternative{buffer.alternatives, buffer.cellAlternatives} {
			for _, alternative := range added {
				// A limit may have cut the text of an alternative.
				if alternative.IsValid(buffer.byteCount) {
					alternative.Start, alternative.End = byteCount+max(0, alternative.Start-trimmedBytes), byteCount+max(0, alternative.End-trimmedBytes)
					alternatives = append(alternatives, alternative)
				}
			}
		}
		chunks, byteCount = append(append(chunks, first), buffer.chunks[1:]...), byteCount+buffer.byteCount-trimmedBytes
	}
	return repairEncoding(reading.Text{Value: strings.Join(chunks, ""), Alternatives: reading.Sort(alternatives)}).TrimSpace()
}

// repairEncoding replaces the bytes that are not UTF-8, and keeps the offsets of the alternatives.
func repairEncoding(text reading.Text) reading.Text {
	if utf8.ValidString(text.Value) {
		return text
	}
	if len(text.Alternatives) == 0 {
		text.Value = strings.ToValidUTF8(text.Value, "\ufffd")
		return text
	}
	value := []byte(text.Value)
	for index, character := range text.Value {
		if character == utf8.RuneError && !strings.HasPrefix(text.Value[index:], "\ufffd") {
			value[index] = '?'
		}
	}
	text.Value = string(value)
	return text
}

// appendPlainText is write for a text in the middle of a chunk that is already charged, and that has no optional break. It reports
// whether text is one.
func appendPlainText[T string | []byte](x *extraction, buffer *textBuffer, text T) bool {
	tailBytes, totalBytes := len(buffer.tail)+len(text), x.part.countTextBytes()+len(text)
	if len(text) == 0 || !buffer.hasText || buffer.hasOptionalBreak || tailBytes >= min(chunkBytes, cap(buffer.tail)) ||
		2*totalBytes > x.part.textMemoryBytes || len(text) > x.remainingTextBytes || text[len(text)-1] >= utf8.RuneSelf {
		return false
	}
	added := buffer.tail[len(buffer.tail):tailBytes]
	if copy(added, text); len(text) >= len(breakMarker) && bytes.IndexByte(added, breakMarker[0]) >= 0 {
		return false
	}
	buffer.tail, buffer.byteCount = buffer.tail[:tailBytes], buffer.byteCount+len(text)
	buffer.lastByte, buffer.lastCharacter = text[len(text)-1], rune(text[len(text)-1])
	x.remainingTextBytes -= len(text)
	return true
}

// write appends text to a buffer of the open part. It keeps the words that fit if text exceeds a limit.
func (x *extraction) write(buffer *textBuffer, text string) error {
	if text == "" || appendPlainText(x, buffer, text) {
		return nil
	}
	previousBytes := x.part.countTextBytes()
	// joinText holds the chunks and their copy.
	copyCount := 2
	if previousBytes == 0 {
		copyCount = 1
	}
	if copyCount*(previousBytes+len(text)) > x.remainingMemoryBytes+x.part.textMemoryBytes {
		x.dropCellAlternatives()
	}
	maxBytes := max(0, min(x.remainingTextBytes, (x.remainingMemoryBytes+x.part.textMemoryBytes)/copyCount-previousBytes))
	var cutErr error
	if len(text) > maxBytes {
		// A word that is cut would match a term that the file does not hold.
		text = text[:strings.LastIndexAny(text[:maxBytes], wordSeparators)+1]
		cutErr = partError{ReasonTooLarge}
	}
	if growth := copyCount*(previousBytes+len(text)) - x.part.textMemoryBytes; growth > 0 && text != "" {
		growth = min(growth+chunkBytes, x.remainingMemoryBytes)
		if err := x.charge(growth); err != nil {
			return err
		}
		x.part.textMemoryBytes += growth
	}
	alternativeCount := len(buffer.alternatives)
	for isMarked := true; isMarked; buffer.hasOptionalBreak = buffer.hasOptionalBreak || isMarked {
		var fragment string
		fragment, text, isMarked = strings.Cut(text, breakMarker)
		buffer.appendText(fragment)
	}
	x.remainingTextBytes -= x.part.countTextBytes() - previousBytes
	if err := x.chargeAlternatives(len(buffer.alternatives)-alternativeCount, 0); cutErr == nil {
		return err
	}
	return cutErr
}

func (x *extraction) chargeAlternatives(alternativeCount, textBytes int) error {
	if alternativeCount == 0 {
		return nil
	}
	x.remainingTextBytes -= alternativeCount*alternativeTextBytes + textBytes
	if x.remainingTextBytes < 0 {
		return partError{ReasonTooLarge}
	}
	return x.charge(alternativeCount*reading.AlternativeBytes + textBytes)
}

// addAlternative adds another reading of a range of buffer.
func (x *extraction) addAlternative(buffer *textBuffer, alternative reading.Alternative) error {
	err := x.chargeAlternatives(1, len(alternative.Text))
	if err == nil {
		buffer.alternatives = append(buffer.alternatives, alternative)
	}
	return err
}

// writeVerbatim is write for a text whose offsets must not change.
func (x *extraction) writeVerbatim(buffer *textBuffer, text string) error {
	return x.write(buffer, strings.ReplaceAll(text, breakMarker, "\ufffd"))
}

// writeReadings is write for a text with alternatives.
func (x *extraction) writeReadings(buffer *textBuffer, text reading.Text) error {
	offset := buffer.byteCount
	if slices.ContainsFunc(text.Alternatives, reading.Alternative.IsUnlisted) {
		x.part.hasUnlistedReadings, text.Alternatives = true, nil // They can change no result.
	}
	err := x.writeVerbatim(buffer, text.Value)
	for index := 0; index < len(text.Alternatives) && err == nil; index++ {
		alternative := text.Alternatives[index]
		alternative.Start, alternative.End = offset+alternative.Start, offset+alternative.End
		err = x.addAlternative(buffer, alternative)
	}
	return err
}

// writeLinks is writeNote for the links of a text.
func (x *extraction) writeLinks(links []reading.Text) error {
	if len(links) == 0 {
		return nil
	}
	return cmp.Or(x.writeReadings(&x.part.values, reading.Join(links, "\n").TrimSpace()), x.write(&x.part.values, "\n"))
}

// writeSeparator ends a word with a separator of at most one byte, unless buffer is at the start of a word.
func (x *extraction) writeSeparator(buffer *textBuffer, separator string) error {
	if separator == "" || buffer.byteCount == 0 || buffer.lastByte == '\n' || buffer.lastByte == separator[0] {
		return nil
	}
	return x.write(buffer, separator)
}

// writeOptionalBreak makes the next text searchable both as a new word and as the rest of the last one.
func (x *extraction) writeOptionalBreak(buffer *textBuffer) error {
	buffer.hasOptionalBreak = true
	return nil
}

// writeNote adds a line that belongs to no phrase of the open part.
func (x *extraction) writeNote(text string) error {
	const maxRememberedBytes, maxRememberedCount = 100, 1000
	text = strings.TrimSpace(text)
	if text == "" || x.part.isInValues[text] {
		return nil
	}
	if len(text) <= maxRememberedBytes && len(x.part.isInValues) < maxRememberedCount {
		x.part.isInValues[strings.Clone(text)] = true
	}
	if err := x.write(&x.part.values, text); err != nil {
		return err
	}
	return x.write(&x.part.values, "\n")
}
