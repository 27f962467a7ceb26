package extract

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

// Document is a file from which, if it is one message, the attached files are separated.
type Document struct {
	// Result has all that ReadFile returns, except what ReadFile also returns for one of Files. It has the messages that are
	// embedded in an Outlook item, and the files that are encoded in a body.
	Result
	// Message has the header. It is nil if the file is not one message.
	Message *email.Part
	Files   []File

	name string
}

// ReadDocument is ReadFile for a caller that treats each attached file as a document of its own. A MIME message may exceed MaxFileBytes.
func ReadDocument(ctx context.Context, file File) (_ *Document, err error) {
	extractor := New(nil)
	extractor.document = &Document{name: file.Name}
	extractor.document.Result, err = extractor.readWithLock(ctx, file, lockUnitCount)
	return extractor.document, err
}

// IsMIMEMessage reports whether file is mail that ReadDocument reads at any size. The first 256 KiB and one byte of its content suffice.
func IsMIMEMessage(file File) bool { return isMail(file) }

// readRootFile fills the outermost part.
func (x *extraction) readRootFile(file File) error {
	if x.extractor.document == nil || len(file.Content) <= MaxFileBytes || !isMail(file) {
		return x.readFile(file)
	}
	x.remainingDecodedBytes += len(file.Content)
	return x.readMail(file)
}

// takeFile reports whether it has taken a file that is attached to the Outlook item in the part partName. d may be nil.
func (d *Document) takeFile(partName, name string, content []byte) bool {
	if d == nil || partName != d.name || d.Message == nil {
		return false
	}
	d.Files = append(d.Files, File{Name: name, Content: slices.Clone(content)})
	return true
}

// isRootMessage reports whether the message in the part partName is the document itself. d may be nil.
func (d *Document) isRootMessage(partName string) bool {
	return d != nil && partName == d.name && d.Message == nil
}

// separateMessage sets Message and Files, and returns the content of message that is in none of Files.
func (d *Document) separateMessage(ctx context.Context, message *email.Part) (email.Content, error) {
	d.Message = message
	files, isComplete := message.ListAttachedFiles()
	isEnclosedMessage, contentsByByteCount := map[string]bool{}, map[int][][]byte{}
	for _, file := range files {
		d.Files = append(d.Files, File(file))
		contentsByByteCount[len(file.Content)] = append(contentsByByteCount[len(file.Content)], file.Content)
		if mediaType, _, _ := strings.Cut(file.MediaType, ";"); strings.HasPrefix(mediaType, "message/") {
			isEnclosedMessage[cmp.Or(file.Name, mediaType)] = true
		}
	}
	isInEnclosedMessage := func(name string) bool {
		for end := len(name); end > 0; end = strings.LastIndexByte(name[:end], '/') {
			if isEnclosedMessage[name[:end]] {
				return true
			}
		}
		return false
	}
	content, err := message.ExtractWithHeader(func(name, mediaType string, body []byte) ([]email.Attachment, []string, error) {
		isListed := slices.ContainsFunc(contentsByByteCount[len(body)], func(listed []byte) bool { return bytes.Equal(listed, body) })
		if isListed || isInEnclosedMessage(name) {
			return nil, nil, nil
		}
		result, err := New(nil).ReadFile(ctx, File{name, mediaType, body})
		return result.Texts, result.UnsearchableParts, err
	})
	content.Attachments = slices.DeleteFunc(content.Attachments, func(text email.Attachment) bool { return isInEnclosedMessage(text.Name) })
	if !isComplete {
		content.UnsearchableParts = append(content.UnsearchableParts, ReasonTooManyParts.FormatPart("attachments"))
	}
	return content, err
}
