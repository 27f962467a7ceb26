package extract

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/email"
)

// maxHeaderBytes bounds the header of a message.
const maxHeaderBytes = 256 << 10

var (
	// getSeparatorPattern matches the line before a message of an mbox file, and the start of its first field.
	getSeparatorPattern      = compileLazily(`^From( .*)?\r?\n>?[!-9;-~]+:`)
	getDatedSeparatorPattern = compileLazily(`^From \S+ .*\d\d:\d\d`)
	// getMessageStartPattern matches a line and then header fields, of which one is usual in mail.
	getMessageStartPattern = compileLazily(`(?i)^.*\n(([!-9;-~]+:|[ \t]).*\n)*(from|subject|date|received|return-path|message-id|mime-version|content-type|x-[\w-]+):`)
)

// startsWithSeparator reports whether content starts with the line before a message of an mbox file. Some programs
// write no sender or date there, and a sentence of a body may also start with "From".
func startsWithSeparator(content []byte) bool {
	const maxSeparatorBytes = 1000
	content = content[:min(len(content), maxSeparatorBytes)]
	return bytes.HasPrefix(content, []byte("From")) && getSeparatorPattern().Match(content) &&
		(getDatedSeparatorPattern().Match(content) || getMessageStartPattern().Match(content))
}

// trimMailPrefix removes what editors put before the first line.
func trimMailPrefix(content []byte) []byte { return bytes.TrimLeft(content, "\ufeff\r\n") }

// isMail requires a field that only a mail program writes, since a memo also starts with "From:" and "Subject:".
func isMail(file File) bool {
	prefix := trimMailPrefix(file.Content[:min(len(file.Content), maxHeaderBytes)])
	if startsWithSeparator(prefix) {
		return true
	}
	header, body := email.ParseHeader(prefix)
	if body == nil && len(file.Content) > maxHeaderBytes {
		return false
	}
	hasField := func(name string) bool { return header.Get(name) != "" }
	// A MIME entity, such as a signed message or what it signs, has no other fields than those that describe its content.
	mediaType := email.NewPart(header, nil).MediaType
	if hasField("Content-Transfer-Encoding") || strings.HasPrefix(mediaType, "multipart/") || strings.HasSuffix(mediaType, "pkcs7-mime") ||
		(hasField("Content-Type") && len(header) == 1) {
		return true
	}
	isDeclared := getExtension(file.Name) == ".eml" || strings.HasPrefix(strings.ToLower(file.MediaType), "message/")
	return slices.ContainsFunc([]string{"From", "Subject", "Content-Type"}, hasField) &&
		(isDeclared || slices.ContainsFunc([]string{"MIME-Version", "Message-ID", "Received"}, hasField))
}

// getByteCountPattern matches the first line of an .emlx file. The message and a property list follow it.
var getByteCountPattern = compileLazily(`^ *\d{1,10} *\r?\n`)

func isAppleMail(content []byte) bool {
	line := getByteCountPattern().Find(getPrefix(content))
	return line != nil && isMail(File{Name: ".eml", Content: content[len(line):]})
}

func (x *extraction) readAppleMail(file File) error {
	line := getByteCountPattern().Find(getPrefix(file.Content))
	message := file.Content[len(line):]
	// The count is wrong if the line ends were converted.
	end := bytes.LastIndex(message, []byte("<?xml"))
	if end < 0 || len(message)-end > maxHeaderBytes || !bytes.HasSuffix(bytes.TrimSpace(message), []byte("</plist>")) {
		end = len(message)
	}
	if err := x.readMail(File{Content: message[:end]}); err != nil {
		return err
	}
	return cmp.Or(x.writeNote(string(line)), x.scanXML(bytes.NewReader(message[end:]), &markupHandler{x: x, rules: vocabulary{"key": {isSetting: true}}}))
}

// lineEndReplacer converts the line ends of classic Mac OS, and those of a file that was converted to CRLF twice.
var lineEndReplacer = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")

// isCarriageReturnMail reports whether file is mail whose first line ends in a bare CR.
func isCarriageReturnMail(file File) bool {
	firstLine, _, _ := bytes.Cut(trimMailPrefix(getPrefix(file.Content)), []byte("\n"))
	if !bytes.ContainsRune(bytes.TrimSuffix(firstLine, []byte("\r")), '\r') || isPDF(file.Content) {
		return false
	}
	file.Content = []byte(lineEndReplacer.Replace(string(file.Content[:min(len(file.Content), maxHeaderBytes+1)])))
	return isMail(file)
}

func (x *extraction) readCarriageReturnMail(file File) error {
	// The input as a string, and the output.
	if err := x.reserve(2 * len(file.Content)); err != nil {
		return err
	}
	converted := bytes.NewBuffer(make([]byte, 0, len(file.Content)))
	_, _ = lineEndReplacer.WriteString(converted, string(file.Content)) // No write to a buffer fails.
	x.release(len(file.Content))
	return x.readMail(File{Content: converted.Bytes()})
}

// splitMailbox returns the messages of an mbox file, or the one message that content is.
func splitMailbox(content []byte) (messages [][]byte) {
	if !startsWithSeparator(content) {
		return [][]byte{content}
	}
	start, offset := 0, 0
	isAfterEmptyLine := true
	for line := range bytes.Lines(content) {
		if len(messages) < maxFileCount && startsWithSeparator(content[offset:]) {
			// Any other line that is taken for a separator may be a sentence, and stays searchable as part of the header.
			isCertain := getDatedSeparatorPattern().Match(line) || len(bytes.Fields(line)) == 1
			if isCertain || isAfterEmptyLine {
				messages = append(messages, content[start:offset])
				start = offset
			}
			if isCertain {
				start += len(line)
			}
		}
		offset += len(line)
		isAfterEmptyLine = len(bytes.TrimSpace(line)) == 0
	}
	return append(messages[1:], content[start:])
}

// readMail reads one message, or each message of an mbox file as a part with its number.
func (x *extraction) readMail(file File) error {
	messages := splitMailbox(trimMailPrefix(file.Content))
	if len(messages) == 1 {
		return x.readMessage(messages[0])
	}
	for index, message := range messages {
		if err := x.addPart(x.part.name+"/"+strconv.Itoa(index+1), func() error { return x.readMessage(message) }); err != nil {
			return err
		}
	}
	return nil
}

func (x *extraction) readMessage(raw []byte) error {
	// The decoded parts, and their text.
	if err := cmp.Or(x.spend(len(raw)), x.reserve(2*len(raw))); err != nil {
		return err
	}
	message := email.Parse(raw)
	defer x.setMessageDate(len(x.result.Dates), x.result.MissingDateReason, message)
	return x.readParsedMessage(message)
}

func (x *extraction) readParsedMessage(message *email.Part) error {
	prefix := x.part.name + "/"
	message.ReadsImages, message.Account = x.extractor.OCR != nil, x.newAccount()
	content, err := x.extractMessage(message, prefix)
	if err := x.recordFailure(err); err != nil {
		return err
	}
	x.addParties(message.ListAllParties(content.Text))
	x.addParties(content.EnclosedParties)
	for _, unsearchable := range content.UnsearchableParts {
		x.result.UnsearchableParts = append(x.result.UnsearchableParts, prefix+unsearchable)
	}
	if err := cmp.Or(x.writeReadings(&x.part.body, reading.Text{Value: content.Text, Alternatives: content.Alternatives}),
		x.writeNote(strings.Join(content.AttachmentNames, "\n")), x.writeLinks(content.Links)); err != nil {
		return err
	}
	for _, attachment := range content.Attachments {
		if err := x.addPart(prefix+attachment.Name, func() error { return x.writeReadings(&x.part.body, attachment.GetReadings()) }); err != nil {
			return err
		}
	}
	return nil
}

// addParties adds each address and name only once, since the messages of a mailbox file repeat them.
func (x *extraction) addParties(added email.People) {
	if x.isListedAddress == nil {
		x.isListedAddress, x.isListedName = map[string]bool{}, map[string]bool{}
	}
	added.Addresses, added.Names = selectUnlisted(added.Addresses, x.isListedAddress), selectUnlisted(added.Names, x.isListedName)
	x.result.Parties.Add(added)
}

// selectUnlisted returns the values that isListed lacks, and adds them to it. They are copies, which keep no header alive.
func selectUnlisted(values []string, isListed map[string]bool) (unlisted []string) {
	for _, value := range values {
		if !isListed[value] {
			value = strings.Clone(value)
			isListed[value], unlisted = true, append(unlisted, value)
		}
	}
	return unlisted
}

// extractMessage adds a part, whose name starts with prefix, for each attached file that the caller of ReadDocument does not read itself.
func (x *extraction) extractMessage(message *email.Part, prefix string) (email.Content, error) {
	if document := x.extractor.document; document.isRootMessage(x.part.name) {
		return document.separateMessage(x.ctx, message)
	}
	return message.ExtractWithHeader(func(name, mediaType string, body []byte) ([]email.Attachment, []string, error) {
		return nil, nil, x.addPart(prefix+name, func() error { return x.readFile(File{name, mediaType, body}) })
	})
}
