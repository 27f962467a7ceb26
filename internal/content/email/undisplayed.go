package email

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

var (
	// transportFieldPattern matches the names of the header fields that only programs write and read.
	transportFieldPattern = regexp.MustCompile(`(?i)^(content-(type|transfer-encoding|disposition|id|language|length|class)|mime-version|` +
		`received.*|arc-.*|.*signature|authentication-results.*|accept-language|thread-index|user-agent|importance|precedence|status|` +
		`x-(ms|microsoft|forefront|google|gm-|received|spam|virus|mailer|mimeole|priority|mozilla|status|attachment-id).*)$`)
	// mimeNoticePattern matches the preamble that mail programs write for readers without MIME.
	mimeNoticePattern = regexp.MustCompile(`^(> )?This (is an?|message is) [^.]*MIME[^.\n]*(\.|$)` +
		`(\s+(Since your mail reader|The first part should|If you (are reading|see|can read))[^.]*\.)?`)
)

// SetRawHeader completes a part whose Header and Body are set with the bytes that precede Body. If the empty line before the
// first boundary is missing, Body is extended to start at that boundary.
func (p *Part) SetRawHeader(rawHeader []byte) {
	end := p.findHeaderEnd(rawHeader)
	p.rawHeader = rawHeader[:end]
	if end < len(rawHeader) {
		p.Body = slices.Concat(rawHeader[end:], p.Body)
	}
}

// findHeaderEnd returns the offset of the first boundary in rawHeader, or its length.
func (p *Part) findHeaderEnd(rawHeader []byte) (offset int) {
	if !p.IsMultipart() {
		return len(rawHeader)
	}
	delimiter := p.getDelimiter()
	for line := range bytes.Lines(rawHeader) {
		if isDelimiter, _ := parseDelimiterLine(line, delimiter); isDelimiter {
			break
		}
		offset += len(line)
	}
	return offset
}

// HasOnlyFields reports whether rawHeader consists of fields without a space before their colon, and of an empty line.
func HasOnlyFields(rawHeader []byte) bool {
	offset := 0
	for line := range bytes.Lines(rawHeader) {
		isFirst := offset == 0
		offset += len(line)
		switch name, _, hasColon := bytes.Cut(line, []byte(":")); {
		case string(line) == "\r\n" || string(line) == "\n":
			return offset == len(rawHeader)
		case !isFirst && (line[0] == ' ' || line[0] == '\t'):
		case !hasColon || !isFieldName(name):
			return false
		}
	}
	return false
}

// classifyHeaderLines returns the lines of rawHeader that belong to no field, which are the body if the empty line before it is
// missing, and the values that a mail client does not show, apart from transport fields.
func classifyHeaderLines(rawHeader []byte) (nonFieldLines, undisplayedValues []byte) {
	var ignored []byte
	target, fieldCount := &nonFieldLines, 0
	for line := range bytes.Lines(rawHeader) {
		name, value, hasColon := bytes.Cut(line, []byte(":"))
		name = bytes.TrimRight(name, " \t")
		isNamed := func(names ...string) bool {
			return slices.ContainsFunc(names, func(other string) bool { return strings.EqualFold(other, string(name)) })
		}
		switch {
		case len(bytes.TrimSpace(line)) == 0:
			continue
		case line[0] == ' ' || line[0] == '\t':
		case fieldCount == 0 && bytes.HasPrefix(line, []byte("From ")): // The separator of an mbox file.
			target = &undisplayedValues
		case !hasColon || !isFieldName(name):
			target = &nonFieldLines
		default:
			fieldCount++
			target = &undisplayedValues
			switch {
			case len(nonFieldLines) > 0 && !bytes.ContainsRune(name, '-') && !isNamed("Received"):
				// A line of the body, such as a URL or "Status: paid", may look like a field.
			case isNamed(ForwardedFieldNames...) || (fieldCount <= maxFieldCount && transportFieldPattern.Match(name)):
				target = &ignored
			default:
				line = value
			}
		}
		if target != &ignored {
			*target = append(*target, line...)
		}
	}
	return nonFieldLines, undisplayedValues
}

// recoverBody returns p with nonFieldLines as its body if it has no other. Otherwise it returns them as a part of their own,
// because they may also be a field that is folded wrongly, which would corrupt an encoded body.
func (p *Part) recoverBody(nonFieldLines []byte) (recovered, leading *Part) {
	if len(nonFieldLines) == 0 {
		return p, nil
	}
	if len(bytes.TrimSpace(p.Body)) == 0 && p.Children == nil && !p.IsCut {
		recovered = new(*p)
		recovered.Body = nonFieldLines
		return recovered, nil
	}
	leading = &Part{MediaType: "text/plain", Parameters: map[string]string{"charset": p.findCharset()}, Body: nonFieldLines}
	if p.getEncodingName() == "quoted-printable" {
		leading.TransferEncoding = p.TransferEncoding
	}
	return p, leading
}

// addUndisplayedValues is addUndisplayed for the values of header fields.
func (e *extractor) addUndisplayedValues(values []byte, collector *textCollector, depth int) {
	// Package encoded finds the encoded words of a longer text.
	if len(values) <= MaxHeaderBytes {
		values = []byte(DecodeWords(string(values)))
	}
	e.addUndisplayed(values, collector, depth)
}

// addUndisplayed adds bytes of a message that lie outside all of its parts. They may be a whole message, if its file has no
// recognizable separator.
func (e *extractor) addUndisplayed(raw []byte, collector *textCollector, depth int) {
	if raw = trimUndisplayed(raw); len(raw) > 0 {
		e.addUndisplayedPart(&Part{MediaType: "text/plain", Body: raw}, collector, depth)
	}
}

// trimUndisplayed removes the white space around raw, and the notice at its start.
func trimUndisplayed(raw []byte) []byte {
	const maxNoticeBytes = 4 << 10
	raw = bytes.TrimSpace(raw)
	if notice := mimeNoticePattern.Find(raw[:min(len(raw), maxNoticeBytes)]); len(notice) < maxNoticeBytes {
		return raw[len(notice):]
	}
	return raw
}

func (e *extractor) addUndisplayedPart(part *Part, collector *textCollector, depth int) {
	textCount := len(collector.texts)
	e.addPart(part, collector, depth+1)
	if !e.isFile {
		collector.links = append(collector.links, collector.texts[textCount:]...)
		collector.texts = collector.texts[:textCount]
	}
}

// InformationalFieldNames lists the header fields other than Subject that hold free text of the author (RFC 5322, section 3.6.5).
var InformationalFieldNames = []string{"Keywords", "Comments"}

func (p *Part) listInformationalTexts() (texts []reading.Text) {
	for _, name := range InformationalFieldNames {
		for _, value := range p.Header.Values(name) {
			if value != "" {
				texts = append(texts, reading.Text{Value: p.decodeText(value)})
			}
		}
	}
	return texts
}
