package htmltext

import (
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/fedsearch/fedsearch/internal/base/wordbreak"
)

// separatingProperties holds the CSS by which an inline element may be displayed apart from its neighbors.
var separatingProperties = strings.Fields("display float position margin padding border visibility vertical-align line-through")

var depthStepByTokenType = map[html.TokenType]int{html.StartTagToken: 1, html.EndTagToken: -1}

// converter is the state of one call of convertDocument.
type converter struct {
	tokenizer    *html.Tokenizer
	convertInner func(string) string
	blocks       strings.Builder
	links        []string
	isListed     map[string]bool
	revisions    revisions
	// codeElement is the open script or style element, or 0, and code is its content.
	codeElement atom.Atom
	code        string
	// styledDepths counts the open elements of each name, from the outermost one that a style may set apart.
	styledDepths map[atom.Atom]int
	// hasLayoutRules is true after a style sheet or a flex or grid container, which can set apart an element without attributes.
	hasLayoutRules bool
}

func convertDocument(document string, convertInner func(string) string) (text, mixedReadings string, links []string, isCut bool) {
	c := converter{
		tokenizer: html.NewTokenizer(strings.NewReader(document)), convertInner: convertInner,
		isListed: map[string]bool{"": true}, styledDepths: map[atom.Atom]int{},
	}
	c.blocks.Grow(len(document))
	for tokenType := c.tokenizer.Next(); tokenType != html.ErrorToken; tokenType = c.tokenizer.Next() {
		switch tokenType {
		case html.TextToken:
			if c.codeElement == 0 {
				c.writeText(textReplacer.Replace(string(c.tokenizer.Text())))
			} else {
				c.code = string(c.tokenizer.Text())
			}
		case html.CommentToken:
			c.addLink(convertInner(trimComment(string(c.tokenizer.Text()))))
		case html.StartTagToken, html.EndTagToken, html.SelfClosingTagToken:
			c.readTag(tokenType)
		}
	}
	// A script or a style sheet without an end tag contains the rest of the document.
	c.addLink(convertInner(c.code))
	c.endCode()
	c.revisions.endLine()
	text, splitLines := resolveMarkers(c.blocks.String())
	if splitLines != "" || strings.Contains(c.blocks.String(), wordbreak.Marker) {
		mixedReadings, isCut = listMixedReadings(c.blocks.String())
	}
	revisedLines, splitRevisedLines := resolveMarkers(c.revisions.lines.String())
	return collapseSpaces(text, splitLines, revisedLines, splitRevisedLines), mixedReadings, c.links, isCut
}

func (c *converter) addLink(link string) {
	if !c.isListed[link] {
		c.isListed[link] = true
		c.links = append(c.links, link)
	}
}

func (c *converter) endCode() {
	for _, text := range listCodeTexts(c.codeElement, c.code) {
		c.addLink(text)
	}
	c.codeElement, c.code = 0, ""
}

func (c *converter) writeText(text string) {
	c.revisions.addText(c.blocks.String(), text)
	c.blocks.WriteString(text)
}

func (c *converter) readTag(tokenType html.TokenType) {
	name, hasAttribute := c.tokenizer.TagName()
	element := atom.Lookup(name)
	if element == 0 && slices.Contains(name, '@') { // An address or a URL whose angle brackets are not escaped.
		c.addLink(string(name))
	} else if string(name) == "http:" || string(name) == "https:" {
		c.addLink(strings.Trim(string(c.tokenizer.Raw()), "<>"))
	}
	if c.codeElement == atom.Style && strings.Contains(strings.ToLower(c.code), "<style") {
		// This end tag belongs to a later style sheet.
		c.addLink(c.convertInner(c.code))
	}
	c.endCode()
	if tokenType == html.StartTagToken && (element == atom.Script || element == atom.Style) {
		c.codeElement = element
	} else {
		// The content of an element such as <noscript> or an unclosed <title> is still markup.
		c.tokenizer.NextIsNotRawText()
	}
	c.hasLayoutRules = c.hasLayoutRules || element == atom.Style || element == atom.Link
	isStyled := hasAttribute && c.readAttributes(element)
	step := depthStepByTokenType[tokenType]
	separator := separatorByElement[element]
	if separator == "" && (isStyled || c.styledDepths[element] > 0 || (c.hasLayoutRules && (element == atom.Span || element == atom.A))) {
		c.styledDepths[element] = max(0, c.styledDepths[element]+step)
		separator = styleMarker
	}
	// The separators of a revision belong to it.
	c.revisions.addDepth(element, max(step, 0))
	c.writeText(separator)
	c.revisions.addDepth(element, min(step, 0))
}

// readAttributes adds the texts in the attributes of the current tag, and reports whether a style may set its element apart.
func (c *converter) readAttributes(element atom.Atom) (isStyled bool) {
	for hasMore := true; hasMore; {
		var key, value []byte
		key, value, hasMore = c.tokenizer.TagAttr()
		c.addLink(readAttribute(element, key, value, c.convertInner))
		switch string(key) {
		case "class", "id", "hidden":
			isStyled = true
		case "style":
			style := strings.ToLower(string(value))
			isStyled = isStyled || slices.ContainsFunc(separatingProperties, func(name string) bool { return strings.Contains(style, name) })
			c.hasLayoutRules = c.hasLayoutRules || strings.Contains(style, "flex") || strings.Contains(style, "grid")
		}
	}
	return isStyled
}
