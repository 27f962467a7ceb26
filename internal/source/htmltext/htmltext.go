// Package htmltext reduces HTML to the text that a browser displays.
package htmltext

import (
	"net/url"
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

// ConvertWithLinks is Convert that also returns the distinct link targets, percent-decoded, the alternative
// texts of images and the values of form fields. They are separate from text, where they would interrupt a phrase.
func ConvertWithLinks(document string) (text string, links []string) {
	var blocks strings.Builder
	blocks.Grow(len(document))
	tokenizer := html.NewTokenizer(strings.NewReader(document))
	isInCode, isListed := false, map[string]bool{"": true}
	for tokenType := tokenizer.Next(); tokenType != html.ErrorToken; tokenType = tokenizer.Next() {
		switch tokenType {
		case html.TextToken:
			if !isInCode {
				blocks.WriteString(textReplacer.Replace(string(tokenizer.Text())))
			}
		case html.StartTagToken, html.EndTagToken, html.SelfClosingTagToken:
			name, _ := tokenizer.TagName()
			element := atom.Lookup(name)
			isInCode = tokenType == html.StartTagToken && (element == atom.Script || element == atom.Style)
			if !isInCode {
				// The content of an element such as <noscript> or an unclosed <title> is still markup.
				tokenizer.NextIsNotRawText()
			}
			blocks.WriteString(separatorByElement[element])
			if link := readLink(tokenizer, element); !isListed[link] {
				isListed[link] = true
				links = append(links, link)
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

var linkAttributeByElement = map[atom.Atom]string{atom.A: "href", atom.Area: "href", atom.Form: "action", atom.Img: "alt", atom.Input: "value"}

// readLink returns the link of the current tag, or "".
func readLink(tokenizer *html.Tokenizer, element atom.Atom) string {
	attribute, hasMore := linkAttributeByElement[element]
	for hasMore {
		var key, value []byte
		key, value, hasMore = tokenizer.TagAttr()
		if string(key) != attribute {
			continue
		}
		link := strings.TrimSpace(string(value))
		if strings.HasPrefix(link, "data:") && strings.Contains(link, ";base64,") {
			return ""
		}
		// A mail filter that rewrites links percent-encodes the original target.
		if decoded, err := url.PathUnescape(link); err == nil {
			link = strings.ToValidUTF8(decoded, "\ufffd")
		}
		return link
	}
	return ""
}
