package email

import (
	"bytes"
	"cmp"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/htmltext"
)

var (
	metaCharsetPattern = regexp.MustCompile(`(?i)^<meta[^>]+charset\s*=\s*["']?([\w-]+)`)
	// foldedLineReplacer and escapeReplacer undo the line folding and the escapes of iCalendar and vCard.
	foldedLineReplacer = strings.NewReplacer("\r\n ", "", "\r\n\t", "", "\n ", "", "\n\t", "")
	escapeReplacer     = strings.NewReplacer(`\n`, "\n", `\N`, "\n", `\,`, ",", `\;`, ";", `\\`, `\`)
)

// isCalendarOrContact reports whether mediaType is iCalendar or vCard.
func isCalendarOrContact(mediaType string) bool {
	return strings.HasSuffix(mediaType, "calendar") || strings.HasSuffix(mediaType, "vcard") || mediaType == "application/ics"
}

// renderText returns the text of a part as a mail client displays it.
func (p *Part) renderText(content []byte) (text reading.Text, links []reading.Text, isCharsetKnown bool) {
	label := p.selectCharset(content)
	if isCalendarOrContact(p.MediaType) {
		// A line may be folded inside a character.
		content = []byte(foldedLineReplacer.Replace(string(content)))
	}
	decoded, isCharsetKnown := DecodeCharset(label, content)
	undeclared, isPlausible := decodeUndeclared(label, content, decoded)
	text, links = p.renderDecodedText(decoded)
	if undeclared != "" {
		text, links = p.addDecoding(text, links, undeclared)
	}
	if likelier := findLikelierCharset(label, content, minBodyHighBytes); likelier != "" {
		other, _ := DecodeCharset(likelier, content)
		text, links = p.addDecoding(text, links, other)
	}
	if isCharsetKnown && isDefaultLabel(label) && !utf8.Valid(content) {
		text = addOtherCharsets(text)
		if isPlausibleDOSText(content) {
			text, links = p.addDecoding(text, links, decodeDOS(content))
		}
	}
	return text, links, isCharsetKnown && isPlausible
}

// selectCharset returns the label of content, the decoded body.
func (p *Part) selectCharset(content []byte) string {
	label := decodeParameter(p.Parameters, "charset")
	if p.MediaType == "text/html" && (label == "" || strings.EqualFold(label, "us-ascii")) && !utf8.Valid(content) {
		return cmp.Or(findMetaCharset(content), label)
	}
	return label
}

// findMetaCharset returns the charset that one of the first meta elements of document declares, or "".
func findMetaCharset(document []byte) string {
	const maxElementCount, maxElementBytes = 256, 4 << 10
	for elementCount := 0; elementCount < maxElementCount; document = document[1:] {
		index := bytes.IndexByte(document, '<')
		if index < 0 {
			break
		}
		if document = document[index:]; bytes.EqualFold(document[:min(len(document), len("<meta"))], []byte("<meta")) {
			if found := metaCharsetPattern.FindSubmatch(document[:min(len(document), maxElementBytes)]); found != nil {
				return string(found[1])
			}
			elementCount++
		}
	}
	return ""
}

// addDecoding adds decoded, the part in another charset, to the alternatives of its text and of its links.
func (p *Part) addDecoding(text reading.Text, links []reading.Text, decoded string) (reading.Text, []reading.Text) {
	otherText, otherLinks := p.renderDecodedText(decoded)
	for index := range min(len(links), len(otherLinks)) {
		links[index] = p.addAligned(links[index], otherLinks[index].Value)
	}
	return p.addAligned(text, otherText.Value), append(links, otherLinks[min(len(links), len(otherLinks)):]...)
}

func (p *Part) addAligned(text reading.Text, other string) reading.Text {
	text.Alternatives = reading.Sort(append(text.Alternatives, reading.Align(text.Value, other, p.budget)...))
	return text
}

// renderDecodedText is the part of renderText that follows the conversion to UTF-8.
func (p *Part) renderDecodedText(decoded string) (_ reading.Text, links []reading.Text) {
	text := strings.ReplaceAll(decoded, "\r\n", "\n")
	switch {
	case p.MediaType == "text/html":
		return htmltext.ReadWithin(text, p.budget)
	case p.MediaType == "text/enriched":
		text = removeEnrichedCommands(text)
	case isCalendarOrContact(p.MediaType):
		text = escapeReplacer.Replace(text)
	case p.deletesFlowedSpaces():
		// Without delsp a line ends between words, so joining the lines would change no match.
		text = joinFlowedLines(text)
	}
	return reading.Text{Value: text}, nil
}

func (p *Part) deletesFlowedSpaces() bool {
	return strings.EqualFold(p.Parameters["format"], "flowed") && strings.EqualFold(p.Parameters["delsp"], "yes")
}

// removeEnrichedCommands removes the markup of RFC 1896.
func removeEnrichedCommands(text string) string {
	const maxNameBytes, parameterStart, parameterEnd = 60, "<param>", "</param>"
	// The offsets of lowered are those of text.
	lowered := []byte(text)
	for index, value := range lowered {
		if value >= 'A' && value <= 'Z' {
			lowered[index] += 'a' - 'A'
		}
	}
	var plain strings.Builder
	copied, lastParameterEnd := 0, bytes.LastIndex(lowered, []byte(parameterEnd))
	for start, value := range lowered {
		if value != '<' || start < copied {
			continue
		}
		name := bytes.TrimPrefix(lowered[start+1:], []byte("/"))
		rest := bytes.TrimLeft(name, "abcdefghijklmnopqrstuvwxyz0123456789-")
		if nameBytes := len(name) - len(rest); nameBytes == 0 || nameBytes > maxNameBytes || !bytes.HasPrefix(rest, []byte(">")) {
			continue
		}
		plain.WriteString(text[copied:start])
		if copied = len(text) - len(rest) + 1; string(lowered[start:copied]) == parameterStart && copied <= lastParameterEnd {
			copied += bytes.Index(lowered[copied:], []byte(parameterEnd)) + len(parameterEnd)
		}
	}
	return plain.String() + text[copied:]
}

// joinFlowedLines joins each line that ends in a space to the next, without that space (RFC 3676).
func joinFlowedLines(text string) string {
	var joined strings.Builder
	const noOpenLine = -1
	openQuoteDepth := noOpenLine
	for line := range strings.SplitSeq(text, "\n") {
		content := strings.TrimLeft(line, ">")
		quoteDepth := len(line) - len(content)
		content = strings.TrimPrefix(content, " ")
		if quoteDepth != openQuoteDepth {
			joined.WriteString("\n" + line[:len(line)-len(content)])
		}
		openQuoteDepth = noOpenLine
		if strings.HasSuffix(content, " ") && content != "-- " {
			content = content[:len(content)-1]
			openQuoteDepth = quoteDepth
		}
		joined.WriteString(content)
	}
	return joined.String()
}

var uuencodedFilePattern = regexp.MustCompile(`^begin [0-7]{3,4} .+\n[!-M][ -` + "`" + `]+(\n|$)`)

func hasUuencodedFile(text string) bool {
	const maxStartBytes = 2 << 10
	for {
		if strings.HasPrefix(text, "begin ") && uuencodedFilePattern.MatchString(text[:min(len(text), maxStartBytes)]) {
			return true
		}
		index := strings.Index(text, "\nbegin ")
		if index < 0 {
			return false
		}
		text = text[index+1:]
	}
}

// findEmbeddedReason returns why a block inside text cannot be read, or "".
func findEmbeddedReason(text string) string {
	switch {
	case strings.Contains(text, "-----BEGIN PGP MESSAGE-----"):
		return reasonEncrypted
	case strings.Contains(text, "(This file must be converted with BinHex"):
		return "unsupported format"
	case hasUuencodedFile(text):
		return "uuencoded"
	default:
		return ""
	}
}
