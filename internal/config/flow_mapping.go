package config

import (
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

var (
	joinedKeyPattern = regexp.MustCompile(`^([A-Za-z_][\w.-]*):[^/]`)
	separatorPattern = regexp.MustCompile(`:(\s|$)`)
	quotedKeyPattern = regexp.MustCompile(`^(?s:"(?:[^"\\]|\\.)*"|'(?:[^']|'')*')`)
	commentPattern   = regexp.MustCompile(`\s#.*`)
)

// checkFlowEntry refuses the key at index of the mapping e if it is in braces and no colon follows it. YAML reads {a: b, c} as two keys, so
// the value of a would lose its rest. The key may be part of a password, so the error omits it.
func (x *expander) checkFlowEntry(e element, index int) error {
	key, value := e.Content[index], e.Content[index+1]
	if e.Style&yaml.FlowStyle == 0 || value.Tag != nullTag || value.Value != "" || x.hasSeparator(key, value) {
		return nil
	}
	// A key that touches the comma, as in {password: a,b:c}, is more probably the rest of a value.
	touchesComma := index > 0 && strings.HasSuffix(x.getTextBetween(e.Content[index-1], key), ",\n")
	if match := joinedKeyPattern.FindStringSubmatch(key.Value); match != nil && key.Style == 0 && !touchesComma {
		return e.withNode(key).errorf("a space must follow the colon after %q", match[1])
	}
	if index == 0 { // The first key continues no value.
		return nil
	}
	return e.withNode(key).errorf("a comma ends the value of %q inside braces; put the whole value in quotes, or a colon after the next key", e.Content[index-2].Value)
}

// hasSeparator reports whether a colon follows key, outside its text and outside comments.
func (x *expander) hasSeparator(key, value *yaml.Node) bool {
	text := quotedKeyPattern.ReplaceAllString(x.getTextBetween(key, value), "")
	if key.Style == 0 {
		text = strings.TrimPrefix(text, key.Value) // The parser keeps a colon before a comma or a brace in the key.
	}
	return separatorPattern.MatchString(commentPattern.ReplaceAllString(text, ""))
}

// getTextBetween returns the text from the start of first to the start of second.
func (x *expander) getTextBetween(first, second *yaml.Node) string {
	var text strings.Builder
	for line := first.Line; line <= min(second.Line, len(x.lines)); line++ {
		characters := x.lines[line-1]
		if line == second.Line {
			characters = characters[:min(second.Column-1, len(characters))]
		}
		if line == first.Line {
			characters = characters[min(first.Column-1, len(characters)):]
		}
		text.WriteString(string(characters) + "\n")
	}
	return text.String()
}
