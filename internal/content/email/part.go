// Package email turns a MIME message into the text that a mail client displays, and into the members of a row.
//
// No message is refused. What cannot be read is listed in Content.UnsearchableParts.
package email

import (
	"bytes"
	"cmp"
	"regexp"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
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
	// Account, on the part that is extracted or rendered, belongs to the request that reads it.
	Account reading.Account

	// budget is set while the part is extracted or rendered.
	budget *reading.Budget
	// hasOmittedField is true if Header lacks a field because of maxHeaderBytes.
	hasOmittedField bool
	// isDecodedInPart is true if decodeBody has exceeded budget.
	isDecodedInPart bool
	// rawHeader is set only by Parse and SetRawHeader.
	rawHeader []byte
}

// Parse reads a whole message. The result refers to raw.
func Parse(raw []byte) *Part {
	raw = bytes.TrimPrefix(raw, []byte("\ufeff"))
	header, body, hasOmittedField := parseHeader(raw)
	part := NewPart(header, body)
	part.hasOmittedField = hasOmittedField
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

// maxSignatureBytes bounds the time that pgpSignaturePattern takes. A longer signature is read as a file.
const maxSignatureBytes = 256 << 10

// pgpSignaturePattern matches a file that consists of an armored signature (RFC 9580, section 6.2).
var pgpSignaturePattern = regexp.MustCompile(`^\s*-----BEGIN PGP SIGNATURE-----\s*\n([^-].*\n)*-----END PGP SIGNATURE-----\s*$`)

// isDetachedSignature reports whether content, the decoded body, is a signature without the bytes that it signs. Mail programs
// derive the media type from the extension, which signed and encrypted files share with signatures.
func (p *Part) isDetachedSignature(content []byte) bool {
	if strings.HasSuffix(p.MediaType, "pkcs7-signature") && IsCMS(content) {
		signed, reason := ReadSignedContent(content)
		return len(signed) == 0 && reason == ""
	}
	return p.MediaType == "application/pgp-signature" && len(content) <= maxSignatureBytes && pgpSignaturePattern.Match(content)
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

// splitMultipart returns the first maxCount parts, or nil if the boundary never occurs.
func (p *Part) splitMultipart(maxCount int) (children []*Part) {
	_, rawChildren, _ := p.splitBody()
	for _, raw := range rawChildren[:min(len(rawChildren), maxCount)] {
		children = append(children, p.parseChild(raw))
	}
	return children
}

func (p *Part) parseChild(raw []byte) *Part {
	child := Parse(raw)
	if p.MediaType == "multipart/digest" && child.Header.Get("Content-Type") == "" {
		child.MediaType = "message/rfc822"
	}
	return child
}

// splitBody returns the bytes before the first boundary, those of each part, and those after the closing boundary. Unlike
// mime/multipart it keeps the parts after one with a malformed header, and the last part of a body that lacks its closing boundary.
func (p *Part) splitBody() (preamble []byte, children [][]byte, epilogue []byte) {
	body, delimiter := p.Body, p.getDelimiter()
	start := -1
	for offset := 0; offset < len(body); {
		index := bytes.Index(body[offset:], delimiter)
		if index < 0 {
			break
		}
		lineStart := offset + index
		_, rest, _ := bytes.Cut(body[lineStart:], []byte("\n"))
		offset = len(body) - len(rest)
		isDelimiter, isClosing := parseDelimiterLine(body[lineStart:offset], delimiter)
		if !isDelimiter || lineStart > 0 && body[lineStart-1] != '\n' {
			continue
		}
		if start >= 0 {
			children = append(children, bytes.TrimSuffix(bytes.TrimSuffix(body[start:lineStart], []byte("\n")), []byte("\r")))
		} else {
			preamble = body[:lineStart]
		}
		start = offset
		// The parts beyond maxPartCount are not read, and one of them suffices to report that.
		if isClosing || len(children) > maxPartCount {
			return preamble, children, body[offset:]
		}
	}
	if start >= 0 {
		children = append(children, body[start:])
	}
	return preamble, children, nil
}

// countBytes returns the size of the part with those that it encloses.
func (p *Part) countBytes() int {
	byteCount := len(p.rawHeader) + len(p.Body)
	for _, child := range p.Children {
		byteCount += child.countBytes()
	}
	return byteCount
}

func (p *Part) getDelimiter() []byte { return []byte("--" + decodeParameter(p.Parameters, "boundary")) }

func parseDelimiterLine(line, delimiter []byte) (isDelimiter, isClosing bool) {
	suffix, hasDelimiter := bytes.CutPrefix(line, delimiter)
	suffix, isClosing = bytes.CutPrefix(suffix, []byte("--"))
	return hasDelimiter && len(delimiter) > len("--") && len(bytes.TrimSpace(suffix)) == 0, isClosing
}
