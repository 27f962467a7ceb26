package plan

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/source"
)

// selectMaxFileBytes returns Source.MaxFileBytes for a filter that reads fieldNames.
func selectMaxFileBytes(limit *source.FileLimit, fieldNames []string) int {
	if limit == nil || !slices.ContainsFunc(fieldNames, func(name string) bool { return slices.Contains(limit.FieldNames, name) }) {
		return 0
	}
	return min(max(limit.MaxBytes, 0), MaxFileMemoryBytes)
}
