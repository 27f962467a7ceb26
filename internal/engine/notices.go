package engine

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// listNotices returns the notices of the walk's sources that apply to its query.
func (w *openedWalk) listNotices() (notices []api.SourceFailure) {
	for index, bound := range w.sources {
		planned := &w.token.Plan.Sources[index]
		if bound == nil || !bound.hasOwnNotices || planned.IsEmpty {
			continue
		}
		for _, notice := range bound.capabilities.Notices {
			if notice.Code == api.SourceMatching || notice.Code == api.SourceNoAddresses {
				continue
			}
			if _, isRead := planned.Schema.Find(notice.Field); isRead || notice.Field == "" {
				notices = append(notices, api.SourceFailure{Source: planned.Name, Code: notice.Code, Detail: notice.Detail})
			}
		}
	}
	notices = slices.Concat(listQueryNotices(w.token.Plan.Query), notices, w.listUnknownValueNotices(), w.listMatchingNotices(),
		w.listAddressNotices(), w.listExtractionNotices())
	return slices.CompactFunc(notices, func(a, b api.SourceFailure) bool { return a.Source == b.Source && a.Detail == b.Detail })
}

// listExtractionNotices returns a notice if an earlier release began the walk, and its query reads the text of files. A token pins
// the query's meaning, but each release extracts that text in its own way.
func (w *openedWalk) listExtractionNotices() []api.SourceFailure {
	if w.token.Plan.RuleRevision == source.RuleRevisionCurrent {
		return nil
	}
	for index, bound := range w.sources {
		planned := &w.token.Plan.Sources[index]
		if bound == nil || planned.IsEmpty || bound.capabilities.FileLimit == nil {
			continue
		}
		if slices.ContainsFunc(planned.Schema, func(field query.Field) bool {
			return slices.Contains(bound.capabilities.FileLimit.FieldNames, field.Name)
		}) {
			return []api.SourceFailure{{Code: api.SourceQueryReading, Detail: "an earlier release began this search, and this one finds more text in some files, " +
				"so the earlier pages can lack matches; run a catch-up or search again"}}
		}
	}
	return nil
}
