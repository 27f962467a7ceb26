package opensearch

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// searchParameters includes the hidden and frozen indexes under a pattern, and makes a closed one a failure unless getSearchURL omits it. By default
	// the documents of all three are left out. preference selects the same copy of a shard for every request, since each copy
	// refreshes at its own time. It has no filter_path, which rewrites the numbers of _source as source filtering does.
	searchParameters = "allow_no_indices=false&expand_wildcards=all&ignore_throttled=false&preference=fedsearch&allow_partial_search_results=false"
)

// timeFormat renders a doc value in RFC 3339, whatever the format of the field.
const timeFormat = "strict_date_optional_time_nanos"

func (c *connector) buildSearch(m *mapping, request source.PageRequest, clause object, after *keyset.Key) (object, error) {
	direction := "asc"
	if request.Order == source.OrderNewest {
		direction = "desc"
	}
	// A document without an id comes first, so that it fails the walk instead of being skipped.
	sort := []object{{m.sortPath: object{"order": direction, "mode": "min", "missing": "_first", "unmapped_type": m.getIDType()}}}
	var searchAfter []any
	// The count of a search that resumes includes the hits before after, and so says nothing about the reply.
	var tracksTotalHits any = false
	if after == nil {
		tracksTotalHits = keyset.CountRequestedRows(request)
	}
	if request.Order != source.OrderSource {
		path := c.findPath(keyset.TimeField)
		date := m.dateByPath[path]
		if !date.isSortable() {
			return nil, newUnsortableError(path)
		}
		// Unless it counts the hits, OpenSearch skips documents by the index of the sort field. That of a nested field holds the nested
		// documents and not their parents, so the cluster would omit hits or fail.
		if date.nestedPath != "" {
			tracksTotalHits = true
		}
		sort = append(date.buildSort(direction, after), sort...)
		if after != nil {
			var err error
			searchAfter, err = date.formatSortValues(after.Time)
			if err != nil {
				return nil, err
			}
		}
	}
	body := object{
		"query":            object{"bool": object{"filter": m.unreadable.addAliasFilters(clause)}},
		"sort":             sort,
		"track_total_hits": tracksTotalHits,
	}
	if after != nil {
		body["search_after"] = append(searchAfter, m.formatID(after.ID))
	}
	return m.replacePipeline(body), nil
}

func newUnsortableError(path string) *source.Error {
	return source.Errorf(api.SourceInvalidResponse, "%q is not a date with doc values, nested alike, in every index", path)
}

func (m *mapping) getIDType() string {
	if m.hasIntegerID() {
		return "long"
	}
	return "keyword"
}

func (m *mapping) formatID(id string) any {
	if m.hasIntegerID() {
		return json.Number(id)
	}
	return id
}

func (c *connector) selectMembers(request source.PageRequest) []member {
	return store.SelectFields(request, c.members, func(each member) string { return each.name })
}

// addProjection asks for each date as the cluster has parsed it. A row then shows the instant by which the cluster sorts
// and filters, and not the text of _source, which may be in any format and have more digits.
func (c *connector) addProjection(body object, m *mapping, request source.PageRequest, filtersSource bool) {
	var paths []string
	var docValues, fields []object
	innerHitsByPath := map[string]object{}
	readsSource := false // Filtering _source rewrites its numbers, which only a date is safe from.
	for _, member := range c.selectMembers(request) {
		paths, readsSource = append(paths, member.path), readsSource || m.getDate(member) == nil
		switch date := m.getDate(member); {
		case m.computedPaths[member.path]:
			fields = append(fields, object{"field": member.path})
		case date != nil && date.hasDocValues():
			docValues = append(docValues, object{"field": member.path, "format": timeFormat})
		case date != nil:
			fields = append(fields, object{"field": member.path, "format": timeFormat})
			if clause := date.buildInnerHitsClause(); clause != nil {
				innerHitsByPath[member.path] = clause
			}
		}
	}
	if len(innerHitsByPath) > 0 {
		body["query"] = object{"bool": object{"filter": body["query"], "should": slices.Collect(maps.Values(innerHitsByPath))}}
	}
	if docValues != nil {
		body["docvalue_fields"] = docValues
	}
	if fields != nil {
		body["fields"] = fields
	}
	body["_source"] = paths != nil
	if paths != nil && (filtersSource || request.OmitsContent && !readsSource) {
		body["_source"] = paths
	}
}
