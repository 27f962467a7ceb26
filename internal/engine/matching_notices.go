package engine

import (
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// matchingGroup holds the detail of the api.SourceMatching notice of the sources that get the same filter. Most sources of a
// federation are in one group, so the query is divided once.
type matchingGroup struct {
	schema       query.Schema
	capabilities *source.Capabilities
	detail       string
}

// listMatchingNotices returns one notice for each set of fields that some sources match by their own rules.
func (w *openedWalk) listMatchingNotices() (notices []api.SourceFailure) {
	var groups []matchingGroup
	for index, bound := range w.sources {
		planned := &w.token.Plan.Sources[index]
		if bound == nil || planned.IsEmpty || len(planned.Schema) == 0 || len(bound.capabilities.Notices) == 0 {
			continue
		}
		groupIndex := slices.IndexFunc(groups, func(group matchingGroup) bool {
			return group.capabilities.ConjunctionsOnly == bound.capabilities.ConjunctionsOnly &&
				slices.Equal(group.schema, planned.Schema) && slices.Equal(group.capabilities.Notices, bound.capabilities.Notices)
		})
		if groupIndex < 0 {
			groupIndex = len(groups)
			detail := describeMatching(w.token.Plan.Query, planned.Schema, &bound.capabilities)
			groups = append(groups, matchingGroup{planned.Schema, &bound.capabilities, detail})
		}
		if detail := groups[groupIndex].detail; detail != "" {
			notices = addMatchingSource(notices, planned.Name, detail)
		}
	}
	return notices
}

// describeMatching returns "" if no predicate of parsed is pushed on a field with an api.SourceMatching notice. It goes by the fields
// alone, so that the result is the same through a gateway.
func describeMatching(parsed *query.Query, schema query.Schema, capabilities *source.Capabilities) string {
	pushed, _ := query.Split(parsed.Bind(schema), func(predicate *query.Predicate) query.Pushdown {
		field, _ := schema.Find(predicate.Field)
		return field.Pushdown
	}, capabilities.ConjunctionsOnly)
	names := slices.DeleteFunc(pushed.ListFields(), func(name string) bool {
		return !slices.Contains(capabilities.Notices, source.Notice{Field: name, Code: api.SourceMatching})
	})
	if len(names) == 0 {
		return ""
	}
	return "the source matched " + strings.Join(names, ", ") + " by its own rules, which may miss markup and other spellings"
}

func addMatchingSource(notices []api.SourceFailure, name, detail string) []api.SourceFailure {
	index := slices.IndexFunc(notices, func(notice api.SourceFailure) bool { return notice.Detail == detail })
	if index < 0 {
		return append(notices, api.SourceFailure{Source: name, Code: api.SourceMatching, Detail: detail})
	}
	notices[index].Sources = append(notices[index].ListSources(), name)
	return notices
}

func listQueryNotices(parsed *query.Query) (notices []api.SourceFailure) {
	for _, note := range parsed.ListNotes() {
		notices = append(notices, api.SourceFailure{Code: api.SourceQueryReading, Detail: note})
	}
	return notices
}
