// Package htmltext reduces HTML to the text that a browser displays.
package htmltext

import (
	"bytes"
	"encoding/hex"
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
	budget := reading.NewBudget(reading.Account{}, len(document))
	if text, links = ReadWithin(document, budget); budget.IsExhausted() {
		return text.WithUnlisted(), append(links, reading.Text{}.WithUnlisted())
	}
	return text, links
}

// ReadWithin is Read that leaves out the alternatives and the links that exceed budget.
func ReadWithin(document string, budget *reading.Budget) (text reading.Text, links []reading.Text) {
	return convertDocument(document, budget, convertNested)
}

// settingsPattern matches the element in which Office stores its settings.
var settingsPattern = regexp.MustCompile(`(?i)^<xml>\s*<(w:WordDocument|o:OfficeDocumentSettings)`)

// isSettings reports whether comment holds the settings of Office, or delimits its clipboard.
func isSettings(comment string) bool {
	if trimmed := strings.TrimRight(comment, " \t\n\f\r"); strings.EqualFold(trimmed, "StartFragment") || strings.EqualFold(trimmed, "EndFragment") {
		return true
	}
	for offset := 0; ; offset++ {
		index := strings.IndexByte(comment[offset:], '<')
		if index < 0 {
			return false
		}
		offset += index
		if rest := comment[offset:]; strings.EqualFold(rest[:min(len(rest), len("<xml>"))], "<xml>") && settingsPattern.MatchString(rest) {
			return true
		}
	}
}

// trimComment returns the markup in a comment. Outlook displays that of a conditional one, and an XML parser that of a CDATA section.
func trimComment(comment string) string {
	if isSettings(comment) {
		return ""
	}
	comment = strings.TrimPrefix(comment, "[CDATA[")
	if strings.HasPrefix(comment, "[if ") || strings.HasPrefix(comment, "[endif]") {
		_, comment, _ = strings.Cut(comment, "]>")
	}
	return strings.TrimSuffix(comment, "<![endif]")
}

// convertNested returns all text of a document inside another. Its own nested documents stay as they are written.
func convertNested(document string, budget *reading.Budget) reading.Text {
	// tokenizerCost is the cost of starting a tokenizer.
	const tokenizerCost = 512
	if !strings.ContainsAny(document, "<&") {
		return trimDocument(document, budget)
	}
	if !budget.Spend(tokenizerCost) {
		return reading.Text{}
	}
	text, links := convertDocument(document, budget, trimDocument)
	// The space keeps a reading that joins two lines from making one word of two separate texts.
	return reading.Join(append([]reading.Text{text}, links...), " \n").TrimSpace()
}

func trimDocument(document string, _ *reading.Budget) reading.Text {
	return reading.Text{Value: strings.TrimSpace(document)}
}

// readAttribute returns the text of an attribute, or "" if it has none.
func readAttribute(element atom.Atom, key, value []byte) string {
	switch name := atom.Lookup(key); {
	case name == atom.Href && (element == atom.A || element == atom.Area || element == 0), name == atom.Action:
	case name == atom.Alt, name == atom.Title, name == atom.Placeholder, name == atom.Label, name == atom.Value && element == atom.Input:
	default:
		return ""
	}
	if value = bytes.TrimSpace(value); bytes.HasPrefix(value, []byte("data:")) && bytes.Contains(value, []byte(";base64,")) {
		return ""
	}
	// A mail filter that rewrites links percent-encodes the original target. Package encoded finds any further encoding.
	return decodePercentEscapes(value)
}

// decodePercentEscapes decodes each run of escapes that gives UTF-8.
func decodePercentEscapes(value []byte) string {
	const escapeBytes = len("%00")
	var decoded []byte
	for {
		index := bytes.IndexByte(value, '%')
		if index < 0 {
			return string(decoded) + string(value)
		}
		decoded, value = append(decoded, value[:index]...), value[index:]
		start, length := len(decoded), 0
		for ; length+escapeBytes <= len(value) && value[length] == '%'; length += escapeBytes {
			extended, err := hex.AppendDecode(decoded, value[length+1:length+escapeBytes])
			if err != nil {
				break
			}
			decoded = extended
		}
		if length == 0 || !utf8.Valid(decoded[start:]) {
			length = max(length, 1)
			decoded = append(decoded[:start], value[:length]...)
		}
		value = value[length:]
	}
}
