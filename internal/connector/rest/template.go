package rest

import (
	"encoding/json"
	"errors"
	"regexp"

	"go.yaml.in/yaml/v3"
)

// The placeholders that the connector fills. Variables and predicates supply the others.
const (
	placeholderLimit   = "limit"
	placeholderCursor  = "cursor"
	placeholderOffset  = "offset"
	placeholderPage    = "page"
	placeholderKey     = "key"
	placeholderNextKey = "next_key"
	placeholderOrder   = "order"
	placeholderFilter  = "filter"
	placeholderCount   = "count"
	// placeholderIDEqual restricts a list to one row.
	placeholderIDEqual = "id.eq"
	// placeholderIDList restricts it to several rows, whose ids are separated by commas.
	placeholderIDList = "id.in"
	// These belong to the requests for details and attachments.
	placeholderRowID        = "row.id"
	placeholderRowIDs       = "row.ids"
	placeholderParentID     = "parent.id"
	placeholderAttachmentID = "attachment.id"
)

var (
	builtInPlaceholders = []string{
		placeholderLimit, placeholderCursor, placeholderOffset, placeholderPage, placeholderKey, placeholderNextKey,
		placeholderOrder, placeholderFilter, placeholderCount, placeholderIDEqual, placeholderIDList,
	}
	placeholderPattern = regexp.MustCompile(`\{[A-Za-z_][\w.-]*\}`)

	errUnquotedTemplate = errors.New(`expected a template or a list of templates; write a placeholder in quotes, as in "{limit}"`)
)

// value is what replaces a placeholder.
type value struct {
	// text is used where the placeholder is a whole parameter or JSON string, whose own encoding protects it.
	text string
	// escaped is used inside longer text, which the API parses.
	escaped  string
	isNumber bool
}

// newTrustedValue returns a value from the configuration or the connector, which needs no escaping.
func newTrustedValue(text string) value { return value{text: text, escaped: text} }

func newNumberValue(literal string) value {
	return value{text: literal, escaped: literal, isNumber: true}
}

// bindings maps placeholder names to their values in one request. A name without a value is absent.
type bindings map[string]value

// template is text with {name} placeholders.
type template string

func (t template) listPlaceholders() []string {
	names := placeholderPattern.FindAllString(string(t), -1)
	for index, name := range names {
		names[index] = trimBraces(name)
	}
	return names
}

func trimBraces(placeholder string) string { return placeholder[1 : len(placeholder)-1] }

// isSinglePlaceholder reports whether t is one placeholder and nothing else.
func (t template) isSinglePlaceholder() bool {
	return t != "" && placeholderPattern.FindString(string(t)) == string(t)
}

// expandEscaped replaces the placeholders in one pass, so that a value is never read as a template.
// isBound is false if a placeholder has no value.
func (t template) expandEscaped(values bindings) (text string, isBound bool) {
	isBound = true
	text = placeholderPattern.ReplaceAllStringFunc(string(t), func(placeholder string) string {
		bound, ok := values[trimBraces(placeholder)]
		isBound = isBound && ok
		return bound.escaped
	})
	return text, isBound
}

// expandValue returns t as the value of a query parameter or of a JSON member.
func (t template) expandValue(values bindings) (expanded value, isBound bool) {
	if t.isSinglePlaceholder() {
		expanded, isBound = values[trimBraces(string(t))]
		return expanded, isBound
	}
	expanded.text, isBound = t.expandEscaped(values)
	return expanded, isBound
}

// alternatives is one template or a list of them. The first whose placeholders all have values applies.
type alternatives []template

func (a *alternatives) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*a = alternatives{template(node.Value)}
		return nil
	}
	if node.Decode((*[]template)(a)) != nil {
		return errUnquotedTemplate
	}
	return nil
}

func (a alternatives) expandFirst(values bindings) (text string, isBound bool) {
	for _, candidate := range a {
		if expanded, ok := candidate.expandValue(values); ok {
			return expanded.text, true
		}
	}
	return "", false
}

// mapStrings returns a copy of a decoded YAML value with each string replaced by the result of convert. It leaves out
// the members and elements for which convert returns false.
func mapStrings(node any, convert func(template) (any, bool)) (result any, isKept bool) {
	switch typed := node.(type) {
	case string:
		return convert(template(typed))
	case []any:
		elements := make([]any, 0, len(typed))
		for _, element := range typed {
			if converted, ok := mapStrings(element, convert); ok {
				elements = append(elements, converted)
			}
		}
		return elements, true
	case map[string]any:
		members := make(map[string]any, len(typed))
		for name, member := range typed {
			if converted, ok := mapStrings(member, convert); ok {
				members[name] = converted
			}
		}
		return members, true
	}
	return node, true
}

// expandBody returns the JSON text of a request body. A string that is only a numeric placeholder becomes a number.
func expandBody(body map[string]any, values bindings) ([]byte, error) {
	expanded, _ := mapStrings(body, func(text template) (any, bool) {
		bound, isBound := text.expandValue(values)
		if bound.isNumber {
			return json.Number(bound.text), isBound
		}
		return bound.text, isBound
	})
	return json.Marshal(expanded)
}

// placeholderUse says where the templates of a source hold a placeholder.
type placeholderUse struct {
	// keyPath is the configuration key of one such template.
	keyPath string
	// isEmbedded is true if the API parses the text around the placeholder, so that its value needs escaping.
	isEmbedded bool
	// isRepeatable is true if a clause holds only this placeholder, and so can be sent once for each predicate.
	isRepeatable bool
}

// indexPlaceholders returns the uses of the placeholders by name.
func (o *options) indexPlaceholders() map[string]placeholderUse {
	uses := map[string]placeholderUse{}
	addTemplate := func(keyPath string, text template, isClause bool) {
		names := text.listPlaceholders()
		for _, name := range names {
			uses[name] = placeholderUse{
				keyPath:      keyPath,
				isEmbedded:   uses[name].isEmbedded || isClause || !text.isSinglePlaceholder(),
				isRepeatable: uses[name].isRepeatable || (isClause && len(names) == 1),
			}
		}
	}
	for name, candidates := range o.Request.Query {
		for _, candidate := range candidates {
			addTemplate("request.query."+name, candidate, false)
		}
	}
	mapStrings(map[string]any(o.Request.Body), func(text template) (any, bool) {
		addTemplate("request.body", text, false)
		return nil, false
	})
	for _, clause := range o.Filter.Clauses {
		addTemplate("filter.clauses", clause, true)
	}
	return uses
}
