// Package email turns a MIME message into the text that a mail client displays, and into the members of a row.
//
// No message is refused. What cannot be read is listed in Content.UnsearchableParts.
package email

import (
	"bytes"
	"cmp"
	"io"
	"strings"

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

	// rawHeader is set only by Parse.
	rawHeader []byte
}

// Parse reads a whole message. The result refers to raw.
func Parse(raw []byte) *Part {
	raw = bytes.TrimPrefix(raw, []byte("\ufeff"))
	part := NewPart(ParseHeader(raw))
	part.rawHeader = raw[:len(raw)-len(part.Body)]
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
	return DecodeWords(cmp.Or(decodeParameter(p.DispositionParameters, "filename"), decodeParameter(p.Parameters, "name")))
}

// Role says what the content of a part is used for.
type Role uint8

// The roles.
const (
	// RoleUnread is content that holds no text, such as an image or a signature.
	RoleUnread Role = iota
	// RoleAttachment is content that is read only if the text of attachments is requested.
	RoleAttachment
	// RoleBody is content that a mail client displays as the message.
	RoleBody
)

// GetRole returns the role of the part, apart from those that enclose it.
func (p *Part) GetRole() Role {
	switch {
	case p.getUnreadReason() != "" || p.isMetadata():
		return RoleUnread
	case p.isMultipart() || p.isOpaqueSMIME():
		return RoleBody
	case p.Disposition != "attachment" && (strings.HasPrefix(p.MediaType, "text/") || p.IsMessage()):
		return RoleBody
	default:
		return RoleAttachment
	}
}

// IsMessage reports whether the part holds another message.
func (p *Part) IsMessage() bool {
	return p.MediaType == "message/rfc822" || p.MediaType == "message/global"
}

func (p *Part) isMultipart() bool { return strings.HasPrefix(p.MediaType, "multipart/") }

func (p *Part) isOpaqueSMIME() bool {
	return strings.HasSuffix(p.MediaType, "pkcs7-mime") ||
		(p.MediaType == "application/octet-stream" && strings.EqualFold(p.GetFileName(), "smime.p7m"))
}

// isMetadata is true of the parts that hold nothing that a person wrote.
func (p *Part) isMetadata() bool {
	return strings.HasSuffix(p.MediaType, "pkcs7-signature") || p.MediaType == "application/pgp-signature" ||
		p.MediaType == "application/applefile"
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
	body, delimiter := p.Body, []byte("--"+decodeParameter(p.Parameters, "boundary"))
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
		suffix, hasDelimiter := bytes.CutPrefix(line, delimiter)
		isClosing := bytes.HasPrefix(suffix, []byte("--"))
		if !hasDelimiter || len(delimiter) == 2 || len(bytes.TrimSpace(bytes.TrimPrefix(suffix, []byte("--")))) > 0 {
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

// decodeBody removes the transfer encoding. It keeps a malformed line undecoded, such as the footer that a list server
// appends to base64.
func (p *Part) decodeBody() []byte {
	name := strings.ToLower(strings.Trim(p.TransferEncoding, " \t;\""))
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
	var carried []byte
	for line := range bytes.Lines(p.Body) {
		length := content.Len()
		if name == "base64" {
			line, carried = alignBase64(carried, line)
		}
		if appendDecoded(line) != nil {
			content.Truncate(length)
			if name == "base64" {
				content.WriteByte('\n')
				content.Write(line)
			} else {
				content.WriteString(decodeEscapes(hexEscapePattern, strings.TrimSuffix(string(line), "=\r\n")))
			}
		}
	}
	if len(carried) > 1 {
		_ = appendDecoded(append(carried, "=="[len(carried)-2:]...)) // The characters are valid, and lacked their padding.
	}
	return content.Bytes()
}

// alignBase64 returns the whole groups of four characters in carried and line, and the rest. A line that is not base64
// is returned as it is.
func alignBase64(carried, line []byte) (groups, rest []byte) {
	trimmed := bytes.TrimSpace(line)
	if len(bytes.Trim(trimmed, "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/=")) > 0 {
		return line, carried
	}
	groups = append(bytes.Clone(carried), trimmed...)
	return groups[:len(groups)/4*4], bytes.TrimRight(groups[len(groups)/4*4:], "=")
}
