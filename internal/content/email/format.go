package email

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/content/htmltext"
)

var (
	metaCharsetPattern = regexp.MustCompile(`(?i)<meta[^>]+charset\s*=\s*["']?([\w-]+)`)
	// foldedLineReplacer and escapeReplacer undo the line folding and the escapes of iCalendar and vCard.
	foldedLineReplacer = strings.NewReplacer("\r\n ", "", "\r\n\t", "", "\n ", "", "\n\t", "")
	escapeReplacer     = strings.NewReplacer(`\n`, "\n", `\N`, "\n", `\,`, ",", `\;`, ";", `\\`, `\`)
	// enrichedCommandPattern matches the markup of RFC 1896.
	enrichedCommandPattern = regexp.MustCompile(`(?is)<param>.*?</param>|</?[a-z0-9-]{1,60}>`)
)

// isCalendarOrContact reports whether mediaType is iCalendar or vCard.
func isCalendarOrContact(mediaType string) bool {
	return strings.HasSuffix(mediaType, "calendar") || strings.HasSuffix(mediaType, "vcard") || mediaType == "application/ics"
}

// renderText returns the text of a part as a mail client displays it. isCut is that of htmltext.ConvertWithReadings.
func (p *Part) renderText(content []byte) (text string, links []string, isCharsetKnown, isCut bool) {
	label := decodeParameter(p.Parameters, "charset")
	if p.MediaType == "text/html" && (label == "" || strings.EqualFold(label, "us-ascii")) && !utf8.Valid(content) {
		if found := metaCharsetPattern.FindSubmatch(content); found != nil {
			label = string(found[1])
		}
	}
	if isCalendarOrContact(p.MediaType) {
		// A line may be folded inside a character.
		content = []byte(foldedLineReplacer.Replace(string(content)))
	}
	text, isCharsetKnown = DecodeCharset(label, content)
	undeclared, isPlausible := decodeUndeclared(label, content, text)
	text, links, isCut = p.renderDecodedText(text)
	if undeclared != "" {
		otherText, otherLinks, _ := p.renderDecodedText(undeclared)
		if !hasSameWords(otherText, text) {
			text += "\n\n" + otherText
		}
		if !slices.Equal(otherLinks, links) {
			links = append(links, otherLinks...)
		}
	}
	if isCharsetKnown && isDefaultLabel(label) && !utf8.Valid(content) {
		links = slices.Concat(links, listOtherReadings(text), listDOSReadings(content))
	}
	return text, links, isCharsetKnown && isPlausible, isCut
}

// hasSameWords reports whether two readings differ at most in currency signs, as ISO-8859-15 and Windows-1252 often do.
func hasSameWords(first, second string) bool {
	replaceSymbol := func(character rune) rune {
		if unicode.Is(unicode.Sc, character) {
			return ' '
		}
		return character
	}
	return strings.Map(replaceSymbol, first) == strings.Map(replaceSymbol, second)
}

// renderDecodedText is the part of renderText that follows the conversion to UTF-8.
func (p *Part) renderDecodedText(decoded string) (text string, links []string, isCut bool) {
	text = strings.ReplaceAll(decoded, "\r\n", "\n")
	switch {
	case p.MediaType == "text/html":
		text, links, isCut = htmltext.ConvertWithLinks(text)
	case p.MediaType == "text/enriched":
		text = enrichedCommandPattern.ReplaceAllString(text, "")
	case isCalendarOrContact(p.MediaType):
		text = escapeReplacer.Replace(text)
	case strings.EqualFold(p.Parameters["format"], "flowed") && strings.EqualFold(p.Parameters["delsp"], "yes"):
		// Without delsp a line ends between words, so joining the lines would change no match.
		text = joinFlowedLines(text)
	}
	return text, links, isCut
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

var uuencodedFilePattern = regexp.MustCompile(`(?m)^begin [0-7]{3,4} .+\n[!-M][ -` + "`" + `]+$`)

// findEmbeddedReason returns why a block inside text cannot be read, or "".
func findEmbeddedReason(text string) string {
	switch {
	case strings.Contains(text, "-----BEGIN PGP MESSAGE-----"):
		return reasonEncrypted
	case strings.Contains(text, "(This file must be converted with BinHex"):
		return "unsupported format"
	case (strings.HasPrefix(text, "begin ") || strings.Contains(text, "\nbegin ")) &&
		uuencodedFilePattern.MatchString(text):
		return "uuencoded"
	default:
		return ""
	}
}
