package engine

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// describeUnreadRows returns counts, with the sources at inexactIndexes and those whose streams lack such rows as unknown.
func (w *openedWalk) describeUnreadRows(counts *source.UnreadCounts, inexactIndexes []int) api.UnreadRows {
	described := api.UnreadRows{CountsByReason: map[string]int64{}, UnknownSources: []string{}}
	for reason, rowCount := range counts {
		if rowCount > 0 {
			described.CountsByReason[source.UnreadReason(reason).String()] = rowCount
		}
	}
	if w.hidesUnread == nil {
		for index := range w.sources {
			w.hidesUnread = append(w.hidesUnread, w.hidesUnreadRows(index))
		}
	}
	for index, name := range w.sourceNames {
		if w.hidesUnread[index] || slices.Contains(inexactIndexes, index) {
			described.UnknownSources = append(described.UnknownSources, name)
		}
	}
	return described
}

// hidesUnreadRows reports whether the stream of the source at index may lack rows with a source.UnreadReason.
func (w *openedWalk) hidesUnreadRows(index int) bool {
	bound, planned := w.sources[index], &w.token.Plan.Sources[index]
	if bound == nil || planned.IsEmpty || w.token.State.Sources[index].Status == merge.Dropped {
		return false
	}
	capabilities := &bound.capabilities
	if _, listsParts := capabilities.Schema.Find(query.UnsearchablePartsField); !listsParts {
		return false
	}
	definition := w.token.Plan.Define(index, bound.Connector)
	return dependsOnUnreadParts(capabilities, definition.Pushed)
}

// dependsOnUnreadParts reports whether the source behind capabilities rejects rows by a text that may lack an unreadable
// part. A source that extracts no file keeps the rows with an unreadable value if its connector builds a lenient filter.
func dependsOnUnreadParts(capabilities *source.Capabilities, pushed query.Filter) bool {
	if capabilities.AppliesWholeFilter { // The gateway sends its source only this much.
		pushed, _ = query.Split(pushed, func(predicate *query.Predicate) query.Pushdown {
			field, _ := capabilities.Schema.Find(predicate.Field)
			return field.Pushdown
		}, capabilities.ConjunctionsOnly)
	}
	limit := capabilities.FileLimit
	return slices.ContainsFunc(pushed.ListFields(), func(name string) bool {
		if limit != nil {
			return slices.Contains(limit.FieldNames, name) || slices.Contains(limit.TextFieldNames, name)
		}
		field, _ := capabilities.Schema.Find(name)
		hasOwnRules := slices.Contains(capabilities.Notices, source.Notice{Field: name, Code: api.SourceMatching})
		return field.Type == query.Text && (hasOwnRules || field.Traits&query.TraitLenientFilter == 0)
	})
}
