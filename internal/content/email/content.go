package email

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// The reasons in UnsearchableParts that several kinds of part share.
const (
	reasonEncrypted      = "encrypted"
	reasonTooDeep        = "nested too deeply"
	reasonTooLarge       = "too large"
	reasonTooManyParts   = "too many parts"
	reasonUnknownCharset = "unknown charset"
)

// maxPartCount bounds the memory of one message, in which a part may take a few bytes.
const maxPartCount = 10_000

// Content is what a person can read in a message, apart from its header.
type Content struct {
	// Text holds the text parts, with the messages that are forwarded inline.
	Text string
	// Alternatives holds the other readings of Text.
	Alternatives []reading.Alternative
	// Links holds the link targets and the alternative texts of images in the HTML parts of Text, and the text outside the parts.
	Links []reading.Text
	// AttachmentNames holds the file names of the parts, outside attachments. An attachment without a name has GetExtension of its type there.
	AttachmentNames []string
	Attachments     []Attachment
	// UnsearchableParts holds "NAME: REASON" for each part that was not read, or not all of it.
	UnsearchableParts []string
	// EnclosedParties holds the people in the headers of enclosed messages. Only ExtractWithHeader sets it.
	EnclosedParties People
}

// Attachment is the text of an attached file, or of a file inside one.
type Attachment struct {
	// Name is a path such as "forwarded.eml/figures.zip/q1.xlsx". A part without a name has its media type there.
	Name, Text string
	// Alternatives holds the other readings of Text.
	Alternatives []reading.Alternative
}

// GetReadings returns the text with its alternatives.
func (a Attachment) GetReadings() reading.Text {
	return reading.Text{Value: a.Text, Alternatives: a.Alternatives}
}

// FileReader returns the texts and the unsearchable parts of an attached file that is not mail. Their names start
// with name. mediaType may have parameters. An error fails the extraction, so it stands only for a cause outside the
// file, such as a timeout.
type FileReader func(name, mediaType string, content []byte) (texts []Attachment, unsearchableParts []string, err error)

// Extract returns the content of a message. With a nil readFile it reads no part of RoleAttachment.
func (p *Part) Extract(readFile FileReader) (Content, error) {
	return (&extractor{readFile: readFile, readsImages: p.ReadsImages, budget: p.newBudget()}).extractContent(p)
}

func (e *extractor) extractContent(message *Part) (Content, error) {
	var body textCollector
	e.addPart(message, &body, 0)
	text := reading.Join(body.texts, "\n\n")
	if e.budget.IsExhausted() {
		text, body.links = text.WithUnlisted(), append(body.links, reading.Text{}.WithUnlisted())
	}
	e.content.Text, e.content.Alternatives, e.content.Links = text.Value, text.Alternatives, body.links
	return e.content, cmp.Or(e.err, e.budget.Err())
}

func (p *Part) newBudget() *reading.Budget { return reading.NewBudget(p.Account, p.countBytes()) }

// ExtractWithHeader is Extract for a message that is itself a file: Text starts with the main header fields, and
// includes what lies outside the parts.
func (p *Part) ExtractWithHeader(readFile FileReader) (Content, error) {
	e := extractor{readFile: readFile, isFile: true, readsImages: p.ReadsImages, budget: p.newBudget()}
	return e.extractContent(&Part{MediaType: "message/rfc822", Children: []*Part{p}})
}

// Render returns the text and the links of a part that is text, and the reasons why some of it is unsearchable. The result
// is incomplete after an error of Account.
func (p *Part) Render() (text reading.Text, links []reading.Text, reasons []string) {
	p.budget = p.newBudget()
	if text, links, reasons = p.renderContent(p.decodeBody()); p.budget.IsExhausted() {
		text = text.WithUnlisted()
	}
	return text, links, reasons
}

func (p *Part) renderContent(content []byte) (text reading.Text, links []reading.Text, reasons []string) {
	text, links, isCharsetKnown := p.renderText(content)
	if !isCharsetKnown {
		reasons = append(reasons, reasonUnknownCharset)
	}
	if reason := findEmbeddedReason(text.Value); reason != "" {
		reasons = append(reasons, reason)
	} else if !p.hasKnownEncoding() {
		reasons = append(reasons, "unsupported format")
	}
	return text, links, reasons
}

type extractor struct {
	readFile  FileReader
	content   Content
	budget    *reading.Budget
	partCount int
	err       error
	// isFile is true for ExtractWithHeader.
	isFile bool
	// readsImages is Part.ReadsImages of the message.
	readsImages bool
}

// textCollector receives the text of the body, or of one attachment.
type textCollector struct {
	// path is empty for the body. For an attachment it ends in a slash.
	path         string
	texts, links []reading.Text
	// startsAlternative is true if the next text repeats the one before it in another form.
	startsAlternative bool
}

func (c *textCollector) addText(text reading.Text) {
	if text = text.TrimSpace(); text.Value != "" {
		if c.startsAlternative {
			text, c.startsAlternative = text.WithBoundary(), false
		}
		c.texts = append(c.texts, text)
	}
}

// addHTML leaves out an HTML part whose words occur in the part before it in the same sequence. Any other part may
// hold a word or a phrase that its alternative lacks.
func (c *textCollector) addHTML(text reading.Text) {
	joinWords := func(text reading.Text) string { return " " + strings.Join(match.SplitWords(text.Value), " ") + " " }
	if len(c.texts) == 0 || len(text.Alternatives) > 0 || !strings.Contains(joinWords(c.texts[len(c.texts)-1]), joinWords(text)) {
		c.addText(text)
	}
}

func (e *extractor) addUnsearchable(name, reason string) {
	if reason != "" {
		e.content.UnsearchableParts = append(e.content.UnsearchableParts, name+": "+reason)
	}
}

func (e *extractor) addPart(part *Part, collector *textCollector, depth int) {
	fileName := part.GetFileName()
	name := collector.path + cmp.Or(fileName, part.MediaType)
	e.partCount++
	if e.partCount == maxPartCount+1 {
		e.addUnsearchable(name, reasonTooManyParts)
	}
	if e.partCount > maxPartCount || e.err != nil || depth > 0 && e.budget.Err() != nil {
		return
	}
	if part.budget = e.budget; part.hasOmittedField {
		e.addUnsearchable(collector.path+"header", reasonTooLarge)
		e.budget.Exhaust()
	}
	e.addFileName(part, fileName, collector)
	// Content-Type may give another name than Content-Disposition.
	if typeName := (&Part{Parameters: part.Parameters}).GetFileName(); typeName != "" && typeName != fileName {
		collector.links = append(collector.links, reading.Text{Value: typeName})
	}
	if part.hasUnknownHeaderCharset() {
		e.addUnsearchable(collector.path+"header", reasonUnknownCharset)
	}
	var nonFieldLines, undisplayedValues []byte
	if depth > 0 || !HasOnlyFields(part.rawHeader) {
		nonFieldLines, undisplayedValues = classifyHeaderLines(part.rawHeader)
	}
	part, leading := part.recoverBody(nonFieldLines)
	if leading != nil {
		e.addUndisplayedPart(leading, collector, depth)
	}
	switch role := part.SelectRole(e.readsImages); {
	case role == RoleUnread:
		e.addUnsearchable(name, part.getUnreadReason())
	case depth > maxNestingDepth:
		e.addUnsearchable(name, reasonTooDeep)
	case role == RoleBody:
		e.addContent(part, name, collector, depth)
	case e.readFile != nil:
		e.addAttachment(part, name, depth)
	}
	// The fields of the outermost header are members of the row.
	if depth > 0 || len(nonFieldLines) > 0 {
		e.addUndisplayedValues(undisplayedValues, collector, depth)
	} else {
		collector.links = append(collector.links, part.listInformationalTexts()...)
	}
	collector.links = append(collector.links, part.listDOSHeaderReadings()...)
}

func (e *extractor) addFileName(part *Part, fileName string, collector *textCollector) {
	switch {
	case fileName == "" && collector.path == "" && !e.isFile && part.isAttached():
		e.content.AttachmentNames = append(e.content.AttachmentNames, GetExtension(part.MediaType))
	case fileName == "" || part.IsMultipart():
	case collector.path == "":
		e.content.AttachmentNames = append(e.content.AttachmentNames, fileName)
	default:
		collector.addText(reading.Text{Value: fileName})
	}
}

// isAttached reports whether a mail client lists the part as an attachment even if it has no name.
func (p *Part) isAttached() bool {
	role := p.GetRole()
	return role != RoleBody && (role == RoleAttachment || p.Disposition == "attachment") && !strings.HasSuffix(p.MediaType, "-signature")
}

func (e *extractor) addAttachment(part *Part, name string, depth int) {
	if strings.HasPrefix(part.MediaType, "message/") {
		index := len(e.content.Attachments)
		collector := textCollector{path: name + "/"}
		e.addContent(part, name, &collector, depth)
		text := reading.Join(append(collector.texts, collector.links...), "\n\n")
		if e.budget.IsExhausted() {
			text = text.WithUnlisted()
		}
		if text.Value != "" || e.budget.IsExhausted() {
			e.content.Attachments = slices.Insert(e.content.Attachments, index, Attachment{name, text.Value, text.Alternatives})
		}
		return
	}
	if part.IsCut {
		e.addUnsearchable(name, reasonTooLarge)
		return
	}
	if !part.hasKnownEncoding() {
		e.addUnsearchable(name, "unsupported format")
	}
	content := part.decodeBody()
	if part.isDecodedInPart {
		e.addUnlistedAttachment(name)
	}
	if !part.isDetachedSignature(content) {
		e.addFile(name, part.formatMediaType(), content)
	}
}

// addUnlistedAttachment stands for the files that the budget has left unread in the part called name.
func (e *extractor) addUnlistedAttachment(name string) {
	if e.readFile != nil {
		e.content.Attachments = append(e.content.Attachments, Attachment{Name: name, Alternatives: []reading.Alternative{reading.Unlisted()}})
	}
}

// enterContainer reports whether the budget allows for part and its decoded body to stay in memory while the parts in it are read.
func (e *extractor) enterContainer(part *Part, name string) bool {
	// entryBytes is the memory of an entry of a map. A part with at most maxFreeBytes is read even after the budget has ended.
	const entryBytes, maxFreeBytes = 128, 16 << 10
	byteCount := entryBytes * (len(part.Header) + len(part.Parameters) + len(part.DispositionParameters))
	if part.Children == nil && part.isEncoded() {
		byteCount += len(part.Body)
	}
	if byteCount <= maxFreeBytes || e.budget.Hold(byteCount) {
		return true
	}
	e.addUnsearchable(name, reasonTooDeep)
	e.addUnlistedAttachment(name)
	return false
}

// addContent adds a part that is text, or that encloses other parts.
func (e *extractor) addContent(part *Part, name string, collector *textCollector, depth int) {
	if part.IsCut {
		e.addUnsearchable(name, reasonTooLarge)
	}
	children := part.Children
	var preamble, epilogue []byte
	var rawChildren [][]byte
	switch {
	case children != nil:
	case (part.IsMultipart() || part.IsMessage() || part.isOpaqueSMIME()) && !e.enterContainer(part, name):
		return
	case part.IsMultipart():
		preamble, rawChildren, epilogue = part.splitBody()
		// If the boundary never occurs, the body is all there is to search.
		if rawChildren == nil {
			preamble, rawChildren, epilogue = (&Part{MediaType: part.MediaType, Parameters: part.Parameters, Body: part.decodeBody()}).splitBody()
		}
	case part.IsMessage():
		children = []*Part{Parse(part.decodeBody())}
	case part.isOpaqueSMIME():
		e.addSignedContent(part, name, collector, depth)
		return
	}
	if part.isDecodedInPart {
		e.addUnlistedAttachment(name)
	}
	if children == nil && rawChildren == nil {
		e.addText(part, name, collector)
		return
	}
	// Only one of these is parsed at a time, since a header takes far more memory as a map.
	addChild := e.newChildAdder(part, collector, depth+1)
	for _, raw := range rawChildren {
		addChild(part.parseChild(raw))
	}
	for _, child := range children {
		if part.IsMessage() {
			collector.addText(reading.Text{Value: child.formatForwardedHeader()})
		}
		if part.IsMessage() && e.isFile && depth > 0 {
			e.content.EnclosedParties.Add(child.ListAllParties(""))
		}
		addChild(child)
	}
	e.addUndisplayed(preamble, collector, depth)
	e.addUndisplayed(epilogue, collector, depth)
}

// newChildAdder returns addPart for the children of parent. It puts a boundary between the texts of a multipart/alternative.
func (e *extractor) newChildAdder(parent *Part, collector *textCollector, depth int) func(child *Part) {
	textCount := len(collector.texts)
	return func(child *Part) {
		if parent.MediaType == "multipart/alternative" && len(collector.texts) > textCount {
			collector.startsAlternative = true
			defer func() { collector.startsAlternative = false }()
		}
		e.addPart(child, collector, depth)
	}
}

// addSignedContent adds a signed message, or a signed file such as contract.pdf.p7m, which has the same media type.
func (e *extractor) addSignedContent(part *Part, name string, collector *textCollector, depth int) {
	content, reason := ReadSignedContent(part.decodeBody())
	e.addUnsearchable(name, reason)
	signed := Parse(content)
	if fileName := part.GetFileName(); signed.Header.Get("Content-Type") != "" || fileName == "" || strings.EqualFold(fileName, "smime.p7m") {
		e.addPart(signed, collector, depth+1)
	} else {
		e.addFile(name, "", content)
	}
}

// addText adds a part of the body. Its content decides whether it is also, or only, a file.
func (e *extractor) addText(part *Part, name string, collector *textCollector) {
	content := part.decodeBody()
	if hasFileSignature(content) {
		if !part.IsCut {
			e.addFile(name, "", content)
		}
		return
	}
	text, links, reasons := part.renderContent(content)
	for _, reason := range reasons {
		e.addUnsearchable(name, reason)
	}
	collector.links = append(collector.links, links...)
	if part.MediaType == "text/html" {
		collector.addHTML(text)
	} else {
		collector.addText(text)
	}
	if e.readFile != nil && part.mayHoldEncodedText(content, text.Value) {
		e.addFile(name, part.formatMediaType(), content, text.Value, reading.Join(links, "\n").Value)
	}
}

// ForwardedFieldNames lists the header fields of an enclosed message that belong to the text.
var ForwardedFieldNames = []string{"From", "To", "Cc", "Bcc", "Sender", "Reply-To", "Date", "Subject"}

func (p *Part) formatForwardedHeader() string {
	var lines []string
	for _, name := range ForwardedFieldNames {
		for _, value := range p.Header.Values(name) {
			lines = append(lines, name+": "+p.decodeText(value))
		}
	}
	return strings.Join(lines, "\n")
}
