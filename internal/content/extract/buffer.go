package extract

import (
	"bytes"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/wordbreak"
)

const (
	// wordSeparators are where a text that is too long may be cut.
	wordSeparators = " \t\n,;"
	// chunkBytes is the unit in which text is stored and charged.
	chunkBytes = 16 << 10
)

// textBuffer collects text in chunks. One growing array would leave several times its size in garbage.
type textBuffer struct {
	chunks []string
	// splitLines holds the second readings of the lines that have a wordbreak.Marker.
	splitLines []string
	tail       []byte
	byteCount  int
	lastByte   byte
	hasText    bool
}

func (b *textBuffer) appendText(text string) {
	if text == "" {
		return
	}
	if b.byteCount == 0 && len(text) >= chunkBytes {
		b.chunks = append(b.chunks, text)
	} else {
		b.tail = append(b.tail, text...)
	}
	b.byteCount += len(text)
	b.lastByte = text[len(text)-1]
	b.hasText = b.hasText || (text != wordbreak.Marker && strings.TrimSpace(text) != "")
	// A chunk ends between words, and if possible between lines, so that a marker has its context.
	if (len(b.tail) >= chunkBytes && b.lastByte == '\n') || (len(b.tail) >= 4*chunkBytes && strings.ContainsAny(text, wordSeparators)) {
		b.flushTail(bytes.LastIndexAny(b.tail, wordSeparators) + 1)
	}
}

// flushTail moves the first byteCount bytes of the tail to a chunk.
func (b *textBuffer) flushTail(byteCount int) {
	if byteCount == 0 {
		return
	}
	joined, splitLines := wordbreak.Resolve(string(b.tail[:byteCount]))
	b.chunks = append(b.chunks, joined)
	if splitLines != "" {
		b.splitLines = append(b.splitLines, splitLines)
		b.byteCount += len(splitLines)
	}
	b.tail = bytes.Clone(b.tail[byteCount:])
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
	// isCopied is true if another part holds the decoded copy.
	isCopied bool
}

func (p *part) countTextBytes() int { return p.body.byteCount + p.notes.byteCount + p.values.byteCount }

// joinText returns the whole text. It copies nothing if that was written at once.
func (p *part) joinText() string {
	var chunks []string
	for _, buffer := range []*textBuffer{&p.body, &p.notes, &p.values} {
		buffer.flushTail(len(buffer.tail))
		for _, section := range [][]string{buffer.chunks, buffer.splitLines} {
			if len(section) == 0 {
				continue
			}
			if len(chunks) > 0 {
				chunks = append(chunks, "\n\n")
			}
			section[0] = strings.TrimLeft(section[0], " \n")
			chunks = append(chunks, section...)
		}
	}
	return strings.TrimSpace(strings.ToValidUTF8(strings.Join(chunks, ""), "\ufffd"))
}

// write appends text to a buffer of the open part. It keeps the words that fit if text exceeds a limit.
func (x *extraction) write(buffer *textBuffer, text string) error {
	if text == "" {
		return nil
	}
	previousBytes := x.part.countTextBytes()
	// joinText holds the chunks and their copy.
	copyCount := 2
	if previousBytes == 0 {
		copyCount = 1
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
	buffer.appendText(text)
	x.remainingTextBytes -= x.part.countTextBytes() - previousBytes
	return cutErr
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
	if buffer.lastByte <= ' ' {
		return nil
	}
	return x.write(buffer, wordbreak.Marker)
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
