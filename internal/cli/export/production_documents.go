package export

import (
	"cmp"
	"context"
	"io"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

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
	// messageSniffBytes suffices for extract.IsMIMEMessage.
	messageSniffBytes              = 1 << 20
	messageType, globalMessageType = "message/rfc822", "message/global"
)

var (
	extensionPattern = regexp.MustCompile(`^\.[a-z0-9]{1,10}$`)
	// fieldsByColumn lists, for a column of the load file, the fields of which the first with a value fills it.
	fieldsByColumn = map[string][]string{
		"DATETIME": {"time"}, "FROM": {"from", "from_name", "sender", "author"}, "TO": {"to", "to_name", "recipients"},
		"CC": {"cc", "cc_name"}, "BCC": {"bcc", "bcc_name"}, "SUBJECT": {"subject", "title"}, "MESSAGEID": {"message_id"}, "THREAD": {"thread"},
	}
)

// document is one line of a load file: a row of the export, or an attachment.
type document struct {
	name, mediaType string
	// content is nil for an original that is too large to be read. originalPath is relative to the load file, or empty.
	content      []byte
	originalPath string
	lacksNative  bool
	// isMessage is true if the extractor has read content as one message.
	isMessage bool
	// dates holds those that content states.
	dates []time.Time
	// parentOffset is the index in the family of the message to which the document is attached.
	parentOffset  int
	valueByColumn map[string]string
	// text lacks that of the attachments which are documents of their own.
	text       string
	exceptions []string
}

// listDocuments returns the row of current, and then its attachments, each followed by its own.
func (p *producer) listDocuments(ctx context.Context, current *family) ([]*document, error) {
	decoder := new(jsonLineDecoder)
	if _, err := decoder.decode(current.rowText); err != nil {
		return nil, err
	}
	item, fields := &current.item, &decoder.fields
	root := &document{valueByColumn: readColumns(fields)}
	documents := []*document{root}
	switch {
	case item.OriginalError != "":
		root.lacksNative, root.exceptions = true, []string{"no native: " + item.OriginalError}
	case item.Original == nil:
		root.name, root.content = "row.json", current.rowText
	default:
		err := p.loadOriginal(root, item, fields)
		if err == nil {
			documents, err = appendFamily(ctx, nil, root, 0)
		}
		if err != nil {
			return nil, err
		}
		// A lookup by id gives the time of the upload.
		if date, isFound := p.Selection.findReviewedDate(item, root.dates); isFound && !root.isMessage {
			root.valueByColumn["DATETIME"] = date
		}
	}
	return documents, p.addRowContent(ctx, current, fields, documents)
}

func (p *producer) loadOriginal(root *document, item *Item, fields *record.Record) error {
	root.originalPath = path.Join(filepath.Base(p.OutputPath)+workSuffix, item.Original.Name)
	root.name = originalNamePattern.ReplaceAllString(path.Base(item.Original.Name), "")
	if readObjectVersion(item.ID, fields.GetValue) != nil { // The name of a download is sanitized.
		root.name = cmp.Or(record.FormatValue(fields.GetValue("name")), root.name)
	}
	original, err := p.root.Open(root.originalPath)
	if err != nil {
		return err
	}
	defer original.Close()
	if byteCount := item.Original.ByteCount; byteCount > extract.MaxFileBytes {
		start, err := io.ReadAll(io.LimitReader(original, messageSniffBytes))
		if err != nil || byteCount > maxMessageBytes || !extract.IsMIMEMessage(extract.File{Name: root.name, Content: start}) {
			root.exceptions = []string{extract.ReasonTooLarge.FormatPart(root.name)}
			return err
		}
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
	extension := strings.ToLower(path.Ext(d.name))
	isValid := extensionPattern.MatchString(extension)
	switch {
	case mediaType == messageType || mediaType == globalMessageType:
		return ".eml"
	case !d.isMessage && !isValid:
		return email.GetExtension(mediaType)
	case !d.isMessage || isValid && strings.ContainsFunc(extension, unicode.IsLetter):
		return extension
	case microsoft.IsCompoundFile(d.content):
		return ".msg"
	case microsoft.IsTNEF(d.content):
		return ".dat"
	default:
		return ".eml"
	}
}

// appendFamily reads added with the extractor of the search, and appends it and its attachments.
func appendFamily(ctx context.Context, documents []*document, added *document, depth int) ([]*document, error) {
	offset := len(documents)
	documents = append(documents, added)
	if added.content == nil {
		return documents, nil
	}
	file := extract.File{Name: cmp.Or(added.name, "attachment"+added.getExtension()), MediaType: added.mediaType, Content: added.content}
	extracted, err := readDocument(ctx, file, depth < maxFamilyDepth)
	if err != nil {
		return nil, err
	}
	if added.isMessage = extracted.Message != nil; added.isMessage {
		added.readHeader(extracted.Message)
	}
	added.dates = extracted.Dates
	parts := extracted.UnsearchableParts
	for _, attached := range extracted.Files {
		attachment := &document{name: attached.Name, mediaType: attached.MediaType, content: attached.Content, parentOffset: offset}
		if attachment.content == nil {
			attachment.content = []byte{}
		}
		start := len(documents)
		if documents, err = appendFamily(ctx, documents, attachment, depth+1); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(documents[start:], (*document).hasExceptions) { // Otherwise only its message shows the fault.
			mediaType, _, _ := strings.Cut(attached.MediaType, ";")
			prefix := file.Name + "/" + cmp.Or(attached.Name, mediaType)
			parts = slices.DeleteFunc(parts, func(part string) bool {
				return strings.HasPrefix(part, prefix+": ") || strings.HasPrefix(part, prefix+"/")
			})
		}
	}
	added.addExceptions(parts...)
	added.setText(file.Name, extracted.Texts)
	return documents, nil
}

func readDocument(ctx context.Context, file extract.File, separatesAttachments bool) (*extract.Document, error) {
	if separatesAttachments {
		return extract.ReadDocument(ctx, file)
	}
	result, err := extract.New(nil).ReadFile(ctx, file)
	return &extract.Document{Result: result}, err
}

func (d *document) hasExceptions() bool { return len(d.exceptions) > 0 }

func (d *document) addExceptions(exceptions ...string) {
	for _, exception := range exceptions {
		if !slices.Contains(d.exceptions, exception) {
			d.exceptions = append(d.exceptions, exception)
		}
	}
}

// readHeader takes the columns from the header, which is whole, where the row may have been cut or is that of a file.
func (d *document) readHeader(message *email.Part) {
	if d.valueByColumn == nil {
		d.valueByColumn = map[string]string{}
	}
	valuesByField := map[string][]string{}
	for _, member := range message.ListHeaderMembers() {
		valuesByField[member.Name] = member.Values
	}
	for _, field := range email.AddressFields {
		valuesByField[field.Member] = message.ListParties(field.HeaderName)
	}
	for column, names := range fieldsByColumn {
		if value := strings.Join(valuesByField[names[0]], "; "); value != "" {
			d.valueByColumn[column] = value
		}
	}
	if date, hasDate := email.ParseDate(message.Header); hasDate {
		d.valueByColumn["DATETIME"] = date.UTC().Format(time.RFC3339)
	}
}
