package microsoft

import (
	"bytes"
	"cmp"
	"html"
	"regexp"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// IsRTF reports whether content is in the Rich Text Format.
func IsRTF(content []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(getRange(content, 0, chunkBytes), "\ufeff \t\r\n"), []byte(`{\rtf`))
}

// ReadRTF passes the content of an RTF document to sink, and returns the first error of sink.
func ReadRTF(content []byte, sink Sink) error {
	return runReader(sink, func(r *reader) { r.readRTF(content, r.writeRun) })
}

// textAttributePattern matches the attributes that are text in the HTML that an RTF body stands for [MS-OXRTFEX].
var textAttributePattern = regexp.MustCompile(`(?i)\s(?:href|alt|title)\s*=\s*("[^"]*"|'[^']*'|[^\s>]+)`)

// rtfGroup is the state that a closing brace restores.
type rtfGroup struct {
	destination rtfDestination
	// unicodeDestination is the destination around \upr, which its \ud returns to.
	unicodeDestination rtfDestination
	style              Style
	font               int
	// fallbackLength counts the characters after \u that stand for it in the code page.
	fallbackLength int
}

// rtfDocument reads RTF 1.9.1.
type rtfDocument struct {
	*reader
	writeText func(string, Style)
	input     []byte
	group     rtfGroup
	parents   []rtfGroup

	codePage, defaultFont int
	codePageByFont        map[int]int

	// encoded holds the bytes that follow text and have not been decoded.
	text, encoded []byte
	highSurrogate rune
	// skipLength counts the characters of a fallback that have yet to be skipped.
	skipLength int
	// isOptional is true after \*, which allows a reader to ignore the destination that follows.
	isOptional, isAtGroupStart bool
	rtfValues
}

func (r *reader) readRTF(content []byte, writeText func(string, Style)) {
	d := &rtfDocument{reader: r, writeText: writeText, codePage: codePageWestern, codePageByFont: map[int]int{}}
	d.input, d.group.fallbackLength = getSuffix(content, bytes.IndexByte(content, '{')), 1
	for len(d.input) > 0 && d.spend(1) {
		d.readToken()
	}
	d.flushText()
	if len(d.parents) > 0 {
		r.addFault(FaultDamaged)
	}
}

func isRTFSyntax(value byte) bool {
	return value == '\\' || value == '{' || value == '}' || value == '\r' || value == '\n' || value == 0
}

func (d *rtfDocument) readToken() {
	first := d.input[0]
	if !isRTFSyntax(first) {
		end := 1
		for end < min(len(d.input), chunkBytes) && !isRTFSyntax(d.input[end]) {
			end++
		}
		d.spend(end / 2)
		d.addBytes(d.input[:end])
		d.input, d.isAtGroupStart = d.input[end:], false
		return
	}
	d.input = d.input[1:]
	switch first {
	case '{':
		d.openGroup()
	case '}':
		d.closeGroup()
	case '\\':
		d.readControl()
	default:
		return
	}
	d.isAtGroupStart = first == '{'
}

func (d *rtfDocument) openGroup() {
	const maxGroupDepth = 1000
	if len(d.parents) == maxGroupDepth {
		d.addFault(FaultTooDeep)
		d.input, d.parents = nil, nil
		return
	}
	d.parents = append(d.parents, d.group)
	d.skipLength, d.isOptional = 0, false
}

// closeGroup ignores a brace too many, so the text after it is read too.
func (d *rtfDocument) closeGroup() {
	if len(d.parents) == 0 {
		return
	}
	parent := d.parents[len(d.parents)-1]
	d.parents = d.parents[:len(d.parents)-1]
	if parent.destination != d.group.destination || parent.style.IsAside != d.group.style.IsAside {
		d.endDestination()
	}
	d.setGroup(parent)
	d.skipLength, d.isOptional = 0, false
}

// setGroup changes the state, after the text that was read in the earlier one has been decoded or written.
func (d *rtfDocument) setGroup(next rtfGroup) {
	if next.destination != d.group.destination || next.style != d.group.style {
		d.flushText()
	} else if next.font != d.group.font {
		d.decodePending()
	}
	d.group = next
}

func isASCIILetter(value byte) bool { return value|0x20 >= 'a' && value|0x20 <= 'z' }

// readControl reads the control word or symbol after a backslash.
func (d *rtfDocument) readControl() {
	end := 0
	for end < len(d.input) && isASCIILetter(d.input[end]) {
		end++
	}
	if end == 0 {
		d.readSymbol()
		return
	}
	word := d.input[:end]
	d.input = d.input[end:]
	parameter, parameterBytes := parseRTFParameter(d.input)
	d.input = bytes.TrimPrefix(d.input[parameterBytes:], []byte(" "))
	d.spend((end + parameterBytes) / 2)
	if string(word) == "bin" {
		data := getRange(d.input, 0, parameter)
		d.input = d.input[len(data):]
		d.addBinaryData(data)
		return
	}
	d.applyControlWord(word, parameter)
	d.isOptional = false
}

// parseRTFParameter returns 1 if input does not start with a number, which turns a property on.
func parseRTFParameter(input []byte) (parameter, byteCount int) {
	const maxParameter = 1 << 31
	sign := 1
	if len(input) > 1 && input[0] == '-' && input[1] >= '0' && input[1] <= '9' {
		sign, byteCount = -1, 1
	}
	for ; byteCount < len(input) && input[byteCount] >= '0' && input[byteCount] <= '9'; byteCount++ {
		parameter = min(maxParameter, 10*parameter+int(input[byteCount]-'0'))
	}
	if byteCount == 0 {
		return 1, 0
	}
	return sign * parameter, byteCount
}

func (d *rtfDocument) readSymbol() {
	symbol := getRange(d.input, 0, 1)
	d.input = d.input[len(symbol):]
	switch string(symbol) {
	case "'":
		digits := getRange(d.input, 0, 2)
		if len(digits) == 2 && hexValues[digits[0]]|hexValues[digits[1]] >= 0 {
			d.input = d.input[2:]
			d.addBytes([]byte{byte(hexValues[digits[0]])<<4 | byte(hexValues[digits[1]])})
		}
	case `\`, "{", "}":
		d.addBytes(symbol)
	case "*":
		d.isOptional = d.isAtGroupStart
	case "~":
		d.addCharacter("\u00a0")
	case "_":
		d.addCharacter("-")
	case "-":
		d.addCharacter("")
	case "\r", "\n":
		d.addCharacter("\n")
	}
}

// addBytes adds text in the code page of the current font.
func (d *rtfDocument) addBytes(data []byte) {
	skippedBytes := min(d.skipLength, len(data))
	d.skipLength -= skippedBytes
	switch d.group.destination {
	case rtfIgnored, rtfFontTable, rtfPicture, rtfDate:
	case rtfObject:
		d.addHexData(data)
	default:
		d.encoded = append(d.encoded, data[skippedBytes:]...)
		// Only a byte below 0x30 surely ends a character of a double-byte code page.
		if pendingBytes := len(d.encoded) + len(d.text); pendingBytes > 4*chunkBytes ||
			(pendingBytes > chunkBytes && data[len(data)-1] < '0') {
			d.flushText()
		}
	}
}

// addCharacter adds a character that a control word or symbol stands for.
func (d *rtfDocument) addCharacter(character string) {
	if d.skipLength > 0 {
		d.skipLength--
		return
	}
	d.decodePending()
	// The sink takes a line end as a run of its own.
	if character == "\n" {
		d.flushText()
	}
	if d.text = append(d.text, character...); len(d.text) > chunkBytes || character == "\n" {
		d.flushText()
	}
}

func (d *rtfDocument) addCodeUnit(unit rune) {
	const firstLowSurrogate = 0xdc00
	d.skipLength = 0
	switch {
	case !utf16.IsSurrogate(unit):
		d.addCharacter(string(unit))
	case unit < firstLowSurrogate:
		d.highSurrogate = unit
	default:
		d.addCharacter(string(utf16.DecodeRune(d.highSurrogate, unit)))
	}
	d.skipLength = d.group.fallbackLength
}

func (d *rtfDocument) decodePending() {
	if len(d.encoded) == 0 {
		return
	}
	codePage := cmp.Or(d.codePageByFont[d.group.font], d.codePage)
	// Some programs write UTF-8 and declare the default. Other text is almost never valid UTF-8 by chance.
	if codePage == codePageWestern && utf8.Valid(d.encoded) {
		d.text = append(d.text, d.encoded...)
	} else {
		d.spend(len(d.encoded) + 4*recordBytes)
		d.text = append(d.text, d.decodeCodePage(d.encoded, codePage)...)
	}
	d.encoded = d.encoded[:0]
}

func (d *rtfDocument) flushText() {
	if d.decodePending(); len(d.text) == 0 {
		return
	}
	d.spend(recordBytes + len(d.text)/2)
	switch d.group.destination {
	case rtfText:
		d.writeText(string(d.text), d.group.style)
	case rtfValue:
		// A value may consist of several runs, which a note cannot.
		d.writeText(strings.TrimPrefix(string(d.text), placeholderAuthor+";"), Style{IsAside: true})
	case rtfHTMLTag:
		d.spend(8 * len(d.text))
		for _, groups := range textAttributePattern.FindAllSubmatch(d.text, -1) {
			d.writeNote(html.UnescapeString(string(groups[1])))
		}
	case rtfPropertyName:
		d.propertyName = string(d.text)
	}
	d.text = d.text[:0]
}
