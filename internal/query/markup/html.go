package markup

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

const (
	blockElements = "address|article|aside|blockquote|body|button|caption|center|col|colgroup|dd|details|div|dl|dt|fieldset|" +
		"figcaption|figure|footer|form|h1|h2|h3|h4|h5|h6|head|header|hr|html|iframe|input|legend|li|link|main|meta|nav|noscript|ol|" +
		"option|p|pre|script|section|select|style|summary|table|tbody|td|textarea|tfoot|th|thead|title|tr|ul"
	inlineElements = "a|abbr|acronym|b|bdi|bdo|big|cite|code|del|dfn|em|font|i|ins|kbd|mark|nobr|nowiki|rb|ruby|s|samp|small|span|" +
		"strike|strong|time|tt|u|var|wbr"
	detachedElements = "img|label|o:p|q|ref|rp|rt|sub|sup"
	// maxElementNameBytes allows for the names of XML.
	maxElementNameBytes = 64
)

var (
	effectByElement = buildElementEffects()
	// optionalElements have content that a reader may skip.
	optionalElements = strings.Fields("del ref rp rt s strike sub sup")
	// otherBracketPattern matches a declaration, a conditional section of Microsoft Office, the target of a link in the
	// notation of Slack, or a tag with "<" in a quoted value.
	otherBracketPattern = regexp.MustCompile(`^<(!\[CDATA\[|(?i:!doctype|\?xml|!\[(end)?if)[^<>]*>|` +
		`(https?://|mailto:)[^\s|<>]*\||[A-Za-z][\w:-]*(\s+[\w:-]+=("[^"]*"|'[^']*'|[\w#%-]+))+\s*/?>)`)
	// escapedTagPattern matches an escaped tag that has no end tag.
	escapedTagPattern = regexp.MustCompile(`^&lt;(?i:br|hr|p|li) ?/?&gt;`)
)

func buildElementEffects() map[string]effect {
	effects := map[string]effect{}
	for names, kind := range map[string]effect{
		blockElements: endsBlock, inlineElements: joins, detachedElements: mayJoin,
	} {
		for name := range strings.SplitSeq(names, "|") {
			effects[name] = kind
		}
	}
	effects["br"] = endsLine
	return effects
}

// optionalElement is the start of one of the optionalElements, or of a hidden span.
type optionalElement struct {
	name         string
	outputOffset int
	// startsWithWord is true if SplitWordExpression finds the element where it follows a word.
	startsWithWord bool
}

// readAngleBracket renders the tag or the comment at start, and returns its length, or 0.
func (r *renderer) readAngleBracket(start int) int {
	rest := r.stored[start:]
	if strings.HasPrefix(rest, "<!--") {
		if end := r.findText(start+len("<!--"), "-->"); end >= 0 {
			return r.applyEffect(start, end-start, joins)
		}
		return 0
	}
	name, isEndTag, length := parseTag(rest)
	if length == 0 {
		if length = len(otherBracketPattern.FindString(rest[:min(len(rest), maxRuleBytes)])); length > 0 {
			r.applyEffect(start, length, separates)
		}
		return length
	}
	name = strings.ToLower(name)
	kind, isKnown := effectByElement[name]
	if !isKnown {
		// It may be the tag of an XML vocabulary, or text such as List<String>.
		return r.readUnknownTag(start, length)
	}
	if !isEndTag && (name == "script" || name == "style") {
		length = max(length, r.findEndTag(start+length, name)-start)
	}
	outputOffset := r.getOutputOffset(start)
	r.applyEffect(start, length, kind)
	if isEndTag || slices.Contains(optionalElements, name) || isHiddenSpan(name, rest[:length]) {
		next, _ := utf8.DecodeRuneInString(rest[length:])
		r.addOptionalTag(optionalElement{name, outputOffset, reading.IsWordCharacter(next)}, isEndTag)
	}
	return length
}

// isHiddenSpan reports whether tag, a start tag of the element name, is a span that a browser does not display.
func isHiddenSpan(name, tag string) bool {
	if name != "span" {
		return false
	}
	tag = strings.ToLower(tag)
	return strings.Contains(tag, "display:none") || strings.Contains(tag, "display: none")
}

// readUnknownTag leaves a tag with references to the other rules, since its attributes may be text.
func (r *renderer) readUnknownTag(start, length int) int {
	if strings.Contains(r.stored[start:start+length], "&") {
		r.openOptionalRange(start, length)
		return 0
	}
	return r.applyEffect(start, length, mayBeTag)
}

// readEscapedTag lets a phrase pass over a tag such as &lt;br&gt; at start.
func (r *renderer) readEscapedTag(start int) {
	if rest := r.stored[start:]; strings.HasPrefix(rest, "&lt;") {
		if length := len(escapedTagPattern.FindString(rest[:min(len(rest), maxReferenceBytes)])); length > 0 {
			r.openOptionalRange(start, length)
		}
	}
}

func (r *renderer) addOptionalTag(tag optionalElement, isEndTag bool) {
	index := slices.IndexFunc(r.openElements, func(open optionalElement) bool { return open.name == tag.name })
	switch {
	case !isEndTag && index < 0:
		r.openElements = append(r.openElements, tag)
	case !isEndTag:
		r.openElements[index] = tag
	case index >= 0:
		open := r.openElements[index]
		r.alternatives = append(r.alternatives, reading.Alternative{Start: open.outputOffset, End: len(r.output), Text: " "})
		if open.startsWithWord {
			r.wordAlternatives = append(r.wordAlternatives, reading.Alternative{Start: open.outputOffset, End: len(r.output)})
		}
		r.openElements = slices.Delete(r.openElements, index, index+1)
	}
}

// parseTag returns the length 0 unless text starts with a tag. A tag has no further "<", so each byte is read for one tag at most.
func parseTag(text string) (name string, isEndTag bool, length int) {
	rest, isEndTag := strings.CutPrefix(text[1:], "/")
	nameLength := 0
	for nameLength < len(rest) && (isAlphanumeric(rest[nameLength]) || strings.IndexByte(":_-", rest[nameLength]) >= 0) {
		nameLength++
	}
	name, rest = rest[:nameLength], rest[nameLength:]
	if name == "" || !isLetter(name[0]) || len(name) > maxElementNameBytes || rest == "" ||
		strings.IndexByte(" \t\r\n/>", rest[0]) < 0 || strings.HasSuffix(name, ":") {
		return "", false, 0
	}
	attributes, _, _ := strings.Cut(rest, "<")
	if end := findTagEnd(attributes); end >= 0 {
		return name, isEndTag, len(text) - len(rest) + end + 1
	}
	return "", false, 0
}

// findTagEnd returns the index of the first ">" outside a quoted value, or else that of the first, or -1.
func findTagEnd(attributes string) int {
	for index := 0; index < len(attributes); index++ {
		switch character := attributes[index]; {
		case character == '>':
			return index
		case (character == '"' || character == '\'') && attributes[index-1] == '=':
			index += 1 + strings.IndexByte(attributes[index+1:], character)
		}
	}
	return strings.IndexByte(attributes, '>')
}
