// Package htmltext reduces HTML to the text that a browser displays.
package htmltext

import (
	"bytes"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/atom"

	"github.com/fedsearch/fedsearch/internal/base/percent"
	"github.com/fedsearch/fedsearch/internal/base/wordbreak"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// separatorByElement holds the elements that end a word. Others, such as <b>, may stand inside one.
var separatorByElement = func() map[atom.Atom]string {
	separators := map[atom.Atom]string{}
	for name := range strings.FieldsSeq(`address article aside blockquote body br caption center dd details dialog dir div dl dt fieldset
		figcaption figure footer form h1 h2 h3 h4 h5 h6 header hgroup hr legend li listing main marquee menu nav ol optgroup p plaintext pre
		section summary table tbody tfoot thead title tr ul xmp`) {
		separators[atom.Lookup([]byte(name))] = "\n"
	}
	for name := range strings.FieldsSeq("button img input option select td textarea th") {
		separators[atom.Lookup([]byte(name))] = " "
	}
	// The zero atom stands for every unknown element, which a style sheet may display in either way.
	for _, element := range []atom.Atom{0, atom.Sub, atom.Sup, atom.Rt, atom.Label} {
		separators[element] = wordbreak.Marker
	}
	for _, element := range []atom.Atom{
		atom.Del, atom.Ins, atom.S, atom.Strike, atom.Q, atom.Audio, atom.Canvas, atom.Embed,
		atom.Iframe, atom.Math, atom.Meter, atom.Noscript, atom.Object, atom.Progress, atom.Svg, atom.Template, atom.Video,
	} {
		separators[element] = styleMarker
	}
	return separators
}()

// sourceLineEnd stands for a line end in the document's source, which does not end a block.
const sourceLineEnd = "\r"

// textReplacer also removes soft hyphens. A zero-width space may separate two words, or only hint where one may break.
var textReplacer = strings.NewReplacer("\n", sourceLineEnd, "\u00ad", "", "\u200b", styleMarker)

// Convert returns the text of a document or fragment, with one line for each block.
func Convert(document string) string {
	text, _, _ := ConvertWithLinks(document)
	return text
}

// ConvertWithLinks is Convert that also returns the distinct link targets, percent-decoded, and the texts in
// attributes and comments. They are separate from text, where they would interrupt a phrase. isCut is that of ConvertWithReadings.
func ConvertWithLinks(document string) (text string, links []string, isCut bool) {
	text, mixedReadings, links, isCut := convertDocument(document, convertNested)
	if mixedReadings != "" {
		links = append(links, mixedReadings)
	}
	return text, links, isCut
}

// ConvertWithReadings is Convert that also returns the passages in which only some adjacent elements separate words.
// isCut is true if document has too many such elements to read them all.
func ConvertWithReadings(document string) (text, mixedReadings string, isCut bool) {
	text, mixedReadings, _, isCut = convertDocument(document, convertNested)
	return text, mixedReadings, isCut
}

// collapseSpaces joins the lines of texts that have a word, with one space between words. It keeps a sourceLineEnd between two
// characters of scripts without spaces as a line break, across which a search matches.
func collapseSpaces(texts ...string) string {
	var collapsed strings.Builder
	for _, text := range texts {
		collapsed.Grow(len(text))
		for line := range strings.Lines(text) {
			separator := "\n"
			for sourceLine := range strings.SplitSeq(line, sourceLineEnd) {
				last, _ := utf8.DecodeLastRuneInString(collapsed.String())
				if first, _ := utf8.DecodeRuneInString(strings.TrimSpace(sourceLine)); fold.IsUnspaced(last) && fold.IsUnspaced(first) {
					separator = "\n"
				}
				for word := range strings.FieldsSeq(sourceLine) {
					if collapsed.Len() > 0 {
						collapsed.WriteString(separator)
					}
					collapsed.WriteString(word)
					separator = " "
				}
			}
		}
	}
	return collapsed.String()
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
func convertNested(document string) string {
	if !strings.ContainsAny(document, "<&") {
		return strings.TrimSpace(document)
	}
	text, _, links, _ := convertDocument(document, strings.TrimSpace)
	return strings.TrimSpace(text + "\n" + strings.Join(links, "\n"))
}

// readAttribute returns the text of an attribute, or "" if it has none.
func readAttribute(element atom.Atom, key, value []byte, convertInner func(string) string) string {
	switch name := atom.Lookup(key); {
	case bytes.HasPrefix(bytes.TrimSpace(value), []byte("data:")) && bytes.Contains(value, []byte(";base64,")):
		return ""
	case name == atom.Srcdoc:
		return convertInner(string(value))
	case name == atom.Href && (element == atom.A || element == atom.Area || element == 0), name == atom.Action:
	case name == atom.Alt, name == atom.Title, name == atom.Placeholder, name == atom.Label, name == atom.Value && element == atom.Input:
	default:
		return ""
	}
	target := strings.ReplaceAll(strings.TrimSpace(string(value)), " ", "%20")
	// A mail filter that rewrites links percent-encodes the original target.
	return percent.Decode(target, func(content []byte) string { return strings.ToValidUTF8(string(content), "\ufffd") })
}
