package source

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

// ListMatchingNotices returns a notice for each field on which the entry of a native or REST source declares pushdown. Nothing can widen
// such a filter. Times and ids are left out, since every source compares them alike. The engine writes the detail.
func ListMatchingNotices(declared query.Schema) (notices []Notice) {
	for _, field := range declared {
		if field.Pushdown != query.PushdownNone && field.Type != query.Time && field.Name != IDField {
			notices = append(notices, Notice{Field: field.Name, Code: api.SourceMatching})
		}
	}
	return notices
}
