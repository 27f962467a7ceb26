package config

import (
	"slices"

	"go.yaml.in/yaml/v3"
)

// Value is one scalar of a source entry, after the expansion of variables.
type Value struct {
	// Keys is the path of mapping keys from the entry to the scalar.
	Keys []string
	// Index is the scalar's index in the innermost list around it, or zero.
	Index int
	Text  string
}

// ListValues returns the scalars of the entry that are not null.
func (s *Source) ListValues() []Value {
	if s.entry.Node == nil {
		return nil
	}
	return appendValues(nil, s.entry.Node, nil, 0)
}

// HasKey reports whether the entry has key, even with a null value.
func (s *Source) HasKey(key string) bool {
	return s.entry.Node != nil && findValue(s.entry.Node, key) != nil
}

func appendValues(values []Value, node *yaml.Node, keys []string, index int) []Value {
	switch {
	case node.Kind == yaml.MappingNode:
		for pair := range slices.Chunk(node.Content, 2) {
			values = appendValues(values, pair[1], append(slices.Clip(keys), pair[0].Value), index)
		}
	case node.Kind == yaml.SequenceNode:
		for itemIndex, item := range node.Content {
			values = appendValues(values, item, keys, itemIndex)
		}
	case node.Tag != nullTag:
		values = append(values, Value{Keys: keys, Index: index, Text: node.Value})
	}
	return values
}
