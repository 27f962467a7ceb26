package opensearch

import (
	"encoding/json"
	"path"
	"slices"
	"strings"
)

// sourceFilter is the member _source of a mapping.
type sourceFilter struct {
	Enabled  *bool    `json:"enabled"`
	Includes []string `json:"includes"`
	Excludes []string `json:"excludes"`
}

// explainAbsence says why documents can match on fieldPath without showing its values, or returns "". The engine would
// reject those matches, because it filters the rows again.
func (d indexDescription) explainAbsence(fieldPath string) string {
	filter := d.Mappings.Source
	if isFalse(filter.Enabled) || matchesAnyPattern(filter.Excludes, fieldPath) ||
		(len(filter.Includes) > 0 && !matchesAnyPattern(filter.Includes, fieldPath)) {
		return "left out by the mapping"
	}
	current := d.Mappings
	for _, name := range current.splitPath(fieldPath) {
		if _, isMultiField := current.Fields[name]; isMultiField {
			return "a multi-field; name its parent in paths"
		}
		current = current.Properties[name]
	}
	switch {
	case current.Type == "alias":
		return "an alias; name its target in paths"
	case d.Mappings.copiesTo(fieldPath):
		return "a target of copy_to; declare the fields that are copied"
	default:
		return ""
	}
}

// needsSource reports whether a hit without _source would lack the values of selected.
func (m *mapping) needsSource(selected member) bool {
	return selected.name != "id" && !m.computedPaths[selected.path] && !m.getDate(selected).hasDocValues()
}

// isComputed is true if the values of fieldPath come from a script or from the mapping. The cluster is asked for those of a date
// in any case, so one that a script fills at index time remains a date that can sort.
func (d indexDescription) isComputed(fieldPath string) bool {
	if found, _ := d.findProperty(fieldPath); found.Type == "constant_keyword" || found.Script != nil && found.Type != "date" {
		return true
	}
	for _, scripted := range []map[string]json.RawMessage{d.Mappings.Derived, d.Mappings.Runtime} {
		for name := range scripted {
			if strings.HasPrefix(fieldPath+".", name+".") {
				return true
			}
		}
	}
	return false
}

// matchesAnyPattern reports whether a wildcard pattern matches fieldPath or an object that holds it.
func matchesAnyPattern(patterns []string, fieldPath string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, fieldPath) // A malformed pattern matches nothing.
		isInside, _ := path.Match(pattern+".*", fieldPath)
		return isMatch || isInside
	})
}

func (p property) copiesTo(fieldPath string) bool {
	for _, child := range p.Properties {
		if slices.Contains(child.CopyTo, fieldPath) || child.copiesTo(fieldPath) {
			return true
		}
	}
	return false
}
