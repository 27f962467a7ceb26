package email

import (
	"bytes"
	"encoding/binary"
	"mime"
	"net/http"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// SniffBytes is the length of the prefix that decides between text and binary.
const SniffBytes = 8 << 10

// IsBinary tolerates the stray control characters of logs, and one that delimits the values of an export. Random bytes have 10%.
func IsBinary(content []byte) bool {
	content = content[:min(len(content), SniffBytes)]
	var countByControl [0x1a]int
	controlCount := 0
	for chunk := range slices.Chunk(content, 8) {
		if len(chunk) == 8 && !hasByteBelow(binary.LittleEndian.Uint64(chunk), 0x1a) {
			continue
		}
		for _, value := range chunk {
			if value < '\t' || (value > '\r' && value < 0x1a) {
				countByControl[value]++
				controlCount++
			}
		}
	}
	// No more than every second byte is a delimiter, and the zero byte never is one.
	if delimiterCount := slices.Max(countByControl[1:]); delimiterCount <= len(content)/2 && controlCount-delimiterCount <= 1 {
		return false
	}
	return controlCount > 1+len(content)/50
}

// hasByteBelow reports whether one of eight bytes is less than limit, which is at most 128.
func hasByteBelow(bytes, limit uint64) bool {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	return (bytes-limit*lowBits)&^bytes&highBits != 0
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
		// The source of another message, as in a delivery report.
		hasBase64(content) || strings.Contains(text, "\nContent-Transfer-Encoding:")
}

// hasBase64 reports whether content has a data URL, or a word that is as long as a line of base64 and has only its characters.
// A run inside a link is none.
func hasBase64(content []byte) bool {
	const minRunBytes = 60
	isInRun := func(value byte) bool { return (value|0x20)-'a' < 26 || value-'0' < 10 || value == '+' || value == '/' }
	// Every such run has one of the indexes that the loop tests.
	for index := minRunBytes - 1; index < len(content); index += minRunBytes {
		start, end := index, index
		for start > 0 && isInRun(content[start-1]) {
			start--
		}
		for end < len(content) && isInRun(content[end]) {
			end++
		}
		if end-start >= minRunBytes && (start == 0 || content[start-1] <= ' ' || content[start-1] == '>') {
			return true
		}
		index = end
	}
	return bytes.Contains(content, []byte(";base64,"))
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

// addFile passes content to the FileReader, if there is one. knownTexts are in the body and in its links already, and are not
// repeated.
func (e *extractor) addFile(name, mediaType string, content []byte, knownTexts ...string) {
	if e.readFile == nil {
		return
	}
	texts, unsearchableParts, err := e.readFile(name, mediaType, content)
	e.err = err
	for _, attachment := range texts {
		text := attachment.GetReadings()
		for _, known := range knownTexts {
			if rest, isRepeated := strings.CutPrefix(text.Value, strings.TrimSpace(known)); isRepeated && (rest == "" || rest[0] == '\n') {
				text = text.Slice(len(text.Value)-len(rest), len(text.Value)).TrimSpace()
			}
		}
		if slices.ContainsFunc(attachment.Alternatives, reading.Alternative.IsUnlisted) {
			text = text.WithUnlisted()
		}
		if text.Value != "" || len(text.Alternatives) > 0 && text.Alternatives[0].IsUnlisted() {
			e.content.Attachments = append(e.content.Attachments, Attachment{attachment.Name, text.Value, text.Alternatives})
		}
	}
	// Only the last elements can belong to the same part: its charset and an embedded block.
	recent := e.content.UnsearchableParts[max(0, len(e.content.UnsearchableParts)-2):]
	for _, unsearchable := range unsearchableParts {
		if len(knownTexts) == 0 || !slices.Contains(recent, unsearchable) {
			e.content.UnsearchableParts = append(e.content.UnsearchableParts, unsearchable)
		}
	}
}
