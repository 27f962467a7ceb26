package plan

import (
	"cmp"
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// ContentLimits holds the limits of a source.FileLimit as they were on the first page. Each is zero if it cannot decide a match, or is unknown.
type ContentLimits struct{ MaxFileBytes, MaxTextBytes int }

// CheckFileLimit refuses a limit that is below l.
func (l ContentLimits) CheckFileLimit(limit *source.FileLimit) *source.Error {
	return cmp.Or(limit.CheckMinimum(l.MaxFileBytes), limit.GetTextLimit().CheckMinimum(l.MaxTextBytes))
}

// selectContentLimits returns the limits of a filter that reads fieldNames.
func selectContentLimits(limit *source.FileLimit, fieldNames []string) ContentLimits {
	return ContentLimits{selectMaxFileBytes(limit, fieldNames), selectMaxFileBytes(limit.GetTextLimit(), fieldNames)}
}

func selectMaxFileBytes(limit *source.FileLimit, fieldNames []string) int {
	if limit == nil || !slices.ContainsFunc(fieldNames, func(name string) bool { return slices.Contains(limit.FieldNames, name) }) {
		return 0
	}
	return min(max(limit.MaxBytes, 0), MaxFileMemoryBytes)
}

// FindMissingLimits returns the limits that the source at index lacks because an earlier release planned it, or the zero value.
func (p *Plan) FindMissingLimits(index int, connector source.Connector, limit *source.FileLimit) (missing ContentLimits) {
	planned := &p.Sources[index]
	dependsOnLimit := func(field query.Field) bool {
		return selectContentLimits(limit, []string{field.Name}) != ContentLimits{}
	}
	if limit != nil && !p.UsesCatalog && planned.ContentLimits == (ContentLimits{}) && slices.ContainsFunc(planned.Schema, dependsOnLimit) {
		missing = p.buildSource(Input{Name: planned.Name, Connector: connector}).ContentLimits
	}
	return missing
}
