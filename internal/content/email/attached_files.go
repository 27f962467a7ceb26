package email

import "strings"

// AttachedFile is a part of a message that can be saved as a file. Name is empty if the part has none.
type AttachedFile struct {
	Name, MediaType string
	Content         []byte
}

// ListAttachedFiles returns the named parts of a message, and those that are not text, in their order. An enclosed message is
// one file. isComplete is false if the parts exceed the limits on their number or their nesting.
func (p *Part) ListAttachedFiles() (files []AttachedFile, isComplete bool) {
	lister := fileLister{isComplete: true}
	lister.addPart(p, 0)
	return lister.files, lister.isComplete
}

type fileLister struct {
	files      []AttachedFile
	partCount  int
	isComplete bool
}

func (l *fileLister) addPart(part *Part, depth int) {
	if l.partCount++; l.partCount > maxPartCount || depth > maxNestingDepth {
		l.isComplete = false
		return
	}
	nonFieldLines, _ := classifyHeaderLines(part.rawHeader)
	part, _ = part.recoverBody(nonFieldLines)
	if children := part.listEnclosedParts(); children != nil {
		for _, child := range children {
			l.addPart(child, depth+1)
		}
		return
	}
	name, content := part.GetFileName(), part.decodeBody()
	isText := part.GetRole() == RoleBody && (strings.HasPrefix(part.MediaType, "text/") || part.IsMultipart())
	if name != "" || !isText || hasFileSignature(content) {
		l.files = append(l.files, AttachedFile{Name: name, MediaType: part.formatMediaType(), Content: content})
	}
}

// listEnclosedParts returns the parts of a multipart, the content of a signed message, or nil.
func (p *Part) listEnclosedParts() []*Part {
	switch {
	case p.IsMultipart():
		if children := p.splitMultipart(maxPartCount + 1); children != nil {
			return children
		}
		return (&Part{MediaType: p.MediaType, Parameters: p.Parameters, Body: p.decodeBody()}).splitMultipart(maxPartCount + 1)
	case p.isOpaqueSMIME():
		content, _ := ReadSignedContent(p.decodeBody())
		if signed := Parse(content); signed.Header.Get("Content-Type") != "" {
			return []*Part{signed}
		}
	}
	return nil
}
