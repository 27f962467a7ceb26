package imap

import (
	"bufio"
	"bytes"
	"regexp"
	"slices"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-message/textproto"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxTextParts bounds the sections of one FETCH.
const maxTextParts = 1000

// message is a fetched message on its way to a row.
type message struct {
	rowContent
	// unparsedFields precedes the text. See formatUnparsedFields.
	unparsedFields string
	headerBytes    int
	// missingParts lists the text parts that must still be fetched.
	missingParts []textPart
	// isTextTooLong is true if text is only the start of a text that is too long to fetch.
	isTextTooLong bool
	row           source.Row
}

// computeMaxFetchedBytes bounds the header and the text parts of one message, before decoding.
func computeMaxFetchedBytes(maxRowBytes int) int { return max(16*maxRowBytes, 1<<20) }

func parseMessage(items fetchedItems, timeSource string, maxRowBytes int) *message {
	rawHeader := items.sections[formatSectionKey(imap.PartSpecifierHeader, nil)]
	header := parseHeader(rawHeader)
	var layout bodyLayout
	layout.addMessage(nil, items.structure)
	m := &message{headerBytes: len(rawHeader), rowContent: rowContent{
		uid: items.uid, unixTime: max(0, items.arrival.Unix()), attachments: layout.attachments,
		from: listAddresses(items.envelope.From), to: listAddresses(items.envelope.To), cc: listAddresses(items.envelope.Cc),
		subject: decodeHeader(header.Get("Subject")), messageID: parseMessageID(header.Get("Message-Id")),
	}}
	if date, ok := parseDate(header.Get("Date")); ok && timeSource == timeFromDate {
		m.unixTime = date.Unix()
	}
	m.unparsedFields = formatUnparsedFields(header, "From", m.from) + formatUnparsedFields(header, "To", m.to) +
		formatUnparsedFields(header, "Cc", m.cc)

	body := items.sections[formatSectionKey(imap.PartSpecifierText, nil)]
	var extractor textExtractor
	extractor.addEntity(header, body, len(body) < bodyPrefixBytes, 0)
	if extractor.partCount < len(layout.textParts) {
		m.selectMissingParts(layout.textParts, computeMaxFetchedBytes(maxRowBytes))
	}
	if m.isTextTooLong {
		extractor = textExtractor{}
		extractor.addEntity(header, body, true, 0)
	}
	m.text = extractor.joinText()
	return m
}

// selectMissingParts sets missingParts or isTextTooLong. Where the size requires it, a text part with a file name
// counts as an attachment although it is marked as inline.
func (m *message) selectMissingParts(parts []textPart, maxBytes int) {
	if countPartBytes(parts) > maxBytes {
		parts, m.isTruncated = slices.DeleteFunc(parts, func(part textPart) bool { return part.isNamed }), true
	}
	if countPartBytes(parts) > maxBytes || len(parts) > maxTextParts {
		m.isTextTooLong, m.isTruncated = true, true
	} else {
		m.missingParts = parts
	}
}

// parseHeader skips the fields that are malformed.
func parseHeader(raw []byte) textproto.Header {
	var fields []byte
	isValid := false
	for line := range bytes.Lines(raw) {
		if line[0] != ' ' && line[0] != '\t' {
			isValid = fieldNamePattern.Match(line)
		}
		if isValid {
			fields = append(fields, line...)
		}
	}
	// An error leaves the fields that were read before it.
	header, _ := textproto.ReadHeader(bufio.NewReader(bytes.NewReader(append(fields, "\r\n\r\n"...))))
	return header
}

var fieldNamePattern = regexp.MustCompile(`^[!-9;-~]+[ \t]*:`)

func (m *message) estimateBytes() int {
	return m.headerBytes + len(m.text) + countPartBytes(m.missingParts)
}

// setParts replaces the text with that of missingParts.
func (m *message) setParts(sections map[string][]byte) error {
	var extractor textExtractor
	for _, part := range m.missingParts {
		content, isPresent := sections[formatSectionKey(part.section.Specifier, part.section.Part)]
		if !isPresent {
			return errMissingItems
		}
		extractor.addEntity(part.header, content, true, 0)
	}
	m.text = extractor.joinText()
	return nil
}

// finishRow builds the row for a caller that applies the filter residual to it.
func (m *message) finishRow(maxRowBytes int, residual query.Filter) error {
	if m.isTextTooLong && slices.Contains(residual.ListFields(), fieldText) {
		return source.Errorf(api.SourceOverlongPage, "the text of a message has more than %d parts or %d bytes; raise max_row_bytes",
			maxTextParts, computeMaxFetchedBytes(maxRowBytes))
	}
	content := m.rowContent
	content.text = m.unparsedFields + content.text
	return content.buildRow(&m.row.Record, maxRowBytes, residual)
}
