package microsoft

import (
	"slices"
	"strings"
)

// The flags of a string of BIFF8.
const (
	stringIsWide      = 0x1
	stringHasPhonetic = 0x4
	stringHasRuns     = 0x8
)

// continuedCursor reads a record and the Continue records after it. The methods of cursor read only the current one.
type continuedCursor struct {
	cursor
	continuations []byte
}

// advance moves to the next record if the current one has been read, and reports whether any byte remains.
func (c *continuedCursor) advance() bool {
	for !c.hasMore() && len(c.continuations) > 0 {
		c.data = getRange(c.continuations, 4, getUint16(c.continuations, 2))
		c.continuations = getSuffix(c.continuations, 4+len(c.data))
	}
	return c.hasMore()
}

// readContinued returns up to maxBytes of the next byteCount bytes, which may lie in several records.
func (c *continuedCursor) readContinued(byteCount, maxBytes int) (value []byte) {
	for byteCount > 0 && c.advance() {
		fragment := c.readBytes(min(byteCount, len(c.data)))
		value = append(value, getRange(fragment, 0, maxBytes-len(value))...)
		byteCount -= len(fragment)
	}
	return value
}

func (c *continuedCursor) skipContinued(byteCount int) { c.readContinued(byteCount, 0) }

// readCodeUnits returns length characters in UTF-16. Each record that continues them starts with flags of its own.
func (c *continuedCursor) readCodeUnits(length int, isWide bool) []byte {
	units := make([]byte, 0, 2*min(length, len(c.data)))
	for len(units) < 2*length {
		if !c.hasMore() {
			if !c.advance() {
				c.isTruncated = true
				break
			}
			isWide = c.readUint8()&stringIsWide != 0
		}
		if isWide {
			units = append(units, c.readBytes(min(2*length-len(units), len(c.data)))...)
			units = units[:len(units)&^1]
			continue
		}
		for _, value := range c.readBytes(min(length-len(units)/2, len(c.data))) {
			units = append(units, value, 0)
		}
	}
	return units
}

func (c *continuedCursor) readCharacters(length int, isWide bool) string {
	return decodeUTF16(c.readCodeUnits(length, isWide))
}

// readString reads a string whose length has been read.
func (s *spreadsheet) readString(input *continuedCursor, length int) string {
	if s.isBIFF5 {
		return s.decodeCodePage(input.readContinued(length, length), s.codePage)
	}
	return input.readCharacters(length, input.readUint8()&stringIsWide != 0)
}

// readVersionedString reads a string whose length has one byte in BIFF5 and two in BIFF8.
func (s *spreadsheet) readVersionedString(input *continuedCursor) string {
	if s.isBIFF5 {
		return s.readString(input, input.readUint8())
	}
	return s.readString(input, input.readUint16())
}

// readSharedStrings reads an SST. Some programs write a wrong count, so the strings end with the records.
func (s *spreadsheet) readSharedStrings(input *continuedCursor) {
	const stringMemoryBytes = 48
	input.skipBytes(8)
	for unreservedBytes := 0; input.advance() && s.spend(2*recordBytes); {
		text := s.readRichString(input)
		s.sharedStrings, s.isShown = append(s.sharedStrings, text), append(s.isShown, false)
		if unreservedBytes += stringMemoryBytes + len(text); unreservedBytes > chunkBytes {
			s.reserve(unreservedBytes)
			unreservedBytes = 0
		}
	}
	s.checkComplete(&input.cursor)
}

// readRichString reads an XLUnicodeRichExtendedString, with an OptionalBreak around each superscript and subscript.
func (s *spreadsheet) readRichString(input *continuedCursor) string {
	const runBytes, phoneticTextOffset = 4, 12
	length, flags := input.readUint16(), input.readUint8()
	runCount, phoneticBytes := 0, 0
	if flags&stringHasRuns != 0 {
		runCount = input.readUint16()
	}
	if flags&stringHasPhonetic != 0 {
		phoneticBytes = input.readUint32()
	}
	units := input.readCodeUnits(length, flags&stringIsWide != 0)
	var text strings.Builder
	start, wasRaised := 0, false
	for run := range slices.Chunk(input.readContinued(runBytes*runCount, runBytes*runCount), runBytes) {
		end, fontIndex := 2*getUint16(run, 0), getUint16(run, 2)
		isRaised := fontIndex < len(s.isRaisedFont) && s.isRaisedFont[fontIndex]
		if isRaised != wasRaised && end > start && end < len(units) {
			text.WriteString(decodeUTF16(units[start:end]) + OptionalBreak)
			start = end
		}
		wasRaised = isRaised
	}
	text.WriteString(decodeUTF16(units[start:]))
	phonetic := cursor{data: getSuffix(input.readContinued(phoneticBytes, chunkBytes), phoneticTextOffset)}
	s.writeNote(phonetic.readCountedUTF16())
	return text.String()
}
