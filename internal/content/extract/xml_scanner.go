package extract

import (
	"bytes"
	"io"
	"slices"
	"sync"

	"golang.org/x/net/html"
)

// scanBufferBytes bounds a token of plainScanner.
const scanBufferBytes = 32 << 10

// plainScanner reads the tokens that programs write: text, tags with quoted attributes, and processing instructions.
// It gives the same tokens as html.Tokenizer, without its allocations, and leaves the document to that from the first
// token of any other kind on.
type plainScanner struct {
	reader io.Reader
	// unread is the end of the filled part of buffer. err is the error of reader after it.
	buffer  *[scanBufferBytes]byte
	unread  []byte
	err     error
	element xmlElement
}

var scannerPool = sync.Pool{New: func() any { return &plainScanner{buffer: new([scanBufferBytes]byte)} }}

// scanResult says how an attempt to read a token has ended.
type scanResult uint8

const (
	scanIncomplete scanResult = iota
	scanIrregular
	scanText
	scanStartTag
	scanEmptyTag
	scanEndTag
	scanInstruction
)

// The classes of the bytes of a tag.
const (
	isNameByte = 1 << iota
	isSpaceByte
	isUpperByte
)

var classByTagByte = func() (classes [256]uint8) {
	for value := range classes {
		switch {
		case value == ' ' || value == '\n' || value == '\r' || value == '\t':
			classes[value] = isSpaceByte
		case value >= 'A' && value <= 'Z':
			classes[value] = isNameByte | isUpperByte
		case value > ' ' && !bytes.ContainsAny([]byte{byte(value)}, `"'/<=>`):
			classes[value] = isNameByte
		}
	}
	return classes
}()

// scanPlainTokens passes tokens to handler until one is irregular or the input ends. It returns the depth so far.
func (x *extraction) scanPlainTokens(s *plainScanner, handler xmlHandler) (depth int, err error) {
	for err == nil {
		result, byteCount := s.parseToken()
		if result == scanIncomplete && s.fillBuffer() {
			continue
		} else if result <= scanIrregular {
			break
		}
		token := s.unread[:byteCount]
		s.unread = s.unread[byteCount:]
		x.remainingDecodedBytes -= tokenBytes
		switch result {
		case scanText:
			err = handler.addText(unescapeXML(token))
		case scanStartTag:
			depth++
			err = handler.startElement(&s.element)
		case scanEmptyTag:
			if err = handler.startElement(&s.element); err == nil {
				err = handler.endElement(s.element.name)
			}
		case scanEndTag:
			depth--
			err = handler.endElement(s.element.name)
		}
	}
	return depth, err
}

// fillBuffer returns false if no more bytes can follow unread.
func (s *plainScanner) fillBuffer() bool {
	if s.err != nil || len(s.unread) == scanBufferBytes {
		return false
	}
	filledBytes := copy(s.buffer[:], s.unread)
	for filledBytes < scanBufferBytes && s.err == nil {
		var byteCount int
		byteCount, s.err = s.reader.Read(s.buffer[filledBytes:])
		filledBytes += byteCount
	}
	s.unread = s.buffer[:filledBytes]
	return true
}

// Read returns the bytes that no token has taken.
func (s *plainScanner) Read(buffer []byte) (int, error) {
	switch {
	case len(s.unread) > 0:
		byteCount := copy(buffer, s.unread)
		s.unread = s.unread[byteCount:]
		return byteCount, nil
	case s.err != nil:
		return 0, s.err
	default:
		return s.reader.Read(buffer)
	}
}

func isASCIILetter(value byte) bool { return value|0x20 >= 'a' && value|0x20 <= 'z' }

// classifyTokenStart returns the kind of the token that starts with "<" and rest.
func classifyTokenStart(rest []byte) scanResult {
	switch {
	case len(rest) < 2:
		return scanIncomplete
	case isASCIILetter(rest[0]):
		return scanStartTag
	case rest[0] == '/' && isASCIILetter(rest[1]):
		return scanEndTag
	case rest[0] == '?':
		return scanInstruction
	default:
		return scanIrregular
	}
}

// parseToken returns the kind and the length of the token at the start of unread.
func (s *plainScanner) parseToken() (_ scanResult, byteCount int) {
	input := s.unread
	if len(input) == 0 || input[0] != '<' {
		end := bytes.IndexByte(input, '<')
		if end < 0 {
			return scanIncomplete, 0
		}
		// A "<" that starts no token is part of the text.
		if next := classifyTokenStart(input[end+1:]); next <= scanIrregular {
			return next, 0
		}
		return scanText, end
	}
	switch kind := classifyTokenStart(input[1:]); kind {
	case scanStartTag:
		return s.parseStartTag(input)
	case scanEndTag:
		end := s.parseElementName(input, len("</"))
		if end == len(input) {
			return scanIncomplete, 0
		} else if input[end] != '>' {
			return scanIrregular, 0
		}
		return scanEndTag, end + 1
	case scanInstruction:
		if end := bytes.IndexByte(input, '>'); end >= 0 {
			return scanInstruction, end + 1
		}
		return scanIncomplete, 0
	default:
		return kind, 0
	}
}

// parseName converts the name at input[start:] to lower case. localStart is the start of the part after its prefix.
func parseName(input []byte, start int) (localStart, end int) {
	localStart = start
	for end = start; end < len(input); end++ {
		switch class := classByTagByte[input[end]]; {
		case class == isNameByte && input[end] != ':':
		case class&isNameByte == 0:
			return localStart, end
		case class&isUpperByte != 0:
			input[end] |= 0x20
		case input[end] == ':' && localStart == start:
			localStart = end + 1
		}
	}
	return localStart, end
}

func (s *plainScanner) parseElementName(input []byte, start int) (end int) {
	localStart, end := parseName(input, start)
	s.element.name, s.element.attributes = input[localStart:end], s.element.attributes[:0]
	return end
}

func (s *plainScanner) parseStartTag(input []byte) (_ scanResult, byteCount int) {
	// The HTML tokenizer drops a repeated attribute. Few suffice, since the search for one is quadratic.
	const maxAttributeCount = 64
	offset := s.parseElementName(input, len("<"))
	if offset+1 < len(input) && input[offset] == '>' {
		return scanStartTag, offset + 1
	}
	var nameRanges [maxAttributeCount][2]uint16
	for {
		start := offset
		for start < len(input) && classByTagByte[input[start]] == isSpaceByte {
			start++
		}
		count := len(s.element.attributes)
		switch {
		case start+1 >= len(input):
			return scanIncomplete, 0
		case input[start] == '>':
			return scanStartTag, start + 1
		case input[start] == '/' && input[start+1] == '>':
			return scanEmptyTag, start + 2
		case start == offset || count == maxAttributeCount:
			return scanIrregular, 0
		}
		var result scanResult
		var nameEnd int
		if result, nameEnd, offset = s.parseAttribute(input, start); result != scanStartTag {
			return result, 0
		}
		for _, earlier := range nameRanges[:count] {
			if bytes.Equal(input[earlier[0]:earlier[1]], input[start:nameEnd]) {
				return scanIrregular, 0
			}
		}
		nameRanges[count] = [2]uint16{uint16(start), uint16(nameEnd)}
	}
}

// parseAttribute appends the attribute at input[start:] to the element, and then returns scanStartTag.
func (s *plainScanner) parseAttribute(input []byte, start int) (_ scanResult, nameEnd, end int) {
	localStart, nameEnd := parseName(input, start)
	if nameEnd+1 >= len(input) {
		return scanIncomplete, 0, 0
	}
	quote := input[nameEnd+1]
	if nameEnd == start || input[nameEnd] != '=' || (quote != '"' && quote != '\'') {
		return scanIrregular, 0, 0
	}
	isPlain := true
	for end = nameEnd + 2; end < len(input) && input[end] != quote; end++ {
		isPlain = isPlain && input[end] > '\r' && input[end] != '&'
	}
	if end == len(input) {
		return scanIncomplete, 0, 0
	}
	value := input[nameEnd+2 : end]
	if !isPlain {
		if !hasOnlyXMLReferences(value) {
			return scanIrregular, 0, 0
		}
		value = unescapeXML(value)
	}
	s.element.attributes = append(s.element.attributes, xmlAttribute{input[localStart:nameEnd], value})
	return scanStartTag, nameEnd, end + 1
}

// hasOnlyXMLReferences reports whether HTML reads value in an attribute as it does in text.
func hasOnlyXMLReferences(value []byte) bool {
	for rest := value; ; {
		var isFound bool
		if _, rest, isFound = bytes.Cut(rest, []byte("&")); !isFound {
			return bytes.IndexByte(value, 0) < 0
		}
		isPrefix := func(reference string) bool { return bytes.HasPrefix(rest, []byte(reference)) }
		if !slices.ContainsFunc([]string{"amp;", "quot;", "lt;", "gt;", "apos;", "#"}, isPrefix) {
			return false
		}
	}
}

// unescapeXML converts the line ends and the references of text, which it does not change.
func unescapeXML(text []byte) []byte {
	if bytes.IndexByte(text, '\r') >= 0 {
		text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	}
	if bytes.IndexByte(text, '&') >= 0 {
		text = []byte(html.UnescapeString(string(text)))
	}
	return text
}
