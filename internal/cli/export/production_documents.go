package export

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/content/microsoft"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	// maxMessageBytes bounds a message that is read into memory to separate its attachments.
	maxMessageBytes = 256 << 20
	// maxFamilyDepth bounds the nesting of attached messages.
	maxFamilyDepth = 10
	messageType    = "message/rfc822"
)

var (
	extensionPattern     = regexp.MustCompile(`^\.[a-z0-9]{1,10}$`)
	extensionByMediaType = map[string]string{
		messageType: ".eml", "message/global": ".eml", "text/plain": ".txt", "text/html": ".html", "text/calendar": ".ics",
		"image/png": ".png", "image/jpeg": ".jpg", "image/gif": ".gif", "application/pdf": ".pdf",
		"application/pgp-signature": ".asc", "application/pkcs7-signature": ".p7s", "message/delivery-status": ".txt",
	}
	// fieldsByColumn lists, for a column of the load file, the fields of which the first with a value fills it.
	fieldsByColumn = map[string][]string{
		"DATETIME": {"time"}, "FROM": {"from", "sender", "author"}, "TO": {"to", "recipients"},
		"CC": {"cc"}, "BCC": {"bcc"}, "SUBJECT": {"subject", "title"}, "MESSAGEID": {"message_id"}, "THREAD": {"thread"},
	}
)

// document is one line of a load file: a row of the export, or an attachment.
type document struct {
	name, mediaType string
	// content is nil for an original that is too large to be read. originalPath is relative to the load file, or empty.
	content      []byte
	originalPath string
	lacksNative  bool
	// message is set if content is a MIME message, extracted if it is one of Outlook, and fields if the document is a row.
	message   *email.Part
	extracted *extract.Result
	fields    *record.Record
	// parentOffset is the index in the family of the message to which the document is attached.
	parentOffset  int
	valueByColumn map[string]string
	exceptions    []string
	// attachmentNames holds the file name of each attachment, or else its media type.
	attachmentNames []string
}

// listDocuments returns the row of current, and then its attachments, each followed by its own.
func (p *producer) listDocuments(ctx context.Context, current *family) ([]*document, error) {
	decoder := new(jsonLineDecoder)
	if _, err := decoder.decode(current.rowText); err != nil {
		return nil, err
	}
	root := &document{fields: &decoder.fields, valueByColumn: readColumns(&decoder.fields)}
	switch item := current.item; {
	case item.OriginalError != "":
		root.lacksNative, root.exceptions = true, []string{"no native: " + item.OriginalError}
	case item.Original == nil:
		root.name, root.content = "row.json", current.rowText
	default:
		if err := p.loadOriginal(root, item.Original); err != nil {
			return nil, err
		}
	}
	return appendFamily(ctx, nil, root, 0)
}

func (p *producer) loadOriginal(root *document, original *File) (err error) {
	root.originalPath = path.Join(filepath.Base(p.OutputPath)+workSuffix, original.Name)
	root.name = originalNamePattern.ReplaceAllString(path.Base(original.Name), "")
	if original.ByteCount > extract.MaxFileBytes && (original.ByteCount > maxMessageBytes || !root.isMessage()) {
		root.exceptions = []string{extract.ReasonTooLarge.FormatPart(root.name)}
		return nil
	}
	root.content, err = p.root.ReadFile(root.originalPath)
	return err
}

func readColumns(fields *record.Record) map[string]string {
	valueByColumn := map[string]string{}
	for column, names := range fieldsByColumn {
		for _, name := range names {
			if value := joinScalars(fields.GetValue(name), "; "); value != "" {
				valueByColumn[column] = value
				break
			}
		}
	}
	if custodians := match.AppendCustodians(nil, fields.GetValue(query.CustodianField)); custodians != nil {
		valueByColumn["CUSTODIAN"] = strings.Join(custodians, "; ")
	}
	return valueByColumn
}

func joinScalars(value []byte, separator string) string {
	var texts []string
	for scalar := range record.IterateScalars(value) {
		texts = append(texts, record.FormatValue(scalar))
	}
	return strings.Join(texts, separator)
}

func (d *document) getExtension() string {
	mediaType, _, _ := strings.Cut(d.mediaType, ";")
	if extension := strings.ToLower(path.Ext(d.name)); extensionPattern.MatchString(extension) && mediaType != messageType {
		return extension
	}
	return cmp.Or(extensionByMediaType[mediaType], ".bin")
}

func (d *document) isMessage() bool { return d.getExtension() == ".eml" }

func appendFamily(ctx context.Context, documents []*document, added *document, depth int) (_ []*document, err error) {
	offset := len(documents)
	documents = append(documents, added)
	if added.content == nil || depth == maxFamilyDepth {
		return documents, nil
	}
	files, err := added.readMessage(ctx)
	for index := 0; index < len(files) && err == nil; index++ {
		file := files[index]
		attachment := &document{name: file.Name, mediaType: file.MediaType, content: file.Content, parentOffset: offset}
		added.attachmentNames = append(added.attachmentNames, cmp.Or(file.Name, file.MediaType))
		if attachment.content == nil {
			attachment.content = []byte{}
		}
		documents, err = appendFamily(ctx, documents, attachment, depth+1)
	}
	return documents, err
}

// readMessage returns the attachments of the document if it is a message.
func (d *document) readMessage(ctx context.Context) (files []email.AttachedFile, _ error) {
	if microsoft.IsTNEF(d.content) || d.getExtension() == ".msg" && microsoft.IsCompoundFile(d.content) {
		item, err := extract.ReadOutlookItem(ctx, d.getFile())
		if d.extracted = &item.Result; item.Message != nil {
			d.readHeader(item.Message)
		}
		for _, file := range item.Files {
			files = append(files, email.AttachedFile{Name: file.Name, Content: file.Content})
		}
		return files, err
	}
	if !d.isMessage() {
		return nil, nil
	}
	message := email.Parse(d.content)
	if len(message.Header) == 0 {
		return nil, nil
	}
	d.message = message
	d.readHeader(message)
	files, isComplete := message.ListAttachedFiles()
	if !isComplete {
		d.exceptions = append(d.exceptions, extract.ReasonTooManyParts.FormatPart("attachments"))
	}
	return files, nil
}

func (d *document) getFile() extract.File {
	return extract.File{Name: cmp.Or(d.name, "attachment"+d.getExtension()), MediaType: d.mediaType, Content: d.content}
}

// readHeader takes the columns from the header, which is whole, where the row may have been cut or is that of a file.
func (d *document) readHeader(message *email.Part) {
	if d.valueByColumn == nil {
		d.valueByColumn = map[string]string{}
	}
	for _, member := range message.ListHeaderMembers() {
		for column, names := range fieldsByColumn {
			if value := strings.Join(member.Values, "; "); member.Name == names[0] && value != "" {
				d.valueByColumn[column] = value
			}
		}
	}
	if date, hasDate := email.ParseDate(message.Header); hasDate {
		d.valueByColumn["DATETIME"] = date.UTC().Format(time.RFC3339)
	}
}

// extractText returns the whole text of the document without that of its attachments, and adds to its exceptions.
func (d *document) extractText(ctx context.Context) (string, error) {
	switch {
	case d.message != nil:
		return d.extractMessageText()
	case d.fields == nil || d.extracted != nil:
		return d.extractFileText(ctx)
	case d.content != nil && d.getExtension() != ".json" && d.originalPath != "":
		text, err := d.extractFileText(ctx)
		// A gateway may have read a scanned page.
		if rowText := joinScalars(d.fields.GetValue(email.FieldText), "\n"); len(d.exceptions) > 0 && len(rowText) > len(text) {
			text = rowText
		}
		return text, err
	}
	text := formatFields(d.fields)
	if string(d.fields.GetValue(truncatedField)) != "true" {
		return text, nil
	}
	if d.originalPath == "" || d.content == nil {
		d.exceptions = append(d.exceptions, "the text was cut at max_row_bytes")
		return text, nil
	}
	fileText, err := d.extractFileText(ctx)
	return text + "\n" + fileText, err
}

func (d *document) extractMessageText() (string, error) {
	content, err := d.message.ExtractWithHeader(nil)
	for _, part := range content.UnsearchableParts {
		isAttachment := func(name string) bool { return strings.HasPrefix(part, name+": ") }
		if !slices.ContainsFunc(d.attachmentNames, isAttachment) { // An attachment has exceptions of its own.
			d.exceptions = append(d.exceptions, part)
		}
	}
	texts := []string{content.Text}
	for _, link := range content.Links {
		texts = append(texts, link.Value)
	}
	return strings.Join(texts, "\n\n") + "\n", err
}

func (d *document) extractFileText(ctx context.Context) (_ string, err error) {
	name, result := d.getFile().Name, d.extracted
	if result == nil {
		result = new(extract.Result)
		*result, err = extract.New(nil).ReadFile(ctx, d.getFile())
	}
	d.exceptions = slices.Concat(d.exceptions, result.UnsearchableParts)
	var text strings.Builder
	for _, part := range result.Texts {
		if part.Name != name {
			fmt.Fprintf(&text, "[%s]\n", part.Name)
		}
		text.WriteString(part.Text + "\n")
	}
	return text.String(), err
}

// formatFields returns a line for each field of a row that has a value.
func formatFields(fields *record.Record) string {
	var text strings.Builder
	for _, member := range fields.Members {
		value := joinScalars(member.Value, "\n")
		if member.Value[0] == '{' || member.Value[0] == '[' && bytes.Contains(member.Value, []byte(`{"`)) {
			value = string(member.Value)
		}
		if value != "" {
			fmt.Fprintf(&text, "%s: %s\n", member.Name, value)
		}
	}
	return text.String()
}
