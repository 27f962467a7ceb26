// Package email turns a MIME message into the text that a mail client displays, and into the members of a row.
//
// No message is refused. What cannot be read is listed in Content.UnsearchableParts.
package email

import (
	"bytes"
	"cmp"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	gomessage "github.com/emersion/go-message"
)

// maxNestingDepth bounds the work on one message, which is its size times its depth.
const maxNestingDepth = 50

// Part is a message or one of its parts. Parse builds the tree from the message's bytes. A caller that downloads only
// some parts builds it from the server's description instead.
type Part struct {
	// Header is needed only for a message, attached ones included.
	Header Header
	// MediaType, Disposition and the keys of the parameters are in lower case.
	MediaType, Disposition            string
	Parameters, DispositionParameters map[string]string
	TransferEncoding                  string
	// Body is still in its transfer encoding. It is not read if the part has Children.
	Body []byte
	// IsCut is true if Body lacks some or all of its bytes, because of their size.
	IsCut bool
	// Children holds the parts of a multipart, or the one message inside a message/rfc822. If it is nil, they are parsed
	// from Body.
	Children []*Part
	// ReadsImages, on the part that is extracted, makes every image below it an attachment.
	ReadsImages bool

	// rawHeader is set only by Parse and SetRawHeader.
	rawHeader []byte
}

// Parse reads a whole message. The result refers to raw.
func Parse(raw []byte) *Part {
	raw = bytes.TrimPrefix(raw, []byte("\ufeff"))
	part := NewPart(ParseHeader(raw))
	end := part.findHeaderEnd(raw[:len(raw)-len(part.Body)])
	part.rawHeader, part.Body = raw[:end], raw[end:]
	return part
}

// NewPart returns the part that has header and body.
func NewPart(header Header, body []byte) *Part {
	part := &Part{Header: header, Body: body, TransferEncoding: header.Get("Content-Transfer-Encoding")}
	part.MediaType, part.Parameters = parseParameters(header.Get("Content-Type"))
	part.Disposition, part.DispositionParameters = parseParameters(header.Get("Content-Disposition"))
	if !strings.Contains(part.MediaType, "/") {
		part.MediaType = "text/plain"
	}
	return part
}

// GetFileName returns the decoded name of the part, or "".
func (p *Part) GetFileName() string {
	name, _ := p.decodeFileName()
	return name
}

// decodeFileName is GetFileName with the result isKnown of DecodeCharset.
func (p *Part) decodeFileName() (name string, isKnown bool) {
	label, name := joinParameter(p.DispositionParameters, "filename")
	name = cmp.Or(name, p.DispositionParameters["filename"])
	if name == "" {
		label, name = joinParameter(p.Parameters, "name")
	}
	name, isKnown = DecodeCharset(label, []byte(cmp.Or(name, p.Parameters["name"])))
	name, areWordsKnown := decodeWords(name)
	return name, isKnown && areWordsKnown
}

// Role says what the content of a part is used for.
type Role uint8

// The roles.
const (
	// RoleUnread is content that holds no text, such as an image.
	RoleUnread Role = iota
	// RoleAttachment is content that is read only if the text of attachments is requested.
	RoleAttachment
	// RoleBody is content that a mail client displays as the message.
	RoleBody
)

// GetRole returns the role of the part, apart from those that enclose it.
func (p *Part) GetRole() Role {
	switch {
	case p.getUnreadReason() != "" || p.MediaType == "application/applefile":
		return RoleUnread
	case p.IsMultipart() || p.isOpaqueSMIME():
		return RoleBody
	case p.Disposition != "attachment" && (strings.HasPrefix(p.MediaType, "text/") || p.IsMessage()):
		return RoleBody
	default:
		return RoleAttachment
	}
}

// SelectRole is GetRole for a message that has this ReadsImages.
func (p *Part) SelectRole(readsImages bool) Role {
	if readsImages && strings.HasPrefix(p.MediaType, "image/") {
		return RoleAttachment
	}
	return p.GetRole()
}

// IsMessage reports whether the part holds another message.
func (p *Part) IsMessage() bool {
	return p.MediaType == "message/rfc822" || p.MediaType == "message/global"
}

// IsMultipart reports whether the part consists of other parts.
func (p *Part) IsMultipart() bool { return strings.HasPrefix(p.MediaType, "multipart/") }

func (p *Part) isOpaqueSMIME() bool {
	return strings.HasSuffix(p.MediaType, "pkcs7-mime") ||
		(p.MediaType == "application/octet-stream" && strings.EqualFold(p.GetFileName(), "smime.p7m"))
}

// pgpSignaturePattern matches a file that consists of an armored signature (RFC 9580, section 6.2).
var pgpSignaturePattern = regexp.MustCompile(`^\s*-----BEGIN PGP SIGNATURE-----\s*\n([^-].*\n)*-----END PGP SIGNATURE-----\s*$`)

// isDetachedSignature reports whether content, the decoded body, is a signature without the bytes that it signs. Mail programs
// derive the media type from the extension, which signed and encrypted files share with signatures.
func (p *Part) isDetachedSignature(content []byte) bool {
	if strings.HasSuffix(p.MediaType, "pkcs7-signature") && IsCMS(content) {
		signed, reason := ReadSignedContent(content)
		return len(signed) == 0 && reason == ""
	}
	return p.MediaType == "application/pgp-signature" && pgpSignaturePattern.Match(content)
}

// getUnreadReason returns why the type alone rules out reading the part, or "".
func (p *Part) getUnreadReason() string {
	switch kind, _, _ := strings.Cut(p.MediaType, "/"); {
	case kind == "image" || kind == "audio" || kind == "video":
		return kind
	case p.MediaType == "multipart/encrypted" || strings.HasSuffix(strings.ToLower(p.Parameters["smime-type"]), "enveloped-data"):
		return reasonEncrypted
	case p.MediaType == "message/external-body":
		return "stored elsewhere"
	default:
		return ""
	}
}

// splitMultipart returns nil if the boundary never occurs. Unlike mime/multipart it keeps the parts after one with a
// malformed header, and the last part of a body that lacks its closing boundary.
func (p *Part) splitMultipart() []*Part {
	_, children, _ := p.splitBody()
	return children
}

// splitBody is splitMultipart that also returns the bytes before the first boundary and after the closing one.
func (p *Part) splitBody() (preamble []byte, children []*Part, epilogue []byte) {
	body, delimiter := p.Body, p.getDelimiter()
	addChild := func(raw []byte) {
		child := Parse(raw)
		if p.MediaType == "multipart/digest" && child.Header.Get("Content-Type") == "" {
			child.MediaType = "message/rfc822"
		}
		children = append(children, child)
	}
	start, offset := -1, 0
	for line := range bytes.Lines(body) {
		offset += len(line)
		isDelimiter, isClosing := parseDelimiterLine(line, delimiter)
		if !isDelimiter {
			continue
		}
		if start >= 0 {
			addChild(bytes.TrimSuffix(bytes.TrimSuffix(body[start:offset-len(line)], []byte("\n")), []byte("\r")))
		} else {
			preamble = body[:offset-len(line)]
		}
		start = offset
		// The parts beyond maxPartCount are not read, and one of them suffices to report that.
		if isClosing || len(children) > maxPartCount {
			return preamble, children, body[offset:]
		}
	}
	if start >= 0 {
		addChild(body[start:])
	}
	return preamble, children, nil
}

func (p *Part) getDelimiter() []byte { return []byte("--" + decodeParameter(p.Parameters, "boundary")) }

func parseDelimiterLine(line, delimiter []byte) (isDelimiter, isClosing bool) {
	suffix, hasDelimiter := bytes.CutPrefix(line, delimiter)
	suffix, isClosing = bytes.CutPrefix(suffix, []byte("--"))
	return hasDelimiter && len(delimiter) > len("--") && len(bytes.TrimSpace(suffix)) == 0, isClosing
}

// getEncodingName returns the first word of TransferEncoding in lower case, without comments and quotes.
func (p *Part) getEncodingName() string {
	name := p.TransferEncoding
	if strings.Contains(name, "(") {
		name = commentPattern.ReplaceAllString(name, " ")
	}
	const delimiters = " \t;,\"'("
	name = strings.TrimLeft(name, delimiters)
	return strings.ToLower(name[:strings.IndexAny(name+";", delimiters)])
}

// hasKnownEncoding reports whether decodeBody returns the content. Senders also write "8 bits", a charset or "none" for no encoding.
func (p *Part) hasKnownEncoding() bool {
	name := p.getEncodingName()
	return slices.Contains([]string{"", "base64", "quoted-printable", "binary", "none", "plain", "text"}, name) ||
		unicode.IsDigit(rune(name[0])) || findEncoding(name) != nil
}

var softBreakPattern = regexp.MustCompile(`=[ \t]*\r?\n$`)

var (
	// innerPaddingPattern matches a line of base64 that consists of several separately padded segments.
	innerPaddingPattern  = regexp.MustCompile(`^([A-Za-z0-9+/]+==?){1,64}[A-Za-z0-9+/]+=*$`)
	paddedSegmentPattern = regexp.MustCompile(`[^=]+=*`)
)

// minEncodedLineBytes is the least length at which encoders wrap base64.
const minEncodedLineBytes = 60

// decodeBody removes the transfer encoding. It keeps a malformed line undecoded, such as the footer that a list server
// appends to base64.
func (p *Part) decodeBody() []byte {
	name := p.getEncodingName()
	if name != "base64" && name != "quoted-printable" {
		return p.Body
	}
	var header gomessage.Header
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Transfer-Encoding", name)
	var content bytes.Buffer
	content.Grow(len(p.Body) + bytes.MinRead)
	appendDecoded := func(encoded []byte) error {
		entity, _ := gomessage.New(header, bytes.NewReader(encoded)) // It fails only on an unknown encoding or charset.
		_, err := io.Copy(&content, entity.Body)
		return err
	}
	if appendDecoded(p.Body) == nil {
		return content.Bytes()
	}
	content.Reset()
	var carried, footer []byte
	flushCarried := func() {
		if len(carried) > 1 {
			_ = appendDecoded(append(carried, "=="[len(carried)-2:]...)) // The characters are valid, and lacked their padding.
		}
		carried = nil
	}
	hasMalformedLine, offset, footerOffset := false, 0, -1
	if name == "base64" {
		footerOffset = findBase64Footer(p.Body)
	}
	for line := range bytes.Lines(p.Body) {
		if offset == footerOffset && len(carried) > 0 {
			flushCarried()
			content.WriteByte('\n')
		}
		hasMalformedLine = hasMalformedLine || offset == footerOffset
		offset += len(line)
		length, originalLine, previousCarried := content.Len(), line, carried
		if name == "base64" {
			line, carried = alignBase64(carried, line)
		}
		segments := [][]byte{line}
		if name == "base64" && bytes.ContainsRune(line, '=') && innerPaddingPattern.Match(line) {
			segments = paddedSegmentPattern.FindAll(line, -1)
		}
		if slices.ContainsFunc(segments, func(segment []byte) bool { return appendDecoded(segment) != nil }) {
			content.Truncate(length)
			if name == "base64" {
				content.WriteByte('\n')
				content.Write(originalLine)
				carried, hasMalformedLine = previousCarried, true
			} else {
				content.WriteString(decodeEscapes(hexEscapePattern, softBreakPattern.ReplaceAllString(string(line), "")))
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
	return content.Bytes()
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
	return len(bytes.Trim(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/=")) == 0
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
