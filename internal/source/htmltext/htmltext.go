// Package htmltext reduces HTML to the text that a browser displays.
package htmltext

import (
	"bytes"
	"net/url"
	"regexp"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/fedsearch/fedsearch/internal/base/wordbreak"
)

// separatorByElement holds the elements that end a word. Others, such as <b>, may stand inside one.
var separatorByElement = func() map[atom.Atom]string {
	separators := map[atom.Atom]string{}
	for name := range strings.FieldsSeq(`address article aside blockquote body br caption center dd div dl dt fieldset
		figcaption figure footer form h1 h2 h3 h4 h5 h6 header hr legend li main nav ol p pre section summary table title tr ul`) {
		separators[atom.Lookup([]byte(name))] = "\n"
	}
	for name := range strings.FieldsSeq("button img input option select td textarea th") {
		separators[atom.Lookup([]byte(name))] = " "
	}
	// The zero atom stands for every unknown element, which a style sheet may display in either way.
	for _, element := range []atom.Atom{0, atom.Sub, atom.Sup, atom.Rt, atom.Label} {
		separators[element] = wordbreak.Marker
	}
	return separators
}()

// textReplacer turns line ends into spaces, and removes the invisible characters that only hint where a word may break.
var textReplacer = strings.NewReplacer("\n", " ", "\u00ad", "", "\u200b", "")

// Convert returns the text of a document or fragment, with one line for each block.
func Convert(document string) string {
	text, _ := ConvertWithLinks(document)
	return text
}

// ConvertWithLinks is Convert that also returns the distinct link targets, percent-decoded, and the texts in
// attributes and comments. They are separate from text, where they would interrupt a phrase.
func ConvertWithLinks(document string) (text string, links []string) {
	return convertDocument(document, convertNested)
}

func convertDocument(document string, convertInner func(string) string) (text string, links []string) {
	var blocks strings.Builder
	blocks.Grow(len(document))
	tokenizer := html.NewTokenizer(strings.NewReader(document))
	isInCode, isListed := false, map[string]bool{"": true}
	addLink := func(link string) {
		if !isListed[link] {
			isListed[link] = true
			links = append(links, link)
		}
	}
	for tokenType := tokenizer.Next(); tokenType != html.ErrorToken; tokenType = tokenizer.Next() {
		switch tokenType {
		case html.TextToken:
			if !isInCode {
				blocks.WriteString(textReplacer.Replace(string(tokenizer.Text())))
			}
		case html.CommentToken:
			addLink(convertInner(trimComment(string(tokenizer.Text()))))
		case html.StartTagToken, html.EndTagToken, html.SelfClosingTagToken:
			name, hasAttribute := tokenizer.TagName()
			element := atom.Lookup(name)
			isInCode = tokenType == html.StartTagToken && (element == atom.Script || element == atom.Style)
			if !isInCode {
				// The content of an element such as <noscript> or an unclosed <title> is still markup.
				tokenizer.NextIsNotRawText()
			}
			blocks.WriteString(separatorByElement[element])
			for hasAttribute {
				var key, value []byte
				key, value, hasAttribute = tokenizer.TagAttr()
				addLink(readAttribute(element, key, value, convertInner))
			}
		}
	}
	text, splitLines := wordbreak.Resolve(blocks.String())
	return collapseSpaces(text, splitLines), links
}

// collapseSpaces joins the lines of texts that have a word, with one space between words.
func collapseSpaces(texts ...string) string {
	var collapsed strings.Builder
	for _, text := range texts {
		collapsed.Grow(len(text))
		for line := range strings.Lines(text) {
			separator := "\n"
			for word := range strings.FieldsSeq(line) {
				if collapsed.Len() > 0 {
					collapsed.WriteString(separator)
				}
				collapsed.WriteString(word)
				separator = " "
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
	text, links := convertDocument(document, strings.TrimSpace)
	return strings.TrimSpace(text + "\n" + strings.Join(links, "\n"))
}

// readAttribute returns the text of an attribute, or "" if it has none.
func readAttribute(element atom.Atom, key, value []byte, convertInner func(string) string) string {
	switch name := atom.Lookup(key); {
	case bytes.HasPrefix(bytes.TrimSpace(value), []byte("data:")) && bytes.Contains(value, []byte(";base64,")):
		return ""
	case name == atom.Srcdoc:
		return convertInner(string(value))
	case name == atom.Href && (element == atom.A || element == atom.Area), name == atom.Action:
	case name == atom.Alt, name == atom.Title, name == atom.Placeholder, name == atom.Label, name == atom.Value && element == atom.Input:
	default:
		return ""
	}
	text := strings.TrimSpace(string(value))
	// A mail filter that rewrites links percent-encodes the original target.
	if decoded, err := url.PathUnescape(text); err == nil {
		return strings.ToValidUTF8(decoded, "\ufffd")
	}
	return text
}
