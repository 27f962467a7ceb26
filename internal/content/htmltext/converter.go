package htmltext

import (
	"slices"
	"strings"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/fedsearch/fedsearch/internal/base/backslash"
	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// separatingProperties holds the CSS by which an inline element may be displayed apart from its neighbors.
var separatingProperties = strings.Fields("display float position margin padding border visibility vertical-align line-through")

var depthStepByTokenType = [...]int{html.StartTagToken: 1, html.EndTagToken: -1, html.SelfClosingTagToken: 0}

// revisionStartBytes is the memory of each element of a full array of revisionStarts that grows.
const revisionStartBytes = 16

// converter is the state of one call of convertDocument.
type converter struct {
	tokenizer    *html.Tokenizer
	budget       *reading.Budget
	convertInner func(string, *reading.Budget) reading.Text
	writer       textWriter
	links        []reading.Text
	isListed     map[string]bool
	// revisionStarts holds the offsets of the open deletions and insertions.
	revisionStarts map[atom.Atom][]int
	// annotationStart is the offset of the open ruby annotation, or -1. scriptStart is that of the last tag with boundaryScript.
	annotationStart, scriptStart int
	// codeElement is the open script or style element, or 0, and code is its content.
	codeElement atom.Atom
	code        string
	// styledDepths counts the open elements of each name, from the outermost one that a style may set apart.
	styledDepths map[atom.Atom]int
	// hasLayoutRules is true after a style sheet or a flex or grid container, which can set apart an element without attributes.
	hasLayoutRules bool
}

func convertDocument(
	document string, budget *reading.Budget, convertInner func(string, *reading.Budget) reading.Text,
) (text reading.Text, links []reading.Text) {
	c := converter{
		tokenizer: html.NewTokenizer(strings.NewReader(document)), convertInner: convertInner, annotationStart: -1,
		budget: budget, writer: textWriter{budget: budget},
		isListed: map[string]bool{}, styledDepths: map[atom.Atom]int{}, revisionStarts: map[atom.Atom][]int{},
	}
	for tokenType := c.tokenizer.Next(); tokenType != html.ErrorToken && budget.Step(); tokenType = c.tokenizer.Next() {
		switch tokenType {
		case html.TextToken:
			if c.codeElement == 0 {
				c.writer.writeText(c.tokenizer.Text())
			} else {
				c.code = string(c.tokenizer.Text())
			}
		case html.CommentToken:
			c.addNested(trimComment(string(c.tokenizer.Text())))
		case html.StartTagToken, html.EndTagToken, html.SelfClosingTagToken:
			c.readTag(tokenType)
		}
	}
	// A script or a style sheet without an end tag contains the rest of the document.
	c.addNested(c.code)
	c.endCode()
	return c.writer.buildText(), c.links
}

func (c *converter) addLink(link string) { c.addNote(reading.Text{Value: link}) }

func (c *converter) addNested(document string) { c.addNote(c.convertInner(document, c.budget)) }

func (c *converter) addNote(note reading.Text) {
	// linkBytes is the memory of a link in isListed and in the arrays that hold it.
	const linkBytes = 160
	if note.Value != "" && !c.isListed[note.Value] && c.budget.Hold(linkBytes) {
		c.isListed[note.Value] = true
		c.links = append(c.links, note)
	}
}

func (c *converter) endCode() {
	if c.codeElement == 0 {
		return
	}
	for text := range iterateCodeTexts(c.codeElement, c.code) {
		if c.addLink(strings.TrimSpace(backslash.Unescape(text))); !c.budget.Step() {
			break
		}
	}
	c.codeElement, c.code = 0, ""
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
		c.addNested(c.code)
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
	kind := boundaryByElement[element]
	if kind == boundaryNone && (isStyled || c.styledDepths[element] > 0 || (c.hasLayoutRules && (element == atom.Span || element == atom.A))) {
		c.styledDepths[element] = max(0, c.styledDepths[element]+step)
		kind = boundaryOptional
	}
	c.trackOmissions(element, step)
	c.writeBoundary(element, kind)
}

func (c *converter) writeBoundary(element atom.Atom, kind boundary) {
	switch kind {
	case boundaryNone:
	case boundaryBlock:
		c.writer.writeSeparator('\n')
	case boundaryWord:
		c.writer.writeSeparator(' ')
	case boundaryScript:
		if end := len(c.writer.text); element == atom.Sub && c.writer.isFootnoteMark(c.scriptStart) {
			// The letters around the subscript of N₂O form no word.
			c.writer.addAlternative(c.scriptStart, end, " ")
		} else if c.writer.isFootnoteMark(c.scriptStart) {
			c.writer.addOmission(c.scriptStart)
		}
		c.scriptStart, c.writer.hasOptionalBreak = len(c.writer.text), true
	case boundaryOptional:
		c.writer.hasOptionalBreak = true
	}
}

// trackOmissions lets a reading leave out each deletion, insertion and ruby annotation. step is 1 for a start tag, and -1 for an end tag.
func (c *converter) trackOmissions(element atom.Atom, step int) {
	switch element {
	case atom.Del, atom.S, atom.Strike, atom.Ins:
		if starts := c.revisionStarts[element]; step > 0 && (len(starts) < cap(starts) || c.budget.Hold(len(starts)*revisionStartBytes)) {
			c.revisionStarts[element] = append(starts, len(c.writer.text))
		} else if step < 0 && len(starts) > 0 {
			c.writer.addOmission(starts[len(starts)-1])
			c.revisionStarts[element] = starts[:len(starts)-1]
		}
	case atom.Rt, atom.Rp, atom.Rb, atom.Ruby: // The end tags of an annotation are optional.
		if c.annotationStart >= 0 {
			c.writer.addOmission(c.annotationStart)
		}
		c.annotationStart = -1
		if step > 0 && (element == atom.Rt || element == atom.Rp) {
			c.annotationStart = len(c.writer.text)
		}
	}
}

// readAttributes adds the texts in the attributes of the current tag, and reports whether a style may set its element apart.
func (c *converter) readAttributes(element atom.Atom) (isStyled bool) {
	for hasMore := true; hasMore && c.budget.Step(); {
		var key, value []byte
		key, value, hasMore = c.tokenizer.TagAttr()
		c.addLink(readAttribute(element, key, value))
		switch string(key) {
		case "srcdoc":
			c.addNested(string(value))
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
