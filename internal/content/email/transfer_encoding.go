package email

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"mime/quotedprintable"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/fedsearch/fedsearch/internal/base/simd"
)

// getEncodingName returns the first word of TransferEncoding in lower case, without comments and quotes.
func (p *Part) getEncodingName() string {
	name := p.TransferEncoding
	if strings.Contains(name, "(") {
		name = replaceComments(name)
	}
	const delimiters = " \t;,\"'("
	name = strings.TrimLeft(name, delimiters)
	return strings.ToLower(name[:strings.IndexAny(name+";", delimiters)])
}

func (p *Part) isEncoded() bool {
	name := p.getEncodingName()
	return name == "base64" || name == "quoted-printable"
}

// hasKnownEncoding reports whether decodeBody returns the content. Senders also write "8 bits", a charset or "none" for no encoding.
func (p *Part) hasKnownEncoding() bool {
	name := p.getEncodingName()
	return slices.Contains([]string{"", "base64", "quoted-printable", "binary", "none", "plain", "text"}, name) ||
		unicode.IsDigit(rune(name[0])) || findEncoding(name) != nil
}

// trimSoftBreak removes an equals sign at the end of line, with the line break after it.
func trimSoftBreak(line []byte) []byte {
	content, hasBreak := bytes.CutSuffix(line, []byte("\n"))
	content, isSoft := bytes.CutSuffix(bytes.TrimRight(bytes.TrimSuffix(content, []byte("\r")), " \t"), []byte("="))
	if hasBreak && isSoft {
		return content
	}
	return line
}

var (
	// innerPaddingPattern matches a line of base64 that consists of several separately padded segments.
	innerPaddingPattern  = regexp.MustCompile(`^([A-Za-z0-9+/]+==?){1,64}[A-Za-z0-9+/]+=*$`)
	paddedSegmentPattern = regexp.MustCompile(`[^=]+=*`)
)

const (
	// minEncodedLineBytes is the least length at which encoders wrap base64.
	minEncodedLineBytes = 60
	// maxSegmentedLineBytes bounds the time that innerPaddingPattern takes.
	maxSegmentedLineBytes = 1 << 20
)

// decodeBody removes the transfer encoding. It keeps a malformed line undecoded, such as the footer that a list server
// appends to base64.
func (p *Part) decodeBody() []byte {
	if !p.isEncoded() {
		return p.Body
	}
	decoder := transferDecoder{isBase64: p.getEncodingName() == "base64"}
	decoder.content.Grow(len(p.Body) + bytes.MinRead)
	if decoder.appendDecoded(p.Body) == nil {
		return decoder.content.Bytes()
	}
	decoder.content.Reset()
	p.decodeLines(&decoder)
	return decoder.content.Bytes()
}

// transferDecoder decodes base64 or quoted-printable.
type transferDecoder struct {
	isBase64 bool
	content  bytes.Buffer
	// input and buffered serve each call of appendDecoded.
	input    bytes.Reader
	buffered *bufio.Reader
}

func (d *transferDecoder) appendDecoded(encoded []byte) error {
	if !d.isBase64 {
		if encoded = d.appendRegularLines(encoded); len(encoded) == 0 {
			return nil
		}
		if d.buffered == nil {
			d.buffered = bufio.NewReader(nil)
		}
		d.input.Reset(encoded)
		d.buffered.Reset(&d.input)
		_, err := d.content.ReadFrom(quotedprintable.NewReader(d.buffered))
		return err
	}
	if bytes.IndexByte(encoded, ' ') >= 0 || bytes.IndexByte(encoded, '\t') >= 0 {
		encoded = slices.DeleteFunc(bytes.Clone(encoded), func(value byte) bool { return value == ' ' || value == '\t' })
	}
	decoded, err := base64.StdEncoding.AppendDecode(d.content.AvailableBuffer(), encoded)
	d.content.Write(decoded)
	return err
}

// controlBytes holds the bytes that mime/quotedprintable refuses.
var controlBytes = simd.NewSet("\x00\x01\x02\x03\x04\x05\x06\x07\x08\x0b\x0c\x0e\x0f\x10\x11\x12\x13\x14\x15\x16\x17\x18\x19\x1a\x1b\x1c\x1d\x1e\x1f\x7f")

// appendRegularLines decodes the quoted-printable lines that an encoder writes, five times as fast as mime/quotedprintable. It returns
// the bytes from the first other line on.
func (d *transferDecoder) appendRegularLines(encoded []byte) (rest []byte) {
	const maxLineBytes = 1000
	decoded, offset := d.content.AvailableBuffer(), 0
	for line := range bytes.Lines(encoded[:simd.FindMember(encoded, 0, controlBytes)]) {
		content, hasBreak := bytes.CutSuffix(line, []byte("\n"))
		content = bytes.TrimSuffix(content, []byte("\r"))
		lineBreak := line[len(content):]
		content, isSoft := bytes.CutSuffix(content, []byte("="))
		if !isSoft {
			content = bytes.TrimRight(content, " \t\r")
		}
		extended, isValid := appendUnescaped(decoded, content)
		if !hasBreak || !isValid || len(line) > maxLineBytes {
			break
		}
		if decoded, offset = extended, offset+len(line); !isSoft {
			decoded = append(decoded, lineBreak...)
		}
	}
	d.content.Write(decoded)
	return encoded[offset:]
}

// appendUnescaped appends content with its escapes decoded. isValid is false if an equals sign starts none.
func appendUnescaped(decoded, content []byte) (_ []byte, isValid bool) {
	for {
		before, after, hasEscape := bytes.Cut(content, []byte("="))
		if decoded = append(decoded, before...); !hasEscape || len(after) < 2 {
			return decoded, !hasEscape
		}
		var err error
		if decoded, err = hex.AppendDecode(decoded, after[:2]); err != nil {
			return nil, false
		}
		content = after[2:]
	}
}

// decodeLines decodes a malformed body line by line, as far as the budget allows.
func (p *Part) decodeLines(decoder *transferDecoder) {
	const lineCost, malformedLineCost = 16, 48
	content, appendDecoded := &decoder.content, decoder.appendDecoded
	var carried, footer []byte
	flushCarried := func() {
		if len(carried) > 1 {
			_ = appendDecoded(append(carried, "=="[len(carried)-2:]...)) // The characters are valid, and lacked their padding.
		}
		carried = nil
	}
	hasMalformedLine, offset, footerOffset := false, 0, -1
	if decoder.isBase64 {
		footerOffset = findBase64Footer(p.Body)
	}
	for line := range bytes.Lines(p.Body) {
		if !p.budget.Spend(lineCost) {
			content.Write(p.Body[offset:])
			p.isDecodedInPart = true
			break
		}
		if offset == footerOffset && len(carried) > 0 {
			flushCarried()
			content.WriteByte('\n')
		}
		hasMalformedLine = hasMalformedLine || offset == footerOffset
		offset += len(line)
		length, originalLine, previousCarried := content.Len(), line, carried
		if decoder.isBase64 {
			line, carried = alignBase64(carried, line)
		}
		segments := [][]byte{line}
		if decoder.isBase64 && len(line) <= maxSegmentedLineBytes && bytes.ContainsRune(line, '=') && innerPaddingPattern.Match(line) {
			segments = paddedSegmentPattern.FindAll(line, -1)
		}
		if slices.ContainsFunc(segments, func(segment []byte) bool { return appendDecoded(segment) != nil }) {
			p.budget.Spend(malformedLineCost)
			content.Truncate(length)
			if decoder.isBase64 {
				content.WriteByte('\n')
				content.Write(originalLine)
				carried, hasMalformedLine = previousCarried, true
			} else {
				content.WriteString(decodeEscapes('=', string(trimSoftBreak(line))))
			}
		} else if hasMalformedLine && len(originalLine) < minEncodedLineBytes {
			// A line of a footer may also be valid base64.
			footer = append(footer, originalLine...)
		}
	}
	flushCarried()
	if len(bytes.TrimSpace(footer)) > 0 {
		content.WriteByte('\n')
		content.Write(footer)
	}
}

// alignBase64 returns the whole groups of four characters in carried and line, and the rest. A line that is not base64
// is returned as it is.
func alignBase64(carried, line []byte) (groups, rest []byte) {
	trimmed := bytes.TrimSpace(line)
	if !isBase64(trimmed) {
		return line, carried
	}
	groups = append(bytes.Clone(carried), trimmed...)
	return groups[:len(groups)/4*4], bytes.TrimRight(groups[len(groups)/4*4:], "=")
}

func isBase64(text []byte) bool {
	return !slices.ContainsFunc(text, func(value byte) bool { return !isAlphanumeric(value) && value != '+' && value != '/' && value != '=' })
}

// findBase64Footer returns the offset of the text that follows the encoded lines of body, or -1. That text starts with a line that is
// not base64, or after a short last line and an empty one, and has no encoded line as long as the first.
func findBase64Footer(body []byte) (footerOffset int) {
	footerOffset = -1
	offset, firstLength, previousLength, isAfterLastLine := 0, 0, 0, false
	for line := range bytes.Lines(body) {
		switch trimmed := bytes.TrimSpace(line); {
		case len(trimmed) == 0:
			isAfterLastLine = previousLength > 0 && previousLength < max(firstLength, minEncodedLineBytes) && previousLength%4 != 0
		case isBase64(trimmed) && (firstLength == 0 || len(trimmed) == firstLength):
			footerOffset, firstLength, previousLength, isAfterLastLine = -1, len(trimmed), len(trimmed), false
		case footerOffset >= 0:
		case !isBase64(trimmed) || isAfterLastLine:
			footerOffset = offset
		default:
			previousLength = len(trimmed)
		}
		offset += len(line)
	}
	return footerOffset
}
