package email

import (
	"bytes"
	"mime"
	"net/http"
	"regexp"
	"slices"
	"strings"
)

// SniffBytes is the length of the prefix that decides between text and binary.
const SniffBytes = 8 << 10

// IsBinary tolerates the stray control characters of logs and database exports. Random bytes have 10%.
func IsBinary(content []byte) bool {
	content = content[:min(len(content), SniffBytes)]
	controlCount := 0
	for _, value := range content {
		if value < '\t' || (value > '\r' && value < 0x1a) {
			controlCount++
		}
	}
	return controlCount > 1+len(content)/50
}

// hasFileSignature reports whether content is in a known format other than text, whatever its part declares.
func hasFileSignature(content []byte) bool {
	detectedType := http.DetectContentType(content)
	return detectedType == "application/pdf" ||
		(detectedType != "application/octet-stream" && !strings.HasPrefix(detectedType, "text/") && IsBinary(content))
}

// mayHoldEncodedText reports whether a FileReader may find words in a part of the body that a mail client does not
// display. content is the body of the part, and text is what the client displays.
func (p *Part) mayHoldEncodedText(content []byte, text string) bool {
	isProse := slices.Contains([]string{"text/plain", "text/html", "text/enriched", "text/rfc822-headers"}, p.MediaType)
	return p.GetFileName() != "" || p.MediaType == "message/partial" || (strings.HasPrefix(p.MediaType, "text/") && !isProse) ||
		IsBinary([]byte(text[:min(len(text), SniffBytes)])) ||
		// A data URL, a URL with an escaped space or slash, and the source of another message, as in a delivery report.
		bytes.Contains(content, []byte(";base64,")) || strings.Contains(text, "%2") || strings.Contains(text, "\nContent-Transfer-Encoding:")
}

// formatMediaType returns the media type with the parameters that say how to read a text.
func (p *Part) formatMediaType() string {
	parameters := map[string]string{}
	for _, name := range []string{"charset", "format", "delsp"} {
		if value := decodeParameter(p.Parameters, name); value != "" {
			parameters[name] = value
		}
	}
	return mime.FormatMediaType(p.MediaType, parameters)
}

// addFile passes content to the FileReader, if there is one. displayedText is in the body already, and is not repeated.
func (e *extractor) addFile(name, mediaType string, content []byte, displayedText string) {
	if e.readFile == nil {
		return
	}
	texts, unsearchableParts, err := e.readFile(name, mediaType, content)
	e.err = err
	for _, attachment := range texts {
		if rest, isRepeated := strings.CutPrefix(attachment.Text, displayedText); isRepeated && (rest == "" || rest[0] == '\n') {
			attachment.Text = strings.TrimSpace(rest)
		}
		if attachment.Text != "" {
			e.content.Attachments = append(e.content.Attachments, attachment)
		}
	}
	// Only the last elements can belong to the same part: its charset and an embedded block.
	recent := e.content.UnsearchableParts[max(0, len(e.content.UnsearchableParts)-2):]
	for _, unsearchable := range unsearchableParts {
		if displayedText == "" || !slices.Contains(recent, unsearchable) {
			e.content.UnsearchableParts = append(e.content.UnsearchableParts, unsearchable)
		}
	}
}

// transportFieldPattern matches the names of the header fields that only programs write and read.
var transportFieldPattern = regexp.MustCompile(`(?i)^(content-(type|transfer-encoding|disposition|id|language|length|class)|mime-version|` +
	`received.*|arc-.*|.*signature|authentication-results.*|accept-language|thread-index|user-agent|importance|precedence|status|` +
	`x-(ms|microsoft|forefront|google|gm-|received|spam|virus|mailer|mimeole|priority|mozilla|status).*)$`)

// findUnreadLines returns the values of a header that a mail client does not show, apart from transport fields. That
// includes lines that belong to no field, which are the body if the empty line before it is missing.
func findUnreadLines(rawHeader []byte) []byte {
	// No mail program writes a longer header.
	const maxHeaderBytes = 256 << 10
	if len(rawHeader) > maxHeaderBytes {
		return rawHeader
	}
	var unread []byte
	isUnread := true
	for line := range bytes.Lines(rawHeader) {
		if line[0] != ' ' && line[0] != '\t' {
			name, value, hasColon := bytes.Cut(line, []byte(":"))
			isField := hasColon && isFieldName(name)
			if isField {
				line = value
			}
			isShown := slices.ContainsFunc(ForwardedFieldNames, func(shown string) bool { return strings.EqualFold(shown, string(name)) })
			isUnread = !isField || (!isShown && !transportFieldPattern.Match(name))
		}
		if isUnread {
			unread = append(unread, line...)
		}
	}
	return []byte(DecodeWords(string(unread)))
}

// addUndisplayed adds bytes of a stored message that lie outside all of its parts. They may be a whole message, if its
// file has no recognizable separator.
func (e *extractor) addUndisplayed(raw []byte, collector *textCollector, depth int) {
	const maxNoticeBytes = 400
	raw = bytes.TrimSpace(raw)
	isMIMENotice := len(raw) <= maxNoticeBytes && mimeNoticePattern.Match(raw)
	if e.readsUndisplayed && len(raw) > 0 && !isMIMENotice {
		e.addPart(&Part{MediaType: "text/plain", Body: raw}, collector, depth+1)
	}
}

// mimeNoticePattern matches the preamble that mail programs write for readers without MIME.
var mimeNoticePattern = regexp.MustCompile(`^(> )?This (is an?|message is) .*MIME`)
