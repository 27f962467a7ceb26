package plan

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// selectMaxFileBytes returns Source.MaxFileBytes for a filter that reads fieldNames.
func selectMaxFileBytes(limit *source.FileLimit, fieldNames []string) int {
	if limit == nil || !slices.ContainsFunc(fieldNames, func(name string) bool { return slices.Contains(limit.FieldNames, name) }) {
		return 0
	}
	return min(max(limit.MaxBytes, 0), MaxFileMemoryBytes)
}

// FindMissingFileLimit returns the Source.MaxFileBytes that the source at index lacks because an earlier release planned it, or zero.
func (p *Plan) FindMissingFileLimit(index int, connector source.Connector, limit *source.FileLimit) int {
	planned := &p.Sources[index]
	dependsOnLimit := func(field query.Field) bool { return slices.Contains(limit.FieldNames, field.Name) }
	if planned.MaxFileBytes > 0 || limit == nil || !slices.ContainsFunc(planned.Schema, dependsOnLimit) {
		return 0
	}
	return p.buildSource(Input{Name: planned.Name, Connector: connector}).MaxFileBytes
}
