// Package htmltext reduces HTML to the text that a browser displays.
package htmltext

import (
	"bytes"
	"net/url"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/atom"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// boundary is the effect of a tag on the words around it.
type boundary uint8

const (
	// boundaryNone is that of an element such as <b>, which may stand inside a word.
	boundaryNone boundary = iota
	// boundaryOptional may end a word, depending on a style.
	boundaryOptional
	// boundaryScript is boundaryOptional for an element that may hold the mark of a footnote.
	boundaryScript
	boundaryWord
	boundaryBlock
)

var boundaryByElement = func() map[atom.Atom]boundary {
	// The zero atom stands for every unknown element, which a style sheet may display in either way.
	boundaries := map[atom.Atom]boundary{0: boundaryScript}
	for kind, names := range map[boundary]string{
		boundaryBlock: `address article aside blockquote body br caption center dd details dialog dir div dl dt fieldset figcaption figure
			footer form h1 h2 h3 h4 h5 h6 header hgroup hr legend li listing main marquee menu nav ol optgroup p plaintext pre section
			summary table tbody tfoot thead title tr ul xmp`,
		boundaryWord:     "button img input option select td textarea th",
		boundaryScript:   "label sub sup",
		boundaryOptional: "audio canvas del embed iframe ins math meter noscript object progress q rt s strike svg template video",
	} {
		for name := range strings.FieldsSeq(names) {
			boundaries[atom.Lookup([]byte(name))] = kind
		}
	}
	return boundaries
}()

// Convert returns the text of a document or fragment, with one line for each block.
func Convert(document string) string {
	text, _ := Read(document)
	return text.Value
}

// Read is Convert with the other readings of the text: where a style may set an element apart, without the marks of footnotes, and
// without any deletion, insertion or ruby annotation. It also returns the distinct link targets, percent-decoded, and the texts in
// attributes and comments. They are separate from text, where they would interrupt a phrase.
func Read(document string) (text reading.Text, links []reading.Text) {
	return convertDocument(document, convertNested)
}

// settingsPattern matches the comments in which Office stores its settings.
var settingsPattern = regexp.MustCompile(`(?i)<xml>\s*<(w:WordDocument|o:OfficeDocumentSettings)|^(Start|End)Fragment\s*$`)

// trimComment returns the markup in a comment. Outlook displays that of a conditional one, and an XML parser that of a CDATA section.
func trimComment(comment string) string {
	if settingsPattern.MatchString(comment) {
		return ""
	}
	comment = strings.TrimPrefix(comment, "[CDATA[")
	if strings.HasPrefix(comment, "[if ") || strings.HasPrefix(comment, "[endif]") {
		_, comment, _ = strings.Cut(comment, "]>")
	}
	return strings.TrimSuffix(comment, "<![endif]")
}

// convertNested returns all text of a document inside another. Its own nested documents stay as they are written.
func convertNested(document string) reading.Text {
	if !strings.ContainsAny(document, "<&") {
		return trimDocument(document)
	}
	text, links := convertDocument(document, trimDocument)
	return reading.Join(append([]reading.Text{text}, links...), "\n").TrimSpace()
}

func trimDocument(document string) reading.Text {
	return reading.Text{Value: strings.TrimSpace(document)}
}

// readAttribute returns the text of an attribute, or "" if it has none.
func readAttribute(element atom.Atom, key, value []byte) string {
	switch name := atom.Lookup(key); {
	case bytes.HasPrefix(bytes.TrimSpace(value), []byte("data:")) && bytes.Contains(value, []byte(";base64,")):
		return ""
	case name == atom.Href && (element == atom.A || element == atom.Area || element == 0), name == atom.Action:
	case name == atom.Alt, name == atom.Title, name == atom.Placeholder, name == atom.Label, name == atom.Value && element == atom.Input:
	default:
		return ""
	}
	// A mail filter that rewrites links percent-encodes the original target. Package encoded finds any further encoding.
	return escapesPattern.ReplaceAllStringFunc(strings.TrimSpace(string(value)), func(escapes string) string {
		if decoded, err := url.PathUnescape(escapes); err == nil && utf8.ValidString(decoded) {
			return decoded
		}
		return escapes
	})
}

var escapesPattern = regexp.MustCompile(`(%[[:xdigit:]]{2})+`)

// EstimateAlternativeMemory returns the bytes that Read may need for the alternatives of document.
func EstimateAlternativeMemory(document []byte) (byteCount int) {
	// Each run of text that directly follows a tag has at most two alternatives.
	const runBytes = 64
	for index := 1; index < len(document); index++ {
		if document[index-1] == '>' && document[index] > ' ' && document[index] != '<' {
			byteCount += runBytes
		}
	}
	return byteCount
}
