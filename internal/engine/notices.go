package engine

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
)

// listNotices returns the notices of the walk's sources that apply to its query.
func (w *openedWalk) listNotices() (notices []api.SourceFailure) {
	for index, bound := range w.sources {
		planned := &w.token.Plan.Sources[index]
		if bound == nil || !bound.hasOwnNotices || planned.IsEmpty {
			continue
		}
		for _, notice := range bound.capabilities.Notices {
			if notice.Code == api.SourceMatching {
				continue
			}
			if _, isRead := planned.Schema.Find(notice.Field); isRead || notice.Field == "" {
				notices = append(notices, api.SourceFailure{Source: planned.Name, Code: notice.Code, Detail: notice.Detail})
			}
		}
	}
	notices = slices.Concat(listQueryNotices(w.token.Plan.Query), notices, w.listUnknownValueNotices(), w.listMatchingNotices())
	return slices.CompactFunc(notices, func(a, b api.SourceFailure) bool { return a.Source == b.Source && a.Detail == b.Detail })
}
