package email

import (
	"bytes"
	"mime"
	"net/http"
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
	isProse := slices.Contains([]string{"text/plain", "text/html", "text/enriched"}, p.MediaType)
	return p.GetFileName() != "" || p.MediaType == "message/partial" || (strings.HasPrefix(p.MediaType, "text/") && !isProse) ||
		IsBinary([]byte(text[:min(len(text), SniffBytes)])) ||
		// A data URL, a URL with an escape, an encoded word, and the source of another message, as in a delivery report.
		bytes.Contains(content, []byte(";base64,")) || percentPattern.MatchString(text) || encodedWordPattern.MatchString(text) ||
		strings.Contains(text, "\nContent-Transfer-Encoding:")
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
