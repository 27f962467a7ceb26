package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits on a document. The last two apply after aliases are expanded.
const (
	maxFileBytes = 8 << 20
	maxNodeCount = 500_000
	maxDepth     = 32
)

// Error is a fault in a configuration file. It never holds the value of a credential.
type Error struct {
	File string
	// Line is 1-based, or zero if the fault has no line.
	Line int
	// Scope names the enclosing source, if any, and the path of the key.
	Scope   string
	Message string
}

func (e *Error) Error() string {
	location := e.File
	if e.Line > 0 {
		location += ":" + strconv.Itoa(e.Line)
	}
	if e.Scope != "" {
		location += ": " + e.Scope
	}
	return location + ": " + e.Message
}

// element is a YAML node with the context that an error about it needs.
type element struct {
	*yaml.Node
	file       string
	sourceName string
	keyPath    string
}

func (e element) errorf(format string, arguments ...any) error {
	scope := e.keyPath
	if e.sourceName != "" {
		scope = strings.TrimSuffix(fmt.Sprintf("source %q: %s", e.sourceName, e.keyPath), ": ")
	}
	return &Error{File: e.file, Line: e.Line, Scope: scope, Message: fmt.Sprintf(format, arguments...)}
}

// withNode returns the element of another node under the same key path.
func (e element) withNode(node *yaml.Node) element {
	e.Node = node
	return e
}

// withKey returns the element of node, which is the value of key in e.
func (e element) withKey(key string, node *yaml.Node) element {
	e.keyPath = strings.TrimPrefix(e.keyPath+"."+key, ".")
	return e.withNode(node)
}

// find returns the element at the path of keys. An absent key gets the line of its nearest ancestor.
func (e element) find(keys ...string) element {
	for _, key := range keys {
		value := findValue(e.Node, key)
		if value == nil {
			value = &yaml.Node{Kind: yaml.ScalarNode, Tag: nullTag, Line: e.Line}
		}
		e = e.withKey(key, value)
	}
	return e
}

const nullTag = "!!null"

func (e element) isNull() bool { return e.Tag == nullTag }

func findValue(mapping *yaml.Node, key string) *yaml.Node {
	for index := 0; mapping.Kind == yaml.MappingNode && index < len(mapping.Content); index += 2 {
		if mapping.Content[index].Value == key {
			return mapping.Content[index+1]
		}
	}
	return nil
}

var syntaxErrorPattern = regexp.MustCompile(`^(?:yaml: )?(?:line (\d+): )?`)

// syntaxHints describes the typing errors and invisible characters that the parser's messages do not name.
var syntaxHints = []struct {
	pattern     *regexp.Regexp
	description string
}{
	{regexp.MustCompile(`(?m)^ *\t`), "is indented with a tab instead of spaces"},
	{regexp.MustCompile(`(?m)(^ *|:)\x{A0}`), "has a no-break space (U+00A0) instead of a space"},
	{regexp.MustCompile("(?m)^```"), "is a Markdown code fence"},
	{regexp.MustCompile(`(?m)^ *[a-z_]+:[^\s/\x{A0}]`), "has no space after its colon"},
	// Package regexp reads each byte that is not UTF-8 as U+FFFD.
	{regexp.MustCompile(`[\x00\x{FFFD}]`), "is not UTF-8, so save the file in that encoding"},
	{regexp.MustCompile(`[\x01-\x08\x0B\x0C\x0E-\x1F\x7F]`), "has a control character"},
}

func convertSyntaxError(file string, text []byte, err error) error {
	match := syntaxErrorPattern.FindStringSubmatch(err.Error())
	line, _ := strconv.Atoi(match[1])
	clauses := []string{"invalid YAML: " + strings.TrimPrefix(err.Error(), match[0])}
	for _, hint := range syntaxHints {
		if location := hint.pattern.FindIndex(text); location != nil {
			clauses = append(clauses, fmt.Sprintf("line %d %s", 1+bytes.Count(text[:location[0]], []byte("\n")), hint.description))
		}
	}
	return &Error{File: file, Line: line, Message: strings.Join(clauses, "; ")}
}

// parseDocument returns the root of the YAML text with aliases, merge keys and ${NAME} references expanded.
func parseDocument(file string, data []byte) (element, error) {
	root := element{Node: &yaml.Node{}, file: file}
	if len(data) > maxFileBytes {
		return root, root.errorf("the file exceeds the limit of %d bytes", maxFileBytes)
	}
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return root, root.errorf("invalid text encoding: %v", err)
	}
	markedText := markReferences(data)
	decoder := yaml.NewDecoder(bytes.NewReader(markedText))
	var document, nextDocument yaml.Node
	switch err := decoder.Decode(&document); {
	case errors.Is(err, io.EOF):
		return root, root.errorf("the file is empty")
	case err != nil:
		return root, convertSyntaxError(file, data, err)
	}
	if err := decoder.Decode(&nextDocument); !errors.Is(err, io.EOF) && (err != nil || nextDocument.Content[0].Tag != nullTag) {
		return root, root.withNode(&nextDocument).errorf("unexpected text after the first YAML document")
	}
	lines := splitLines(string(markedText))
	x := expander{lines: lines, bareTagLocations: findBareTags(lines)}
	expanded, err := x.expandNode(root.withNode(document.Content[0]), 0)
	return root.withNode(expanded), err
}

// expander copies a YAML tree into one without aliases, merge keys, duplicate keys or references.
type expander struct {
	nodeCount        int
	lines            [][]rune
	bareTagLocations map[textLocation]bool
}

// textLocation is 1-based and counts characters, as a yaml.Node does.
type textLocation struct{ line, column int }

var lineBreakPattern = regexp.MustCompile(`\r\n|[\r\n\x{85}\x{2028}\x{2029}]`)

// splitLines returns the characters of each line, and a space after them.
func splitLines(text string) (lines [][]rune) {
	for _, line := range lineBreakPattern.Split(text, -1) {
		lines = append(lines, []rune(line+" "))
	}
	return lines
}

// findBareTags locates each ! that precedes white space. The parser drops that tag, but its node starts there.
func findBareTags(lines [][]rune) map[textLocation]bool {
	locations := map[textLocation]bool{}
	for lineIndex, characters := range lines {
		for index, character := range characters {
			if character == '!' && strings.ContainsRune(" \t", characters[index+1]) {
				locations[textLocation{lineIndex + 1, index + 1}] = true
			}
		}
	}
	return locations
}

func (x *expander) expandNode(e element, depth int) (*yaml.Node, error) {
	x.nodeCount++
	if x.nodeCount > maxNodeCount || depth > maxDepth {
		return nil, e.errorf("the document exceeds %d values or %d levels of nesting", maxNodeCount, maxDepth)
	}
	// Programs that write YAML can put a bare ! before a quoted value.
	hasBareTag := e.Kind == yaml.ScalarNode && e.Style == 0 && x.bareTagLocations[textLocation{e.Line, e.Column}]
	if hasBareTag || strings.HasPrefix(e.Tag, "!") && !strings.HasPrefix(e.Tag, "!!") { // The tag may be a password, so the error omits it.
		return nil, e.errorf("YAML reads a value that starts with ! as a tag; put the value in quotes")
	}
	node := &yaml.Node{Kind: e.Kind, Style: e.Style, Tag: e.Tag, Line: e.Line, Column: e.Column}
	var err error
	switch e.Kind {
	case yaml.AliasNode:
		return x.expandNode(e.withNode(e.Alias), depth+1)
	case yaml.MappingNode:
		node.Content, err = x.expandMapping(e, depth)
	case yaml.SequenceNode:
		node.Content = make([]*yaml.Node, len(e.Content))
		for index := 0; index < len(e.Content) && err == nil; index++ {
			node.Content[index], err = x.expandNode(e.withNode(e.Content[index]), depth+1)
		}
	default:
		node.Value, err = expandScalar(e)
	}
	return node, err
}

// expandMapping returns the keys and values of e, followed by those of its merge keys that e does not override.
func (x *expander) expandMapping(e element, depth int) ([]*yaml.Node, error) {
	var content, mergedMappings []*yaml.Node
	lineByKey := map[string]int{}
	for index := 0; index < len(e.Content); index += 2 {
		key := e.withNode(e.Content[index])
		if err := x.checkFlowEntry(e, index); err != nil {
			return nil, err
		}
		if key.Kind != yaml.ScalarNode || hasReference(key.Value) {
			return nil, key.errorf("a key must be plain text; ${NAME} is expanded only in values")
		}
		if line, ok := lineByKey[key.Value]; ok {
			return nil, key.errorf("duplicate key %q, first set on line %d", key.Value, line)
		}
		lineByKey[key.Value] = key.Line
		value, err := x.expandNode(e.withKey(key.Value, e.Content[index+1]), depth+1)
		switch {
		case err != nil:
			return nil, err
		case key.Tag != "!!merge":
			content = append(content, key.Node, value)
		case value.Kind == yaml.SequenceNode:
			mergedMappings = value.Content
		default:
			mergedMappings = []*yaml.Node{value}
		}
	}
	for _, mapping := range mergedMappings {
		if mapping.Kind != yaml.MappingNode {
			return nil, e.errorf(`the value of "<<" must be a mapping or a list of mappings`)
		}
		for index := 0; index < len(mapping.Content); index += 2 {
			if key := mapping.Content[index]; lineByKey[key.Value] == 0 {
				lineByKey[key.Value] = key.Line
				content = append(content, key, mapping.Content[index+1])
			}
		}
	}
	return content, nil
}
