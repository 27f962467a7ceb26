package imap

import (
	"cmp"
	"slices"
	"strings"

	"github.com/emersion/go-imap/v2"
	gomessage "github.com/emersion/go-message"
	"github.com/emersion/go-message/textproto"
)

// textPart is a section of the body that belongs to the field "text", as the server's BODYSTRUCTURE describes it.
type textPart struct {
	section   imap.FetchItemBodySection
	header    textproto.Header
	byteCount int
	// isNamed is true if the part is also listed as an attachment.
	isNamed bool
}

func newTextPart(section imap.FetchItemBodySection, mediaType, charset, encoding string) textPart {
	var header gomessage.Header
	header.SetContentType(mediaType, map[string]string{"charset": cmp.Or(charset, "utf-8")})
	header.Set("Content-Transfer-Encoding", encoding)
	section.Peek = true
	return textPart{section: section, header: header.Header}
}

// bodyLayout lists the text parts and the names of the attachments of a message.
type bodyLayout struct {
	textParts   []textPart
	attachments []string
}

// addMessage adds the parts of the message at messagePath, which is nil unless the message is a forwarded one.
func (l *bodyLayout) addMessage(messagePath []int, structure imap.BodyStructure) {
	structure.Walk(func(relativePath []int, node imap.BodyStructure) bool {
		section := imap.FetchItemBodySection{Part: slices.Concat(messagePath, relativePath)}
		switch node := node.(type) {
		case *imap.BodyStructureSinglePart:
			l.addPart(section, node)
		case *imap.BodyStructureMultiPart:
			if !lacksBoundary(node) {
				return true
			}
			if len(relativePath) == 0 {
				section.Specifier = imap.PartSpecifierText
			}
			l.textParts = append(l.textParts, newTextPart(section, "text/plain", "", ""))
		}
		return false
	})
}

// lacksBoundary recognizes the empty part that a server reports in a multipart body whose boundary never occurs.
func lacksBoundary(multipart *imap.BodyStructureMultiPart) bool {
	if len(multipart.Children) != 1 {
		return len(multipart.Children) == 0
	}
	child, isLeaf := multipart.Children[0].(*imap.BodyStructureSinglePart)
	return isLeaf && child.Size == 0 && child.Filename() == ""
}

func (l *bodyLayout) addPart(section imap.FetchItemBodySection, part *imap.BodyStructureSinglePart) {
	var disposition imap.BodyStructureDisposition
	if part.Disposition() != nil {
		disposition = *part.Disposition()
	}
	name := cmp.Or(decodeParameter(disposition.Params, "filename"), decodeParameter(part.Params, "name"))
	if name != "" {
		l.attachments = append(l.attachments, name)
	}
	switch {
	case !isTextPart(part.MediaType(), disposition.Value):
	case part.MessageRFC822 != nil && !isTransferEncoded(part.Encoding):
		// Only its header and its own text parts are fetched, because it may have large attachments.
		section.Specifier, section.HeaderFields = imap.PartSpecifierHeader, forwardedFieldNames
		l.textParts = append(l.textParts, newTextPart(section, part.MediaType(), "", ""))
		l.addMessage(section.Part, part.MessageRFC822.BodyStructure)
	default:
		added := newTextPart(section, part.MediaType(), part.Params["charset"], part.Encoding)
		added.byteCount, added.isNamed = int(part.Size), name != ""
		l.textParts = append(l.textParts, added)
	}
}

// isTransferEncoded is true of the encodings that hide the structure of a forwarded message from the server.
func isTransferEncoded(encoding string) bool {
	encoding = strings.ToLower(strings.TrimSpace(encoding))
	return encoding == "base64" || encoding == "quoted-printable"
}

func countPartBytes(parts []textPart) (byteCount int) {
	for _, part := range parts {
		byteCount += part.byteCount
	}
	return byteCount
}
