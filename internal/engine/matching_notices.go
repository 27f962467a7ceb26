package engine

import (
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// matchingGroup refers to the api.SourceMatching notice of the sources that get the same filter. Most sources of a
// federation are in one group, so the query is divided once.
type matchingGroup struct {
	schema      query.Schema
	noticeGroup int
	// noticeIndex is that of the notice, or -1 if the sources get none.
	noticeIndex int
}

// findNoticeGroup returns boundSource.noticeGroup. known holds the capabilities of one source of each group.
func findNoticeGroup(known *[]*source.Capabilities, capabilities *source.Capabilities) int {
	if len(capabilities.Notices) == 0 {
		return 0
	}
	index := slices.IndexFunc(*known, func(other *source.Capabilities) bool {
		return other.ConjunctionsOnly == capabilities.ConjunctionsOnly && slices.Equal(other.Notices, capabilities.Notices)
	})
	if index < 0 {
		index, *known = len(*known), append(*known, capabilities)
	}
	return index + 1
}

// listMatchingNotices returns one notice for each set of fields that some sources match by their own rules.
func (w *openedWalk) listMatchingNotices() (notices []api.SourceFailure) {
	var groups []matchingGroup
	for index, bound := range w.sources {
		planned := &w.token.Plan.Sources[index]
		if bound == nil || planned.IsEmpty || len(planned.Schema) == 0 || bound.noticeGroup == 0 {
			continue
		}
		groupIndex := slices.IndexFunc(groups, func(group matchingGroup) bool {
			return group.noticeGroup == bound.noticeGroup && (&group.schema[0] == &planned.Schema[0] || slices.Equal(group.schema, planned.Schema))
		})
		if groupIndex < 0 {
			detail := describeMatching(w.token.Plan.Query, planned.Schema, &bound.capabilities)
			noticeIndex := slices.IndexFunc(notices, func(notice api.SourceFailure) bool { return notice.Detail == detail })
			if noticeIndex < 0 && detail != "" {
				noticeIndex = len(notices)
				notices = append(notices, api.SourceFailure{Source: planned.Name, Code: api.SourceMatching, Detail: detail})
				notices[noticeIndex].Sources = make([]string, 0, len(w.sources)-index)
			}
			groupIndex, groups = len(groups), append(groups, matchingGroup{planned.Schema, bound.noticeGroup, noticeIndex})
		}
		if noticeIndex := groups[groupIndex].noticeIndex; noticeIndex >= 0 {
			notices[noticeIndex].Sources = append(notices[noticeIndex].Sources, planned.Name)
		}
	}
	for index := range notices {
		if len(notices[index].Sources) == 1 {
			notices[index].Sources = nil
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

func listQueryNotices(parsed *query.Query) (notices []api.SourceFailure) {
	for _, note := range parsed.ListNotes() {
		notices = append(notices, api.SourceFailure{Code: api.SourceQueryReading, Detail: note})
	}
	return notices
}
