package rest

import (
	"encoding/json"
	"errors"
	"regexp"

	"go.yaml.in/yaml/v3"
)

var leadingZeroPattern = regexp.MustCompile(`^[-+]?0[0-9_]`)

// requestBody is request.body, with each number and date as it is written.
type requestBody map[string]any

func (b *requestBody) UnmarshalYAML(node *yaml.Node) error {
	var members map[string]yaml.Node
	if node.Decode(new(any)) != nil || node.Decode(&members) != nil { // The first call rejects an alias that contains itself.
		return errors.New("expected a mapping that JSON can express")
	}
	*b = requestBody{}
	for name, member := range members {
		var err error
		if (*b)[name], err = decodeBodyValue(&member); err != nil {
			return err
		}
	}
	return nil
}

func decodeBodyValue(node *yaml.Node) (decoded any, err error) {
	isNumber := node.ShortTag() == "!!int" || node.ShortTag() == "!!float"
	switch {
	case node.Kind == yaml.AliasNode:
		return decodeBodyValue(node.Alias)
	case node.Kind == yaml.MappingNode:
		var members requestBody
		err = members.UnmarshalYAML(node)
		return map[string]any(members), err
	case node.Kind == yaml.SequenceNode:
		elements := make([]any, len(node.Content))
		for index := 0; index < len(elements) && err == nil; index++ {
			elements[index], err = decodeBodyValue(node.Content[index])
		}
		return elements, err
	case isNumber && leadingZeroPattern.MatchString(node.Value):
		return nil, errors.New("YAML reads a number with a leading zero as octal; remove the zero, or quote the value to send a string")
	case isNumber && jsonNumberPattern.MatchString(node.Value):
		return json.Number(node.Value), nil
	case node.ShortTag() == "!!timestamp":
		return node.Value, nil
	default:
		err = node.Decode(&decoded)
		return decoded, err
	}
}
