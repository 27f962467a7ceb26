package imap

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/content/email"
)

const (
	// maxStructureDepth exceeds the depth that package email reads.
	maxStructureDepth = 64
	// maxSectionCount is the number of parts that package email reads.
	maxSectionCount = 10_000
	// sectionsPerCommand keeps a FETCH below 8,000 bytes.
	sectionsPerCommand = 20
	// unknownPartBytes stands for the size of a part that the server does not report.
	unknownPartBytes = 8 << 20
)

// section is a part of a large message that must be fetched.
type section struct {
	// name is the key in message.sections.
	name string
	part *email.Part
	// byteCount is the size that the server reports, which may be an estimate. maxBytes is the most to fetch.
	byteCount, maxBytes int
	isAttachment        bool
}

func (s section) isHeader() bool { return strings.HasSuffix(s.name, headerSection) }

func (s section) isPartHeader() bool { return strings.HasSuffix(s.name, mimeSuffix) }

// scope describes the parts that enclose a part.
type scope struct {
	depth        int
	isAttachment bool
}

// planWholeBody returns the section with all of the body of root, and reports whether that fits the two budgets. Package email
// then finds the parts, since a server describes those of a malformed message differently, or omits them.
func planWholeBody(root *email.Part, structure wire.Value, maxTextBytes, maxAttachmentBytes int) (whole section, fits bool) {
	textBytes, totalBytes := countLeafBytes(structure, 0)
	// smallMessageBytes is for the boundaries and the headers of the parts.
	whole = section{name: textSection, part: root, byteCount: totalBytes, maxBytes: maxTextBytes + maxAttachmentBytes + smallMessageBytes}
	return whole, textBytes <= maxTextBytes && totalBytes-textBytes <= maxAttachmentBytes
}

// countLeafBytes returns the sizes that the server reports for the parts of RoleBody, and for all parts.
func countLeafBytes(structure wire.Value, depth int) (textBytes, totalBytes int) {
	if depth > maxStructureDepth {
		return 0, 0
	}
	part, children, byteCount := parseStructure(structure)
	if len(children) == 0 && !part.IsMultipart() {
		textBytes, totalBytes = byteCount, byteCount
	}
	for _, child := range children {
		childTextBytes, childTotalBytes := countLeafBytes(child, depth+1)
		textBytes += childTextBytes
		totalBytes += childTotalBytes
	}
	if part.GetRole() != email.RoleBody {
		return 0, totalBytes
	}
	return textBytes, totalBytes
}

// sectionPlanner builds a message from its BODYSTRUCTURE, and lists the sections that its row needs.
type sectionPlanner struct {
	readsAttachments, readsImages bool
	fetched                       map[string][]byte
	sections                      []section
	defaultEncoded                []section
}

// buildMessage returns the body of a message. prefix is the message's own section with a dot, or "".
func (p *sectionPlanner) buildMessage(structure wire.Value, prefix string, enclosing scope) *email.Part {
	if structure.GetElement(0).IsList {
		return p.buildPart(structure, prefix+textSection, prefix, enclosing)
	}
	return p.buildPart(structure, prefix+"1", prefix+"1.", enclosing)
}

// buildPart returns the part whose body is the section called name. The names of its children start with childPrefix.
func (p *sectionPlanner) buildPart(structure wire.Value, name, childPrefix string, enclosing scope) *email.Part {
	part, children, byteCount := parseStructure(structure)
	role := part.SelectRole(p.readsImages)
	inner := scope{depth: enclosing.depth + 1, isAttachment: enclosing.isAttachment || role == email.RoleAttachment}
	if role == email.RoleUnread || (inner.isAttachment && !p.readsAttachments) || inner.depth > maxStructureDepth {
		return part
	}
	switch body := p.fetched[name]; {
	case body != nil && len(body) <= smallMessageBytes:
		part.Body = body
	case len(children) == 0:
		p.sections = append(p.sections, section{name: name, part: part, byteCount: byteCount, isAttachment: inner.isAttachment})
	case part.IsMessage():
		// Only its header and its own parts are fetched, because it may have large attachments.
		part.Children = []*email.Part{p.buildMessage(children[0], childPrefix, inner)}
		p.sections = append(p.sections, section{name: childPrefix + headerSection, part: part.Children[0]})
	default:
		for index, child := range children {
			childName := childPrefix + strconv.Itoa(index+1)
			part.Children = append(part.Children, p.buildPart(child, childName, childName+".", inner))
			if built := part.Children[index]; built.TransferEncoding == "7bit" {
				p.defaultEncoded = append(p.defaultEncoded, section{name: childName, part: built})
			}
		}
	}
	return part
}

// parseStructure reads one node of a BODYSTRUCTURE (RFC 9051, section 7.5.2). Servers differ in which types they
// describe as messages, so it goes by the shape of the elements and not by the type.
func parseStructure(structure wire.Value) (part *email.Part, children []wire.Value, byteCount int) {
	getText := func(index int) string { return strings.ToLower(structure.GetElement(index).String()) }
	var extensionIndex int
	if childCount := slices.IndexFunc(structure.List, func(element wire.Value) bool { return !element.IsList }); childCount > 0 {
		part = &email.Part{MediaType: "multipart/" + getText(childCount), Parameters: parseParameters(structure.GetElement(childCount + 1))}
		children = structure.List[:childCount]
		extensionIndex = childCount + 2
		// A server reports one empty part in a multipart whose boundary never occurs.
		if first := children[0]; childCount == 1 && !first.GetElement(0).IsList && first.GetElement(6).ParseNumber() == 0 {
			children = nil
			byteCount = unknownPartBytes
		}
	} else {
		part = &email.Part{MediaType: getText(0) + "/" + getText(1), Parameters: parseParameters(structure.GetElement(2)), TransferEncoding: getText(5)}
		byteCount = int(structure.GetElement(6).ParseNumber())
		extensionIndex = 8
		if structure.GetElement(7).IsList && structure.GetElement(8).IsList {
			// These encodings hide the structure of the enclosed message from the server.
			extensionIndex = 10
			if part.TransferEncoding != "base64" && part.TransferEncoding != "quoted-printable" {
				children = structure.List[8:9]
			}
		}
	}
	for _, element := range structure.List[min(extensionIndex, len(structure.List)):] {
		if len(element.List) == 2 && (element.List[1].IsList || element.List[1].Bytes == nil) {
			part.Disposition, part.DispositionParameters = strings.ToLower(element.List[0].String()), parseParameters(element.List[1])
			break
		}
	}
	return part, children, byteCount
}

// setHeader completes a message that was built from its structure. Dovecot omits the transfer encoding of a message
// that has neither MIME-Version nor Content-Type.
func setHeader(part *email.Part, header email.Header) {
	part.Header, part.TransferEncoding = header, cmp.Or(header.Get("Content-Transfer-Encoding"), part.TransferEncoding)
}

func parseParameters(list wire.Value) map[string]string {
	parameters := map[string]string{}
	for index := 0; index < len(list.List); index += 2 {
		parameters[strings.ToLower(list.List[index].String())] = list.GetElement(index + 1).String()
	}
	return parameters
}

// selectSections divides the two budgets among the sections, the smallest first, so that a huge part displaces no other.
// A text that does not fit is fetched in part, and an attachment not at all.
func (p *sectionPlanner) selectSections(textBytes, attachmentBytes int) (selected []section) {
	slices.SortStableFunc(p.sections, func(a, b section) int { return a.byteCount - b.byteCount })
	for _, current := range p.sections {
		remainingBytes := &textBytes
		if current.isAttachment {
			remainingBytes = &attachmentBytes
		}
		if len(selected) == maxSectionCount || (!current.isHeader() && *remainingBytes == 0) || (current.isAttachment && current.byteCount > *remainingBytes) {
			current.part.IsCut = true
			continue
		}
		current.maxBytes, current.byteCount = *remainingBytes, min(current.byteCount, *remainingBytes)
		*remainingBytes -= current.byteCount
		selected = append(selected, current)
	}
	return selected
}

func countBytes(sections []section) (byteCount int) {
	for _, current := range sections {
		byteCount += current.byteCount
	}
	return byteCount
}

// listSectionCommands returns the commands that fetch sections of the message with uid.
func listSectionCommands(uid uint32, sections []section) (commands []*wire.Command) {
	for chunk := range slices.Chunk(sections, sectionsPerCommand) {
		commands = append(commands, newFetchCommand(wire.NewSet([]uint32{uid}).String(), formatSectionItems(chunk)))
	}
	return commands
}

func formatSectionItems(sections []section) string {
	items := make([]string, len(sections))
	for index, current := range sections {
		// One more byte shows whether the part goes on.
		items[index] = formatSectionItem(current.name, min(current.maxBytes+1, wire.MaxLiteralBytes))
		if current.isHeader() {
			items[index] = formatHeaderItem(strings.TrimSuffix(current.name, headerSection), rowFieldNames)
		}
	}
	return strings.Join(items, " ")
}

// hasSections reports whether the server has answered for each of sections, with NIL for none but an empty one.
func (f *fetchedItems) hasSections(sections []section) bool {
	return !slices.ContainsFunc(sections, func(current section) bool {
		content, isPresent := f.sections[current.name]
		return !isPresent || (content == nil && current.byteCount > 0)
	})
}

// fillParts stores the content of sections in their parts.
func (f *fetchedItems) fillParts(sections []section) {
	for _, current := range sections {
		content := f.sections[current.name]
		if current.isHeader() {
			header, _ := email.ParseHeader(content)
			setHeader(current.part, header)
			continue
		}
		if current.isPartHeader() {
			header, _ := email.ParseHeader(content)
			current.part.TransferEncoding = email.NewPart(header, nil).TransferEncoding
			continue
		}
		current.part.Body = content[:min(len(content), current.maxBytes+1)]
		current.part.IsCut = len(content) > current.maxBytes || len(content) == wire.MaxLiteralBytes
	}
}
