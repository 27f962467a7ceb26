package imap

import (
	"bufio"
	"bytes"
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/emersion/go-imap/v2"
	gomessage "github.com/emersion/go-message"
	"github.com/emersion/go-message/textproto"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxTextParts bounds the parts that are fetched one by one.
const maxTextParts = 64

// message is a fetched message on its way to a row. No content makes it fail.
type message struct {
	uid                       imap.UID
	unixTime                  int64
	header                    textproto.Header
	from, to, cc, attachments []string
	text                      string
	isTruncated               bool
	// missingParts lists the text parts that must still be fetched.
	missingParts []textPart
	maxRowBytes  int
	row          source.Row
}

// textPart is a part of the body, as the server's BODYSTRUCTURE describes it.
type textPart struct {
	path      []int
	header    textproto.Header
	byteCount int
}

// computeMaxEncodedBytes bounds the text parts of one message before decoding, which removes markup and base64.
func computeMaxEncodedBytes(maxRowBytes int) int { return 4 * maxRowBytes }

func parseMessage(items fetchedItems, timeSource string, maxRowBytes int) *message {
	m := &message{uid: items.uid, unixTime: max(0, items.arrival.Unix()), maxRowBytes: maxRowBytes}
	rawHeader := items.sections[formatSectionKey(imap.PartSpecifierHeader, nil)]
	m.header = parseHeader(rawHeader)
	if date, ok := parseDate(m.header.Get("Date")); ok && timeSource == timeFromDate {
		m.unixTime = date.Unix()
	}
	m.from, m.to, m.cc = listAddresses(items.envelope.From), listAddresses(items.envelope.To), listAddresses(items.envelope.Cc)
	parts := m.readStructure(items.structure)

	body := items.sections[formatSectionKey(imap.PartSpecifierText, nil)]
	var extractor textExtractor
	extractor.addEntity(m.header, body, len(body) < bodyPrefixBytes, 0)
	m.text = extractor.joinText()
	if extractor.partCount < len(parts) {
		m.missingParts = m.limitParts(parts)
	}
	m.isTruncated = m.isTruncated || len(rawHeader) == maxHeaderBytes
	return m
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

// readStructure records the names of the attachments, and returns the text parts.
func (m *message) readStructure(structure imap.BodyStructure) []textPart {
	var parts []textPart
	structure.Walk(func(path []int, node imap.BodyStructure) bool {
		part, isLeaf := node.(*imap.BodyStructureSinglePart)
		if !isLeaf {
			return true
		}
		var disposition imap.BodyStructureDisposition
		if part.Disposition() != nil {
			disposition = *part.Disposition()
		}
		if name := cmp.Or(decodeParameter(disposition.Params, "filename"), decodeParameter(part.Params, "name")); name != "" {
			m.attachments = append(m.attachments, name)
		}
		if isTextPart(part.MediaType(), disposition.Value) {
			var header gomessage.Header
			header.SetContentType(part.MediaType(), map[string]string{"charset": cmp.Or(part.Params["charset"], "utf-8")})
			header.Set("Content-Transfer-Encoding", part.Encoding)
			parts = append(parts, textPart{path: slices.Clone(path), header: header.Header, byteCount: int(part.Size)})
		}
		return true
	})
	return parts
}

// limitParts keeps the parts, and the bytes of each, that a row can hold.
func (m *message) limitParts(parts []textPart) []textPart {
	var kept []textPart
	budget := computeMaxEncodedBytes(m.maxRowBytes)
	for _, part := range parts {
		if part.byteCount > budget || len(kept) == maxTextParts {
			m.isTruncated = true
		}
		if part.byteCount = min(part.byteCount, budget); part.byteCount > 0 && len(kept) < maxTextParts {
			kept, budget = append(kept, part), budget-part.byteCount
		}
	}
	return kept
}

func (m *message) estimateBytes() int {
	total := len(m.text)
	for field := m.header.Fields(); field.Next(); {
		total += len(field.Value())
	}
	for _, part := range m.missingParts {
		total += part.byteCount
	}
	return total
}

// setParts replaces the text with that of missingParts.
func (m *message) setParts(sections map[string][]byte) {
	var extractor textExtractor
	for _, part := range m.missingParts {
		extractor.addEntity(part.header, sections[formatSectionKey(imap.PartSpecifierNone, part.path)], true, 0)
	}
	m.text = extractor.joinText()
}

// buildRow shortens the text, and then the other members, until the row fits. A refusal would block every walk through the
// mailbox.
func (m *message) buildRow() error {
	from, to, cc := m.from, m.to, m.cc
	m.text = formatUnparsedFields(m.header, "From", from) + formatUnparsedFields(m.header, "To", to) +
		formatUnparsedFields(m.header, "Cc", cc) + m.text
	subject, messageID := decodeHeader(m.header.Get("Subject")), parseMessageID(m.header.Get("Message-Id"))
	for {
		var builder record.Builder
		builder.Reset(strconv.FormatUint(uint64(m.uid), 10))
		builder.AddTime(fieldTime, time.Unix(m.unixTime, 0))
		if len(from) == 1 {
			builder.AddString(fieldFrom, from[0])
		} else {
			builder.AddStrings(fieldFrom, from)
		}
		builder.AddStrings(fieldTo, to)
		builder.AddStrings(fieldCc, cc)
		if messageID != "" {
			builder.AddString(fieldMessageID, messageID)
		}
		builder.AddString(fieldSubject, subject)
		builder.AddString(fieldText, m.text)
		builder.AddStrings(fieldAttachments, m.attachments)
		if m.isTruncated {
			builder.AddJSON("truncated", []byte("true"))
		}
		if builder.Finish(&m.row.Record) != nil {
			return source.Errorf(api.SourceInvalidResponse, "a message cannot be written as JSON")
		}
		excess := len(m.row.JSON) - m.maxRowBytes
		switch {
		case excess <= 0:
			return nil
		case m.text != "":
			// Escapes make the text longer in JSON, so the cut is in proportion.
			encodedLength := len(m.row.GetValue(fieldText))
			m.text = strings.ToValidUTF8(m.text[:len(m.text)*max(0, encodedLength-excess)/encodedLength], "")
		case len(m.attachments)+len(to)+len(cc) > 0:
			m.attachments, to, cc = m.attachments[:len(m.attachments)/2], to[:len(to)/2], cc[:len(cc)/2]
		case len(subject)+len(from)+len(messageID) > 0:
			subject, from, messageID = strings.ToValidUTF8(subject[:len(subject)/2], ""), from[:len(from)/2], ""
		default:
			return source.Errorf(api.SourceOverlongPage, "max_row_bytes is too small for an empty message")
		}
		m.isTruncated = true
	}
}
